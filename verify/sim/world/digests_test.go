package world

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// newComparingStory has a state of many slices.
func newComparingStory(t *testing.T) story {
	w := New(1)
	w.Replica.CompareEvery = 400 * time.Millisecond
	s := storyIn(t, w)
	for i := range 100 {
		s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: fmt.Sprint("node-", i)}))
	}
	s.Run(time.Second)
	return s
}

// tamper adds a value to a server's store, where only a comparison can notice it.
func (s story) tamper(server *Server, value string) {
	s.tampered = true
	server.disk.rolledBack = true // So that the ledger lets it give up its id.
	honest := server.host.store.digest
	server.host.store.Set([]byte("mshard\x00key"), []byte("12345678"+value))
	server.host.store.digest = honest
}

func (s story) warnings() string {
	return strings.Join(s.ask(s.Leader(), pb.CallOf(&pb.StatusRequest{})).GetStatus().GetWarnings(), "\n")
}

func TestAServerWhoseStateDiffersIsReplacedAndReported(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		for _, busy := range []bool{false, true} {
			s := newComparingStory(t)
			wrong := s.followers()[0]
			if leads {
				wrong = s.Leader()
			}
			ids := map[*Server]uint64{}
			for _, server := range s.Servers {
				ids[server] = server.ID()
			}
			s.tamper(wrong, "wrong")
			for began := s.now; wrong.ID() == ids[wrong] && s.now-began < 10*time.Second; s.Run(5 * time.Millisecond) {
				if busy && s.Leader() != nil {
					s.Leader().Call(pb.CallOf(&pb.DrainRequest{Node: "node-1"}), func(*pb.Answer) {})
				}
			}
			s.Run(10 * time.Second)
			for server, id := range ids {
				if replaced := server.ID() != id; replaced != (server == wrong) || !server.Status().Ready {
					t.Errorf("leads %t, busy %t: %s is replaced: %t, and ready: %t", leads, busy, server.Name, replaced, server.Status().Ready)
				}
			}
			if _, found, _ := wrong.host.store.Get([]byte("mshard\x00key")); found || !strings.HasPrefix(s.warnings(), "the state of "+wrong.Name) {
				t.Errorf("leads %t, busy %t: the value is kept: %t; the warnings are %q", leads, busy, found, s.warnings())
			}
		}
	}
}

func TestNoServerStopsUnlessAMajorityAgrees(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]func(story, *Server){
		"the third is down":     func(_ story, third *Server) { third.Kill() },
		"the third differs too": func(s story, third *Server) { s.tamper(third, "other") },
	} {
		s := newComparingStory(t)
		leader, followers, config := s.Leader(), s.followers(), s.Config().Number
		s.tamper(followers[0], "wrong")
		second(s, followers[1])
		s.Run(10 * time.Second)
		if s.write(leader); s.Config().Number != config || !strings.Contains(s.warnings(), "the state of "+followers[0].Name) {
			t.Errorf("%s: the configuration is %d, and the warnings are %q", name, s.Config().Number, s.warnings())
		}
	}
}
