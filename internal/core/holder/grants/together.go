package grants

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A call costs the cluster far more than a lease's place in one. So a release has a call of its own only while few are under way.
// The rest gather, and share one. Each still has its own Op, which ends as if it had been sent by itself.

// maxReleasing bounds the calls of each sort. With two, a lone release never waits for the commit of another.
const maxReleasing = 2

type releasing struct {
	single   int
	shared   map[*calls.Op][]*calls.Op // The releases for which each call stands.
	gathered []*calls.Op
	heldBack bool
}

func (b *Broker) startRelease(now mono.Instant, op *calls.Op) {
	if r := &b.releasing; r.single < maxReleasing && len(r.gathered) == 0 && !r.heldBack {
		r.single++
		b.calls.Start(now, op)
	} else {
		r.gathered = append(r.gathered, op)
		b.calls.Announce(now, op)
	}
}

// HoldBack has releases gather, or lets them go again.
func (b *Broker) HoldBack(held bool) { b.releasing.heldBack = held }

// Gathering reports whether any release waits for SendReleases.
func (b *Broker) Gathering() bool { return len(b.releasing.gathered) > 0 }

// SendReleases starts calls for the releases that have gathered, as far as there is room.
func (b *Broker) SendReleases(now mono.Instant) {
	for r := &b.releasing; len(r.gathered) > 0 && len(r.shared) < maxReleasing && !r.heldBack; {
		first := r.gathered[0].Call.GetRelease()
		request := &pb.ReleaseManyRequest{Node: first.Node, Incarnation: first.Incarnation, Why: first.Why}
		var ops []*calls.Op
		r.gathered = slices.DeleteFunc(r.gathered, func(op *calls.Op) bool {
			one := op.Call.GetRelease()
			if one.Why != request.Why || len(ops) == pb.MaxShards {
				return false
			}
			ops = append(ops, op)
			request.Shards = append(request.Shards, one.Shard)
			request.Tokens = append(request.Tokens, one.Token)
			return true
		})
		call := calls.NewOp(calls.ToRelease, &pb.Call{Request: &pb.Call_ReleaseMany{ReleaseMany: request}})
		if r.shared == nil {
			r.shared = map[*calls.Op][]*calls.Op{}
		}
		r.shared[call] = ops
		b.calls.Start(now, call)
	}
}

// Released takes a call that has finished, for one release or for many.
func (b *Broker) Released(now mono.Instant, call *calls.Op) {
	ops, shared := b.releasing.shared[call]
	if !shared {
		b.releasing.single--
		b.released(call)
		return
	}
	delete(b.releasing.shared, call)
	stale := slices.Sorted(slices.Values(call.Answer.GetReleaseMany().GetStale()))
	for _, op := range ops {
		op.Copies, op.FirstSent, op.Sent, op.Answer, op.Unaccounted = call.Copies, call.FirstSent, call.Sent, call.Answer, call.Unaccounted
		err, one := call.Err, op.Call.GetRelease()
		if _, found := slices.BinarySearch(stale, one.Token); found {
			refusal := pb.Refuse(pb.Reason_STALE_TOKEN, "node %s does not hold shard %s under token %d", one.Node, one.Shard, one.Token)
			op.Answer, err = refusal.Answer(), refusal
			op.Unaccounted = true // A relay's earlier copy may have released it.
		}
		b.calls.Report(now, op, err)
		b.released(op)
	}
}

// FailGathered ends the releases that a node which has ended will never send.
func (b *Broker) FailGathered(now mono.Instant, err error) {
	for _, op := range b.releasing.gathered {
		b.calls.Report(now, op, err)
		b.released(op)
	}
	b.releasing.gathered = nil
}
