package sidecar

import (
	"context"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// callTime outlasts an election. An executor need not try for longer: as long as the intent is stored, safety depends on none of its calls.
const callTime = 3 * time.Second

// An executor makes the watchdog's calls about one lease, in the name of a keeper that is dead or frozen. It carries out the node's
// client.Will.
type executor struct {
	db   replica
	will client.Will
}

func (e executor) dial() (*client.Conn, error) {
	return client.Dial(client.Cluster{ID: e.will.ClusterID, Servers: e.will.Servers, Certs: e.will.Certs, TLS: e.will.TLS, Log: e.db.host.Log})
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
func (e executor) withdraw(ctx context.Context, revision uint64) {
	conn, err := e.dial()
	if err != nil {
		return // The next holder only waits in vain.
	}
	defer conn.Close()
	call, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	_, _ = pb.NewMetaServiceClient(conn).Delete(call, &pb.DeleteRequest{ // As above. Or the keeper has done it.
		Shard: e.db.Shard, Token: e.db.Token, Node: e.will.Node, Incarnation: e.will.Incarnation, Key: pb.IntentKey, IfRevision: &revision,
	})
}

// release gives the shard up for a keeper that is dead. Carrying out the Will would end the node's incarnation, after which the watches of
// its other shards could neither renew their leases nor withdraw their intents. So if the node has other shards, the Will is used only once
// the incarnation has ended anyway, or has no lease left. Using it then frees the node's name, for which the next `tenure hold` would
// otherwise wait.
func (e executor) release() error {
	if e.db.HasSiblings {
		if last, err := e.releaseAlone(); !last && !isSuperseded(err) {
			return err
		}
	}
	return e.will.Release(context.Background(), e.db.Token)
}

func isSuperseded(err error) bool {
	return pb.RefusalOf(err).GetReason() == pb.Reason_STALE_INCARNATION
}

// releaseAlone gives up this shard and nothing else. It reports whether that was the node's last.
func (e executor) releaseAlone() (last bool, err error) {
	conn, err := e.dial()
	if err != nil {
		return false, err
	}
	defer conn.Close()
	call, cancel := context.WithTimeout(context.Background(), longestCommit)
	defer cancel()
	// If this fails otherwise, the canvass only waits in vain for a dead node's bid. To withdraw would say that the shard
	// need not be led, and if no other node stood for it, nobody would be told.
	_, err = pb.NewNodeServiceClient(conn).Stand(call, &pb.StandRequest{Node: e.will.Node, Incarnation: e.will.Incarnation, Candidacies: []*pb.Candidacy{{Shard: e.db.Shard, Unfit: true}}})
	if isSuperseded(err) {
		return false, err
	}
	leases := pb.NewLeaseServiceClient(conn)
	lease, err := leases.Get(call, &pb.GetLeaseRequest{Shard: e.db.Shard})
	if err != nil {
		return false, err
	}
	if lease.Successor != "" { // The holder has finished nothing for that node, so another may be further ahead.
		return false, fmt.Errorf("a release would carry out the move to %s", lease.Successor)
	}
	_, err = leases.Release(call, &pb.ReleaseRequest{
		Shard: e.db.Shard, Token: e.db.Token, Node: e.will.Node, Incarnation: e.will.Incarnation, Why: pb.ReleaseRequest_REPLICA_DOWN,
	})
	if err != nil {
		return false, err
	}
	own, _ := pb.NewNodeServiceClient(conn).List(call, &pb.ListNodesRequest{Prefix: e.will.Node, Limit: 1}) // Without it, the next process only waits.
	return len(own.GetNodes()) == 1 && own.Nodes[0].Name == e.will.Node && own.Nodes[0].Leases == 0, nil
}
