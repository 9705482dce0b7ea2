// Package peers knows who the other servers are, what each last said, and which of them are alive. It packs
// what the replica has to say to each into envelopes.
package peers

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	retiredGossipEvery = 250 * time.Millisecond // Enough to keep pointing callers to the right servers.
	// The transport reports a stranger several times in this long.
	strangerMemory = 2 * time.Second
	// Memory is how long the log is kept for a silent server. Then it is forgotten, unless it is a member.
	Memory = time.Minute
)

// A Table is what this server knows of the others.
type Table struct {
	env     *effects.Env
	applied *membership.State // Nil until a state is installed.
	known   *pb.Configuration // The newest heard of, which may be ahead of the one applied.
	hint    *wire.EntryID     // The newest configuration entry that another server knows to be committed.

	peers  map[uint64]*Peer
	others []*Peer // Those but this server, in order of id.

	checkup *wire.Checkup // This server's latest.

	timeout       time.Duration
	doublings     int
	lateness      time.Duration
	burdenedUntil mono.Instant
	ran           time.Duration
	thawsUntil    mono.Instant
	tickedAt      mono.Instant

	outgoing  []*Peer // Those with an envelope begun.
	gossipDue bool
	gossipAt  mono.Instant
}

// A Peer is another server. Other packages only read it.
type Peer struct {
	ID uint64
	// Its present replica, when that was first heard, and the last that it said; nil if nothing yet.
	Boot   uint64
	MetAt  mono.Instant
	Gossip *wire.Gossip
	Knows  uint64 // Its newest configuration's number.

	boots    []uint64     // Its last few replicas, in the order in which each was first heard.
	newestAt mono.Instant // When the last of them was.

	// The last of those that was found to have another history, and when an envelope last went unheeded.
	PartedBoot     uint64
	partedClock    int64  // What its clock read then...
	partedRevision uint64 // ...and how far its history had got.
	shunnedAt      mono.Instant

	Heard bool
	// When its last envelope came, and its last gossip.
	HeardAt, GossipAt mono.Instant
	// By Table.Ran: when its last envelope came, its last gossip, and the last sign of any kind.
	spokeAt, gossipedAt, signAt time.Duration

	doublingsThen int  // Of the limit on silence, when it last spoke.
	misaddressed  bool // Its gossip was meant for an earlier replica of ours.
	// When we last sent it a probe, and for how long it has gossiped since one of its own came.
	probedAt mono.Instant
	unprobed time.Duration

	gossipClock int64  // What its own clock read at its last gossip.
	address     string // From its own gossip, for when no configuration of ours has it.
	hungUp      bool   // It has closed its connection since it was last heard.
	owed        bool   // It is owed gossip, whether or not it is a member.

	stranger   *pb.Description
	strangerAt mono.Instant
	// What answers in its place, as a spare or as the member that this has become, and may keep its data.
	keeper   *pb.Description
	keeperAt mono.Instant

	envelopes [wire.Lanes]*wire.Envelope
	filled    [wire.Lanes]int
}

func New(env *effects.Env, known *pb.Configuration, applied *membership.State, timeout time.Duration) *Table {
	return &Table{env: env, known: known, applied: applied, peers: map[uint64]*Peer{}, timeout: timeout, tickedAt: env.Now}
}

// Get never returns nil.
func (t *Table) Get(id uint64) *Peer {
	for _, p := range t.others { // They are few, and each turn asks for them hundreds of times.
		if p.ID == id {
			return p
		}
	}
	p := t.peers[id]
	if p != nil {
		return p
	}
	p = &Peer{ID: id}
	t.peers[id] = p
	if id != t.env.ID {
		// A new slice, since the caller may be going through the old one.
		t.others = slices.SortedFunc(slices.Values(append(slices.Clip(t.others), p)), func(a, b *Peer) int { return cmp.Compare(a.ID, b.ID) })
	}
	return p
}

// All returns the other servers in order of id, whether or not they have been heard.
func (t *Table) All() []*Peer { return t.others }

// Known is the newest configuration heard of, or nil at a spare.
func (t *Table) Known() *pb.Configuration { return t.known }

// Applied is the configuration by which Raft counts, or nil if there is no state.
func (t *Table) Applied() *pb.Configuration {
	if t.applied == nil {
		return nil
	}
	return t.applied.Config()
}

// Members is the membership that has been applied. There must be a state.
func (t *Table) Members() membership.State { return *t.applied }

// Run returns the run in which a server was last heard, this one included.
func (t *Table) Run(id uint64) (run uint64, heard bool) {
	if id == t.env.ID {
		return t.env.Run, true
	}
	g := t.Get(id).Gossip
	return g.GetRun(), g != nil
}

