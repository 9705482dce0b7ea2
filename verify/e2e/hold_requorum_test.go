//go:build linux && acceptance

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestAcceptanceAnAcceptedLossPromotesANodeOutsideTheFormerQuorum(t *testing.T) {
	p, a, b, c := drivenTrio(t)
	for _, lost := range []*driven{b, c, a} {
		lost.kill()
		lost.server.kill()
	}
	const members = "copies=2 members=db-4,db-5"
	d, e := p.driven(4, members), p.driven(5, members)
	eventually(t, "the move", func() bool { return p.tenure("lease", "move", "orders", "db-4", "--accept-loss").exitCode() == 0 })
	p.answers(4, "/primary/orders", 200)
	if quorum := fmt.Sprint(p.call("lease/get", object{"shard": "orders", "explain": true})["quorum"]); !strings.Contains(quorum, "[db-4 db-5]") {
		t.Errorf("the quorum is %s", quorum)
	}
	d.says("OK", "SET", "key", "value")
	e.says("value", "GET", "key")
}

func TestAcceptanceAShardWithNoQuorumWaitsForAStandbyThatHasLostItsToken(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	b, c := p.driven(2, ""), p.driven(3, "")
	p.answers(2, "/replica/orders", 200)
	p.answers(3, "/replica/orders", 200)
	eventually(t, "the cluster to hear of the first reign", func() bool {
		return p.call("lease/get", object{"shard": "orders", "explain": true})["known_epoch"] != nil
	})
	c.freeze() // Or it would point its server at the primary again.
	c.says("OK", "REPLICAOF", "127.0.0.1", "0")
	a.freeze() // Or it would store the token again.
	a.says("OK", "FUNCTION", "FLUSH")
	a.says("OK", "SET", "key", "value")
	b.says("value", "GET", "key")
	a.server.kill()
	c.thaw()
	a.thaw()
	eventually(t, "the shard to wait for db-2", func() bool {
		lease := p.call("lease/get", object{"shard": "orders", "explain": true})
		if lease["holder"] == "db-3" {
			t.Fatal("db-3 has the shard, and lacks the write")
		}
		return strings.Contains(fmt.Sprint(lease), "db-2 has data and no token")
	})
}
