package api

import (
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/process/mailbox"
)

// ask passes a unary call to the replica, and waits for the answer. An error is a refusal.
func (s *server) ask(ctx context.Context, request replica.Request) (*pb.Answer, error) {
	caller, refusal := s.admit(ctx)
	if refusal == nil {
		refusal = authorize(caller, request.Call)
	}
	if refusal != nil {
		return nil, s.refusedAt(connOf(ctx), refusal)
	}
	if refusal := cmp.Or(takeStamp(ctx, request.Call), takeVersion(ctx, request.Call)); refusal != nil {
		return nil, s.refused(refusal)
	}
	request.Unary = true
	request.ForLeader = len(metadata.ValueFromIncomingContext(ctx, pb.AnyServerHeader)) == 0
	if request.Call.Kind().By == pb.ByOperator {
		request.By = name(ctx, caller)
	}
	wake := mailbox.NewBell()
	session := s.sessions.open(connOf(ctx), wake.Ring)
	defer s.sessions.close(session)
	ctx, cancel := context.WithTimeout(ctx, s.host.Status.Load().CallTimeout+timing.LoopGrace)
	defer cancel()
	if refusal := s.submitInTurn(ctx, session, request); refusal != nil {
		return nil, s.refused(refusal)
	}
	s.host.Ring()
	answer := await(ctx, session, wake)
	giveStamp(ctx, answer.Stamp)
	if answer.GetRefusal().GetReason() != pb.Reason_NOT_LEADER && isOperatorAction(request.Call) {
		s.Log.Info("operator action", "by", request.By, "call", protojson.MarshalOptions{}.Format(request.Call), "refusal", answer.GetRefusal().GetMessage())
	}
	if refusal := answer.GetRefusal(); refusal != nil {
		return nil, refusal
	}
	return answer, nil
}

// maxShareWait is how long a unary call waits for room. It is less than timing.LoopGrace, so the call still has all of its timing.CallTimeout.
const maxShareWait = timing.LoopGrace * 3 / 4

// submitInTurn lets a unary call wait a little for room in its caller's share. A session's calls are held back by its credit, but a unary call has
// none.
func (s *server) submitInTurn(ctx context.Context, from *session, r replica.Request) (refusal *pb.Refusal) {
	kind, conn := r.Call.Kind(), from.tab.Conn()
	size := r.Call.SizeVT() + kind.Weight<<10
	conn.Hold(size)
	defer conn.Hold(-size)
	ctx, cancel := context.WithTimeout(ctx, maxShareWait)
	defer cancel()
	conn.WhenBelow(ctx, kind.Class, policy.Share(kind.Class), func() {
		r.Arrived = s.host.Now()
		refusal = s.submit(from, r)
	})
	return refusal
}

func await(ctx context.Context, session *session, wake <-chan struct{}) *pb.Answer {
	for d := (&pb.Delivery{}); ; {
		select {
		case <-wake:
			session.take(d)
			if len(d.Answers) > 0 {
				return d.Answers[0]
			}
		case <-ctx.Done():
			return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the server did not get to an answer in time").After(policy.RetryHint()).Answer()
		}
	}
}

// isOperatorAction reports whether a call is logged as an operator's change. It leaves out the pages of deleted keys that follow a retirement, and the
// calls that another server passes on from its etcd gateway.
func isOperatorAction(c *pb.Call) bool {
	kind := c.Kind()
	passedOn := c.GetKeyspace() != nil && c.GetKeyspace().Op != pb.KeyspaceRequest_OPEN_PREFIX
	return kind.By == pb.ByOperator && !kind.Is(pb.ReadOnly) && c.GetRetire().Erased() == 0 && !passedOn
}

// unary makes a call, and picks its response out of the answer.
func unary[T any](ctx context.Context, s *server, call *pb.Call, response func(*pb.Answer) *T) (*T, error) {
	answer, err := s.ask(ctx, replica.Request{Call: call})
	if err != nil {
		return nil, err
	}
	if r := response(answer); r != nil {
		return r, nil
	}
	return new(T), nil
}

// empty is given to unary for a call whose response has no fields.
func empty[T any](*pb.Answer) *T { return nil }

