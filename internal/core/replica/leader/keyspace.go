package leader

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// A call for events waits this long for one. It is well within the time that a call may stay open.
const longPoll = 250 * time.Millisecond

// sweepKeyspace proposes to end the keyspace's leases that have run out.
func (d *desk) sweepKeyspace() {
	for _, lapse := range d.keeper.Sweep(d.now()) {
		d.office.Propose(&wire.Command{Kind: &wire.Command_Lapse{Lapse: lapse}})
	}
}

// refuseKeyspace keeps a restored cluster from telling of a revision or a term that is below one which a caller has seen.
func (d *desk) refuseKeyspace(c *requests.Call) *pb.Refusal {
	if c.GetKeyspace() == nil || !d.office.Reissuing() {
		return nil
	}
	refusal := pb.Refuse(pb.Reason_OVERLOADED, "the cluster was restored, and has yet to raise its revision")
	return refusal.After(d.Requests.Policy.RetryHint())
}

// decideKeyspace is decide for a call of the keyspace.
func (d *desk) decideKeyspace(c *requests.Call, req *pb.KeyspaceRequest) {
	switch {
	case c.Kind.Is(pb.Write):
		d.propose(c)
	case c.Kind.Is(pb.LongPoll) && d.awaitsEvents(c, req):
		d.block(c)
	case c.Kind.Is(pb.NeedsStore):
		d.Requests.Query(c)
	case req.Op == pb.KeyspaceRequest_MEMBERS:
		d.answerKeyspace(c, &pb.KeyspaceResponse{Revision: d.keeper.Revision(), Members: d.keyspaceMembers()})
	default:
		d.answerKeyspace(c, d.keeper.Answer(d.now(), req))
	}
}

func (d *desk) awaitsEvents(c *requests.Call, req *pb.KeyspaceRequest) bool {
	return req.FromRevision > d.keeper.Revision() && d.Env.Since(c.Arrived) < longPoll
}

// answerKeyspace takes nil for an answer that must wait.
func (d *desk) answerKeyspace(c *requests.Call, response *pb.KeyspaceResponse) {
	if response == nil {
		d.block(c)
		return
	}
	response.Term = keyspace.Term(d.State.Applied, d.office.FirstRevision())
	d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: response}})
}

func (d *desk) keyspaceMembers() *pb.KeyspaceMembers {
	members := &pb.KeyspaceMembers{
		Configuration: d.State.Members.Config(), Leader: d.Env.ID, AppliedIndex: d.State.Applied.Index, Quota: d.Quota.Status(), Bans: d.State.Bans,
	}
	for _, s := range members.Configuration.Servers {
		address := d.EtcdAddress
		if s.Id != d.Env.ID {
			address = d.Peers.Get(s.Id).Gossip.GetEtcdAddress()
		}
		members.Addresses = append(members.Addresses, address)
	}
	return members
}

// KeyspaceStored takes what an update has done to the keyspace. The Term may be nil.
func (t *Term) KeyspaceStored(changes keyspace.Changes) {
	if t.InOffice() && changes.Revision != 0 {
		t.desk.keeper.Changed(changes)
		t.desk.unblock = true
	}
}
