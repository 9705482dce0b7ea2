//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
)

func TestFollowersLookUpReadsForThoseWhoAsk(t *testing.T) {
	c := newCluster(t).secured().steady().founded()
	_, lease := c.holder("kv/1", time.Minute)
	leader, others := c.roles()
	conn := must(client.Dial(client.Cluster{
		Servers: addresses(c.servers), TLS: must(client.LoadTLS(c.issue(certs.Request{Role: certs.Reader, Name: "r", Prefixes: []string{"kv/"}}))),
	}))
	defer conn.Close()
	leases, meta := pb.NewLeaseServiceClient(conn.Followers()), pb.NewMetaServiceClient(conn.Followers())

	// readBack returns the server that showed what had just been written.
	writes := 0
	readBack := func() string {
		t.Helper()
		writes++
		must(lease.Put(within(t, patience), "k", fmt.Append(nil, writes)))
		var from peer.Peer
		got, err := meta.Get(within(t, timing.Promise), &pb.GetMetaRequest{Shard: "kv/1", Key: "k"}, grpc.Peer(&from))
		if err != nil || string(got.Value) != fmt.Sprint(writes) {
			t.Fatalf("after write %d, a read gives %v, %v", writes, got, err)
		}
		return from.Addr.String()
	}
	var chosen string
	eventually(t, "a follower to answer", func() bool {
		chosen = readBack()
		return chosen != leader.address()
	})
	for range 100 {
		readBack()
	}

	if _, err := leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "billing/1"}); pb.RefusalOf(err).GetReason() != pb.Reason_FORBIDDEN {
		t.Errorf("another team's shard: %v", err)
	}
	if got := must(leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "kv/2", Explain: true})); got.WhyUnled == "" {
		t.Errorf("the leader has not explained: %v", got)
	}
	direct, request := pb.NewLeaseServiceClient(must(conn.Server(chosen))), &pb.CheckRequest{Shard: "kv/1", Token: lease.Token()}
	if _, err := direct.Check(t.Context(), request); pb.RefusalOf(err).GetLeader() != leader.address() {
		t.Errorf("a caller that has not asked for a follower is told %v", err)
	}
	_, err := direct.Check(metadata.AppendToOutgoingContext(t.Context(), pb.AnyServerHeader, "yes"), request)
	check(t, err)

	if others[0].address() != chosen {
		others[0], others[1] = others[1], others[0]
	}
	others[0].freeze()
	eventually(t, "the other follower to answer", func() bool { return readBack() == others[1].address() })

	must(c.operator().Leases.Revoke(t.Context(), &pb.RevokeRequest{Shard: "kv/1", Token: lease.Token()}))
	if _, err := leases.Check(t.Context(), request); !errors.Is(err, client.ErrStaleToken) {
		t.Errorf("a revoked token: %v", err)
	}

	leader.freeze()
	if _, err := leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "kv/1"}); pb.RefusalOf(err).GetRetryAfter() == nil {
		t.Errorf("with no majority a read gives %v", err)
	}
}
