package calls

import (
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// An Op is one request, from when it is wanted to its final answer. Package client shows it to
// applications, so whatever is only for the holder's parts is a function here, and not a method.
type Op struct {
	// Call belongs to the node once submitted. It is nil in the Op of an Acquire, which only waits
	// for calls that the node makes, and in that of a Release which needed none.
	Call *pb.Call
	// Due is when the call was wanted. Zero means when it is submitted.
	Due mono.Instant
	// Shed makes the call fail, rather than wait, while the cluster is overloaded. It ends within 2 s, in doubt if a
	// server has it and has not answered.
	Shed bool
	// Tag is for whoever submits or observes the Op.
	Tag any

	// The rest is final when the Op appears among the Finished.

	Started   mono.Instant // When the node took it up.
	Copies    int          // How many were sent.
	Merged    bool         // One of them was shared with other renewals.
	FirstSent mono.Instant // Of the first copy.
	Sent      mono.Instant // Of the copy that Answer answers; for an accept, of the first.
	Ended     mono.Instant
	Answer    *pb.Answer // Nil if it ended without a final one.
	Err       error      // The refusal in Answer, or why there is no answer.
	// Unaccounted means that some copy was neither answered nor refused, and may yet take effect.
	Unaccounted bool
	// Token is the lease that an Acquire got.
	Token uint64

	brief      *pb.Call // If set, it is sent in place of Call. See abbreviate and NewOffer.
	purpose    Purpose
	class      Class
	weight     int
	giveUpAt   mono.Instant
	gatedAt    mono.Instant // When it last came to its gate.
	on         streamSet    // Where a copy awaits its answer.
	admitted   bool         // It has passed its gate.
	queued     bool
	done       bool
	refusal    *pb.Refusal // The last transient one.
	turnedAway bool        // The last copy was refused as OVERLOADED.
}

// NewOp returns an Op that the node makes for itself.
func NewOp(purpose Purpose, call *pb.Call) *Op { return &Op{Call: call, purpose: purpose} }

// NewOffer returns the Op of an accept that is sent with an offer in place of its shards, for as long as the leader understands that.
func NewOffer(accept *pb.AcceptRequest, offer *pb.Offer) *Op {
	brief := &pb.AcceptRequest{Node: accept.Node, Incarnation: accept.Incarnation, Ttl: accept.Ttl, RequestId: accept.RequestId, Offer: offer}
	return &Op{Call: &pb.Call{Request: &pb.Call_Accept{Accept: accept}}, brief: &pb.Call{Request: &pb.Call_Accept{Accept: brief}}, purpose: ToOffer}
}

// Uncertain reports whether an Op that failed may nevertheless have changed something, or may yet.
func (op *Op) Uncertain() bool {
	return op.Unaccounted && (op.Call == nil || !op.Call.Kind().Is(pb.ReadOnly))
}

// Done reports whether the Op has finished.
func (op *Op) Done() bool { return op.done }

// explain adds to why the last thing that a server said about op.
func (op *Op) explain(why error) error {
	switch {
	case op.refusal == nil:
		return why
	case op.refusal.Reason == pb.Reason_OUTCOME_UNKNOWN: // Uncertain tells whether that matters.
		return fmt.Errorf("%w; last told: %s", why, op.refusal.Message)
	}
	return fmt.Errorf("%w; last told %w", why, op.refusal)
}

// A Purpose says which part of the node an Op's outcome is for.
type Purpose uint8

const (
	ForCaller Purpose = iota
	ToRegister
	ToRenew // Any one does for another that names no other tokens, so they may be merged.
	ToList
	ToAcquire
	ToAccept
	ToOffer // An accept that answers a roster.
	ToRelease
	ToDeregister
	ToStand
	ToBid
	ToTellLast // A bid that has a last position.
	ToSponsor
	ToRetract
	ToProbe // It is about one stream, so it is never started, sent again or finished.
)

func PurposeOf(op *Op) Purpose { return op.purpose }

// persistent calls are never given up, because the node must come to know their outcome. An accept that was
// given up would be granted all the same, and its shards would be unled until those leases ended.
func (p Purpose) persistent() bool {
	return p == ToRegister || p == ToAccept || p == ToOffer || p == ToRelease || p == ToDeregister || p == ToStand || p == ToTellLast
}

// routine calls never run out, so a node is idle whatever becomes of them.
func (p Purpose) routine() bool {
	return p == ToRenew || p == ToList || p == ToSponsor || p == ToRetract
}

// A Class is a queue of calls. Classes are sent in this order, and a retry hint holds back only its own.
type Class int

const (
	Renewing Class = iota
	enabling       // What else a node needs in order to keep its leases.
	granting
	reading
	writing
	classes
)

// Vital reports whether a node that held back the class's calls could lose its leases.
func (c Class) Vital() bool { return c <= enabling }

func classOf(op *Op) Class {
	switch kind := op.Call.Kind(); {
	case op.purpose == ToRenew:
		return Renewing
	case kind.Class == pb.Renewals, op.Call.GetRegister() != nil: // Without an incarnation nothing can be renewed.
		return enabling
	case kind.Is(pb.ReadOnly):
		return reading
	case kind.Is(pb.Write):
		return writing
	}
	return granting
}
