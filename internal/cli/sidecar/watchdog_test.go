package sidecar

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/core/mono"
)

// To hold, an output that is still open looks the same as one that it has been too slow to read.
func TestAHookHasAnsweredOnceItHasEnded(t *testing.T) {
	db := replica{host: Host{Log: slog.New(slog.DiscardHandler)}}
	for hook, want := range map[string]string{"exec 2>&-; echo 7; sleep 3 &": "7\n", "true": ""} {
		if printed, err := (hooks{db: db, place: noPlace}).output(t.Context(), "position", hook); printed != want || err != nil {
			t.Errorf("%q has printed %q: %v", hook, printed, err)
		}
	}
}

// The keeper is dead from the start, and its will names no servers. So the watch returns, with an error, at the moment when it
// would have released the lease. A slow machine can only make that later.
func TestAWatchdogOutwaitsEveryPromotionThatIsOutOfSight(t *testing.T) {
	const doubt = time.Second
	answer, aborted := outcome{Answered: true}, outcome{Error: "aborted"}
	for name, test := range map[string]struct {
		earlierDoubt, promoteTime time.Duration
		report                    []any
	}{
		"that of an earlier reign":    {doubt, 0, []any{answer, farewell{}}},
		"one that was not answered":   {0, doubt, []any{aborted, farewell{}}},
		"one whose promoter was lost": {0, doubt, []any{answer}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			promoter := exec.Command("sleep", "60") // For the watchdog to signal. Its id stays ours until we wait for it.
			if err := promoter.Start(); err != nil {
				t.Fatal(err)
			}
			defer promoter.Wait()
			defer promoter.Process.Kill()

			began := client.Now()
			hooks := Hooks{Demote: "true", Stop: "true", PromoteTime: test.promoteTime, DemoteTime: time.Minute, StopTime: time.Minute}
			input := asLines(charge{
				Database: replica{Hooks: hooks, Shard: name, Token: 1}, order: order{StopAt: mono.Never},
				Promoter: promoter.Process.Pid, DoubtUntil: began.Add(test.earlierDoubt),
			})
			host := Host{Log: slog.New(slog.DiscardHandler), Command: func(Role) *exec.Cmd { return exec.Command("cat") }}
			err := newWatchShares(t.Context(), host).watch(input, io.NopCloser(asLines(test.report...)), io.Discard)
			if err == nil || !strings.HasPrefix(err.Error(), "release shard") {
				t.Fatalf("it did not try to release: %v", err)
			}
			if waited := client.Now().Sub(began); waited < doubt {
				t.Errorf("it released after %v, and the promotion may take %v", waited, doubt)
			}
		})
	}
}

func asLines(messages ...any) io.Reader {
	var lines bytes.Buffer
	for _, m := range messages {
		_ = json.NewEncoder(&lines).Encode(m) // They are plain structs.
	}
	return &lines
}
