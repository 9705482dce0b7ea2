// Package history is the record of a run: what every node sent and got back, and what was done to
// nodes and servers meanwhile. A verdict is reached from the record alone.
//
// Each process of a run writes a [Journal] of its own. Requests are [Op] values, of which there are
// tens of thousands a second; everything else is a [Note]. A journal is written ahead of the network
// and has no buffer in the process, so a SIGKILL loses nothing and a request that it interrupts
// stays in the record with an unknown outcome. [Load] merges journals into one [Record].
//
// Every time in a record is a [Time] on the run's clock. Nodes, shards and keys are numbered from 0.
package history

import (
	"cmp"
	"fmt"
	"time"
)

// A Time is how long after the run's origin something happened. All journals of a run share the
// origin: exactly on one machine, which has one monotonic clock, and to within [Origin.ClockError]
// otherwise. The origin is arbitrary, but times are positive.
type Time = time.Duration

// Never is later than any time, and is the length of an infinite wait.
const Never Time = 1<<63 - 1

// Late is the delay beyond which the tool counts as not having sent a request when it was due.
const Late = 50 * time.Millisecond

// A Kind says what a request asked for.
type Kind uint8

// Each kind lists the fields of [Op] that it sends, then those that an OK answer fills in.
const (
	_         Kind = iota
	Heartbeat      // Nothing; but see KeepsAll.
	Acquire        // Shard; Token. Asking again while holding returns the same token, and renews.
	Renew          // Shard, Token. One op for each lease, however many share a message.
	Release        // Shard, Token.
	Write          // Shard, Token, Key, Value.
	Read           // Shard, Key; Value (Absent for no such key).
	Lookup         // Shard; Holder and Token, with a zero Token for a vacant shard.
	Probe          // As Read, sent straight to one server. Node is the N of the server's name, sN.

	// The rest are news that came, and no requests. All their times are one; see [Journal.AddNews].

	Canvass  // Node was asked whether it would take Shard. With positions, it had the epoch Token and the offset Value.
	Sighting // The table of the router numbered Node changed: Shard has Holder and Token, or with a zero Token is vacant.
	Progress // The map of the router numbered Node is whole, and has every grant up to Token.

	// Only replicas with positions have these. Each promotion begins a reign, whose number is higher than that of the shard's last.

	Reading      // As Canvass, but the shard was not vacant.
	Promotion    // Node stored Token and began the reign numbered Key. Its data had ended at the offset Value, in the reign numbered Holder.
	Confirmation // The reign numbered Key is over, and had confirmed its writes up to the offset Value. Key is zero if it had confirmed none.

	// Only nodes with the failsafe have these.

	Promise // Promises have let Node hold leases until a ttl after Attempt. That stands for every lease which it holds.
	Lapse   // Node has stopped holding Shard under Token, and its deadline was Attempt.

	// Kinds is one more than the highest kind.
	Kinds
)

var kindNames = [Kinds]string{"", "heartbeat", "acquire", "renew", "release", "write", "read", "lookup", "probe", "canvass", "sighting", "progress",
	"reading", "promotion", "confirmation", "promise", "lapse"}

func (k Kind) String() string { return kindNames[k] }

// News reports whether the kind is something that a node or a router was told, and not a request.
func (k Kind) News() bool { return k > Probe }

// Reads reports whether the request reads a key.
func (k Kind) Reads() bool { return k == Read || k == Probe }

// An Outcome is the final answer to a request, after any redirects and retries.
type Outcome uint8

const (
	// Unknown is a request that was given up or interrupted. It may take effect at any later time.
	Unknown Outcome = iota
	// OK is a success.
	OK
	// Stale refuses a renewal, release or write because its token is not the shard's live one.
	Stale
	// Held refuses an acquire because another node, or an earlier life of this one, has the lease.
	Held
	// Refused had no effect and says nothing of the state: a redirect, a refusal with a retry hint,
	// a shard reserved for another candidate, a superseded incarnation.
	Refused
	// Unreachable is a probe that no server accepted: the connection could not be made.
	Unreachable
	// Failed is a probe that got an error which was neither a redirect nor carried a retry hint.
	Failed

	outcomes
)

var outcomeNames = [outcomes]string{"unknown", "ok", "stale", "held", "refused", "unreachable", "failed"}

func (o Outcome) String() string { return outcomeNames[o] }

// Flags qualify a request.
type Flags uint8

const (
	// Shed marks a read or write that fell due under a set_load with shed. It is not timed.
	Shed Flags = 1 << iota
	// Final marks the closing Read of each key written and Lookup of each shard, sent after the
	// timed period. It is not timed, and its Node does not matter. A Reading is that of a holder which has stopped.
	Final
	// Doubt marks a refusal that came after another copy of the request went unanswered. That copy
	// may have taken effect, or may yet.
	Doubt
	// KeepsAll marks a Heartbeat that renews every lease which its node holds when the answer arrives. Its Key is
	// how many renewals it counts as, in the figures.
	KeepsAll
	// Merged marks a Renew or a Heartbeat that its node, being behind, sent in one request with others.
	Merged
	// Withheld marks a token for which an answer must not be counted, and the outcome is Refused. A Renew has named it.
	// A Heartbeat stands beside the one that KeepsAll, with the same node and times, and excepts its Token. A Canvass was declined.
	Withheld
)

