package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// Submit takes a call from one of this server's callers. It is answered by exactly one Reply.
func (r *Replica) Submit(now mono.Instant, req Request) {
	r.env.Now = now
	r.requests.Submit(req)
}

// Lagging takes how long calls are waiting in the host: in its sockets, its inbox or its outboxes. The host calls it at each intake.
func (r *Replica) Lagging(by time.Duration) { r.requests.Lagging(by) }

// Queued takes how long renewals spend in the host at present. The host tells of it before each Tick.
func (r *Replica) Queued(inHost time.Duration) { r.requests.Queued(inHost) }

// Credit is what the host should put in each delivery.
func (r *Replica) Credit() *pb.Credit { return r.requests.Load().Credit }

// Lags reports whether this server is itself behind, so that work which can wait should.
func (r *Replica) Lags() bool { return r.requests.Load().Lagging }

// Receive takes an envelope from another server.
func (r *Replica) Receive(now mono.Instant, e *wire.Envelope) {
	r.env.Now = now
	if e.To != r.env.ID {
		return
	}
	r.life.Invite(e.Gossip.GetConfiguration())
	if known := r.peers.Known(); r.life.Ended() || known == nil || e.ClusterId != known.ClusterId || e.From == r.env.ID || e.From == raft.None {
		return
	}
	if wire.Lane(e.Lane) == wire.Probe {
		r.peers.Probed(e)
		return
	}
	if r.peers.FromAnImage(e) {
		return
	}
	if !r.life.Heeds(e) {
		if r.life.Ended() {
			r.standDown()
		}
		return
	}
	p, restarted := r.peers.Hear(e)
	if restarted {
		r.life.PeerRestarted()
	}
	if e.Gossip != nil && e.Gossip == p.Gossip && !r.life.Doubts(p, e) { // If the two differ, it has been overtaken.
		r.hearGossip(p, e)
	}
	// A removed server may have any term, and must not be able to raise ours.
	if !r.peers.Removed(p) {
		for _, m := range e.Raft {
			r.step(p, e, m)
		}
	}
	if e.Tail != nil && r.life.Compared(p, e) {
		r.life.TakeTail(p.ID, e.Tail)
	}
	r.requests.Hear(e)
	confirmedByRelay := e.Run != nil && r.lead != nil && r.raft.ConfirmedByRelay(p.ID, *e.Run)
	for _, v := range e.Renewals {
		r.requests.TakeRenewals(p, v, confirmedByRelay)
	}
	for _, c := range e.Calls {
		r.requests.TakeRelayed(p, c, confirmedByRelay)
	}
	for _, answers := range e.Renewed {
		r.requests.TakeRenewed(answers)
	}
	for _, reply := range e.Replies {
		r.requests.TakeReply(reply)
	}
}

func (r *Replica) hearGossip(p *peers.Peer, e *wire.Envelope) {
	r.life.Hear(p, e)
	if r.life.Ended() || r.life.Stage() == pb.Description_RETIRED {
		r.standDown()
	} else if r.life.Member() {
		r.election.Hear(e.Gossip)
		r.post.Hear(e.Gossip)
		r.comparer.Hear(e.Gossip.DigestOrder)
		r.reconsider = true
	}
}

// step hands Raft a message from another server, if every part allows it. To lose one is always safe.
func (r *Replica) step(p *peers.Peer, e *wire.Envelope, sent *wire.Raft) {
	if !r.life.Member() {
		return
	}
	m := r.raft.Decode(p.ID, sent)
	if m == nil || !r.raft.OfTheRightRun(m) || raft.IsResponseMsg(m.GetType()) && r.life.Doubts(p, e) {
		return
	}
	r.life.Examine(m, r.lead.InOffice())
	if r.life.Ended() {
		r.standDown()
		return
	}
	if !r.life.Compared(p, e) {
		return
	}
	if !r.life.Screen(m) || !r.raft.Takes(m) {
		return
	}
	r.life.NoteSynced(m)
	notAheadOfLeader(m, e)
	r.raft.AskedBy(e.Boot, m)
	r.raft.Step(m)
	if r.raft.FromLeader(m) {
		r.state.Served()
	}
}

