// Package state is the replicated state: how entries change it, and how it is laid out on disk.
//
// An entry is applied in two stages, so that nothing about leases waits for a disk. Memory applies it
// to the leases and the membership, inside the replica, and checks each write of metadata against its
// fence. What changed comes out as an Update, which a Storer writes beside the replica, finishing the
// writes as it goes: only they need to read the disk.
//
//	h                    wire.Head
//	c                    wire.Membership
//	b                    wire.Bans
//	u                    wire.Pauses
//	n NODE               wire.Node
//	s SHARD              wire.Shard
//	o SHARD              wire.History
//	g NODE               wire.Sponsored
//	y                    wire.Policies
//	t NODE 0x00 PAGE     wire.CandidacyPage; the page is four bytes, big-endian
//	r NODE               the outcomes of the node's recent writes; see receipts
//	f REVISION           wire.Forgotten; the revision is 16 hexadecimal digits
//	p TERM               the last wire.Proposal of that term
//	d SERIES INDEX       a lineage.Mark: its digest, and a zero byte if it is bare; 1, 8 and 4 bytes, big-endian
//	k NODE               pb.BarredNode
//	m SHARD 0x00 KEY     revision (8 bytes, big-endian), then the value
//	m 0x00 SHARD         the revision at which the shard was retired, likewise
//	e, v, w              those of package keyspace
package state

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/codec"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/lineage"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// ErrCorrupt marks a record or an entry that we cannot have written.
var ErrCorrupt = errors.New("the state is corrupt")

var membershipKey, bansKey, pausesKey, policiesKey = []byte("c"), []byte("b"), []byte("u"), []byte("y")

const (
	nodePrefix      = "n"
	shardPrefix     = "s"
	recordPrefix    = "o"
	sponsoredPrefix = "g"
	pagePrefix      = "t"
	receiptsPrefix  = "r"
	forgottenPrefix = "f"
	proposalPrefix  = "p"
	markPrefix      = "d"
	barPrefix       = "k"
	metaPrefix      = "m"
)

// Memory is the part of the state that a replica keeps in memory.
type Memory struct {
	Applied *wire.EntryID
	Leases  *registry.Table
	Members membership.State
	Bans    bans.List
	Lineage *lineage.Record

	Keyspace *keyspace.Replica

	newBans   *wire.Bans
	stored    *wire.Membership
	writes    []Write
	proposals []*wire.Proposal
	stamp     lineage.Stamp // Nil until it is asked for.
}

// An Update is what some entries did, for a Storer to write as one batch.
type Update struct {
	Head       *wire.Head
	Membership *wire.Membership // Nil if unchanged.
	Bans       *wire.Bans       // Likewise.
	registry.Changes
	Writes []Write
	// The last of each term.
	Proposals []*wire.Proposal
	Marks     lineage.Changes
	Keyspace  *keyspace.Batch // Nil if there is nothing for it.
	// If this is set, the host calls Digest on the store as this update leaves it, and then the replica's Digested.
	Digest *wire.DigestOrder
}

// A Write is a put or a delete that has been through the fence, or a retirement that has been through the table.
type Write struct {
	Call     *pb.Call
	Revision uint64
	Refusal  *pb.Refusal
	NoRoom   bool // See wire.Command.
	// Whether somebody on this server waits for its answer.
	Awaited bool
	// As in wire.Head.
	FirstRevision uint64
	Rules         uint32 // Of its batch.
}

