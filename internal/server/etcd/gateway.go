// Package etcd serves the part of etcd's v3 API that coordination uses, over gRPC and as etcd's JSON gateway does.
//
// This package decides nothing about keys or leases. It checks a call, turns it into a pb.KeyspaceRequest, and gets that to the leader, whose package
// core/keyspace decides. A server that has no state, such as one that is retired, still serves, by passing calls on to another.
//
//	port.go  json.go  services.go           how calls come in
//	connection.go  answers.go  hearing.go   how fast, and what that means for leases
//	check.go  access.go                     what is refused at once
//	kv.go  lease.go  cluster.go             the calls, and raise.go for an import
//	watch.go  feed.go                       watchers, and the one stream of events that they share
//	gateway.go  session.go  upstream.go     the way to the leader
//	stay.go                                 what ends when the server leaves its cluster, or falls behind it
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
	// storingCost is the cost of one byte of a write, which every server copies to its log, its keys, its window and its store.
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
	own      context.Context // The context of the gateway's own calls.

	lastStay atomic.Pointer[stay]
	moving   sync.Mutex
}

// Open starts a gateway, whose own calls are charged to that account and end with the context.
func Open(ctx context.Context, host Host, own *callers.Conn, b *budget.Budget, secure bool) *Gateway {
	g := &Gateway{budget: b, carrying: rate.NewLimiter(maxCarried, maxCarried), upstream: newUpstream(host), scheme: "http://"}
	if secure {
		g.scheme = "https://"
	}
	g.own = g.newConnection(own, access{}).calling(ctx)
	g.begin(nil)
	go g.upstream.follow(g.own)
	return g
}

// call has the leader carry out a request, with as much effort as that turns out to need. An error is etcd's.
func (g *Gateway) call(ctx context.Context, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	account, s := connectionOf(ctx).account, g.stay()
	account.Hold(2 * len(req.Txn)) // The transaction is in memory twice: encoded and decoded.
	defer account.Hold(-2 * len(req.Txn))
	for {
		account.Spend(backpressure.CostOf(callOf(req).Kind()) + time.Duration(len(req.Txn))*storingCost)
		response, err := connectionOf(ctx).withRoom(ctx, req.Effort, func() (*pb.KeyspaceResponse, error) { return g.attempt(ctx, s, req) })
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

// copyOf copies a request so that it can be changed. The replica may still be reading the original.
func copyOf(r *pb.KeyspaceRequest) *pb.KeyspaceRequest {
	return &pb.KeyspaceRequest{Op: r.Op, Effort: r.Effort, Txn: r.Txn, Lease: r.Lease, Ttl: r.Ttl, FromRevision: r.FromRevision, Scope: r.Scope}
}

func callOf(req *pb.KeyspaceRequest) *pb.Call {
	return &pb.Call{Request: &pb.Call_Keyspace{Keyspace: req}}
}

// attempt sends a request once at one effort, with repeats until the leader answers. A write is numbered in the gateway's session, so that it takes
// effect once however often it is sent.
func (g *Gateway) attempt(ctx context.Context, s *stay, req *pb.KeyspaceRequest) (*pb.KeyspaceResponse, error) {
	if s.cluster == "" { // The server is a spare, and may stay one for ever. The caller does better to try another.
		return nil, rpctypes.ErrGRPCNoLeader
	}
	deadline := time.Now().Add(patience)
	if needsLeader(ctx) {
		deadline = time.Now().Add(timing.Promise)
	}
	if !callOf(req).Kind().Is(pb.Write) {
		return g.send(ctx, s, req, deadline, rpctypes.ErrGRPCNoLeader)
	}
	err := s.session.begin(ctx, req, func() (uint64, error) {
		opened, err := g.send(ctx, s, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}, deadline, rpctypes.ErrGRPCNoLeader)
		return opened.GetSession(), err
	})
	if err != nil {
		return nil, err
	}
	response, err := g.send(ctx, s, req, deadline, rpctypes.ErrGRPCTimeout)
	s.session.end(req, response.GetFailure() == pb.KeyspaceResponse_SESSION_GONE)
	return response, err
}

// needsLeader reports whether the caller has asked not to be kept waiting by a server that has none.
func needsLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}

// send repeats a request until the leader answers it. It returns the error late once the deadline has passed or the stay has ended.
func (g *Gateway) send(ctx context.Context, s *stay, req *pb.KeyspaceRequest, deadline time.Time, late error) (*pb.KeyspaceResponse, error) {
	asking, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for time.Now().Before(deadline) && g.stay() == s {
		answer, wait := g.upstream.ask(asking, callOf(req)), retrySoon
		if g.stay() != s {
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

func (g *Gateway) header(revision int64) *etcd.ResponseHeader {
	s := g.lastStay.Load()
	return &etcd.ResponseHeader{ClusterId: s.id, MemberId: g.upstream.host.View().GetServer(), Revision: revision, RaftTerm: s.term.Load()}
}

// latestHeader is for an answer that has read no key. The leader gives such answers without waiting for its store.
func (g *Gateway) latestHeader() *etcd.ResponseHeader {
	return g.header(g.lastStay.Load().revision.Load())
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
		return rpctypes.ErrGRPCTimeout // To etcd's callers this error means that the write may have taken effect.
	}
	return status.Errorf(codes.Internal, "tenure: the leader answered %v", f)
}
