package e2e

import (
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

// A survey shares its connections with the search for the leader, which drops those that have been silent for a whole attempt.
func TestASurveyOutlastsAConnectionThatTheClientDrops(t *testing.T) {
	c := newCluster(t).founded()
	o := c.operator()
	must(o.Cluster.Status(t.Context(), &pb.StatusRequest{}))
	for _, m := range c.servers {
		m.signal(syscall.SIGSTOP)
	}
	surveyed := make(chan struct{})
	go func() {
		defer close(surveyed)
		for _, f := range o.Survey(t.Context(), patience) {
			if f.Err != nil {
				t.Errorf("%s: %v", f.Address, f.Err)
			}
		}
	}()
	time.Sleep(2 * timing.ClientAttempt)
	for _, m := range c.servers {
		m.signal(syscall.SIGCONT)
	}
	<-surveyed
}
