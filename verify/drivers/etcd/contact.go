package main

import (
	"context"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// A contact is the lab's own connection to one server.
type contact struct {
	*cluster
	address netip.AddrPort
	conn    *grpc.ClientConn

	reporting sync.Mutex
	reported  history.Configuration
}

func (c *cluster) Dial(address string) (system.Contact, error) {
	a, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return &contact{cluster: c, address: a, conn: dial(address, netip.Addr{})}, nil
}

func (c *contact) Close() { c.conn.Close() }

func status(ctx context.Context, conn *grpc.ClientConn) (*pb.StatusResponse, error) {
	return pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
}

func (c *contact) Describe(ctx context.Context) (d system.Description, err error) {
	if askSpare(ctx, http.MethodGet, c.address, nil) == nil {
		return d, nil
	}
	s, err := status(ctx, c.conn)
	if err != nil {
		return d, err
	}
	d.Term, d.Commit, d.Applied, d.Voter = s.RaftTerm, s.RaftIndex, s.RaftAppliedIndex, !s.IsLearner
	d.Fetching = s.IsLearner
	// etcd does not number its configurations, so only the leader's can be put in order.
	if s.Leader == s.Header.MemberId {
		if members, err := c.members(ctx, false); err == nil {
			d.Configurations, d.Members = c.ifNew(members), addresses(members)
		}
	}
	d.Leader = c.name(s.Leader)
	return d, nil
}

func addresses(members []*pb.Member) map[string]string {
	byName := map[string]string{}
	for _, m := range members {
		for _, u := range m.ClientURLs {
			byName[m.Name] = strings.TrimPrefix(u, "http://")
		}
	}
	return byName
}

func (c *cluster) name(id uint64) string {
	name, _ := c.names.Load(id)
	s, _ := name.(string)
	return s
}

func (c *contact) members(ctx context.Context, linearizable bool) ([]*pb.Member, error) {
	list, err := pb.NewClusterClient(c.conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: linearizable})
	for _, m := range list.GetMembers() {
		if m.Name != "" {
			c.names.Store(m.ID, m.Name)
		}
	}
	return list.GetMembers(), err
}

func (c *contact) ifNew(members []*pb.Member) []history.Configuration {
	var now history.Configuration
	for _, m := range members {
		if m.IsLearner {
			now.Learners = append(now.Learners, c.name(m.ID))
		} else {
			now.Voters = append(now.Voters, c.name(m.ID))
		}
	}
	slices.Sort(now.Voters)
	c.reporting.Lock()
	defer c.reporting.Unlock()
	if reflect.DeepEqual(now, c.reported) {
		return nil
	}
	c.reported = now
	return []history.Configuration{now}
}

// Probe takes any error that etcd itself names for a refusal with a hint, since its clients retry them.
func (c *contact) Probe(ctx context.Context, op *history.Op) {
	var reached peer.Peer
	got, err := pb.NewKVClient(c.conn).Range(needLeader(ctx), &pb.RangeRequest{Key: metaKey(op.Shard, op.Key)}, grpc.Peer(&reached))
	_, named := rpctypes.Error(err).(rpctypes.EtcdError)
	switch {
	case err == nil:
		op.Outcome, op.Value = history.OK, valueOf(got)
	case named:
		op.Outcome = history.Refused
	case reached.Addr == nil || ctx.Err() == nil: // No connection, or one that a removed server closed.
		op.Outcome = history.Unreachable
	}
}
