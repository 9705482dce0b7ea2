package host

import (
	"context"
	"net"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/server/callers"
)

// A Frontend is all that a host needs of the API.
type Frontend interface {
	Ports
	Sessions
	Prober
	Meter
}

// Ports serves callers on listeners that the host has opened.
type Ports interface {
	// Serve is called once there is a replica to answer, and before its loop starts.
	Serve(grpc, http net.Listener) (stop func(), err error)
	// StandIn answers a supervisor's probes while there is no replica. Its stop closes the listener.
	StandIn(http net.Listener) (stop func())
}

// Sessions are the callers who wait for replies. The loop calls Deliver, Show and Lag, so those must not block.
type Sessions interface {
	// Deliver queues each reply for its session. If the loop has time to spare, Deliver may also write a few.
	Deliver(replies []replica.Reply, spareTime bool)
	// Show tells every session of the view, if it is news.
	Show(*pb.View)
	// Lag is how long calls now wait to be read, and replies to be written.
	Lag() (reading, writing time.Duration)
	// Tab returns what a session owes to its caller's account, or nil if the session has closed.
	Tab(session uint64) *callers.Tab
	// Confirm asks the leader for a read index.
	Confirm(context.Context) (uint64, *pb.Refusal)
}

// A Prober makes new connections to servers, as a caller would. Each method waits for the network, so the loop calls none.
type Prober interface {
	// Sight asks whatever is at an address to describe itself.
	Sight(ctx context.Context, address string) membership.Sighting
	// VetSpare is Sight, but also says in the sighting's Trouble why the server could not join.
	VetSpare(ctx context.Context, address string) membership.Sighting
	// Examine says what would keep a new caller from this server, or returns nil if all is well.
	Examine(context.Context, *pb.View) *wire.Checkup
	// AuthorityHasChanged reports whether most servers have been given the certificates of another authority, as this one has.
	AuthorityHasChanged(context.Context, *pb.View) bool
}

// A Meter records what the loop and the log do. None of its methods may block.
type Meter interface {
	TookIn(class pb.Class, waited time.Duration)
	Lagging(reading, writing time.Duration)
	Replied([]replica.Reply)
	Turned(took time.Duration)
	Synced(took time.Duration)
}
