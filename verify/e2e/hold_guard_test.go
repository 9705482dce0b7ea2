//go:build linux && acceptance

package e2e

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

// These do to a driver's database what no fault would, and see that hold notices.

const threeMembers = "copies=2 members=db-1,db-2,db-3"

// drivenTrio is led by the first.
func drivenTrio(t *testing.T) (p pair, a, b, c *driven) {
	p = newPair(t)
	a, b, c = p.driven(1, threeMembers+" priority=1"), p.driven(2, threeMembers), p.driven(3, threeMembers)
	eventually(t, "db-1 to lead under the quorum", func() bool {
		lease := p.call("lease/get", object{"shard": "orders", "explain": true})
		if holder := lease["holder"]; holder != nil && holder != "db-1" {
			p.tenure("lease", "move", "orders", "db-1").exitCode() // It is tried again.
		}
		return lease["holder"] == "db-1" && lease["quorum"] != nil
	})
	p.answers(1, "/primary/orders", 200)
	p.answers(2, "/replica/orders", 200)
	p.answers(3, "/replica/orders", 200)
	return p, a, b, c
}

func (d *driven) says(want string, command ...string) {
	d.pair.t.Helper()
	d.pair.redisSays(d.host(), "16379", want, command...)
}

func TestAcceptanceAnEmptiedStandbyElectsNoLaggard(t *testing.T) {
	p, a, b, c := drivenTrio(t)
	c.freeze() // Or it would point its server at the primary again.
	c.says("OK", "REPLICAOF", "127.0.0.1", "0")
	a.says("OK", "SET", "key", "value")
	b.says("value", "GET", "key")
	b.freeze()
	for _, command := range []string{"REPLICAOF NO ONE", "FLUSHALL", "FUNCTION FLUSH", "REPLICAOF 127.0.0.1 0"} {
		b.says("OK", strings.Fields(command)...)
	}
	a.server.kill()
	a.prints("not leading")
	b.thaw()
	c.thaw()
	b.prints("lost data")
	a.startServer()
	eventually(t, "a holder", func() bool {
		holder := p.call("lease/get", object{"shard": "orders"})["holder"]
		if holder != nil && holder != "db-1" {
			t.Fatalf("%v has the shard, and lacks the write", holder)
		}
		return holder != nil
	})
	c.says("value", "GET", "key")
}

func TestAcceptanceAStandbyThatIsPromotedByHandIsDemoted(t *testing.T) {
	_, a, b, _ := drivenTrio(t)
	b.says("OK", "REPLICAOF", "NO", "ONE")
	a.says("OK", "SET", "key", "value")
	b.says("value", "GET", "key")
}

func TestAcceptanceAPrimaryKeepsAQuorumThatItIsIn(t *testing.T) {
	p, a, _, _ := drivenTrio(t)
	reload := func(settings, logged string) {
		a.configure(settings)
		a.signal(syscall.SIGHUP)
		a.prints(logged)
	}
	reload("copies=2 members=db-2,db-3", "move it to a member")
	if quorum := fmt.Sprint(p.call("lease/get", object{"shard": "orders", "explain": true})["quorum"]); !strings.Contains(quorum, "db-1 db-2 db-3") {
		t.Errorf("the quorum is %s", quorum)
	}
	reload(threeMembers, `(?s)move it to a member.*the quorum is set.*\[db-1 db-2 db-3\]`)
}

func TestAcceptanceAReloadDoesNotTakeUpAWrongPassword(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	p.write("password", "another")
	a.signal(syscall.SIGHUP)
	a.prints("keeping the shards in use.*password")
	p.answers(1, "/primary/orders", 200)
}

func TestAcceptanceAShardFailsOverWhenItsDatabaseIsStoppedWithHold(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	b := p.driven(2, "")
	p.answers(2, "/replica/orders", 200)
	b.server.freeze() // The primary waits for it before it ends.
	a.says("OK", "SET", "key", "value")
	a.server.signal(syscall.SIGTERM)
	a.server.prints("Waiting for replicas")
	terminated(p, a.process)
	a.prints("stepping down")
	b.server.thaw()
	b.prints("msg=leading")
}

func TestAcceptanceAPrimaryThatSavesIsNotKilled(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	a.says("OK", "CONFIG", "SET", "appendonly", "no", "save", "3600 1", "rdbcompression", "no", "rdb-key-save-delay", "20000")
	a.says("OK", "EVAL", "for i = 1, 500 do redis.call('SET', i, string.rep('x', 10000)) end return 'OK'", "0") // They take 10 s to save.
	a.says("durable false", "FUNCTION", "LIST", "WITHCODE")
	a.server.signal(syscall.SIGTERM)
	a.server.prints("Saving the final RDB")
	terminated(p, a.process)
	a.server.succeeds("DB saved on disk")
}
