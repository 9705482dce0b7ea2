package world

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/verify/history"
	"tenure/verify/sim/spec"
)

// Deletable begins the keys that may be deleted. The judge needs every version of a key to differ, so it is
// told nothing about these, and only the spec checks them.
const Deletable = "d/"

// Requests lists the calls of the API.
var Requests = new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request")

// InInterim is the name under which Checked also counts the heartbeats that a leader answers before it takes office.
const InInterim = "heartbeat, in an interim"

// NoRoom is the name under which it also counts the puts for which the disks had no room.
const NoRoom = "put, with no room"

// follower keeps a spec level with the ledger.
type follower struct {
	spec     *spec.Spec // Nil unless answers are checked.
	followed uint64     // The last entry that it has been given.
	// Checked counts the final answers that it has checked, by the name of the request.
	Checked map[string]int
}

// CheckAnswers has package spec check every answer that any replica gives. Call it before any call is made.
func (w *World) CheckAnswers() { w.follower = follower{spec.New(w.Violate), 1, map[string]int{}} }

// Spec returns the spec, once it has been given all that is committed.
func (w *World) Spec() *spec.Spec {
	for w.followed < w.Committed() {
		w.followed++
		committed := w.committed[w.followed]
		entry := w.written[position{w.followed, committed.term}]
		w.spec.Members = committed.config.Servers
		var batch wire.Batch
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, &batch) == nil {
			w.spec.JudgeOrdersBy(batch.Rules)
			for _, cmd := range batch.Commands {
				w.spec.Commit(committed.at, cmd)
			}
		}
	}
	return w.spec
}

// checked wraps what is done with the answer to a call that has just arrived at a server.
func (w *World) checked(call *pb.Call, then func(*pb.Answer)) func(*pb.Answer) {
	if w.spec == nil {
		return then
	}
	window, committed := w.Spec().Arrived(w.now, call), w.Committed()
	return func(a *pb.Answer) {
		// The index may be beyond the ledger, which hears of a commit only when some server applies it.
		if call.GetConfirm() != nil && a.GetRefusal() == nil && a.ReadIndex < committed {
			w.Violate(spec.RightAnswer, "index %d was confirmed, though entry %d had been applied before the call", a.ReadIndex, committed)
		}
		w.Spec().Answered(w.now, window, a)
		if !a.GetRefusal().GetReason().Transient() {
			w.Checked[string(call.ProtoReflect().WhichOneof(Requests).Name())]++
		}
		if a.GetHeartbeat().GetInterim() {
			w.Checked[InInterim]++
		}
		if a.GetRefusal().GetReason() == pb.Reason_QUOTA_EXCEEDED {
			w.Checked[NoRoom]++
		}
		then(a)
	}
}

// Configuration returns the one committed under that number, or nil.
func (l *Ledger) Configuration(number uint64) *pb.Configuration {
	if since := l.ConfigurationsSince(number); len(since) > 0 && since[0].Number == number {
		return since[0]
	}
	return nil
}

// LeaderOf returns the name of the server that won a term, if any did.
func (l *Ledger) LeaderOf(term uint64) string {
	if h := l.leaders[term].winner; h != nil {
		return h.Name
	}
	return ""
}

// LastTermOf returns the last term that a server of that name has won, or zero.
func (l *Ledger) LastTermOf(name string) (last uint64) {
	for term, h := range l.leaders {
		if h.winner.Name == name {
			last = max(last, term)
		}
	}
	return last
}

// Watch returns the next message of a watch that has reached a revision: from zero, the whole opening list.
// It returns nil if the server cannot serve it.
func (s *Server) Watch(prefix string, after uint64) *pb.WatchResponse {
	if !s.Up() || s.host.store == nil {
		return nil
	}
	if after != 0 {
		s.host.feed.Seal()
		next, _ := s.host.feed.After(after, prefix)
		return next
	}
	opening := &pb.WatchResponse{Revision: must(state.Head(s.host.store)).Revision}
	for _, lease := range must(state.ListLeases(s.host.store, &pb.ListLeasesRequest{Prefix: prefix})).Leases {
		if lease.Token != 0 {
			opening.Holders = append(opening.Holders, lease)
		}
	}
	return opening
}

