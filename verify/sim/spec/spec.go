// Package spec says what every call of the API may be answered, as the .proto files put it, and holds each
// answer of a simulated run to that.
//
// It follows the committed log with a model of its own, made of plain maps, and keeps the model's state after
// every command. An answer is right if some state between the call's arrival at a server and the answer
// gives it. That is linearizability, with the log for the order, so nothing has to be searched for. Package
// judge asks the same of fewer calls without seeing the log, and so can judge real processes too.
//
// The model leaves one thing to the real lease table: whether a command that may be granted a shard is.
// That depends on suspicion, which no caller can see. The model takes the table's word, and checks that the
// grant was allowed.
//
//	spec.go     calls and their windows; the promises about time and about refusals
//	log.go      what each command does, and may be answered
//	keyspace.go the same, for etcd's keys and leases
//	succession.go the same, for quorums, policies and forced successors
//	state.go    the state, and what may be answered from it
package spec

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// The promises, as a violation names them.
const (
	RightAnswer  = "an answer that the log explains"
	rightGrant   = "a grant that was asked for and allowed"
	WholeTTL     = "a lease lasts its ttl"
	noEffect     = "one effect a call, and none if refused"
	NoFalseAlarm = "no false alarm of lost history"
	keptName     = "a live process keeps its name"
	wholeWatch   = "a watcher misses nothing"
)

// A Spec follows one cluster from its founding. Times are true ones.
type Spec struct {
	rosters map[uint64][]string // By their ids.

	orders orders

	// Members are those of the configuration under which the next commands were committed.
	Members []*pb.Server

	violate func(promise, format string, args ...any)

	table   *registry.Table
	steps   []step // The first is the empty state.
	changes []*pb.WatchResponse_Change
	tenures map[uint64]*tenure // By token.
	memory
	keyMemory   keyMemory
	successions map[string][]succession // By shard.
	quorumAsked map[string]bool         // Likewise.

	leaderStarts []uint64 // See Elected. The first stands for no leader.

	copies    map[string]*copies        // By request.
	saidLate  map[process]bool          // At any time.
	liveUntil map[process]time.Duration // When each will have missed two heartbeats.
	told      uint64                    // The highest revision in any answer.

	Evicted   int // How many nodes have been.
	Confirmed int // How many digests have matched.
}

// A step is a command, and the state that it left.
type step struct {
	state
	request string                // Of the command, if it was a call.
	allows  func(*pb.Answer) bool // What that call may be answered because of it, if anything.
	noRoom  bool                  // The command is a put that has lost its value.
}

// A tenure is the life of one token.
type tenure struct {
	shard  string
	owner  process
	ttl    time.Duration
	toldTo uint64 // The highest request id that has won it or been told of it.

	promisedUntil time.Duration
	expiredAt     time.Duration // Zero unless it has expired.
}

// copies counts what became of the copies of one request, or of several that cannot be told apart.
type copies struct {
	sent, refused, effects int
	firstArrived           time.Duration
	firstRevision          uint64
	// The last step before the first copy that was told that its outcome was unknown, or nil if none was.
	unknownFrom *int
}

// New returns a spec that reports each broken promise to violate.
func New(violate func(promise, format string, args ...any)) *Spec {
	table := registry.NewTable(&wire.Head{})
	return &Spec{
		violate: violate, table: table, steps: []step{{state: emptyState(table.Revision())}},
		tenures: map[uint64]*tenure{}, memory: newMemory(), copies: map[string]*copies{}, saidLate: map[process]bool{}, liveUntil: map[process]time.Duration{},
		leaderStarts: []uint64{0}, keyMemory: keyMemory{floors: map[uint64]uint64{}, outcomes: map[[2]uint64]*pb.KeyspaceResponse{}},
	}
}

func (s *Spec) latest() *state { return &s.steps[len(s.steps)-1].state }

