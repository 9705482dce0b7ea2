// Package records keeps what the choice of a holder goes by. That is logged, since it is needed just when the holder has gone, and perhaps
// the leader too. Package succession says what a record holds and how it changes. This one stores the records, and brings each command to them.
// A shard whose nodes give no positions has none.
//
// A record goes when the table has no more use for its shard, unless it is Lasting. So that one node cannot fill the table with
// those, each counts towards the share of the last holder that reported on it.
package records

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/embargo"
	"tenure/internal/core/index"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// A Table adds the records to the parts below it.
type Table struct {
	embargo.Table
	records   columns
	dataSince []uint64 // By NodeID: that of each node, where a search of all shards finds it in the cache.

	working
}

// working is the part of a Table that is not replicated, and differs between servers.
type working struct {
	changed   []RecordChange
	restarted []lease.ShardID
	loaded    lease.ShardID // The last shard whose record was loaded.
	memberIDs []memberID    // By NodeID.
	edited    struct {      // Spares each change an allocation.
		record  stored
		members members
	}
	fetched int // Never read.
}

// New returns a Table with no records.
func New(below embargo.Table) Table {
	return Table{Table: below, records: newColumns()}
}

// TakeRecords returns the changes since the last call, in order, and the shards of which a replica has restarted under a running node.
func (t *Table) TakeRecords() (changed []RecordChange, restarted []lease.ShardID) {
	restarted, t.restarted = t.restarted, nil
	return index.TakeFromBlock(&t.changed), restarted
}

// A RecordChange is a record to store, or with none, to delete.
type RecordChange struct {
	Shard string

	form    form
	flat    flat
	members members
	payer   string
	whole   *stored
}

// A RecordRoom spares the storing of each record its allocations.
type RecordRoom struct {
	record  stored
	history wire.History
	quorum  pb.Quorum
}

// Stored returns what to store, or nil. That is good until the room is used again.
func (c *RecordChange) Stored(room *RecordRoom) *wire.History {
	switch c.form {
	case noRecord:
		return nil
	case whole:
		return c.whole.encode(c.Shard, room)
	}
	room.record = stored{c.flat.expand(&c.members), c.payer}
	return room.record.encode(c.Shard, room)
}

// Record returns a copy of what the log keeps of a shard's history. It is small enough to be inlined, and so allocates nothing
// unless the caller keeps the result.
func (t *Table) Record(id lease.ShardID) *succession.Record {
	r := t.readRecord(id, new(members))
	return &r
}

// A RecordCopy is room for a record, for a caller that keeps one and then another.
type RecordCopy struct {
	succession.Record
	members members
}

// CopyRecord is Record, in the room given.
func (t *Table) CopyRecord(id lease.ShardID, room *RecordCopy) *succession.Record {
	room.Record = t.readRecord(id, &room.members)
	return &room.Record
}

func (t *Table) readRecord(id lease.ShardID, room *members) succession.Record {
	s := t.Shard(id)
	if s.Form == noRecord && s.Format9 {
		r, _ := t.Migrated(id)
		return r
	}
	return t.records.read(id, s.Form, room)
}

// simple reports whether the shard's record is sure to have no marks, restarts or last words, so that it need not be read for those.
func simple(s *lease.Shard) bool { return s.Form != whole && !s.Format9 }

// Marked reports whether any replica of the shard has a mark. Like the next two, it reads the record only if it must.
func (t *Table) Marked(id lease.ShardID) bool { return !simple(t.Shard(id)) && t.Record(id).Marked() }

// InQuorum reports whether a node is a member of the shard's quorum.
func (t *Table) InQuorum(id lease.ShardID, n *lease.Node) bool {
	return t.Shard(id).Form != noRecord && t.Record(id).Quorum.Has(n.Name)
}

// Intact reports whether the shard's holder is sure to have all that it has confirmed.
func (t *Table) Intact(id lease.ShardID, holder *lease.Node) bool {
	s := t.Shard(id)
	return s.Form != whole || t.Record(id).Intact(holder.Name, uint64(s.Token))
}

