package judge

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"tenure/verify/history"
)

// clock prints a time as the timeline counts it.
func (r *run) clock(t history.Time) string {
	return fmt.Sprintf("%.3f s", (t - r.period.from).Seconds())
}

func (r *run) eventName(i int) string {
	event := r.setup.Timeline[i]
	if event.ID != "" {
		return fmt.Sprintf("%s (%s)", event.ID, event.Do)
	}
	return fmt.Sprintf("event %d (%s)", i+1, event.Do)
}

// checkTimeline requires every event to fire, and every change to end as expected, in the timed period.
func (r *run) checkTimeline() (found []Violation) {
	for i, event := range r.setup.Timeline {
		fired, ends := r.steps(i, history.Fired), r.steps(i, history.Done, history.Declined, history.Cancelled)
		switch {
		case len(fired) == 0 || fired[0].At > r.period.to:
			found = append(found, violation(Timeline, nil, "%s did not fire in the timed period", r.eventName(i)))
		case event.Expect == "":
		case len(ends) == 0 || ends[0].At > r.period.to:
			found = append(found, violation(Timeline, nil, "%s did not end in the timed period", r.eventName(i)))
		case ends[0].Stage != event.Expect:
			found = append(found, violation(Reconfigure, nil, "%s was %s, but should have been %s", r.eventName(i), ends[0].Stage, event.Expect))
		}
	}
	return found
}

// maxHostSkew is how far apart the hosts may fire one event. Those that wait for a change or a catch-up see
// it a poll or two apart, and that adds up along a chain of events.
const maxHostSkew = time.Second

// checkHosts requires the servers' machines, each of which played the timeline by itself, to have played
// the same one.
func (r *run) checkHosts() (found []Violation) {
	for _, host := range r.setup.Hosts {
		if !slices.ContainsFunc(r.Origins, func(o history.Origin) bool { return o.Machine == host }) {
			found = append(found, violation(Incomplete, nil, "the record lacks the machine of %s", host))
		}
	}
	if len(r.setup.Hosts) == 0 || len(found) > 0 {
		return found
	}
	for i := range r.setup.Timeline {
		for _, fired := range r.steps(i, history.Fired) {
			echoes := r.steps(i, history.Echoed)
			other := slices.IndexFunc(echoes, func(e history.Step) bool {
				return !sameNames(e.Target, fired.Target) || !sameNames(e.Remove, fired.Remove) || !sameNames(e.From, fired.From) || (e.At-fired.At).Abs() > maxHostSkew
			})
			switch {
			case len(echoes) != len(r.setup.Hosts)-1:
				found = append(found, violation(Timeline, nil, "%s fired on %d of %d hosts", r.eventName(i), len(echoes)+1, len(r.setup.Hosts)))
			case other >= 0:
				found = append(found, violation(Timeline, nil, "the hosts disagree on %s: %s, or %s", r.eventName(i), r.firing(fired), r.firing(echoes[other])))
			}
		}
	}
	return found
}

func (r *run) firing(s history.Step) string {
	return fmt.Sprintf("%v at %s", slices.Concat(s.Target, s.From, s.Remove), r.clock(s.At))
}

// checkComplete keeps a run from passing for lack of evidence.
func (r *run) checkComplete() (found []Violation) {
	lacks := func(format string, args ...any) { found = append(found, violation(Incomplete, nil, format, args...)) }
	for _, text := range r.CutShort {
		lacks("the record is cut short: %s", text)
	}
	for _, remark := range r.Remarks {
		if remark.Fatal {
			lacks("%s", remark.Text)
		}
	}
	if len(r.Setups) == 0 {
		lacks("the record does not say what workload was run")
	}
	if slices.ContainsFunc(r.Setups, func(s history.Setup) bool { return !reflect.DeepEqual(s, r.setup) }) {
		lacks("the journals are of different workloads")
	}
	if _, ended := r.mark(history.Ended); !ended || r.period.length() < r.setup.Duration-r.slack {
		lacks("the record is cut short: it covers %.1f s of %v", r.period.length().Seconds(), r.setup.Duration)
	}
	if n := r.absentNodes(); n > 0 {
		lacks("the record lacks the start, the replicas or the heartbeats of %d nodes", n)
	}
	if n := r.setup.Routers - len(r.Routers); n > 0 {
		lacks("the record lacks the start of %d routers", n)
	}
	if leases, keys := r.unread(); leases+keys > 0 {
		lacks("%d leases and %d written keys have no final read", leases, keys)
	}
	return found
}

// checkPromotions keeps a run from losing no write because its replicas recorded nothing.
func (r *run) checkPromotions(grants int) []Violation {
	if r.setup.Positions == "" || grants == 0 || slices.ContainsFunc(r.Ops, func(op history.Op) bool { return op.Kind == history.Promotion }) {
		return nil
	}
	return []Violation{violation(Incomplete, nil, "the record has %d grants, and no promotion", grants)}
}

func (r *run) absentNodes() (n int) {
	placed, beat := map[int32]bool{}, map[int32]bool{}
	for _, replicas := range r.Replicas {
		placed[replicas.Node] = true
	}
	for i := range r.Ops {
		if r.Ops[i].Kind == history.Heartbeat {
			beat[r.Ops[i].Node] = true
		}
	}
	for id := range int32(r.setup.Nodes) {
		if r.nodes[id] == nil || !placed[id] || !beat[id] {
			n++
		}
	}
	return n
}

// unread counts the leases, and the keys that may have been written, whose final read is missing.
func (r *run) unread() (leases, keys int) {
	written, read := map[int32]bool{}, map[int32]bool{}
	for shard, ops := range r.shards {
		clear(written)
		clear(read)
		lookedUp := false
		for _, op := range ops {
			switch final := op.Flags&history.Final != 0 && op.Outcome == history.OK; {
			case op.Kind == history.Write && (op.Outcome == history.OK || op.InDoubt()):
				written[op.Key] = true
			case op.Kind == history.Read && final:
				read[op.Key] = true
			case op.Kind == history.Lookup && final:
				lookedUp = true
			}
		}
		if !lookedUp {
			leases++
		}
		for key := range written {
			if !read[key] && r.KeepsMetadata(int32(shard)) {
				keys++
			}
		}
	}
	return leases, keys
}

// remarks says what the reader should know before believing the verdict.
func (r *run) remarks() (remarks []string) {
	for _, remark := range r.Remarks {
		if !remark.Fatal {
			remarks = append(remarks, remark.Text)
		}
	}
	for i := range r.setup.Timeline {
		if len(r.steps(i, history.Missed)) > 0 {
			remarks = append(remarks, fmt.Sprintf("The phase at which %s was aimed had passed, so it fired at once.", r.eventName(i)))
		}
	}
	if r.slack > 0 {
		remarks = append(remarks, fmt.Sprintf("The journals come from several machines, whose clocks are stated or measured to agree within %v. "+
			"An overlap or a reordering shorter than that cannot be seen, and unled times may be off by as much.", r.slack.Round(time.Microsecond)))
	}
	for _, t := range r.Thinnings {
		remarks = append(remarks, t.String())
	}
	slices.Sort(remarks)
	return slices.Compact(remarks)
}
