package sidecar

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"tenure/internal/database"
	"tenure/verify/bubble"
)

func TestOnlyChecksThatFailOrAllHangGiveAShardUp(t *testing.T) {
	const checkTime, hangs, fails, busy, unsafe = 10 * time.Second, time.Hour, -1, -2, -3
	errSick := errors.New("sick")
	for name, test := range map[string]struct {
		takes  []time.Duration // Each check takes the next of these, in a cycle.
		want   error
		within time.Duration
	}{
		"all are slow":       {[]time.Duration{9 * time.Second}, context.DeadlineExceeded, time.Minute},
		"one hangs":          {append([]time.Duration{hangs}, make([]time.Duration, 30)...), context.DeadlineExceeded, time.Minute},
		"two in three fail":  {[]time.Duration{fails, fails, 0}, context.DeadlineExceeded, time.Minute},
		"all fail":           {[]time.Duration{fails}, errSick, checkTries * checkEvery},
		"it is busy for 8 s": {append(slices.Repeat([]time.Duration{busy}, 16), 0), context.DeadlineExceeded, time.Minute},
		"it stays busy":      {[]time.Duration{busy}, database.ErrBusy, checkEvery + checkTime},
		"it is unsafe once":  {[]time.Duration{unsafe, 0}, database.ErrUnsafe, checkEvery},
		"the database hangs": {[]time.Duration{hangs}, errLate, checkEvery + checkTime},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var begun atomic.Int32
				began := time.Now()
				err := keepChecking(ctx, checkTime, func(ctx context.Context) error {
					takes := test.takes[int(begun.Add(1)-1)%len(test.takes)]
					if takes < 0 {
						return map[time.Duration]error{fails: errSick, busy: database.ErrBusy, unsafe: database.ErrUnsafe}[takes]
					}
					ctx, cancel := withPatience(ctx, checkTime)
					defer cancel()
					_ = pause(ctx, takes)
					return context.Cause(ctx)
				})
				if took := time.Since(began); !errors.Is(err, test.want) || took > test.within {
					t.Errorf("it ended after %v with %v, want %v within %v", took, err, test.want, test.within)
				}
			})
		})
	}
}

func TestALineThatIsWrittenInPiecesIsLoggedWhole(t *testing.T) {
	var logged bytes.Buffer
	printed := iotest.OneByteReader(strings.NewReader("ERROR 2002: cannot connect\r\nno newline"))
	if err := Log(printed, "promote", slog.New(slog.NewTextHandler(&logged, nil))); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`text="ERROR 2002: cannot connect"`, `text="no newline"`} {
		if !strings.Contains(logged.String(), want) {
			t.Errorf("the log lacks %s:\n%s", want, &logged)
		}
	}
}
