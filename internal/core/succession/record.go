package succession

import "slices"

// A Record is what the log keeps of a shard's history. Its methods never change a slice in place, so a copy is safe to keep.
type Record struct {
	// Kind is that of the positions by which the shard's holders are chosen. Once it is Paired, only an accepted loss changes it.
	Kind Kind
	// Known is the position that the next holder must reach. It is Final if the last holder stopped there, until the next grant.
	Known Position
	Final bool
	// Exact says that the known position was left by planned work, so that no max_lag applies to it. It lasts until the next measurement.
	Exact bool
	// Leaving is the last position that the holder gave while it was asked to give the shard up. It becomes known if the holder then leaves by plan.
	Leaving Position
	// Unmeasured names a holder that has stopped giving positions, and may have got anywhere.
	Unmeasured string
	// Missed is how many probes in a row the holder has left without a position. It is logged so that no election begins the count again.
	Missed int

	// MaxLag is the bound under which the known position was last measured, if Bounded. It outlasts the candidates that asked for it.
	Bounded bool
	MaxLag  uint64

	Quorum      Quorum
	QuorumSetAt uint64
	// ReadAt is a revision from before the holder's last measurement. Restarts has the later restarts of replicas whose nodes ran on.
	ReadAt   uint64
	Restarts []Restart

	// Marks are in order of name. MarkedAt is the token of the last grant that left any.
	Marks    []Mark
	MarkedAt uint64

	// Restored says that the record came from a backup, or has outlived an accepted loss of history, so that it may have missed failovers.
	// That ends with the next grant, or when the holder shows that it still leads. Without a quorum, the marks name the replicas to wait for.
	Restored bool
	// Orphaned says that the shard's last node has left since its last grant, and that the record would keep some replica from winning.
	Orphaned bool
}

// A Quorum says that each write which is confirmed beyond the known position is on so many of the members. The zero one says nothing.
type Quorum struct {
	Members []string // In order.
	Copies  int
}

// Set reports whether the shard has a quorum.
func (q Quorum) Set() bool { return q.Copies > 0 }

// Has reports whether a node is a member.
func (q Quorum) Has(node string) bool { return slices.Contains(q.Members, node) }

// Needs is how many members must answer, for every confirmed write to be on at least one of them.
func (q Quorum) Needs() int { return len(q.Members) - q.Copies + 1 }

// Equal reports whether two quorums say the same.
func (q Quorum) Equal(other Quorum) bool {
	return q.Copies == other.Copies && slices.Equal(q.Members, other.Members)
}

// A Restart is a time at which a replica may have lost data.
type Restart struct {
	Node     string
	Revision uint64
}

// Lasting reports whether the record must outlast all of the shard's nodes. If it went with them, a replica that lags could start alone and win.
func (r *Record) Lasting() bool { return r.Bounded || r.Quorum.Set() || r.Restored || r.Orphaned }

// Guards reports whether the record, even with no quorum or bound, would keep some replica from winning.
func (r *Record) Guards() bool {
	return r.Final || !r.Known.IsZero() || r.Unmeasured != "" || r.Marked()
}

// Demands reports whether a node must offer its position before it may have the shard.
func (r *Record) Demands() bool {
	return r.Quorum.Set() || r.Unmeasured != "" || r.Bounded && !r.Known.IsZero() || r.Restored && len(r.Marks) > 0
}

// Own returns the position that a holder's reading gives the shard, if it gives one. A holder has stored its token before any write,
// so a reading with another epoch is not of its reign. Until epochs have taken over, that reading's offset still counts.
func (r *Record) Own(reading Reading, token uint64) (_ Position, ok bool) {
	if reading.Kind == Paired && reading.Epoch == token {
		return reading.Position, true
	}
	return reading.bare(), reading.Kind != None && r.Kind != Paired && (reading.Kind == Ordered || !r.Quorum.Set())
}

// Led is told that the holder has begun to lead, which makes the holder's history the shard's.
func (r *Record) Led(holder string) {
	r.Prove(holder, r.MarkedAt)
	if r.lapses() && !r.Final {
		r.Known = Position{}
	}
}

