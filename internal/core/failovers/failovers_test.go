package failovers

import (
	"fmt"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func expired(shard string, node int32) End {
	return End{Shard: shard, Node: node, Name: nameOf(node), Cause: pb.Failover_EXPIRED}
}

func nameOf(node int32) string { return fmt.Sprint("n", node) }

func expect(t *testing.T, got []*pb.Failover, want string) {
	t.Helper()
	var lines []string
	for _, f := range got {
		lines = append(lines, fmt.Sprintf("%s %s>%s %d/%d at %d for %v", f.Shard, f.From, f.To, f.LedAgain, f.Shards, f.At.AsTime().UnixMilli(), f.Vacant.AsDuration()))
	}
	if text := strings.Join(lines, "; "); text != want {
		t.Errorf("got  %s\nwant %s", text, want)
	}
}

func TestWhatANodeLosesAtOnceIsOneLoss(t *testing.T) {
	h := New()
	h.Advance(1000)
	a, _, b := h.Ended(expired("a", 1)), h.Ended(expired("other", 2)), h.EndedToo(1, pb.Failover_EXPIRED)
	if h.EndedToo(1, pb.Failover_RELEASED) != 0 || h.EndedToo(9, pb.Failover_EXPIRED) != 0 {
		t.Error("a loss takes in a lease of another cause, or of another node")
	}
	h.Advance(1100)
	if h.EndedToo(1, pb.Failover_EXPIRED) != 0 {
		t.Error("a loss takes in a lease that has ended much later")
	}
	h.Ended(expired("c", 1))
	h.Granted("a", a, 2, 0)
	h.Advance(1300)
	h.Granted("b", b, 3, 0)
	h.Advance(7) // The next leader's clock is wrong.
	h.Granted("a", h.Ended(End{Shard: "a", Node: 2, Name: "n2", Cause: pb.Failover_HANDED_OVER}), 1, 0)

	expect(t, h.Losses(false, 9, nameOf), "c n1> 0/1 at 1100 for 0s; other n2> 0/1 at 1000 for 0s; a n1>n2 2/2 at 1000 for 300ms")
	expect(t, h.Losses(true, 9, nameOf), "a n2>n1 1/1 at 1300 for 0s")
	expect(t, h.Of("a", 9, nameOf), "a n2>n1 1/1 at 1300 for 0s; a n1>n2 1/1 at 1000 for 100ms")
	expect(t, h.Of("a", 1, nameOf), "a n2>n1 1/1 at 1300 for 0s")
	expect(t, h.Of("c", 9, nameOf), "")
	if totals := h.Totals(); totals.Ended[pb.Failover_EXPIRED] != 4 || totals.Vacant[7] != 1 || totals.Vacant[9] != 1 || totals.Vacant[0] != 0 {
		t.Errorf("the totals are %+v", totals)
	}
}

func TestAForgottenNodesNumberNamesNobody(t *testing.T) {
	h := New()
	h.Advance(1000)
	h.Granted("a", h.Ended(expired("a", 1)), 2, 0)
	h.Forgotten(2)
	h.Advance(2000)
	h.Granted("a", h.Ended(expired("a", 1)), 2, 0)
	expect(t, h.Of("a", 9, nameOf), "a n1>n2 1/1 at 2000 for 0s; a n1> 1/1 at 1000 for 0s")
}

func TestTheOldestAreOverwrittenButNoFailureByAHandover(t *testing.T) {
	h := New()
	h.journals[planned].last = 1<<32 - 101 // It is about to wrap.
	h.Advance(1)
	h.Granted("failed", h.Ended(expired("failed", 1)), 2, 0)
	handOver := func(shard string, at int64) Ref {
		h.Advance(at)
		return h.Ended(End{Shard: shard, Node: 2, Name: "n2", Cause: pb.Failover_HANDED_OVER})
	}
	h.Granted("early", handOver("early", 100), 1, 0)
	stale := handOver("vacant", 200)
	for i := range int64(keptGrants/plannedShare + blockSize/2) {
		h.Granted("busy", handOver("busy", 300+100*i), 1, 0)
	}
	h.Granted("vacant", stale, 1, 0)
	expect(t, h.Of("early", 9, nameOf), "")
	expect(t, h.Of("vacant", 9, nameOf), "")
	expect(t, h.Of("failed", 9, nameOf), "failed n1>n2 1/1 at 1 for 0s")
	if losses, busy := h.Losses(true, keptLosses, nameOf), h.Of("busy", keptLosses, nameOf); len(losses) != keptLosses/plannedShare || len(busy) != len(losses) {
		t.Errorf("%d losses are kept, and %d handovers of their shard", len(losses), len(busy))
	}
}

func TestOnlySoManyDepartedShardsAreRemembered(t *testing.T) {
	h := New()
	ref := h.Ended(expired("a", 1))
	for i := range 2*keptDeparted + 1 {
		h.Departed(fmt.Sprint(i), ref)
	}
	if first, middle := h.RefOf("0"), h.RefOf(fmt.Sprint(keptDeparted)); first != 0 || middle != ref {
		t.Errorf("the first has the ref %d, and the one in the middle %d", first, middle)
	}
}

// loseZone fails over each of the shards, a hundred to a node, and grants them in another order.
func loseZone(h *History, ends []End, refs []Ref) {
	h.Advance(h.now + 1000)
	for i := range ends {
		if refs[i] = h.EndedToo(ends[i].Node, ends[i].Cause); refs[i] == 0 {
			refs[i] = h.Ended(ends[i])
		}
	}
	for i := range ends {
		h.Granted(ends[i].Shard, refs[i*7919%len(refs)], 1, 0)
	}
}

func zone() (ends []End, refs []Ref) {
	for i := range 666_600 {
		ends = append(ends, expired(fmt.Sprintf("orders/%03d/shard-%d", i%1000, i), int32(i/100)))
	}
	return ends, make([]Ref, len(ends))
}

func TestEachFailoverIsCountedInOneLine(t *testing.T) {
	h, token := New(), uint64(0)
	h.Advance(1000)
	for node, shards := range []int{1: 2, 2: fewShards + 1, 3: 1} {
		var ref Ref
		for i := range shards {
			if ref = h.EndedToo(int32(node), pb.Failover_EXPIRED); ref == 0 {
				ref = h.Ended(expired(fmt.Sprint("s", i), int32(node)))
			}
		}
		for i := range shards {
			token++
			h.Granted(fmt.Sprint(node, "/", i), ref, 9, token)
		}
	}
	expect(t, h.After(0, false, 3, nameOf), "1/0 n1>n9 1/1 at 1000 for 0s; 1/1 n1>n9 1/1 at 1000 for 0s; 2/0 n2>n9 9/9 at 1000 for 0s")
	expect(t, h.After(3, false, 9, nameOf), "3/0 n3>n9 1/1 at 1000 for 0s")
	expect(t, h.After(token, false, 9, nameOf), "")
	expect(t, h.After(0, true, 9, nameOf), "")

	for line, choice := range h.Unexplained {
		choice.Why = "because of " + line.Shard
	}
	for shard, why := range map[string]string{"1/1": "because of 1/1", "2/0": "because of 2/0", "2/1": ""} {
		if got := h.Of(shard, 1, nameOf)[0].Why; got != why {
			t.Errorf("the reason for %s is %q", shard, got)
		}
	}
}

func TestALostZoneAllocatesOnlyBlocks(t *testing.T) {
	ends, refs := zone()
	if allocations := testing.AllocsPerRun(1, func() { loseZone(New(), ends, refs) }); allocations > float64(len(ends))/400 {
		t.Errorf("%v allocations", allocations)
	}
}

func BenchmarkLostZone(b *testing.B) {
	ends, refs := zone()
	for b.Loop() {
		loseZone(New(), ends, refs)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ends)), "ns/shard")
}

func BenchmarkOf(b *testing.B) {
	h := New()
	ends, refs := zone()
	loseZone(h, ends, refs)
	loseZone(h, ends, refs)
	for b.Loop() {
		h.Of(ends[0].Shard, 50, nameOf)
	}
}
