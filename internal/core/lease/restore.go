package lease

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A restoration is how far a cluster that was founded on a backup has got in outliving the one before.
// That cluster went on after the backup, and left two things that the backup does not show:
//
//   - numbers. Incarnations, tokens and the revisions of metadata are all revisions, so none is issued
//     until the revision has been raised. It is enough to refuse registrations: whatever else issues one
//     needs an incarnation;
//   - leases. Nothing is granted until the longest ttl has passed.
//
// A history whose loss is accepted has left the same two things, and is outlived in the same way.
type restoration struct {
	embargo       bool
	embargoAt     mono.Instant // When this replica applied its beginning. It is zero if the table was loaded with it.
	takenAtUnix   int64
	firstRevision uint64 // Zero until the revision is raised.
	restoredAt    uint64 // What that was when the last embargo began. It is zero until a loss is accepted.
	shut          bool   // See keyspace/shut.go.
}

const embargoed = "the cluster was restored, or has given up lost history, and grants nothing until every earlier lease has run out"

func restorationOf(head *wire.Head) restoration {
	return restoration{head.GetEmbargo(), 0, head.GetBackupTakenAtUnix(), head.GetFirstRevision(), head.GetRestoredAt(), head.GetShut()}
}

// reissuing reports whether the next revision may be one that an earlier cluster has issued.
func (r restoration) reissuing() bool { return r.embargo && r.firstRevision == 0 }

func (r restoration) refuseRegister() *pb.Refusal {
	if !r.reissuing() {
		return nil
	}
	return pb.Refuse(pb.Reason_RESERVED, "the cluster was restored, and its leader's wall clock is earlier than the backup; "+
		"set the servers' clocks and restart them")
}

// Reissuing reports whether the cluster was restored, and has yet to raise its revision.
func (t *Table) Reissuing() bool { return t.restored.reissuing() }

// Embargoed reports whether leases of an earlier cluster may still be running.
func (t *Table) Embargoed() bool { return t.restored.embargo }

// RestoredAgo returns how long ago the last embargo began, or nil if there has been none. Its first revision is a reading of the wall clock.
func (t *Table) RestoredAgo(wall time.Time) *durationpb.Duration {
	if t.restored.takenAtUnix == 0 && t.restored.restoredAt == 0 {
		return nil
	}
	at := cmp.Or(t.restored.restoredAt, t.restored.firstRevision)
	return durationpb.New(max(0, time.Duration(wall.UnixMicro()-int64(at))*time.Microsecond))
}

// RevisionAfter returns where a cluster that is restored from a backup starts to count: at the wall clock
// in microseconds. No earlier cluster has got that far, since each started at or below the clock and took
// fewer than a million revisions a second. That holds only of a clock that has not gone back, so one is
// refused if the backup shows that it has.
func RevisionAfter(revision uint64, takenAtUnix int64, wall time.Time) (uint64, error) {
	// The revision is a reading of a clock too, if its cluster was itself restored.
	backupMicros := max(takenAtUnix*1e6, int64(revision))
	if behind := backupMicros - wall.UnixMicro(); behind > 0 {
		return 0, fmt.Errorf("the wall clock reads %v, which is %.1f s earlier than the backup. Tokens are counted on from the clock, "+
			"and could be issued twice: set it right first", wall.UTC().Truncate(time.Second), float64(behind)/1e6)
	}
	return uint64(wall.UnixMicro()), nil
}

// beginHistory is for a restore and an accepted loss alike. All that is counted from revisions goes on from this one,
// and so does the keyspace. Whoever watches from before it must begin again.
func (t *Table) beginHistory(revision uint64) {
	t.revision = max(t.revision, Revision(revision))
	t.restored.beginAt(t.Revision())
	t.restored.shut = t.rules >= wire.RulesOf10
}

func (r *restoration) beginAt(revision uint64) {
	if r.takenAtUnix != 0 && r.restoredAt == 0 {
		r.restoredAt = r.firstRevision
	}
	r.firstRevision = max(r.firstRevision, revision)
}

// Shut reports whether etcd's locks have needed an operator's word since the history last began.
func (t *Table) Shut() bool { return t.restored.shut }

// beginEmbargo is for a history that has just begun with an accepted loss.
func (r *restoration) beginEmbargo(now mono.Instant) {
	r.embargo = true
	r.embargoAt = now
	r.restoredAt = r.firstRevision
}

// FirstRevision is where the history last began, at a restore or an accepted loss. It is zero if there has been neither.
func (t *Table) FirstRevision() uint64 { return t.restored.firstRevision }

// RaiseRevision proposes to raise a restored cluster's revision, unless that has been done. It is for the
// start of a term, ahead of every call. A leader whose clock is refused does not try again: that clock
// would pass the backup in time, and be as wrong as before.
func (o *Office) RaiseRevision(wall time.Time) error {
	if !o.restored.reissuing() {
		return nil
	}
	revision, err := RevisionAfter(o.Revision(), o.restored.takenAtUnix, wall)
	if err == nil {
		o.Propose(&wire.Command{Kind: &wire.Command_RaiseRevision{RaiseRevision: &wire.RaiseRevision{Revision: revision}}})
	}
	return err
}

// LiftEmbargo proposes to end the embargo, once the revision has been raised and this server's Clock has run for the longest ttl
// since it knew of the embargo. It does not do so behind an acceptance, whose new embargo would then end at once.
func (o *Office) LiftEmbargo(now mono.Instant) {
	if o.restored.embargo && !o.restored.reissuing() && o.embargoing == 0 && now.Sub(o.restored.embargoAt) > mono.AtLeast(pb.MaxTTL) {
		o.Propose(&wire.Command{Kind: &wire.Command_LiftEmbargo{LiftEmbargo: &wire.LiftEmbargo{}}})
	}
}