// notAheadOfLeader is the rule that no server applies an entry before the leader has. Followers with quick disks can commit one
// without it, and it answers renewals from its state without waiting for its own disk. That is linearizable only while nobody
// can have seen a later state, by a read, a watch or any other way. A sender that has ceased to lead gives no index, and answers nothing.
func notAheadOfLeader(m *raftpb.Message, e *wire.Envelope) {
	if e.Applied != 0 && m.GetCommit() > e.Applied {
		m.Commit = new(e.Applied)
	}
}

// standDown is for a replica that will not serve again.
func (r *Replica) standDown() {
	r.lead = nil
	r.requests.Follow(r.raft.Role(), nil)
	r.requests.RefuseAll()
}

// Disconnected notes that a server closed its connection. If it was the leader it is probably dead, and
// there is no need to wait.
func (r *Replica) Disconnected(now mono.Instant, id uint64) {
	r.env.Now = now
	r.peers.HungUp(id)
	r.reconsider = true
}

// Pulsed notes that a server's links have given a sign of life. The host tells of it before each Tick.
func (r *Replica) Pulsed(id uint64) { r.peers.Pulsed(id) }

// Echoed takes how long an echo from another server has spent in the network's queues. The host tells of it before each Tick.
func (r *Replica) Echoed(queued time.Duration) { r.requests.Echoed(queued) }

// Late takes how late the host's pulses have lately been, though its process was running.
func (r *Replica) Late(by time.Duration) { r.peers.SetLateness(by) }

// Saving notes that the host has begun to save something, and Saved that it has finished. Only the status goes by them.
func (r *Replica) Saving(now mono.Instant, what latency.Save) {
	r.env.Now = now
	r.disks.Saving(what)
}

func (r *Replica) Saved(now mono.Instant, what latency.Save) {
	r.env.Now = now
	r.disks.Saved(what)
}

// OwnPause is for how long this server is frozen between its slices. Its links must bear silences of that order.
func (r *Replica) OwnPause() time.Duration { return r.disks.OwnPause() }

// Unreachable notes that entries for a server were dropped.
func (r *Replica) Unreachable(id uint64) {
	if r.lead != nil {
		r.raft.Unreachable(id)
	}
}

// Stranger notes that another server than the one wanted answers at its address.
func (r *Replica) Stranger(now mono.Instant, wanted uint64, found *pb.Description) {
	r.peers.Stranger(now, wanted, found)
	r.Introduced(now, found)
}

// Introduced takes the description of a server at either end of a greeting that was refused. A disk may be so old that it knows
// no id that is still in use. Then nobody takes its gossip, or sends it any.
func (r *Replica) Introduced(now mono.Instant, found *pb.Description) {
	r.env.Now = now
	if known := r.peers.Known(); known != nil && !r.life.Ended() && found.Configuration.GetClusterId() == known.ClusterId {
		r.life.Learn(found.Configuration)
	}
}

// Sighted takes what has answered at one of Effects.Sights.
func (r *Replica) Sighted(now mono.Instant, seen membership.Sighting) {
	r.env.Now = now
	if r.lead.InOffice() {
		r.lead.Sighted(seen)
	}
}

// AtOwnAddress takes what has answered at this server's address since this replica began, which may be nil.
func (r *Replica) AtOwnAddress(found *pb.Description) { r.life.AtOwnAddress(found) }

// Appended notes that the oldest n Appends are synced.
func (r *Replica) Appended(now mono.Instant, n int) {
	r.env.Now = now
	if n > 0 {
		r.disks.Synced()
		r.raft.Appended(n, r.life.Member())
	}
}

// Stored notes that the oldest Update is in the store, and takes the answers to its writes.
func (r *Replica) Stored(now mono.Instant, answers []*pb.Answer) {
	r.env.Now = now
	r.state.Stored()
	r.requests.Stored(answers)
}

// Queried takes the store's answer to a Query.
func (r *Replica) Queried(now mono.Instant, ticket uint64, a *pb.Answer) {
	r.env.Now = now
	r.state.Queried(ticket)
	r.requests.Queried(ticket, a)
}

