package etcd

import (
	"cmp"
	"context"
	"net"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
)

// version is the one whose API is served, by which clients choose their paths and their features.
const version = "3.5.0"

func (g *Gateway) members(ctx context.Context) (*pb.KeyspaceMembers, error) {
	answer, err := g.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_MEMBERS})
	if err == nil {
		g.upstream.members.Store(answer.Members)
	}
	return answer.GetMembers(), err
}

// membersSoon settles for the last list that this server was given, if the leader is slow to give another. Patroni asks
// every server for one before it demotes its primary, and its watchdog would fire first.
func (g *Gateway) membersSoon(ctx context.Context, linearizable bool) (*pb.KeyspaceMembers, error) {
	last := g.upstream.members.Load()
	if linearizable || last == nil || !g.stay().isIn(last.Configuration) {
		return g.members(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, askNextAfter)
	defer cancel()
	members, _ := g.members(ctx)
	return cmp.Or(members, last), nil
}

// MemberList gives no client URL for a server that does not serve this API, or that the leader has not heard from.
func (g *Gateway) MemberList(ctx context.Context, r *etcd.MemberListRequest) (*etcd.MemberListResponse, error) {
	members, err := g.membersSoon(ctx, r.Linearizable)
	if err != nil {
		return nil, err
	}
	response := &etcd.MemberListResponse{Header: g.latestHeader()}
	for i, s := range members.Configuration.Servers {
		member := &etcd.Member{ID: s.Id, Name: s.Name, PeerURLs: []string{g.scheme + s.RaftAddress}, IsLearner: s.Role != pb.Voter}
		if host, port, err := net.SplitHostPort(members.Addresses[i]); err == nil {
			if host == "" { // It listens on every interface.
				host, _, _ = net.SplitHostPort(s.Address)
			}
			member.ClientURLs = []string{g.scheme + net.JoinHostPort(host, port)}
		}
		response.Members = append(response.Members, member)
	}
	return response, nil
}

// Status is the leader's, whichever server is asked.
func (g *Gateway) Status(ctx context.Context, _ *etcd.StatusRequest) (*etcd.StatusResponse, error) {
	members, err := g.members(ctx)
	if err != nil {
		return nil, err
	}
	header, used := g.latestHeader(), max(members.Bytes, 1) // etcdctl divides by it.
	response := &etcd.StatusResponse{
		Header: header, Version: version, Leader: members.Leader, RaftTerm: header.RaftTerm,
		RaftIndex: members.AppliedIndex, RaftAppliedIndex: members.AppliedIndex,
		DbSize: used, DbSizeInUse: used, DbSizeQuota: keyspace.MaxBytes,
	}
	for _, alarm := range alarms(members) {
		response.Errors = append(response.Errors, "alarm:"+alarm.Alarm.String())
	}
	return response, nil
}

// Alarm only lists, which `etcdctl endpoint health` needs. There is nothing to disarm: puts resume when there is room.
func (g *Gateway) Alarm(ctx context.Context, r *etcd.AlarmRequest) (*etcd.AlarmResponse, error) {
	if r.Action != etcd.AlarmRequest_GET {
		return nil, unimplemented("an alarm ends by itself when there is room; see `tenure cluster status`")
	}
	members, err := g.members(ctx)
	if err != nil {
		return nil, err
	}
	return &etcd.AlarmResponse{Header: g.latestHeader(), Alarms: alarms(members)}, nil
}

func alarms(members *pb.KeyspaceMembers) []*etcd.AlarmMember {
	if !members.DisksFull && members.Bytes < keyspace.MaxBytes-pb.MaxTxnBytes {
		return nil
	}
	return []*etcd.AlarmMember{{MemberID: members.Leader, Alarm: etcd.AlarmType_NOSPACE}}
}

// Authenticate says what etcd does when it has no passwords. Its clients then go on without one.
func (g *Gateway) Authenticate(context.Context, *etcd.AuthenticateRequest) (*etcd.AuthenticateResponse, error) {
	return nil, rpctypes.ErrGRPCAuthNotEnabled
}
