// Package etcd serves the part of etcd's v3 API that coordination uses, over gRPC and as etcd's JSON gateway does.
//
// It is only a door. It checks a call, turns it into a pb.KeyspaceRequest, and gets that to the leader, whose package
// core/keyspace decides. A server that has no state, such as one that is retired, serves as well by way of another.
//
//	port.go  gateway.go  services.go     how calls come in
//	guest.go  hearing.go                 how fast, and what that means for leases
//	check.go  access.go                  what is refused at once
//	kv.go  lease.go  cluster.go          the calls
//	watch.go  feed.go                    watchers, and the one stream of events that they share
//	door.go  session.go  upstream.go     the way to the leader
package etcd

import (
	"context"
	"hash/fnv"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/bans"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/timing"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/sleep"
)

const (
	// A call is sent again for this long, which covers several elections. etcd gives up after 7 s.
	patience = 5 * time.Second
	// A call that found no leader is sent again after this long. One that was refused for load waits as it was told.
	retrySoon = 20 * time.Millisecond
	// recodingCost is that of decoding a byte of an answer that has small keys, and of encoding it again.
	recodingCost = 4 * time.Nanosecond
	// storingCost is that of a byte of a write, which every server copies to its log, its keys, its window and its store.
	storingCost = 16 * time.Nanosecond
)

// A Host is the server that a door is in.
type Host interface {
	// Submit passes a call to the server's replica as a session would, once the door's share has room. It does not wait for the answer.
	Submit(context.Context, *pb.Call) <-chan *pb.Answer
	// Stored returns the keyspace as this server has it, or nil, and a channel that is closed when it has a later one.
	Stored() (*keyspace.Snapshot, <-chan struct{})
	View() *pb.View
	// Dial prepares a connection to another server, with this one's certificate.
	Dial(address string) (*grpc.ClientConn, error)
	// Heard takes the leader's bans, while the server has no log to learn them from.
	Heard(cluster string, list bans.List)
}

// A Door is safe for concurrent use.
type Door struct {
	etcd.UnimplementedKVServer
	etcd.UnimplementedLeaseServer
	etcd.UnimplementedWatchServer
	etcd.UnimplementedClusterServer
	etcd.UnimplementedMaintenanceServer
	etcd.UnimplementedAuthServer

	budget   *budget.Budget
	givesWay atomic.Bool
	hearing  hearing
	upstream *upstream
	session  *session
	feed     *feed
	scheme   string

	cluster atomic.Pointer[cluster]
	joining sync.Mutex
	// The highest that any answer has had.
	term     atomic.Uint64
	revision atomic.Int64
}

// Open starts a door, whose own calls are charged to that account and end with the context.
func Open(ctx context.Context, host Host, own *callers.Conn, b *budget.Budget, secure bool) *Door {
	d := &Door{budget: b, upstream: newUpstream(host), session: newSession(), feed: newFeed(), scheme: "http://"}
	if secure {
		d.scheme = "https://"
	}
	d.cluster.Store(&cluster{})
	ctx = d.newGuest(own, access{}).calling(ctx)
	go d.upstream.follow(ctx)
	go d.feed.run(ctx, d.events)
	return d
}

// call has the leader carry out a request, with as much effort as that turns out to need. An error is etcd's.
func (d *Door) call(ctx context.Context, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	account := guestOf(ctx).account
	account.Hold(2 * len(req.Txn)) // It is there decoded too.
	defer account.Hold(-2 * len(req.Txn))
	for {
		account.Spend(backpressure.CostOf(callOf(req).Kind()) + time.Duration(len(req.Txn))*storingCost)
		response, err := d.attempt(ctx, req)
		account.Spend(time.Duration(len(response.GetTxn())) * recodingCost)
		if err != nil {
			return nil, err
		}
		if response.Failure != pb.KeyspaceResponse_NEEDS_EFFORT || req.Effort == pb.KeyspaceRequest_HEAVY {
			return response, errorOf(response.Failure)
		}
		req = copyOf(req)
		req.Effort++
	}
}

// copyOf is for changing a request that a replica has been given, and may still be reading.
func copyOf(r *pb.KeyspaceRequest) *pb.KeyspaceRequest {
	return &pb.KeyspaceRequest{Op: r.Op, Effort: r.Effort, Txn: r.Txn, Lease: r.Lease, Ttl: r.Ttl, FromRevision: r.FromRevision, Scope: r.Scope}
}

func callOf(req *pb.KeyspaceRequest) *pb.Call {
	return &pb.Call{Request: &pb.Call_Keyspace{Keyspace: req}}
}

