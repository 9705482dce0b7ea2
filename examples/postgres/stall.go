//go:build linux

package main

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// This file ends the reign of a primary that answers and cannot commit, as when its disk has hung or it reaches neither
// standby. A wrong verdict costs a failover, and never a row.

// probeEvery is how often a primary commits a record that belongs to no table.
const probeEvery = time.Second

// watchCommits kills the primary when nothing has committed for that long, though all that time the others might have.
func (n *node) watchCommits(ctx context.Context, limit time.Duration) {
	var waitingSince atomic.Int64 // A client.Instant, or zero if no probe is waiting.
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		local := session{address: n.Address}
		defer local.close()
		every(ctx, probeEvery, func() error {
			n.awaitPromotion(ctx, &local)
			if local.connect(ctx) != nil {
				return nil // A server that does not let us in is for the check hook.
			}
			waitingSince.Store(int64(client.Now()))
			_, _ = local.conn.Exec(ctx, "select pg_logical_emit_message(true, '"+ownName+"', '')") // So is one that has gone.
			waitingSince.Store(0)
			return nil
		})
	})
	excused := client.Now()
	every(ctx, probeEvery, func() error {
		since := client.Instant(waitingSince.Load())
		if since == 0 || client.Now().Sub(since) < probeEvery || !n.othersCouldCommit(ctx) {
			excused = client.Now()
		}
		if client.Now().Sub(excused) < limit || client.Instant(waitingSince.Load()) != since {
			return nil
		}
		slog.Warn("giving way to the other two", "because", "nothing has committed for "+limit.String())
		return n.silence(ctx, killed, mayLead) // The monitor hook does the rest.
	})
}

// awaitPromotion logs in to each standby as soon as that has started. Applications may soon take every slot, and the probe needs one.
func (n *node) awaitPromotion(ctx context.Context, local *session) {
	for known := 0; !mayLead() && ctx.Err() == nil; time.Sleep(10 * pollEvery) {
		if pid, running := n.postmaster(); running && pid != known {
			known = pid
			_ = until(ctx, func() (bool, error) { return local.ask(ctx, "select") == nil || !n.serves(pid), nil }) // Only ctx fails it.
		}
	}
}

// othersCouldCommit is false if a standby is on its way, or one of the others is known to be dead or to have no server.
// Such a node may need this primary to clone. That a live one does not answer us says nothing against it.
func (n *node) othersCouldCommit(ctx context.Context) bool {
	var behind []string
	const query = "select array_agg(application_name) from pg_stat_replication where state in ('backup', 'catchup')"
	if ask(ctx, n.Address, query, &behind) == nil && slices.ContainsFunc(behind, isOfAMember) {
		return false
	}
	for _, peer := range n.Peers {
		if !n.isLive(ctx, peer) || errors.Is(ask(ctx, peer, "select"), syscall.ECONNREFUSED) {
			return false
		}
	}
	return true
}

// isOfAMember is true of the names under which one of the three takes a clone or WAL. Nobody else's backup or replica will ever confirm a commit.
func isOfAMember(name string) bool {
	return name == ownName || name == copyingName || name != "" && aliasIn("application_name="+name) == alias(name)
}

// isLive reports whether Tenure has lately heard from the node at an address.
func (n *node) isLive(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for after := ""; ; {
		page, _ := n.nodes.List(ctx, &pb.ListNodesRequest{After: after}) // Without an answer, nobody is known to be.
		for _, other := range page.GetNodes() {
			if other.Address == address && other.Live {
				return true
			}
		}
		if after = page.GetNext(); after == "" {
			return false
		}
	}
}
