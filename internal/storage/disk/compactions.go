package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactions lets a database run one compaction at a time, and none until it has opened. Pebble's own
// scheduler can start one during Open, and if Open then fails it frees its caches under that compaction,
// so a full disk at start would be a panic in place of an error.
type compactions struct {
	db pebble.DBForCompaction
	// Held while calling db, which in turn calls TrySchedule under its own locks.
	granting sync.Mutex
	closed   bool
	// The last compaction has failed, and Pebble would begin it again at once.
	failed atomic.Bool

	mu      sync.Mutex
	free    bool // False while opening, granting or compacting.
	refused bool // A compaction has been turned away since the last grant.
}

func (c *compactions) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactions) Unregister() {
	c.granting.Lock()
	defer c.granting.Unlock()
	c.closed = true
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	granted := c.free
	c.free = false
	c.refused = !granted
	return granted, c
}

// Done passes the turn to a compaction that was turned away, or else frees it.
func (c *compactions) Done() {
	if c.failed.Swap(false) {
		time.Sleep(time.Second)
	}
	c.granting.Lock()
	defer c.granting.Unlock()
	for first := true; !c.closed; first = false {
		c.mu.Lock()
		c.free = !c.refused && !first
		c.refused = false
		free := c.free
		c.mu.Unlock()
		if free || c.db.Schedule(c) {
			return
		}
	}
}

func (*compactions) UpdateGetAllowedWithoutPermission()                {}
func (*compactions) Started()                                          {}
func (*compactions) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactions) CumulativeStats(pebble.CompactionGrantHandleStats) {}
