package hosting

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A disk cannot show that it is not an older self, since all that it could show is in the older one too. So the machine keeps a
// witness outside the volume, in memory that a restart of the process leaves alone and a reboot clears. The host keeps four rules:
//
//  1. It begins a testimony only for a disk that is sure: one whose id it has just drawn, or whose replica has caught up.
//  2. It brings the testimony up to date after each sync of the log, and before anything is said of that sync.
//  3. At a start it erases a testimony that does not vouch for the disk, before the replica can promise anything unwitnessed.
//  4. It adds the runs that the replica has heard of to the testimony before it sends anything more, and restores them at a start.
//
// A testimony only ever spares a server a wait. Without one, or with one that does not fit, it recovers like any other.
// It speaks only of this disk. Whether the id has been used on another meanwhile is for the other servers to say (lifecycle/runs.go).

// A Testimony is what a witness has seen of a disk.
type Testimony struct {
	// Each start draws a run and saves it on the disk, so the disk has one of these two unless it has been started
	// out of this witness's sight. They differ while a start is saving its own.
	Run, NextRun uint64
	// How many writes the log had synced.
	Writes uint64
	Heard  Heard
}

// Heard has the run in which each other server was last heard. The identity has those too, but nothing waits for it to be saved.
type Heard struct {
	Notes [2 * pb.MaxVoters]struct{ Server, Run uint64 }
	Under uint64 // The configuration that they have been held against.
}

// HeardIn takes those of the members.
func HeardIn(identity *wire.Identity) (heard Heard) {
	heard.Under = identity.NotedUnder
	n := 0
	for _, mark := range identity.HighWater {
		if mark.Run != 0 && identity.Configuration.Server(mark.Server) != nil && n < len(heard.Notes) {
			heard.Notes[n].Server, heard.Notes[n].Run = mark.Server, mark.Run
			n++
		}
	}
	return heard
}

// Restore returns an identity with these runs in place of the older ones that it may have.
func (h Heard) Restore(saved *wire.Identity) *wire.Identity {
	identity := proto.CloneOf(saved)
	identity.NotedUnder = max(identity.NotedUnder, h.Under)
	for _, note := range h.Notes {
		i := slices.IndexFunc(identity.HighWater, func(mark *wire.HighWater) bool { return mark.Server == note.Server })
		if i >= 0 {
			identity.HighWater[i].Run = note.Run
		} else if note.Run != 0 {
			identity.HighWater = append(identity.HighWater, &wire.HighWater{Server: note.Server, Run: note.Run})
		}
	}
	return identity
}

// Vouches reports whether a disk holds all that has been promised from it.
func (t Testimony) Vouches(run, writes uint64) bool {
	return run != 0 && (run == t.Run || run == t.NextRun) && writes >= t.Writes
}

// A peer that has been away for more starts than this takes the disk for another, which costs a wait.
const maxRuns = 100

// WithRun adds a run to those that a disk has had, which the replica holds against what the other servers have heard.
func WithRun(runs []uint64, run uint64) []uint64 {
	if run == 0 {
		return runs
	}
	return append(slices.Clip(runs[max(0, len(runs)+1-maxRuns):]), run)
}
