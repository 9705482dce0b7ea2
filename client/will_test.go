package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/bubble"
)

// When a rack dies and the cluster stalls, every copy is one more handshake for servers that are already behind.
func TestAReportToAStalledClusterIsCopiedEverMoreSeldom(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var copies atomic.Int32
		stalled := &Cluster{Servers: []string{"a:1", "b:1", "c:1"}, Dialer: func(context.Context, string) (net.Conn, error) {
			copies.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		if stalled.relay(ctx, pb.CallOf(&pb.DeregisterRequest{})) == nil {
			t.Error("it was answered")
		}
		if n := copies.Load(); n != 4 {
			t.Errorf("%d copies were sent, and not those at 0, 0.3, 0.9 and 2.1 s", n)
		}
	})
}
