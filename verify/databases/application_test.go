//go:build linux

package main

import (
	"testing"
	"time"
)

func TestTwoPrimariesThatConfirmAreNoticed(t *testing.T) {
	s := &shard{name: "orders"}
	a, b := &replica{shard: s, machine: &machine{name: "a"}}, &replica{shard: s, machine: &machine{name: "b"}}
	write := func(by *replica, epoch uint64, sent, acked int64) confirmation {
		return confirmation{by: by, epoch: epoch, sent: time.Unix(sent, 0), acked: time.Unix(acked, 0)}
	}
	for name, c := range map[string]struct {
		writes []confirmation
		sound  bool
	}{
		"in turn":              {[]confirmation{write(a, 1, 1, 2), write(b, 2, 3, 4), write(a, 3, 5, 6)}, true},
		"a late answer":        {[]confirmation{write(a, 1, 1, 9), write(b, 2, 3, 4)}, true},
		"after its successor":  {[]confirmation{write(b, 2, 3, 4), write(a, 1, 5, 6), write(b, 2, 7, 8)}, false},
		"after a later holder": {[]confirmation{write(b, 3, 1, 2), write(a, 1, 3, 4), write(b, 2, 0, 9)}, false},
		"under one token":      {[]confirmation{write(a, 1, 1, 2), write(b, 1, 3, 4)}, false},
	} {
		if _, err := onePrimaryAtATime(c.writes); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALostWriteIsNoticedOnceUnlessItWasGivenUp(t *testing.T) {
	a, confirmed := &application{lost: map[int64]bool{3: true}}, []confirmation{{n: 1}, {n: 2}, {n: 3}}
	for _, c := range []struct {
		written []int64
		lost    int
	}{{[]int64{9, 2, 1}, 0}, {[]int64{9, 1}, 1}, {[]int64{1}, 0}, {nil, 1}} {
		if lost := a.noteLost(confirmed, c.written); lost != c.lost {
			t.Errorf("with %v stored, %d were counted as lost, and not %d", c.written, lost, c.lost)
		}
	}
}

func TestAShardThatStopsInAnOutageIsNoticed(t *testing.T) {
	led, stopped := &shard{name: "led"}, &shard{name: "stopped"}
	a := &application{site: &site{shards: []*shard{led, stopped}}, confirmed: map[*shard][]confirmation{
		led:     {{sent: time.Unix(6, 0), acked: time.Unix(7, 0)}},
		stopped: {{sent: time.Unix(4, 0), acked: time.Unix(7, 0)}},
	}}
	if err := a.writesSince(time.Unix(3, 0)); err != nil {
		t.Error(err)
	}
	if a.writesSince(time.Unix(5, 0)) == nil {
		t.Error("a late answer passed for a write in the outage")
	}
}

// threeReplicas returns a shard's replicas, each on a machine of its own.
func threeReplicas() (a, b, c *replica) {
	s := &shard{name: "orders"}
	for _, name := range []string{"a", "b", "c"} {
		s.replicas = append(s.replicas, &replica{shard: s, machine: &machine{name: name}})
	}
	return s.replicas[0], s.replicas[1], s.replicas[2]
}

func led(by *replica, from, to int64) spell { return spell{by, time.Unix(from, 0), time.Unix(to, 0)} }

func TestTwoPrimariesThatConfirmNothingAreNoticed(t *testing.T) {
	a, b, _ := threeReplicas()
	for name, c := range map[string]struct {
		spells []spell
		sound  bool
	}{
		"in turn":                    {[]spell{led(a, 1, 3), led(b, 4, 6), led(a, 7, 9)}, true},
		"one answer that came late":  {[]spell{led(b, 4, 9), led(a, 6, 2)}, true},
		"overlapping":                {[]spell{led(a, 1, 5), led(b, 4, 6)}, false},
		"one answer within a spell":  {[]spell{led(b, 4, 9), led(a, 7, 6)}, false},
		"beside one from long since": {[]spell{led(a, 1, 9), led(a, 10, 11), led(b, 4, 6)}, false},
	} {
		if err := oneRoleAtATime(c.spells); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestThePromotionOfAReplicaThatMustWaitIsNoticed(t *testing.T) {
	a, b, _ := threeReplicas()
	spells := []spell{led(b, 1, 2), led(a, 3, 9)}
	if err := keptBack(spells, b, time.Unix(5, 0)); err != nil {
		t.Error(err)
	}
	if keptBack(append(spells, led(b, 11, 10)), b, time.Unix(5, 0)) == nil {
		t.Error("its promotion passed")
	}
}

func TestAWrongAnswerOfCanStopIsNoticed(t *testing.T) {
	a, b, c := threeReplicas()
	for name, story := range map[string]struct {
		stopping []*machine
		down     *replica
		safe     bool
	}{
		"one of three":            {[]*machine{a.machine}, nil, true},
		"two of three":            {[]*machine{a.machine, b.machine}, nil, false},
		"beside one that is down": {[]*machine{a.machine}, c, false},
		"the one that is down":    {[]*machine{c.machine}, c, true},
	} {
		for _, answer := range []bool{true, false} {
			if err := rightToStop([]*shard{a.shard}, story.stopping, story.down, answer); (err == nil) != (answer == story.safe) {
				t.Errorf("%s, answered %t: %v", name, answer, err)
			}
		}
	}
}

func TestAKnownPositionThatABackupLostIsNoticed(t *testing.T) {
	const known = `{"known_position":"70","known_epoch":"19"}`
	for _, c := range []struct {
		before, after string
		sound         bool
	}{
		{known, known, true},
		{known, `{"known_position":"60","known_epoch":"19"}`, false},
		{known, `{"known_position":"70"}`, false},
		{`{}`, `{}`, false},
	} {
		if err := sameKnownPosition([]byte(c.before), []byte(c.after)); (err == nil) != c.sound {
			t.Errorf("from %s to %s: %v", c.before, c.after, err)
		}
	}
}
