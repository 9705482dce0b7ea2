//go:build linux

package e2e

import (
	"errors"
	"testing"
	"time"

	"tenure/client"
)

func TestARevokedLeaseIsWaitedOutAndItsNodeKeepsTheOthers(t *testing.T) {
	const ttl = 5 * time.Second
	c := newCluster(t).secured().founded()
	node, stubborn := c.holder("a", ttl)
	other, err := node.Acquire(within(t, patience), "other")
	check(t, err)
	granted := make(chan *client.Lease, 1)
	b := c.join(client.Config{Name: "b", TTL: ttl, OnLease: func(l *client.Lease) {
		granted <- l
		<-l.Context().Done()
	}})
	check(t, b.Stand(within(t, patience), client.Candidacy{Shard: "a"}))
	c.tenure("lease", "revoke", "a", "--token", "1").fails("no lease with token 1")

	promised := stubborn.Deadline()
	c.tenure("lease", "revoke", "a", "--no-wait").succeeds()
	if _, err := stubborn.Put(within(t, patience), "key", nil); !errors.Is(err, client.ErrStaleToken) {
		t.Errorf("a write under the revoked lease got %v", err)
	}
	leader, _ := c.roles()
	leader.kill()

	await(t, "b to be granted the shard", granted)
	if early := time.Until(promised); early > 0 || stubborn.Held() {
		t.Errorf("b has the shard %v before the time that a was promised", early)
	}
	stillHeld(t, other)
}

func TestARevokedHolderHasItsMarginToStop(t *testing.T) {
	const margin = 10 * time.Second
	c := newCluster(t).founded()
	node := c.join(client.Config{Name: "a", TTL: 3 * margin, Margin: margin})
	lease, err := node.Acquire(within(t, patience), "a")
	check(t, err)
	c.tenure("lease", "revoke", "a", "--no-wait").succeeds(`a \(revoked\)`)
	await(t, "the lease to end", lease.Context().Done())
	if left := lease.Remaining(); !errors.Is(lease.Err(), client.ErrStaleToken) || left == 0 || left > margin {
		t.Errorf("the lease has ended with %v, and has %v left", lease.Err(), left)
	}
}
