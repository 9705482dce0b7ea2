// Package embargo keeps a cluster from granting what another history may have granted. Package lease knows of only one history, and
// there is a second after a restore (restore.go), or when servers have lost what they had committed (bars.go).
package embargo

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A Table adds restores and bars to the parts below it.
type Table struct {
	former.Table
	restored restoration
	bars     bars

	seen
}

// seen is the part of a Table that is not replicated, and differs between servers.
type seen struct {
	embargoAt  mono.Instant  // When this replica applied the embargo's beginning. It is zero if the table was loaded with it.
	liftedAt   *mono.Instant // When this replica applied the last AcceptLoss, if it did.
	barChanges []BarChange
}

// New returns a Table with the embargo in the stored head, which may be nil.
func New(below former.Table, head *wire.Head) Table {
	return Table{Table: below, restored: restorationOf(head), bars: bars{acceptedAt: head.GetLossAcceptedAt()}}
}

// StoreEmbargo fills in what New reads.
func (t *Table) StoreEmbargo(head *wire.Head) {
	r := t.restored
	head.Embargo, head.BackupTakenAtUnix, head.FirstRevision, head.RestoredAt, head.Shut = r.embargo, r.takenAtUnix, r.firstRevision, r.restoredAt, r.shut
	head.HadSponsors, head.AwaitsOldNodes = r.hadSponsors, r.awaitsOldNodes
	head.LossAcceptedAt = t.bars.acceptedAt
}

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
	takenAtUnix   int64
	firstRevision uint64 // Zero until the revision is raised.
	restoredAt    uint64 // What that was when the last embargo began. It is zero until a loss is accepted.
	shut          bool   // See keyspace/shut.go.

	hadSponsors, awaitsOldNodes bool // See oldnodes.go.
}

// WhyEmbargoed is why a grant is refused.
func (t *Table) WhyEmbargoed() string {
	const why = "the cluster was restored, or has given up lost history, and grants nothing until "
	if t.restored.awaitsOldNodes {
		return why + "an operator says that the old nodes are stopped, since the failsafe may keep them leading; see `tenure cluster status`"
	}
	return why + "every earlier lease has run out"
}

func restorationOf(head *wire.Head) restoration {
	return restoration{head.GetEmbargo(), head.GetBackupTakenAtUnix(), head.GetFirstRevision(), head.GetRestoredAt(), head.GetShut(), head.GetHadSponsors(), head.GetAwaitsOldNodes()}
}

// reissuing reports whether the next revision may be one that an earlier cluster has issued.
func (r restoration) reissuing() bool { return r.embargo && r.firstRevision == 0 }

// RefuseWhileReissuing is for a registration.
func (t *Table) RefuseWhileReissuing() *pb.Refusal {
	if !t.restored.reissuing() {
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

// BeginHistory is for a restore and an accepted loss alike. All that is counted from revisions goes on from this one,
// and so does the keyspace. Whoever watches from before it must begin again.
func (t *Table) BeginHistory(revision uint64) {
	t.Advance(revision)
	t.restored.beginAt(t.Revision())
	t.restored.shut = true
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
func (t *Table) beginEmbargo(now mono.Instant) {
	t.restored.embargo, t.restored.awaitsOldNodes = true, t.restored.hadSponsors
	t.restored.restoredAt = t.restored.firstRevision
	t.embargoAt = now
}

// EndEmbargo applies a LiftEmbargo.
func (t *Table) EndEmbargo() { t.restored.embargo = false }

// FirstRevision is where the history last began, at a restore or an accepted loss. It is zero if there has been neither.
func (t *Table) FirstRevision() uint64 { return t.restored.firstRevision }
