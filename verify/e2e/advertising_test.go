package e2e

import (
	"slices"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestNoServerJoinsThatAdvertisesAWrongHTTPAddress(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.env = append(c.env, "TENURE_HTTP_ADVERTISE="+c.servers[0].host+":17409")
	spares := c.spares(3)
	c.tenure("cluster", "replace", "s1", spares[0].address()).fails("correct its --http-advertise")
	c.tenure("cluster", "init", spares[0].address(), spares[1].address(), spares[2].address()).fails("correct its --http-advertise")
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
