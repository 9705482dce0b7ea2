// Package lifecycle decides whether this server's disk may take part. Only a MEMBER votes, acknowledges or answers:
//
//	SPARE ──named──▶ JOINING ──state installed──▶ VERIFYING ──confirmed──▶ MEMBER ──removed──▶ RETIRED
//	  ▲                                              ▲                      │
//	  │                                              └───────restart────────┤
//	  └───────── under a new id: quarantined, or a cancelled learner ───────┘
//
// A disk that others can show to have forgotten something is quarantined (evidence.go). But evidence is always a little older than
// the last promise, so safety does not rest on it. It rests on runs: a server that may have forgotten anything is in a new one
// (run.go), which counts for nothing until the log or a census (census.go) gives it the server's seat. An operator may
// overrule that (risk.go). A disk with another history than the cluster's takes no part either (histories.go).
package lifecycle

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// High-water marks on disk are at most about this old.
const saveIdentityEvery = 500 * time.Millisecond

// A Life is one replica's standing in its cluster.
type Life struct {
	lifeStage
	disks *latency.Gauge

	// Its run began before this process did.
	markerVouches bool
	// The ids of the volume that it is on, and of the one on which it last had a seat. They differ only if both are known.
	volume, seatedOn uint64
	// Its state was fetched, and has yet to be compared with a second server's.
	copied bool

	led      bool // It has known a leader.
	bootedAt mono.Instant

	// The most that each other server's disk has been known to hold.
	marks map[uint64]*wire.HighWater
	// The servers that have looked at our disk since we started, and found nothing forgotten.
	confirmers map[uint64]bool
	standing   standing
	opening    opening
	risk       risk
	snapshots  snapshots
	told       []string // Whom the log last named as awaited.

	savedConfig *pb.Configuration
	savedHint   *wire.EntryID
	savedAt     mono.Instant
}

// A lifeStage says whether this server takes part in its cluster, and judges the evidence that it must not: a disk that has forgotten,
// or a history that has parted from the others'. It knows nothing of runs, censuses or downloads.
type lifeStage struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node // Nil, like state, until a state is installed.
	state *applier.Applier
	self  *pb.Server
	stage pb.Description_Stage
	ended bool
}

// Trust is what a replica knows of its run, beside what is on the disk. It passes that on to the next in the same process, as when it
// gives way to a snapshot. The disk is never out of that process's hands, so it need not be confirmed again, which a leader that waits
// for it could not do.
type Trust struct {
	id, run                uint64
	verified, riskAccepted bool
	standing               standing
}

func (l *Life) Trust() Trust {
	unused := l.raft == nil && l.env.Run == membership.FirstRun
	return Trust{l.env.ID, l.env.Run, l.stage == pb.Description_MEMBER || unused, l.risk.once, l.standing}
}

type Options struct {
	Self                        *pb.Server
	BareMajority, MarkerVouches bool
	Trust                       Trust
	Volume                      uint64
}

func New(env *effects.Env, others *peers.Table, raft *consensus.Node, state *applier.Applier, disks *latency.Gauge, identity *wire.Identity, opts Options) *Life {
	if opts.Trust.id != env.ID || opts.Trust.run != env.Run {
		opts.Trust = Trust{}
	}
	l := &Life{
		lifeStage: lifeStage{env: env, peers: others, raft: raft, state: state, self: opts.Self},
		disks:     disks, markerVouches: opts.MarkerVouches, bootedAt: env.Now, copied: identity.Copied,
		marks: map[uint64]*wire.HighWater{}, confirmers: map[uint64]bool{}, standing: opts.Trust.standing, opening: opening{adriftSince: mono.Never, dueSince: mono.Never},
		risk: risk{always: opts.BareMajority, once: opts.Trust.riskAccepted, electableAt: env.Now}, savedConfig: identity.Configuration, savedHint: identity.CommitHint,
	}
	if l.volume = opts.Volume; l.volume != 0 {
		l.seatedOn = cmp.Or(identity.Volume, l.volume)
	}
	if l.moved() && raft != nil {
		env.Note(slog.LevelWarn, "this server's data is on another volume than before; if most servers have moved at once they wait, "+
			"so see that their earlier volumes can never start, and then run `tenure cluster accept-risk`")
	}
	for _, mark := range identity.HighWater {
		l.marks[mark.Server] = mark
		others.Get(mark.Server) // So that it is forgotten in its turn.
	}
	switch {
	case identity.Retired:
		l.stage = pb.Description_RETIRED
	case raft != nil:
		l.stage = pb.Description_VERIFYING
		l.opening.lastSeat, l.opening.lastSeatAt = raft.Outlook().Logged.Seated, env.Now
		others.TakeHint(identity.CommitHint)
		l.recallCensus(identity.Census)
		l.Learn(others.Applied())
		if opts.Trust.verified {
			l.takePart()
		}
	case others.Known() != nil:
		l.stage = pb.Description_JOINING
	default:
		l.stage = pb.Description_SPARE
	}
	return l
}

