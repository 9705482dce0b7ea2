package hosting

// A disk cannot show that it is not an older self, since all that it could show is in the older one too. So the machine keeps a
// witness outside the volume, in memory that a restart of the process leaves alone and a reboot clears. The host keeps three rules:
//
//  1. It begins a testimony only for a disk that is sure: one whose id it has just drawn, or whose replica has caught up.
//  2. It brings the testimony up to date after each sync of the log, and before anything is said of that sync.
//  3. At a start it erases a testimony that does not vouch for the disk, before the replica can promise anything unwitnessed.
//
// A testimony only ever spares a server a wait. Without one, or with one that does not fit, it recovers like any other.

// A Testimony is what a witness has seen of a disk.
type Testimony struct {
	// Each start draws a run and saves it on the disk, so the disk has one of these two unless it has been started
	// out of this witness's sight. They differ while a start is saving its own.
	Run, NextRun uint64
	// How many writes the log had synced.
	Writes uint64
}

// Vouches reports whether a disk holds all that has been promised from it.
func (t Testimony) Vouches(run, writes uint64) bool {
	return run != 0 && (run == t.Run || run == t.NextRun) && writes >= t.Writes
}
