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

// candidate starts a node that stands for 24 shards.
func (s story) candidate(name string) *Node {
	n := s.StartNode(holder.Config{Name: name, Servers: Names(s.Config().Servers), TTL: 2 * time.Second}, 0)
	s.await("a registration", Promptly, func() bool { return n.Incarnation() != 0 })
	var candidacies []*pb.Candidacy
	for i := range 24 {
		candidacies = append(candidacies, &pb.Candidacy{Shard: fmt.Sprint("shard", i)})
	}
	n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, candidacies, nil) })
	return n
}

func (s story) awaitLeases(each int, nodes ...*Node) {
	s.t.Helper()
	s.await(fmt.Sprint(each, " leases at each node"), time.Minute, func() bool {
		return !slices.ContainsFunc(nodes, func(n *Node) bool { return len(n.Acting()) != each })
	})
}

func TestAutomaticRebalancingOutlivesElectionsReshapesAndPowerCuts(t *testing.T) {
	s := newStory(t)
	s.CheckAnswers()
	a := s.candidate("a")
	s.awaitLeases(24, a)
	b := s.candidate("b")
	s.ask(s.Leader(), pb.CallOf(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC, Rate: 5}))
	s.await("a move", time.Minute, func() bool { return len(b.Acting()) > 0 })
	leader := s.Leader()
	leader.Kill()
	s.awaitLeases(12, a, b)

	leader.Start()
	s.Run(2 * time.Second)
	s.reshape("s4", "s5", "s6")
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
	s.Run(5 * time.Second)
	for _, server := range s.Servers {
		server.PowerOff()
	}
	for _, server := range s.Servers[3:] {
		server.Start()
	}
	s.awaitLeases(8, a, b, s.candidate("c"))
}