// DoubtRecords is called when a loss of history is accepted. The lost history may have had later holders, so each record is as one from a backup.
func (t *Table) DoubtRecords() {
	positioned := func(c lease.Candidate) bool { return t.Node(c.Node).Positioned }
	for id := lease.ShardID(1); id <= t.LastShard(); id++ {
		switch s, record := t.Shard(id), t.Record(id); {
		case !t.KeepsThinRecords() && !record.Quorum.Set() && (record.Kind != succession.None || slices.ContainsFunc(s.Entries(), positioned)):
			t.editRecord(id, func(r *stored) {
				restarts := r.Restarts // They show whether the holder is intact.
				r.Restore(t.ReplicasOf(s))
				r.Restarts = restarts
			})
		case record.Final:
			t.editRecord(id, func(r *stored) { r.Final = false })
		}
	}
}

// DropRecord drops the record of a shard that is absent.
func (t *Table) DropRecord(id lease.ShardID) {
	t.SetSuccession(id, nil)
	t.replaceRecord(id, nil)
}

// DropLasting drops a lasting record, so that it no longer keeps its shard in the table.
func (t *Table) DropLasting(id lease.ShardID) {
	t.EditShard(id)
	t.DropKnown(id)
	t.replaceRecord(id, nil)
}

// editRecord is the way to a record that a command changes. It also moves one of format 9 to the present format.
func (t *Table) editRecord(id lease.ShardID, change func(*stored)) {
	s, next := t.Shard(id), &t.edited.record
	switch {
	case t.UnderFormerRules(): // Those rules had none of these records.
		return
	case s.Absent(): // Another server may have removed it already.
		return
	case s.Form == noRecord && s.Format9:
		next.Record, next.payer = t.Migrated(id)
	default:
		*next = stored{t.records.read(id, s.Form, &t.edited.members), t.records.payer(id, s.Form)}
	}
	change(next)
	t.DropFormat9(id)
	t.replaceRecord(id, next)
	t.TouchOf(t.Touch(id)).Recorded = true
}

// replaceRecord stores a shard's next record, or deletes its record if next is nil.
func (t *Table) replaceRecord(id lease.ShardID, next *stored) {
	s := t.Shard(id)
	if next == nil && s.Form == noRecord {
		return
	}
	t.place(id, next)
	c := index.AppendInBlocks(&t.changed, t.LastShard())
	switch c.Shard, c.form = s.Name, s.Form; s.Form {
	case whole:
		c.whole = *t.records.wholes.At(id)
	case flatSettled, flatUnsettled:
		c.flat, c.payer = *t.records.flats.At(id), t.records.payer(id, s.Form)
		t.records.name(&c.flat, &c.members)
	}
}

func (t *Table) place(id lease.ShardID, next *stored) {
	s := t.Shard(id)
	s.Lasting = next != nil && next.Lasting()
	if next != nil && !s.Lasting {
		next.payer = ""
	}
	s.Form = t.records.write(id, s.Form, next)
}

// LoadRecord reports false if the table lacks the record's shard. It keeps no name of the shard, its payer or its quorum's members.
// It changes nothing that the loading of candidacies reads, so the two may go on at once.
func (t *Table) LoadRecord(h *wire.History) bool {
	id := t.loaded + 1 // Shards and records are both loaded in the order of their names.
	if id > t.LastShard() || t.Shard(id).Name != h.Shard {
		id = t.ShardNamed(h.Shard)
	}
	if t.loaded = id; id != 0 {
		t.edited.record = decodeRecord(h)
		t.place(id, &t.edited.record)
	}
	return id != 0
}

// ownName returns a node's name in a string that points into no entry or record, and is shared if the table has the node.
func (t *Table) ownName(node string) string {
	if n := t.NodeNamed(node); n != nil {
		return n.Name
	}
	return strings.Clone(node)
}