// A Process is an incarnation of a node that has no holder, and makes its calls one by one.
type Process struct {
	Name        string
	Incarnation uint64

	number    int32 // For the judge. Those of holders are lower.
	firstSent map[*pb.Call]Time
	won       map[uint64]string // The shard of each token that it has been told of.
	// When each release was first sent, by its bytes. A release has no request id, so an equal one is a retry, and may be told of the
	// first one's success. Once the process has been told of that, an equal one is a new request with a stale token.
	firstEqual map[string]Time
}

const firstProcess = 1 << 16

// Registered returns the process that has been told of an incarnation.
func (w *World) Registered(name string, incarnation uint64) *Process {
	p := &Process{name, incarnation, int32(firstProcess + len(w.processes)), map[*pb.Call]Time{}, map[uint64]string{}, map[string]Time{}}
	w.processes = append(w.processes, p)
	return p
}

// Send sends a copy of a call, and tells the judge if it bears on who holds a shard.
func (p *Process) Send(s *Server, call *pb.Call, plain bool, then func(*pb.Answer)) {
	w := s.w
	if _, sent := p.firstSent[call]; !sent {
		p.firstSent[call] = w.now
	}
	if call.GetReleaseMany() != nil {
		p.sendReleases(s, call, plain, then)
		return
	}
	release := call.GetRelease()
	if call.GetAcquire() == nil && call.GetAccept() == nil && (release == nil || p.won[release.Token] != release.Shard) {
		s.call(call, plain, then)
		return
	}
	// Until it is answered it is in the record as a call that may yet take effect.
	op, from, sent := history.Op{Node: p.number, Sent: p.firstSent[call]}, len(w.ops), w.now
	w.recordCall(op, call, nil)
	first, succeeded := p.noteRelease(w, call)
	s.call(call, plain, func(a *pb.Answer) {
		end := len(w.ops)
		if op.Ended = w.now; release != nil && history.OutcomeOf(a) == history.OK {
			op.Sent = first
			succeeded()
		}
		if token := a.GetAcquire().GetToken(); token != 0 && !plain && call.GetAcquire().RequestId != 0 {
			// A relay resends such a call. Its first copy may have won an earlier lease, and the answer be to one that only renewed.
			// The judge lets a call of several attempts account for a lower token, and never for a higher one.
			if at := w.grantedBefore(token); at > sent {
				op.Attempt = at
			}
		}
		w.recordCall(op, call, a)
		copy(w.ops[from:], w.ops[end:])
		w.ops = w.ops[:end]
		for shard, token := range holder.Won(call, a) {
			if token != 0 {
				p.won[token] = shard
			}
		}
		then(a)
	})
}

// sendReleases records a ReleaseMany as a release of each lease that the process has won.
func (p *Process) sendReleases(s *Server, call *pb.Call, plain bool, then func(*pb.Answer)) {
	w, from := s.w, len(s.w.ops)
	for one := range call.GetReleaseMany().Each {
		if p.won[one.Token] == one.Shard {
			w.recordCall(history.Op{Node: p.number, Sent: p.firstSent[call]}, pb.CallOf(one), nil)
		}
	}
	end := len(w.ops)
	first, succeeded := p.noteRelease(w, call)
	s.call(call, plain, func(a *pb.Answer) {
		for i := from; i < end; i++ {
			op := &w.ops[i]
			op.Ended, op.Outcome = w.now, history.OutcomeOf(a)
			if slices.Contains(a.GetReleaseMany().GetStale(), op.Token) {
				op.Outcome = history.Stale
				op.Flags |= history.Doubt // A relay's earlier copy may have released it.
			} else if op.Outcome == history.OK {
				op.Sent = first
				succeeded()
			}
		}
		then(a)
	})
}

// noteRelease returns when the process first sent a request that is equal to this one, and what to call if this one succeeds.
func (p *Process) noteRelease(w *World, call *pb.Call) (first Time, succeeded func()) {
	key := string(wire.Encode(&pb.Call{Request: call.Request}))
	if _, sent := p.firstEqual[key]; !sent {
		p.firstEqual[key] = w.now
	}
	return p.firstEqual[key], func() { delete(p.firstEqual, key) }
}

func isDeletable(call *pb.Call) bool {
	return strings.HasPrefix(call.GetPut().GetKey(), Deletable) || strings.HasPrefix(call.GetGetMeta().GetKey(), Deletable)
}
