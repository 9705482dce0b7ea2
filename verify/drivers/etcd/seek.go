package main

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// A node watches the holder key of each of its shards for deletion, and then reads it and tries to
// create it. A shard's replicas take turns, in the plan's order, so that etcd seldom logs a lost race.
const (
	staggerStep = 50 * time.Millisecond
	// maxBatch is the most shards, or keys, in one transaction.
	maxBatch = 128
	// The nodes of one process seek at most so many shards at once. A keep-alive may have to wait for all
	// that etcd has yet to apply, and a lease that queues for long is dead before it is first renewed.
	maxGrantsOnNodeLeases  = 2 * maxBatch
	maxGrantsOnShardLeases = 48 // Each is two entries, and etcd refuses everything while 5,000 wait.
)

// Stand is called at most twice, so it simply begins the watch again.
func (n *node) Stand(_ context.Context, shards []int32) error {
	n.stopWatching()
	var ctx context.Context
	ctx, n.stopWatching = context.WithCancel(n.seeking)
	n.standing = slices.Concat(n.standing, shards)
	n.suspect(shards...)
	go n.watch(ctx, n.standing)
	return nil
}

// suspect has the node look at some shards, each after a step for every replica that is ahead of it.
func (n *node) suspect(shards ...int32) {
	n.mu.Lock()
	for _, shard := range shards {
		n.suspects[shard] = n.host.Now() + staggerStep*time.Duration(slices.Index(n.plan.NodesOf(shard), n.host.Number()))
	}
	n.mu.Unlock()
	select {
	case n.suspected <- struct{}{}:
	default:
	}
}

// watch keeps its own connection, to any live server, so that a change of leader does not move every watch.
func (n *node) watch(ctx context.Context, shards []int32) {
	for tries := int(n.host.Number()); sleep(ctx, retryPause); tries++ {
		if v := n.lookout.view(); len(v.live) > 0 {
			n.watchAt(ctx, v.live[tries%len(v.live)], shards)
		}
	}
}

// watchAt watches until the server fails.
func (n *node) watchAt(ctx context.Context, address string, shards []int32) {
	conn := dial(address, n.host.Address())
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for v := n.lookout.view(); slices.Contains(v.live, address) && ctx.Err() == nil; v = n.lookout.view() {
			select {
			case <-v.outdated:
			case <-ctx.Done():
			}
		}
	}()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return
	}
	go func() {
		for i, shard := range shards {
			create := &pb.WatchCreateRequest{Key: holderKey(shard), WatchId: int64(i + 1), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
			if stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) != nil {
				return
			}
		}
	}()
	for created := 0; ; {
		switch news, err := stream.Recv(); {
		case err != nil || news.Canceled:
			return
		case news.Created:
			if created++; created == len(shards) { // Any of them may have fallen vacant unwatched.
				n.suspect(shards...)
			}
		case len(news.Events) > 0:
			n.suspect(shards[news.WatchId-1])
		}
	}
}

// seek takes the suspects that turn out to be vacant.
func (n *node) seek() {
	for n.seeking.Err() == nil {
		shards, next := n.ripeSuspects()
		if len(shards) > 0 {
			n.acquire(n.obtainable(shards))
			continue
		}
		select {
		case <-n.suspected:
		case <-time.After(next - n.host.Now()):
		case <-n.seeking.Done():
		}
	}
}

