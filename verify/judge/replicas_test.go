package judge

import (
	"slices"
	"testing"
	"time"

	"tenure/verify/history"
)

func (s *story) tell(when float64, op history.Op) {
	op.Outcome, op.Due, op.Sent, op.Ended = history.OK, in(when), in(when), in(when)
	s.Ops = append(s.Ops, op)
}

func (s *story) kill(node int32, when float64) {
	s.Add(history.NodeChange{At: in(when), Nodes: []int32{node}, Now: history.Killed})
}

func (s *story) restart(node int32, when float64) {
	s.kill(node, when-0.5)
	s.Add(history.NodeChange{At: in(when), Nodes: []int32{node}, Now: history.Started})
}

// underAQuorum has a quorum of two in three. Node 0 dies at 41 s, having confirmed 900 writes, and node 1, which has 900, takes over at 45 s.
func underAQuorum() *story {
	s := calm()
	setup := &s.Setups[0]
	setup.Nodes, setup.Positions, setup.Copies = 3, "quorum", 2
	setup.Timeline[1].Do, s.Steps[4].At = "kill", in(41)
	s.Add(history.Replicas{Node: 2, Shards: []int32{0}}, history.NodeChange{At: in(-3), Nodes: []int32{2}, Now: history.Started})
	for t := -1.0; t < 61; t++ {
		s.ask(t, history.Op{Kind: history.Heartbeat, Node: 2})
	}
	s.kill(0, 41)
	s.drop(history.Renew, 41, 61)
	s.tell(44, history.Op{Kind: history.Canvass, Node: 2, Token: 5, Value: 800})
	s.tell(44.5, history.Op{Kind: history.Canvass, Node: 1, Token: 5, Value: 900})
	s.ask(45, history.Op{Kind: history.Acquire, Node: 1, Token: 6})
	s.tell(45.1, history.Op{Kind: history.Promotion, Node: 1, Token: 6, Key: 2, Holder: 1, Value: 900})
	s.tell(45.1, history.Op{Kind: history.Confirmation, Node: 1, Key: 1, Value: 900})
	s.ask(53, history.Op{Kind: history.Renew, Node: 1, Token: 6})
	final := s.op(history.Lookup, 61)
	final.Holder, final.Token = 1, 6
	return s
}

func TestAFailoverUnderAQuorumIsJudgedByWhatTheReplicasHad(t *testing.T) {
	for _, c := range []struct {
		name          string
		spoil, excuse func(*story)
		want          string
	}{
		{"a laggard is promoted, unless there is no quorum",
			func(s *story) { s.op(history.Promotion, 45.1).Value = 899 },
			func(s *story) { s.Setups[0].Copies = 0 }, "lost-confirmed-write"},
		{"one member has answered, unless the holder gave its final position",
			func(s *story) { s.drop(history.Canvass, 44, 44) },
			func(s *story) { s.tell(40.9, history.Op{Kind: history.Reading, Token: 5, Flags: history.Final}) }, "early-grant"},
		{"a decline is no answer", func(s *story) { s.op(history.Canvass, 44).Flags = history.Withheld }, nil, "early-grant"},
		{"a member has restarted, unless the holder has been read since",
			func(s *story) { s.restart(2, 30); s.tell(29, history.Op{Kind: history.Reading, Token: 5}) },
			func(s *story) { s.tell(31, history.Op{Kind: history.Reading, Token: 5}) }, "early-grant"},
		{"members have restarted, unless all have answered",
			func(s *story) { s.restart(2, 30); s.restart(0, 43) },
			func(s *story) { s.tell(44.2, history.Op{Kind: history.Canvass, Token: 5, Value: 850}) }, "early-grant"},
		{"the replicas recorded nothing", func(s *story) { s.drop(history.Promotion, 45, 46) }, nil, "incomplete-record"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := underAQuorum()
			if r := Run(&s.Record); r.Verdict != Pass || r.LostWrites != 0 || r.WaitingShards != 0 {
				t.Fatalf("unspoilt, got %s with %v, %d lost and %d waiting", r.Verdict, r.Violations, r.LostWrites, r.WaitingShards)
			}
			c.spoil(s)
			if r := Run(&s.Record); r.Verdict != Fail || !slices.Equal(failures(r), []string{c.want}) {
				t.Errorf("got %s with %v, want %s", r.Verdict, r.Violations, c.want)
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

func TestEachLostWriteCountsOnce(t *testing.T) {
	s := underAQuorum()
	s.op(history.Promotion, 45.1).Value = 890 // It lacks 10.
	s.tell(50, history.Op{Kind: history.Confirmation, Key: 2, Value: 1000})
	s.tell(50, history.Op{Kind: history.Promotion, Key: 3, Holder: 1, Value: 950}) // The fork wins, and lacks all 110 of the second reign.
	s.tell(55, history.Op{Kind: history.Confirmation})
	s.tell(55, history.Op{Kind: history.Promotion, Key: 4, Holder: 1, Value: 800}) // It lacks 90 more of the first.
	if got := Run(&s.Record).LostWrites; got != 210 {
		t.Errorf("%d writes were lost", got)
	}
}

func TestAShardIsNotUnledWhileItRightlyWaits(t *testing.T) {
	s := underAQuorum()
	s.pause(2, 40, 43.5)
	if r := Run(&s.Record); r.Verdict != Pass || r.WaitingShards != 1 || r.UnledMax != at(1.5)+2*time.Millisecond {
		t.Errorf("got %s with %v, %d waiting, and unled for %v", r.Verdict, r.Violations, r.WaitingShards, r.UnledMax)
	}
	s.Setups[0].Copies = 3 // Any one member has every write.
	if r := Run(&s.Record); r.WaitingShards != 0 || r.UnledMax != at(4)+2*time.Millisecond {
		t.Errorf("with three copies, %d waited, and were unled for %v", r.WaitingShards, r.UnledMax)
	}
}

func TestPhasesOfAFailoverEndWhenTheLastRouterKnows(t *testing.T) {
	s := underAQuorum()
	for number, knows := range []float64{45.3, 45.7} {
		s.Add(history.Router{Number: int32(number), Shards: 1, Every: 2, Offset: 1})
		s.tell(-0.5, history.Op{Kind: history.Progress, Node: int32(number), Token: 5})
		s.tell(knows, history.Op{Kind: history.Progress, Node: int32(number), Token: 6})
	}
	r := Run(&s.Record)
	want := [Phases]time.Duration{at(3), at(3.5), at(4), at(4) + 2*time.Millisecond, in(45.7) - in(41)}
	if got := r.Events[1].Recovery; got.Shards != 1 || got.Last != want || r.RoutedMax != want[Routed] || got.Took[Reading].Half != at(0.5) {
		t.Errorf("got %+v, and routed in %v", got, r.RoutedMax)
	}
}

func TestAHandoverIsTimedFromTheRelease(t *testing.T) {
	s := underAQuorum()
	s.NodeChanges = s.NodeChanges[:2] // Node 0 lives.
	s.ask(43.9, history.Op{Kind: history.Release, Token: 5})
	if r := Run(&s.Record); r.Handovers.Count != 1 || r.Handovers.P99 != in(45)-in(43.9)+2*time.Millisecond || r.Events[1].Recovery != nil {
		t.Errorf("got %+v, and %+v", r.Handovers, r.Events[1].Recovery)
	}
}
