// Package operator does what takes an operator more than one call: founding a cluster, working out a
// reshape from a shorthand, and seeing a reshape through.
//
// Nothing that matters is kept here. A founding lives on the founders' disks and a reshape in the log,
// so each of these may be interrupted at any point and begun again.
package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/lookup"
	"tenure/internal/process/delay"
)

// ErrGaveUp is part of the error of a call that outlasted the operator's patience.
var ErrGaveUp = errors.New("gave up")

// An Operator calls a cluster's leader, wherever that is. It is safe for concurrent use.
type Operator struct {
	// Each call through these is retried for as long as the operator's patience lasts.
	Cluster pb.ClusterServiceClient
	Leases  pb.LeaseServiceClient
	Nodes   pb.NodeServiceClient
	Meta    pb.MetaServiceClient
	// Conn is for streams, and for calls to one particular server.
	Conn *client.Conn

	addresses []string
	discovery client.Source // It may be nil.
	patience  time.Duration
	// heardOf has the servers in the latest answer. They are the way back to a cluster whose every
	// known server has been replaced and switched off.
	heardOf atomic.Pointer[[]string]
}

// Dial returns an Operator, which connects when it is first used.
func Dial(cluster client.Cluster, patience time.Duration) (*Operator, error) {
	o := &Operator{addresses: cluster.Servers, discovery: cluster.Discovery, patience: patience}
	o.heardOf.Store(&cluster.Servers)
	sources := []client.Source{client.SourceFunc(func(context.Context) ([]string, error) { return *o.heardOf.Load(), nil })}
	if cluster.Discovery != nil {
		sources = append(sources, cluster.Discovery)
	}
	cluster.Discovery = client.Sources(sources...)
	var err error
	if o.Conn, err = client.Dial(cluster); err != nil {
		return nil, err
	}
	c := patientConn{o.Conn, o}
	o.Cluster = pb.NewClusterServiceClient(c)
	o.Leases = pb.NewLeaseServiceClient(c)
	o.Nodes = pb.NewNodeServiceClient(c)
	o.Meta = pb.NewMetaServiceClient(c)
	return o, nil
}

// Close ends every call and connection.
func (o *Operator) Close() error { return o.Conn.Close() }

// A patientConn gives each call a deadline, and notes the servers that the answers name.
type patientConn struct {
	*client.Conn
	operator *Operator
}

func (c patientConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	ctx, cancel := c.operator.withPatience(ctx)
	defer cancel()
	if err := c.Conn.Invoke(ctx, method, request, reply, options...); err != nil {
		return err
	}
	switch r := reply.(type) {
	case *pb.StatusResponse:
		c.operator.heardOf.Store(new(Addresses(r.Servers)))
	case *pb.ReshapeResponse:
		c.operator.heardOf.Store(new(Addresses(slices.Concat(r.Change.GetFrom(), r.Change.GetTo()))))
	}
	return nil
}

func (o *Operator) withPatience(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, o.patience, fmt.Errorf("%w after %v", ErrGaveUp, o.patience))
}

// A Finding is what the server at an address says of itself, or why it says nothing.
type Finding struct {
	Address string
	*pb.Description
	Err error
}

// Survey asks the servers at the operator's addresses, or else at those that it discovers, and then any more that those know of.
func (o *Operator) Survey(ctx context.Context, within time.Duration) []Finding {
	addresses := o.addresses
	if len(addresses) == 0 && o.discovery != nil {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		addresses, _ = o.discovery.Addresses(ctx) // A call's error says why there are none.
	}
	found := o.describeEach(ctx, addresses, within)
	var more []string
	for _, f := range found {
		for _, s := range f.GetConfiguration().GetServers() {
			asked := func(f Finding) bool { return f.Address == s.Address || f.GetServer().GetId() == s.Id }
			if !slices.ContainsFunc(found, asked) && !slices.Contains(more, s.Address) {
				more = append(more, s.Address)
			}
		}
	}
	ours := Clusters(found)
	for _, f := range o.describe(ctx, more, within) {
		if id := f.GetConfiguration().GetClusterId(); id != "" && !slices.Contains(ours, id) {
			f = Finding{Address: f.Address, Err: pb.Refuse(pb.Reason_WRONG_CLUSTER, "the address has gone to cluster %s", id)}
		}
		found = append(found, f)
	}
	return found
}

