// Package failsafe lets a holder lead on through an outage of the cluster, on the promises of its lease's sponsors. Those are the holder's
// own node and the shard's other candidates, as the log lists them. Every node that has the failsafe plays two parts:
//
//   - a Holder keeps each lease's list of sponsors (lists.go), asks them for promises, and counts those (promises.go);
//   - a Sponsor promises, until the leader has it retract (sponsor.go).
//
// The cluster ends a sponsored lease only when one sponsor has retracted, and its last promise has run out (package sponsors).
// The Holder needs the promise of every sponsor, so by then it has stopped.
//
// Asks and promises may be lost, repeated or late. Whoever carries them must see that each is from the node that it names.
//
// A sponsor is named by its berth, a number that comes from a file which a node's processes lock in turn. So a new process can answer
// for the promises of the one before.
//
// Revisions keep a holder from getting promises after a retraction. An ask has a revision at which the log let the lease be renewed. The
// leader asks for a retraction with a later one, at which the log had made the lease unrenewable. The sponsor keeps that as its fence for
// the holder, and refuses every ask below it. journal/leases/failsafe.md has the designs that were weighed.
package failsafe

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// Config is what both parts need to know.
type Config struct {
	Berth             uint64
	TTL, Margin       time.Duration
	HeartbeatInterval time.Duration
	// ClusterID is empty until the node has found its cluster.
	ClusterID func() string
}

// A Peer is a sponsor of some of the node's leases.
type Peer struct{ Node, Address string }

// Asking is what the caller must carry to other nodes.
type Asking struct {
	// Ask, if there is one, goes to each of AskOf. It is never changed. Send it once, or not at all: a newer one follows if need be.
	Ask   *pb.Ask
	AskOf []Peer
	// PeersChanged means that Peers may have another answer.
	PeersChanged bool
}
