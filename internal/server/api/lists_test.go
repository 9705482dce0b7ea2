package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/verify/bubble"
)

// crowdOut has a thousand callers come at once to a server whose budget is one core and 10 MB a second. It returns how long they took.
func crowdOut(call func(*server, *callers.Conn)) time.Duration {
	s, began := idleServer(), time.Now()
	s.host.Status.Store(&replica.Status{View: &pb.View{}, CallTimeout: timing.CallTimeout})
	s.budget = budget.New(budget.Limits{Cores: 3, BytesPerSecond: 10e6, Behind: func() bool { return false }})
	var crowd sync.WaitGroup
	for range 1000 {
		crowd.Go(func() { call(s, newConn()) })
	}
	crowd.Wait()
	return time.Since(began)
}

func TestManyCallersListsAreServedWithinTheBudgetOrRefusedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var served atomic.Int64
		took := crowdOut(func(s *server, conn *callers.Conn) {
			err := s.payForPage(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: conn.LocalAddr()}), time.Now(), 100_000)
			if err == nil {
				served.Add(1)
			} else if refusal := pb.RefusalOf(err); refusal.GetReason() != pb.Reason_OVERLOADED || refusal.RetryAfter == nil {
				t.Errorf("one ends with %v", err)
			}
		})
		if served.Load() != 151 || took > timing.CallTimeout {
			t.Errorf("%d were served, and all were answered in %v", served.Load(), took)
		}
	})
}

func TestManyCallersScrapesKeepToTheBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		took := crowdOut(func(s *server, conn *callers.Conn) {
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, conn.LocalAddr())
			s.guard(certs.Caller.MayRead, http.NotFoundHandler())(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/metrics", nil))
		})
		if took < 990*backpressure.PageCost {
			t.Errorf("all were served in %v", took)
		}
	})
}

// A slowStream takes so long over each message.
type slowStream struct {
	grpc.ServerStream
	takes time.Duration
}

func (s slowStream) SendMsg(any) error {
	time.Sleep(s.takes)
	return nil
}

func TestSharedBytesCountOnlyAgainstAWatcherThatHasStoppedReading(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 1 << 20
		ledger := callers.NewLedger(callers.Limits{Cores: 1, Connections: 1, Bytes: 1 << 30})
		w := &watchStream{stream: slowStream{takes: 2 * stuckAfter}, conn: enter(ledger)}
		go w.Send([][]byte{make([]byte, size)})
		time.Sleep(stuckAfter / 2)
		for i, counted := range []bool{false, true, false} {
			if held := ledger.Totals().HeldBytes; (held > size) != counted {
				t.Errorf("at look %d it holds %d bytes", i, held)
			}
			time.Sleep(stuckAfter)
		}
	})
}