func (t *Table) Hint() *wire.EntryID { return t.hint }

// Learn adopts a configuration as the newest known, if it is. Only applied ones are ever passed on.
func (t *Table) Learn(config *pb.Configuration) {
	if config.GetNumber() > t.known.GetNumber() {
		if config.Epoch != t.known.GetEpoch() {
			t.hint = nil // It may be of the lost history.
		}
		t.known = config
	}
}

// TakeHint takes a configuration entry that another server knows to be committed.
func (t *Table) TakeHint(hint *wire.EntryID) {
	if hint.GetIndex() > t.hint.GetIndex() {
		t.hint = hint
	}
}

// Hear takes what an envelope says about its sender, and reports whether that has restarted.
func (t *Table) Hear(e *wire.Envelope) (p *Peer, restarted bool) {
	p = t.Get(e.From)
	restarted = e.Boot != p.Boot
	if restarted {
		t.meet(p, e.Boot)
	}
	p.Heard = true
	p.HeardAt = t.env.Now
	p.Knows = max(p.Knows, e.Config)
	if t.overtaken(p, e) {
		return p, restarted
	}
	p.spokeAt = t.ran
	p.doublingsThen = t.doublings
	p.signAt = t.ran
	if e.Gossip != nil {
		p.hungUp = false // Any other envelope may have waited in the inbox since before it died.
		p.gossipClock = e.Clock
		p.misaddressed = e.Gossip.HeardBoot != 0 && e.Gossip.HeardBoot != t.env.Boot
		t.hearGossip(p, e.Gossip)
	}
	return p, restarted
}

// overtaken reports whether we have newer gossip than an envelope's. The older would say that a leader which has
// stalled was doing well, and entries that were queued on a thin link that a dead one was still there.
// A machine that is resumed from a memory image has its clock set back, so this does not last.
func (t *Table) overtaken(p *Peer, e *wire.Envelope) bool {
	return p.Gossip != nil && e.Clock < p.gossipClock && t.env.Since(p.GossipAt) < timing.Live
}

const maxBoots = 8

// Belated reports whether what was last heard may be from a replica that has since ended. One that goes on being heard has been thawed.
// One that we meet last is still no newcomer if it knew an earlier replica of ours.
func (p *Peer) Belated() bool {
	return len(p.boots) > 0 && (p.Boot != p.boots[len(p.boots)-1] || len(p.boots) > 1 && p.misaddressed) && p.GossipAt.Sub(p.MetAt) < timing.Live
}

// FromAnImage reports whether an envelope is from a replica that has yet to take part, while another under its id has gone on serving since
// we first heard both. Each of its envelopes would pass for a restart of that one. An original that no longer hears us has lost its address to it.
func (t *Table) FromAnImage(e *wire.Envelope) bool {
	p := t.peers[e.From]
	if p == nil || e.Boot == p.Boot || e.Gossip.GetStage() != pb.Description_VERIFYING || !slices.Contains(p.boots, e.Boot) {
		return false
	}
	return t.InTouch(p.ID) && p.GossipAt.Sub(p.newestAt) > timing.Live
}

func (t *Table) meet(p *Peer, boot uint64) {
	if !slices.Contains(p.boots, boot) {
		p.boots = append(p.boots[max(0, len(p.boots)+1-maxBoots):], boot)
		p.newestAt = t.env.Now
	}
	p.Boot = boot
	p.MetAt = t.env.Now
	p.Gossip = nil
	p.Knows = 0
	p.unprobed = 0
	p.owed = true
	t.GossipNow() // It is waiting to be confirmed.
}

func (t *Table) hearGossip(p *Peer, g *wire.Gossip) {
	t.awaitProbe(p, g)
	p.Gossip = g
	p.GossipAt = t.env.Now
	p.address = g.RaftAddress
	// A server that we would not write to otherwise may have been removed without hearing, or be retired
	// and want the news. Only members answer, or two strangers would keep each other talking for ever.
	if t.known.Server(t.env.ID) != nil || p.Knows < t.known.Number {
		p.owed = true
	}
}

// Removed reports whether a server is out of the cluster for good.
func (t *Table) Removed(p *Peer) bool {
	return t.applied != nil && t.known.Server(p.ID) == nil && t.applied.Removed(p.ID, p.Knows)
}

