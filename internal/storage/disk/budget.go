package disk

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"
)

// A Budget shares out a disk, in eighths:
//
//	1  the state, which is the quota
//	1  what Pebble has yet to compact away
//	2  the same again, for a snapshot on its way in or a checkpoint on its way out
//	1  the log
//	1  what goes with the size of a memory table: write-ahead logs, the newest tables and the ballast
//	1  the reserve
//	1  for what none of that foresees
//
// A smaller quota shrinks the rest with it, apart from the reserve. journal/quota.md has what was measured.
type Budget struct {
	Quota int64
	// Puts are refused rather than take this much, which is for leases and deletes.
	Reserve int64
	// At least the first stays of the log, and at most the second for a server that is catching up.
	KeptLog, LogLimit int64
	MemTable          int64
	// Overwritten values may stay for this long, which is as long as a flood takes to write one quota.
	GarbageAge time.Duration
	// This much is held in a file and let go at each start, so that a server can start on a disk that something has filled.
	Ballast int64
}

const (
	eighths = 8
	// Beyond these, more does no good.
	maxKeptLog  = 256 << 20 // A server that is away for half a minute needs no snapshot.
	maxLogLimit = 2 << 30   // Five minutes of Harrowgate's writes.
	maxReserve  = 1 << 30
	leastShared = 64 << 20 // Its memory tables hold one value of the largest size.
	unknownSize = 1 << 40
	floodRate   = 100 << 20 // Bytes a second.
)

// BudgetFor takes the size of a disk, or zero if that is not known, and the quota asked for, or zero for what fits.
func BudgetFor(size, quota int64) Budget {
	size = cmp.Or(size, unknownSize)
	quota = cmp.Or(quota, size/eighths)
	shared := max(leastShared, min(size/eighths, quota)*eighths)
	memTable := min(MemTableSize, shared/64)
	return Budget{
		Quota: quota, Reserve: min(maxReserve, size/eighths), MemTable: memTable, Ballast: 2 * memTable,
		KeptLog: min(maxKeptLog, shared/16), LogLimit: min(maxLogLimit, shared/eighths),
		GarbageAge: min(GarbageAge, time.Duration(shared/eighths/(floodRate/1000))*time.Millisecond),
	}
}

// MemTableSize is the usual size of the memory tables of the log and of the state. It holds five seconds of ordinary traffic.
// Starting one costs the log two more syncs in a row, so with a smaller one a disk whose syncs take a second would fall
// behind. See journal/interim.md for what a larger one costs.
const MemTableSize = 32 << 20

// GarbageAge is how long a file of values is usually left before it is rewritten without those that have been overwritten.
const GarbageAge = 30 * time.Second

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

// Explain says what to do about an error that is a full disk's. It goes by the words, since Pebble passes on no more.
func Explain(err error) error {
	if err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		return err
	}
	return fmt.Errorf("the disk is full. The data is whole: make room on its file system, deleting nothing in the data directory, and start the server again (%w)", err)
}