// An Op is one request. Record every grant, renewal and release from the first, since who holds a
// lease is worked out from them, and all else from the start of the timed period, the deliberately
// stale requests included. The writes that preload the state are not recorded: see [Setup.Keys].
type Op struct {
	Kind    Kind
	Outcome Outcome
	Flags   Flags
	Node    int32
	Shard   int32
	Key     int32
	Holder  int32
	Token   uint64
	Value   Value

	// Due is when the open loop wanted the request sent. Its wait counts from here.
	Due Time
	// Sent is read before the first copy leaves. Sent - Due is the tool's own delay.
	Sent Time
	// Attempt is when the copy that was answered was sent, which is where a grant or a renewal starts
	// its ttl. Zero means Sent.
	Attempt Time
	// Ended is read after the answer arrives or the request is given up, and before the node acts on
	// it. It is zero for a request that never ended.
	Ended Time
}

// Attempted is when the copy that was answered was sent.
func (op *Op) Attempted() Time { return cmp.Or(op.Attempt, op.Sent) }

// InDoubt reports whether the request may have had an effect that its answer does not tell of.
func (op *Op) InDoubt() bool { return op.Outcome == Unknown || op.Flags&Doubt != 0 }

// Withholding returns the record that a heartbeat which keeps all leases has withheld one.
func (op *Op) Withholding(token uint64) Op {
	return Op{Kind: Heartbeat, Outcome: Refused, Flags: Withheld, Node: op.Node, Token: token, Due: op.Due, Sent: op.Sent, Ended: op.Ended}
}

// Server is the name of the server that a probe was sent to.
func (op *Op) Server() string { return fmt.Sprint("s", op.Node) }

// Describe tells the request in one line, with times in seconds after origin.
func (op *Op) Describe(origin Time) string {
	who, asked, answer := fmt.Sprint("node ", op.Node), fmt.Sprint(" shard ", op.Shard), op.Outcome.String()
	switch op.Kind {
	case Heartbeat:
		asked = ""
		if op.Flags&KeepsAll != 0 {
			asked = " keeping all"
		}
		if op.Flags&Withheld != 0 {
			asked = fmt.Sprint(" for token ", op.Token)
		}
	case Progress:
		asked = fmt.Sprint(" up to token ", op.Token)
	case Canvass, Reading:
		asked += fmt.Sprintf(" at epoch %d offset %d", op.Token, uint64(op.Value))
	case Promotion:
		asked += fmt.Sprintf(" token %d as reign %d, from offset %d of reign %d", op.Token, op.Key, uint64(op.Value), op.Holder)
	case Confirmation:
		asked += fmt.Sprintf(" up to offset %d of reign %d", uint64(op.Value), op.Key)
	case Promise:
		asked = fmt.Sprintf(" for an ask at %.6f", (op.Attempt - origin).Seconds())
	case Renew, Release, Lapse:
		asked += fmt.Sprintf(" token %d", op.Token)
	case Write:
		asked += fmt.Sprintf(" token %d key %d = %v", op.Token, op.Key, op.Value)
	case Read, Probe:
		asked += fmt.Sprintf(" key %d", op.Key)
	}
	switch {
	case op.Outcome != OK:
	case op.Kind == Canvass && op.Flags&Withheld != 0:
		answer = "declined"
	case op.Kind == Acquire:
		answer = fmt.Sprint("token ", op.Token)
	case op.Kind.Reads():
		answer = op.Value.String()
	case (op.Kind == Lookup || op.Kind == Sighting) && op.Token == 0:
		answer = "vacant"
	case op.Kind == Lookup, op.Kind == Sighting:
		answer = fmt.Sprintf("node %d token %d", op.Holder, op.Token)
	}
	switch {
	case op.Kind == Probe:
		who = "at " + op.Server()
	case op.Kind == Sighting, op.Kind == Progress:
		who = fmt.Sprint("router ", op.Node)
	case op.Flags&Final != 0:
		who = "final"
	}
	ended := "never"
	if op.Ended != 0 {
		ended = fmt.Sprintf("%.6f", (op.Ended - origin).Seconds())
	}
	return fmt.Sprintf("%.6f .. %s  %s: %v%s -> %s", (op.Sent - origin).Seconds(), ended, who, op.Kind, asked, answer)
}

// A Record is all that is known of a run. [Load] reads one from journals; a simulation or a test
// fills one in directly, in any order.
type Record struct {
	Ops []Op
	Notes
	// CutShort describes each journal that is damaged, or that stops with no kill to explain it.
	CutShort []string
}
