package holder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// warmedUp returns a node that has been running for long enough to have the sessions that it wants.
func warmedUp(t testing.TB, seed uint64, cfg Config) *world {
	cfg.Servers = []string{"s1", "s2", "s3"}
	w, err := newWorld(seed, cfg)
	if err != nil {
		t.Fatal(err)
	}
	w.advance(10 * time.Second)
	w.now = w.wake
	w.began = w.wake
	w.dials = nil
	return w
}

func TestOnlyARegistrationWithABerthSaysThatItNeedsVersion10(t *testing.T) {
	for version, cfg := range map[uint32]Config{0: {}, 10: {Berth: 1, PeerAddress: "n1:7403"}} {
		if call := warmedUp(t, 0, cfg).node.registration.Call; call.NeedsVersion != version {
			t.Errorf("the registration is %v", call)
		}
	}
}

const fleet = 400

func TestCallsAreSharedEvenlyAmongFollowers(t *testing.T) {
	relayed := map[string]int{}
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		if sessions := w.sessions(); len(sessions) != 2 {
			t.Fatalf("seed %d has sessions %v", seed, sessions)
		}
		ofLeases, ofOthers := w.carriers()
		relayed[ofLeases]++
		relayed[ofOthers]++
	}
	if relayed["s1"] > 0 || min(relayed["s2"], relayed["s3"]) < 2*fleet*4/10 {
		t.Errorf("calls go by %v", relayed)
	}
}

// homesOf counts a fleet's sessions by server, after each node has been through a story.
func homesOf(t *testing.T, story func(w *world)) map[string]int {
	sessions := map[string]int{}
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		story(w)
		for _, server := range w.sessions() {
			sessions[server]++
		}
	}
	return sessions
}

func TestEveryServerHasTheSameShareOfSessions(t *testing.T) {
	sessions := homesOf(t, func(w *world) {
		w.configure(2, "s1", "s2", "s3", "s4", "s5")
		w.advance(15 * time.Second)
		dials := len(w.dials)
		w.elect("s4")
		if w.advance(15 * time.Second); len(w.dials) > dials || len(w.sessions()) != 2 {
			t.Fatalf("after an election the node dialed %v, and has sessions %v", w.dials[dials:], w.sessions())
		}
	})
	for _, n := range sessions {
		if even := 2 * fleet / 5; len(sessions) != 5 || n < even*8/10 || n > even*12/10 {
			t.Fatalf("the sessions are at %v", sessions)
		}
	}
}

func TestNoNodeCallsTheLeaderWhileAllServersAreBeingReplaced(t *testing.T) {
	for seed := range uint64(30) {
		w := warmedUp(t, seed, Config{})
		w.configure(2, "-s1", "-s2", "-s3", "+s4", "+s5", "+s6")
		w.states["s4"], w.states["s5"], w.states["s6"] = idle, idle, idle
		w.advance(5 * time.Second)
		if ofLeases, ofOthers := w.carriers(); ofLeases == w.leader || ofOthers == w.leader {
			t.Errorf("seed %d: calls go by %s and %s", seed, ofLeases, ofOthers)
		}
	}
}

func TestCrowdedServersKeepOnlyOneSessionOfEachNode(t *testing.T) {
	sessions := homesOf(t, func(w *world) {
		w.states["s3"] = down
		w.crowded = map[string]bool{"s1": true, "s2": true}
		w.advance(time.Minute)
		if dials := slices.DeleteFunc(w.dials, func(d dialed) bool { return d.address == "s3" }); len(dials) > 5 {
			t.Fatalf("in a minute the node dialed %v", dials)
		}
	})
	if sessions["s1"]+sessions["s2"] != fleet {
		t.Errorf("the sessions are at %v", sessions)
	}
}

func TestLosingTheLeaderCausesNoStormOfHandshakes(t *testing.T) {
	var perHalfSecond [20]int
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		w.states["s1"], w.states["s2"], w.states["s3"] = silent, holding, holding
		w.node.Submit(w.now, &Op{Call: &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: "a"}}}})
		w.advance(600 * time.Millisecond) // An election with one split vote.
		w.states["s2"], w.states["s3"] = "up", "up"
		w.elect("s2")
		w.advance(9 * time.Second)
		for _, d := range w.dials {
			if d.address != "s1" {
				perHalfSecond[d.at.Sub(w.began)/(500*time.Millisecond)]++
			}
		}
		if got := w.sessions(); !slices.Equal(slices.Sorted(slices.Values(got)), []string{"s2", "s3"}) {
			t.Fatalf("seed %d ends with sessions %v", seed, got)
		}
	}
	t.Logf("handshakes in each half second: %v", perHalfSecond)
	if perHalfSecond[0] > 0 || slices.Max(perHalfSecond[:]) > fleet/5 {
		t.Errorf("%d nodes made these handshakes in each half second: %v", fleet, perHalfSecond)
	}
}

