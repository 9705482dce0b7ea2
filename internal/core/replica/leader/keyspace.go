package leader

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// A Gateway is where a server takes calls of etcd's API. It is zero at one that does not.
type Gateway struct {
	Address string
	// Every keep-alive that had reached it by then has been answered.
	HeardThrough mono.Instant
}

func (d Gateway) behind(now mono.Instant) time.Duration {
	if d.Address == "" {
		return 0
	}
	return now.Sub(d.HeardThrough)
}

// Tell adds to any server's gossip.
func (d Gateway) Tell(now mono.Instant, g *wire.Gossip) {
	g.EtcdAddress, g.EtcdBehindNanos = d.Address, int64(d.behind(now))
}

// sweepKeyspace proposes to end the keyspace's leases that have run out.
func (d *dispatcher) sweepKeyspace() {
	if d.leaderState.Embargoed() || d.State.KeyspaceUnraised() {
		d.keeper.WaitOut(d.now())
		return
	}
	behind := d.Gateway.behind(d.Env.Now)
	for _, p := range d.Peers.All() {
		if d.Peers.Live(p.ID) {
			behind = max(behind, time.Duration(p.Gossip.GetEtcdBehindNanos()))
		}
	}
	for _, lapse := range d.keeper.Sweep(d.now(), behind, d.State.KeyspaceShut()) {
		d.leaderState.Propose(commandOf(&pb.Call{Request: &pb.Call_Keyspace{Keyspace: lapse}}))
	}
}

// refuseLock keeps a restored cluster from giving anybody a lock whose holder it has not heard of.
func (d *dispatcher) refuseLock(c *requests.Call) (refused bool) {
	switch req := c.GetKeyspace(); {
	case d.State.KeyspaceShut() && d.keeper.LocksUnopened(req):
		d.Requests.Refuse(c, pb.Refuse(pb.Reason_RESERVED, "the cluster was restored, or has accepted a loss, so a lock under these keys may have a holder "+
			"that it does not know; %s", howToOpen))
	case d.leaderState.Embargoed() && keyspace.MayLock(req):
		d.Requests.Refuse(c, pb.Refuse(pb.Reason_RESERVED, "the cluster was restored, and waits %.0f s for the leases of the one before it to end; "+
			"until then it serves no lease and no conditional put", pb.MaxTTL.Seconds()))
	}
	return c.Answered()
}

const howToOpen = "stop the programs that used a prefix, and run `tenure etcd open PREFIX`, or `tenure etcd open --all`"

// warnOfShutKeys says nothing if no server serves etcd's API.
func (d *describer) warnOfShutKeys() []string {
	if !d.State.KeyspaceShut() || !slices.ContainsFunc(d.keyspaceMembers().Addresses, func(address string) bool { return address != "" }) {
		return nil
	}
	opened, _ := d.keeper.Opened()
	return []string{fmt.Sprintf("etcd's locks are shut since a restore or an accepted loss (prefixes opened: %d); %s", opened, howToOpen)}
}

// proposeKeyspace treats what takes room as proposePut does.
func (d *dispatcher) proposeKeyspace(c *requests.Call) {
	req := c.GetKeyspace()
	cmd, growth := commandOf(&pb.Call{Request: c.Request}), keyspace.Growth(req)
	takes := growth + keyspace.Receipt(req)
	switch {
	case d.Requests.RefuseUnraised(c), d.refuseLock(c):
		return
	case d.room.full && growth > 0:
		bare := &pb.KeyspaceRequest{Op: req.Op, Session: req.Session, Sequence: req.Sequence, SettledBelow: req.SettledBelow}
		cmd.GetCall().Request = &pb.Call_Keyspace{Keyspace: bare}
		cmd.NoRoom = true
	case d.room.full: // Only the log can tell whether a delete's answer takes more than it frees.
		cmd.NoRoom = takes > 0
	case takes > 0 && !d.room.spend(takes):
		d.Requests.Refuse(c, d.Requests.Policy.DisksFilling())
		return
	case growth > 0 && !c.Within().All():
		cmd.GetCall().Certificate = &pb.Certificate{Prefixes: c.Within()}
	}
	d.proposals.add(d.leaderState, c, cmd)
}

// decideKeyspace takes the confirmed calls that only a leader can answer.
func (d *dispatcher) decideKeyspace(c *requests.Call, req *pb.KeyspaceRequest) {
	switch {
	case c.Kind.Is(pb.Write):
		d.start(c) // It came this way only to have its stamp checked.
	case d.Requests.RefuseUnraised(c), d.refuseLock(c):
	case req.Op == pb.KeyspaceRequest_MEMBERS:
		d.answerKeyspace(c, &pb.KeyspaceResponse{Revision: d.keeper.Revision(), Members: d.keyspaceMembers()})
	default:
		d.answerKeyspace(c, d.keeper.Decide(d.now(), req))
	}
}

// answerKeyspace takes nil for an answer that must wait.
func (d *dispatcher) answerKeyspace(c *requests.Call, response *pb.KeyspaceResponse) {
	if response == nil {
		d.block(c)
	} else {
		d.Requests.Answer(c, d.keeper.Answer(d.State.Applied.Term, response))
	}
}

func (d *describer) keyspaceMembers() *pb.KeyspaceMembers {
	members := &pb.KeyspaceMembers{
		Configuration: d.State.Members.Config(), Leader: d.Env.ID, AppliedIndex: d.State.Applied.Index,
		Bytes: d.keeper.Bytes(), DisksFull: d.room.full, Bans: d.State.Bans.GetBans(), BansRevision: d.State.Bans.GetRevision(),
	}
	for _, s := range members.Configuration.Servers {
		address := d.Gateway.Address
		if s.Id != d.Env.ID {
			address = d.Peers.Get(s.Id).Gossip.GetEtcdAddress()
		}
		members.Addresses = append(members.Addresses, address)
	}
	return members
}
