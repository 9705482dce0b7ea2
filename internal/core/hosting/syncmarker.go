package hosting

import "tenure/internal/core/membership"

// A server's run lasts for as long as it can have forgotten nothing. A disk cannot show that it is not an older self, since all that it
// could show is in the older one too. So the machine keeps a sync marker outside the volume, in memory that a restart of the process leaves
// alone and a reboot clears. The run is kept there, and never on the disk. The host keeps three rules:
//
//  1. At a start it records what Begin returns, and then saves NextStart on the disk, before the replica runs.
//  2. It brings the testimony up to date after each sync of the log, and before anything is said of that sync.
//  3. When the replica begins a new run, it records that before it sends anything more.
//
// Without a testimony, or with one of another start, a server begins a new run.

// A Testimony is what a sync marker has seen of a disk.
type Testimony struct {
	// Each start draws a number and saves it on the disk, so the disk has one of these two unless it has been started
	// out of this sync marker's sight. They differ while a start is saving its own.
	Start, NextStart uint64
	// How many writes the log had synced.
	Writes uint64
	Run    uint64
	// Outdated says that the volume may have been elsewhere since. The count of writes is then all that stands.
	Outdated bool
}

// Vouches reports whether a disk holds all that has been promised in the run.
func (t Testimony) Vouches(start, writes uint64) bool {
	return !t.Outdated && start != 0 && (start == t.Start || start == t.NextStart) && writes >= t.Writes
}

// Counted returns how many writes a disk with that start is known to have synced. One that has fewer has lost some, since the count
// goes on across starts. A disk with no start is a copy that an operator has vouched for.
func (t Testimony) Counted(start uint64) uint64 {
	if start == 0 {
		return 0
	}
	return t.Writes
}

// Begin returns the testimony for a process that starts on a disk, and whether that goes on with the same run.
func (t Testimony) Begin(start, writes uint64, random func() uint64) (next Testimony, vouched bool) {
	next = Testimony{Start: start, NextStart: random() | 1, Writes: writes, Run: t.Run}
	if vouched = t.Vouches(start, writes); !vouched {
		next.Start = next.NextStart
		next.Run = membership.NewRun(random())
	}
	return next, vouched
}

// Synced takes the log's count of writes, once the disk has the number of this start.
func (t *Testimony) Synced(writes uint64) {
	t.Start = t.NextStart
	t.Writes = writes
}
