package sidecar

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// callTime outlasts an election. No call of an executor's is needed for safety while an intent stands, so none is worth more.
const callTime = 3 * time.Second

// An executor makes a watchdog's calls about one lease, in the name of a keeper that is dead or frozen.
type executor struct {
	db   database
	will client.Will
}

func (e executor) dial() (*client.Conn, error) {
	return client.Dial(client.Cluster{ID: e.will.ClusterID, Servers: e.will.Servers, Certs: e.will.Certs, Log: e.db.host.Log})
}

// renewUntil keeps the lease from running out. A ttl is at least four times MinHookTime.
func (e executor) renewUntil(ctx context.Context, enough func() bool) {
	conn, err := e.dial()
	if err != nil {
		e.db.log().Warn("the lease cannot be renewed", "error", err)
		return
	}
	defer conn.Close()
	request := &pb.RenewRequest{Node: e.will.Node, Incarnation: e.will.Incarnation, Leases: []*pb.RenewRequest_Held{{Shard: e.db.Shard, Token: e.db.Token}}}
	for ; ctx.Err() == nil && !enough(); _ = pause(ctx, MinHookTime) {
		call, cancel := context.WithTimeout(ctx, callTime)
		_, _ = pb.NewLeaseServiceClient(conn).Renew(call, request) // There is nothing else to try.
		cancel()
	}
}

// withdraw deletes an intent. It names the revision, because a keeper that has thawed may have written another.
func (e executor) withdraw(revision uint64) {
	conn, err := e.dial()
	if err != nil {
		return // The next holder only waits in vain.
	}
	defer conn.Close()
	call, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	_, _ = pb.NewMetaServiceClient(conn).Delete(call, &pb.DeleteRequest{ // As above. Or the keeper has done it.
		Shard: e.db.Shard, Token: e.db.Token, Node: e.will.Node, Incarnation: e.will.Incarnation, Key: pb.IntentKey, IfRevision: &revision,
	})
}
