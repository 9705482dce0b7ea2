package history

import (
	"slices"
	"time"
)

// A Note is one of the types listed in [Notes]. Any journal of the run may carry any of them.
type Note interface{ only() Notes }

// Notes is everything in a record but the requests.
type Notes struct {
	Origins        []Origin        `json:",omitempty"`
	Setups         []Setup         `json:",omitempty"`
	Replicas       []Replicas      `json:",omitempty"`
	Marks          []Mark          `json:",omitempty"`
	NodeChanges    []NodeChange    `json:",omitempty"`
	ServerChanges  []ServerChange  `json:",omitempty"`
	Steps          []Step          `json:",omitempty"`
	Statuses       []Status        `json:",omitempty"`
	Configurations []Configuration `json:",omitempty"`
	Usages         []Usage         `json:",omitempty"`
	Gauges         []Gauge         `json:",omitempty"`
	Skips          []Skip          `json:",omitempty"`
	Remarks        []Remark        `json:",omitempty"`
	ClockReadings  []ClockReading  `json:",omitempty"`
	Routers        []Router        `json:",omitempty"`
	Stalls         []Stall         `json:",omitempty"`
	Elections      []Election      `json:",omitempty"`
	Treatments     []Treatment     `json:",omitempty"`
	Allowances     []Allowance     `json:",omitempty"`
	// Only [Pack] makes these.
	Thinnings []Thinning `json:",omitempty"`
	Folds     []Fold     `json:",omitempty"`
}

func (n Origin) only() Notes        { return Notes{Origins: []Origin{n}} }
func (n Setup) only() Notes         { return Notes{Setups: []Setup{n}} }
func (n Replicas) only() Notes      { return Notes{Replicas: []Replicas{n}} }
func (n Mark) only() Notes          { return Notes{Marks: []Mark{n}} }
func (n NodeChange) only() Notes    { return Notes{NodeChanges: []NodeChange{n}} }
func (n ServerChange) only() Notes  { return Notes{ServerChanges: []ServerChange{n}} }
func (n Step) only() Notes          { return Notes{Steps: []Step{n}} }
func (n Status) only() Notes        { return Notes{Statuses: []Status{n}} }
func (n Configuration) only() Notes { return Notes{Configurations: []Configuration{n}} }
func (n Usage) only() Notes         { return Notes{Usages: []Usage{n}} }
func (n Gauge) only() Notes         { return Notes{Gauges: []Gauge{n}} }
func (n Skip) only() Notes          { return Notes{Skips: []Skip{n}} }
func (n ClockReading) only() Notes  { return Notes{ClockReadings: []ClockReading{n}} }
func (n Remark) only() Notes        { return Notes{Remarks: []Remark{n}} }
func (n Router) only() Notes        { return Notes{Routers: []Router{n}} }
func (n Stall) only() Notes         { return Notes{Stalls: []Stall{n}} }
func (n Election) only() Notes      { return Notes{Elections: []Election{n}} }
func (n Treatment) only() Notes     { return Notes{Treatments: []Treatment{n}} }
func (n Allowance) only() Notes     { return Notes{Allowances: []Allowance{n}} }

// Add appends notes.
func (n *Notes) Add(notes ...Note) {
	for _, note := range notes {
		n.merge(note.only())
	}
}

func (n *Notes) merge(m Notes) {
	n.Origins = append(n.Origins, m.Origins...)
	n.Setups = append(n.Setups, m.Setups...)
	n.Replicas = append(n.Replicas, m.Replicas...)
	n.Marks = append(n.Marks, m.Marks...)
	n.NodeChanges = append(n.NodeChanges, m.NodeChanges...)
	n.ServerChanges = append(n.ServerChanges, m.ServerChanges...)
	n.Steps = append(n.Steps, m.Steps...)
	n.Statuses = append(n.Statuses, m.Statuses...)
	n.Configurations = append(n.Configurations, m.Configurations...)
	n.Usages = append(n.Usages, m.Usages...)
	n.Gauges = append(n.Gauges, m.Gauges...)
	n.Skips = append(n.Skips, m.Skips...)
	n.Remarks = append(n.Remarks, m.Remarks...)
	n.ClockReadings = append(n.ClockReadings, m.ClockReadings...)
	n.Routers = append(n.Routers, m.Routers...)
	n.Stalls = append(n.Stalls, m.Stalls...)
	n.Elections = append(n.Elections, m.Elections...)
	n.Treatments = append(n.Treatments, m.Treatments...)
	n.Allowances = append(n.Allowances, m.Allowances...)
	n.Thinnings = append(n.Thinnings, m.Thinnings...)
	n.Folds = append(n.Folds, m.Folds...)
}

// ClockError is how far apart two clocks of the run may be: the two largest errors that different
// machines stated, added up.
func (n *Notes) ClockError() time.Duration {
	byMachine := map[string]time.Duration{}
	for _, o := range n.Origins {
		byMachine[o.Machine] = max(byMachine[o.Machine], o.ClockError)
	}
	if len(byMachine) < 2 {
		return 0
	}
	var stated []time.Duration
	for _, e := range byMachine {
		stated = append(stated, e)
	}
	slices.Sort(stated)
	return stated[len(stated)-1] + stated[len(stated)-2]
}