// stepAt returns the last step that is not beyond a revision.
func (s *Spec) stepAt(revision uint64) int {
	return max(0, sort.Search(len(s.steps), func(i int) bool { return s.steps[i].revision > revision })-1)
}

// Lease returns the shard's lease as last committed.
func (s *Spec) Lease(shard string) *pb.Lease { return s.latest().describe(shard) }

// Expired reports whether a lease has ended by running out.
func (s *Spec) Expired(token uint64) bool { return s.tenures[token].expiredAt != 0 }

// Revision is that of the last command committed.
func (s *Spec) Revision() uint64 { return s.latest().revision }

// A Window is a call that has arrived at a server.
type Window struct {
	call    *pb.Call
	request string // Empty unless it may be logged.
	from    int    // The last step before it.
	arrived time.Duration
	told    int    // The last step that anybody had heard of.
	term    uint64 // The highest in any answer from the keyspace before it.
	leader  int    // The last of leaderStarts before it.
	offered bool   // It had an offer, and the call is that with its shards named.
}

// Arrived opens a call's window. The spec must have been given all that is committed.
func (s *Spec) Arrived(now time.Duration, call *pb.Call) Window {
	w := Window{call: call, from: len(s.steps) - 1, arrived: now, told: s.stepAt(s.told), term: s.keyMemory.term, leader: len(s.leaderStarts) - 1}
	if call.GetAccept().GetOffer() != nil {
		w.call, w.offered = s.named(call), true
	}
	if call.Kind().Is(pb.Logged) {
		w.request = identify(call)
		c := s.copiesOf(w.request)
		c.sent++
		if c.sent == 1 {
			c.firstArrived = now
			c.firstRevision = s.Revision()
		}
	}
	s.noteWishes(call.GetQuorum())
	if call.GetHeartbeat().GetLate() {
		s.saidLate[actor(call)] = true
	}
	if call.Kind().Is(pb.Diskless) {
		// The leader does not wait to apply what has just committed, which is sound if nobody has heard of it.
		w.from = w.told
	}
	return w
}

// Answered checks a call's answer. The spec must have been given all that is committed.
func (s *Spec) Answered(now time.Duration, w Window, a *pb.Answer) {
	s.told = max(s.told, a.Revision)
	reason := a.GetRefusal().GetReason()
	if w.request != "" && a.GetRefusal() != nil && reason != pb.Reason_OUTCOME_UNKNOWN {
		s.copiesOf(w.request).refused++
		s.checkEffects(w.call, w.request)
	}
	if w.request != "" && reason == pb.Reason_OUTCOME_UNKNOWN {
		c := s.copiesOf(w.request)
		c.unknownFrom = new(min(w.from, *cmp.Or(c.unknownFrom, &w.from)))
	}
	switch {
	case a.GetRefusal().GetHistoryLost():
		s.violate(NoFalseAlarm, "{%v} was answered {%v}", w.call, a)
	case reason.Transient(), reason == pb.Reason_CONFLICT && w.offered:
	case w.call.GetKeyspace() != nil && reason == 0:
		s.answeredKeyspace(w, a.GetKeyspace())
	case a.Revision > s.latest().revision, w.call.Kind().Is(pb.ReadOnly) && w.call.GetConfirm() == nil && reason == 0 && a.Revision < s.steps[w.from].revision:
		s.violate(RightAnswer, "{%v} was answered at revision %d, between revisions %d and %d", w.call, a.Revision, s.steps[w.from].revision, s.latest().revision)
	case !s.explains(w, a):
		s.violate(RightAnswer, "{%v} was answered {%v}, between the states\n%#v and\n%#v", w.call, a, s.steps[w.from].state, *s.latest())
	case reason == 0 && !s.tallies(w.call, a):
		s.violate(RightAnswer, "{%v} was answered {%v}, in the state\n%#v", w.call, a, s.steps[s.stepAt(a.Revision)].state)
	case reason == 0 && s.latest().keepsAny(actor(w.call), w.call.GetReleaseMany()):
		s.violate(RightAnswer, "{%v} was answered {%v}, and a lease lives on in the state\n%#v", w.call, a, *s.latest())
	case !s.remembers(w.call.GetFailovers(), a):
		s.violate(RightAnswer, "{%v} was answered {%v}, after %v", w.call, a, s.successions[w.call.GetFailovers().Shard])
	case reason == 0:
		s.notePromises(now, w, a)
	}
}