// Load reads the memory's part of the state.
func Load(r Reader) (*Memory, error) {
	head := &wire.Head{}
	members := &wire.Membership{}
	if err := errors.Join(get(r, HeadKey, head), get(r, membershipKey, members)); err != nil {
		return nil, err
	}
	if head.Applied == nil || len(members.Configurations) == 0 {
		return nil, fmt.Errorf("%w: it has no position or no configuration", ErrCorrupt)
	}
	if err := wire.Outgrown(wire.Build(), "the cluster", membership.State{Membership: members}.Version()); err != nil {
		return nil, err // Before any other record is read, since one of a later version could be taken for damage.
	}
	m := &Memory{Applied: head.Applied, Leases: registry.NewTable(head), Members: membership.State{Membership: members}, stored: members}
	var err error
	if m.Bans, err = Bans(r); err != nil {
		return nil, err
	}
	if m.Keyspace, err = loadKeyspace(r, head); err != nil {
		return nil, err
	}
	m.goByVersion()
	m.Lineage = lineage.New(m.Members.Config().ClusterId)
	if err := errors.Join(loadMarks(r, m.Lineage), loadAll(r, barPrefix, m.Leases.LoadBar)); err != nil {
		return nil, err
	}
	pauses, policies := &wire.Pauses{}, &wire.Policies{}
	if err := errors.Join(get(r, pausesKey, pauses), get(r, policiesKey, policies), loadRetirements(r, m.Leases)); err != nil {
		return nil, err
	}
	m.Leases.LoadPauses(pauses)
	m.Leases.LoadPolicies(policies)
	if err := scan(r, nodePrefix, "", func(n *wire.Node) bool { m.Leases.LoadNode(n); return true }); err != nil {
		return nil, err
	}
	if err := scan(r, forgottenPrefix, "", func(f *wire.Forgotten) bool { m.Leases.LoadForgotten(f); return true }); err != nil {
		return nil, err
	}
	if err := loadShards(r, m.Leases); err != nil {
		return nil, err
	}
	if err := errors.Join(loadClaims(r, m.Leases), loadAll(r, sponsoredPrefix, m.Leases.LoadSponsored)); err != nil {
		return nil, err
	}
	return m, nil
}

// loadAll gives each record to load, which reports whether it fits with those before.
func loadAll[T any, P record[T]](r Reader, prefix string, load func(P) bool) error {
	fits := true
	err := scan(r, prefix, "", func(record P) bool {
		fits = load(record)
		return fits
	})
	if err == nil && !fits {
		return fmt.Errorf("%w: a record refers to another that is not there, or repeats one", ErrCorrupt)
	}
	return err
}

// Apply applies the next entry. It returns what registry.Table.Apply said of each command, except that a
// write's answer always comes from the Storer; awaited says whether to ask it for them.
func (m *Memory) Apply(now mono.Instant, e *raftpb.Entry, awaited bool) ([]*pb.Answer, error) {
	batch, err := BatchIn(e)
	if err == nil {
		err = understood(e, batch)
	}
	if err != nil {
		return nil, err
	}
	return m.ApplyBatch(now, e, batch, awaited)
}

// ApplyBatch is Apply for whoever has the entry's batch already, as its proposer does.
func (m *Memory) ApplyBatch(now mono.Instant, e *raftpb.Entry, batch *wire.Batch, awaited bool) ([]*pb.Answer, error) {
	if e.GetIndex() != m.Applied.Index+1 {
		panic(fmt.Sprintf("entry %d applied after %d", e.GetIndex(), m.Applied.Index))
	}
	m.Lineage.Extend(e, batch.Rules, m.Applied.Term)
	m.stamp = nil
	m.Applied = &wire.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}
	defer m.goByVersion()
	if e.GetType() == raftpb.EntryConfChangeV2 {
		step, err := StepIn(e)
		if err != nil {
			return nil, err
		}
		m.Members = m.Members.After(step, m.Applied)
		if step.Kind == wire.Step_EPOCH {
			m.Leases.FinishAcceptance()
		}
		if step.Kind == wire.Step_UPGRADE && m.Members.Version() == step.Version {
			m.Leases.NoteUpgrade(step.Version)
		}
		return nil, nil
	}
	m.noteProposal(proposalOf(e, batch))
	answers := make([]*pb.Answer, len(batch.Commands))
	m.Leases.History().Advance(batch.UnixMs)
	m.Leases.PrefetchCommands(batch.Commands)
	m.Leases.GoBy(batch.Rules)
	for i, cmd := range batch.Commands {
		answer := m.Leases.Apply(now, cmd)
		switch {
		case cmd.GetStep().GetKeepsVoters():
			m.Leases.NoteVotersKept()
		case cmd.GetStep().GetKind() == wire.Step_BARRIER:
			m.Members, _ = m.Members.Apply(cmd.GetStep())
		case cmd.GetCall().Kind().Is(pb.Write):
			m.writes = slices.Grow(m.writes, len(batch.Commands)-i)
			m.writes = append(m.writes, Write{cmd.GetCall(), m.Leases.Revision(), answer.GetRefusal(), cmd.NoRoom, awaited, m.Leases.FirstRevision(), batch.Rules})
			m.Keyspace.Applied(cmd.GetCall())
		case cmd.GetCall().GetSetSpares() != nil:
			answers[i] = m.setSpares(cmd.GetCall())
		case cmd.GetCall().GetBan() != nil:
			answers[i] = m.ban(cmd.GetCall())
		default:
			answers[i] = answer
		}
	}
	return answers, nil
}

