package main

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/singleflight"

	"tenure/verify/history"
)

// An etcdLease, and every key on it, lasts for a ttl from when it was last refreshed.
type etcdLease struct {
	id int64
	// refreshed is when the last request was sent that etcd answered with a full ttl.
	refreshed atomic.Int64
	dead      atomic.Bool
	// refreshing keeps to one keep-alive in flight. etcd serves a stream's in turn, so once each took
	// longer than the interval, a queue of them would only grow.
	refreshing singleflight.Group
	// replacing is for a node's own lease, whose death many requests may learn of.
	replacing sync.Once
}

func (e *etcdLease) lastRefreshed() history.Time { return history.Time(e.refreshed.Load()) }

// grant asks for a new lease until it has one, or ctx ends.
func (n *node) grant(ctx context.Context) (*etcdLease, error) {
	request := &pb.LeaseGrantRequest{TTL: int64(math.Ceil(n.plan.LeaseTTL.Seconds()))}
	lease := new(etcdLease)
	granted := n.persist(ctx, func(ctx context.Context, l *link) error {
		lease.refreshed.Store(int64(n.host.Now()))
		answer, err := pb.NewLeaseClient(l.conn).LeaseGrant(ctx, request)
		lease.id = answer.GetID()
		return err
	})
	if !granted {
		return nil, ctx.Err()
	}
	return lease, nil
}

// keepAlive answers an op with the first keep-alive that is sent after it.
func (n *node) keepAlive(lease *etcdLease, op *history.Op) {
	ctx, cancel := n.until(op.Due)
	defer cancel()
	for op.Outcome == history.Unknown && ctx.Err() == nil {
		switch refreshed := lease.lastRefreshed(); {
		case refreshed >= op.Sent:
			op.Outcome = history.OK
			op.Attempt = refreshed
		case lease.dead.Load():
			op.Outcome = history.Stale
		default:
			select {
			case <-lease.refreshing.DoChan("", func() (any, error) { n.refresh(lease); return nil, nil }):
			case <-ctx.Done():
			}
		}
	}
	op.Ended = n.host.Now()
}

// refresh sends a keep-alive until it is answered. etcd calls a lease dead only once its keys are deleted.
func (n *node) refresh(lease *etcdLease) {
	n.persist(n.life, func(ctx context.Context, l *link) error {
		sent := n.host.Now()
		alive, err := l.keepAlive(ctx, lease.id)
		switch {
		case err != nil:
		case alive:
			lease.refreshed.Store(int64(sent))
		default:
			lease.dead.Store(true)
		}
		return err
	})
}