func (s *Spec) explains(w Window, a *pb.Answer) bool {
	if w.call.GetAcquire() != nil && s.saidLate[actor(w.call)] && a.GetRefusal().GetReason() == pb.Reason_RESERVED {
		return true
	}
	for i, st := range s.steps[w.from:] {
		if i > 0 && (st.answers(w, a) || st.awards(w, a)) || st.gives(w.call, a) || s.recalls(&st.state, w.call, a) || s.mayKeepOut(&st.state, w, a.GetRefusal().GetReason()) {
			return true
		}
	}
	from := s.inheritsFrom(w)
	return from < w.from && slices.ContainsFunc(s.steps[from+1:w.from+1], func(st step) bool { return st.answers(w, a) })
}

// inheritsFrom returns the step after which a copy that was told that its outcome was unknown may have left that outcome to this
// one. It may have been told so after this one arrived, while that waited in the server's inbox.
func (s *Spec) inheritsFrom(w Window) int {
	if w.request == "" || w.call.GetAcquire() != nil || w.call.GetAccept() != nil {
		return w.from
	}
	switch unknownFrom := s.copiesOf(w.request).unknownFrom; {
	case unknownFrom == nil:
		return w.from
	case identified(w.call):
		return *unknownFrom
	default: // It may be a new request, so the outcome must be one that nobody had heard of.
		return max(*unknownFrom, w.told)
	}
}

// answers reports whether the step is a copy of the window's call, and allows a.
func (st *step) answers(w Window, a *pb.Answer) bool {
	return st.allows != nil && (st.request == w.request || st.noRoom && st.request == withoutValue(w.call)) && st.allows(a)
}

// identified reports whether equal requests are copies of one, by the contract.
func identified(call *pb.Call) bool {
	m := call.ProtoReflect()
	request := m.Get(m.WhichOneof(m.Descriptor().Oneofs().ByName("request"))).Message()
	date := request.Descriptor().Fields().ByName("if_none_since")
	return call.Kind().Repeat == pb.AtMostOnce || date != nil && request.Has(date) && call.GetRegister() == nil
}

// recalls reports whether a is the answer to a copy of the node's last stand, or is one to an accept that may win
// nothing more, or refuses a registration that is late or is for a name in use.
func (s *Spec) recalls(st *state, call *pb.Call, a *pb.Answer) bool {
	if r := call.GetRegister(); r != nil {
		reason := a.GetRefusal().GetReason()
		taken := st.current(process{r.Node, st.nodes[r.Node].incarnation}) && !s.late(st, r)
		return reason == pb.Reason_TOO_OLD && s.late(st, r) || reason == pb.Reason_STALE_INCARNATION && taken
	}
	if id := call.GetStand().GetRequestId(); id != 0 {
		return st.current(actor(call)) && id == st.nodes[call.GetStand().Node].lastStand && a.GetRefusal() == nil
	}
	r := call.GetAccept()
	wonOrOvertaken := func(shard string) bool {
		l, leased := st.leases[shard]
		return leased && l.by == actor(call) && l.askedBy >= r.RequestId
	}
	return r != nil && st.current(actor(call)) && slices.ContainsFunc(r.Shards, wonOrOvertaken) && st.tellsWon(actor(call), r, a)
}

