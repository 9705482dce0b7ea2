package sidecar

import (
	"context"
	"slices"
	"strings"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// watchHolders tells the keepers of each change of holder, if their databases follow. The shards must be sorted.
func (s *sidecar) watchHolders(shards []string) (enough func()) {
	ctx, cancel := context.WithCancel(s.running)
	if !s.options.follows() {
		return cancel
	}
	cluster, will := s.cluster, s.node.Will()
	cluster.ID, cluster.Servers, cluster.StateFile = will.ClusterID, will.Servers, "" // The node keeps that file.
	s.watching.Go(func() {
		conn, err := client.Dial(cluster)
		if err != nil {
			s.options.Log.Error("standbys will hear of a new holder only if they are read for its vacancy", "error", err)
			return
		}
		defer conn.Close()
		s.watchPrefix(ctx, conn, shards)
	})
	return cancel
}

// watchPrefix has one watch for what the names have in common, or several if the node's certificate allows none so wide.
func (s *sidecar) watchPrefix(ctx context.Context, conn *client.Conn, shards []string) {
	first, last := []rune(shards[0]), []rune(shards[len(shards)-1])
	common := 0
	for common < min(len(first), len(last)) && first[common] == last[common] {
		common++
	}
	for {
		err := conn.Follow(ctx, string(first[:common]), func(u *client.Update) error {
			return u.Each(func(shard string, route client.Route) {
				if k := s.keeperOf(shard); k != nil {
					k.note(func(s *standby) { s.heardOf(route) })
				}
			})
		})
		if pb.RefusalOf(err).GetReason() == pb.Reason_FORBIDDEN && len(shards) > 1 {
			break
		}
		if pause(ctx, settleTime) != nil {
			return
		}
		s.options.Log.Warn("watching the holders again", "because", err)
	}
	split := slices.IndexFunc(shards, func(shard string) bool { return strings.HasPrefix(shard, string(last[:common+1])) })
	var halves sync.WaitGroup
	halves.Go(func() { s.watchPrefix(ctx, conn, shards[:split]) })
	s.watchPrefix(ctx, conn, shards[split:])
	halves.Wait()
}