func (l *lifeStage) Stage() pb.Description_Stage { return l.stage }
func (l *lifeStage) Ended() bool                 { return l.ended }
func (l *lifeStage) Member() bool                { return l.stage == pb.Description_MEMBER && !l.ended }

// Applying includes a server that is being verified. It hears no Raft message, but applies what its own log
// shows to be committed: its state may name servers that have since been switched off for good.
func (l *lifeStage) Applying() bool {
	return l.Member() || l.stage == pb.Description_VERIFYING && !l.ended
}

// Close ends the replica, and not the server's use of its id.
func (l *lifeStage) Close() { l.ended = true }

// Leader is who to send callers to. A server outside Raft has only gossip to go by.
func (l *lifeStage) Leader() uint64 {
	leader := l.raft.Role().Leader
	if l.Member() && (leader != raft.None || l.peers.Known().Server(l.env.ID) != nil && l.raft.Counts(l.env.ID)) {
		return leader
	}
	leader = raft.None
	var term uint64
	for _, s := range l.peers.Known().GetServers() {
		if g := l.peers.Get(s.Id).Gossip; l.peers.Live(s.Id) && g.GetLeaderTerm() > term {
			leader = s.Id
			term = g.LeaderTerm
		}
	}
	return leader
}

// Invite binds a spare to the first cluster that names it. Its id is random, so that cluster has asked it
// for its id.
func (l *Life) Invite(config *pb.Configuration) {
	if l.stage == pb.Description_SPARE && config.Server(l.env.ID) != nil && !l.ended {
		l.stage = pb.Description_JOINING
		l.Learn(config)
		l.env.Note(slog.LevelInfo, "joining a cluster", "cluster", config.ClusterId)
	}
}

// Reserve binds a spare to a cluster that is about to be founded.
func (l *Life) Reserve(first *pb.Configuration) *pb.Refusal {
	known := l.peers.Known()
	switch refusal := membership.ValidFounding(first); {
	case refusal != nil:
		return refusal
	case first.Server(l.env.ID) == nil:
		return pb.Refuse(pb.Reason_INVALID, "the configuration does not list this server's id; its directory may have been emptied")
	case !l.env.Build.Knows(wire.ServedAt(first.VersionInForce())):
		return pb.Refuse(pb.Reason_UNSUPPORTED, "server %s %s", l.self.Name, membership.Misfit(l.env.Build, first.VersionInForce()))
	case l.stage == pb.Description_SPARE:
		l.Invite(first)
	case known.ClusterId != first.ClusterId || known.First() && !proto.Equal(known, first):
		return pb.Refuse(pb.Reason_INVALID, "server %s already belongs to cluster %s", l.self.Name, known.ClusterId)
	}
	l.save()
	return nil
}

// Found returns the configuration to found a first state with, if this server is to make one.
func (l *lifeStage) Found(cluster string) (*pb.Configuration, *pb.Refusal) {
	switch known := l.peers.Known(); {
	case known.GetClusterId() != cluster || cluster == "":
		return nil, pb.Refuse(pb.Reason_INVALID, "server %s is not reserved for cluster %s", l.self.Name, cluster)
	case l.stage != pb.Description_JOINING || !known.First():
		return nil, nil
	default:
		return known, nil
	}
}

