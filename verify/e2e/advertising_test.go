package e2e

import (
	"net"
	"slices"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

func TestNoServerJoinsThatAdvertisesAWrongHTTPAddress(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.env = append(c.env, "TENURE_HTTP_ADVERTISE="+c.servers[0].host+":17409")
	spares := c.spares(3)
	c.tenure("cluster", "replace", "s1", spares[0].address()).fails("correct its --http-advertise")
	c.tenure("cluster", "init", spares[0].address(), spares[1].address(), spares[2].address()).fails("correct its --http-advertise")
}

func TestNoServerJoinsWhoseRaftAddressRefusesConnections(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.env = append(c.env, "TENURE_RAFT_ADVERTISE="+c.servers[0].host+":17409")
	spare := c.spares(1)[0]
	eventually(t, "it to be refused", func() bool { // A leader that is starved just then sees only silence.
		add := c.tenure("cluster", "replace", "s1", spare.address(), "--dry-run")
		return add.exitCode() != 0 && strings.Contains(add.stderr.String(), "correct its --raft-advertise")
	})
}

func TestNoServerJoinsWhoseRaftPortIsSilent(t *testing.T) {
	bug := known.Bug(t, "newcomer-with-a-blocked-port")
	c := newCluster(t).founded()
	c.settles(c.servers...)
	silent := must(net.Listen("tcp", c.servers[0].host+":17409"))
	defer silent.Close()
	c.env = append(c.env, "TENURE_RAFT_ADVERTISE="+silent.Addr().String())
	add := c.tenure("cluster", "replace", "s1", c.spares(1)[0].address(), "--dry-run")
	if add.exitCode() == 0 {
		bug.Errorf("it would be accepted")
	} else {
		add.fails("--raft-advertise")
	}
}

func TestARepairTakesNoServerThatAdvertisesAWrongAddress(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	lost := c.servers[2]
	c.env = append(c.env, "TENURE_ADVERTISE="+lost.host+":17409")
	lost.wipe()
	eventually(t, "the status to say what is wrong", func() bool {
		return slices.ContainsFunc(c.status().Progress, func(p *pb.Progress) bool { return strings.Contains(p.Reason, "correct its --advertise") })
	})
	equal(t, c.status().Config, uint64(1))
}
