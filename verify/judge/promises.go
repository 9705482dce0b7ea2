package judge

import "tenure/verify/history"

// Under the failsafe a node also holds for as long as it says that promises let it. The judge does not ask whether they did: if the node
// claims too much, and another is granted the shard meanwhile, that is two holders.
//
// To keep the record small, a Promise stands for all the leases that its node holds, and a Lapse excepts one. So the record can make a
// holding longer than it was, but never shorter.

func keepsAll(op *history.Op) bool { return op.Flags&history.KeepsAll != 0 }

func keepsOrPromises(op *history.Op) bool { return keepsAll(op) || op.Kind == history.Promise }

// heldUntil is keptUntil, with promises.
func (r *run) heldUntil(ack *history.Op) (history.Time, *history.Op) {
	kept, renewal := r.keptUntil(r.keepings, ack)
	if !r.setup.Failsafe {
		return kept, renewal
	}
	promised, last := r.keptUntil(r.promisings, ack)
	for _, op := range r.news[ack.Shard] {
		if op.Kind == history.Lapse && op.Node == ack.Node && op.Token == ack.Token && op.Ended > ack.Ended && op.Attempt < promised {
			promised, last = op.Attempt, op
		}
	}
	if promised <= kept {
		return kept, renewal
	}
	return promised, last
}
