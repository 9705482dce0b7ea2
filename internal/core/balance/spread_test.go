package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

func TestLevellingFindsTheMostEvenSpreadAndLeavesItAlone(t *testing.T) {
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := &spread{nodes: make([]node, 6)}
		for i := range int32(9) {
			holder := lease.NodeID(1 + rng.IntN(3))
			s.nodes[holder].load++
			s.add(lease.ShardID(i), holder, []lease.NodeID{lease.NodeID(1 + rng.IntN(5)), lease.NodeID(1 + rng.IntN(5))})
		}
		for !s.level(1) {
		}
		loads := make([]int, 6)
		for i, sh := range s.blocks[0].shards {
			loads[sh.at]++
			if !slices.Contains(s.optionsOf(int32(i)), sh.at) {
				t.Fatalf("seed %d: %+v is not at one of its options", seed, sh)
			}
		}
		if least := leastSquares(s, 0, make([]int, 6)); squares(loads) != least {
			t.Fatalf("seed %d: the squares of %v come to more than %d", seed, loads, least)
		}
		even := slices.Clone(s.blocks[0].shards)
		for s.unsettle(); !s.level(1); {
		}
		if !slices.Equal(s.blocks[0].shards, even) {
			t.Fatalf("seed %d: levelling again moved a shard", seed)
		}
	}
}

// leastSquares tries every place for the shards from the given one on.
func leastSquares(s *spread, from int, loads []int) int {
	if from == s.count {
		return squares(loads)
	}
	least := math.MaxInt
	for _, n := range s.optionsOf(int32(from)) {
		loads[n]++
		least = min(least, leastSquares(s, from+1, loads))
		loads[n]--
	}
	return least
}

func squares(loads []int) (sum int) {
	for _, load := range loads {
		sum += load * load
	}
	return sum
}

// However the candidacies lie, and whichever nodes will not play their parts, the automatic mode comes to rest.
func TestItComesToRest(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		names := []string{"a", "b", "c", "d", "e", "f"}
		f := newFleet(t, names...)
		for range 60 {
			shard := f.add(1, names[rng.IntN(3)])[0]
			for range 2 {
				f.stand(names[rng.IntN(6)], &pb.Candidacy{Shard: shard, Priority: rng.Int32N(6) / 5})
			}
		}
		fault := []replica{{}, {lag: time.Minute}, {declines: true}, {stubborn: true}}[seed%4]
		*f.nodes[names[rng.IntN(6)]] = fault
		f.ask(pb.RebalanceRequest_AUTOMATIC, 0)
		f.run(10 * time.Minute)
		before := f.releases
		f.run(10 * time.Minute)
		if f.releases != before || before > 90 {
			t.Errorf("seed %d: %d were released, and then %d more", seed, before, f.releases-before)
		}
		if b := f.plan().Balance; fault == (replica{}) && !b.Even() {
			t.Errorf("seed %d: it rests at %v", seed, b)
		}
	}
}

// BenchmarkSurvey times the ticks of a survey, after a third of the nodes have been away.
func BenchmarkSurvey(b *testing.B) {
	for _, size := range []struct {
		nodes, shards int
		skew          float64
	}{{4000, 120_000, 0.2}, {4000, 120_000, 0.6}, {20_000, 2_000_000, 0.2}, {600, 2_000_000, 0}} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f := afterAbsence(b, size.nodes, size.shards, size.skew)
			var ticks []time.Duration // The least that each has taken. Every survey does the same in it, so the rest is noise.
			var s *survey
			for b.Loop() {
				began := time.Now()
				s = newSurvey(f.now, f.leaderState, &f.balancer.mover, "")
				for i, done := 0, false; !done; i++ {
					done = s.advance(f.now)
					if i == len(ticks) {
						ticks = append(ticks, time.Hour)
					}
					ticks[i] = min(ticks[i], time.Since(began))
					began = time.Now()
				}
			}
			slices.Sort(ticks)
			b.ReportMetric(float64(len(s.plan.moves)), "moves")
			b.ReportMetric(float64(len(ticks)), "ticks")
			b.ReportMetric(ticks[len(ticks)/2].Seconds()*1e3, "median-ms/tick")
			b.ReportMetric(ticks[len(ticks)-1].Seconds()*1e3, "max-ms/tick")
		})
	}
}

func afterAbsence(b *testing.B, nodes, shards int, skew float64) *fleet {
	rng := rand.New(rand.NewPCG(1, 1))
	names, totals := make([]string, nodes), make([]float64, nodes+1)
	for i := range names {
		names[i] = fmt.Sprint("n", i)
		totals[i+1] = totals[i] + math.Pow(float64(i+1), -skew)
	}
	f := newFleet(b, names...)
	for range shards {
		var stayed, away []string
		for len(stayed)+len(away) < 3 {
			switch n := sort.SearchFloat64s(totals[1:], rng.Float64()*totals[nodes]); {
			case slices.Contains(stayed, names[n]), slices.Contains(away, names[n]):
			case n%3 == 2:
				away = append(away, names[n])
			default:
				stayed = append(stayed, names[n])
			}
		}
		f.add(1, append(stayed, away...)...)
	}
	return f
}

// BenchmarkRun gives the simulated time that a single run takes at the default rate. Use -benchtime 1x.
func BenchmarkRun(b *testing.B) {
	for _, nodes := range []int{20_000, 600} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			for b.Loop() {
				f := afterAbsence(b, nodes, 2_000_000, 0.2)
				f.rebalance()
				b.ReportMetric(f.now.Sub(0).Seconds(), "s-rebalancing")
				b.ReportMetric(float64(f.releases), "moves")
				b.ReportMetric(float64(f.status().Balance.Uneven), "uneven")
			}
		})
	}
}