func (m *Memory) ban(c *pb.Call) *pb.Answer {
	if late, refusal := m.Leases.Judge(c, "the list of bans", m.Bans.GetRevision(), m.Bans.Has(c.GetBan()) && m.Leases.DoneAt(c) != 0); late {
		return unless(refusal)
	}
	if refusal := m.Bans.RefuseEarlier(c.GetBan()); refusal != nil && !m.tookAnyBan() {
		return refusal.Answer()
	}
	list, refusal := m.Bans.Apply(c.GetBan(), c.Certificate, m.Leases.Revision())
	if refusal != nil {
		return refusal.Answer()
	}
	m.Leases.NoteDone(c)
	m.Bans = list
	m.newBans = list.Bans
	return &pb.Answer{}
}

// unless is a success, unless there is a refusal.
func unless(refusal *pb.Refusal) *pb.Answer {
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{}
}

func (m *Memory) setSpares(c *pb.Call) *pb.Answer {
	setAt := m.Leases.Orders().GetSparesSetAt()
	if late, refusal := m.Leases.Judge(c, "the list of spares", setAt, m.Leases.DoneAt(c) == setAt); late {
		return unless(refusal)
	}
	members, refusal := m.Members.WithSpares(c.GetSetSpares())
	if refusal != nil {
		return refusal.Answer()
	}
	m.Leases.NoteDone(c)
	m.Members = members
	return &pb.Answer{}
}

// JustSeated reports whether the last entry applied was a SEAT.
func (m *Memory) JustSeated() bool { return m.Applied.Index == m.Members.Seated.GetIndex() }

// TakeUpdate returns what the entries applied since the last call have done.
func (m *Memory) TakeUpdate() *Update {
	u := &Update{
		Head:      m.Leases.Head(m.Applied),
		Changes:   m.Leases.TakeChanges(),
		Bans:      m.newBans,
		Writes:    m.writes,
		Proposals: m.proposals,
		Marks:     m.Lineage.TakeChanges(),
	}
	u.Keyspace = m.Keyspace.TakeBatch(u.Head)
	if m.Members.Membership != m.stored {
		u.Membership = m.Members.Membership
	}
	m.stored = m.Members.Membership
	m.newBans = nil
	m.writes = nil
	m.proposals = nil
	return u
}

// ConfChange wraps a step as a configuration entry. The library wants no changes in it while the configuration
// is joint, and some at other times; the real ones come from membership.ConfChanges.
func ConfChange(step *wire.Step) *raftpb.ConfChangeV2 {
	cc := &raftpb.ConfChangeV2{Context: wire.Encode(step)}
	if joint := step.Phase == pb.Change_JOINT || step.Phase == pb.Change_HANDING_OVER; !joint && step.Kind != wire.Step_LEAVE {
		cc.Changes = []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode.Enum()}}
	}
	return cc
}

// SteppedFrom returns the newest configuration that any of the entries is a step from, or zero. It has been in force.
func SteppedFrom(entries []*raftpb.Entry) (config uint64) {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChangeV2 {
			step, _ := StepIn(e)
			config = max(config, step.GetConfig())
		}
	}
	return config
}

