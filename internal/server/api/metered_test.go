package api

import (
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"

	"tenure/internal/core/wire"
	"tenure/internal/server/callers"
	"tenure/verify/bubble"
)

func TestAKeepAliveThatHasBeenReadWaitsForNoFurtherTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		pipe, _ := net.Pipe()
		conn := callers.NewLedger(callers.Limits{Cores: 1, Connections: 1, Bytes: 1 << 20}).Enter(pipe)
		conn.Spend(time.Minute)
		got, began := new(etcdserverpb.LeaseKeepAliveRequest), time.Now()
		sent := mem.BufferSlice{mem.SliceBuffer(wire.Encode(&etcdserverpb.LeaseKeepAliveRequest{ID: -1}))}
		if err := (grpcCodec{}).Unmarshal(sent, &parcel{conn: conn, message: got}); err != nil || got.ID != -1 || time.Since(began) > 0 {
			t.Errorf("after %v it is %v: %v", time.Since(began), got, err)
		}
	})
}