// AwaitsReign reports whether Led would change anything.
func (r *Record) AwaitsReign(holder string) bool {
	return r.HasMark(holder) || r.lapses() && !r.Final && !r.Known.IsZero()
}

// lapses reports whether the known position is good only until the next holder leads. Bare numbers may start again at a promotion,
// unless a max_lag is measured by them.
func (r *Record) lapses() bool { return r.Kind <= Bare && !r.Bounded }

// A Measurement is a reading that a holder which leads has been asked for.
type Measurement struct {
	Reading
	ReadAt uint64
	MaxLag *uint64 // The bound that the shard is to have.
	// If Quorum is not nil it replaces the shard's, unless that was set after the revision IfNoneSince.
	Quorum      *Quorum
	IfNoneSince uint64
}

// Measured applies a holder's measurement at a revision. It may raise the known position (line 3), and set the quorum (line 5).
func (r *Record) Measured(holder string, token uint64, m Measurement, revision uint64) {
	p, ok := r.Own(m.Reading, token)
	vouches := ok && r.Intact(holder, token) && CanVouch(m.Reading, token)
	if q := m.Quorum; q != nil && r.QuorumSetAt <= m.IfNoneSince && (vouches || !r.NeedsReading(*q)) {
		r.Quorum, r.QuorumSetAt = *q, revision
		if q.Set() && vouches && r.Kind != Paired { // Every winner must now reach this reading, so no earlier fork can matter.
			r.Kind, r.Known, r.Marks, r.MarkedAt = m.Kind, p, nil, 0
		}
	}
	if !ok {
		return
	}
	r.adopt(m.Kind, p)
	r.Prove(holder, r.MarkedAt)
	r.Unmeasured, r.Missed, r.Exact = "", 0, false
	switch {
	case m.MaxLag != nil || r.Quorum.Set():
		r.raise(p)
	case r.Bounded && !r.Final: // The max_lag has been taken away. Without one, the position that was measured for it would have to be reached exactly.
		r.Known = Position{}
	}
	r.Bounded, r.MaxLag = m.MaxLag != nil, 0
	if r.Bounded {
		r.MaxLag = *m.MaxLag
	}
	if r.Quorum.Set() && vouches {
		r.ReadAt = max(r.ReadAt, m.ReadAt)
		r.Restarts = slices.DeleteFunc(slices.Clone(r.Restarts), func(e Restart) bool { return e.Revision <= r.ReadAt })
	}
}

// AwaitsReading reports whether the record has yet to hear that the holder of a token leads. A quorum keeps out earlier reigns by itself,
// and needs to hear only of the first.
func (r *Record) AwaitsReading(token uint64) bool {
	if r.Quorum.Set() {
		return r.Kind == Paired && r.Known.Epoch == 0
	}
	return r.Restored || r.Kind == Paired && r.Known.Epoch < token
}

// Reigns is told of a reading from a holder that leads. From then on no replica wins that lacks its token (line 3).
func (r *Record) Reigns(token uint64, reading Reading) {
	if _, ok := r.Own(reading, token); !ok {
		return
	}
	if r.Restored = false; r.Kind == Paired {
		r.raise(Position{Epoch: token})
		r.Marks = nil
	}
}

// Intact reports whether a holder is sure to have all that it has confirmed. One whose replica has restarted under its lease may have
// lost some of that, so its position cannot say where the confirmed writes end.
func (r *Record) Intact(holder string, token uint64) bool { return !r.RestartedSince(holder, token) }

// NeedsReading reports whether a quorum claims anything new. A reading that is not needed may have writes that no other replica has
// yet, and the shard would wait for those if the holder died.
func (r *Record) NeedsReading(q Quorum) bool { return q.Set() && !q.Equal(r.Quorum) }

// CanVouch reports whether a holder's reading can go with a quorum. A bare number could not show that a member's writes are the shard's.
func CanVouch(reading Reading, token uint64) bool {
	return reading.Kind == Ordered || reading.Kind == Paired && reading.Epoch == token
}