type nodeService struct {
	pb.UnimplementedNodeServiceServer
	*server
}

func (s nodeService) Register(ctx context.Context, r *pb.RegisterRequest) (*pb.RegisterResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Register{Register: r}}, (*pb.Answer).GetRegister)
}

func (s nodeService) Deregister(ctx context.Context, r *pb.DeregisterRequest) (*pb.DeregisterResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Deregister{Deregister: r}}, empty[pb.DeregisterResponse])
}

func (s nodeService) Heartbeat(ctx context.Context, r *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: r}}, (*pb.Answer).GetHeartbeat)
}

func (s nodeService) Stand(ctx context.Context, r *pb.StandRequest) (*pb.StandResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Stand{Stand: r}}, empty[pb.StandResponse])
}

func (s nodeService) Bid(ctx context.Context, r *pb.BidRequest) (*pb.BidResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Bid{Bid: r}}, empty[pb.BidResponse])
}

func (s nodeService) List(ctx context.Context, r *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	return listed(ctx, s.server, &pb.Call{Request: &pb.Call_ListNodes{ListNodes: r}}, (*pb.Answer).GetListNodes)
}

func (s nodeService) Drain(ctx context.Context, r *pb.DrainRequest) (*pb.DrainResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Drain{Drain: r}}, (*pb.Answer).GetDrain)
}

type leaseService struct {
	pb.UnimplementedLeaseServiceServer
	*server
}

func (s leaseService) Acquire(ctx context.Context, r *pb.AcquireRequest) (*pb.AcquireResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Acquire{Acquire: r}}, (*pb.Answer).GetAcquire)
}

func (s leaseService) Accept(ctx context.Context, r *pb.AcceptRequest) (*pb.AcceptResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Accept{Accept: r}}, (*pb.Answer).GetAccept)
}

func (s leaseService) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Renew{Renew: r}}, (*pb.Answer).GetRenew)
}

func (s leaseService) Release(ctx context.Context, r *pb.ReleaseRequest) (*pb.ReleaseResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Release{Release: r}}, empty[pb.ReleaseResponse])
}

func (s leaseService) Get(ctx context.Context, r *pb.GetLeaseRequest) (*pb.Lease, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_GetLease{GetLease: r}}, (*pb.Answer).GetLease)
}

func (s leaseService) Check(ctx context.Context, r *pb.CheckRequest) (*pb.CheckResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Check{Check: r}}, empty[pb.CheckResponse])
}

func (s leaseService) List(ctx context.Context, r *pb.ListLeasesRequest) (*pb.ListLeasesResponse, error) {
	return listed(ctx, s.server, &pb.Call{Request: &pb.Call_ListLeases{ListLeases: r}}, (*pb.Answer).GetListLeases)
}

func (s leaseService) Move(ctx context.Context, r *pb.MoveRequest) (*pb.MoveResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Move{Move: r}}, empty[pb.MoveResponse])
}

func (s leaseService) Revoke(ctx context.Context, r *pb.RevokeRequest) (*pb.RevokeResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Revoke{Revoke: r}}, empty[pb.RevokeResponse])
}

type metaService struct {
	pb.UnimplementedMetaServiceServer
	*server
}

func (s metaService) Put(ctx context.Context, r *pb.PutRequest) (*pb.WriteResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Put{Put: r}}, (*pb.Answer).GetWrite)
}

func (s metaService) Delete(ctx context.Context, r *pb.DeleteRequest) (*pb.WriteResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Delete{Delete: r}}, (*pb.Answer).GetWrite)
}

func (s metaService) Get(ctx context.Context, r *pb.GetMetaRequest) (*pb.GetMetaResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_GetMeta{GetMeta: r}}, (*pb.Answer).GetGetMeta)
}

func (s metaService) List(ctx context.Context, r *pb.ListMetaRequest) (*pb.ListMetaResponse, error) {
	return listed(ctx, s.server, &pb.Call{Request: &pb.Call_ListMeta{ListMeta: r}}, (*pb.Answer).GetListMeta)
}
