package etcd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	// A server asks this often who the members are, so that even one that is retired can outlast any number of reshapes.
	followEvery = 500 * time.Millisecond
	// With three of seven members frozen, a keep-alive still comes in time for the least ttl.
	askNextAfter = 250 * time.Millisecond
)

// upstream gets a call to the leader. A member's own replica does that, and holds the call through an election. A server
// that is retired, stopping or installing a snapshot asks some member instead.
type upstream struct {
	host    Host
	members atomic.Pointer[pb.KeyspaceMembers] // The last that a leader has given.

	mu    sync.Mutex
	known *pb.Configuration // The newest that it has heard of.
	using uint64            // The member to ask next.
	conns map[string]*grpc.ClientConn
}

func newUpstream(host Host) *upstream {
	return &upstream{host: host, conns: map[string]*grpc.ClientConn{}}
}

func (u *upstream) ask(ctx context.Context, call *pb.Call) *pb.Answer {
	call.Certificate = connectionOf(ctx).account.Certificate() // The leader may know of a ban that we have yet to hear of.
	if u.host.View().GetServing() {
		return u.askReplica(ctx, call)
	}
	config := u.configuration()
	if config == nil {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server is a spare").Answer()
	}
	return u.askMembers(ctx, config, call)
}

// askMembers asks the next member too whenever the last is slow. Nothing tells this server which of them are sick,
// and every call may be sent twice.
func (u *upstream) askMembers(ctx context.Context, config *pb.Configuration, call *pb.Call) (answer *pb.Answer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *pb.Answer, len(config.Servers))
	var turn uint64
	askNext := func() {
		var conn *grpc.ClientConn
		turn, conn = u.choose()
		go func() { answers <- u.askMember(ctx, conn, config.ClusterId, call) }()
	}
	askNext()
	for asked, refused := 1, 0; refused < asked; {
		select {
		case answer = <-answers:
			if answer.GetRefusal() == nil || ctx.Err() != nil {
				return answer
			}
			refused++
		case <-time.After(askNextAfter):
			if asked < len(config.Servers) {
				u.passOver(turn)
				askNext()
				asked++
			}
		}
	}
	u.passOver(turn)
	return answer
}

func (u *upstream) askMember(ctx context.Context, conn *grpc.ClientConn, cluster string, call *pb.Call) *pb.Answer {
	if conn == nil {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server knows no other").Answer()
	}
	answer, err := u.askAt(ctx, conn, cluster, call)
	if err != nil {
		return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "%v", err).Answer()
	}
	return answer
}

func (u *upstream) askReplica(ctx context.Context, call *pb.Call) *pb.Answer {
	waiting := &connectionOf(ctx).waiting
	waiting.RLock()
	answered := u.host.Submit(ctx, call)
	waiting.RUnlock()
	select {
	case answer := <-answered:
		return answer
	case <-ctx.Done():
		return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the server did not get to an answer in time").Answer()
	}
}

// askAt opens a session for the one call. The member relays it, and tells of its configuration besides.
func (u *upstream) askAt(ctx context.Context, conn *grpc.ClientConn, cluster string, call *pb.Call) (*pb.Answer, error) {
	const maxAnswerBytes = 16 << 20
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, metadata.Pairs(pb.ClusterHeader, cluster)), timing.Promise)
	defer cancel()
	stream, err := pb.NewSessionServiceClient(conn).Open(ctx, grpc.MaxCallRecvMsgSize(maxAnswerBytes))
	if err != nil {
		return nil, err
	}
	if err := stream.Send(&pb.Calls{Calls: []*pb.Call{call}}); err != nil {
		return nil, err
	}
	for {
		delivery, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if config := delivery.View.GetConfiguration(); config.GetClusterId() == cluster {
			u.learn(config)
		}
		if len(delivery.Answers) > 0 {
			return delivery.Answers[0], nil
		}
	}
}

// configuration returns the newest known, or nil at a spare.
func (u *upstream) configuration() *pb.Configuration {
	config := u.host.View().GetConfiguration()
	if config == nil {
		return nil
	}
	return u.learn(config)
}

func (u *upstream) learn(config *pb.Configuration) (newest *pb.Configuration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if config.ClusterId == u.known.GetClusterId() && config.Number <= u.known.Number {
		return u.known
	}
	u.known = config
	for address, conn := range u.conns {
		if !slices.ContainsFunc(config.Servers, func(s *pb.Server) bool { return s.Address == address }) {
			conn.Close()
			delete(u.conns, address)
		}
	}
	return config
}

// choose returns no connection if there is no member, or its address is of no use.
func (u *upstream) choose() (turn uint64, conn *grpc.ClientConn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	servers := u.known.GetServers()
	if len(servers) == 0 {
		return 0, nil
	}
	address := servers[u.using%uint64(len(servers))].Address
	if u.conns[address] == nil {
		conn, err := u.host.Dial(address)
		if err != nil {
			u.using++
			return 0, nil
		}
		u.conns[address] = conn
	}
	return u.using, u.conns[address]
}

// passOver goes on to the next member, once for all the calls that the last has failed.
func (u *upstream) passOver(turn uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.using = max(u.using, turn+1)
}

// follow keeps a list of the members for when no leader answers. A server that has no log also learns of reshapes and bans from it.
func (u *upstream) follow(ctx context.Context) {
	defer u.close()
	for pause(ctx, followEvery) == nil {
		if u.configuration() == nil {
			continue
		}
		members := u.ask(ctx, callOf(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_MEMBERS})).GetKeyspace().GetMembers()
		if members == nil {
			continue
		}
		u.members.Store(members)
		if !u.host.View().GetServing() {
			u.learn(members.Configuration)
			u.host.Heard(members.Configuration.ClusterId, bans.List{Bans: &wire.Bans{Bans: members.Bans, Revision: members.BansRevision}})
		}
	}
}

func (u *upstream) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, conn := range u.conns {
		conn.Close()
	}
}
