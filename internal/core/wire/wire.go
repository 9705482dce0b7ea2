// Package wire holds the formats that only servers read: log entries, the records of the state, and
// what replicas send to each other.
package wire

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
)

// A Lane is one of the connections between two servers. Each has its own queue, so that a heartbeat
// never waits behind a megabyte of entries.
type Lane uint8

const (
	Control Lane = iota // Votes, heartbeats, acknowledgements and gossip.
	Entries             // The leader's log.
	Relay               // Nodes' renewals, and the replies to them.
	Grants              // Their other calls about leases, and notices. A failover has megabytes of those.
	Bulk                // Their reads and writes, of which there can be a flood.
	Probe               // Nothing but a large packet now and then, to see that those get through.
	Lanes               // How many there are.
)

// LaneOf returns the lane on which calls of a class are relayed, and answered.
func LaneOf(class pb.Class) Lane { return Relay + Lane(class) }

// Relays returns the class of the calls and replies in an envelope, and their weight, which is zero if it has none.
func (e *Envelope) Relays() (class pb.Class, weight int) {
	if lane := Lane(e.Lane); Relay <= lane && lane <= Bulk {
		class = pb.Class(lane - Relay)
	}
	for _, c := range e.Calls {
		weight += c.Call.Kind().Weight
	}
	for _, v := range e.Renewals {
		weight += int(v.Weight)
	}
	_, replies := e.Relayed()
	return class, weight + replies
}

// Relayed counts the calls and the replies in an envelope, which may be nil.
func (e *Envelope) Relayed() (calls, replies int) {
	for _, v := range e.GetRenewals() {
		calls += len(v.Tickets)
	}
	for _, r := range e.GetRenewed() {
		replies += len(r.Tickets)
	}
	return calls + len(e.GetCalls()), replies + len(e.GetReplies())
}

// Encode marshals a message of our own making, which cannot fail.
func Encode(m proto.Message) []byte { return Append(nil, m) }

// Append is Encode, to the end of b.
func Append(b []byte, m proto.Message) []byte {
	b, err := codec.Append(b, m)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", m, err))
	}
	return b
}

// Before orders the ends of logs as Raft's elections do: by term, and then by index.
func (id *EntryID) Before(other *EntryID) bool {
	return id.GetTerm() < other.GetTerm() || id.GetTerm() == other.GetTerm() && id.GetIndex() < other.GetIndex()
}

// Is reports whether two name the same entry.
func (id *EntryID) Is(other *EntryID) bool { return !id.Before(other) && !other.Before(id) }
