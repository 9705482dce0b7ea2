package lease

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// What the choice of a holder goes by is logged, since it is needed just when the holder has gone, and perhaps the leader too.
// Package succession says what a record holds and how it changes. This file stores the records, and brings each command to them.
// A shard whose nodes give no positions has none.
//
// A record goes when the table has no more use for its shard, unless it is Lasting. So that one node cannot fill the table with
// those, each counts towards the share of the last holder that reported on it.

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
func (t *Table) Record(id ShardID) *succession.Record {
	r := t.readRecord(id, new(members))
	return &r
}

// A RecordCopy is room for a record, for a caller that keeps one and then another.
type RecordCopy struct {
	succession.Record
	members members
}

// CopyRecord is Record, in the room given.
func (t *Table) CopyRecord(id ShardID, room *RecordCopy) *succession.Record {
	room.Record = t.readRecord(id, &room.members)
	return &room.Record
}

func (t *Table) readRecord(id ShardID, room *members) succession.Record {
	s := t.Shard(id)
	if s.form == noRecord && s.format9 {
		return t.migrated(id).Record
	}
	return t.records.read(id, s.form, room)
}

func (t *Table) migrated(id ShardID) *stored {
	s := t.Shard(id)
	return migrate(t.knownRecord(id), t.successions[id], s.Token, max(s.movedAt, uint64(s.Token)))
}

// simple reports whether the shard's record is sure to have no marks, restarts or last words, so that it need not be read for those.
func (s *Shard) simple() bool { return s.form != whole && !s.format9 }

// editRecord is the way to a record that a command changes. It also moves one of format 9 to the present format.
func (t *Table) editRecord(id ShardID, change func(*stored)) {
	s, next := t.Shard(id), &t.edited.record
	switch {
	case s.absent(): // Another server may have removed it already.
		return
	case s.form == noRecord && s.format9:
		*next = *t.migrated(id)
	default:
		*next = stored{t.records.read(id, s.form, &t.edited.members), t.records.payer(id, s.form)}
	}
	change(next)
	t.dropFormat9(id)
	t.replaceRecord(id, next)
	t.touched[t.touch(id).touched-1].Recorded = true
}

// replaceRecord takes nil for a record that is to go.
func (t *Table) replaceRecord(id ShardID, next *stored) {
	s := t.Shard(id)
	if next == nil && s.form == noRecord {
		return
	}
	t.place(id, next)
	c := appendInBlocks(&t.changes.Records, t.lastID)
	switch c.Shard, c.form = s.Name, s.form; s.form {
	case whole:
		c.whole = *t.records.wholes.at(id)
	case flatSettled, flatUnsettled:
		c.flat, c.payer = *t.records.flats.at(id), t.records.payer(id, s.form)
		t.records.name(&c.flat, &c.members)
	}
}

func (t *Table) place(id ShardID, next *stored) {
	s := t.Shard(id)
	s.known = next != nil && next.Lasting()
	if next != nil && !s.known {
		next.payer = ""
	}
	s.form = t.records.write(id, s.form, next)
}

