package election

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// An Elector puts a Judge to work for a replica.
type Elector struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node
	life  *lifecycle.Life
	disks *latency.Gauge

	judge     Judge
	decision  Decision
	decidedAt time.Duration // On the clock of peers.Table.Ran.
	servers   []Health      // Reused for each view.

	spent uint64 // A term that we lead, and have been asked to leave behind.
}

func New(env *effects.Env, others *peers.Table, raft *consensus.Node, life *lifecycle.Life, disks *latency.Gauge) *Elector {
	return &Elector{env: env, peers: others, raft: raft, life: life, disks: disks}
}

// Decide takes how long this server's oldest work as leader has waited, if it leads, and whether it is in office. It must be a member.
func (e *Elector) Decide(wait time.Duration, inOffice bool) {
	v, was := e.view(wait), e.decision
	v.self().InOffice = inOffice
	d := e.judge.Decide(v, e.peers.Ran()-e.decidedAt)
	e.decision = d
	e.decidedAt = e.peers.Ran()
	e.peers.SetDoublings(e.judge.doublings())
	if d.Claim != was.Claim || d.Backed != was.Backed || d.PreVote != was.PreVote {
		e.peers.GossipNow()
	}
	if d.Accused != nobody {
		e.noteAccusation(v, v.health(d.Accused))
	}
	e.life.SetAdrift(!v.health(d.Backed).InOffice || e.Failed(d.Backed))
	e.forgetLostLeader(v)
	switch {
	case d.StepDown:
		e.raft.StepDown()
	case d.Campaign != 0 && !e.peers.JustWoken(): // The pre-votes that it has read first may since have been withdrawn.
		e.raft.Campaign(d.Campaign)
	case inOffice && e.spent == e.raft.Role().Term:
		e.raft.Campaign(e.spent + 2) // A voter that was told to campaign may have taken the next.
		e.spent = 0
	}
}

// StandAgain has the leader hand over to itself, in a later term.
func (e *Elector) StandAgain() { e.spent = e.raft.Role().Term }

func (e *Elector) noteAccusation(v View, h Health) {
	why := "it gets nothing done"
	switch {
	case !h.there():
		why = "it is silent, or has closed its connection"
	case h.Claim < wire.Gossip_ELECTABLE:
		why = "it has ceased to lead"
	case h.Choked:
		why = "its links lose large packets"
	}
	e.env.Note(slog.LevelInfo, "accused a server", "server", e.peers.Name(h.ID), "because", why, "timeout", h.Timeout, "patience", e.judge.patience(v)+h.Saturation,
		"silence", min(h.Silence, peers.Memory), "admits", h.Admits, "disk", h.Delay)
}

// forgetLostLeader keeps calls from being relayed to a server that has ceased to lead. If that is a mistake, its next
// heartbeat restores it.
func (e *Elector) forgetLostLeader(v View) {
	status := e.raft.Status()
	if status.Lead == raft.None || status.Lead == e.env.ID {
		return
	}
	leader := v.health(status.Lead)
	if !leader.there() || leader.Term >= status.GetTerm() && leader.Claim < wire.Gossip_CANDIDATE {
		e.raft.ForgetLeader()
	}
}

func (e *Elector) view(wait time.Duration) View {
	end := e.raft.End()
	e.servers = append(e.servers[:0], e.own(wait))
	for _, p := range e.peers.All() {
		if p.Heard && !e.peers.Removed(p) {
			e.servers = append(e.servers, e.other(p, end))
		}
	}
	return View{Now: e.env.Now, Servers: e.servers, Applied: e.peers.Applied(), Known: e.peers.Known(), Stall: e.peers.Stall(), Vote: e.raft.Status().GetVote()}
}