// attempt gives a write a place in the session, so that it takes effect once however often it is sent.
func (d *Door) attempt(ctx context.Context, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	config := d.upstream.configuration()
	if config == nil { // A spare, which may stay one for ever. The caller does better to try another server.
		return nil, rpctypes.ErrGRPCNoLeader
	}
	d.belongTo(config.ClusterId)
	deadline := time.Now().Add(patience)
	if needsLeader(ctx) {
		deadline = time.Now().Add(timing.Promise)
	}
	if !callOf(req).Kind().Is(pb.Write) {
		return d.send(ctx, req, deadline, rpctypes.ErrGRPCNoLeader)
	}
	err := d.session.begin(ctx, req, func() (uint64, error) {
		opened, err := d.send(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}, deadline, rpctypes.ErrGRPCNoLeader)
		return opened.GetSession(), err
	})
	if err != nil {
		return nil, err
	}
	response, err := d.send(ctx, req, deadline, rpctypes.ErrGRPCTimeout)
	d.session.end(req, response.GetFailure() == pb.KeyspaceResponse_SESSION_GONE)
	return response, err
}

// needsLeader reports whether the caller has asked not to be kept waiting by a server that has none.
func needsLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// send repeats a request until the leader answers it, and returns late after the deadline.
func (d *Door) send(ctx context.Context, req *pb.KeyspaceRequest, deadline time.Time, late error) (*pb.KeyspaceResponse, error) {
	asking, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for time.Now().Before(deadline) {
		answer, wait := d.upstream.ask(asking, callOf(req)), retrySoon
		switch refusal := answer.GetRefusal(); refusal.GetReason() {
		case pb.Reason_REASON_UNSPECIFIED:
			return d.note(answer.GetKeyspace()), nil
		case pb.Reason_OVERLOADED:
			wait = max(wait, refusal.RetryAfter.AsDuration())
		case pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM, pb.Reason_OUTCOME_UNKNOWN:
		default:
			return nil, status.Error(codes.Unavailable, "tenure: "+refusal.Message)
		}
		waiting := &guestOf(ctx).waiting
		waiting.RLock()
		err := sleep.For(ctx, wait)
		waiting.RUnlock()
		if err != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil, late
}

func (d *Door) note(r *pb.KeyspaceResponse) *pb.KeyspaceResponse {
	raise(&d.term, r.GetTerm())
	raise(&d.revision, r.GetRevision())
	return r
}

func raise[N int64 | uint64](highest interface {
	Load() N
	CompareAndSwap(N, N) bool
}, to N) {
	for was := highest.Load(); was < to && !highest.CompareAndSwap(was, to); was = highest.Load() {
	}
}

type cluster struct {
	name string
	id   uint64
}

// belongTo forgets all about any other cluster. A server may become a spare, and join another.
func (d *Door) belongTo(name string) {
	if d.cluster.Load().name == name {
		return
	}
	d.joining.Lock()
	defer d.joining.Unlock()
	if d.cluster.Load().name != name {
		d.session.forget()
		d.term.Store(0)
		d.revision.Store(0)
		id := fnv.New64a()
		id.Write([]byte(name))
		d.cluster.Store(&cluster{name, id.Sum64()})
	}
}

func (d *Door) header(revision int64) *etcd.ResponseHeader {
	return &etcd.ResponseHeader{ClusterId: d.cluster.Load().id, MemberId: d.upstream.host.View().GetServer(), Revision: revision, RaftTerm: d.term.Load()}
}

// latestHeader is for an answer that has read no key. The leader gives those without waiting for its store.
func (d *Door) latestHeader() *etcd.ResponseHeader { return d.header(d.revision.Load()) }

func errorOf(f pb.KeyspaceResponse_Failure) error {
	switch f {
	case pb.KeyspaceResponse_NONE:
		return nil
	case pb.KeyspaceResponse_NEEDS_EFFORT:
		return status.Error(codes.ResourceExhausted, "tenure: the call goes through too many keys; ask for narrower ranges")
	case pb.KeyspaceResponse_ANSWER_TOO_LARGE:
		return status.Error(codes.ResourceExhausted, "tenure: the answer would be over 4 MiB; ask with a limit, or without prev_kv")
	case pb.KeyspaceResponse_LEASE_FULL:
		return status.Error(codes.ResourceExhausted, "tenure: the lease has as many keys as can be deleted at once; use another")
	case pb.KeyspaceResponse_COMPACTED:
		return rpctypes.ErrGRPCCompacted
	case pb.KeyspaceResponse_FUTURE_REVISION:
		return rpctypes.ErrGRPCFutureRev
	case pb.KeyspaceResponse_KEY_NOT_FOUND:
		return rpctypes.ErrGRPCKeyNotFound
	case pb.KeyspaceResponse_LEASE_NOT_FOUND:
		return rpctypes.ErrGRPCLeaseNotFound
	case pb.KeyspaceResponse_LEASE_EXISTS:
		return rpctypes.ErrGRPCLeaseExist
	case pb.KeyspaceResponse_NO_SPACE:
		return rpctypes.ErrGRPCNoSpace
	case pb.KeyspaceResponse_SESSION_GONE:
		return rpctypes.ErrGRPCTimeout // Which to etcd's callers means that the write may have taken effect.
	}
	return status.Errorf(codes.Internal, "tenure: the leader answered %v", f)
}
