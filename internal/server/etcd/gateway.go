// Package etcd serves the part of etcd's v3 API that coordination uses, over gRPC and as etcd's JSON gateway does.
//
// It is only a gateway. It checks a call, turns it into a pb.KeyspaceRequest, and gets that to the leader, whose package
// core/keyspace decides. A server that has no state, such as one that is retired, serves as well by way of another.
//
//	port.go  json.go  services.go        how calls come in
//	connection.go  answers.go  hearing.go     how fast, and what that means for leases
//	check.go  access.go                  what is refused at once
//	kv.go  lease.go  cluster.go          the calls, and raise.go for an import
//	watch.go  feed.go                    watchers, and the one stream of events that they share
//	gateway.go  session.go  upstream.go     the way to the leader
//	stay.go                              what ends when the server leaves its cluster, or falls behind it
package etcd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/bans"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
)

const (
	// A call is sent again for this long, which covers several elections. etcd gives up after 7 s.
	patience = 5 * time.Second
	// A call that found no leader is sent again after this long. One that was refused for load waits as it was told.
	retrySoon = 20 * time.Millisecond
	// storingCost is that of a byte of a write, which every server copies to its log, its keys, its window and its store.
	storingCost = 16 * time.Nanosecond
)

// A Host is the server that a gateway is in.
type Host interface {
	// Submit passes a call to the server's replica as a session would, once the gateway's share has room. It does not wait for the answer.
	Submit(context.Context, *pb.Call) <-chan *pb.Answer
	// Stored returns the keyspace as this server has it, or nil, and a channel that is closed when it has a later one.
	Stored() (*keyspace.Snapshot, <-chan struct{})
	View() *pb.View
	// Dial prepares a connection to another server, with this one's certificate.
	Dial(address string) (*grpc.ClientConn, error)
	// Heard takes the leader's bans, while the server has no log to learn them from.
	Heard(cluster string, list bans.List)
}

// A Gateway is safe for concurrent use.
type Gateway struct {
	etcd.UnimplementedKVServer
	etcd.UnimplementedLeaseServer
	etcd.UnimplementedWatchServer
	etcd.UnimplementedClusterServer
	etcd.UnimplementedMaintenanceServer
	etcd.UnimplementedAuthServer

	budget   *budget.Budget
	nodes    atomic.Int64 // See markup.
	hearing  hearing
	carrying *rate.Limiter // See maxCarried.
	upstream *upstream
	scheme   string
	own      context.Context // Of its own calls.

	lastStay atomic.Pointer[stay]
	moving   sync.Mutex
}

// Open starts a gateway, whose own calls are charged to that account and end with the context.
func Open(ctx context.Context, host Host, own *callers.Conn, b *budget.Budget, secure bool) *Gateway {
	d := &Gateway{budget: b, carrying: rate.NewLimiter(maxCarried, maxCarried), upstream: newUpstream(host), scheme: "http://"}
	if secure {
		d.scheme = "https://"
	}
	d.own = d.newConnection(own, access{}).calling(ctx)
	d.begin(nil)
	go d.upstream.follow(d.own)
	return d
}

// call has the leader carry out a request, with as much effort as that turns out to need. An error is etcd's.
func (d *Gateway) call(ctx context.Context, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	account, s := connectionOf(ctx).account, d.stay()
	account.Hold(2 * len(req.Txn)) // It is there decoded too.
	defer account.Hold(-2 * len(req.Txn))
	for {
		account.Spend(backpressure.CostOf(callOf(req).Kind()) + time.Duration(len(req.Txn))*storingCost)
		response, err := connectionOf(ctx).withRoom(ctx, req.Effort, func() (*pb.KeyspaceResponse, error) { return d.attempt(ctx, s, req) })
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
func (d *Gateway) attempt(ctx context.Context, s *stay, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	if s.cluster == "" { // A spare, which may stay one for ever. The caller does better to try another server.
		return nil, rpctypes.ErrGRPCNoLeader
	}
	deadline := time.Now().Add(patience)
	if needsLeader(ctx) {
		deadline = time.Now().Add(timing.Promise)
	}
	if !callOf(req).Kind().Is(pb.Write) {
		return d.send(ctx, s, req, deadline, rpctypes.ErrGRPCNoLeader)
	}
	err := s.session.begin(ctx, req, func() (uint64, error) {
		opened, err := d.send(ctx, s, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}, deadline, rpctypes.ErrGRPCNoLeader)
		return opened.GetSession(), err
	})
	if err != nil {
		return nil, err
	}
	response, err := d.send(ctx, s, req, deadline, rpctypes.ErrGRPCTimeout)
	s.session.end(req, response.GetFailure() == pb.KeyspaceResponse_SESSION_GONE)
	return response, err
}

// needsLeader reports whether the caller has asked not to be kept waiting by a server that has none.
func needsLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// send repeats a request until the leader answers it, and returns late after the deadline or the stay.
func (d *Gateway) send(ctx context.Context, s *stay, req *pb.KeyspaceRequest, deadline time.Time, late error) (*pb.KeyspaceResponse, error) {
	asking, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for time.Now().Before(deadline) && d.stay() == s {
		answer, wait := d.upstream.ask(asking, callOf(req)), retrySoon
		if d.stay() != s {
			break
		}
		switch refusal := answer.GetRefusal(); refusal.GetReason() {
		case pb.Reason_REASON_UNSPECIFIED:
			return s.note(answer.GetKeyspace()), nil
		case pb.Reason_OVERLOADED:
			wait = max(wait, refusal.RetryAfter.AsDuration())
		case pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM, pb.Reason_OUTCOME_UNKNOWN:
		default:
			return nil, status.Error(codes.Unavailable, "tenure: "+refusal.Message)
		}
		waiting := &connectionOf(ctx).waiting
		waiting.RLock()
		err := pause(ctx, wait)
		waiting.RUnlock()
		if err != nil {
			return nil, err
		}
	}
	return nil, late
}

func pause(ctx context.Context, d time.Duration) error {
	if !delay.Sleep(ctx, d) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return nil
}

func (d *Gateway) header(revision int64) *etcd.ResponseHeader {
	s := d.lastStay.Load()
	return &etcd.ResponseHeader{ClusterId: s.id, MemberId: d.upstream.host.View().GetServer(), Revision: revision, RaftTerm: s.term.Load()}
}

// latestHeader is for an answer that has read no key. The leader gives those without waiting for its store.
func (d *Gateway) latestHeader() *etcd.ResponseHeader {
	return d.header(d.lastStay.Load().revision.Load())
}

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
