package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
	"tenure/verify/history"
	"tenure/verify/judge"
)

const linearizable = "linearizable answers"

// answers is what callers sent and got back, in the form that judges a run of real processes. Each
// process of a node counts as a node of its own, since two of one name may run at once.
type answers struct {
	ops          []history.Op
	lookups      map[int]string // The holder's name, by place in ops.
	shards, keys []string
	versions     []version
	processes    []*Process
	deaths       []history.NodeChange
	effects      map[history.Value]int // How often each write with no request id has passed the fence.
}

// A version is a revision at which a key is known to have been written.
type version struct {
	shard, key int32
	revision   uint64
	replaced   *uint64 // The condition of the write, if it had one.
}

func numberOf(names *[]string, name string) int32 {
	if !slices.Contains(*names, name) {
		*names = append(*names, name)
	}
	return int32(slices.Index(*names, name))
}

func (w *World) record(n *Node, op *holder.Op) {
	if op.Call == nil || op.Copies == 0 && op.Answer == nil {
		return
	}
	truly := func(t mono.Instant) Time { return w.now + n.until(t) }
	recorded := history.Op{Node: n.number, Sent: truly(op.FirstSent), Ended: w.now}
	if op.Answer != nil {
		recorded.Attempt = truly(op.Sent)
	}
	if op.Unaccounted {
		recorded.Flags = history.Doubt
	}
	w.recordCall(recorded, op.Call, op.Answer)
	if !op.Done() { // Until a shared call ends, the Ops of its releases do not show that they have been sent.
		for one := range op.Call.GetReleaseMany().Each {
			w.recordCall(recorded, pb.CallOf(one), nil)
		}
	}
}

// Probe sends a read straight to the server, and records the answer for the judge.
func (s *Server) Probe(call *pb.Call) {
	sent := s.w.now
	s.Read(call, func(a *pb.Answer) { s.w.recordCall(history.Op{Node: -1, Sent: sent, Ended: s.w.now}, call, a) })
}

// WriteOnce sends one copy of a put with no request id, as a client in another language might. It must
// take effect at most once, and not at all if it is refused.
func (n *Node) WriteOnce(s *Server, call *pb.Call, plain bool) {
	w, i := n.w, len(n.w.ops)
	w.recordCall(history.Op{Node: n.number, Sent: w.now}, call, nil)
	s.call(call, plain, func(a *pb.Answer) { w.ops[i].Outcome, w.ops[i].Ended = history.OutcomeOf(a), w.now })
}

// wrote takes a write as it commits.
func (w *World) wrote(write state.Write) {
	if put := write.Call.GetPut(); put != nil && put.RequestId == 0 && write.Refusal == nil && !write.NoRoom {
		w.effects[history.Identify(put.Value)]++
	}
}

// checkEffects does not depend, as the judge must, on a read happening to see the value.
func (w *World) checkEffects() {
	for _, op := range w.ops {
		if times := w.effects[op.Value]; op.Kind == history.Write && (times > 1 || times == 1 && op.Outcome != history.OK && !op.InDoubt()) {
			w.Violate(linearizable, "this write took effect %d times: %s", times, op.Describe(0))
		}
	}
}

