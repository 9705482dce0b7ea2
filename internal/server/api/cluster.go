package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/network/lookup"
	"tenure/internal/server/watch"
)

// sightingTimeout is how long a server that is named in a reshape has to answer. It allows three round trips, and is half of the 2 s promise.
const sightingTimeout = time.Second

// lookUpTimeout allows for one dead name server, and leaves time for a sighting.
const lookUpTimeout = 300 * time.Millisecond

type clusterService struct {
	pb.UnimplementedClusterServiceServer
	*server
}

func (s clusterService) Status(ctx context.Context, r *pb.StatusRequest) (*pb.StatusResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Status{Status: r}}, (*pb.Answer).GetStatus)
}

func (s clusterService) History(ctx context.Context, r *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_History{History: r}}, (*pb.Answer).GetHistory)
}

func (s clusterService) Cancel(ctx context.Context, r *pb.CancelRequest) (*pb.CancelResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Cancel{Cancel: r}}, (*pb.Answer).GetCancel)
}

func (s clusterService) Transfer(ctx context.Context, r *pb.TransferRequest) (*pb.TransferResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Transfer{Transfer: r}}, (*pb.Answer).GetTransfer)
}

func (s clusterService) AcceptLoss(ctx context.Context, r *pb.AcceptLossRequest) (*pb.AcceptLossResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_AcceptLoss{AcceptLoss: r}}, (*pb.Answer).GetAcceptLoss)
}

func (s clusterService) Reshape(ctx context.Context, r *pb.ReshapeRequest) (*pb.ReshapeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CallTimeout+timing.LoopGrace)
	defer cancel()
	if _, err := s.require(ctx, certs.Caller.MayOperate); err != nil {
		return nil, err
	}
	call := &pb.Call{Request: &pb.Call_Reshape{Reshape: r}}
	if refusal := call.Validate(); refusal != nil {
		return nil, refusal
	}
	// Only a leader has any use for sightings, so let any other server redirect first.
	cluster, err := s.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	sightings := make([]membership.Sighting, len(r.Voters))
	unfit := make([]error, len(r.Voters))
	var looking sync.WaitGroup
	for i, address := range r.Voters {
		looking.Go(func() {
			if unfit[i] = s.lookUpNewcomer(ctx, address, cluster.Servers); unfit[i] != nil {
				return
			}
			sightings[i] = s.sight(ctx, address)
			unfit[i] = s.vet(ctx, sightings[i], &pb.Configuration{Servers: cluster.Servers})
		})
	}
	looking.Wait()
	// A server of another cluster explains any other oddity, and the plan refuses it.
	foreign := func(seen membership.Sighting) bool {
		theirs := seen.Found.GetConfiguration().GetClusterId()
		return theirs != "" && theirs != s.host.Description().Configuration.GetClusterId() && seen.Found.Stage != pb.Description_SPARE
	}
	if err := cmp.Or(unfit...); err != nil && !slices.ContainsFunc(sightings, foreign) {
		return nil, err
	}
	answer, err := s.ask(ctx, replica.Request{Call: call, Sightings: sightings})
	// The plan uses the recorded zones, so the status must warn of any server that now runs with another.
	if response := answer.GetReshape(); response != nil {
		response.Warnings = append(response.Warnings, cluster.Warnings...)
	}
	return answer.GetReshape(), err
}