// tallies reports whether a heartbeat's sum and orphans are those of the very revision that it was answered at. They need
// not be the latest, since a heartbeat waits for no grant or release, but they are no older than its caller has seen.
func (s *Spec) tallies(call *pb.Call, a *pb.Answer) bool {
	r := call.GetHeartbeat()
	if r == nil {
		return true
	}
	p, got := actor(call), cmp.Or(a.GetHeartbeat(), &pb.HeartbeatResponse{})
	if !s.mayWithhold(r, got) {
		return false
	}
	if got.Interim { // It has no sum and no revision, and cannot speak for a complete list.
		kept := r.KeepAll && (got.Kept || r.IfTokenSum == nil && !s.mayKeepNothing(p, r))
		return r.Complete == nil && a.Revision == 0 && proto.Equal(got, &pb.HeartbeatResponse{Interim: true, Kept: kept, Withheld: got.Withheld})
	}
	want := s.steps[s.stepAt(a.Revision)].heartbeat(p, r, got)
	want.Kept = want.Kept && (got.Kept || !s.mayKeepNothing(p, r))
	want.Notice = got.Notice // It gives no rights.
	return bytes.Compare(a.Stamp, call.Stamp) >= 0 && proto.Equal(got, want)
}

// mayWithhold reports whether there is a reason for each token that is withheld. The spec cannot see what has been proposed, only
// what might have been. That every token is withheld which must be is for state.keeps and checkExpiry to say.
func (s *Spec) mayWithhold(r *pb.HeartbeatRequest, got *pb.HeartbeatResponse) bool {
	needless := func(token uint64) bool {
		return !r.InPart || !slices.Contains(r.Tokens, token) && (!got.Kept || !s.mayBeRevoked(r.Node, token))
	}
	return !slices.ContainsFunc(got.Withheld, needless)
}

// mayKeepNothing reports whether a revocation can be the reason for that. No run has more of them than an answer can withhold.
func (s *Spec) mayKeepNothing(p process, r *pb.HeartbeatRequest) bool {
	for token := range s.tenures {
		if !r.InPart && s.mayBeRevoked(p.name, token) {
			return true
		}
	}
	return false
}

func (s *Spec) mayBeRevoked(node string, token uint64) bool {
	t := s.tenures[token]
	if t == nil || t.owner.name != node {
		return false
	}
	return s.saidLate[t.owner] || s.copiesOf(identify(pb.CallOf(&pb.RevokeRequest{Shard: t.shard, Token: token}))).sent > 0
}

// notePromises takes a success. A caller counts a ttl from before the call arrived, so it may act until then.
func (s *Spec) notePromises(now time.Duration, w Window, a *pb.Answer) {
	switch r := w.call.Request.(type) {
	case *pb.Call_Acquire:
		t := s.tenures[a.GetAcquire().Token]
		t.toldTo = max(t.toldTo, r.Acquire.RequestId)
		s.promise(a.GetAcquire().Token, w.arrived)
	case *pb.Call_Accept:
		for _, token := range a.GetAccept().Tokens {
			if token != 0 {
				s.promise(token, s.copiesOf(w.request).firstArrived)
			}
		}
	case *pb.Call_Heartbeat:
		p := actor(w.call)
		s.liveUntil[p] = max(s.liveUntil[p], w.arrived+s.latest().nodes[p.name].patience)
		withheld := a.GetHeartbeat().GetWithheld()
		for _, token := range without(r.Heartbeat.Tokens, withheld) {
			if !slices.Contains(a.GetHeartbeat().GetStale(), token) {
				s.promise(token, w.arrived)
			}
		}
		if a.GetHeartbeat().GetKept() {
			s.promiseAll(now, actor(w.call), w.arrived, withheld)
		}
	case *pb.Call_Renew:
		for _, held := range r.Renew.Leases {
			if !slices.Contains(a.GetRenew().GetStale(), held.Shard) {
				s.promise(held.Token, w.arrived)
			}
		}
	}
}

func (s *Spec) promise(token uint64, from time.Duration) {
	t := s.tenures[token]
	t.promisedUntil = max(t.promisedUntil, from+t.ttl)
	s.checkExpiry(token)
}

