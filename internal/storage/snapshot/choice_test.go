package snapshot

import (
	"slices"
	"testing"
	"time"
)

// leftAfter downloads 2.3 GB from a source that sends so many MB in each second, and keeps to the last figure.
// It returns when the source was left for an untried one, or zero if it never was.
func leftAfter(rates []int) time.Duration {
	const total = 2300e6
	c := choice{sources: []string{"a", "b"}, rates: map[string]float64{}}
	c.listed()
	var now time.Duration
	for at := uint64(chunkSize); at < total; at += chunkSize {
		rate := rates[min(int(now.Seconds()), len(rates)-1)]
		waited := chunkSize * time.Microsecond / time.Duration(rate)
		now += waited
		if c.received(chunkSize, waited, at, total) != nil {
			return now
		}
	}
	return 0
}

func TestASourceIsLeftOnlyOnceItHasLostMoreTimeThanStartingAgainWould(t *testing.T) {
	tenGoodSeconds := slices.Repeat([]int{60}, 10)
	for name, c := range map[string]struct {
		rates []int
		want  time.Duration
	}{
		"a slow start on a busy link":  {[]int{13, 12, 7, 13, 30, 60}, 0},
		"a dip":                        {slices.Concat(tenGoodSeconds, []int{2, 2, 2, 2, 2, 60}), 0},
		"a crawl":                      {[]int{1}, 2 * time.Second},
		"half of a fair rate":          {[]int{5}, 4 * time.Second},
		"a crawl after a good stretch": {slices.Concat(tenGoodSeconds, []int{1}), 21 * time.Second},
	} {
		if got := leftAfter(c.rates); got.Round(time.Second) != c.want {
			t.Errorf("%s: the source was left after %v, want %v", name, got, c.want)
		}
	}
}
