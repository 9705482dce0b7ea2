package cache

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tenure/internal/hugepages"
)

func TestNothingIsReadOrChanged(t *testing.T) {
	list := []int{1, 2}
	Fetch((*[1 << 20]byte)(nil))
	FetchText("")
	FetchEnd(list)
	FetchEnd(list[:1])
	if !slices.Equal(list, []int{1, 2}) {
		t.Errorf("the list is %v", list)
	}
}

// BenchmarkBatch reads records of three cache lines from a table of two million, each after the last, as real work does.
func BenchmarkBatch(b *testing.B) {
	hugepages.Use(1 << 30)
	table := make([][24]int, 2_000_000)
	for i := range table {
		table[i][1] = i
	}
	for name, ask := range map[string]func(*[24]int) int{
		"unasked":  func(*[24]int) int { return 0 },
		"loads":    func(r *[24]int) int { return r[0] + r[8] + r[16] },
		"prefetch": func(r *[24]int) int { Fetch(r); return 0 },
	} {
		b.Run(name, func(b *testing.B) {
			var batch [100]int
			for zero := 0; b.Loop(); {
				for i := range batch {
					batch[i] = rand.IntN(len(table))
				}
				for _, id := range batch {
					zero += ask(&table[id])
				}
				for _, id := range batch {
					zero = table[id+zero][0] + table[id+zero][8] + table[id+zero][16]
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(batch)), "ns/record")
		})
	}
}
