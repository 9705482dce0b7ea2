package failsafe

import (
	"math"

	"tenure/internal/core/mono"
)

// A history is one line of Tenure's log. What it said after the revision endsAt has been lost.
type history struct{ endsAt uint64 }

// past is what Tenure has lost, and what has been done about that.
type past struct {
	history     *history
	backup      *table
	unaccepted  bool // The disks have been put back, and no operator knows yet.
	embargoEnds instant
}

// A restore or an accepted loss raises the revision above all that was issued.
const leap = 1_000_000

func (w *world) harmed() bool { return w.unaccepted || w.serverClock() < w.embargoEnds }

// estranged reports whether the process has been told of history that is lost. Its stamp shows that, and Tenure refuses all of its calls.
func (w *world) estranged(p *process) bool {
	for h, revision := range p.told {
		if revision > h.endsAt {
			return true
		}
	}
	return false
}

// putBack takes the disks back to the backup, unseen. Revisions then repeat.
func (w *world) putBack() {
	w.note("the disks are put back to revision %d", w.backup.revision)
	w.history.endsAt = w.backup.revision
	w.table, w.backup, w.history, w.unaccepted = *w.backup, nil, &history{endsAt: math.MaxUint64}, true
	w.endsAt = w.serverClock() + mono.AtLeast(ttl)
	w.elect(0)
}

// restore founds another cluster, which knows no node and no lease.
func (w *world) restore() {
	w.note("Tenure is restored")
	for _, p := range w.processes {
		for h := range p.told {
			h.endsAt = 0
		}
	}
	w.history.endsAt = 0
	w.table, w.backup, w.history = table{revision: w.revision}, nil, &history{endsAt: math.MaxUint64}
	w.elect(0)
	w.acceptLoss()
}

// acceptLoss is line 13.
func (w *world) acceptLoss() {
	w.note("the loss is accepted")
	w.revision += leap
	w.unaccepted, w.backup, w.embargoEnds = false, nil, never
	if w.Flaw == EmbargoNeedsNoWord {
		w.embargoEnds = w.serverClock() + mono.AtLeast(ttl)
	}
}

// liftEmbargo is the operator's word, who first stops the processes that know of the lost history.
func (w *world) liftEmbargo() {
	w.note("the old nodes are stopped")
	for _, p := range w.processes {
		if !p.dead && w.estranged(p) {
			w.restart(p, p.berth)
		}
	}
	w.embargoEnds = w.serverClock() + mono.AtLeast(ttl)
	w.tally.Embargoes++
}
