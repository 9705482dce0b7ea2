// Package workload reads the YAML files that describe a run of the lab. workloads/SCHEMA.md gives
// the meaning of every field; here they have Go's units, and defaults are filled in. A workload that
// Parse returns can be run: anything else is refused with its line and the reason.
package workload

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// A Workload is one run: a cluster, its load, a timeline of events, and the limits for passing.
type Workload struct {
	Name        string
	Seed        uint64
	Duration    time.Duration
	Servers     int
	ServerCores float64

	Nodes         int
	Groups        map[string]Range
	ExitWatchers  []Range // The nodes that have one.
	Shards        int
	Replicas      int
	PlacementSkew float64

	LeaseTTL          time.Duration
	RenewInterval     time.Duration
	HeartbeatInterval time.Duration
	RenewBatch        int
	RenewAlign        Align

	StateMB    float64
	ValueBytes []Size

	Load         Load
	StalePerS    float64
	VisitorsPerS float64
	DiscoveryLag time.Duration

	Routers []Routers
	Delays  []Delay

	Timeline []*Event
	Pass     Limits

	// These come from the command line, and are in no file.
	Positions Positions
	Spread    bool // Each shard has one replica in each zone.
	Failsafe  bool // The nodes sponsor each other's leases.
	Parts     int  // The fleet's machines, if it has several.
}

// Routers are so many watchers, each of which follows that share of the shards.
type Routers struct {
	Count int
	Share float64
	From  *time.Duration // Nil if they start before the timed period.
	// SlowPulse has them ask to be told less often that there is no news.
	SlowPulse bool
}

// RouterCount is how many routers there are in all.
func (w *Workload) RouterCount() (n int) {
	for _, r := range w.Routers {
		n += r.Count
	}
	return n
}

// A Delay is the distance between two lists of servers and groups.
type Delay struct {
	Line      int
	Between   [2][]string
	RoundTrip time.Duration
}

// A Range is the nodes from First to Last, both included.
type Range struct{ First, Last int }

func (r Range) Len() int          { return r.Last - r.First + 1 }
func (r Range) Has(node int) bool { return r.First <= node && node <= r.Last }

// A Size is a length of value, and how often it is drawn in relation to the others.
type Size struct {
	Bytes  int
	Weight float64
}

// Align says which renewals fall due together.
type Align string

const (
	AlignLease Align = "lease"
	AlignNode  Align = "node"
	AlignFleet Align = "fleet"
)

// Load is the part of a workload that an event may override.
type Load struct {
	WritesPerS, ReadsPerS, HandoversPerS, KeySkew float64
}

// Limits are the upper limits under `pass`.
type Limits struct {
	RenewP999   time.Duration
	WaitMax     time.Duration
	LostLeases  int
	UnledMax    time.Duration
	RejoinMax   time.Duration
	CatchupMax  time.Duration
	MemoryMaxMB float64
	// These are nil if the workload sets no such limit.
	LeaderChanges, Grants, Crept  *int
	OffShareMax                   *float64
	RouterLagMaxS, RouterFillMaxS *float64
}

// An Action is what an event does.
type Action string

const (
	Reconfigure Action = "reconfigure"
	Kill        Action = "kill"
	Start       Action = "start"
	CopyDisk    Action = "copy_disk"
	Pause       Action = "pause"
	Cut         Action = "cut"
	LosePackets Action = "lose_packets"
	SlowNet     Action = "slow_net"
	StallDisk   Action = "stall_disk"
	SlowSync    Action = "slow_sync"
	Throttle    Action = "throttle"
	SetLoad     Action = "set_load"
	Undo        Action = "undo"
	Drain       Action = "drain"
	Rebalance   Action = "rebalance"
	Transfer    Action = "transfer"
	Upgrade     Action = "upgrade"

	// Elsewhere is in no file. NodeSide puts it in place of an action that is left to the user.
	Elsewhere Action = "elsewhere"
)

// A Stage is a moment in an event's life for which another event can wait.
type Stage string

const (
	Fired   Stage = ""
	Catchup Stage = "catchup"
	Joint   Stage = "joint"
	Done    Stage = "done"
)

