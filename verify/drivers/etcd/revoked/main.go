// Revoked shows etcd deleting the key of a lease that it has just renewed, which gives a lock two
// holders. It uses nothing of the lab's: only three etcd servers with their default settings.
//
//	go run -C verify/drivers/etcd ./revoked
//
// A leader revokes expired leases in batches. It checks that it leads once for each batch, and then
// proposes the revocations sixteen at a time. If it loses office meanwhile, Raft forwards the rest to its
// successor. The successor has given every lease a fresh ttl, and answers their keep-alives, but a
// revocation is unconditional. journal/etcd.md has the runs of the lab in which this happened.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
)

const (
	ttl    = 5 * time.Second
	leases = 500 // The most in one batch.
	// keepFor outlasts the 7 s for which the old leader waits for the proposals that were lost with its office.
	keepFor = 10 * time.Second
)

func main() {
	dir := must(os.MkdirTemp("", "revoked"))
	defer os.RemoveAll(dir)
	ctx := context.Background()
	leader, follower := start(dir)
	etcd := v3client.New(follower)

	ids := make([]clientv3.LeaseID, leases)
	var grants sync.WaitGroup
	for i := range ids {
		grants.Go(func() {
			ids[i] = must(etcd.Grant(ctx, int64(ttl.Seconds()))).ID
			must(etcd.Put(ctx, key(ids[i]), "held", clientv3.WithLease(ids[i])))
		})
	}
	grants.Wait()

	// Nobody renews them. As the first is revoked, the leader goes silent until it has been replaced.
	<-etcd.Watch(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithFilterPut())
	leader.PauseSending()
	for follower.Leader() == leader.MemberID() || follower.Lead() == 0 {
		time.Sleep(time.Millisecond)
	}
	leader.ResumeSending()

	// Their owners come back, and keep alive those that the new leader still has.
	var renewed, robbed atomic.Int64
	var owners sync.WaitGroup
	for _, id := range ids {
		owners.Go(func() {
			renewals, early := keep(ctx, etcd, id)
			if renewals > 0 {
				renewed.Add(1)
			}
			if early > 0 && robbed.Add(1) == 1 {
				fmt.Printf("%s was renewed %d times, and then deleted with %v of its ttl left\n", key(id), renewals, early)
			}
		})
	}
	owners.Wait()
	fmt.Printf("of %d leases the new leader renewed %d, and %d of those were revoked before their time\n", leases, renewed.Load(), robbed.Load())
}

// keep renews a lease once a second. If its key vanishes, it returns how long the last renewal had yet to run.
func keep(ctx context.Context, etcd *clientv3.Client, id clientv3.LeaseID) (renewals int, early time.Duration) {
	var until time.Time
	for range keepFor / time.Second {
		sent := time.Now()
		if _, err := etcd.KeepAliveOnce(ctx, id); err == nil {
			renewals++
			until = sent.Add(ttl)
		}
		if got, err := etcd.Get(ctx, key(id)); err == nil && got.Count == 0 {
			return renewals, time.Until(until)
		}
		time.Sleep(time.Second)
	}
	return renewals, 0
}

func key(id clientv3.LeaseID) string { return fmt.Sprint("lock/", id) }

// start runs three servers, and returns the leader and one of its followers.
func start(dir string) (leader, follower *etcdserver.EtcdServer) {
	var configs []*embed.Config
	var members []string
	for _, name := range []string{"s1", "s2", "s3"} {
		c := embed.NewConfig()
		c.Name = name
		c.Dir = filepath.Join(dir, name)
		c.LogLevel = "fatal"
		c.ListenClientUrls = freeURL()
		c.AdvertiseClientUrls = c.ListenClientUrls
		c.ListenPeerUrls = freeURL()
		c.AdvertisePeerUrls = c.ListenPeerUrls
		configs = append(configs, c)
		members = append(members, c.InitialClusterFromName(name))
	}
	var servers []*etcdserver.EtcdServer
	for _, c := range configs {
		c.InitialCluster = strings.Join(members, ",")
		servers = append(servers, must(embed.StartEtcd(c)).Server)
	}
	for _, s := range servers {
		<-s.ReadyNotify()
		if s.Leader() == s.MemberID() {
			leader = s
		} else {
			follower = s
		}
	}
	return leader, follower
}

func freeURL() []url.URL {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return []url.URL{{Scheme: "http", Host: listener.Addr().String()}}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
