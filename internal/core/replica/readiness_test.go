package replica_test

import (
	"slices"
	"testing"
	"time"

	"tenure/verify/sim/world"
)

func TestWhileADiskIsReplacedAllAreReadyOnlyIfOneMayFail(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3", "latency 20ms", "off s3", "wipe s3", "start s3")
	allReady := func() bool {
		return !slices.ContainsFunc(s.Servers, func(server *world.Server) bool { return !server.Status().Ready })
	}
	if !s.RunUntil(10*time.Second, allReady) {
		t.Fatalf("not all are ready: %v", s.Err())
	}
	if status := s.Leader().Status().Cluster; status.Tolerates != 1 || status.Change != nil {
		t.Errorf("all are ready, and the status is {%v}", status)
	}
}
