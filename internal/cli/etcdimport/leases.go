package etcdimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
)

const (
	renewEvery    = 500 * time.Millisecond // A quarter of Tenure's least ttl.
	renewedAtOnce = 64                     // As many as a server works on together.
)

// keeping grants the leases, keeps them alive while the work is done, and renews them once more. None is granted twice, so
// if that succeeds, none has ended meanwhile and taken its keys with it.
func (e *Endpoint) keeping(ctx context.Context, ttls map[int64]int64, work func(context.Context) error) error {
	ids := slices.SortedFunc(maps.Keys(ttls), func(a, b int64) int { return cmp.Compare(ttls[b], ttls[a]) }) // The shortest last.
	var granted atomic.Int64
	done := make(chan struct{})
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		for _, id := range ids {
			if err := e.grant(ctx, id, ttls[id]); err != nil {
				return fmt.Errorf("grant lease %x: %w", id, err)
			}
			granted.Add(1)
		}
		if err := work(ctx); err != nil {
			return err
		}
		close(done)
		return nil
	})
	both.Go(func() (err error) {
		for tick := time.Tick(renewEvery); err == nil; {
			select {
			case <-tick:
				err = e.renew(ctx, ids[:granted.Load()])
			case <-done:
				return e.renew(ctx, ids)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return err
	})
	return both.Wait()
}

// grant takes a lease that is there already for an earlier copy, unless it would end sooner than its holder expects.
func (e *Endpoint) grant(ctx context.Context, id, ttl int64) error {
	_, err := pb.NewLeaseClient(e.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl})
	if !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
		return err
	}
	there, err := e.keepAlive(ctx, []int64{id})
	switch {
	case err != nil, there[0] >= ttl:
		return err
	case there[0] > 0:
		return fmt.Errorf("it has a ttl of %d s in etcd, and of %d s in Tenure; wait for it to end there, or revoke it", ttl, there[0])
	}
	if _, err := pb.NewLeaseClient(e.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl}); err != nil { // It may just have ended.
		return fmt.Errorf("%w; if another certificate imported it, use that one, or wait for it to end", err)
	}
	return nil
}

func (e *Endpoint) renew(ctx context.Context, ids []int64) error {
	for some := range slices.Chunk(ids, renewedAtOnce) {
		ttls, err := e.keepAlive(ctx, some)
		if err != nil {
			return fmt.Errorf("keep the leases alive: %w", err)
		}
		if i := slices.Index(ttls, 0); i >= 0 {
			return fmt.Errorf("lease %x has ended in Tenure, and its keys with it", some[i])
		}
	}
	return nil
}

// keepAlive returns each lease's ttl, or zero if it is not found.
func (e *Endpoint) keepAlive(ctx context.Context, ids []int64) (ttls []int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	stream, err := pb.NewLeaseClient(e.conn).LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
			break // Recv says why.
		}
	}
	for range ids {
		answer, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		ttls = append(ttls, answer.TTL)
	}
	return ttls, nil
}
