package judge

import (
	"slices"
	"testing"
	"time"

	"tenure/verify/history"
)

// A story is a run to be spoiled. Its times are seconds into the timed period.
type story struct{ history.Record }

func in(seconds float64) history.Time { return time.Minute + at(seconds) }

// calm is a minute in which node 0 holds the only shard, node 1 stands by, and s4 replaces s3.
func calm() *story {
	s := new(story)
	s.Add(
		history.Setup{
			Nodes: 2, Shards: 1, Keys: 1, TTL: ttl, RenewInterval: 3 * time.Second, Duration: time.Minute,
			Voters:   []string{"s1", "s2", "s3"},
			Timeline: []history.Event{{Do: "reconfigure", Expect: history.Done}, {Do: "pause"}},
			Limits:   history.Limits{RenewP999Ms: 2000, WaitMaxMs: 2000, UnledMaxS: 5, RejoinMaxS: 2, CatchupMaxS: 10, MemoryMaxMB: 100},
		},
		history.Mark{At: in(-2), Phase: history.Seeking}, history.Mark{At: in(0), Phase: history.Began}, history.Mark{At: in(60), Phase: history.Ended},
		history.Replicas{Node: 0, Shards: []int32{0}}, history.Replicas{Node: 1, Shards: []int32{0}},
		history.NodeChange{At: in(-3), Nodes: []int32{0, 1}, Now: history.Started},
		history.ServerChange{At: in(-5), Server: "s1", Now: history.Started},
		history.ServerChange{At: in(1), Server: "s4", Now: history.Started, Newcomer: true},
		history.Step{At: in(1), Stage: history.Fired, Add: []string{"s4"}, Remove: []string{"s3"}},
		history.Step{At: in(1), Stage: history.CatchingUp},
		history.Step{At: in(9), Stage: history.CaughtUp},
		history.Step{At: in(9), Stage: history.Done},
		history.Step{At: in(20), Stage: history.Fired, Event: 1},
		history.Status{At: in(5), Server: "s1", Leader: "s1", Term: 2, Commit: 500, Voter: true},
		history.Status{At: in(7.9), Server: "s4"},
		history.Status{At: in(8), Server: "s4", Leader: "s2", Term: 3, Applied: 790, Voter: true},
		history.Configuration{At: in(0), Server: "s1", Number: 1, Voters: []string{"s1", "s2", "s3"}},
		history.Configuration{At: in(8), Server: "s1", Number: 2, Voters: []string{"s1", "s2", "s4"}, Outgoing: []string{"s1", "s2", "s3"}},
		history.Configuration{At: in(9), Server: "s1", Number: 3, Voters: []string{"s1", "s2", "s4"}},
		history.Usage{At: in(-60), Process: "s1", Memory: 90e6},
		history.Usage{At: in(60), Process: "s1", CPU: time.Minute, Memory: 50e6},
	)
	s.ask(-1, history.Op{Kind: history.Acquire, Token: 5})
	for t := -1.0; t < 61; t++ {
		s.ask(t, history.Op{Kind: history.Heartbeat, Node: 0})
		s.ask(t, history.Op{Kind: history.Heartbeat, Node: 1})
	}
	for t := 0.0; t < 61; t += 3 {
		s.ask(t, history.Op{Kind: history.Renew, Token: 5})
	}
	s.ask(30, history.Op{Kind: history.Write, Token: 5, Value: 1})
	s.ask(40, history.Op{Kind: history.Probe, Node: 1, Value: 1})
	s.ask(61, history.Op{Kind: history.Read, Value: 1, Flags: history.Final})
	s.ask(61, history.Op{Kind: history.Lookup, Token: 5, Flags: history.Final})
	return s
}

// ask adds a request that succeeds in 2 ms.
func (s *story) ask(due float64, op history.Op) {
	op.Outcome, op.Due, op.Sent, op.Ended = history.OK, in(due), in(due), in(due)+2*time.Millisecond
	s.Ops = append(s.Ops, op)
}