func TestANodeRejoinsSoonAfterALongOutage(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		w.states["s1"], w.states["s2"], w.states["s3"] = silent, silent, silent
		w.advance(30*time.Second + time.Duration(seed)*10*time.Millisecond)
		// A connection that was made before or during the outage never recovers.
		w.configure(4, "s4", "s5", "s6")
		w.elect("s4")
		w.source = []string{"s4", "s5", "s6"}
		mended := w.now
		rejoined := mono.Never
		w.tap = func(out *Effects) {
			if slices.ContainsFunc(out.Finished, func(op *Op) bool { return op.Err == nil }) {
				rejoined = min(rejoined, w.now)
			}
		}
		w.advance(5 * time.Second)
		slowest = max(slowest, rejoined.Sub(mended))
	}
	t.Logf("the slowest took %v", slowest)
	if slowest > 2*time.Second {
		t.Fail()
	}
}

func TestAnOutageLeavesOneRenewalToSend(t *testing.T) {
	const leases = 30
	w := warmedUp(t, 1, Config{RenewBatch: 1, RenewInterval: 3 * time.Second, RenewPhase: func(shard string) time.Duration {
		return time.Duration(len(shard)) * 100 * time.Millisecond
	}})
	for i := range leases {
		w.hold(fmt.Sprintf("%0*d", i+1, i), uint64(i+1))
	}
	w.states["s1"], w.states["s2"], w.states["s3"] = down, down, down
	w.advance(9 * time.Second)
	clear(w.states)

	sent := 0
	reported := 0
	mended := w.now
	w.tap = func(out *Effects) {
		for _, send := range out.Sends {
			if calls := send.Calls.Calls; len(calls[0].GetHeartbeat().GetTokens()) > 0 {
				sent++
				if len(calls) != 1 || len(calls[0].GetHeartbeat().Tokens) != leases {
					t.Errorf("the renewal does not name each lease once: %v", send.Calls)
				}
			}
		}
		for _, op := range out.Finished {
			if op.Err == nil && op.Due <= mended && len(op.Call.GetHeartbeat().GetTokens()) > 0 {
				reported++
			}
		}
	}
	for sent == 0 {
		w.advance(10 * time.Millisecond)
	}
	if sent != 1 || reported != 3*leases {
		t.Errorf("%d renewals were sent and %d reported; want 1 and %d", sent, reported, 3*leases)
	}
}

func TestAClusterWithoutAQuorumIsSentOneCallAtATime(t *testing.T) {
	w := warmedUp(t, 1, Config{RenewBatch: 1})
	for i := range 30 {
		w.hold(fmt.Sprint(i), uint64(i+1))
	}
	w.states["s1"], w.states["s2"], w.states["s3"] = noQuorum, noQuorum, noQuorum
	w.advance(4 * time.Second)
	sent := 0
	w.tap = func(out *Effects) {
		for _, send := range out.Sends {
			sent += len(send.Calls.Calls)
		}
	}
	// Three servers, each with a hint of a second.
	w.advance(5 * time.Second)
	if sent == 0 || sent > 3*5 {
		t.Errorf("%d calls were sent", sent)
	}
}

func TestOpenWritesStayWithinTheWindow(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	var highest uint64
	w.tap = func(out *Effects) {
		for _, send := range out.Sends {
			for _, call := range send.Calls.Calls {
				highest = max(highest, call.GetPut().GetRequestId())
			}
		}
	}
	var ops []*Op
	for i := range calls.MaxUnfinished + 1 {
		ops = append(ops, put(fmt.Sprint("k", i), 1))
		w.node.Submit(w.now, ops[i])
	}
	if last := ops[calls.MaxUnfinished]; !errors.Is(last.Err, pb.Refuse(pb.Reason_OVERLOADED, "")) || last.Uncertain() {
		t.Errorf("one write too many ended with %v", last.Err)
	}
	w.quiesce()
	w.answer("", "put k1 ", &pb.Answer{})
	w.quiesce()
	if highest != pb.WriteWindow {
		t.Errorf("with write 1 open, write %d was sent", highest)
	}
	w.node.Abandon(w.now, ops[0], errors.New("abandoned"))
	w.quiesce()
	if highest != pb.WriteWindow+2 {
		t.Errorf("with write 3 open, the highest sent is %d", highest)
	}
}

