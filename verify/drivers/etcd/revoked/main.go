// Revoked shows two ways in which etcd deletes the key of a lease that it has just renewed, which gives a
// lock two holders. It uses nothing of the lab's: only three etcd servers with their default settings.
//
//	go run -C verify/drivers/etcd ./revoked
//
// Both come of one thing: the entry that revokes an expired lease is unconditional, and a keep-alive can
// succeed while it is on its way. journal/proof/etcd.md has the figures, and what this does to runs of the lab.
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
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/lease"
)

const ttl = 5 * time.Second

var ctx = context.Background()

func main() {
	dir := must(os.MkdirTemp("", "revoked"))
	defer os.RemoveAll(dir)
	leader, follower := start(dir)
	atTheLastMoment(leader)
	byADeposedLeader(leader, follower)
}

// A keep-alive checks that its lease has not expired, waits for a mutex, and renews without checking again.
// If the lease expires meanwhile and the sweep comes by, it is both renewed and revoked.
func atTheLastMoment(leader *etcdserver.EtcdServer) {
	const owners, crowd = 2000, 20_000
	etcd := v3client.New(leader)
	locks := make([]*lock, owners)
	var all sync.WaitGroup
	for i := range locks {
		all.Go(func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			locks[i] = take(etcd)
		})
	}
	all.Wait()

	// Other keep-alives make a queue for the mutex, as a large fleet's do at a busy leader.
	busy, stop := context.WithCancel(ctx)
	defer stop()
	other := lease.LeaseID(must(etcd.Grant(ctx, 60)).ID)
	for range crowd {
		go func() {
			for busy.Err() == nil {
				must(leader.LeaseRenew(ctx, other))
			}
		}()
	}
	for _, l := range locks {
		all.Go(func() {
			time.Sleep(time.Until(l.until))
			l.renew(leader)
		})
	}
	time.Sleep(time.Until(locks[owners-1].until))
	stop()
	all.Wait()
	time.Sleep(time.Second)
	for _, l := range locks {
		l.look(etcd)
	}
	report("renewed at the last moment", locks)
}

// A leader checks itself once for each batch of expired leases, and then proposes their revocations
// sixteen at a time. If it loses office meanwhile, Raft forwards the rest to its successor, which has given
// every lease a fresh ttl and is answering their keep-alives.
func byADeposedLeader(leader, follower *etcdserver.EtcdServer) {
	const owners = 500 // The most in one batch.
	etcd := v3client.New(follower)
	for must(etcd.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count > 0 {
		time.Sleep(time.Second) // Earlier leases have yet to run out.
	}
	locks := make([]*lock, owners)
	var all sync.WaitGroup
	for i := range locks {
		all.Go(func() { locks[i] = take(etcd) })
	}
	all.Wait()

	// Nobody renews them. As the first is revoked, the leader goes silent until it has been replaced.
	<-etcd.Watch(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithFilterPut())
	leader.PauseSending()
	for follower.Leader() == leader.MemberID() || follower.Lead() == 0 {
		time.Sleep(time.Millisecond)
	}
	leader.ResumeSending()

	// The owners come back. They stay for longer than the 7 s in which the old leader's lost proposals time out.
	for _, l := range locks {
		all.Go(func() {
			for range 10 {
				l.renew(follower)
				time.Sleep(time.Second)
				l.look(etcd)
			}
		})
	}
	all.Wait()
	report("renewed by a new leader", locks)
}

// A lock is a key on a lease of its own, as its owner sees it.
type lock struct {
	id      clientv3.LeaseID
	until   time.Time // A ttl after the last request was sent that etcd answered with a ttl.
	renewed bool
	robbed  bool // Its key was seen to be gone before until.
}

func (l *lock) key() string { return fmt.Sprint("lock/", l.id) }

func take(etcd *clientv3.Client) *lock {
	l := &lock{until: time.Now().Add(ttl)}
	l.id = must(etcd.Grant(ctx, int64(ttl.Seconds()))).ID
	must(etcd.Put(ctx, l.key(), "held", clientv3.WithLease(l.id)))
	return l
}

func (l *lock) renew(server *etcdserver.EtcdServer) {
	sent := time.Now()
	if _, err := server.LeaseRenew(ctx, lease.LeaseID(l.id)); err == nil {
		l.until = sent.Add(ttl)
		l.renewed = true
	}
}

func (l *lock) look(etcd *clientv3.Client) {
	if got, err := etcd.Get(ctx, l.key()); err == nil && got.Count == 0 && time.Now().Before(l.until) {
		l.robbed = true
	}
}

func report(how string, locks []*lock) {
	renewed, robbed := 0, 0
	for _, l := range locks {
		if l.renewed {
			renewed++
		}
		if l.robbed {
			robbed++
		}
	}
	fmt.Printf("%d of %d leases were %s, and %d lost their keys before their ttl was up\n", renewed, len(locks), how, robbed)
}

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