// op returns the first request of a kind that fell due at a time.
func (s *story) op(kind history.Kind, due float64) *history.Op {
	return &s.Ops[slices.IndexFunc(s.Ops, func(op history.Op) bool { return op.Kind == kind && op.Due == in(due) })]
}

func (s *story) drop(kind history.Kind, from, to float64) {
	s.Ops = slices.DeleteFunc(s.Ops, func(op history.Op) bool { return op.Kind == kind && in(from) <= op.Due && op.Due <= in(to) })
}

func (s *story) pause(node int32, from, to float64) {
	s.Add(history.NodeChange{At: in(from), Nodes: []int32{node}, Now: history.Paused},
		history.NodeChange{At: in(to), Nodes: []int32{node}, Now: history.Resumed})
}

func (s *story) onTwoHosts() {
	s.Setups[0].Hosts = []string{"s1", "s2"}
	s.Add(history.Origin{Machine: "s1"}, history.Origin{Machine: "s2"},
		history.Step{At: in(1), Stage: history.Echoed, Remove: []string{"s3"}}, history.Step{At: in(20), Stage: history.Echoed, Event: 1})
}

// pauseEvent is the event that fires at 20 s.
func (s *story) pauseEvent() *history.Event { return &s.Setups[0].Timeline[1] }

// failures names the checks that failed, and the limits by their own names.
func failures(r *Result) (names []string) {
	for _, v := range r.Violations {
		if v.Check != Limit {
			names = append(names, string(v.Check))
		}
	}
	for _, b := range r.Bounds(r.Setup.Limits) {
		if !b.Holds() {
			names = append(names, b.Name)
		}
	}
	return names
}

