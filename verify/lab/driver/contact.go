package driver

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	pb "tenure/api/tenure/v1"
	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// A server that is starting is to be seen as soon as it listens.
var eagerly = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 5 * time.Millisecond, Multiplier: 1.2, MaxDelay: 200 * time.Millisecond},
	MinConnectTimeout: 2 * time.Second,
}

// A machine that loses power closes nothing, and TCP would back off for many seconds before it found the
// next process there. gRPC also gives this timeout to the kernel, as the longest that data may go
// unacknowledged. A paused server's kernel still acknowledges, so it keeps its connection.
var untilUnacknowledged = keepalive.ClientParameters{Time: time.Hour, Timeout: 3 * time.Second}

// A contact makes plain gRPC calls, without the client package's redirects and retries.
type contact struct {
	conn      *grpc.ClientConn
	line      *line
	districts []int32
	cluster   pb.ClusterServiceClient
	// reported is the number of the last configuration that Describe returned, and heard that of the
	// newest that the server has heard of.
	reported, heard uint64
}

func (t *tenure) Dial(address string) (system.Contact, error) {
	config, err := t.operatorTLS()
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	l := new(line)
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithContextDialer(l.dial),
		grpc.WithConnectParams(eagerly), grpc.WithKeepaliveParams(untilUnacknowledged), grpc.WithDisableRetry(), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	return &contact{conn: conn, line: l, districts: t.Districts, cluster: pb.NewClusterServiceClient(conn)}, nil
}

func (c *contact) Close() { c.conn.Close() }

func (c *contact) Describe(ctx context.Context) (system.Description, error) {
	withHistory := c.reported == 0 || c.reported < c.heard
	d, err := c.cluster.Describe(ctx, &pb.DescribeRequest{History: withHistory})
	if err != nil {
		return system.Description{}, err
	}
	if c.heard = d.Configuration.GetNumber(); !withHistory && c.reported < c.heard {
		return c.Describe(ctx)
	}
	out := system.Description{
		Status: history.Status{
			Leader: d.Leader, Term: d.Term, Commit: d.CommitIndex, Applied: d.AppliedIndex,
			Voter: d.Stage == pb.Description_MEMBER && d.Server.GetRole() == pb.Voter,
		},
		Fetching: d.Download.GetBytes() > 0,
		Members:  map[string]string{},
	}
	for _, s := range d.Configuration.GetServers() {
		out.Members[s.Name] = s.Address
	}
	for _, config := range d.History {
		if config.Number > c.reported {
			c.reported, out.Configurations = config.Number, append(out.Configurations, byName(config))
		}
	}
	return out, nil
}

func byName(config *pb.Configuration) history.Configuration {
	out := history.Configuration{Number: config.Number}
	for _, s := range config.Servers {
		if s.Role != pb.Voter {
			out.Learners = append(out.Learners, s.Name)
			continue
		}
		if !config.Joint || !s.Leaving {
			out.Voters = append(out.Voters, s.Name)
		}
		if config.Joint && !s.Joining {
			out.Outgoing = append(out.Outgoing, s.Name)
		}
	}
	return out
}

func (c *contact) Probe(ctx context.Context, op *history.Op) {
	if c.conn.GetState() != connectivity.Ready {
		op.Outcome = history.Unreachable
		return
	}
	defer time.AfterFunc(knockAfter, c.line.knock).Stop()
	answer, err := pb.NewMetaServiceClient(c.conn).Get(ctx, getRequest(c.districts, op))
	switch refusal := pb.RefusalOf(err); {
	case err == nil:
		op.Outcome, op.Value = history.OK, identify(answer.Value)
	case refusal.GetReason() == pb.Reason_NOT_FOUND:
		op.Outcome, op.Value = history.OK, history.Absent
	case refusal.GetLeader() != "" || refusal.GetRetryAfter() != nil:
		op.Outcome = history.Refused
	case ctx.Err() == nil:
		op.Outcome = history.Failed
	}
}

func getRequest(districts []int32, op *history.Op) *pb.GetMetaRequest {
	return &pb.GetMetaRequest{Shard: shardName(districts, op.Shard), Key: name(keyPrefix, op.Key)}
}

func (c *contact) Reshape(ctx context.Context, voters []system.Server) (system.Change, error) {
	answer, err := c.cluster.Reshape(ctx, &pb.ReshapeRequest{Voters: addresses(voters)})
	return system.Change(answer.GetChange().GetId()), considered(err)
}

func (c *contact) Outcome(ctx context.Context, change system.Change) (history.Stage, error) {
	answer, err := c.cluster.History(ctx, &pb.HistoryRequest{})
	if err != nil {
		return "", err
	}
	for _, known := range answer.Changes {
		if known.Id == uint64(change) {
			return map[pb.Change_Phase]history.Stage{pb.Change_DONE: history.Done, pb.Change_CANCELLED: history.Cancelled}[known.Phase], nil
		}
	}
	return "", fmt.Errorf("the cluster does not know change %d", change)
}

func (c *contact) Cancel(ctx context.Context, change system.Change) error {
	_, err := c.cluster.Cancel(ctx, &pb.CancelRequest{Change: uint64(change)})
	return considered(err)
}

func (c *contact) Transfer(ctx context.Context, to string) error {
	_, err := c.cluster.Transfer(ctx, &pb.TransferRequest{Name: to})
	return err
}

func (c *contact) Rebalance(ctx context.Context, movesPerS int) error {
	_, err := pb.NewLeaseServiceClient(c.conn).Rebalance(ctx, &pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, Rate: uint32(movesPerS)})
	return err
}

func (c *contact) Rebalanced(ctx context.Context) (bool, error) {
	status, err := c.cluster.Status(ctx, &pb.StatusRequest{})
	return status.GetRebalancing().GetOnce() == nil, err
}

func (c *contact) Drain(ctx context.Context, node int32) (left int, err error) {
	answer, err := pb.NewNodeServiceClient(c.conn).Drain(ctx, &pb.DrainRequest{Node: name(nodePrefix, node)})
	return int(answer.GetLeases() - answer.GetStranded()), err
}

// considered marks a refusal that is about the request, and not about the server.
func considered(err error) error {
	if refusal := pb.RefusalOf(err); refusal != nil && !refusal.Reason.Transient() {
		return &system.Refused{Reason: refusal.Error()}
	}
	return err
}
