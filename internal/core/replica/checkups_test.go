package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/internal/core/wire"
	"tenure/internal/server/problems"
)

var (
	expired   = &wire.Checkup{ShutOut: wire.Checkup_ALL, Why: "its certificate has expired"}
	movedPort = &wire.Checkup{ShutOut: wire.Checkup_HTTP, Why: "its HTTP port has moved"}
)

// tells requires a problem that has the text.
func (s *script) tells(text string) {
	s.t.Helper()
	found := problems.In(s.Leader().Status().Cluster)
	if !slices.ContainsFunc(found, func(problem string) bool { return strings.Contains(problem, text) }) {
		s.t.Errorf("none of the problems %q has %q", found, text)
	}
}

// settlesOn requires that the server comes to lead, and is left to.
func (s *script) settlesOn(name string) {
	s.t.Helper()
	if !s.RunUntil(5*time.Second, func() bool { return s.Leader() == s.server(name) }) {
		s.t.Fatalf("%s does not lead: %v", name, s.Err())
	}
	if s.RunUntil(20*time.Second, func() bool { return s.Leader() != s.server(name) }) {
		s.t.Fatalf("%s has ceased to lead: %v", name, s.Err())
	}
}

func TestALeaderThatCallersCannotReachHandsOverToOneThatTheyCan(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3", "run 1s")
	s.server("s1").Checkup, s.server("s2").Checkup = expired, movedPort
	s.settlesOn("s3")
	s.tells("s1 cannot be counted on: new callers cannot reach it: " + expired.Why)
	if s.server("s1").Status().Ready || !s.server("s3").Status().Ready {
		t.Error("s1 is ready, or s3 is not")
	}
}

func TestServersThatCallersCannotReachStillElectTheBestOfThemselves(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3", "run 1s")
	s.server("s2").Checkup, s.server("s3").Checkup = expired, movedPort
	s.playAll("run 1s", "off s1")
	s.settlesOn("s3")
	s.server("s3").Checkup = expired
	s.settlesOn("s3")
}

func TestNoLeaderIsSucceededByAServerThatCallersCannotReach(t *testing.T) {
	for _, end := range []string{"stop s1", "off s1"} {
		for _, name := range []string{"s2", "s3"} {
			s := &script{t: t}
			s.playAll("found s1 s2 s3")
			s.server(name).Checkup = expired
			s.playAll("run 1s", end)
			if s.RunUntil(5*time.Second, func() bool { return s.Leader() == s.server(name) }) || s.Leader() == nil {
				t.Errorf("after %q, %s has led, or nobody does", end, name)
			}
		}
	}
}

func TestFullDisksAreAProblem(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3")
	s.server("s2").Room = new(int64(0))
	s.Run(3 * time.Second)
	s.tells("the disk of s2 is down to its reserve")
	if s.server("s2").Status().Ready || s.Leader().Status().Cluster.DisksFull {
		t.Error("with one full disk, its server is ready, or puts are said to be refused")
	}
	s.server("s3").Room = new(int64(0))
	s.Run(3 * time.Second)
	s.tells(problems.DisksFull)
	if !s.server("s2").Status().Ready {
		t.Error("a server that could take a delete is not ready")
	}
	s.server("s2").Room, s.server("s3").Room = nil, nil
	s.Run(time.Second)
	if left := problems.In(s.Leader().Status().Cluster); left != nil {
		t.Errorf("with room again, the problems are %q", left)
	}
}