// Leaves records a reading from a holder that may be about to give the shard up. If late is set, the holder has already done so by plan.
func (r *Record) Leaves(token uint64, reading Reading, late bool) {
	switch p, ok := r.Own(reading, token); {
	case !ok:
	case late:
		r.raise(p)
	case r.Leaving.Below(p):
		r.adopt(reading.Kind, p)
		r.Leaving = p
	}
}

// Stopped records the position at which a holder took its last write. late says that the lease has ended meanwhile.
func (r *Record) Stopped(holder string, token uint64, reading Reading, late bool) {
	p, ok := r.Own(reading, token)
	if !ok {
		return
	}
	r.adopt(reading.Kind, p)
	r.Prove(holder, r.MarkedAt)
	if r.lapses() && !late && !r.Final {
		r.Known = Position{}
	}
	r.raise(p)
	r.raise(r.Leaving)
	r.Final = r.Final || p.Offset >= r.Known.Offset && r.Intact(holder, token)
	r.Unmeasured = ""
}

// Concede comes just before Stopped. A holder that was chosen within the max_lag may stop short of an earlier reign's offset, which no
// replica will then ever reach. Its own last position takes that one's place.
func (r *Record) Concede(holder string, token uint64, reading Reading) {
	p, ok := r.Own(reading, token)
	if ok && r.Bounded && !r.Final && !r.Exact && !r.Quorum.Set() && r.Kind != Paired && p.Below(r.Known) && p.Within(r.MaxLag, r.Known) && r.Intact(holder, token) {
		r.Known = p
	}
}

// Unmeasurable records that a holder may be writing, and gives no position.
func (r *Record) Unmeasurable(holder string) {
	if !r.Final {
		r.Unmeasured = holder
	}
}

// Planned is called just before a lease ends for planned work. A holder that was itself chosen within the max_lag may never have
// reached the known position, and its successor then need not either.
func (r *Record) Planned(token uint64) {
	r.Exact = r.Final || r.Known.Epoch == token || !r.Leaving.IsZero() && r.Leaving.Offset >= r.Known.Offset
}

// Ended is called when a lease ends. Only a planned end raises the known position. What a failure may lose is bounded by a max_lag or a quorum.
func (r *Record) Ended(planned bool) {
	if planned && !r.Leaving.IsZero() {
		if r.lapses() && !r.Final {
			r.Known = Position{}
		}
		r.raise(r.Leaving)
	}
	r.Leaving = Position{}
}

// adopt sets the kind of a record that has had no position yet.
func (r *Record) adopt(kind Kind, p Position) {
	if r.Kind == None && (kind != Paired || p.Epoch > 0) {
		r.Kind = kind
	}
}

// raise never lowers the known position. Otherwise each of a run of failovers could lose another max_lag, and a holder whose disk has
// been emptied would vouch for any replica.
func (r *Record) raise(p Position) {
	if r.Kind == Paired && r.Known.Below(p) || r.Kind != Paired && r.Known.Offset < p.Offset {
		r.Known = p
	}
}

// Restarted records that a replica restarted at a revision, and so may have lost data.
func (r *Record) Restarted(node string, revision uint64) {
	others := slices.DeleteFunc(slices.Clone(r.Restarts), func(e Restart) bool { return e.Node == node })
	r.Restarts = append(others[max(0, len(others)+1-maxNames):], Restart{node, revision})
}

// RestartedSince reports whether Restarted has been told of the replica after a revision.
func (r *Record) RestartedSince(node string, revision uint64) bool {
	return slices.ContainsFunc(r.Restarts, func(e Restart) bool { return e.Node == node && e.Revision > revision })
}

// Restore makes the record into what may be kept of it, if the cluster has gone on in a history that is lost. No position is final, and
// any of the replicas may have led since.
func (r *Record) Restore(replicas []string) {
	r.Final, r.Leaving, r.Restarts, r.Restored = false, Position{}, nil, true
	for i := 0; i < len(replicas) && !r.Quorum.Set(); i++ {
		r.Remember(replicas[i])
	}
}
