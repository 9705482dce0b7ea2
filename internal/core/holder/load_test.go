package holder

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// traffic is what a node with 30 leases, each renewed by name every 3 s, has done in some time.
type traffic struct {
	messages, dials  int
	renewed, merged  int
	lapsed, mostOwed int
}

// underDelay has every server answer after so long, and with that credit, for a minute.
func underDelay(t *testing.T, seed uint64, delay time.Duration, credit *pb.Credit) (seen traffic) {
	w := warmedUp(t, seed, Config{RenewBatch: 1, RenewInterval: 3 * time.Second, RenewPhase: func(shard string) time.Duration {
		return time.Duration(len(shard)) * 100 * time.Millisecond
	}})
	for i := range 30 {
		w.hold(fmt.Sprintf("%0*d", i+1, i), uint64(i+1))
	}
	w.states["s1"], w.states["s2"], w.states["s3"] = holding, holding, holding
	w.credit = credit
	w.tap = func(out *Effects) {
		seen.messages += len(out.Sends)
		seen.dials += len(out.Dials)
		for _, op := range out.Finished {
			if op.Err == nil && len(op.Call.GetHeartbeat().GetTokens()) > 0 {
				seen.renewed++
			}
			if op.Merged {
				seen.merged++
			}
		}
		for _, e := range out.Leases {
			if e.Change == Lapsed {
				seen.lapsed++
			}
		}
	}
	arrived := map[*pb.Call]mono.Instant{}
	const step = 5 * time.Millisecond
	for range time.Minute / step {
		w.advance(step)
		for _, l := range w.links {
			seen.mostOwed = max(seen.mostOwed, len(l.pending))
			w.answerLate(l.Address, delay, arrived)
		}
	}
	return seen
}

func TestSlowerAnswersMeanFewerRenewalsAndNoLapse(t *testing.T) {
	for seed := range uint64(5) {
		last := underDelay(t, seed, 5*time.Millisecond, nil)
		if last.merged > 0 || last.renewed < 590 {
			t.Errorf("seed %d: with prompt answers, %+v", seed, last)
		}
		for _, delay := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
			seen := underDelay(t, seed, delay, nil)
			// Until it has had an answer, a node cannot tell a server that has become this slow from a dead one.
			allowedDials := int(delay / time.Second)
			if seen.messages >= last.messages || seen.mostOwed > 3 || seen.dials > allowedDials || seen.lapsed > 0 || seen.renewed < 550 {
				t.Errorf("seed %d: with answers after %v, %+v; with quicker ones, %+v", seed, delay, seen, last)
			}
			last = seen
		}
	}
}

func TestAGapLeavesOnlyTheHeartbeats(t *testing.T) {
	seen := underDelay(t, 1, 5*time.Millisecond, pb.NewCredit(1, pb.MaxGap))
	if seen.messages > 140 || seen.renewed < 590 || seen.lapsed > 0 { // 120 heartbeats, and a dozen probes.
		t.Errorf("%+v", seen)
	}
}

// A starved server may not get to ask for a gap for most of a second.
func TestWritesBehindALateOneShareMessagesUnasked(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	messages := 0
	w.tap = func(out *Effects) { messages += len(out.Sends) }
	var writes []*Op
	for i := range 100 {
		writes = append(writes, put(fmt.Sprint("k", i), 1))
		w.node.Submit(w.now, writes[i])
		w.advance(7 * time.Millisecond)
	}
	read := &Op{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: "k"})}
	w.node.Submit(w.now, read)
	if w.quiesce(); read.Copies == 0 || messages > len(writes)/3 {
		t.Errorf("%d writes took %d messages, and the read after them was sent %d times", len(writes), messages, read.Copies)
	}
	for i, op := range writes {
		if held := op.FirstSent.Sub(op.Started); op.Copies == 0 || held > 50*time.Millisecond {
			t.Errorf("write %d was held for %v, and sent %d times", i, held, op.Copies)
		}
	}
}

// Another session would cost a busy cluster a handshake from every node, and be no quicker.
func TestAFollowerThatIsOnlySlowIsNoReasonToDial(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	follower := w.follower()
	w.states[follower] = holding
	dials, avoided := len(w.dials), false
	arrived := map[*pb.Call]mono.Instant{}
	const step = 5 * time.Millisecond
	for range time.Minute / step {
		w.advance(step)
		w.answerLate(follower, 300*time.Millisecond, arrived)
		_, carrier := w.carriers()
		avoided = avoided || carrier != follower
	}
	if !avoided || len(w.dials) > dials {
		t.Errorf("the node avoided the follower: %t; and dialed %v", avoided, w.dials[dials:])
	}
}

// The server can deliver two of the answers at a time, and reads the others in vain.
func TestReadsThatAreTurnedAwayComeBackAFewAtATime(t *testing.T) {
	const reads = 64
	w := warmedUp(t, 1, Config{})
	for i := range reads {
		w.node.Submit(w.now, &Op{Call: &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "a", Key: fmt.Sprint("big", i)}}}})
	}
	served, inVain := 0, 0
	for range 1000 {
		w.advance(10 * time.Millisecond)
		for range 2 {
			if w.answer("", "get big", &pb.Answer{}) {
				served++
			}
		}
		for w.answer("", "get big", pb.Refuse(pb.Reason_OVERLOADED, "").After(50*time.Millisecond).Answer()) {
			inVain++
		}
	}
	if served != reads || inVain > 3*reads {
		t.Errorf("%d of %d reads were served, and %d copies were read in vain", served, reads, inVain)
	}
}

func TestALostCopyDoesNotStrandTheReadsBehindIt(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	for i := range 3 {
		w.node.Submit(w.now, &Op{Call: &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "a", Key: fmt.Sprint("big", i)}}}})
	}
	w.quiesce()
	for w.answer("", "get big", pb.Refuse(pb.Reason_OVERLOADED, "").After(50*time.Millisecond).Answer()) {
	}
	w.advance(100 * time.Millisecond)
	w.answer("", "get big", pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "").Answer())
	served := 0
	for range 100 {
		if w.advance(10 * time.Millisecond); w.answer("", "get big", &pb.Answer{}) {
			served++
		}
	}
	if served != 3 {
		t.Errorf("%d of 3 reads were served", served)
	}
}

// Heartbeats fall due twice a second, and each waits for 1.2 s.
func TestAServerThatIsBehindHasOneRenewalFromANodeAtATime(t *testing.T) {
	for seed := range uint64(5) {
		far := underDelay(t, seed, 1200*time.Millisecond, nil)
		behind := underDelay(t, seed, 1200*time.Millisecond, pb.NewCredit(1, pb.MaxGap))
		if 3*behind.messages > 2*far.messages || behind.lapsed > 0 || behind.renewed < 550 {
			t.Errorf("seed %d: with a server that is behind, %+v; with one that is as far away, %+v", seed, behind, far)
		}
	}
}

func TestANodeKeepsAStarvedServerThatAnswersOnlyItsRenewals(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	w.credit = pb.NewCredit(1, pb.MaxGap)
	w.node.Submit(w.now, put("k", 1))
	if w.advance(30 * time.Second); len(w.dials) > 0 {
		t.Errorf("the node has dialed %v", w.dials)
	}
}