// Reported applies what a holder has said of its shards' positions, and what a standby has said of whom it follows.
func (t *Table) Reported(m *wire.Reported) {
	node := t.ownName(m.Node)
	for batch := range slices.Chunk(m.Shards, lease.Batch) {
		var names [lease.Batch]string
		for i, news := range batch {
			names[i] = news.Name
		}
		ids := t.ShardsNamed(names[:len(batch)])
		t.PrefetchHistories(ids)
		t.prefetchMembers(batch)
		for i, news := range batch {
			if s := t.Shard(ids[i]); s.LastToken() == lease.Token(news.Token) && news.Token != 0 {
				t.editRecord(ids[i], func(r *stored) { t.takeReport(r, node, news, s.Token == 0) })
			}
		}
	}
	for _, shard := range m.Proven {
		t.prove(t.ShardNamed(shard), node, m.ProvenAt)
	}
}

func (t *Table) takeReport(r *stored, holder string, news *wire.Reported_Shard, late bool) {
	reading := readingOf(news.Kind, news.Epoch, news.Offset)
	if late && (news.Occasion == wire.Reported_Shard_LEAVING || news.Occasion == wire.Reported_Shard_MEASURED || news.Occasion == wire.Reported_Shard_MISSED) {
		return // The lease may have ended in a failure, and its successor may have been chosen without this.
	}
	switch news.Occasion {
	case wire.Reported_Shard_LED:
		r.Led(holder)
	case wire.Reported_Shard_LEAVING, wire.Reported_Shard_LEFT:
		r.Leaves(news.Token, reading, late)
	case wire.Reported_Shard_FINAL:
		if !t.KeepsThinRecords() {
			r.Concede(holder, news.Token, reading)
		}
		r.Stopped(holder, news.Token, reading, late)
	case wire.Reported_Shard_UNMEASURED:
		r.Unmeasurable(holder)
	case wire.Reported_Shard_MISSED:
		r.Missed = int(news.Offset)
	case wire.Reported_Shard_MEASURED:
		t.takeMeasurement(r, holder, news)
		if !t.KeepsThinRecords() {
			r.Reigns(news.Token, reading)
		}
	}
}

func (t *Table) takeMeasurement(r *stored, holder string, news *wire.Reported_Shard) {
	hasRoom := t.hasRoom(r, holder)
	if !hasRoom && !r.Lasting() {
		return
	}
	m := succession.Measurement{Reading: readingOf(news.Kind, news.Epoch, news.Offset), ReadAt: news.ReadAt, MaxLag: news.MaxLag, IfNoneSince: news.GetIfNoneSince()}
	if news.IfNoneSince != nil {
		m.Quorum = new(quorumIn(news.Quorum))
	}
	r.Measured(holder, news.Token, m, t.Revision())
	if hasRoom && holder != "" {
		r.payer = holder
	}
}

// hasRoom reports whether a node's share has room for the record, were that lasting.
func (t *Table) hasRoom(r *stored, node string) bool {
	return r.payer == node || t.records.paidBy(node) < t.Limits.Share
}

// prove is told that a replica follows the holder of a token or a later one, and reports whether that has ended the replica's mark.
func (t *Table) prove(id lease.ShardID, node string, token uint64) bool {
	if r := *t.Record(id); t.Shard(id).Absent() || !r.Prove(node, token) {
		return false
	}
	t.editRecord(id, func(r *stored) { r.Prove(node, token) })
	return true
}

// Rebuilt applies an operator's word that a node's replicas have been rebuilt, which ends their marks.
func (t *Table) Rebuilt(r *pb.RebuiltRequest) *pb.Answer {
	n := t.NodeNamed(r.Node)
	if n == nil {
		return pb.Refuse(pb.Reason_NOT_FOUND, "there is no node %s; `tenure node list` has their names", r.Node).Answer()
	}
	response := &pb.RebuiltResponse{}
	for _, id := range n.Slots() {
		if strings.HasPrefix(t.Shard(id).Name, r.Prefix) && t.prove(id, n.Name, r.GetIfNoneSince()) {
			response.Shards++
		}
	}
	return &pb.Answer{Response: &pb.Answer_Rebuilt{Rebuilt: response}}
}

