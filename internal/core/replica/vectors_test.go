package replica_test

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lineage/lineagetest"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A relayTo sends vectors to a leader as one of its two followers would.
type relayTo struct {
	leader    *replica.Replica
	now       mono.Instant
	envelope  *wire.Envelope
	term      uint64
	tickets   uint64
	heartbeat *pb.Call
}

func newRelayTo(t testing.TB) *relayTo {
	s := played(t)
	node, incarnation := s.call("n1", parse("ask s1 renew")).Actor()
	d := s.Server("s1").Status().Description
	r := &relayTo{term: d.Term, heartbeat: pb.CallOf(&pb.HeartbeatRequest{Node: node, Incarnation: incarnation, KeepAll: true})}
	r.envelope = &wire.Envelope{
		ClusterId: d.Configuration.ClusterId, From: s.Server("s3").ID(), To: d.Server.Id, Boot: 1, Lane: uint32(wire.Relay), Run: new(uint64(membership.FirstRun)),
	}
	r.leader, r.now = takeOut(s, "s1")
	return r
}

func (r *relayTo) fill(copies int) {
	v := &wire.Renewals{Term: r.term, Tickets: make([]uint64, copies), Sessions: make([]uint64, copies), Arrivals: make([]int64, copies)}
	for range copies {
		v.Calls = codec.AppendElement(v.Calls, r.heartbeat)
	}
	r.envelope.Renewals = []*wire.Renewals{v}
}

// send returns how many are renewed at once.
func (r *relayTo) send() (renewed int) {
	for i := range r.envelope.Renewals[0].Tickets {
		r.tickets++
		r.envelope.Renewals[0].Tickets[i] = r.tickets
	}
	r.leader.Receive(r.now, r.envelope)
	for _, send := range r.leader.Flush(r.now).Sends {
		for _, answers := range send.Envelope.Renewed {
			renewed += len(answers.Tickets)
		}
	}
	return renewed
}

// A unary caller has been refused by then, whatever the loop does.
func TestOnlyASessionsHeartbeatOutlastsALongWaitForTheLoop(t *testing.T) {
	for _, unary := range []bool{false, true} {
		r := newRelayTo(t)
		r.leader.Submit(r.now, replica.Request{Session: 1, Call: r.heartbeat, Arrived: r.now.Add(-timing.Promise), Unary: unary})
		r.leader.Tick(r.now)
		if replies := r.leader.Flush(r.now).Replies; (len(replies) > 0) != unary {
			t.Errorf("before a majority has confirmed the leader, a heartbeat (unary: %v) has the replies %v", unary, replies)
		}
	}
}

func TestAVectorRenewsOnlyWhatACallWould(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*relayTo)
		renewed int
	}{
		"a sound heartbeat":           {func(*relayTo) {}, 3},
		"told of later history":       {func(r *relayTo) { r.heartbeat.Stamp = lineagetest.Lost("simulated", 1<<40) }, 0},
		"with a narrowed certificate": {func(r *relayTo) { r.heartbeat.Certificate = &pb.Certificate{Prefixes: []string{"other/"}} }, 0},
		"of a stale incarnation":      {func(r *relayTo) { r.heartbeat.GetHeartbeat().Incarnation++ }, 0},
		"from a run with no seat":     {func(r *relayTo) { r.envelope.Run = new(uint64(77)) }, 0},
		"for another term's leader":   {func(r *relayTo) { r.term++ }, 0},
	} {
		r := newRelayTo(t)
		c.spoil(r)
		r.fill(3)
		if renewed := r.send(); renewed != c.renewed {
			t.Errorf("%s: %d of 3 are renewed at once", name, renewed)
		}
	}
}

func TestALeaderMakesNoObjectForEachRelayedHeartbeat(t *testing.T) {
	r := newRelayTo(t)
	r.fill(1000)
	objects := testing.AllocsPerRun(10, func() {
		if renewed := r.send(); renewed != 1000 {
			t.Fatalf("%d of 1,000 are renewed", renewed)
		}
	})
	if objects > 100 {
		t.Errorf("1,000 heartbeats take %v objects", objects)
	}
}

// BenchmarkVector times a turn of the leader that takes 40 heartbeats.
func BenchmarkVector(b *testing.B) {
	r := newRelayTo(b)
	r.fill(40)
	for b.Loop() {
		r.send()
	}
}
