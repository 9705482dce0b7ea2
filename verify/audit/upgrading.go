package main

import (
	"syscall"

	pb "tenure/api/tenure/v1"
)

const (
	rolling  = "upgrade the servers one at a time"
	oldBuild = "a server runs the old build"
)

// upgrade follows docs/operate/upgrading.md, but asks for the new version at every step, and takes one server back and
// forward again. Then the leader that raised the version is killed.
func (s *upkeep) upgrade() {
	s.settle()
	raise := &pb.UpgradeRequest{Version: s.status().GetVersion() + 1}
	leader, followers := s.roles()
	s.during(fault{name: rolling}, 0, func() {
		s.during(fault{name: oldBuild}, 0, func() {
			for _, step := range []struct {
				server *server
				build  string
			}{{leader, *next}, {followers[0], *next}, {leader, *program}, {followers[1], *next}} {
				s.roll(step.server, step.build)
				s.operator.persist(raise)
			}
		}, func() {})
		s.roll(leader, *next)
		s.await("the version to be raised", func() bool { return s.operator.persist(raise).reply != nil })
	}, func() { s.build = *next })
	s.bounceLeader()
	s.settle()
}

// roll restarts a server with a build, and has it lead.
func (s *upkeep) roll(one *server, build string) {
	s.during(fault{name: "restart " + one.name + " with " + build, absent: names(one)}, 0,
		func() { s.end(syscall.SIGTERM, one); one.build = build }, func() { s.restart(one) })
	s.settle()
	s.await(one.name+" to lead", func() bool {
		return s.operator.persist(&pb.TransferRequest{Name: one.name}).reply != nil && s.status().GetLeader() == one.name
	})
}

// upgradeAwaitsAll: the version is raised only once no server runs the old build, and never goes back.
func upgradeAwaitsAll(e *evidence, t *tally) {
	mixed, version := e.faultNamed(oldBuild), func(c call) uint64 { return uint64(c.reply.(*pb.StatusResponse).Version) }
	for _, c := range where(e.calls, func(c call) bool { return is[*pb.UpgradeRequest](c) && c.final() && c.within(mixed.span) }) {
		t.expect(c.refused(pb.Reason_UNSUPPORTED), c)
	}
	inOrder(e.statuses, version, func(c, before call) {
		t.expect(version(c) >= version(before) && (c.end > mixed.end || version(c) == version(before)), before, c)
	})
	t.expect(version(e.statuses[len(e.statuses)-1]) > version(e.statuses[0]), "the version was not raised")
}

func forgeEarlyUpgrade(e *evidence) {
	e.add(e.faultNamed(oldBuild).start, "s1", &pb.UpgradeRequest{}, &pb.UpgradeResponse{})
}

func forgeDowngrade(e *evidence) {
	e.add(e.loaded.end, "s1", e.statuses[0].request, e.statuses[0].reply)
}
