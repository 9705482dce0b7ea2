package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tenure/internal/storage/disk"
)

// The measurements behind these figures are in journal/disks/store.md.
const (
	maxMemTables = 3
	// memoryBudget is shared by the memory tables and the cache of blocks. Without cgo both are on Go's
	// heap, where the collector's headroom can double them.
	memoryBudget = 128 << 20

	// Values at least this long go to files of their own, which compactions refer to and do not copy.
	minSeparatedValue = 128

	// DefaultOpenFiles bounds those that are kept open. Each flush adds a file of values, so an aged state has thousands.
	DefaultOpenFiles = 512
)

func options(d disk.Disk) *pebble.Options {
	o := &pebble.Options{
		DisableWAL:                  true,
		CacheSize:                   memoryBudget,
		MemTableStopWritesThreshold: maxMemTables,
		L0CompactionThreshold:       16,  // Eight overlapping flushes. Each compaction of them rewrites all of the next level.
		L0StopWritesThreshold:       200, // Slower reads are better than a stalled state.
		MaxManifestFileSize:         4 << 20,
	}
	o.TargetFileSizes[0] = 8 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[0].BlockSizeThreshold = 1         // A value that does not fit begins a new block, or to read a small one could cost a megabyte.
	o.Experimental.ReadSamplingMultiplier = -1 // Reads start no compactions.
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           minSeparatedValue,
			MaxBlobReferenceDepth: 1000, // Rewrite values to reclaim space, but hardly ever to keep them in order.
			RewriteMinimumAge:     d.Shares().GarbageAge,
			TargetGarbageRatio:    0.2,
		}
	}
	return o
}