func (n *node) ripeSuspects() (ripe []int32, next history.Time) {
	limit := maxBatch
	if n.perShard {
		limit = 1
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	now, next := n.host.Now(), history.Never
	for shard, at := range n.suspects {
		if at <= now && len(ripe) < limit {
			ripe = append(ripe, shard)
			delete(n.suspects, shard)
		} else {
			next = min(next, at)
		}
	}
	return ripe, next
}

// obtainable reads some shards, and returns those that are vacant and wanted, or the node's unawares.
func (n *node) obtainable(shards []int32) (found []int32) {
	txn := new(pb.TxnRequest)
	for _, shard := range shards {
		txn.Success = append(txn.Success, get(holderKey(shard)))
	}
	answer, _ := n.commit(n.seeking, txn) // It fails only when the node is leaving.
	for i, got := range answer.GetResponses() {
		shard := shards[i]
		switch keys := got.GetResponseRange().Kvs; {
		case len(keys) > 0 && !n.unclaimed(shard, keys[0]):
		case len(keys) > 0, n.host.Wants(shard):
			found = append(found, shard)
		default:
			n.suspectLater(shard)
		}
	}
	return found
}

// unclaimed reports whether a holder key was made by a copy of an acquire that landed after another copy
// had been answered. It can only have landed in a vacancy, and the node looks at each of those until it
// has seen a key, so none is missed.
func (n *node) unclaimed(shard int32, key *mvccpb.KeyValue) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return key.Lease == n.own.id && uint64(key.CreateRevision) > n.taken[shard]
}

func (n *node) suspectLater(shard int32) {
	time.AfterFunc(n.plan.HeartbeatInterval, func() { n.suspect(shard) })
}

// acquire tries to create the holder keys of some shards, in one transaction, however long that takes.
func (n *node) acquire(shards []int32) {
	if len(shards) == 0 {
		return
	}
	if n.grants.Acquire(n.seeking, int64(len(shards))) != nil {
		return
	}
	defer n.grants.Release(int64(len(shards)))
	now := n.host.Now()
	lease, err := n.leaseToHangOn()
	if err != nil {
		return
	}
	txn := new(pb.TxnRequest)
	var pending []history.Pending
	for _, shard := range shards {
		pending = append(pending, n.host.Journal().Begin(history.Op{Kind: history.Acquire, Node: n.host.Number(), Shard: shard, Due: now, Sent: now}))
		key := holderKey(shard)
		txn.Success = append(txn.Success, nested(&pb.TxnRequest{
			Compare: []*pb.Compare{createdAt(key, 0)},
			Success: []*pb.RequestOp{put(key, strconv.AppendInt(nil, int64(n.host.Number()), 10), lease.id)},
			Failure: []*pb.RequestOp{get(key)},
		}))
	}
	var answer *pb.TxnResponse
	attempts := 0
	n.persist(n.life, func(ctx context.Context, l *link) (err error) {
		attempts++
		answer, err = l.txn(ctx, txn)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) {
			lease.dead.Store(true)
			return nil
		}
		return err
	})
	refreshed := lease.lastRefreshed() // Heartbeats that were answered meanwhile count for the new keys too.
	for i, p := range pending {
		op := p.Op()
		op.Attempt = refreshed
		op.Ended = n.host.Now()
		if attempts > 1 {
			op.Flags |= history.Doubt
		}
		if answer != nil {
			op.Outcome, op.Token = grantIn(answer, i, lease.id)
		}
		p.End(op)
		switch op.Outcome {
		case history.OK:
			n.hold(system.Lease{Shard: op.Shard, Token: op.Token}, lease, refreshed+n.plan.LeaseTTL)
		case history.Unknown:
			n.suspectLater(op.Shard)
		}
	}
}

// leaseToHangOn returns the etcd lease for the keys of one acquire, which has one shard if each has its own.
func (n *node) leaseToHangOn() (*etcdLease, error) {
	if n.perShard {
		return n.grant(n.life)
	}
	if own := n.ownLease(); own.dead.Load() {
		n.replaceOwn(own)
	}
	return n.ownLease(), nil
}

// grantIn reads the answer for one shard. A key on the node's own lease was made by an earlier copy.
func grantIn(answer *pb.TxnResponse, i int, lease int64) (history.Outcome, uint64) {
	txn := answer.Responses[i].GetResponseTxn()
	if txn.Succeeded {
		return history.OK, uint64(answer.Header.Revision)
	}
	if kv := txn.Responses[0].GetResponseRange().Kvs[0]; kv.Lease == lease {
		return history.OK, uint64(kv.CreateRevision)
	}
	return history.Held, 0
}
