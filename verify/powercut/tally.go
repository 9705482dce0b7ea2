package powercut

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An Event is something that a run is meant to have in it.
type Event string

const (
	Starts                  Event = "starts"
	CutsOfOne               Event = "power cuts of one"
	CutsOfAMajority         Event = "power cuts of a majority"
	CutsOfAll               Event = "power cuts of all"
	Kills                   Event = "kills"
	Stops                   Event = "stops"
	Partitions              Event = "partitions"
	FailedDisks             Event = "failed disks"
	DisksRotted             Event = "disks rotted"
	RotMended               Event = "disks rotted and mended"
	RotFound                Event = "disks rotted and found out"
	GrantsWatched           Event = "grants seen by a watch"
	SlowDisks               Event = "slow disks"
	DisksWiped              Event = "disks wiped"
	DisksCopied             Event = "disks copied"
	DisksRolledBack         Event = "disks rolled back"
	DisksRolledBackApart    Event = "disks rolled back, with the other holders away"
	RisksAccepted           Event = "risks accepted"
	Reshapes                Event = "reshapes"
	Cancels                 Event = "reshapes cancelled"
	Leaders                 Event = "leaders"
	StatesReplaced          Event = "snapshots that replaced a state"
	SnapshotsInstalled      Event = "snapshots installed"
	SnapshotsDiscarded      Event = "snapshots discarded"
	DownloadsHeld           Event = "downloads held up"
	SyncsOvertaken          Event = "syncs of a slow part"
	FoundingsChecked        Event = "steps of a founding checked"
	VerdictsChecked         Event = "verdicts checked"
	WatchesResumed          Event = "watches resumed from the past"
	Autopsies               Event = "autopsies"
	ShortLogsOpened         Event = "autopsies of a log that was cut"
	VotesChecked            Event = "votes checked"
	AcknowledgementsChecked Event = "acknowledgements checked"
	Grants                  Event = "grants"
	Writes                  Event = "writes"
	Answers                 Event = "answers judged"
)

var loggedEvents = map[string]Event{"installing a snapshot": SnapshotsInstalled, "discarding a snapshot": SnapshotsDiscarded}

// A Tally says what some runs covered, since one in which nothing happens also passes.
type Tally map[Event]int

func (t Tally) Add(other Tally) {
	for event, n := range other {
		t[event] += n
	}
}

func (t Tally) String() string {
	var lines strings.Builder
	for _, event := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&lines, "%9d %s\n", t[event], event)
	}
	return lines.String()
}

func (r *run) count(event Event) { r.add(event, 1) }

func (r *run) add(event Event, n int) {
	r.tallying.Lock()
	defer r.tallying.Unlock()
	r.tally[event] += n
}