func (e *Elector) own(wait time.Duration) Health {
	id, status := e.env.ID, e.raft.Status()
	able := e.life.MayStand() && !e.disks.Stuck() && !e.disks.Stopping()
	return Health{
		ID: id, Timeout: e.peers.Timeout(id), InTouch: true, Willing: able && e.peers.Applied().Server(id).GetRole() == pb.Voter,
		Delay: e.disks.Delay(id), Saturation: e.peers.Saturation(id) + e.peers.Burden(), Leaving: e.leaving(id), Claim: roleClaim(status.RaftState), Term: status.GetTerm(),
		DoneAsOf: e.env.Now.Add(-wait), Choked: e.peers.Choked(id), Refuses: e.disks.Stuck(), StoreDelay: e.disks.StoreDelay(id),
		Unseated: !e.raft.Counts(id), ShutsOut: e.peers.ShutOut(id) != 0, Frozen: e.disks.Frozen(id), Faltering: e.disks.Faltering(id),
	}
}

func roleClaim(state raft.StateType) wire.Gossip_Claim {
	switch state {
	case raft.StateLeader:
		return wire.Gossip_LEADER
	case raft.StateCandidate:
		return wire.Gossip_CANDIDATE
	}
	return wire.Gossip_CLAIM_UNSPECIFIED
}

// other compares the logs here, and not at the voter. While a leader still sends entries, each would find the other's
// last report behind its own.
func (e *Elector) other(p *peers.Peer, end *wire.EntryID) Health {
	g, counts := p.Gossip, e.raft.Counts(p.ID)
	h := Health{
		ID: p.ID, Boot: p.Boot, Silence: e.peers.Silence(p.ID), Timeout: e.peers.Timeout(p.ID), InTouch: e.peers.InTouch(p.ID),
		Willing: counts && !g.GetRefuses() && !end.Before(g.GetLogEnd()), Delay: e.disks.Delay(p.ID), Leaving: e.leaving(p.ID),
		Saturation: e.peers.Saturation(p.ID) + e.peers.Burden(), Claim: g.GetClaim(), Term: g.GetTerm(), DoneAsOf: p.GossipAt - mono.Instant(g.GetWaitNanos()),
		Admits: time.Duration(g.GetWaitNanos()), InOffice: g.GetLeaderTerm() != 0, Choked: e.peers.Choked(p.ID), Refuses: g.GetRefuses(),
		StoreDelay: e.disks.StoreDelay(p.ID), Unseated: !counts, Hears: g.GetHears(), ShutsOut: e.peers.ShutOut(p.ID) != 0,
		Frozen: e.disks.Frozen(p.ID), Faltering: e.disks.Faltering(p.ID),
	}
	if g.GetHeardBoot() == e.env.Boot {
		h.PreVote = g.GetPreVote()
	}
	return h
}

func (e *Elector) leaving(id uint64) bool {
	s := e.peers.Known().Server(id)
	return s == nil || s.Leaving
}

// Yielding reports whether a leader must propose no more, since another server is about to stand. A candidate takes none of its
// entries, and would lose to the logs that had taken some while it stored its own vote.
func (e *Elector) Yielding() bool { return e.decision.Yield }

// Turn is higher for a server that has been accused more recently.
func (e *Elector) Turn(id uint64) uint64 { return e.judge.turns[id] }

// Failed reports whether we have accused a server since the last calm stretch.
func (e *Elector) Failed(id uint64) bool { return e.judge.accounts[id].accusedIn != 0 }

// Hear takes the turns from another server's gossip.
func (e *Elector) Hear(g *wire.Gossip) {
	for id, turn := range g.Turns {
		if e.listed(id) {
			e.judge.Hear(id, turn)
		}
	}
}

func (e *Elector) listed(id uint64) bool {
	return e.peers.Known().Server(id) != nil || e.peers.Applied().Server(id) != nil
}

// Tick is for each round of gossip. It asks again for votes, in case a request or its answer was lost.
func (e *Elector) Tick() {
	if e.raft.Status().RaftState == raft.StateCandidate {
		e.raft.RepeatBallots()
	}
	for id := range e.judge.turns {
		if !e.listed(id) {
			e.judge.Forget(id)
		}
	}
}

// Tell adds the decision to gossip.
func (e *Elector) Tell(p *peers.Peer, g *wire.Gossip) {
	g.Turns = e.judge.turns
	if !e.life.Member() {
		return
	}
	g.Claim = e.decision.Claim
	if p.ID == e.decision.Backed {
		g.PreVote = e.decision.PreVote
	}
}