// Hear takes what another server's gossip says about its own disk, and about this server.
func (l *Life) Hear(p *peers.Peer, e *wire.Envelope) {
	g := e.Gossip
	if g.Configuration.GetClusterId() == e.ClusterId {
		l.adopt(g.Configuration)
	}
	l.peers.TakeHint(g.CommitHint)
	l.raiseMark(p.ID, g.Own)
	l.saveNews()
	known := l.peers.Known()
	removed := g.Removed && e.Config >= known.Number && known.Server(l.env.ID) == nil // Stale news must not undo a later invitation.
	switch reason := l.forgotten(g); {
	case removed && l.superseded():
		l.quarantine(p.ID, "this is an earlier disk of a server that is a member under another id")
	case l.stage == pb.Description_RETIRED && known.Server(l.env.ID) != nil:
		l.quarantine(p.ID, "this server was removed only in a history that has been lost")
	case l.stage == pb.Description_RETIRED:
	case removed:
		l.leave()
	case reason != "":
		l.quarantine(p.ID, reason)
	default:
		l.hearOfRun(g)
		l.hearVerdict(p)
	}
}

// hearVerdict takes gossip that has found nothing against our disk.
func (l *Life) hearVerdict(p *peers.Peer) {
	g := p.Gossip
	// A server with no state has seen nothing, and one that has not heard from us speaks of an old disk.
	if g.HeardBoot == l.env.Boot && g.Own != nil {
		l.confirmers[p.ID] = true
	}
	if l.Member() && g.Trimmed != 0 && p.ID == l.raft.Role().Leader {
		l.catchUp(g.Trimmed)
	}
	l.Verify()
}

// Verify lets a restarted server take part, once enough others have confirmed its disk. One that could serve beside a bare
// majority gives the rest a moment to speak. A run that is vouched for by its sync marker, or seated already, is rarely contradicted, so its moment is shorter.
func (l *Life) Verify() {
	if !l.Applying() || l.Member() {
		return
	}
	waited := l.env.Since(l.bootedAt)
	risked := l.risk.accepted() && waited >= timing.RestartGrace
	settles := risked || (l.markerVouches || l.standing.admitted) && waited >= timing.RestartGrace/2
	confirmed := func(id uint64) bool { return l.confirmers[id] }
	by := func(c *pb.Configuration) bool {
		return membership.Verified(c, l.env.ID, confirmed, settles) || membership.MeetEveryMajority(c, l.hasSpoken)
	}
	sponsored := !l.seated() && waited >= timing.RestartGrace && slices.ContainsFunc(l.peers.All(), l.sponsors)
	if by(l.peers.Known()) || sponsored || risked && (l.markerVouches || by(l.peers.Applied())) {
		l.takePart()
	}
}

// sponsors reports whether a server has confirmed our disk, and could get us a seat: it leads, or it can ask every voter in a census.
// A new run counts for nothing until it is seated, so such a server is enough. The rest may have no link to us.
func (l *Life) sponsors(p *peers.Peer) bool {
	if !l.confirmers[p.ID] || !l.peers.Live(p.ID) {
		return false
	}
	unheard := l.voters(func(id uint64) bool { return id != p.ID && !slices.Contains(p.Gossip.GetHears(), id) && !l.excused(id) })
	return p.Gossip.GetLeaderTerm() != 0 || l.peers.HearsUs(p.ID) && len(unheard) == 0
}

// hasSpoken reports whether another server has confirmed our disk, or has no data by which it could.
func (l *Life) hasSpoken(id uint64) bool { return l.confirmers[id] || id != l.env.ID && l.excused(id) }

func (l *lifeStage) takePart() {
	if l.stage != pb.Description_VERIFYING {
		panic(fmt.Sprintf("a server takes part from the stage %v", l.stage))
	}
	l.stage = pb.Description_MEMBER
	l.peers.GossipNow()
	l.env.Note(slog.LevelInfo, "taking part", "applied", l.state.Applied.Index, "last", l.raft.Last())
}

func (l *lifeStage) everVoted() bool { return l.state != nil && l.state.Members.EverVoted(l.env.ID) }

func (l *Life) leave() {
	if !l.everVoted() {
		l.end(&effects.End{Reason: "the change that it joined for has ended without it"})
		return
	}
	l.stage = pb.Description_RETIRED
	l.raft.Retire()
	l.save()
	l.env.Note(slog.LevelInfo, "retired: this server has been removed, and may be switched off", "config", l.peers.Known().Number)
}