// An Origin says where a journal was written. [Create] notes it.
type Origin struct {
	// Name is unique in the run. A process that is started again needs a new one.
	Name    string
	Machine string
	// ClockError bounds how far this machine's idea of the run's clock is from the true one.
	ClockError time.Duration
}

// A Setup is the workload, as far as the verdict depends on it. Note it once, first of all; where
// there is no conductor, every machine may note the same one.
type Setup struct {
	Name   string
	System string
	// Hollow is set for a system that only echoes. Its waits are measured, and nothing is judged.
	Hollow  bool `json:",omitempty"`
	Seed    uint64
	Nodes   int
	Shards  int
	Routers int `json:",omitempty"`
	// Positions is what the nodes gave, if they did. Under a quorum, Copies is how many of a shard's replicas had each confirmed write.
	Positions string `json:",omitempty"`
	Copies    int    `json:",omitempty"`
	Spread    bool   `json:",omitempty"`
	Failsafe  bool   `json:",omitempty"`
	// Keys is how many keys each shard starts with. Key k of shard s holds Preloaded(s, k).
	Keys          int
	TTL           time.Duration
	RenewInterval time.Duration
	Duration      time.Duration
	// Voters are the names of the first voters. Empty if the lab did not start the servers.
	Voters []string
	// Hosts are the servers that each had a machine, and a lab, of their own.
	Hosts    []string `json:",omitempty"`
	Timeline []Event
	Limits   Limits
}

// An Event is one entry of the workload's timeline.
type Event struct {
	ID     string `json:",omitempty"`
	Do     string
	Excuse time.Duration `json:",omitempty"`
	Steady time.Duration `json:",omitempty"`
	// Expect is Done, Declined or Cancelled for a reconfigure, and empty otherwise.
	Expect Stage `json:",omitempty"`
}

// Limits are the workload's `pass`, under the same names and in the same units.
type Limits struct {
	RenewP999Ms float64 `json:"renew_p999_ms"`
	WaitMaxMs   float64 `json:"wait_max_ms"`
	LostLeases  int     `json:"lost_leases"`
	UnledMaxS   float64 `json:"unled_max_s"`
	RejoinMaxS  float64 `json:"rejoin_max_s"`
	CatchupMaxS float64 `json:"catchup_max_s"`
	MemoryMaxMB float64 `json:"memory_max_mb"`
	// These are nil if the workload sets no such limit.
	OffShareMax    *float64 `json:"off_share_max,omitempty"`
	LeaderChanges  *int     `json:"leader_changes,omitempty"`
	Grants         *int     `json:"grants,omitempty"`
	Crept          *int     `json:"crept,omitempty"`
	RouterLagMaxS  *float64 `json:"router_lag_max_s,omitempty"`
	RouterFillMaxS *float64 `json:"router_fill_max_s,omitempty"`
}

// Replicas lists the shards of which one node has a replica. Note it once for each node.
type Replicas struct {
	Node   int32
	Shards []int32
}

// A Router is one watcher of holders. Note it as it starts.
type Router struct {
	Number int32
	// Started is when it was due to start.
	Started Time
	// It follows so many shards from First on, and records a Sighting of those that leave the remainder Offset when divided by Every.
	First, Shards, Every, Offset int32
}

// Follows reports whether the shard is on the router's map.
func (r *Router) Follows(shard int32) bool { return r.First <= shard && shard < r.First+r.Shards }

// Samples reports whether a shard on its map is in its table too.
func (r *Router) Samples(shard int32) bool { return shard%r.Every == r.Offset }

// FirstSampled is the least shard from First on that it would sample. The others follow at steps of Every.
func (r *Router) FirstSampled() int32 { return r.First + (r.Offset+r.Every-r.First%r.Every)%r.Every }

// A Stall is a time, longer than [Late], for which a process of routers was kept from running.
type Stall struct {
	At  Time
	For time.Duration
}

// A Mark is a moment in the run as a whole. If several journals note one, the latest counts.
type Mark struct {
	At    Time
	Phase Phase
}

// A Phase is what a [Mark] marks.
type Phase string

const (
	Seeking Phase = "seeking" // Nodes are let loose on the vacant shards. Times the first grants.
	Began   Phase = "began"   // The timed period began.
	Ended   Phase = "ended"   // It ended. Keep renewing until open requests have ended; then read.
)

// A Condition is something that befalls a node or a server. Each fault is noted just before it is
// imposed and its end just after it is lifted, with one exception: Killed ends a node's leases, so it
// is noted once the node can no longer act.
type Condition string

const (
	Started  Condition = "started"  // Every start, the first included.
	Stopping Condition = "stopping" // About to be killed, by any signal. It is no longer up.
	Killed   Condition = "killed"
	Exited   Condition = "exited" // A server's process ended, and the lab had not asked it to.
	Paused   Condition = "paused" // Also for the length of a copy_disk.
	Resumed  Condition = "resumed"
	Cut      Condition = "cut" // It is in the target of a cut. Cuts may overlap; note each.
	Mended   Condition = "mended"
	Stalled  Condition = "stalled" // A server's disk blocks.
	Freed    Condition = "freed"
)

