package host

import (
	"context"
	"net"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/server/callers"
	"tenure/internal/server/metrics"
)

// A stubFrontend has no ports, and finds nothing wrong with any server. It keeps the replies that it is given.
type stubFrontend struct {
	Ports
	Prober
	Meter
	tabs    map[uint64]*callers.Tab
	replies []replica.Reply
}

func newStub(*Server) Frontend { return &stubFrontend{Meter: metrics.New(nil)} }

func (f *stubFrontend) Deliver(replies []replica.Reply, _ bool) {
	f.replies = append(f.replies, replies...)
}
func (f *stubFrontend) Tab(session uint64) *callers.Tab { return f.tabs[session] }

func (*stubFrontend) Show(*pb.View)                                      {}
func (*stubFrontend) Lag() (reading, writing time.Duration)              { return 0, 0 }
func (*stubFrontend) Examine(context.Context, *pb.View) *wire.Checkup    { return nil }
func (*stubFrontend) AuthorityHasChanged(context.Context, *pb.View) bool { return false }

func (*stubFrontend) Confirm(context.Context) (uint64, *pb.Refusal) {
	return 0, pb.Refuse(pb.Reason_NO_QUORUM, "there is no leader")
}

// newConn has a ledger to itself, in which it has all the room that there is.
func newConn() *callers.Conn {
	conn, _ := net.Pipe()
	return callers.NewLedger(callers.Limits{Cores: 1 << 10, Connections: 1, Bytes: 1 << 40}).Enter(conn)
}

// NewAPI is api.New. That package imports this one, so only a file outside this package can name it.
var NewAPI func(*Server) Frontend
