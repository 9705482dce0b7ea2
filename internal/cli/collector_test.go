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
		{1900 * mb, 900 * mb, 25},
		{8000 * mb, 60 * mb, 5},
	} {
		if got := garbagePercent(c.live, c.withPointers); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
