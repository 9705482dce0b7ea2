package diary

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
)

const began = time.Hour

// silentAtTen is the record of a minute in which s1 left one probe unanswered.
func silentAtTen() *history.Record {
	r := &history.Record{Ops: []history.Op{{Kind: history.Probe, Node: 1, Due: began + 10*time.Second, Sent: began + 10*time.Second}}}
	r.Add(history.Setup{TTL: 10 * time.Second}, history.Mark{At: began, Phase: history.Began}, history.Mark{At: began + time.Minute, Phase: history.Ended})
	return r
}

func judged(t *testing.T, text string) *judge.Result {
	t.Helper()
	r := silentAtTen()
	if err := Add(&r.Notes, text); err != nil {
		t.Fatal(err)
	}
	return judge.Run(r)
}

func TestSilenceIsHeldOnlyAgainstARunningServer(t *testing.T) {
	for text, want := range map[string]bool{
		"-5 started s1":               true,
		"11 killed s1\n-5 started s1": false,
		"-5 started s1\n20 killed s1": true,
	} {
		got := slices.ContainsFunc(judged(t, text).Violations, func(v judge.Violation) bool { return v.Check == judge.Probes })
		if got != want {
			t.Errorf("with %q, blamed is %v", text, got)
		}
	}
}

func TestFigures(t *testing.T) {
	r := judged(t, "0 used s1 10 100\n60 used s1 130 250\n\n10 catchup swap 20\n10 excuse blackout 5\n")
	if cores := r.Servers[0].Cores; cores < 1.99 || cores > 2.01 || r.MemoryMax != 250e6 || r.CatchupMax != 15*time.Second {
		t.Errorf("%v cores, %d bytes, %v of catching up", cores, r.MemoryMax, r.CatchupMax)
	}
}

func TestMistakesAreRefusedByLine(t *testing.T) {
	for _, line := range []string{"1 started", "soon started s1", "1 rebooted s1", "1 used s1 2", "1 excuse cut NaN"} {
		if err := Add(&silentAtTen().Notes, "0 started s1\n"+line); err == nil || !strings.HasPrefix(err.Error(), "line 2:") {
			t.Errorf("%q: %v", line, err)
		}
	}
}
