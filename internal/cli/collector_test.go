package cli

import "testing"

func TestGarbageIsAllowedForWhatMustBeMarked(t *testing.T) {
	const mb = 1 << 20
	for _, c := range []struct {
		live, withPointers uint64
		want               int
	}{
		{0, 0, 100},
		{50 * mb, 10 * mb, 100},
		{300 * mb, 60 * mb, 90},
		{900 * mb, 600 * mb, 70},
		{4000 * mb, 60 * mb, 10},
	} {
		if got := garbagePercent(c.live, c.withPointers); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
