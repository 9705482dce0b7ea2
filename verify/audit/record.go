package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// An instant is the time since the audit began. One process makes every call, so one clock orders them all.
type instant = time.Duration

const never = instant(math.MaxInt64)

var began = time.Now()

func now() instant { return time.Since(began) }

type span struct{ start, end instant }

func (s span) within(t span) bool { return t.start <= s.start && s.end <= t.end }

func (s span) overlap(t span) time.Duration { return max(0, min(s.end, t.end)-max(s.start, t.start)) }

func (s span) String() string { return fmt.Sprintf("%.4f-%.4f", s.start.Seconds(), s.end.Seconds()) }

// A call is one copy of a request and what came back: a reply, a refusal or neither.
type call struct {
	span
	who     string
	server  string // Empty for a call of the client package, which chooses servers and retries by itself.
	session bool   // It was sent on a session, so the server may relay it.
	request proto.Message
	reply   proto.Message
	refusal *pb.Refusal
	err     error // Why there was no answer.

	revision  uint64 // The leader's, if a session gave it.
	firstCopy *call  // Of the Accept that this stands for a part of. See splitAccepts.

	httpStatus int // Zero over gRPC.
	retryAfter string
}

func (c call) refused(reasons ...pb.Reason) bool {
	return c.refusal != nil && slices.Contains(reasons, c.refusal.Reason)
}

// unknown reports whether the call may or may not have taken effect.
func (c call) unknown() bool {
	return c.reply == nil && c.refusal == nil || c.refused(pb.Reason_OUTCOME_UNKNOWN)
}

// final reports whether the answer says something about the cluster's state.
func (c call) final() bool {
	return c.reply != nil || !c.unknown() && !c.refused(pb.Reason_NOT_LEADER, pb.Reason_NO_QUORUM, pb.Reason_OVERLOADED)
}

func (c call) String() string {
	answer := fmt.Sprint("no answer: ", c.err)
	if c.reply != nil {
		answer = fmt.Sprintf("{%.300v}", c.reply)
	} else if c.refusal != nil {
		answer = fmt.Sprintf("%v %q", c.refusal.Reason, c.refusal.Message)
	}
	kind := string(proto.MessageName(c.request).Name())
	if c.partOfAccept() {
		kind = "part of an AcceptRequest"
	}
	if c.session {
		kind = "session " + kind
	}
	return fmt.Sprintf("%v %s>%s %s{%.400v} = %s", c.span, c.who, c.server, kind, c.request, answer)
}

// A hold is a time for which a node was entitled to lead a shard, unless it released the token.
type hold struct {
	span
	node, shard string
	token       uint64
}

// A sighting is a change of holder, as a watcher was told of it.
type sighting struct {
	at      instant
	watcher int
	*pb.WatchResponse_Change
}

// A notice is one that a node was sent.
type notice struct {
	at   instant
	node string
	*pb.Notice
}

// A listing is the servers that a node's state file named, when it was read.
type listing struct {
	at      instant
	node    string
	servers []string // Sorted addresses.
}

// A fault is something that the script did, and what the promises allow while it lasts.
type fault struct {
	span
	name     string
	outage   bool     // A needed majority may be missing.
	absent   []string // Servers or nodes that are stopped or out of callers' reach.
	silent   []string // Servers that cannot have a majority, and so must give no final answer.
	side     []string // Servers that are cut off from all others: they or the others may serve, but not both.
	wiped    string   // A server whose disk was wiped or rolled back,
	deadID   uint64   // and the id that it had.
	renewing bool     // Whatever else is excused, no healthy holder may lapse.
	ownTime  bool     // Not the script's doing: the audit's own process or disk stalled.
}

// A record is all that the checks may know.
type record struct {
	loaded     span   // While the nodes were at work.
	calls      []call // In order of start.
	holds      []hold // As the client package or a poller counted them. Those of plain nodes follow from their calls.
	trespasses []call // By callers whose certificates do not allow them.
	sightings  []sighting
	relists    []span // From a watcher's last message until it was told to list again.
	notices    []notice
	listings   []listing
	faults     []fault
	reigns     []reign
	troubles   []string // Things that should have happened and did not, and the reverse.
}

func (r *record) clone() *record {
	return &record{r.loaded, slices.Clone(r.calls), slices.Clone(r.holds), slices.Clone(r.trespasses), slices.Clone(r.sightings),
		slices.Clone(r.relists), slices.Clone(r.notices), slices.Clone(r.listings), slices.Clone(r.faults), slices.Clone(r.reigns), slices.Clone(r.troubles)}
}

func (r *record) faultNamed(name string) fault {
	return *first(r.faults, func(f fault) bool { return f.name == name })
}

func (r *record) sort() {
	slices.SortStableFunc(r.calls, func(a, b call) int { return cmp.Compare(a.start, b.start) })
}

func (r *record) save(path string) error {
	var text bytes.Buffer
	for _, f := range r.faults {
		fmt.Fprintln(&text, f.span, "fault", f.name, f.absent, f.silent, f.side)
	}
	for _, c := range slices.Concat(r.calls, r.trespasses) {
		fmt.Fprintln(&text, c)
	}
	for _, h := range r.holds {
		fmt.Fprintln(&text, h.span, "hold", h.node, h.shard, h.token)
	}
	for _, s := range r.sightings {
		fmt.Fprintf(&text, "%.4f watcher %d %v\n", s.at.Seconds(), s.watcher, s.WatchResponse_Change)
	}
	for _, s := range r.relists {
		fmt.Fprintln(&text, s, "a watcher lists again")
	}
	for _, n := range r.notices {
		fmt.Fprintf(&text, "%.4f notice %s %v\n", n.at.Seconds(), n.node, n.Notice)
	}
	for _, l := range r.listings {
		fmt.Fprintf(&text, "%.4f listing %s %v\n", l.at.Seconds(), l.node, l.servers)
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// A recorder is a record that is being written.
type recorder struct {
	// From each list to its lock. With one for all, a stream that notes what it hears would queue behind every caller for
	// each notice or change, and would seem to have been sent nothing for seconds.
	locks sync.Map
	done  sync.RWMutex
	record
}

// note appends to one of the recorder's lists.
func note[T any](r *recorder, list *[]T, items ...T) {
	r.done.RLock()
	defer r.done.RUnlock()
	lock, _ := r.locks.LoadOrStore(list, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	defer lock.(*sync.Mutex).Unlock()
	*list = append(*list, items...)
}

func (r *recorder) trouble(format string, args ...any) {
	note(r, &r.troubles, fmt.Sprintf("%.4f ", now().Seconds())+fmt.Sprintf(format, args...))
}

func (r *recorder) copy() *record {
	r.done.Lock()
	defer r.done.Unlock()
	c := r.clone()
	c.sort()
	return c
}

// timeStalls records each time that a short sleep and the work take far too long, so that a busy machine is
// not mistaken for a slow cluster.
func (r *recorder) timeStalls(ctx context.Context, name string, work func()) {
	const nap, stall = 20 * time.Millisecond, 150 * time.Millisecond
	for ctx.Err() == nil {
		start := now()
		time.Sleep(nap)
		work()
		if end := now(); end-start > stall {
			note(r, &r.faults, fault{span: span{start + nap, end}, name: name + " stall", ownTime: true})
		}
	}
}

// syncer returns a function that writes and syncs a file, as a server does its log.
func syncer(path string) func() {
	file, err := os.Create(path)
	must(err)
	return func() {
		_, err := file.WriteString(".")
		must(cmp.Or(err, file.Sync()))
	}
}
