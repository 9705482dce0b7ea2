package world

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// rivals returns two candidates for one shard, of which the first holds it. A lease can be used for 590 ms.
func (s story) rivals() (a, b *Node) {
	stand := func(name string) *Node {
		n := s.StartNode(holder.Config{Name: name, Known: s.Config(), TTL: time.Second, Margin: 400 * time.Millisecond}, 0)
		s.await("a registration", Promptly, func() bool { return n.Incarnation() != 0 })
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: "orders"}}, nil) })
		s.Run(time.Second)
		return n
	}
	return stand("a"), stand("b")
}

// led returns the share of the next ten seconds in which some node may act, and the longest spell of lapses with less
// than a second between them.
func (s story) led() (percent int, spell time.Duration) {
	samples := 0
	var began, lapsed Time
	for range 1000 {
		s.Run(10 * time.Millisecond)
		if slices.ContainsFunc(s.Nodes, func(n *Node) bool { return len(n.Acting()) > 0 }) {
			samples++
			continue
		}
		if s.Now()-lapsed > time.Second {
			began = s.Now()
		}
		lapsed = s.Now()
		spell = max(spell, lapsed-began)
	}
	return samples / 10, spell
}

func TestHoweverLateAHoldersAnswersComeItsShardIsSoonLed(t *testing.T) {
	links := []Link{{Cut: true}}
	for delay := time.Duration(0); delay < 4*time.Second; delay += 20*time.Millisecond + delay/20 {
		links = append(links, Link{Delay: Range{delay, delay}}, Link{Delay: Range{delay / 2, delay}})
	}
	for _, link := range links {
		t.Run(fmt.Sprint(link.Cut, link.Delay), func(t *testing.T) {
			s := newStory(t)
			a, _ := s.rivals()
			for _, server := range s.Servers {
				*server.To(&a.Machine) = link
			}
			s.Run(6 * time.Second)
			led, spell := s.led()
			// The guarantee: 3 s of lateness, and then the ttl. Half a second is for the news to travel, and for the next grant.
			if spell > 3*time.Second+time.Second+500*time.Millisecond {
				t.Errorf("the shard lapses again and again for %v", spell)
			}
			// A holder that lapses now and then, with a second or more between, can lead and is left alone. No share is
			// promised for it. This one was set below the worst that had been seen, 79%, to catch a change for the worse.
			least := 100
			if link.Delay.Min != link.Delay.Max {
				least = 67
			}
			if led < least {
				t.Errorf("the shard is led for %d%% of the time", led)
			}
		})
	}
}

func TestTheStatusDoesNotCallTheShardOfALateHolderLed(t *testing.T) {
	s := newStory(t)
	a, b := s.rivals()
	b.Kill()
	for _, server := range s.Servers {
		server.To(&a.Machine).Delay = Range{650 * time.Millisecond, 650 * time.Millisecond}
	}
	s.Run(4500 * time.Millisecond)
	if s.RunUntil(10*time.Second, func() bool { return s.Leader().Status().Cluster.Unled != 1 }) {
		t.Error("the status has no unled shard")
	}
	for _, server := range s.Servers {
		s.Mend(&server.Machine, &a.Machine)
	}
	s.await("a to lead again", time.Second+Promptly, func() bool { return len(a.Acting()) > 0 })
}

func TestAnOutageMakesNoHolderLate(t *testing.T) {
	s := newStory(t)
	a, _ := s.rivals()
	token := a.Acting()[0].Token
	for _, server := range s.Servers {
		server.Pause()
	}
	s.Run(10 * time.Second)
	for _, server := range s.Servers {
		server.Resume()
	}
	s.Run(5 * time.Second)
	if acting := a.Acting(); len(acting) == 0 || acting[0].Token != token {
		t.Errorf("a had token %d, and has %v", token, acting)
	}
}