// The values of `expect`, `how`, `disk` and `build`.
const (
	ExpectDone      = "done"
	ExpectRefused   = "refused"
	ExpectCancelled = "cancelled"

	Crash = "crash"
	Power = "power"
	Term  = "term"

	DiskKept  = "kept"
	DiskEmpty = "empty"
	DiskCopy  = "copy"

	BuildSame  = "same"
	BuildFirst = "first"
	BuildNext  = "next"
)

// The words of a target that are not names.
const (
	Leader     = "leader"
	Follower   = "follower"
	AllServers = "servers"
	AllNodes   = "nodes"
	Rest       = "rest"
)

// An Event is one entry of the timeline. Only the fields of its action are set.
type Event struct {
	Index int // In the timeline.
	Line  int
	ID    string // May be empty.
	Do    Action

	// It fires Delay after the event with the id After reaches Stage, or, if After is empty, Delay
	// after the timed period begins.
	After string
	Stage Stage
	Delay time.Duration

	Excuse, Steady time.Duration
	For            time.Duration // Zero lasts until an undo or the end of the run.

	Target, From []string
	Add, Remove  []string
	Expect       string
	How          string
	Disk         string
	Build        string
	DeadAfter    time.Duration // If it is set, a reconfigure only names its newcomer as a spare.
	OneWay       bool
	Percent      float64 // Of the packets that are longer than OverBytes.
	OverBytes    int
	MbitS        float64 // Zero is no cap.
	NetDelay     time.Duration
	SyncDelay    time.Duration
	Run, Period  time.Duration // A throttled server runs for Run in each Period.
	Override     Override
	MovesPerS    int
	Undoes       string
}

// An Override is what a set_load changes. A nil field is left as it is.
type Override struct {
	WritesPerS, ReadsPerS, HandoversPerS, KeySkew *float64
	Shed                                          bool
}

// Label names the event for a person.
func (e *Event) Label() string {
	if e.ID != "" {
		return e.ID
	}
	return string(e.Do) + "@" + strconv.Itoa(e.Line)
}

// DropsPackets reports whether the event needs a firewall.
func (e *Event) DropsPackets() bool { return e.Do == Cut || e.Do == LosePackets || e.How == Power }

// The sizes of Ethernet's packets, and of its jumbo frames.
const usualMTU, jumboMTU = 1500, 9000

// MTU is the size of packet on which the timeline's lose_packets are to act, or zero if it has none.
func (w *Workload) MTU() int {
	switch {
	case w.Any(func(e *Event) bool { return e.OverBytes >= usualMTU }):
		return jumboMTU
	case w.Does(LosePackets):
		return usualMTU
	}
	return 0
}

// Event returns the event with that id, or nil.
func (w *Workload) Event(id string) *Event {
	for _, e := range w.Timeline {
		if id != "" && e.ID == id {
			return e
		}
	}
	return nil
}

// Any reports whether the timeline has an event for which f is true.
func (w *Workload) Any(f func(*Event) bool) bool { return slices.ContainsFunc(w.Timeline, f) }

// Does reports whether some event has that action.
func (w *Workload) Does(a Action) bool { return w.Any(func(e *Event) bool { return e.Do == a }) }

// ServerNames lists the first voters, and then every server that the timeline adds.
func (w *Workload) ServerNames() []string {
	var names []string
	for i := range w.Servers {
		names = append(names, "s"+strconv.Itoa(i+1))
	}
	for _, e := range w.Timeline {
		for _, name := range e.Add {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// NodesNamed returns the nodes for which a word of a target stands, if it is a group or `nodes`.
func (w *Workload) NodesNamed(word string) (Range, bool) {
	if word == AllNodes {
		return Range{0, w.Nodes - 1}, true
	}
	r, ok := w.Groups[word]
	return r, ok
}

// HasExitWatcher reports whether a crash of the node's process is proven to the cluster.
func (w *Workload) HasExitWatcher(node int) bool {
	return slices.ContainsFunc(w.ExitWatchers, func(r Range) bool { return r.Has(node) })
}

// KeysPerShard is how many values of the mean size make each shard's part of the state. It is at
// least one, so that there is something to read and overwrite.
func (w *Workload) KeysPerShard() int {
	var bytes, weight float64
	for _, s := range w.ValueBytes {
		bytes += float64(s.Bytes) * s.Weight
		weight += s.Weight
	}
	return max(1, int(math.Round(w.StateMB*1e6/float64(w.Shards)/(bytes/weight))))
}