func TestFiguresOfACalmRun(t *testing.T) {
	r := Run(&calm().Record)
	if r.Verdict != Pass {
		t.Fatal(r.Verdict, r.Violations)
	}
	renew := r.Load[history.Renew]
	got := []any{renew.Served, renew.Waits.P50, r.WaitMax, r.UnledMax, r.CatchupMax, r.MemoryMax, r.FirstGrants, r.LeaderChanges, r.Servers[0].CoresBySecond[7]}
	want := []any{int64(20), 2 * time.Millisecond, 2 * time.Millisecond, at(0), at(8), int64(90e6), at(1) + 2*time.Millisecond, 1, 0.5}
	if !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

// keptByHeartbeats has node 0's heartbeats stand for its renewals, each for seven.
func keptByHeartbeats() *story {
	s := calm()
	s.drop(history.Renew, 0, 61)
	for i := range s.Ops {
		if op := &s.Ops[i]; op.Kind == history.Heartbeat && op.Node == 0 {
			op.Flags = history.KeepsAll
			op.Key = 7
		}
	}
	return s
}

func TestHeartbeatsThatKeepAllAreJudgedAsRenewals(t *testing.T) {
	s := keptByHeartbeats()
	s.op(history.Heartbeat, 30).Ended += time.Second
	r := Run(&s.Record)
	if renew := r.Load[history.Renew]; r.Verdict != Pass || r.UnledMax != 0 || renew.Served != 7*60 || renew.Waits.P99 < time.Second {
		t.Errorf("%s %v, unled for %v, with renewals %+v", r.Verdict, r.Violations, r.UnledMax, renew)
	}

	// The heartbeats that come after a lapse do not resume the lease.
	s = keptByHeartbeats()
	s.drop(history.Heartbeat, 40.5, 50.5)
	if r := Run(&s.Record); r.LostLeases != 1 || r.UnledMax != at(10) {
		t.Errorf("%d leases were lost, and the shard was unled for %v", r.LostLeases, r.UnledMax)
	}
}

// The reshape's aftermath ends at 19 s, and that of the pause at 30 s.
func TestAnEventIsChargedWithTheUnledTimeThatFollowsIt(t *testing.T) {
	s := calm()
	s.pause(0, 5, 6)
	s.pause(0, 18.5, 20.5) // It counts in full for the reshape, and from 20 s for the pause.
	s.pause(0, 40, 45)     // It is no event's.
	r := Run(&s.Record)
	got := []time.Duration{r.Events[0].UnledMax, r.Events[1].UnledMax, r.UnledMax}
	if want := []time.Duration{at(2), at(0.5), at(5)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Each case spoils the calm run, and may then add the circumstance that makes it lawful again.
func TestRun(t *testing.T) {
	lapse := func(s *story) { s.drop(history.Renew, 15, 29) } // It lapses at 22 s and resumes at 30 s.
	for _, c := range []struct {
		name          string
		spoil, excuse func(*story)
		want          []string
	}{
		{"a slow write, unless it is shed",
			func(s *story) { s.op(history.Write, 30).Ended = in(32.1) },
			func(s *story) { s.op(history.Write, 30).Flags = history.Shed }, []string{"wait_max_ms"}},
		{"a change of leader, unless the limit allows one",
			func(s *story) { s.Setups[0].Limits.LeaderChanges = new(0) },
			func(s *story) { s.Setups[0].Limits.LeaderChanges = new(1) }, []string{"leader_changes"}},
		{"a grant, unless it came before the timed period",
			func(s *story) {
				s.Setups[0].Limits.Grants = new(0)
				s.drop(history.Acquire, -1, -1)
				s.drop(history.Renew, 0, 0)
				s.ask(1, history.Op{Kind: history.Acquire, Token: 5})
			},
			func(s *story) { s.ask(-1, history.Op{Kind: history.Acquire, Token: 5}) }, []string{"grants"}},
		{"a slow renewal, unless it is outstanding in an excuse",
			func(s *story) { s.op(history.Renew, 18).Ended = in(20.1) },
			func(s *story) { s.pauseEvent().Excuse = time.Second }, []string{"renew_p999_ms", "wait_max_ms"}},
		{"a request that is given up, unless its node is not yet healthy again",
			func(s *story) { s.op(history.Write, 30).Outcome = history.Unknown },
			func(s *story) { s.pause(0, 20.5, 20.6) }, []string{"wait_max_ms"}},
		{"a slow request, unless its node is killed meanwhile",
			func(s *story) {
				s.ask(50, history.Op{Kind: history.Read, Node: 1, Value: 1})
				s.op(history.Read, 50).Ended = in(55)
			},
			func(s *story) { s.Add(history.NodeChange{At: in(54), Nodes: []int32{1}, Now: history.Killed}) }, []string{"wait_max_ms"}},
		{"a wait of over 250 ms under steady_s",
			func(s *story) { s.pauseEvent().Steady, s.op(history.Renew, 24).Ended = at(5), in(24.3) },
			func(s *story) { s.pauseEvent().Steady = at(3) }, []string{"steady"}},
		{"a lapse, unless a long excuse covers it", lapse,
			func(s *story) { s.pauseEvent().Excuse = at(7.1) }, []string{"lost_leases", "unled_max_s"}},
		{"a short excuse restarts the clocks but excuses no lapse",
			func(s *story) { lapse(s); s.pauseEvent().Excuse = at(7) }, nil, []string{"lost_leases"}},
		{"a paused holder loses no lease and leads no shard, unless no replica is up",
			func(s *story) { lapse(s); s.pause(0, 14, 29) },
			func(s *story) { s.pause(1, 14, 29) }, []string{"unled_max_s"}},
		{"a lease taken from a healthy node",
			func(s *story) {
				s.op(history.Renew, 57).Outcome, s.op(history.Lookup, 61).Token = history.Stale, 0
				s.drop(history.Renew, 60, 60)
			}, nil, []string{"lost_leases"}},
		{"a slow return",
			func(s *story) { s.pause(1, 40, 41.5); s.drop(history.Heartbeat, 41, 43) },
			func(s *story) { s.ask(43, history.Op{Kind: history.Heartbeat, Node: 1}) }, []string{"rejoin_max_s"}},
		{"a slow catch-up", func(s *story) { s.Steps[2].At = in(11.5) }, nil, []string{"catchup_max_s"}},
		{"too much memory", func(s *story) { s.Usages[0].Memory = 101e6 },
			func(s *story) { s.Usages[0].Tool = true }, []string{"memory_max_mb"}},

		{"two configurations with one number",
			func(s *story) {
				s.Add(history.Configuration{Server: "s2", Number: 1, Voters: []string{"s3", "s2", "s1"}, Learners: []string{"s4"}})
			},
			func(s *story) { s.Configurations[3].Learners = nil }, []string{"configurations"}},
		{"a gap in the numbers", func(s *story) { s.Configurations[2].Number = 4 }, nil, []string{"configurations"}},
		{"a change of voters that is not joint", func(s *story) { s.Configurations[1].Outgoing = nil }, nil, []string{"configurations"}},
		{"other voters than were asked for", func(s *story) { s.Steps[0].Remove = []string{"s2"} }, nil, []string{"reconfigure"}},
		{"a change that should have been refused", func(s *story) { s.Setups[0].Timeline[0].Expect = history.Declined }, nil, []string{"reconfigure"}},
		{"a change that ends too late", func(s *story) { s.Steps[3].At = in(61) }, nil, []string{"timeline"}},
		{"an event that never fires", func(s *story) { s.Steps = s.Steps[:4] }, nil, []string{"timeline"}},
		{"a newcomer that votes while behind",
			func(s *story) { s.Statuses[2].Applied = 499 },
			func(s *story) { s.Configurations[1].At = in(6) }, []string{"early-vote"}},
		{"an unanswered probe, unless its server's disk stalls",
			func(s *story) { s.op(history.Probe, 40).Ended = in(42.6) },
			func(s *story) { s.Add(history.ServerChange{At: in(42), Server: "s1", Now: history.Stalled}) }, []string{"probes"}},
		{"a refusal without a hint, even from a server that is cut off",
			func(s *story) {
				s.op(history.Probe, 40).Outcome = history.Failed
				s.Add(history.ServerChange{At: in(39), Server: "s1", Now: history.Cut})
			},
			func(s *story) { s.op(history.Probe, 40).Outcome = history.Refused }, []string{"probes"}},
		{"an exit, unless the server had been removed",
			func(s *story) { s.Add(history.ServerChange{At: in(8), Server: "s3", Now: history.Exited}) },
			func(s *story) { s.ServerChanges[2].At = in(10) }, []string{"exit"}},

		{"a host that left no record", func(s *story) { s.onTwoHosts(); s.Origins = s.Origins[:1] }, nil, []string{"incomplete-record"}},
		{"an event that one host never fired", func(s *story) { s.onTwoHosts(); s.Steps = s.Steps[:6] }, nil, []string{"timeline"}},
		{"hosts that took different servers for the leader",
			func(s *story) { s.onTwoHosts(); s.Steps[6].Target = []string{"s2"} },
			func(s *story) { s.Steps[4].Target = []string{"s2"} }, []string{"timeline"}},
		{"a host that is out of step",
			func(s *story) { s.onTwoHosts(); s.Steps[6].At = in(21.1) },
			func(s *story) { s.Steps[6].At = in(20.2) }, []string{"timeline"}},

		{"a written key with no final read", func(s *story) { s.drop(history.Read, 61, 61) }, nil, []string{"incomplete-record"}},
		{"a lease with no final read", func(s *story) { s.drop(history.Lookup, 61, 61) }, nil, []string{"incomplete-record"}},
		{"a run that stops early", func(s *story) { s.Marks[2].At = in(50) }, nil, []string{"incomplete-record"}},
		{"a node that left no trace", func(s *story) { s.Setups[0].Nodes++ }, nil, []string{"incomplete-record"}},
		{"a journal that is cut short", func(s *story) { s.CutShort = []string{"fleet-1"} }, nil, []string{"incomplete-record"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := calm()
			c.spoil(s)
			if r := Run(&s.Record); r.Verdict != Fail || !slices.Equal(failures(r), c.want) {
				t.Errorf("got %s with %v, want a failure of %v", r.Verdict, r.Violations, c.want)
			}
			if c.excuse == nil {
				return
			}
			c.excuse(s)
			if r := Run(&s.Record); r.Verdict != Pass {
				t.Errorf("once excused, got %s with %v", r.Verdict, r.Violations)
			}
		})
	}
}

func TestALateToolVoidsAllButAWrongAnswer(t *testing.T) {
	s := calm()
	late := s.op(history.Write, 30)
	late.Sent, late.Ended = in(30.06), in(33)
	if r := Run(&s.Record); r.Verdict != Void {
		t.Errorf("got %s with %v", r.Verdict, r.Violations)
	}
	s.op(history.Read, 61).Value = history.Preloaded(0, 0)
	if r := Run(&s.Record); r.Verdict != Fail {
		t.Errorf("with a lost write, got %s", r.Verdict)
	}
}

func TestThinningKeepsTheVerdict(t *testing.T) {
	s := calm()
	s.drop(history.Renew, 15, 29)
	s.pause(1, 40.2, 40.4)
	s.op(history.Renew, 45).Ended = in(45.7)
	s.ask(50, history.Op{Kind: history.Write, Token: 5, Value: 2})
	s.ask(48, history.Op{Kind: history.Write, Token: 5, Value: 3, Flags: history.Shed})
	s.op(history.Read, 61).Value = 2
	whole := Run(&s.Record)

	dir := t.TempDir()
	j, err := history.Create(dir, history.Origin{Name: "all"})
	if err != nil {
		t.Fatal(err)
	}
	for _, op := range s.Ops {
		j.Add(op)
	}
	for _, c := range s.NodeChanges {
		j.Note(c)
	}
	if err := j.Close(); err != nil {
		t.Fatal(err)
	}
	packed := t.TempDir()
	if err := history.Pack(dir, packed, &history.Thinning{OneIn: 1 << 30, TTL: ttl}); err != nil {
		t.Fatal(err)
	}
	loaded, err := history.Load(packed)
	if err != nil {
		t.Fatal(err)
	}
	if len(loaded.Ops) > len(s.Ops)/4 {
		t.Errorf("%d of %d requests were kept", len(loaded.Ops), len(s.Ops))
	}
	s.Ops, s.Folds, s.Thinnings = loaded.Ops, loaded.Folds, loaded.Thinnings
	thin := Run(&s.Record)
	exact := func(r *Result) []any {
		return []any{len(r.Violations), r.LostLeases, r.UnledMax, r.WaitMax, r.RejoinMax, r.Load[history.Renew].Served, r.Load[history.Write].Served, r.Load[history.Write].Waits.Count}
	}
	if !slices.Equal(exact(thin), exact(whole)) || len(thin.Remarks) != 1 {
		t.Errorf("thinned: %v %v %v\nwhole:   %v", exact(thin), thin.Violations, thin.Remarks, exact(whole))
	}
}

func TestCalmComesWithTheEndOfTheLastRequestThatWasSlowOrRefused(t *testing.T) {
	s := calm()
	s.Add(history.Step{At: in(22), Stage: history.Lifted, Event: 1})
	s.op(history.Renew, 21).Ended = in(23)
	if got := Run(&s.Record).Events[1].CalmAfter; got != time.Second {
		t.Errorf("after a slow renewal, calm came in %v", got)
	}
	s.Ops = append(s.Ops, history.Op{Kind: history.Read, Flags: history.Shed, Outcome: history.Refused, Due: in(25), Sent: in(25), Ended: in(25)})
	if got := Run(&s.Record).Events[1].CalmAfter; got != 3*time.Second {
		t.Errorf("after a refusal, calm came in %v", got)
	}
}
