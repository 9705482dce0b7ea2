package etcd

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
)

// etcd's clients know nothing of credit, and each of their calls is a goroutine. The server's loop waits its turn behind every
// one that is ready to run, so a door that took all it was sent would have its leader deposed.
const (
	// So many calls may be in the door: about 100 MB, and 2 s of the writes of 5,000 Patroni clusters through an election.
	maxHeld = 4096
	// So many of those may be on their way to the leader, and be woken together by its answers: 25 ms at 20,000 a second.
	maxPassing = 512
)

// A lobby bounds the unary calls that a door holds. Keep-alives and watches are streams, so a flood of writes keeps neither waiting.
type lobby struct {
	passing chan struct{}

	mu       sync.Mutex
	held     int
	byCaller map[any]int
}

func newLobby() *lobby {
	return &lobby{passing: make(chan struct{}, maxPassing), byCaller: map[any]int{}}
}

// enter lets no caller have more than is left free, so one that has few finds room
// while others flood (Choudhury and Hahne's dynamic threshold).
func (l *lobby) enter(caller any) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byCaller[caller] >= maxHeld-l.held {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	l.held++
	l.byCaller[caller]++
	return nil
}

func (l *lobby) leave(caller any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held--
	l.byCaller[caller]--
	if l.byCaller[caller] == 0 {
		delete(l.byCaller, caller)
	}
}

// pass has a call asked in its turn, unless that comes after the deadline. Those ahead of it have earlier ones, or nearly.
func (l *lobby) pass(ctx context.Context, call *pb.Call, deadline time.Time, ask func(context.Context, *pb.Call) *pb.Answer) *pb.Answer {
	if kind := call.Kind(); kind.Is(pb.Diskless) || kind.Is(pb.LongPoll) {
		return ask(ctx, call)
	}
	select {
	case l.passing <- struct{}{}:
		defer func() { <-l.passing }()
		if time.Now().Before(deadline) {
			return ask(ctx, call)
		}
	case <-ctx.Done():
	}
	return pb.Refuse(pb.Reason_OVERLOADED, "the call's turn did not come").Answer()
}

// inLobby has a unary method's calls admitted before their requests are read.
func inLobby(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(door any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		l, caller := door.(*Door).lobby, connOf(ctx).Owner()
		if err := l.enter(caller); err != nil {
			return nil, err
		}
		defer l.leave(caller)
		return handle(door, ctx, decode, nil)
	}
}
