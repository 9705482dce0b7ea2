package cli

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
)

func TestOnlyALimitOnMemoryThatIsTooSmallIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		limit uint64
		err   error
		warns bool
	}{{256 << 20, nil, true}, {1 << 30, nil, false}, {0, errors.New("memory is not limited"), false}} {
		var said strings.Builder
		warnOfMemory(slog.New(slog.NewTextHandler(&said, nil)), func() (uint64, error) { return c.limit, c.err })
		if strings.Contains(said.String(), "too small") != c.warns {
			t.Errorf("%+v: %q", c, &said)
		}
	}
}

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