// superseded reports whether a member has the address of this server, which has been removed. To retire, or stay retired, would
// leave that member missing for good, since a leader repairs only with a spare.
func (l *lifeStage) superseded() bool {
	address := cmp.Or(l.peers.Server(l.env.ID), l.self).Address
	return (l.stage == pb.Description_RETIRED || l.everVoted()) && slices.ContainsFunc(l.peers.Known().Servers, func(s *pb.Server) bool { return s.Address == address })
}

func (l *lifeStage) end(end *effects.End) {
	if !l.ended {
		l.ended = true
		l.env.Out.End = end
	}
}

// Learn takes a configuration that has been applied, here or elsewhere.
func (l *Life) Learn(config *pb.Configuration) {
	l.adopt(config)
	l.saveNews()
}

// Reconfigured saves that a configuration entry has been applied. Servers that restarted without knowing it to be committed would
// wait for a voter that it has removed, and count no run that it has seated.
func (l *Life) Reconfigured() {
	if entry := l.state.Members.Entry; entry.GetIndex() > l.savedHint.GetIndex() {
		l.savedHint = entry
		l.save()
	}
}

func (l *Life) adopt(config *pb.Configuration) {
	before := l.peers.Known().GetEpoch()
	l.peers.Learn(config)
	if l.peers.Known().Epoch != before {
		clear(l.marks) // The operator has excused the disks that lack what these say.
	}
}

func (l *Life) saveNews() {
	if l.peers.Known() != l.savedConfig {
		l.save()
	}
}

// Tick saves the identity when that is due, without the servers that have gone.
func (l *Life) Tick() {
	if l.env.Since(l.savedAt) < saveIdentityEvery {
		return
	}
	for _, id := range l.peers.Forget() {
		delete(l.marks, id)
		delete(l.confirmers, id)
		if l.raft != nil {
			l.raft.Forget(id)
		}
	}
	l.save()
	l.noteAwaited()
}

// SetCopied takes the word of package comparison, for the next save.
func (l *Life) SetCopied(copied bool) { l.copied = copied }

func (l *Life) save() {
	identity := &wire.Identity{Id: l.env.ID, Configuration: l.peers.Known(), Retired: l.stage == pb.Description_RETIRED, CommitHint: l.savedHint, Volume: l.seatedOn, Copied: l.copied}
	for _, id := range slices.Sorted(maps.Keys(l.marks)) {
		mark := l.marks[id]
		identity.HighWater = append(identity.HighWater, &wire.HighWater{Server: id, Term: mark.Term, Voted: mark.Voted, Index: mark.Index, Seated: mark.Seated})
	}
	if l.forebears() != nil {
		identity.Census = wire.Encode(l.answered().Census)
	}
	l.env.Out.Identity = identity
	l.savedConfig = identity.Configuration
	l.savedAt = l.env.Now
}

// Tell adds to gossip what this server's disk holds, and what it makes of the receiver's.
func (l *Life) Tell(p *peers.Peer, g *wire.Gossip) {
	g.RaftAddress = cmp.Or(g.RaftAddress, l.self.RaftAddress)
	g.Stage = l.stage
	g.Download = l.snapshots.download
	g.Yours = l.marks[p.ID]
	l.tellRun(p, g)
	if l.raft == nil {
		return
	}
	// Only what is synced and committed may ever count against a disk: the rest may lawfully be lost.
	synced := l.raft.Synced()
	g.Own = &wire.HighWater{Term: synced.GetTerm(), Voted: synced.GetVote() != raft.None, Index: l.state.Applied.Index}
	if seated := l.state.Members.Seated; seated != nil && g.Own.Index <= seated.Index+1 { // An empty entry follows each.
		g.Own.Seated = g.Own.Index
		g.Own.Index = 0
	}
	l.tellLog(p, g)
	g.Applied = l.state.Applied
	g.Stored = l.state.StoredIndex()
	if own := cmp.Or(l.state.Members.Entry, &wire.EntryID{Index: 1, Term: 1}); own.Index > g.CommitHint.GetIndex() {
		g.CommitHint = own
	}
}