// StepIn decodes a configuration entry.
func StepIn(e *raftpb.Entry) (*wire.Step, error) {
	var cc raftpb.ConfChangeV2
	var step wire.Step
	if err := errors.Join(proto.Unmarshal(e.Data, &cc), proto.Unmarshal(cc.Context, &step)); err != nil {
		return nil, fmt.Errorf("%w: entry %d: %v", ErrCorrupt, e.GetIndex(), err)
	}
	return &step, nil
}

// Found writes a cluster's first state, on an empty store or on one that Seed has prepared.
func Found(w Writer, first *pb.Configuration) error {
	head := &wire.Head{}
	if err := get(w, HeadKey, head); err != nil {
		return err
	}
	head.Applied = &wire.EntryID{Index: 1, Term: 1}
	w.Set(HeadKey, wire.Encode(head))
	w.Set(membershipKey, wire.Encode(membership.Founded(first)))
	return nil
}

// IsMetadata reports whether a key is of the shards' metadata.
func IsMetadata(key []byte) bool { return len(key) > 0 && key[0] == metaPrefix[0] }

// Seed makes a store that holds only a dead cluster's metadata ready for Found. That cluster may have
// granted leases that its backup does not show, so the new one starts under embargo; embargo/restore.go
// says how it ends.
func Seed(w Writer, revision uint64, takenAtUnix int64) {
	w.Set(HeadKey, wire.Encode(&wire.Head{Revision: revision, Embargo: true, BackupTakenAtUnix: takenAtUnix}))
}

// SeedSponsors has the embargo of a store that Seed has prepared wait for the word that the old nodes are stopped.
func SeedSponsors(w Writer) error {
	head, err := Head(w)
	if err == nil {
		head.HadSponsors, head.AwaitsOldNodes = true, true
		w.Set(HeadKey, wire.Encode(head))
	}
	return err
}

// SeedBans carries a dead cluster's bans over to a store that Seed prepares.
func SeedBans(w Writer, revision uint64, all []*pb.Ban) {
	if len(all) > 0 {
		w.Set(bansKey, wire.Encode(&wire.Bans{Bans: all, Revision: revision}))
	}
}

// Bans reads which certificates a stored state has cut off.
func Bans(r Reader) (bans.List, error) {
	record := &wire.Bans{}
	return bans.List{Bans: record}, get(r, bansKey, record)
}

// Replay applies entries straight to a store, as a recovery does with the tail of a survivor's log.
func Replay(w Writer, entries []*raftpb.Entry) error {
	m, err := Load(w)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if _, err := m.Apply(0, e, false); err != nil {
			return err
		}
	}
	_, err = NewStorer().Store(w, m.TakeUpdate())
	return err
}

func get(r Reader, key []byte, into proto.Message) error {
	value, _, err := r.Get(key)
	if err != nil {
		return err
	}
	return decode(key, value, into)
}

func decode(key, value []byte, into proto.Message) error {
	if err := codec.Decode(value, into); err != nil {
		return fmt.Errorf("%w: record %q: %v", ErrCorrupt, key, err)
	}
	return nil
}

// scanKeys visits the keys that have the prefix and are above after, until visit returns false.
func scanKeys(r Reader, prefix, after string, visit func(key, value []byte) bool) error {
	// Names and keys are UTF-8, which has no 0xff.
	from := max(prefix, after+"\x00")
	to := prefix + "\xff"
	if from >= to {
		return nil
	}
	return r.Scan([]byte(from), []byte(to), visit)
}

// A record is a pointer to a message.
type record[T any] interface {
	*T
	proto.Message
}

func scan[T any, P record[T]](r Reader, prefix, after string, visit func(P) bool) error {
	var bad error
	err := scanKeys(r, prefix, after, func(key, value []byte) bool {
		record := P(new(T))
		bad = decode(key, value, record)
		return bad == nil && visit(record)
	})
	return errors.Join(err, bad)
}
