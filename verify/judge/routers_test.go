package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/verify/history"
)

// In each case node 1 holds token 5 from 2 s to 6 s, node 2 token 8 from 8 s, and node 3 never hears what it has won.
func TestARoutersViewIsHeldToTheGrants(t *testing.T) {
	const grants = `
		1 2 n1 acquire t5 ok
		6 7 n1 release t5 ok
		7 8 n2 acquire t8 ok
		30 0 n3 acquire unknown`
	for _, c := range []struct{ name, view, want string }{
		{"every change", "3: t5 h1 to5, 7: t0 to6, 9: t8 h2 to8, 31: t9 h3 to9", ""},
		{"an old map, which says that it is", "3: t5 h1 to5, 15: to5", ""},
		{"skipping ahead", "1: to4, 9: t8 h2 to8", ""},
		{"a grant and its end, merged", "1: to4, 7: to6", ""},
		{"hearing before the holder does", "1.5: t5 h1 to5", ""},
		{"the wrong holder", "3: t5 h2 to5", "had the wrong node for token 5"},
		{"a token that was never granted", "3: t6 h1 to6", "had a grant of shard 0 that its holder had not asked for"},
		{"a grant before it was asked for", "6.5: t8 h2 to8", "had a grant of shard 0 that its holder had not asked for"},
		{"a change that was missed", "3: t5 h1 to5, 9: to8", "missed token 8"},
		{"a change that came after its revision", "3: t5 h1 to5, 9: to8, 10: t8 h2 to8", "missed token 8"},
		{"a shard that the listing left out", "3: to5", "had no holder for shard 0 while node 1 held it"},
		{"a vacancy that never was", "3: t5 h1 to5, 4: t0 to5", "had no holder for shard 0 while node 1 held it"},
		{"grants out of order", "9: t8 h2 to8, 10: t5 h1 to8", "went back to token 5"},
		{"a lease that returns from the dead", "3: t5 h1 to5, 7: t0 to6, 7.5: t5 h1 to7", "went back to token 5"},
		{"an older map after a newer", "9: t8 h2 to9, 10: to8", "went back to an older map"},
	} {
		script := grants
		for update := range strings.SplitSeq(c.view, ", ") {
			when, rest, _ := strings.Cut(update, ": ")
			seen, through, _ := strings.Cut(rest, "to")
			if line := "\n" + when + " " + when + " n0 ok "; seen != "" {
				script += line + "sighting " + seen + line + "progress t" + through
			} else {
				script += line + "progress t" + through
			}
		}
		record := parse(t, script)
		record.Add(history.Router{Shards: 1, Every: 1})
		switch found := Answers(record); {
		case c.want == "" && len(found) == 0:
		case c.want == "" || len(found) != 1 || found[0].Check != RouterView || !strings.Contains(found[0].Summary, c.want):
			t.Errorf("%s: got %v, want %q", c.name, found, c.want)
		}
	}
}

// failedOver is the calm run, in which node 0 dies at 20 s, a new leader takes office at 21 s, and node 1 has the shard from 33.002 s.
func failedOver() *story {
	s := calm()
	s.Setups[0].Limits.UnledMaxS = 14
	s.Ops = slices.DeleteFunc(s.Ops, func(op history.Op) bool { return op.Node == 0 && op.Due >= in(20) || op.Kind == history.Probe })
	s.Add(history.NodeChange{At: in(20), Nodes: []int32{0}, Now: history.Killed},
		history.Election{At: in(8), Term: 3}, history.Election{At: in(21), Term: 4}, history.Election{At: in(22), Term: 4})
	s.hear(32, history.Op{Kind: history.Canvass, Node: 1})
	s.ask(33, history.Op{Kind: history.Acquire, Node: 1, Token: 9})
	for t := 34.0; t < 61; t += 3 {
		s.ask(t, history.Op{Kind: history.Renew, Node: 1, Token: 9})
	}
	s.ask(61, history.Op{Kind: history.Lookup, Holder: 1, Token: 9, Flags: history.Final})
	return s
}

func (s *story) hear(when float64, op history.Op) {
	op.Outcome, op.Due, op.Sent, op.Ended = history.OK, in(when), in(when), in(when)
	s.Ops = append(s.Ops, op)
}

func TestAFailoverIsDividedIntoItsParts(t *testing.T) {
	for canvassed, count := range map[float64]float64{31.5: 10, 25: 4} {
		s := failedOver()
		s.hear(canvassed, history.Op{Kind: history.Canvass, Node: 1})
		r := Run(&s.Record)
		want := Failover{Election: at(1), Count: at(count), Choice: at(12 - count), Grant: 2 * time.Millisecond}
		if got := r.Events[1].Failover; r.Verdict != Pass || got != want {
			t.Errorf("canvassed at %v s: got %+v with %v, want %+v", canvassed, got, r.Violations, want)
		}
	}
}

func TestRoutersAreHeldToTheirLimits(t *testing.T) {
	const never = -1
	issued := Run(&failedOver().Record).Tool.Issued
	for _, c := range []struct {
		name          string
		fills, learns float64
		lag, fill     time.Duration
		want          []string
	}{
		{"in time", 6, 33.502, at(0.5), at(1), nil},
		{"late", 6, 35.002, at(2), at(1), []string{"router_lag_max_s"}},
		{"never told", 6, never, at(26.998), at(1), []string{"router_lag_max_s"}},
		{"slow to fill, which is no lag", never, 50, 0, at(45), []string{"router_fill_max_s"}},
		{"never filled", never, never, 0, history.Never, []string{"router_fill_max_s"}},
	} {
		s := failedOver()
		s.Setups[0].Routers = 1
		s.Setups[0].Limits.RouterLagMaxS, s.Setups[0].Limits.RouterFillMaxS = new(1.0), new(15.0)
		s.Add(history.Router{Started: in(5), Shards: 1, Every: 1})
		if c.fills != never {
			s.hear(c.fills, history.Op{Kind: history.Sighting, Token: 5})
			s.hear(c.fills, history.Op{Kind: history.Progress, Token: 6})
		}
		if c.learns != never {
			s.hear(c.learns, history.Op{Kind: history.Sighting, Holder: 1, Token: 9})
			s.hear(c.learns, history.Op{Kind: history.Progress, Token: 9})
		}
		r := Run(&s.Record)
		if got := failures(r); !slices.Equal(got, c.want) || (r.RouterLagMax-c.lag).Abs() > time.Microsecond || r.RouterFillMax != c.fill {
			t.Errorf("%s: got %v, with a lag of %v and filled in %v", c.name, r.Violations, r.RouterLagMax, r.RouterFillMax)
		}
		if r.Tool.Issued != issued {
			t.Errorf("%s: news counted as requests, which would hide late ones", c.name)
		}
		if s.Setups[0].Routers++; !slices.Contains(failures(Run(&s.Record)), string(Incomplete)) {
			t.Errorf("%s: a router that never started went unnoticed", c.name)
		}
	}
}
