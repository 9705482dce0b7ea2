package judge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tenure/verify/history"
)

const (
	// probeLimit is how long a server may take over a probe.
	probeLimit = 2500 * time.Millisecond
	// readyLag is how far a newcomer may trail the commit index and count as caught up.
	readyLag = 2 * time.Second
)

func sameNames(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func describe(c history.Configuration) string {
	return fmt.Sprintf("%s has voters %v, outgoing %v, learners %v", c.Server, c.Voters, c.Outgoing, c.Learners)
}

// checkConfigurations requires one numbered sequence, in which neighbours share a set of voters. A
// step between two that do not would let each have a majority of its own.
func (r *run) checkConfigurations() (found []Violation) {
	numbered := slices.DeleteFunc(slices.Clone(r.Configurations), func(c history.Configuration) bool { return c.Number == 0 })
	numbered = sortedBy(numbered, func(c history.Configuration) uint64 { return c.Number })
	for i := 1; i < len(numbered); i++ {
		switch a, b := numbered[i-1], numbered[i]; {
		case a.Number == b.Number:
			if !sameNames(a.Voters, b.Voters) || !sameNames(a.Outgoing, b.Outgoing) || !sameNames(a.Learners, b.Learners) {
				found = append(found, violation(Configurations, nil, "in configuration %d, %s, but %s", a.Number, describe(a), describe(b)))
			}
		case a.Number+1 != b.Number:
			found = append(found, violation(Configurations, nil, "no server reports a configuration between %d and %d", a.Number, b.Number))
		case !sameNames(a.Voters, b.Voters) && !sameNames(a.Voters, b.Outgoing):
			found = append(found, violation(Configurations, nil, "the voters go from %v to %v in configuration %d without a joint one", a.Voters, b.Voters, b.Number))
		}
	}
	return found
}

// checkFinalVoters requires the last configuration to be the first with every finished change applied.
func (r *run) checkFinalVoters() []Violation {
	if len(r.setup.Voters) == 0 {
		return nil
	}
	if len(r.Configurations) == 0 {
		return []Violation{violation(Incomplete, nil, "no server reported a configuration")}
	}
	reports := sortedBy(r.Configurations, func(c history.Configuration) history.Time { return c.At })
	reports = sortedBy(reports, func(c history.Configuration) uint64 { return c.Number })
	if last, want := reports[len(reports)-1], r.votersAskedFor(history.Never); !sameNames(last.Voters, want) {
		return []Violation{violation(Reconfigure, nil, "the final voters are %v, but %v were asked for", last.Voters, want)}
	}
	return nil
}

// changesDone returns the firing of each change that was done by a given time, in the order done.
func (r *run) changesDone(by history.Time) (changes []history.Step) {
	for _, done := range sortedBy(r.Steps, func(s history.Step) history.Time { return s.At }) {
		if done.Stage == history.Done && done.At <= by {
			changes = append(changes, r.steps(done.Event, history.Fired)...)
		}
	}
	return changes
}

func (r *run) votersAskedFor(by history.Time) []string {
	voters := map[string]bool{}
	for _, change := range append([]history.Step{{Add: r.setup.Voters}}, r.changesDone(by)...) {
		for _, name := range change.Remove {
			delete(voters, name)
		}
		for _, name := range change.Add {
			voters[name] = true
		}
	}
	return slices.Sorted(maps.Keys(voters))
}

// checkNewcomers requires an added, emptied or restored server, when it first says that it is ready to
// vote, to have applied all that was committed before it started, and all but the last readyLag of
// what was committed before it got its vote.
func (r *run) checkNewcomers() (found []Violation) {
	statuses := sortedBy(r.Statuses, func(s history.Status) history.Time { return s.At })
	for _, start := range r.serverChanges() {
		if start.Now != history.Started || !start.Newcomer {
			continue
		}
		i := slices.IndexFunc(statuses, func(s history.Status) bool { return s.Server == start.Server && s.At > start.At && s.Voter })
		if i < 0 {
			continue
		}
		ready, unready := statuses[i], start.At
		for _, s := range statuses[:i] {
			if s.Server == start.Server {
				unready = max(unready, s.At)
			}
		}
		since := max(start.At, min(unready, r.promoted(start))-readyLag)
		var committed uint64
		for _, s := range statuses[:i] {
			if s.At <= since {
				committed = max(committed, s.Commit)
			}
		}
		if ready.Applied < committed {
			found = append(found, violation(EarlyVote, nil, "%s was ready to vote at position %d, though %d had been committed %v before",
				start.Server, ready.Applied, committed, (ready.At-since).Round(time.Millisecond)))
		}
	}
	return found
}

// promoted returns when a newcomer was first seen to vote in a configuration made after its start. If
// it is slowed or cut off after that, it learns of its vote late and behind, through no fault of its own.
func (r *run) promoted(start history.ServerChange) history.Time {
	var older uint64
	for _, c := range r.Configurations {
		if c.At <= start.At {
			older = max(older, c.Number)
		}
	}
	first := history.Never
	for _, c := range r.Configurations {
		if c.Number > older && slices.Contains(c.Voters, start.Server) && !slices.Contains(c.Learners, start.Server) {
			first = min(first, c.At)
		}
	}
	return first
}

// checkProbes reports each server that left a probe without a proper reply.
func (r *run) checkProbes() (found []Violation) {
	answering, failed := r.answering(), map[int32][]*history.Op{}
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Kind != history.Probe || op.Outcome == history.Unreachable {
			continue
		}
		end := op.Sent + probeLimit
		if op.Ended != 0 && op.Ended <= end {
			if end = op.Ended; op.Outcome != history.Failed && op.Outcome != history.Unknown {
				continue
			}
		}
		if answering[op.Server()].covers(op.Sent-r.slack, end+r.slack) {
			failed[op.Node] = append(failed[op.Node], op)
		}
	}
	for _, server := range slices.Sorted(maps.Keys(failed)) {
		ops := failed[server]
		found = append(found, violation(Probes, ops[:1], "%s gave %d probes no answer, redirect or retry hint within %v", ops[0].Server(), len(ops), probeLimit))
	}
	return found
}

// checkExits reports each server that exited unasked, unless it had been removed.
func (r *run) checkExits() (found []Violation) {
	for _, c := range r.serverChanges() {
		if c.Now != history.Exited {
			continue
		}
		removed := slices.ContainsFunc(r.changesDone(c.At), func(s history.Step) bool { return slices.Contains(s.Remove, c.Server) })
		if !removed || slices.Contains(r.votersAskedFor(c.At), c.Server) {
			found = append(found, violation(Exit, nil, "%s exited unasked at %s: %s", c.Server, r.clock(c.At), c.Detail))
		}
	}
	return found
}