// A NodeChange is a change in the condition of some nodes.
type NodeChange struct {
	At    Time
	Nodes []int32
	Now   Condition
}

// A ServerChange is a change in the condition of a server.
type ServerChange struct {
	At     Time
	Server string
	Now    Condition
	// Newcomer is set on a start with an empty or copied disk, unless the server is a first voter
	// starting for the first time.
	Newcomer bool `json:",omitempty"`
	// Detail says how it exited.
	Detail string `json:",omitempty"`
}

// A Stage is how far an event has got.
type Stage string

const (
	Fired  Stage = "fired"
	Missed Stage = "missed" // Noted beside Fired, if the phase that it was aimed at had passed.
	Echoed Stage = "echoed" // Noted in place of Fired by every host but the first.
	Lifted Stage = "lifted" // Its fault or its load ended.

	// CatchingUp starts the clock of catchup_max_s, and CaughtUp stops it: from asking for a change
	// that expects done, starting a member or ending a fault on one, until the event's `.done`.
	CatchingUp Stage = "catching up"
	CaughtUp   Stage = "caught up"

	// A reconfigure ends in exactly one of these. Other events may note Done, for the reader.
	Done      Stage = "done"
	Declined  Stage = "refused"
	Cancelled Stage = "cancelled"
)

// A Step is the progress of one event.
type Step struct {
	At Time
	// Event is an index into [Setup.Timeline].
	Event int
	Stage Stage
	// With Fired: the servers and groups that the event's target and from resolved to, and the
	// servers that a reconfigure adds and removes.
	Target []string `json:",omitempty"`
	From   []string `json:",omitempty"`
	Add    []string `json:",omitempty"`
	Remove []string `json:",omitempty"`
	// During is the phase of the reshape that was in flight when it fired, if one was.
	During string `json:",omitempty"`
}

// A Status is one server's account of itself. Ask each running server about ten times a second.
type Status struct {
	// At is when the answer arrived.
	At     Time
	Server string
	// Leader is the name of the leader that it knows in Term, or empty.
	Leader string `json:",omitempty"`
	Term   uint64
	// Commit and Applied are positions in the log.
	Commit  uint64
	Applied uint64
	// Voter is whether it reports itself ready to vote.
	Voter bool
}

// An Election is when a lab first heard that a server had taken office.
type Election struct {
	At   Time
	Term uint64
}

// A Configuration is one that a server says it has applied. Note each the first time that each
// process of a server reports it, and ask them all once more at the end.
type Configuration struct {
	At     Time
	Server string
	// Number is zero for a system that does not number them; note each change that is seen.
	Number uint64
	// Voters are names. While joint, they are the incoming set and Outgoing is the old one.
	Voters   []string
	Outgoing []string `json:",omitempty"`
	Learners []string `json:",omitempty"`
}

// A Usage is a sample of one process, taken a few times a second for a server and about once a
// second for the tool.
type Usage struct {
	At Time
	// Process is a server's name, or the name of one of the tool's processes.
	Process string
	Tool    bool `json:",omitempty"`
	// CPU is the user and system time since the process started.
	CPU time.Duration
	// Kernel is the system time alone.
	Kernel time.Duration `json:",omitempty"`
	// Memory is anonymous resident bytes.
	Memory int64
}

// A Gauge is a sample of what a server has, and has done.
type Gauge struct {
	At         Time
	Server     string
	Goroutines int
	// Disk is the bytes of the files in its data directory. Only a run that is judged for creep has it.
	Disk int64
	// Loop and Sync are for how long, since it started, its loop has been busy, and its log has been being written and synced.
	Loop, Sync time.Duration
}

// An Allowance is how many cores the tool has from some time on. Only a run on one machine notes it.
type Allowance struct {
	At    Time
	Cores int
}

// A Treatment is what a server got from its machine in the time For, which ended At. Note one each second.
type Treatment struct {
	At     Time
	For    time.Duration
	Server string
	// Packets is nil if they cannot be counted.
	Packets *Packets `json:",omitempty"`
	// Stolen is the time that the hypervisor took from the server's cores.
	Stolen time.Duration
	// Queued is how long its threads, added up, were ready to run and waited for a core.
	Queued time.Duration
}

// Packets counts those that reached a server, those that it sent, and those that were lost either way.
type Packets struct{ In, Out, Dropped int64 }

// A Skip counts what fell due and was not sent. Only the sum over all journals means anything.
// A skipped handover counts as a Release.
type Skip struct {
	At    Time
	Kind  Kind
	Count int
	// Stale is set for the workload's stale requests.
	Stale bool `json:",omitempty"`
}

// A Remark is a sentence that the report repeats, such as a fault that does not apply to the system.
type Remark struct {
	Text string
	// Fatal means that the run could not be carried out as written, and so has not passed.
	Fatal bool `json:",omitempty"`
}
