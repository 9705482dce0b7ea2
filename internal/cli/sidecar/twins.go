package sidecar

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"tenure/client"
)

// ErrTwin means that the node's name belongs to another `tenure hold` on this machine. To try again would only take the name from that one
// when it is next restarted.
var ErrTwin = errors.New("another tenure hold on this machine has that name; give each its own --node, certificate, state file and ports")

// A claim is a post for the node's name in its cluster. By it a second hold on the machine finds the first, whatever their hooks, shards
// and directories are.
type claim struct {
	mu    sync.Mutex
	leave func() // It is nil until the post is taken.
}

// isFirst takes the post if that is free.
func (s *sidecar) isFirst() bool {
	s.claim.mu.Lock()
	defer s.claim.mu.Unlock()
	if s.claim.leave == nil {
		cluster, _ := s.options.Cluster() // It has the servers even if it cannot be joined.
		servers := fmt.Sprint(slices.Sorted(slices.Values(cluster.Servers)))
		if leave, taken := takePost(markOf(namer, s.options.Node.Name, servers), nil); taken {
			s.claim.leave = leave
		}
	}
	return s.claim.leave != nil
}

// keepClaim takes the post as soon as it is free, since the hold that has it may be the one that the cluster refuses.
func (s *sidecar) keepClaim() (leave func()) {
	var trying sync.WaitGroup
	trying.Go(func() {
		for !s.isFirst() && pause(s.running, retryEvery) == nil {
		}
	})
	return func() {
		trying.Wait()
		if s.claim.leave != nil {
			s.claim.leave()
		}
	}
}

// blameTwin explains a failure to join, if another hold is the reason.
func (s *sidecar) blameTwin(err error) error {
	if errors.Is(err, client.ErrSuperseded) && !s.isFirst() {
		return fmt.Errorf("%w: %w", err, ErrTwin)
	}
	return err
}