// Follows applies a node's word that its replicas follow their holders, which ends their marks.
func (t *Table) Follows(r *pb.FollowsRequest) *pb.Refusal {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal
	}
	for i, id := range t.ShardsNamed(r.Shards) {
		// A higher token than the shard has had is of another shard, and a shard that is vacant since version 9 has no last token.
		if token := lease.Token(r.Tokens[i]); token <= t.Shard(id).LastToken() {
			t.prove(id, n.Name, uint64(token))
		}
	}
	return nil
}

// NoteReplicaRestart records that a replica may have lost data while its node ran on. A standby's
// restart matters only if the shard can have a quorum.
func (t *Table) NoteReplicaRestart(id lease.ShardID, n *lease.Node) {
	s := t.Shard(id)
	if t.Record(id).Kind >= succession.Ordered || s.Holder == n.ID || s.Token == 0 && s.LastToken() != 0 { // The log does not keep who held it last.
		t.editRecord(id, func(r *stored) { r.Restarted(n.Name, t.Revision()) })
	}
	if s.LastHolder == n.ID {
		s.Continuous = false
	}
	t.restarted = append(t.restarted, id)
}

// RestartedSinceRead reports whether a node's replica may have lost data since the shard's known position was read. After a restore
// or an accepted loss every one may have, since the log has missed some restarts.
func (t *Table) RestartedSinceRead(r *succession.Record, n lease.NodeID) bool {
	return r.ReadAt < max(t.dataSince[n], t.FirstRevision()) || len(r.Restarts) > 0 && r.RestartedSince(t.NameOf(n), r.ReadAt)
}

// NoteData caches dataSince for a node that has been loaded, or has registered.
func (t *Table) NoteData(n *lease.Node) {
	for len(t.dataSince) <= int(n.ID) {
		t.dataSince = append(t.dataSince, 0)
	}
	t.dataSince[n.ID] = dataSince(n)
}

// dataSince is the revision from which the node vouches that its replicas have lost nothing, except as its stands have said.
func dataSince(n *lease.Node) uint64 {
	if n.GenerationSince != 0 {
		return n.GenerationSince
	}
	return n.Incarnation
}

// GenerationSince returns the field of the record that a registration is about to give the node.
func GenerationSince(n *lease.Node, r *pb.RegisterRequest) uint64 {
	if r.Generation == 0 || r.Generation != n.Generation {
		return 0
	}
	return dataSince(n)
}

// Remember keeps the name of a replica that has no entry for a shard any more. If the shard has bare
// numbers, or may have, the next grant must mark that replica.
func (t *Table) Remember(id lease.ShardID, n *lease.Node) {
	s, r := t.Shard(id), t.Record(id)
	mayBeBare := r.Kind == succession.None && s.LastToken() != 0 && (s.Token == 0 || n.Positioned || t.Node(s.Holder).Positioned)
	if len(s.Entries()) > 0 && (r.Kind == succession.Bare || mayBeBare) {
		t.editRecord(id, func(r *stored) { r.Remember(n.Name) })
	}
}

// Outlast is called just before a shard loses its last entry, or a lease when it has none. The record would go with that, and a replica
// that lags could then start alone and win. So it stays until the shard is retired.
func (t *Table) Outlast(id lease.ShardID, n *lease.Node) {
	if s := t.Shard(id); t.KeepsThinRecords() || s.Form == noRecord && !s.Format9 || s.Retired {
		return
	}
	t.EditShard(id)
	t.editRecord(id, func(r *stored) {
		if r.Kind == succession.Bare {
			r.Remember(n.Name)
		}
		if !r.Lasting() && r.Guards() && t.hasRoom(r, n.Name) {
			r.Orphaned, r.payer = true, n.Name
		}
	})
}

