//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/core/timing"
)

// The leader is frozen, and behind its back a lease changes hands. Requests are waiting in its sockets
// when it thaws, with the others now frozen so that it cannot hear that it was deposed.
func TestAThawedLeaderAnswersNothingFromItsOldState(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	a, first := c.holder("a", time.Minute)
	_, err := first.Put(t.Context(), "k", []byte("old"))
	check(t, err)
	old, others := c.roles()
	old.freeze()

	check(t, first.Release(within(t, patience)))
	second, err := c.join(client.Config{Name: "b", TTL: time.Minute}).Acquire(within(t, patience), "a")
	check(t, err)
	_, err = second.Put(within(t, patience), "k", []byte("new"))
	check(t, err)
	for _, m := range others {
		m.freeze()
	}

	as := fmt.Sprintf(`"node": "a", "incarnation": "%d"`, a.Incarnation())
	under := fmt.Sprintf(`"shard": "a", "token": "%d"`, first.Token())
	waiting := map[string]net.Conn{}
	for call, request := range map[string]string{
		"lease/get":      `{"shard": "a"}`,
		"lease/list":     `{}`,
		"lease/check":    `{` + under + `}`,
		"lease/renew":    `{` + as + `, "leases": [{` + under + `}]}`,
		"lease/acquire":  `{` + as + `, "shard": "a", "ttl": "60s"}`,
		"node/heartbeat": `{` + as + `}`,
		"meta/get":       `{"shard": "a", "key": "k"}`,
		"meta/put":       `{` + as + `, ` + under + `, "key": "k"}`,
		"cluster/status": `{}`,
	} {
		waiting[call] = must(net.Dial("tcp", old.httpAddress()))
		defer waiting[call].Close()
		fmt.Fprintf(waiting[call], "POST /v1/%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", call, len(request), request)
	}
	old.thaw()
	for call, conn := range waiting {
		conn.SetDeadline(time.Now().Add(patience))
		answer, _ := io.ReadAll(conn)
		matches(t, call+": "+string(answer), `: HTTP/1.. (307|503|504) `)
	}

	for _, m := range others {
		m.thaw()
	}
	c.settles(c.servers...)
	c.tenure("meta", "get", "a", "k").succeeds("^new$")
	stillHeld(t, second)
}

// The simulator holds the same calls to 2 s, in TestWithNoMajorityEveryCallIsRefusedInTime. The audit does so with real servers.
func TestWithNoMajorityEveryCallIsRefusedWithAHint(t *testing.T) {
	const ttl = 2 * time.Second
	c := newCluster(t).founded()
	c.settles(c.servers...)
	resumed := make(chan *client.Lease, 1)
	node := c.join(client.Config{Name: "n", TTL: ttl, OnLease: func(l *client.Lease) { resumed <- l }})
	lease, err := node.Acquire(t.Context(), "x")
	check(t, err)
	leader, others := c.roles()
	for _, m := range others {
		m.freeze()
	}

	// The first round meets a leader that does not know yet, and the second one that has stepped down.
	n, token := node.Incarnation(), lease.Token()
	for range 2 {
		var calls sync.WaitGroup
		for call, request := range map[string]object{
			"node/register":  {"node": "m"},
			"node/heartbeat": {"node": "n", "incarnation": n},
			"lease/acquire":  {"shard": "y", "node": "n", "incarnation": n, "ttl": "10s"},
			"lease/renew":    {"node": "n", "incarnation": n, "leases": []object{{"shard": "x", "token": token}}},
			"lease/get":      {"shard": "x"},
			"lease/check":    {"shard": "x", "token": token},
			"meta/put":       {"shard": "x", "token": token, "node": "n", "incarnation": n, "key": "k"},
			"meta/get":       {"shard": "x", "key": "k"},
			"cluster/status": {},
		} {
			calls.Go(func() { curl{t: t}.post(leader, call, request).hinted() })
		}
		calls.Wait()
	}
	c.tenure("cluster", "status", "--timeout=1s").fails(leader.name+` .* member`, others[0].address()+` .* no answer`)

	// The holder stops on its own clock. The outage is not held against it, so it resumes.
	await(t, "the lease to lapse", lease.Context().Done())
	time.Sleep(ttl)
	for _, m := range others {
		m.thaw()
	}
	equal(t, await(t, "the lease to resume", resumed).Token(), token)
}

