package placement

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
)

const (
	// windowSize bounds the work that notices have asked for and the leader has not finished, by
	// pb.Kind.Weight: 16,000 grants, 32,000 bids or a thousand short messages. Each is under a tenth of a
	// second's work, and more than an idle leader finishes in the time that an answer takes to come.
	windowSize = 4 << 10
	// Over a long link, as much again is on its way for each of these in a round trip between the servers. A node's is about three of those.
	windowTrip = 10 * time.Millisecond
	// A notice, its call and that call's answer cost this much, whatever they name.
	messageWeight = 4
	// With this much in the log, more may well be waiting to be taken in, and answers behind it.
	busyBacklog = windowSize / 4

	// A call costs the servers and its node as much as ten shards do. A lost zone's leases run out over a heartbeat's time, and
	// a leader that kept up with that would ask for a call for each shard. So it asks for only one in each callTime, once it is
	// callBurst ahead, and what falls vacant meanwhile gathers in the nodes that wait for their turns.
	callTime  = 20 * time.Microsecond
	callBurst = 1024 * callTime
)

// weigh returns the weight of the calls that will answer a notice.
func weigh(n *pb.Notice) int {
	if n.Roster != nil { // It takes one call, and little for each shard.
		return messageWeight/2 + len(n.Roster.Shards)/2048
	}
	return messageWeight + len(n.Canvass)/8 + len(n.Invite)/4
}

// A pace is when the calls that notices have asked for will have had their time.
type pace mono.Instant

func (p pace) allows(now mono.Instant) bool { return mono.Instant(p) < now.Add(callBurst) }

// spendPace takes a notice that is being sent. While many offers wait for the log, the leader has better work than calls
// that name a shard or two, and gives those an eighth of the time.
func (c *Chooser) spendPace(now mono.Instant, n *pb.Notice) {
	calls := min(len(n.Canvass), 1) + min(len(n.Invite), 1) + min(len(n.Roster.GetShards()), 1)
	if messageWeight*len(c.offers.ready) >= busyBacklog {
		calls *= 8
	}
	c.pace = pace(max(mono.Instant(c.pace), now).Add(time.Duration(calls) * callTime))
}

// A noticeID counts notices from one. Zero is none.
type noticeID uint64

// A notice is one that asked something.
type notice struct {
	id     noticeID
	node   lease.NodeID
	shards []lease.ShardID
	roster *roster // In place of those.
	open   int32   // At least as many of its questions as have had no answer.
	weight int
	since  mono.Instant // When it was sent; later, when our own queues ceased to explain a lack of answers.
}

// A window paces notices by their answers, and tells our own slowness from a node's.
//
// A notice is in flight while its answer may be in one of our queues. Those are first in, first out, so one
// answer lands its own notice and every earlier one, like a cumulative acknowledgement in TCP. A node that is
// dead or slow thus takes no more room than one that answers. Only after a notice has landed does the time
// run against its node.
type window struct {
	roundTrip  time.Duration // The least that a majority has taken to answer, or zero.
	last       noticeID
	flight     queue[*notice]
	weight     int          // Of the flight.
	progressAt mono.Instant // When we were last seen to be working through our queues.
	landed     queue[*notice]
}

// Confirmed takes how long a majority took to answer the leader.
func (c *Chooser) Confirmed(roundTrip time.Duration) {
	if w := &c.window; w.roundTrip == 0 || roundTrip < w.roundTrip {
		w.roundTrip = max(roundTrip, 1)
	}
}

func (w *window) nextID() noticeID { return w.last + 1 }

// hasRoom counts the log's backlog as ours. Other calls share that, so they are not allowed to shut us out.
// Leases that have run out together all end first, or each node would be asked for a few of them at a time.
func (w *window) hasRoom(log registry.Backlog) bool {
	return !log.Expiring && w.weight+log.Weight < windowSize*w.trips() || w.weight == 0 && !log.Grants
}

func (w *window) trips() int { return int(1 + w.roundTrip/windowTrip) }

// holdsUp reports whether the answers to the notices up to this one may well be waiting in our queues.
func (w *window) holdsUp(id noticeID) bool {
	return w.weight >= busyBacklog && id >= w.flight.first().id
}

func (w *window) add(n *notice) {
	w.last = n.id
	w.weight += n.weight
	w.flight.push(n)
}

// answered notes that some of the answer to a notice has reached us.
func (w *window) answered(now mono.Instant, id noticeID) {
	for w.flight.len() > 0 && w.flight.first().id <= id {
		w.progressAt = now
		w.land(now)
	}
}

// expire lands the notices that nothing has overtaken, once our queues have been quiet for long enough.
func (w *window) expire(now mono.Instant, log registry.Backlog) {
	if log.Weight >= busyBacklog {
		w.progressAt = now
	}
	for w.flight.len() > 0 {
		quietSince := max(w.flight.first().since, w.progressAt)
		if now.Sub(quietSince) < repeatEvery {
			return
		}
		w.land(quietSince)
	}
}

func (w *window) land(since mono.Instant) {
	n := w.flight.pop()
	w.weight -= n.weight
	w.extend(since, n)
}

// extend gives the node of a notice that has landed its time to answer, from now.
func (w *window) extend(now mono.Instant, n *notice) {
	n.since = now
	w.landed.push(n)
}

// takeOverdue returns a notice whose node has had its time, whether or not it has answered.
func (w *window) takeOverdue(now mono.Instant) (n *notice, ok bool) {
	if w.landed.len() == 0 || now.Sub(w.landed.first().since) < repeatEvery {
		return nil, false
	}
	return w.landed.pop(), true
}
