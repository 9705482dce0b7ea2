package disk

import (
	"cmp"
	"errors"
	"syscall"
	"time"
)

// A Budget is how much of a disk goes to what is not the state. On a disk of 16 GiB or more, each part has its usual size.
type Budget struct {
	// Reserve is kept free for leases, deletes and restarts: puts are refused before they would use it. It has room for what memory tables have yet to
	// write, for the write-ahead logs that a start turns into tables, and for a compaction.
	Reserve int64
	// At least KeptLog bytes of the log are kept, and LogSlack for a server that is falling behind. See hosting.Patience.
	KeptLog, LogSlack int64
	MemTable          int64
	// Deleted values may stay in their file for this long.
	GarbageAge time.Duration
}

// UsualBudget is for a disk that is large, or does not report its size.
var UsualBudget = Budget{
	Reserve:  512 << 20,
	KeptLog:  256 << 20, // A server that is away for half a minute needs no snapshot.
	LogSlack: 2 << 30,   // Five minutes of Harrowgate's writes.
	// Five seconds of ordinary traffic. Starting one costs the log two more syncs in a row, so with a smaller one a disk
	// whose syncs take a second would fall behind. See journal/consensus/interim.md for what a larger one costs.
	MemTable:   32 << 20,
	GarbageAge: 30 * time.Second,
}

// BudgetFor takes the size of a disk, or zero if that is not known.
func BudgetFor(size int64) Budget {
	b := UsualBudget
	if size == 0 {
		return b
	}
	b.Reserve = min(b.Reserve, size/4)
	b.KeptLog = min(b.KeptLog, size/16)
	b.LogSlack = min(b.LogSlack, size/8)
	b.MemTable = min(b.MemTable, max(size/64, 1<<20))
	b.GarbageAge = min(b.GarbageAge, time.Duration(size>>20)*2*time.Millisecond) // In that time, writes of 60 MB a second fill an eighth of the disk.
	return b
}

// Shares returns the disk's budget.
func (d Disk) Shares() Budget { return cmp.Or(d.Budget, UsualBudget) }

// Space returns the size of the file system that a path is on, and how much of it is free. Both are zero if it will not say.
func (d Disk) Space(path string) (size, free int64) {
	for {
		usage, err := d.FS.GetDiskUsage(path)
		parent := d.FS.PathDir(path)
		if !errors.Is(err, syscall.ENOENT) || parent == path {
			return int64(usage.TotalBytes), int64(usage.AvailBytes)
		}
		path = parent // The directory has yet to be made.
	}
}