// The simulator bounds the wait, in TestADeadNodesShardIsFreedOnTime.
func TestADeadNodesShardIsFreedOnceItsLeaseHasRunOut(t *testing.T) {
	const ttl = 3 * time.Second
	c := newCluster(t).founded()
	rival := c.join(client.Config{Name: "rival"})
	node, lease := c.holder("n", ttl)
	mayActUntil := lease.Deadline()
	node.Drop()
	died := time.Now()

	var next *client.Lease
	eventually(t, "the shard to be free", func() bool {
		var err error
		if next, err = rival.Acquire(t.Context(), "n"); !errors.Is(err, client.ErrHeld) {
			check(t, err)
		}
		return err == nil
	})
	if now := time.Now(); now.Before(mayActUntil) || next.Token() <= lease.Token() {
		t.Fatalf("token %d followed %d after %v; the holder had %v left", next.Token(), lease.Token(), now.Sub(died), mayActUntil.Sub(died))
	}
}

// insist gives a write 10 s. While there is no majority a node refuses it after two, and it is then made again.
func insist(t *testing.T, lease *client.Lease, key string, value []byte) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for {
		began := client.Now()
		if _, err := lease.Put(ctx, key, value); !errors.Is(err, client.ErrNoAnswer) || client.Now().Sub(began) < timing.LastMoment {
			return err
		}
	}
}

// keepWriting counts up under a lease. The function that it returns stops it, and checks that no write
// failed, that the last is there and that the lease never lapsed.
func (c *cluster) keepWriting(lease *client.Lease) (verify func()) {
	stop, failure, last := make(chan struct{}), make(chan error, 1), 0
	go func() {
		defer close(failure)
		for ; ; last++ {
			if err := insist(c.t, lease, "count", fmt.Append(nil, last)); err != nil {
				failure <- fmt.Errorf("write %d: %w", last, err)
				return
			}
			select {
			case <-stop:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() {
		c.t.Helper()
		close(stop)
		check(c.t, await(c.t, "the last write", failure))
		stillHeld(c.t, lease)
		c.tenure("meta", "get", lease.Shard(), "count").succeeds(fmt.Sprintf("^%d$", last))
	}
}

// Each server is away for a third of the ttl, so the lease has to be renewed along the way.
func TestARollingRestartLosesNoLease(t *testing.T) {
	const ttl = 3 * time.Second
	c := newCluster(t).secured().founded()
	c.settles(c.servers...)
	_, lease := c.holder("n", ttl)
	verify := c.keepWriting(lease)
	leader, others := c.roles()
	for _, m := range append([]*member{leader}, others...) {
		m.signal(syscall.SIGTERM)
		m.succeeds()
		time.Sleep(ttl / 3)
		m.start()
		c.settles(c.servers...)
	}
	verify()
	equal(t, c.status().Config, uint64(1)) // Nobody's disk was taken for one that had forgotten.
}

func TestLeasesAndWritesOutliveKilledServers(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	_, lease := c.holder("n", 10*time.Second)
	verify := c.keepWriting(lease)

	leader, _ := c.roles()
	leader.kill()
	stillHeld(t, lease)
	leader.start()
	c.settles(c.servers...)

	// All die together, and only a bare majority comes back.
	for _, m := range c.servers {
		m.signal(syscall.SIGKILL)
	}
	for _, m := range c.servers[:2] {
		m.kill()
		m.start()
	}
	verify()
}

// Each runs while the other is frozen, for longer than their links would otherwise bear a silence.
func TestServersThatAreFrozenInTurnElect(t *testing.T) {
	if testing.Short() {
		t.Skip("the servers take a quarter of a minute to learn their pauses")
	}
	c := newCluster(t).founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	running, frozen := others[0], others[1]
	frozen.freeze()
	leader.kill()
	for turn := range 40 {
		time.Sleep(1500 * time.Millisecond)
		if name := running.describe().Leader; name != "" && name != leader.name {
			t.Logf("%s leads after %d turns", name, turn+1)
			return
		}
		running.freeze()
		frozen.thaw()
		running, frozen = frozen, running
	}
	frozen.thaw()
	t.Error("neither has come to lead in a minute")
}
