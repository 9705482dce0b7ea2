package workload

import (
	"regexp"
	"slices"
	"strings"
)

// A server's name also names its directory and its log.
var serverName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]*$`)

func isKeyword(word string) bool {
	return slices.Contains([]string{Leader, Follower, AllServers, AllNodes, Rest}, word)
}

// checkTimeline refuses dangling names, and events that could never fire or never work.
func (p *parser) checkTimeline(w *Workload) {
	for _, e := range w.Timeline {
		p.checkNames(w, e)
		p.checkTrigger(w, e)
		for _, word := range slices.Concat(e.Target, e.Remove) {
			p.checkWord(w, e, word)
		}
		for _, word := range e.From {
			if word != Rest {
				p.checkWord(w, e, word)
			}
		}
		p.checkAction(w, e)
	}
}

// checkNames checks the names that the event introduces.
func (p *parser) checkNames(w *Workload, e *Event) {
	switch {
	case e.ID == "":
	case w.Event(e.ID) != e:
		p.fail(e.Line, "the id %q is already used on line %d", e.ID, w.Event(e.ID).Line)
	case strings.Contains(e.ID, "."):
		p.fail(e.Line, "the id %q has a dot", e.ID)
	}
	for i, name := range e.Add {
		if _, isGroup := w.Groups[name]; isGroup || isKeyword(name) || !serverName.MatchString(name) {
			p.fail(e.Line, "a server cannot be called %q", name)
		}
		if slices.Contains(e.Add[:i], name) && e.Expect != ExpectRefused {
			p.fail(e.Line, "%s is added twice", name)
		}
	}
}

func (p *parser) checkTrigger(w *Workload, e *Event) {
	if e.Delay > w.Duration {
		p.fail(e.Line, "the event is due after duration_s")
	}
	if e.After == "" {
		return
	}
	cause := w.Event(e.After)
	switch {
	case cause == nil:
		p.fail(e.Line, "after: no event has the id %q", e.After)
	case !slices.Contains([]Stage{Fired, Catchup, Joint, Done}, e.Stage):
		p.fail(e.Line, "after: %q is none of catchup, joint and done", e.Stage)
	case e.Stage == Joint && cause.Do != Reconfigure:
		p.fail(e.Line, "after: %s is no reconfigure, so it is never joint", cause.ID)
	case e.Stage == Catchup && len(cause.Add) == 0 && cause.Do != Start:
		p.fail(e.Line, "after: %s adds no server, so none catches up", cause.ID)
	case w.follows(e, e):
		p.fail(e.Line, "after: the event waits for itself")
	}
}

// follows reports whether e waits, directly or not, for cause.
func (w *Workload) follows(e, cause *Event) bool {
	for range w.Timeline {
		if e = w.Event(e.After); e == nil || e == cause {
			return e == cause
		}
	}
	return false
}

// checkWord refuses a word that stands for nothing. A word with several meanings is taken as a
// keyword, a group, a server or an id, in that order.
func (p *parser) checkWord(w *Workload, e *Event, word string) {
	_, nodes := w.NodesNamed(word)
	serversOnly := slices.Contains([]Action{Reconfigure, CopyDisk, LosePackets, SlowNet, StallDisk, SlowSync, Throttle, Transfer}, e.Do)
	other := w.Event(word)
	switch {
	case word == Rest:
		p.fail(e.Line, "rest can only be used in from")
	case nodes && serversOnly:
		p.fail(e.Line, "%s applies to servers, and %q names nodes", e.Do, word)
	case !nodes && e.Do == Drain:
		p.fail(e.Line, "drain applies to groups of nodes, and %q is none", word)
	case nodes, isKeyword(word), slices.Contains(w.ServerNames(), word):
	case other == nil:
		p.fail(e.Line, "%q is not a server, a group or an event's id", word)
	case len(other.Target) == 0:
		p.fail(e.Line, "the event %q has no target", word)
	case other == e || w.follows(other, e):
		p.fail(e.Line, "the event %q does not fire before this one", word)
	}
}

func (p *parser) checkAction(w *Workload, e *Event) {
	undone := w.Event(e.Undoes)
	switch {
	case e.Disk == DiskCopy && !w.Does(CopyDisk):
		p.fail(e.Line, "disk: copy needs an earlier copy_disk")
	case e.Do == Transfer && (len(e.Target) != 1 || e.Target[0] == AllServers):
		p.fail(e.Line, "a transfer goes to one server")
	case e.DeadAfter > 0 && (len(e.Add) != 1 || len(e.Remove) != 1):
		p.fail(e.Line, "with dead_after_s, one server is added and one removed")
	case e.Do != Undo:
	case undone == nil:
		p.fail(e.Line, "event: no event has the id %q", e.Undoes)
	case slices.Contains([]Action{Start, CopyDisk, Undo, Drain, Rebalance, Transfer, Upgrade}, undone.Do):
		p.fail(e.Line, "a %s cannot be undone", undone.Do)
	}
}
