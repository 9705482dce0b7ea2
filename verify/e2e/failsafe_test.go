//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tenure/internal/network/certs"
)

// An outage lasts for longer than the ttl, which leaves room for a machine that stalls.
const (
	failsafeTTL = 6 * time.Second
	outage      = failsafeTTL + time.Second
)

// failsafe returns the flags that give it to a node, whose number gives it an address.
func (c *cluster) failsafe(node string, number int) []string {
	return []string{"--peer-listen", fmt.Sprint(c.subnet, 100+number), "--state-file", node + ".json", "--ttl", failsafeTTL.String(),
		"--certs", c.issue(certs.Request{Role: certs.Node, Name: node})}
}

// sponsoredPair returns once a leads, with b as its sponsor.
func (c *cluster) sponsoredPair() (a, b *process) {
	a = c.holding("a", 9, c.failsafe("a", 1)...)
	a.prints("msg=leading")
	b = c.holding("b", 9, c.failsafe("b", 2)...)
	c.comesToPrint("Sponsors: a, b.", "lease", "get", "orders")
	return a, b
}

// outlast kills every server for an outage, and returns when they serve again.
func (c *cluster) outlast(meanwhile func()) {
	for _, m := range c.servers {
		m.kill()
	}
	for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		meanwhile()
	}
	for _, m := range c.servers {
		m.launch()
	}
	c.status()
}

func TestHoldLeadsOnThroughAnOutageAndStopsInTimeWhenItHearsNobody(t *testing.T) {
	c := newCluster(t).secured().founded()
	a, b := c.sponsoredPair()
	c.comesToPrint("would stop 0 shards, and the failsafe covers 1 shard", "health")
	token := c.lease("orders").Token
	c.outlast(func() {})
	equal(t, c.lease("orders").Token, token)
	equal(t, c.hooks(), []string{"a promote"}) // The watchdog has not stopped it either.

	b.freeze()
	for _, m := range c.servers {
		m.freeze()
	}
	a.prints("not leading.*not renewed in time")
	equal(t, c.hooks(), []string{"a promote", "a demote"})
}

func TestTheWatchdogStopsAFrozenHoldThatLeadsOnPromises(t *testing.T) {
	c := newCluster(t).founded()
	a, b := c.sponsoredPair()
	c.comesToPrint("covers 1 shard", "health")
	for _, m := range c.servers {
		m.freeze()
	}
	time.Sleep(outage)
	equal(t, c.hooks(), []string{"a promote"})
	a.freeze()
	for _, m := range c.servers {
		m.thaw()
	}
	b.prints("msg=leading")
	equal(t, c.hooks(), []string{"a promote", "a stop", "b promote"})
}

func TestALeaseWhoseSponsorsAreAllGoneWaitsForTheOperatorsWord(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b := c.sponsoredPair()
	b.freeze()
	for _, pid := range withWatchdog(pair{c}, a) {
		syscall.Kill(pid, syscall.SIGKILL)
	}
	b.kill()
	check(t, os.Remove(filepath.Join(c.dir, "b.json.berth"))) // Its next process is a stranger.
	b = c.holding("b", 9, c.failsafe("b", 2)...)
	c.comesToPrint("no sponsor can end the lease of 1 shard (orders: ", "health")
	leader, _ := c.roles()
	leader.comesToCount("tenure_failsafe_stuck_shards 1")
	c.tenure("lease", "get", "orders").succeeds(`Sponsors: a \(silent\), b \(silent\)`, "--holder-is-stopped")
	neverPrinted(t, b, "msg=leading")
	c.tenure("lease", "revoke", "orders", "--holder-is-stopped").succeeds()
	b.prints("msg=leading")
}

func TestARestoredClusterThatHadSponsorsWaitsForTheOperatorsWord(t *testing.T) {
	old := newCluster(t).founded()
	before, after := filepath.Join(old.dir, "before"), filepath.Join(old.dir, "after")
	old.tenure("backup", before).succeeds()
	old.holding("a", 0, old.failsafe("a", 1)...).prints("msg=leading")
	old.comesToPrint("would stop 1 shard (orders: ", "health")
	old.tenure("backup", after).succeeds()
	old.tenure("cluster", "lift-embargo", "--old-nodes-stopped").fails("not waiting")

	for _, restore := range [][]string{{after}, {before, "--had-sponsors"}} {
		c := anotherCluster(t)
		for _, name := range []string{"s1", "s2", "s3"} {
			c.tenure(append([]string{"restore", "--data-dir", filepath.Join(c.dir, name), "--old-servers-stopped"}, restore...)...).succeeds()
		}
		c.founded().tenure("health").succeeds("degraded", "lift-embargo --old-nodes-stopped")
		c.tenure("cluster", "lift-embargo").fails("may still lead")
		c.awaitRaise()
		c.tenure("cluster", "lift-embargo", "--old-nodes-stopped").succeeds("grants begin in 61 s")
		equal(t, c.status().Failsafe.GetAwaitsOldNodes(), false)
	}
}

func TestHoldNamesWhatIsWrongWithItsFailsafe(t *testing.T) {
	c := newCluster(t).founded()
	own := c.subnet + "101"
	for want, flags := range map[string][]string{
		"needs --state-file":               {"--peer-listen", own},
		"needs --peer-listen":              {"--peer-address", own},
		"--peer-listen: .* but a URL":      {"--state-file=s", "--peer-listen", "tcp://" + own},
		"as --peer-address":                {"--state-file=s", "--peer-listen", ":7403"},
		"does not name one machine":        {"--state-file=s", "--peer-listen", own, "--peer-address", "0.0.0.0"},
		"is not a loopback address":        {"--state-file=s", "--peer-listen", ":7403", "--address", own},
		"unmounted/s.berth: no such file":  {"--state-file=unmounted/s", "--peer-listen", own},
		"listen for peers.*already in use": {"--state-file=s", "--peer-listen", c.servers[0].address()},
	} {
		c.hold(`exec "$@"`, "a", append([]string{"--promote=true", "--demote=true", "--stop=true"}, flags...)...).fails(want)
	}
}
