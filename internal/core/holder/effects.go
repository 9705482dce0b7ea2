package holder

import (
	"iter"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/failsafe"
	"tenure/internal/core/holder/grants"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/holder/routing"
	"tenure/internal/core/mono"
)

// Effects is what the caller must do. Each part fills in its own share.
//
// The order is Started, Finished, Leases, Hangups, Dials, Sends, and then the rest. Safety needs Leases
// before Sends: the application must have stopped acting before a release leaves.
type Effects struct {
	calls.Traffic
	routing.Orders
	failsafe.Asking
	Leases []LeaseEvent
	// Canvass lists shards whose position is wanted. End each reading with Answer or Hung.
	Canvass []string
	// Wake is when to call Flush again if nothing happens before.
	Wake mono.Instant
}

// emptied returns no Effects, in the memory of these.
func (e *Effects) emptied() Effects {
	traffic := calls.Traffic{Started: emptied(e.Started), Finished: emptied(e.Finished), Sends: emptied(e.Sends)}
	return Effects{Traffic: traffic, Leases: emptied(e.Leases)}
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// What a caller needs of the parts, so that it imports none of them.
type (
	Op          = calls.Op
	Send        = calls.Send
	SessionID   = calls.SessionID
	Dial        = routing.Dial
	LeaseEvent  = leases.Event
	Token       = leases.Token
	Incarnation = calls.Incarnation
)

const (
	Granted  = leases.Granted
	Renewed  = leases.Renewed
	Yield    = leases.Yield
	Lapsed   = leases.Lapsed
	Resumed  = leases.Resumed
	Released = leases.Released
	Lost     = leases.Lost
	Dropped  = leases.Dropped
	Kept     = leases.Kept
)

var (
	ErrNoAnswer = calls.ErrNoAnswer
	ErrStranger = routing.ErrStranger
)

// Won yields each shard that an acquire or an accept asks for, and its token in the answer, or zero.
func Won(call *pb.Call, answer *pb.Answer) iter.Seq2[string, uint64] { return grants.Won(call, answer) }