// promiseAll takes a heartbeat that keeps every lease whose time has not run out. None of those can have expired
// without checkExpiry having said so.
func (s *Spec) promiseAll(now time.Duration, p process, from time.Duration, withheld []uint64) {
	for _, l := range s.latest().leases {
		if l.by == p && now < s.tenures[l.token].promisedUntil && !slices.Contains(withheld, l.token) {
			s.promise(l.token, from)
		}
	}
}

// checkExpiry needs no holder that happens to be acting at the wrong moment, nor one that has been silenced.
func (s *Spec) checkExpiry(token uint64) {
	if t := s.tenures[token]; t.expiredAt != 0 && t.expiredAt < t.promisedUntil {
		s.violate(WholeTTL, "token %d of %s, with a ttl of %v, was expired at %v and promised until %v", token, t.shard, t.ttl, t.expiredAt, t.promisedUntil)
	}
}

func (s *Spec) checkEffects(call *pb.Call, request string) {
	if c := s.copiesOf(request); c.effects > c.sent-c.refused {
		s.violate(noEffect, "{%v} has taken effect %d times; it was sent %d times, and refused %d times", call, c.effects, c.sent, c.refused)
	}
}

func (s *Spec) copiesOf(request string) *copies {
	if s.copies[request] == nil {
		s.copies[request] = &copies{}
	}
	return s.copies[request]
}

// identify returns what all copies of a request have in common, also in the log.
func identify(call *pb.Call) string {
	if r := call.GetAccept(); r != nil { // The leader blanks some of its shards.
		return fmt.Sprint("accept ", r.Node, " ", r.Incarnation, " ", r.RequestId)
	}
	if r := call.GetReleaseMany(); r != nil { // Likewise.
		return fmt.Sprint("release ", r.Node, " ", r.Incarnation, " ", r.Tokens)
	}
	if r := call.GetRelease(); r.GetWhy() == pb.ReleaseRequest_PLANNED { // The leader says so of one that it has asked for.
		call = pb.CallOf(&pb.ReleaseRequest{Shard: r.Shard, Token: r.Token, Node: r.Node, Incarnation: r.Incarnation})
	}
	if r := call.GetMove(); r != nil && !r.GetAcceptLoss() { // The leader says so of one that does not say.
		call = pb.CallOf(&pb.MoveRequest{Shard: r.Shard, Node: r.Node, IfNoneSince: r.IfNoneSince})
	}
	if r := call.GetAcceptShardLoss(); r != nil { // The leader names the forced successors.
		call = pb.CallOf(&pb.AcceptShardLossRequest{Shards: r.Shards, IfNoneSince: r.IfNoneSince})
	}
	return string(wire.Encode(&pb.Call{Request: call.Request}))
}

func withoutValue(call *pb.Call) string {
	call = proto.CloneOf(call)
	if put := call.GetPut(); put != nil {
		put.Value = nil
	}
	return identify(call)
}

// Watched checks a message of a watch that had reached a revision. From zero it is the whole opening list.
func (s *Spec) Watched(prefix string, after uint64, got *pb.WatchResponse) {
	want := &pb.WatchResponse{Revision: min(got.Revision, s.latest().revision)}
	if after == 0 {
		listed := s.steps[s.stepAt(got.Revision)].listLeases(&pb.ListLeasesRequest{Prefix: prefix}).Leases
		want.Holders = slices.DeleteFunc(listed, func(l *pb.Lease) bool { return l.Token == 0 })
	} else {
		for _, c := range s.changes {
			if after < c.Revision && c.Revision <= got.Revision && strings.HasPrefix(c.Lease.Shard, prefix) {
				want.Changes = append(want.Changes, c)
			}
		}
	}
	if !proto.Equal(got, want) {
		s.violate(wholeWatch, "a watcher of %q after revision %d was told {%v}, and the log has {%v}", prefix, after, got, want)
	}
}