// describeEach takes a name with several addresses for as many servers, unless a configuration lists it.
func (o *Operator) describeEach(ctx context.Context, addresses []string, within time.Duration) (found []Finding) {
	first := o.describe(ctx, addresses, within)
	var listed, behind []string
	for _, f := range first {
		listed = append(append(listed, f.GetServer().GetAddress()), Addresses(f.GetConfiguration().GetServers())...)
	}
	for _, f := range first {
		if several, _ := lookup.System.Last(f.Address); len(several) > 1 && !slices.Contains(listed, f.Address) {
			behind = append(behind, several...)
		} else {
			found = append(found, f)
		}
	}
	for _, f := range o.describe(ctx, behind, within) {
		same := func(g Finding) bool {
			return g.Address == f.Address || f.Err == nil && g.Err == nil && proto.Equal(f.Server, g.Server)
		}
		if !slices.ContainsFunc(found, same) {
			found = append(found, f)
		}
	}
	return found
}

// Clusters returns the id of each cluster that was found.
func Clusters(found []Finding) (ids []string) {
	for _, f := range found {
		if id := f.GetConfiguration().GetClusterId(); id != "" && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// SurveyLive asks the servers that the leader has heard from.
func (o *Operator) SurveyLive(ctx context.Context, status *pb.StatusResponse, within time.Duration) []Finding {
	live := slices.DeleteFunc(slices.Clone(status.Servers), func(s *pb.Server) bool {
		return !slices.ContainsFunc(status.Progress, func(p *pb.Progress) bool { return p.Id == s.Id && p.Live })
	})
	return o.describe(ctx, Addresses(live), within)
}

// AcceptRisk has one server stop waiting for others to confirm its disk.
func (o *Operator) AcceptRisk(ctx context.Context, f Finding) error {
	ctx = metadata.AppendToOutgoingContext(ctx, pb.ClusterHeader, f.GetConfiguration().GetClusterId())
	_, err := callAt(ctx, o, f.Address, pb.ClusterServiceClient.AcceptRisk, &pb.AcceptRiskRequest{})
	return err
}

// describe asks side by side, and waits for servers that are still starting.
func (o *Operator) describe(ctx context.Context, addresses []string, within time.Duration) []Finding {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	found := make([]Finding, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			d, err := callAt(ctx, o, address, pb.ClusterServiceClient.Describe, &pb.DescribeRequest{})
			found[i] = Finding{address, d, err}
		})
	}
	asking.Wait()
	return found
}

// callAt makes a call that one server answers for itself. It must be safe to repeat, as it is while that server's disk is slow.
func callAt[Request, Response any](ctx context.Context, o *Operator, address string,
	method func(pb.ClusterServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (*Response, error) {
	ctx, cancel := o.withPatience(ctx)
	defer cancel()
	for {
		server, err := o.Conn.Server(address)
		if err != nil {
			return nil, err
		}
		response, err := method(pb.NewClusterServiceClient(server), ctx, request, grpc.WaitForReady(true))
		if status.Code(err) == codes.Canceled && Pause(ctx, PollEvery) == nil { // The Conn has dropped the connection, for another call's failure.
			continue
		}
		refusal := pb.RefusalOf(err)
		if refusal == nil {
			return response, err
		}
		if refusal.Reason != pb.Reason_OUTCOME_UNKNOWN || Pause(ctx, refusal.RetryAfter.AsDuration()) != nil {
			return nil, refusal
		}
	}
}

// Addresses returns each address of the servers once. Two share one while the first is being repaired.
func Addresses(servers []*pb.Server) []string {
	addresses := make([]string, len(servers))
	for i, s := range servers {
		addresses[i] = s.Address
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// Pause waits between two looks at something that is expected to change, unless ctx ends first.
func Pause(ctx context.Context, d time.Duration) error {
	if !delay.Sleep(ctx, d) {
		return context.Cause(ctx)
	}
	return nil
}