// Stranger notes that another server than the one wanted answers at its address.
func (t *Table) Stranger(now mono.Instant, wanted uint64, found *pb.Description) {
	if pb.ValidName("server", found.GetServer().GetName()) != nil || found.Backup != "" {
		return
	}
	if membership.KeepsAnothersData(found, t.known.GetClusterId()) {
		return
	}
	p, spare := t.Get(wanted), found.Stage == pb.Description_SPARE
	if spare {
		p.stranger, p.strangerAt = found, now
	}
	if spare || t.known.Server(found.Server.Id) != nil && found.Configuration.GetNumber() <= t.known.Number {
		p.keeper, p.keeperAt = found, now
	}
}

// SpareInPlaceOf returns the spare that answers at a silent server's address and under its name, or nil. An address alone
// proves nothing: it may have been given to another machine, while its owner restarts elsewhere with its data.
func (t *Table) SpareInPlaceOf(id uint64) *pb.Server {
	p := t.Get(id)
	return t.inPlaceOf(id, p.stranger, p.strangerAt).GetServer()
}

func (t *Table) inPlaceOf(id uint64, found *pb.Description, at mono.Instant) *pb.Description {
	if t.Live(id) || t.env.Since(at) >= strangerMemory || found.GetServer().GetName() != t.Name(id) {
		return nil
	}
	return found
}

// SpareBuild is what that spare runs.
func (t *Table) SpareBuild(id uint64) *pb.Build { return t.Get(id).stranger.GetBuild() }

// SetAside reports whether that spare has set aside the server's data, and knew of no voters that we do not. Data that has lost
// its id is taken for the server's if it is of this very configuration, in which that address had no other.
// A copy of the directory shows nothing: its original may be whole, and seated. The spare may since have joined in a repair.
func (t *Table) SetAside(id uint64) bool { return t.asideOf(id) != nil }

// WholeAside reports whether there is such data, and it is known to be undamaged.
func (t *Table) WholeAside(id uint64) bool { return t.asideOf(id).GetWhole() }

// CommittedAside returns the last entry that such data knows to have been committed, which is none if there is no such data.
func (t *Table) CommittedAside(id uint64) *wire.EntryID {
	a := t.asideOf(id)
	return &wire.EntryID{Term: a.GetCommittedTerm(), Index: a.GetCommittedIndex()}
}

func (t *Table) asideOf(id uint64) *pb.Aside {
	last := t.known.Number
	if !slices.ContainsFunc(t.known.Servers, func(s *pb.Server) bool { return s.Joining || s.Leaving }) {
		last++ // The next only adds learners.
	}
	theirs := func(a *pb.Aside) bool {
		nameless := a.ServerId == 0 && a.ClusterId == t.known.ClusterId && a.Config == t.known.Number
		return !a.Copied && (nameless || a.ServerId == id && a.Config <= last)
	}
	p := t.Get(id)
	for _, a := range slices.Backward(t.inPlaceOf(id, p.keeper, p.keeperAt).GetAsides()) {
		if theirs(a) {
			return a
		}
	}
	return nil
}

// Needed returns the last entry that no server is waiting for, given our own. Every server keeps the log after
// it, since any may be the leader when a download ends.
// It also reports whether any of them is getting on with a download.
func (t *Table) Needed(own uint64) (needed uint64, downloading bool) {
	for _, s := range t.known.GetServers() {
		if p := t.Get(s.Id); p.Gossip != nil && t.env.Since(p.HeardAt) < Memory {
			own = min(own, max(p.Gossip.Applied.GetIndex(), p.Gossip.Download.GetIndex()))
			downloading = downloading || p.Gossip.Download != nil && p.Gossip.Download.Trouble == ""
		}
	}
	return own, downloading
}

// Forget drops the servers that are neither members nor heard from, and says which.
func (t *Table) Forget() (forgotten []uint64) {
	for id, p := range t.peers {
		if t.known.Server(id) == nil && t.env.Since(max(p.HeardAt, p.shunnedAt)) > Memory && p.envelopes == [wire.Lanes]*wire.Envelope{} {
			delete(t.peers, id)
			forgotten = append(forgotten, id)
		}
	}
	t.others = slices.DeleteFunc(t.others, func(p *Peer) bool { return t.peers[p.ID] == nil })
	return forgotten
}

func (t *Table) Name(id uint64) string { return t.Server(id).GetName() }

// Server finds a server in the newest configuration that has it, or returns nil.
func (t *Table) Server(id uint64) *pb.Server {
	if s := t.known.Server(id); s != nil || t.applied == nil {
		return s
	}
	for _, config := range slices.Backward(t.applied.Configurations) {
		if s := config.Server(id); s != nil {
			return s
		}
	}
	return nil
}