func TestLargeWritesNeitherOverfillAMessageNorTheStream(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	total := 0
	w.tap = func(out *Effects) {
		for _, send := range out.Sends {
			size := proto.Size(send.Calls)
			total += size
			if size > pb.MaxMessageBytes {
				t.Errorf("a message has %d bytes", size)
			}
		}
	}
	for range 20 {
		w.node.Submit(w.now, put("k", pb.MaxValueBytes))
	}
	w.quiesce()
	if total < calls.MaxOpenBytes || total > calls.MaxOpenBytes+pb.MaxValueBytes {
		t.Errorf("%d bytes are in flight", total)
	}
}

func TestAWriteIsGivenUpAfterATTLOrTenSeconds(t *testing.T) {
	for ttl, want := range map[time.Duration]time.Duration{4 * time.Second: 10 * time.Second, 12 * time.Second: 12 * time.Second} {
		w := warmedUp(t, 1, Config{TTL: ttl})
		w.states["s1"], w.states["s2"], w.states["s3"] = noQuorum, noQuorum, noQuorum
		op := put("k", 1)
		w.node.Submit(w.now, op)
		w.advance(want + time.Second)
		if !errors.Is(op.Err, ErrNoAnswer) || op.Uncertain() || op.Ended.Sub(op.Due) != want {
			t.Errorf("with a ttl of %v it ended after %v with %v (uncertain: %v)", ttl, op.Ended.Sub(op.Due), op.Err, op.Uncertain())
		}
	}
}

func TestAConfigThatCannotWorkIsRefused(t *testing.T) {
	for _, cfg := range []Config{
		{},
		{Name: "a b"},
		{Name: "n", TTL: pb.MinTTL - 1},
		{Name: "n", Margin: 10 * time.Second},
		{Name: "n", Margin: 5 * time.Second, RenewInterval: 5 * time.Second, RenewPhase: func(string) time.Duration { return 0 }},
		{Name: "n", Margin: 5 * time.Second, HeartbeatInterval: 5 * time.Second},
		{Name: "n", RenewBatch: -1},
	} {
		if _, err := New(0, cfg, rand.New(rand.NewPCG(1, 1))); err == nil {
			t.Errorf("%+v was accepted", cfg)
		}
	}
}

// BenchmarkRenewal is the deciding cost of a heartbeat that keeps 300 leases, or of one that names one lease,
// from falling due to its answer.
func BenchmarkRenewal(b *testing.B) {
	phase := func(string) time.Duration { return rand.N(time.Hour) }
	for name, cfg := range map[string]Config{"all": {}, "named": {RenewBatch: 1, RenewPhase: phase}} {
		b.Run(name, func(b *testing.B) {
			w := warmedUp(b, 1, cfg)
			for i := range 300 {
				w.hold(fmt.Sprint(i), uint64(i+1))
			}
			answer := w.heartbeat(&pb.HeartbeatRequest{})
			delivery := &pb.Delivery{Answers: []*pb.Answer{answer}}
			b.ReportAllocs()
			b.ResetTimer()
			for renewed := 0; renewed < b.N; {
				out := w.node.Flush(w.now)
				renewed += len(out.Leases)
				if len(out.Sends) == 0 {
					w.now = out.Wake
				}
				for _, send := range out.Sends {
					for _, call := range send.Calls.Calls {
						answer.Id = call.Id
						w.node.Delivered(w.now, send.Session, delivery)
					}
				}
			}
		})
	}
}

func TestAHeartbeatSaysHowNearTheLastCameToALapse(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	w.hold("a", 7)
	var most uint32
	w.tap = func(out *Effects) {
		for _, op := range out.Started {
			most = max(most, op.Call.GetHeartbeat().GetUsedPercent())
		}
	}
	for _, c := range []struct {
		frozen      time.Duration
		least, most uint32
	}{{0, 5, 6}, {6 * time.Second, 60, 66}, {11 * time.Second, 100, 100}} {
		w.now = w.now.Add(c.frozen)
		w.advance(2 * time.Second)
		if most < c.least || most > c.most {
			t.Errorf("after a freeze of %v it said %d%%", c.frozen, most)
		}
	}
}