// lookUpNewcomer resolves a newcomer's name before it is dialled. A slow name server would otherwise be taken for a dead newcomer, or the newcomer be
// sought at an address that its name no longer has. A look-up that times out goes on, so its answer is ready for a retry.
func (s *server) lookUpNewcomer(ctx context.Context, address string, members []*pb.Server) error {
	if s.Network != nil || slices.ContainsFunc(members, func(member *pb.Server) bool { return member.Address == address }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	switch _, err := lookup.System.Resolve(ctx, address); {
	case errors.Is(err, lookup.ErrPending):
		return pb.Refuse(pb.Reason_OVERLOADED, "%v", err).After(policy.RetryHint())
	case err != nil:
		return pb.Refuse(pb.Reason_INVALID, "no server answers at %s (%v); give an address that the servers can look up", address, err)
	}
	return nil
}

// vet refuses a server that answers, but could not serve at the address that the configuration has or would have for it. Nodes are sent to that
// address. Raft uses another port, so nothing else would find out that it is wrong.
func (s *server) vet(ctx context.Context, seen membership.Sighting, config *pb.Configuration) error {
	found := seen.Found.GetServer()
	if found == nil {
		return nil
	}
	member := config.Server(found.Id)
	recorded := cmp.Or(member, found.ReachedAt(seen.Address)).Address
	if err := s.lookUpNewcomer(ctx, recorded, config.Servers); pb.RefusalOf(err).GetReason() == pb.Reason_OVERLOADED {
		return err
	}
	switch {
	case recorded == seen.Address, s.sight(ctx, recorded).Found.GetServer().GetId() == found.Id:
		// A build that is too old is refused by the reshape's plan, with a better message.
		if member != nil || !seen.Found.Build.Knows(wire.ServedAt(config.VersionInForce())) {
			return nil
		}
		newcomer := found.ReachedAt(seen.Address)
		return cmp.Or(s.vetHTTP(ctx, newcomer), s.vetRaft(ctx, newcomer))
	case member != nil:
		return pb.Refuse(pb.Reason_INVALID, "%s answers at %s, but is a member at %s; to change its address, start it on an empty directory under another name",
			found.Name, seen.Address, recorded)
	}
	return pb.Refuse(pb.Reason_INVALID, "%s answers at %s, but not at %s, where it would send nodes; correct its --advertise", found.Name, seen.Address, recorded)
}

// vetHTTP refuses a newcomer that does not listen where JSON callers would be sent while it led.
func (s *server) vetHTTP(ctx context.Context, newcomer *pb.Server) error {
	if err := s.lookUpNewcomer(ctx, newcomer.HttpAddress, nil); err != nil {
		return err
	}
	if err := s.knock(ctx, newcomer.HttpAddress); err != nil {
		return membership.RefuseHTTPAddress(newcomer, err)
	}
	return nil
}

// vetRaft refuses a newcomer whose Raft port refuses connections, since it could never catch up. Silence is not refused, because a cut network may
// heal. The cluster's status then names the server.
func (s *server) vetRaft(ctx context.Context, newcomer *pb.Server) error {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	if err := s.knock(ctx, newcomer.RaftAddress); errors.Is(err, syscall.ECONNREFUSED) {
		return pb.Refuse(pb.Reason_INVALID, "%s does not answer at %s, where the other servers would reach it (%v); open that port, or correct its --raft-advertise",
			newcomer.Name, newcomer.RaftAddress, err)
	}
	return nil
}

// knock fails unless something takes connections at an address.
func (s *server) knock(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, sightingTimeout)
	defer cancel()
	conn, err := s.dial(ctx, address)
	if err != nil {
		return err
	}
	_ = conn.Close()
	return nil
}

// sight asks whatever is at an address to describe itself.
func (s *server) sight(ctx context.Context, address string, options ...grpc.CallOption) membership.Sighting {
	ctx, cancel := context.WithTimeout(ctx, sightingTimeout)
	defer cancel()
	transport := insecure.NewCredentials()
	if s.Certs != nil {
		transport = credentials.NewTLS(s.Certs.ClientConfig())
	}
	seen := membership.Sighting{Address: address}
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transport), grpc.WithContextDialer(s.dial))
	if err == nil {
		defer conn.Close()
		seen.Found, err = pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{}, options...)
	}
	seen.Trouble = status.Convert(err).Message()
	return seen
}

// dial connects from the address that the server listens on, as its links do.
func (s *server) dial(ctx context.Context, address string) (net.Conn, error) {
	if s.Network != nil {
		return s.Network.Dial(ctx, address)
	}
	return lookup.System.DialFrom(s.listening)(ctx, address)
}

func (s clusterService) Describe(ctx context.Context, r *pb.DescribeRequest) (*pb.Description, error) {
	if _, err := s.require(ctx, certs.Caller.MayRead); err != nil {
		return nil, err
	}
	d := s.host.Description()
	d.ClockUs = watch.Clock()
	if r.History {
		d.History = s.host.Status.Load().Description.History
	}
	return d, nil
}

// vetFounders checks that the other founders' Raft ports can be reached. It leaves this server out, since a server behind NAT may be unable to reach
// its own address.
func (s *server) vetFounders(ctx context.Context, first *pb.Configuration) error {
	if _, err := s.require(ctx, certs.Caller.MayOperate); err != nil {
		return err
	}
	var vetting errgroup.Group
	vetting.SetLimit(pb.MaxVoters)
	for _, founder := range first.GetServers() {
		if founder.Id != s.host.Description().Server.Id {
			vetting.Go(func() error { return s.vetRaft(ctx, founder) })
		}
	}
	return vetting.Wait()
}

func (s clusterService) AcceptRisk(ctx context.Context, _ *pb.AcceptRiskRequest) (*pb.AcceptRiskResponse, error) {
	return &pb.AcceptRiskResponse{}, s.takeStep(ctx, "accept-risk", s.host.AcceptRisk)
}

func (s clusterService) Reserve(ctx context.Context, r *pb.ReserveRequest) (*pb.ReserveResponse, error) {
	if r.DryRun {
		return &pb.ReserveResponse{}, s.vetFounders(ctx, r.Configuration)
	}
	return &pb.ReserveResponse{}, s.takeStep(ctx, "reserve", func() error { return s.host.Reserve(r.Configuration) })
}

func (s clusterService) Found(ctx context.Context, r *pb.FoundRequest) (*pb.FoundResponse, error) {
	return &pb.FoundResponse{}, s.takeStep(ctx, "found", func() error { return s.host.Found(r.ClusterId) })
}

// takeStep does what an operator asks of this server alone, and not of the cluster. It checks the caller's right, and logs the step first.
func (s *server) takeStep(ctx context.Context, name string, step func() error) error {
	who, err := s.require(ctx, certs.Caller.MayOperate)
	if err != nil {
		return err
	}
	s.Log.Info("operator action", "by", who, "call", name)
	return step()
}
