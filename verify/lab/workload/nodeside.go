package workload

import (
	"fmt"
	"slices"
	"time"
)

// NodeSide returns the workload as a fleet can play it on many machines that do not talk to each other,
// against servers that the lab did not start. Every event in it has a fixed time, and names only nodes.
//
// What happens to servers is left to the user. Such an event stays, as Elsewhere, if its time is fixed,
// so that its excuse_s and steady_s apply. An event for nodes whose time depends on servers is an error.
func (w *Workload) NodeSide() (side *Workload, left []*Event, err error) {
	side = new(*w)
	side.Timeline = nil
	for _, e := range w.Timeline {
		at, fixed := w.fixedTime(e)
		nodes := w.nodeWords(e.Target)
		ours := len(nodes) > 0 && e.Do != Drain || e.Do == SetLoad
		if undone := w.Event(e.Undoes); undone != nil {
			_, kept := w.fixedTime(undone)
			ours = kept && (len(w.nodeWords(undone.Target)) > 0 || undone.Do == SetLoad)
		}
		if !ours || e.Do == Cut || len(nodes) < len(e.Target) {
			left = append(left, e)
		}
		if !fixed && ours {
			return nil, nil, &Error{e.Line, fmt.Sprintf("no machine of the fleet can tell when %s.%s is; use at_s", e.After, e.Stage)}
		}
		if !fixed {
			continue
		}
		kept := &Event{Line: e.Line, ID: e.ID, Do: Elsewhere, Excuse: e.Excuse, Steady: e.Steady}
		if ours {
			kept = new(*e)
		}
		kept.Index, kept.After, kept.Stage, kept.Delay, kept.Target, kept.From = len(side.Timeline), "", Fired, at, nodes, nil
		side.Timeline = append(side.Timeline, kept)
	}
	return side, left, nil
}

// fixedTime returns when e fires, if that does not depend on the servers.
func (w *Workload) fixedTime(e *Event) (at time.Duration, fixed bool) {
	cause := w.Event(e.After)
	if cause == nil {
		return e.Delay, true
	}
	at, fixed = w.fixedTime(cause)
	onlyNodes := len(cause.Target) > 0 && len(w.nodeWords(cause.Target)) >= len(cause.Target)
	endsOnTime := cause.Do == Kill || cause.Do == Start || cause.For > 0
	switch {
	case e.Stage == Fired:
		return at + e.Delay, fixed
	case e.Stage == Done && (onlyNodes || cause.Do == SetLoad) && endsOnTime:
		return at + cause.For + e.Delay, fixed
	}
	return 0, false
}

// nodeWords returns the groups for which a target stands.
func (w *Workload) nodeWords(target []string) (groups []string) {
	for _, word := range target {
		if _, ok := w.NodesNamed(word); ok {
			groups = append(groups, word)
		} else if earlier := w.Event(word); earlier != nil && !isKeyword(word) && !slices.Contains(w.ServerNames(), word) {
			groups = append(groups, w.nodeWords(earlier.Target)...)
		}
	}
	return groups
}

// Kills reports whether some event kills the node.
func (w *Workload) Kills(node int) bool {
	return w.Any(func(e *Event) bool {
		return e.Do == Kill && slices.ContainsFunc(w.nodeWords(e.Target), func(group string) bool {
			nodes, _ := w.NodesNamed(group)
			return nodes.Has(node)
		})
	})
}

// CheckApart refuses what cannot be played when each server, and each part of the fleet, has a machine of
// its own.
func (w *Workload) CheckApart() error {
	if len(w.Delays) > 0 {
		return &Error{w.Delays[0].Line, "the lab makes delays only on one machine; leave them out, and put the machines that far apart"}
	}
	for _, e := range w.Timeline {
		if e.Build == BuildNext || e.Do == Upgrade {
			return &Error{e.Line, "the lab changes builds only on one machine"}
		}
		someNodes := slices.ContainsFunc(w.nodeWords(e.From), func(word string) bool { return word != AllNodes })
		if len(e.From) > 0 && (len(w.nodeWords(e.Target)) > 0 || someNodes) {
			return &Error{e.Line, "nodes share their machine's address, so on many machines only servers can be cut, from servers or from all nodes"}
		}
	}
	_, _, err := w.NodeSide()
	return err
}

// DropsServersPackets reports whether a cut, or a loss of packets or of power, may befall a server.
func (w *Workload) DropsServersPackets() bool {
	isNoGroup := func(word string) bool {
		_, group := w.NodesNamed(word)
		return !group
	}
	return w.Any(func(e *Event) bool {
		return e.DropsPackets() && slices.ContainsFunc(e.Target, isNoGroup)
	})
}