// LoadRecord reports false if the table lacks the record's shard. It keeps no name of the shard, its payer or its quorum's members.
func (t *Table) LoadRecord(h *wire.History) bool {
	id := t.ShardNamed(h.Shard)
	if id != 0 {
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

// reported applies the command.
func (t *Table) reported(m *wire.Reported) {
	node := t.ownName(m.Node)
	for batch := range slices.Chunk(m.Shards, Batch) {
		var names [Batch]string
		for i, news := range batch {
			names[i] = news.Name
		}
		ids := t.ShardsNamed(names[:len(batch)])
		t.PrefetchHistories(ids)
		t.prefetchMembers(batch)
		for i, news := range batch {
			if s := t.Shard(ids[i]); s.LastToken() == Token(news.Token) && news.Token != 0 {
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
	if late && (news.Occasion == wire.Reported_Shard_LEAVING || news.Occasion == wire.Reported_Shard_MEASURED) {
		return // The lease may have ended in a failure, and its successor may have been chosen without this.
	}
	switch news.Occasion {
	case wire.Reported_Shard_LED:
		r.Led(holder)
	case wire.Reported_Shard_LEAVING, wire.Reported_Shard_LEFT:
		r.Leaves(news.Token, reading, late)
	case wire.Reported_Shard_FINAL:
		r.Stopped(holder, news.Token, reading, late)
	case wire.Reported_Shard_UNMEASURED:
		r.Unmeasurable(holder)
	case wire.Reported_Shard_MEASURED:
		hasRoom := r.payer == holder || t.records.paid[holder] < t.limits.share
		if !hasRoom && !r.Lasting() {
			return
		}
		m := succession.Measurement{Reading: reading, ReadAt: news.ReadAt, MaxLag: news.MaxLag, IfNoneSince: news.GetIfNoneSince()}
		if news.IfNoneSince != nil {
			m.Quorum = new(quorumIn(news.Quorum))
		}
		r.Measured(holder, news.Token, m, t.Revision())
		if hasRoom && holder != "" {
			r.payer = holder
		}
	}
}

// prove takes the word that a replica follows the holder of a token or a later one, and reports whether that has ended a mark.
func (t *Table) prove(id ShardID, node string, token uint64) bool {
	if r := *t.Record(id); t.Shard(id).absent() || !r.Prove(node, token) {
		return false
	}
	t.editRecord(id, func(r *stored) { r.Prove(node, token) })
	return true
}

func (t *Table) rebuilt(r *pb.RebuiltRequest) *pb.Answer {
	n := t.NodeNamed(r.Node)
	if n == nil {
		return pb.Refuse(pb.Reason_NOT_FOUND, "there is no node %s; `tenure node list` has their names", r.Node).Answer()
	}
	response := &pb.RebuiltResponse{}
	for _, id := range n.slots() {
		if strings.HasPrefix(t.Shard(id).Name, r.Prefix) && t.prove(id, n.Name, r.GetIfNoneSince()) {
			response.Shards++
		}
	}
	return &pb.Answer{Response: &pb.Answer_Rebuilt{Rebuilt: response}}
}

func (t *Table) follows(r *pb.FollowsRequest) *pb.Refusal {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal
	}
	for i, id := range t.ShardsNamed(r.Shards) {
		// A higher token than the shard has had is of another shard, and a shard that is vacant since version 9 has no last token.
		if token := Token(r.Tokens[i]); token <= t.Shard(id).LastToken() {
			t.prove(id, n.Name, uint64(token))
		}
	}
	return nil
}

// noteReplicaRestart takes a replica that may have lost data while its node ran on. A standby's restart matters only if the shard can have a quorum.
func (t *Table) noteReplicaRestart(id ShardID, n *Node) {
	s := t.Shard(id)
	if t.Record(id).Kind >= succession.Ordered || s.Holder == n.ID || s.Token == 0 && s.LastToken() != 0 { // The log does not keep who held it last.
		t.editRecord(id, func(r *stored) { r.Restarted(n.Name, t.Revision()) })
	}
	if s.LastHolder == n.ID {
		s.Continuous = false
	}
	t.changes.Restarted = append(t.changes.Restarted, id)
}

// RestartedSinceRead reports whether a node's replica may have lost data since the shard's known position was read. After a restore
// or an accepted loss every one may have, since the log has missed some restarts.
func (o *Office) RestartedSinceRead(r *succession.Record, n NodeID) bool {
	return r.ReadAt < max(o.dataSince[n], o.FirstRevision()) || len(r.Restarts) > 0 && r.RestartedSince(o.name(n), r.ReadAt)
}

// dataSince is the revision from which the node vouches that its replicas have lost nothing, except as its stands have said.
func (n *Node) dataSince() uint64 {
	if n.GenerationSince != 0 {
		return n.GenerationSince
	}
	return n.Incarnation
}

// generationSince returns the field of the record that a registration is about to give the node.
func (n *Node) generationSince(r *pb.RegisterRequest) uint64 {
	if r.Generation == 0 || r.Generation != n.Generation {
		return 0
	}
	return n.dataSince()
}

// remember takes a replica that has no entry for a shard any more. If the shard has bare numbers, or may have, the next grant must mark it.
func (t *Table) remember(id ShardID, n *Node) {
	s, r := t.Shard(id), t.Record(id)
	mayBeBare := r.Kind == succession.None && s.LastToken() != 0 && (s.Token == 0 || n.Positioned || t.nodes[s.Holder].Positioned)
	if t.rules >= wire.RulesOf10 && len(s.entries()) > 0 && (r.Kind == succession.Bare || mayBeBare) {
		t.editRecord(id, func(r *stored) { r.Remember(n.Name) })
	}
}

// recordEnd takes a lease that is about to end.
func (t *Table) recordEnd(id ShardID, how Ending) {
	switch s := t.Shard(id); {
	case t.rules < wire.RulesOf10:
		t.bequeathFloor(id, s.Token, how)
	case s.format9 || !s.simple() && !t.Record(id).Leaving.IsZero():
		t.editRecord(id, func(r *stored) { r.Ended(how == HandedOver) })
	}
}

// recordGrant takes a vacant shard that is about to be granted, and the command's Choice for it, if there is one.
func (t *Table) recordGrant(id ShardID, n *Node, accepted bool, choice *wire.Choice) {
	s := t.Shard(id)
	switch {
	case t.rules < wire.RulesOf10:
		t.overrule(id, accepted)
		t.succeed(id, n, accepted)
		return
	case choice == nil && !s.format9 && (s.form == noRecord || !accepted && (s.form == flatSettled || t.Record(id).Settled())):
		return
	}
	g := succession.Grant{Winner: n.Name, Token: t.Revision(), Accepted: accepted, Chosen: choice != nil, Choice: decodeChoice(choice)}
	t.editRecord(id, func(r *stored) {
		if g.Kind == succession.Bare || r.Kind == succession.Bare {
			g.Replicas = t.replicasOf(s)
		}
		r.Granted(g)
		if g.MaxLag != nil && r.payer == "" {
			r.payer = n.Name
			r.Bounded = r.Bounded && (s.known || t.records.paid[n.Name] < t.limits.share)
		}
	})
}

// replicasOf is in order of name, since the entries are in another order on a server that has restarted.
func (t *Table) replicasOf(s *Shard) (names []string) {
	for _, c := range s.entries() {
		names = append(names, t.name(c.Node))
	}
	slices.Sort(names)
	return names
}

// choices are those of the command that is being applied, in the order of its shards.
type choices []*wire.Choice

func (cs *choices) take(shard string) (c *wire.Choice) {
	if len(*cs) > 0 && (*cs)[0].Shard == shard {
		c, *cs = (*cs)[0], (*cs)[1:]
	}
	return c
}