func (w *World) recordCall(op history.Op, call *pb.Call, a *pb.Answer) {
	if isDeletable(call) {
		return
	}
	op.Outcome = history.OutcomeOf(a)
	shard := func(name string) int32 { return numberOf(&w.shards, name) }
	switch r := call.Request.(type) {
	case *pb.Call_Heartbeat:
		if a.GetHeartbeat().GetKept() {
			kept := op
			kept.Kind = history.Heartbeat
			kept.Flags |= history.KeepsAll
			w.ops = append(w.ops, kept)
			for _, token := range a.GetHeartbeat().Withheld {
				w.ops = append(w.ops, kept.Withholding(token))
			}
		}
		for _, token := range r.Heartbeat.Tokens {
			renewal := op
			renewal.Kind, renewal.Shard, renewal.Token = history.Renew, shard(w.granted[token].shard), token
			if slices.Contains(a.GetHeartbeat().GetStale(), token) {
				renewal.Outcome = history.Stale
			} else if slices.Contains(a.GetHeartbeat().GetWithheld(), token) {
				renewal.Outcome = history.Refused
				renewal.Flags |= history.Withheld
			}
			w.ops = append(w.ops, renewal)
		}
		return
	case *pb.Call_Acquire, *pb.Call_Accept:
		for name, token := range holder.Won(call, a) {
			acquire := op
			acquire.Kind, acquire.Shard, acquire.Token = history.Acquire, shard(name), token
			if op.Outcome == history.OK && token == 0 {
				acquire.Outcome = history.Refused
				acquire.Flags |= history.Doubt // A relay's earlier copy may have won a lease that has ended since.
			}
			w.ops = append(w.ops, acquire)
		}
		return
	case *pb.Call_Release:
		op.Kind, op.Shard, op.Token = history.Release, shard(r.Release.Shard), r.Release.Token
	case *pb.Call_Deregister:
		if r.Deregister.GetReleaseAll() {
			w.recordReleaseAll(op)
		}
		return
	case *pb.Call_GetLease:
		op.Kind, op.Shard, op.Token = history.Lookup, shard(r.GetLease.Shard), a.GetLease().GetToken()
		if a.GetLease().GetRevoked() {
			op.Outcome = history.Stale
		}
		w.lookups[len(w.ops)] = a.GetLease().GetHolder()
	case *pb.Call_Put:
		op.Kind, op.Shard, op.Token = history.Write, shard(r.Put.Shard), r.Put.Token
		op.Key, op.Value = numberOf(&w.keys, r.Put.Key), history.Identify(r.Put.Value)
		w.addVersion(version{op.Shard, op.Key, a.GetWrite().GetRevision(), r.Put.IfRevision})
	case *pb.Call_GetMeta:
		op.Kind, op.Shard = history.Read, shard(r.GetMeta.Shard)
		op.Key, op.Value = numberOf(&w.keys, r.GetMeta.Key), history.Identify(a.GetGetMeta().GetValue())
		w.addVersion(version{op.Shard, op.Key, a.GetGetMeta().GetRevision(), nil})
	default:
		return
	}
	w.ops = append(w.ops, op)
}

// recordReleaseAll has a release of each lease that the node was granted. Which of them it ended, no answer says.
func (a *answers) recordReleaseAll(op history.Op) {
	op.Kind, op.Outcome = history.Release, history.OutcomeOf(nil)
	for _, won := range a.ops {
		if won.Node == op.Node && won.Kind == history.Acquire && won.Outcome == history.OK {
			op.Shard, op.Token = won.Shard, won.Token
			a.ops = append(a.ops, op)
		}
	}
}

func (a *answers) addVersion(v version) {
	if v.revision != 0 {
		a.versions = append(a.versions, v)
	}
}

// Judge checks every answer so far, given the shortest ttl of any lease, and returns how many there were. Values
// must be made by history.Value, and no two writes may share one. Call it once, at the end.
func (w *World) Judge(ttl time.Duration) int {
	for _, n := range w.Nodes {
		for _, op := range n.open {
			w.record(n, op)
		}
	}
	for i, name := range w.lookups {
		w.ops[i].Holder = w.processOf(name, w.ops[i].Token)
	}
	record := &history.Record{Ops: w.ops, Notes: history.Notes{Setups: []history.Setup{{TTL: ttl}}, NodeChanges: w.deaths}}
	for _, v := range judge.Answers(record) {
		w.Violate(linearizable, "%v\nwhere the shards are %v", v, w.shards)
	}
	w.checkConditions()
	w.checkEffects()
	return len(w.ops)
}

// processOf returns the process of that name which was the newest to have registered at a revision.
func (w *World) processOf(name string, revision uint64) int32 {
	newest := &Node{number: -1}
	for _, n := range w.Nodes {
		if n.Name == name && n.incarnation > newest.incarnation && n.incarnation < revision {
			newest = n
		}
	}
	for _, p := range w.processes {
		if p.Name == name && p.Incarnation > newest.incarnation && p.Incarnation < revision {
			newest = &Node{number: p.number, incarnation: p.Incarnation}
		}
	}
	return newest.number
}

// checkConditions requires that a conditional write replaced the very version that it named.
func (w *World) checkConditions() {
	for _, v := range w.versions {
		between := func(o version) bool {
			return o.shard == v.shard && o.key == v.key && *v.replaced < o.revision && o.revision < v.revision
		}
		if v.replaced != nil && slices.ContainsFunc(w.versions, between) {
			w.Violate(linearizable, "revision %d was written over %d, which %s of %s had left", v.revision, *v.replaced, w.keys[v.key], w.shards[v.shard])
		}
	}
}
