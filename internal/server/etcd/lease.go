package etcd

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/keyspace"
)

const (
	// In seconds. A shorter one is raised to this, as etcd does, since its clients look only twice a second for leases to keep alive.
	minTTL = 2
	// One stream may carry the keep-alives of thousands of leases, and each waits for a ReadIndex. So many wait together.
	keepAlivesAtOnce = 256
)

// aboutLease makes a call in the caller's scope.
func (g *Gateway) aboutLease(ctx context.Context, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	a := connectionOf(ctx).access
	if !a.mayLease() {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	req.Scope = a.scope
	return g.call(ctx, req)
}

func (g *Gateway) LeaseGrant(ctx context.Context, r *etcd.LeaseGrantRequest) (*etcd.LeaseGrantResponse, error) {
	if r.TTL > pb.MaxKeyspaceTTL {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	id, ttl := r.ID, max(r.TTL, minTTL)
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64)
	}
	answer, err := g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Lease: id, Ttl: ttl})
	if err != nil {
		return nil, err
	}
	connectionOf(ctx).leases.heard(id, time.Duration(ttl)*time.Second)
	return &etcd.LeaseGrantResponse{Header: g.header(answer.Revision), ID: id, TTL: ttl}, nil
}

func (g *Gateway) LeaseRevoke(ctx context.Context, r *etcd.LeaseRevokeRequest) (*etcd.LeaseRevokeResponse, error) {
	answer, err := g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Lease: r.ID})
	if err != nil {
		return nil, err
	}
	connectionOf(ctx).leases.ended(r.ID)
	return &etcd.LeaseRevokeResponse{Header: g.header(answer.Revision)}, nil
}

func (g *Gateway) LeaseTimeToLive(ctx context.Context, r *etcd.LeaseTimeToLiveRequest) (*etcd.LeaseTimeToLiveResponse, error) {
	var attached *pb.KeyspaceResponse
	times, err := g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_TIME_TO_LIVE, Lease: r.ID})
	if err == nil && r.Keys {
		attached, err = g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_LEASE_KEYS, Effort: pb.KeyspaceRequest_MEDIUM, Lease: r.ID})
	}
	switch {
	case errors.Is(err, rpctypes.ErrGRPCLeaseNotFound):
		return &etcd.LeaseTimeToLiveResponse{Header: g.latestHeader(), ID: r.ID, TTL: -1}, nil
	case err != nil:
		return nil, err
	}
	a := connectionOf(ctx).access // An operator may have attached keys that are not the caller's to know of.
	keys := slices.DeleteFunc(attached.GetKeys(), func(key []byte) bool { return !a.covers(keyspace.Span{Key: key}) })
	return &etcd.LeaseTimeToLiveResponse{Header: g.latestHeader(), ID: r.ID, TTL: times.Remaining, GrantedTTL: times.Ttl, Keys: keys}, nil
}

func (g *Gateway) LeaseLeases(ctx context.Context, _ *etcd.LeaseLeasesRequest) (*etcd.LeaseLeasesResponse, error) {
	answer, err := g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_LEASES, Effort: pb.KeyspaceRequest_MEDIUM})
	if err != nil {
		return nil, err
	}
	response := &etcd.LeaseLeasesResponse{Header: g.header(answer.Revision)}
	for _, id := range answer.Leases {
		response.Leases = append(response.Leases, &etcd.LeaseStatus{ID: id})
	}
	return response, nil
}

// keepAlive answers with no ttl if there is no such lease.
func (g *Gateway) keepAlive(ctx context.Context, id int64) (*etcd.LeaseKeepAliveResponse, error) {
	answer, err := g.keep(ctx, id)
	if err == nil {
		connectionOf(ctx).leases.heard(id, time.Duration(answer.Ttl)*time.Second)
	} else if !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		return nil, err
	}
	return &etcd.LeaseKeepAliveResponse{Header: g.latestHeader(), ID: id, TTL: answer.Ttl}, nil
}

func (g *Gateway) keep(ctx context.Context, id int64) (*pb.KeyspaceResponse, error) {
	defer g.hearing.end(g.hearing.begin())
	return g.aboutLease(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: id})
}

// keepAllAlive stands in for a client whose own keep-alives have yet to be read.
func (g *Gateway) keepAllAlive(ctx context.Context, ids []int64) {
	defer g.hearing.end(g.hearing.begin())
	connectionOf(ctx).account.Spend(time.Duration(len(ids)) * backpressure.RequestCost)
	var all sync.WaitGroup
	for _, id := range ids {
		all.Go(func() { _, _ = g.keep(ctx, id) }) // Nobody has been promised anything.
	}
	all.Wait()
}

// A keeping is a keep-alive on its way, or the end of its stream.
type keeping struct {
	done     chan struct{}
	response *etcd.LeaseKeepAliveResponse
	err      error
}

// LeaseKeepAlive answers in the order of the requests.
func (g *Gateway) LeaseKeepAlive(stream etcd.Lease_LeaseKeepAliveServer) error {
	s, begun := g.stay(), make(chan *keeping, keepAlivesAtOnce)
	go g.beginKeepAlives(stream, begun)
	for {
		var k *keeping
		select {
		case k = <-begun:
			<-k.done
		case <-s.over:
			return errOutOfDate
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		switch {
		case errors.Is(k.err, io.EOF):
			return nil
		case k.err != nil:
			return k.err
		case g.stay() != s:
			return errOutOfDate
		}
		if err := stream.Send(k.response); err != nil {
			return err
		}
	}
}

func (g *Gateway) beginKeepAlives(stream etcd.Lease_LeaseKeepAliveServer, begun chan<- *keeping) {
	for ctx := stream.Context(); ; {
		r, err := stream.Recv()
		k := &keeping{done: make(chan struct{}), err: err}
		select {
		case begun <- k:
		case <-ctx.Done():
			return
		}
		if err != nil {
			close(k.done)
			return
		}
		go func() {
			defer close(k.done)
			k.response, k.err = g.keepAlive(ctx, r.ID)
		}()
	}
}
