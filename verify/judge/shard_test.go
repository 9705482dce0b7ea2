package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"tenure/verify/history"
)

// honestShard returns what nodes would record of a correct server that takes one request at each
// tick. Each request is open for up to `open` ticks either side of that, and some answers are lost.
func honestShard(random *rand.Rand, requests, keys, open int) *history.Record {
	r := new(history.Record)
	r.Add(history.Setup{TTL: ttl})
	var holders []int32 // By token, less one.
	var live uint64
	values := make([]history.Value, keys)
	for tick := range requests {
		now := history.Time(open + 1 + tick)
		op := history.Op{Outcome: history.OK, Node: random.Int32N(3),
			Sent: now - history.Time(random.IntN(open)), Ended: now + history.Time(random.IntN(open))}
		if random.IntN(20) == 0 {
			live = 0
		}
		switch choice := random.IntN(12); {
		case choice < 2 || len(holders) == 0:
			op.Kind = history.Acquire
			if live == 0 {
				holders = append(holders, op.Node)
				live = uint64(len(holders))
			}
			if op.Token = live; holders[live-1] != op.Node {
				op.Token, op.Outcome = 0, history.Held
			}
		case choice < 3:
			if op.Kind, op.Token = history.Lookup, live; live != 0 {
				op.Holder = holders[live-1]
			}
		case choice < 6:
			op.Kind, op.Key = history.Read, random.Int32N(int32(keys))
			op.Value = values[op.Key]
		default:
			op.Kind = [...]history.Kind{history.Renew, history.Release, history.Write, history.Write, history.Write, history.Write}[choice-6]
			op.Token = uint64(max(len(holders)-random.IntN(5)/4, 1))
			op.Node, op.Key, op.Value = holders[op.Token-1], random.Int32N(int32(keys)), history.Value(tick+1)
			switch {
			case op.Token != live:
				op.Outcome = history.Stale
			case op.Kind == history.Release:
				live = 0
			case op.Kind == history.Write:
				values[op.Key] = op.Value
			}
		}
		if random.IntN(15) == 0 {
			op.Outcome, op.Ended = history.Unknown, 0
		}
		r.Ops = append(r.Ops, op)
	}
	return r
}

// Porcupine is the reference for the deduction, on histories of which many have been tampered with.
// Ticks are coarse, so that requests often begin and end on the same instant.
func TestDeductionAgreesWithPorcupine(t *testing.T) {
	verdicts := map[porcupine.CheckResult]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := honestShard(random, 4+random.IntN(20), 2, 1+random.IntN(6))
		moves := random.IntN(4)
		for range moves {
			op, by := &r.Ops[random.IntN(len(r.Ops))], history.Time(random.IntN(16))-8
			op.Sent, op.Ended = op.Sent+by, op.Ended+by
		}
		s, v := newRun(r).newShard(0)
		if v != nil {
			t.Fatalf("seed %d: %v", seed, v)
		}
		want := s.search(0)
		verdicts[want]++
		if v = s.deduce(); (v == nil) != (want == porcupine.Ok) || v != nil && (moves == 0 || v.Check == Undecided) {
			t.Fatalf("seed %d, %d moves: Porcupine says %s, and the deduction %v", seed, moves, want, v)
		}
	}
	t.Log(verdicts)
	if verdicts[porcupine.Illegal] < 2000 {
		t.Errorf("too few histories were illegal to test much: %v", verdicts)
	}
}

func TestBusyShard(t *testing.T) {
	r := honestShard(rand.New(rand.NewPCG(1, 0)), 50_000, 2, 2000)
	if found := newRun(r).checkShard(0); len(found) > 0 {
		t.Fatal(found)
	}
	var early history.Value
	for _, op := range r.Ops[:1000] {
		if op.Kind == history.Write && op.Outcome == history.OK && op.Key == 0 {
			early = op.Value
		}
	}
	r.Ops = append(r.Ops, history.Op{Kind: history.Read, Outcome: history.OK, Value: early, Sent: 9000, Ended: 9001})
	if found := newRun(r).checkShard(0); len(found) != 1 || found[0].Check != Linearizability || len(found[0].Proof) > 8 {
		t.Errorf("got %v, want a short proof of one stale read", found)
	}
}

// BenchmarkShard sets the two ways of finding an order side by side, as more requests are open at once.
func BenchmarkShard(b *testing.B) {
	for _, c := range []struct {
		name           string
		requests, open int
	}{{"quiet", 200, 2}, {"long", 50_000, 2}, {"crowded", 1000, 50}, {"failover", 300_000, 3000}} {
		r := newRun(honestShard(rand.New(rand.NewPCG(1, 0)), c.requests, 4, c.open))
		b.Run(c.name+"/deduce", func(b *testing.B) {
			for b.Loop() {
				if s, _ := r.newShard(0); s.deduce() != nil {
					b.Fatal("rejected")
				}
			}
		})
		b.Run(c.name+"/porcupine", func(b *testing.B) {
			for b.Loop() {
				if s, _ := r.newShard(0); s.search(10*time.Second) == porcupine.Unknown {
					b.Skip("no answer in 10 s")
				}
			}
		})
	}
}
