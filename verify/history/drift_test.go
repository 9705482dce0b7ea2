package history

import (
	"testing"
	"time"
)

// Machine b measures its clock for 100 s, and releases a lease in each. Its clock is ahead as given, and
// each exchange has the given error, all of it on one side.
func drifting(t *testing.T, ahead, uncertain func(second Time) time.Duration) (worst, stated time.Duration) {
	dir := t.TempDir()
	check(t, must(Create(dir, Origin{Name: "a", Machine: "a"})).Close())
	lab := must(Create(dir, Origin{Name: "b", Machine: "b"}))
	worker := must(Create(dir, Origin{Name: "b-nodes", Machine: "b"}))
	for at := time.Second; at <= 100*time.Second; at += time.Second {
		if e := uncertain(at); e != Never {
			lab.Note(ClockReading{At: at + ahead(at), Ahead: ahead(at) + e, Error: e})
		}
		due := at + time.Second/2
		worker.Add(Op{Kind: Release, Token: uint64(due), Due: due + ahead(due), Sent: due + ahead(due)})
	}
	check(t, lab.Close())
	check(t, worker.Close())
	r := must(Load(dir))
	for _, op := range r.Ops {
		worst = max(worst, (op.Sent - Time(op.Token)).Abs())
	}
	return worst, r.ClockError()
}

func TestTheStatedErrorCoversWhatIsLeft(t *testing.T) {
	const ms = time.Millisecond
	steady := func(at Time) time.Duration { return 30*ms + at/10_000 }
	quick := func(Time) time.Duration { return ms }
	between := func(from, to Time, then time.Duration) func(Time) time.Duration {
		return func(at Time) time.Duration {
			if from*time.Second < at && at < to*time.Second {
				return then
			}
			return ms
		}
	}
	for name, c := range map[string]struct {
		ahead, uncertain func(Time) time.Duration
		atMost           time.Duration
	}{
		"a steady drift":                {steady, quick, 2 * ms},
		"answers that queue for a time": {steady, between(40, 50, 300*ms), 4 * ms},
		"a silence":                     {steady, between(20, 80, Never), 8 * ms},
		"a silence to the end":          {steady, between(50, 200, Never), 12 * ms},
		"a jump":                        {between(60, 200, 80*ms), quick, 81 * ms},
	} {
		if worst, stated := drifting(t, c.ahead, c.uncertain); worst > stated || stated > c.atMost {
			t.Errorf("after %s, times are up to %v out, and are said to be within %v", name, worst, stated)
		}
	}
}
