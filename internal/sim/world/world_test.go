package world

import (
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// story is a calm world with three founders and a leader. Its trace is shown if the test fails.
type story struct {
	*World
	t *testing.T
}

func newStory(t *testing.T) story {
	s, trace := story{New(1), t}, &strings.Builder{}
	s.Trace = trace
	t.Cleanup(func() {
		if s.Err() != nil || t.Failed() {
			t.Errorf("%v\n%s", s.Err(), trace)
		}
	})
	s.Found("s1", "s2", "s3")
	s.await("a leader", Promptly, func() bool { return s.Leader() != nil })
	return s
}

func (s story) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(limit, done) {
		s.t.Fatalf("waited %v for %s", limit, what)
	}
}

func (s story) ask(server *Server, call *pb.Call) (answer *pb.Answer) {
	s.t.Helper()
	server.Call(call, func(a *pb.Answer) { answer = a })
	s.await("an answer", Promptly, func() bool { return answer != nil })
	return answer
}

func (s story) reshape(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.Server(name)
	}
	if r := s.ask(s.Leader(), &pb.Call{Request: &pb.Call_Reshape{Reshape: &pb.ReshapeRequest{Voters: names}}}).GetRefusal(); r != nil {
		s.t.Fatal(r)
	}
}

func TestEveryServerIsSwapped(t *testing.T) {
	s := newStory(t)
	s.reshape("s4", "s5", "s6")
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
	for _, old := range s.Servers[:3] {
		old.PowerOff()
	}
	s.Leader().PowerOff()
	s.await("a new leader", Promptly, func() bool { return s.Leader() != nil })
}

func TestAWipedServerVotesAgainUnderANewID(t *testing.T) {
	s := newStory(t)
	wiped := s.Server("s2")
	wiped.Wipe()
	wiped.Start()
	s.await("the repair", 5*time.Second, func() bool { return s.Change() == nil && s.Config().Server(wiped.ID()) != nil })
}
