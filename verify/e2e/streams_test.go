//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// Streams and probes do not pass through the replica as calls do, so each must ask for itself whether there is a confirmed leader.
func TestAStreamIsServedOnlyOnTheWordOfAConfirmedLeader(t *testing.T) {
	for name, survivor := range map[string]int{"at the leader": 0, "at a follower": 1} {
		t.Run(name, func(t *testing.T) { cutOffAStream(t, survivor) })
	}
}

func cutOffAStream(t *testing.T, survivor int) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	_, lease := c.holder("n", time.Minute)
	put(t, lease, "last", "acknowledged just before the backup")
	backup := must(pb.NewClusterServiceClient(others[0].dial(nil)).Backup(within(t, patience), &pb.BackupRequest{}))
	var whole []byte
	for chunk, err := backup.Recv(); err != io.EOF; chunk, err = backup.Recv() {
		check(t, err)
		whole = append(whole, chunk.Data...)
	}
	file := filepath.Join(c.dir, "backup")
	check(t, os.WriteFile(file, whole, 0o600))
	c.tenure("backup", "--verify", file).succeeds("holds 1 key")

	alone := append([]*member{leader}, others...)[survivor]
	watch := must(pb.NewLeaseServiceClient(alone.dial(nil)).Watch(within(t, patience), &pb.WatchRequest{}))
	_, err := watch.Recv()
	check(t, err)
	for _, m := range c.servers {
		if m != alone {
			m.freeze()
		}
	}
	for name, method := range everyMethod() {
		if method.IsStreamingServer() && !refusalOf(t, alone.dial(nil), method).Transient() {
			t.Errorf("%s serves %s", alone.name, name)
		}
	}
	for err == nil { // A watch that went on would be saying that nothing has changed.
		_, err = watch.Recv()
	}
	if !pb.RefusalOf(err).GetReason().Transient() {
		t.Errorf("the watch ends with %v", err)
	}
	eventually(t, "a server with no leader to be unready", func() bool {
		return must(curl{t, nil}.try(alone, http.MethodGet, "/readyz", "")).status == http.StatusServiceUnavailable
	})
}

func TestAWatchOpensWithEveryHolderAndNoVacancy(t *testing.T) {
	const shards = 2*pb.MaxPage + 1
	c := newCluster(t).steady().founded()
	candidacies := []client.Candidacy{{Shard: "in/vacant", Unfit: true}, {Shard: "out"}}
	for i := range shards {
		candidacies = append(candidacies, client.Candidacy{Shard: fmt.Sprint("in/", i)})
	}
	node := c.join(client.Config{Name: "n", TTL: time.Minute, OnLease: func(l *client.Lease) { <-l.Context().Done() }})
	check(t, node.Stand(within(t, patience), candidacies...))
	eventually(t, "every grant", func() bool { return c.status().Leases == shards+1 })

	opened := errors.New("opened")
	equal(t, c.operator().Conn.Watch(within(t, patience), "in/", 0, func(first *pb.WatchResponse) error {
		equal(t, len(first.Holders), shards)
		return opened
	}), opened)
}

// A plain watcher takes REVISION_GONE to be final, and may call a server that led when it last looked.
func TestAFollowerThatLacksTheChangesSendsAPlainWatcherToTheLeader(t *testing.T) {
	c := newCluster(t).steady().founded()
	_, lease := c.holder("n", time.Minute)
	newcomer := c.spares(1)[0] // It begins from a snapshot, and so has no changes.
	leader, others := c.roles()
	c.tenure("cluster", "replace", others[0].name, newcomer.address()).succeeds()
	resume := func(m *member) (*pb.WatchResponse, error) {
		return must(pb.NewLeaseServiceClient(m.dial(nil)).Watch(within(t, patience), &pb.WatchRequest{AfterRevision: lease.Token() - 1})).Recv()
	}
	if _, err := resume(newcomer); pb.RefusalOf(err).GetReason() != pb.Reason_NOT_LEADER || pb.RefusalOf(err).Leader != leader.address() {
		t.Errorf("the newcomer answers %v", err)
	}
	equal(t, len(must(resume(leader)).Changes), 1)
}