// Digested takes what state.Digest has returned for an order.
func (r *Replica) Digested(now mono.Instant, d *wire.Digest, next string) {
	r.env.Now = now
	r.comparer.Digested(d, next)
}

// LookedUp takes the answer to a Lookup.
func (r *Replica) LookedUp(now mono.Instant, ticket uint64, a *pb.Answer) {
	r.env.Now = now
	r.requests.Queried(ticket, a)
}

// AtGateway takes where this server serves etcd's API, and the instant through which it has answered every keep-alive.
func (r *Replica) AtGateway(address string, heardThrough mono.Instant) {
	r.post.Gateway.Address, r.post.Gateway.HeardThrough = address, heardThrough
}

// Nodes is how many are registered.
func (r *Replica) Nodes() int {
	if r.state == nil {
		return 0
	}
	return r.state.Leases.NodeCount()
}

// Fetched takes entries read from the log, or none if they have been trimmed.
// A leader that has yet to take office has nothing else to do until a majority has them.
func (r *Replica) Fetched(from uint64, entries []*raftpb.Entry) {
	r.raft.Fetched(from, entries)
	if r.lead != nil && !r.lead.InOffice() {
		r.raft.SendFrom(from)
	}
}

// Trimmed notes that the log on disk now starts after base. The host may trim, within its own limit in
// bytes, whatever the state has synced and Status does not name as needed.
func (r *Replica) Trimmed(base *wire.EntryID) {
	if r.raft != nil {
		r.raft.Trimmed(base)
	}
}

// Measured takes how many more bytes this server's disk has for puts, or nil if the host cannot tell.
func (r *Replica) Measured(room *int64) { r.post.Room = room }

// CheckedUp takes what the host has found wrong with this server's certificate and flags, or nil.
func (r *Replica) CheckedUp(c *wire.Checkup) { r.peers.SetCheckup(c) }

// Reserve binds a spare to a cluster that is about to be founded. The host answers once the Identity
// that follows is saved.
func (r *Replica) Reserve(first *pb.Configuration) *pb.Refusal { return r.life.Reserve(first) }

// Found returns the configuration with which the host should install a first state, as it would a
// snapshot. It returns nil if this server has a state, or will get one from those that have gone ahead.
func (r *Replica) Found(cluster string) (*pb.Configuration, *pb.Refusal) {
	return r.life.Found(cluster)
}

// Downloading notes how far the host's download has got; nil if there is none.
func (r *Replica) Downloading(d *pb.Download) { r.life.Downloading(d) }

// Wants reports whether a snapshot may be installed.
func (r *Replica) Wants(now mono.Instant, index uint64) bool {
	r.env.Now = now
	return r.life.Wants(index)
}

// Trust is for the next replica in this process, such as the one that starts from that snapshot.
func (r *Replica) Trust() lifecycle.Trust { return r.life.Trust() }

// AcceptRisk has a restarted server that awaits others settle for a bare majority.
func (r *Replica) AcceptRisk(now mono.Instant) {
	r.env.Now = now
	r.life.AcceptRisk()
}

// Stop begins a graceful stop: sessions are sent elsewhere, and a leader hands over.
func (r *Replica) Stop() {
	r.disks.Stop()
	r.peers.GossipNow()
}

// Idle reports whether stopping now would cost nobody anything.
func (r *Replica) Idle() bool { return r.lead == nil && r.requests.Empty() && !r.life.SeatWanted() }

// AtRest reports whether nothing is waiting for a tick, so that the host may drop all but one in each timing.Pulse.
func (r *Replica) AtRest() bool {
	return r.requests.Empty() && (r.peers.Known() == nil || r.life.Applying() && r.life.Leader() != raft.None && r.peers.InTouch(r.life.Leader()))
}

// Close refuses every open call, and returns the last effects.
func (r *Replica) Close(now mono.Instant) Effects {
	r.env.Now = now
	r.life.Close()
	r.requests.RefuseAll()
	return r.Flush(now)
}