// RecordEnd updates the record of a shard whose lease is about to end.
func (t *Table) RecordEnd(id lease.ShardID, holder *lease.Node, how lease.Ending) {
	s := t.Shard(id)
	// Only a holder that merely stops leaves its successor the max_lag. Whatever an operator or the balancer has asked for loses nothing.
	if how == lease.HandedOver && s.Lasting && !t.KeepsThinRecords() && t.Gist(id).Bounded && (s.Successor != 0 || holder.Drained || s.Candidate(holder.ID) != nil) {
		t.editRecord(id, func(r *stored) { r.Planned(uint64(s.Token)) })
	}
	if s.Format9 || !simple(s) && !t.Record(id).Leaving.IsZero() {
		t.editRecord(id, func(r *stored) { r.Ended(how == lease.HandedOver) })
	}
	if len(s.Entries()) == 0 {
		t.Outlast(id, holder)
	}
}

// RecordGrant updates the record of a vacant shard that is about to be granted. choice is the command's Choice for the shard, or nil.
// declared is the quorum that the winner declares, if the choice needs that.
func (t *Table) RecordGrant(id lease.ShardID, n *lease.Node, accepted bool, choice *wire.Choice, declared succession.Quorum) {
	s := t.Shard(id)
	if choice == nil && !s.Format9 && (s.Form == noRecord || !accepted && (s.Form == flatSettled || t.Record(id).Settled())) {
		return
	}
	if !s.Lasting && t.records.paidBy(n.Name) >= t.Limits.Share {
		declared = succession.Quorum{}
	}
	g := succession.Grant{Winner: n.Name, Token: t.Revision(), Accepted: accepted, Chosen: choice != nil, Choice: DecodeChoice(choice), Quorum: declared}
	t.editRecord(id, func(r *stored) {
		if g.Kind == succession.Bare || r.Kind == succession.Bare {
			g.Replicas = t.ReplicasOf(s)
		}
		r.Granted(g)
		if g.MaxLag != nil && r.payer == "" {
			r.payer = n.Name
			r.Bounded = r.Bounded && (s.Lasting || t.records.paidBy(n.Name) < t.Limits.Share)
		}
		if g.Quorum.Set() && r.payer == "" {
			r.payer = n.Name
		}
	})
}

// ReplicasOf is in order of name, since the entries are in another order on a server that has restarted.
func (t *Table) ReplicasOf(s *lease.Shard) (names []string) {
	for _, c := range s.Entries() {
		names = append(names, t.NameOf(c.Node))
	}
	slices.Sort(names)
	return names
}

// Choices are those of the command that is being applied, in the order of its shards.
type Choices []*wire.Choice

// Take returns the choice for the command's next shard, or nil.
func (cs *Choices) Take(shard string) (c *wire.Choice) {
	if len(*cs) > 0 && (*cs)[0].Shard == shard {
		c, *cs = (*cs)[0], (*cs)[1:]
	}
	return c
}

// PrefetchChoices fetches some shards, with their names and records.
func (t *Table) PrefetchChoices(ids []lease.ShardID) {
	t.Prefetch(ids)
	t.PrefetchHistories(ids)
	t.PrefetchNames(ids)
}

// PrefetchHistories fetches what Record will need.
func (t *Table) PrefetchHistories(ids []lease.ShardID) {
	sum := 0
	for _, id := range ids {
		if f := t.records.flats.Find(id); f != nil {
			sum += int(f.payer)
		}
	}
	t.fetched = sum
}

// PrefetchMembers fetches what it takes to store records that have those names.
func (t *Table) PrefetchMembers(names []string) { t.fetched = t.records.roster.prefetch(names) }

func (t *Table) prefetchMembers(batch []*wire.Reported_Shard) {
	var names [lease.Batch * len(members{})]string
	all := names[:0]
	for _, news := range batch {
		all = append(all, news.Quorum.GetMembers()...)
	}
	t.PrefetchMembers(all)
}
