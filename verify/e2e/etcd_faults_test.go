//go:build linux

package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

// A retired server has no log to learn the bans from, and forwards under its own certificate.
func TestARetiredServerThatStartsAgainServesNoBannedCertificate(t *testing.T) {
	c := newCluster(t).secured().withEtcd().founded()
	retired := c.servers[0]
	c.spares(1)
	c.tenure(append([]string{"cluster", "reshape"}, addresses(c.servers[1:])...)...).succeeds()
	banned := c.presenting(c.issue(certs.Request{Role: certs.Etcd, Name: "banned"}))
	welcome := c.presenting(c.issue(certs.Request{Role: certs.Etcd, Name: "welcome"}))
	retired.kill()
	c.tenure("certs", "ban", "--force", "etcd", "banned").succeeds()
	retired.start()
	for range 3 { // It is ignorant for only half a second after each start, which a crowded machine can miss.
		if _, err := retired.etcdCaller(banned).tryPut("/banned", "", 0); err == nil {
			t.Error("a banned certificate's write was acknowledged")
		}
		retired.kill()
		retired.start()
	}
	equal(t, retired.etcdCaller(welcome).list("/").Count, int64(0))
}

func TestEtcdsLargestKeysOutliveARestartASnapshotAndARestore(t *testing.T) {
	c := newCluster(t).withEtcd().founded()
	e := c.servers[0].etcdCaller(nil)
	lease := e.grant(600)
	for i := range 7 {
		e.put(fmt.Sprint("gone/", i), strings.Repeat("v", 1<<20), 0)
	}
	_, err := e.DeleteRange(t.Context(), &etcd.DeleteRangeRequest{Key: []byte("gone/"), RangeEnd: []byte("gone0")})
	check(t, err)
	e.put("/"+strings.Repeat("\xff", 1500<<10), "", lease)
	e.put("/"+strings.Repeat("\x00", 1<<16), "", 0)
	last := e.put("/value", strings.Repeat("v", 1500<<10), lease).Revision
	want := e.list("/").Kvs
	hasAll := func(m *member) {
		t.Helper()
		if got := m.etcdCaller(nil).list("/").Kvs; !proto.Equal(&etcd.RangeResponse{Kvs: got}, &etcd.RangeResponse{Kvs: want}) {
			t.Fatalf("%s has %d keys, which are not the %d that were written", m.name, len(got), len(want))
		}
	}
	old := c.servers
	for _, m := range old {
		m.kill()
	}
	for _, m := range old {
		m.start()
	}
	c.settles(old...)
	hasAll(old[1])

	voters := c.spares(3)
	c.tenure(append([]string{"cluster", "reshape"}, addresses(voters)...)...).succeeds()
	hasAll(voters[0])
	for _, m := range []*member{voters[0], old[0]} {
		stream, _ := m.etcdCaller(nil).watch("/", 1)
		seesEach(t, stream, last-2, last)
	}

	file := filepath.Join(c.dir, "backup")
	c.tenure("backup", file).succeeds("holds 3 keys")
	for _, m := range c.servers {
		m.kill()
	}
	hasAll(anotherCluster(t).withEtcd().restored(file).servers[0])
}

// The lock changed hands after the backup. Its holder may work on for its whole ttl.
func TestARestoredClusterGivesNobodyEtcdsLocksUntilTheOldLeasesHaveEnded(t *testing.T) {
	old := newCluster(t).withEtcd().founded()
	e, file := old.servers[0].etcdCaller(nil), filepath.Join(old.dir, "backup")
	former := e.grant(60)
	e.put("/lock", "former", former)
	old.tenure("backup", file).succeeds()
	began := time.Now()
	e.put("/lock", "holder", e.grant(60))
	for _, m := range old.servers {
		m.kill()
	}

	c := anotherCluster(t).withEtcd().restored(file)
	c.awaitRaise()
	c.tenure("etcd", "open", "--all").succeeds("opened every key") // The wait is the same with the operator's word.
	e = c.servers[0].etcdCaller(nil)
	refused := failsAs(t, status.Error(codes.Unavailable, "was restored"))
	grant := func() (any, error) { return e.LeaseGrant(t.Context(), &etcd.LeaseGrantRequest{TTL: 60}) }
	refused(grant())
	refused(e.tryPut("/another", "", former))
	put := &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte("/another")}}}
	refused(e.Txn(t.Context(), &etcd.TxnRequest{Compare: []*etcd.Compare{{Key: []byte("/another")}}, Success: []*etcd.RequestOp{put}}))
	stream := must(e.LeaseKeepAlive(within(t, patience)))
	check(t, stream.Send(&etcd.LeaseKeepAliveRequest{ID: former}))
	refused(stream.Recv())
	e.put("/plain", "", 0)
	equal(t, e.list("/").Count, int64(2))
	if testing.Short() {
		return
	}
	for _, err := grant(); err != nil && time.Since(began) < pb.MaxTTL+2*patience; _, err = grant() {
		time.Sleep(100 * time.Millisecond)
	}
	equal(t, time.Since(began) > pb.MaxTTL, true)
	equal(t, e.keepAlive(former), int64(60))
}

// A lock may have any ttl, and a key may name a primary that has been replaced, so no wait is enough.
func TestARestoredClusterKeepsEachOfEtcdsPrefixesShutUntilItIsOpened(t *testing.T) {
	old := newCluster(t).withEtcd().founded()
	e, file := old.servers[0].etcdCaller(nil), filepath.Join(old.dir, "backup")
	lease := e.grant(10)
	e.put("/b/leader", "former", lease)
	old.tenure("backup", file).succeeds()
	old.tenure("etcd", "open", "/a/").succeeds("no key is shut")
	for _, m := range old.servers {
		m.kill()
	}

	c := anotherCluster(t).withEtcd().restored(file)
	e = c.servers[0].etcdCaller(nil)
	shut := failsAs(t, status.Error(codes.Unavailable, "tenure etcd open PREFIX"))
	shut(e.tryPut("/a/lock", "", lease))
	c.tenure("health").succeeds("degraded", `etcd's locks are shut .*opened: 0.*tenure etcd open PREFIX`)
	c.tenure("etcd", "open", "").fails("give --all")
	c.tenure("etcd", "open", "/a/").succeeds()
	refusedWith(t, pb.Reason_TOO_OLD)(c.operator().Cluster.OpenEtcd(within(t, patience), &pb.OpenEtcdRequest{IfNoneSince: 1}))
	for _, m := range c.servers {
		m.kill()
		m.start()
	}
	c.settles(c.servers...)
	e = c.servers[0].etcdCaller(nil)
	c.tenure("health").succeeds("opened: 1")
	shut(e.tryPut("/b/lock", "", lease))
	failsAs(t, status.Error(codes.Unavailable, "waits 60 s"))(e.tryPut("/a/lock", "", lease))
	c.tenure("etcd", "open", "--all").succeeds()
	equal(t, c.status().EtcdShut, false)
}

func TestEtcdsMembersAreListedWithoutALeader(t *testing.T) {
	c := newCluster(t).withEtcd().founded()
	e := c.servers[0].etcdCaller(nil)
	equal(t, must(e.Status(t.Context(), &etcd.StatusRequest{})).DbSize, int64(1))
	equal(t, len(must(e.MemberList(t.Context(), &etcd.MemberListRequest{})).Members), 3)
	c.servers[1].kill()
	c.servers[2].kill()
	equal(t, len(must(e.MemberList(t.Context(), &etcd.MemberListRequest{})).Members), 3)
	failsAs(t, rpctypes.ErrGRPCNoLeader)(e.MemberList(t.Context(), &etcd.MemberListRequest{Linearizable: true}))
}

func TestAWatchOfAQuietKeyResumesFromBeforeTheWindow(t *testing.T) {
	e := newCluster(t).steady().withEtcd().founded().servers[0].etcdCaller(nil)
	e.put("/deleted", "", 0)
	e.put("/changed", "", 0)
	start := e.put("/lock", "", 0).Revision + 1
	e.put("/changed", "", 0)
	must(e.DeleteRange(t.Context(), &etcd.DeleteRangeRequest{Key: []byte("/deleted")}))
	// Each event has the value before it too. The value is sent only once, since starved servers take seconds to replicate a megabyte.
	e.put("/another", strings.Repeat("v", 1<<20), 0)
	for range 33 {
		_, err := e.Put(within(t, patience), &etcd.PutRequest{Key: []byte("/another"), IgnoreValue: true})
		check(t, err)
	}
	watch := func(key string) etcd.Watch_WatchClient {
		stream := must(e.Watch(within(t, patience)))
		create := &etcd.WatchCreateRequest{Key: []byte(key), StartRevision: start}
		check(t, stream.Send(&etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: create}}))
		must(stream.Recv())
		return stream
	}
	equal(t, must(watch("/changed").Recv()).Canceled, true)
	equal(t, must(watch("/deleted").Recv()).Canceled, true)
	waiter := watch("/lock")
	next := e.put("/lock", "", 0).Revision
	seesEach(t, waiter, next, next)
}

func TestEtcdsStreamsEndWhenTheirServerIsASpareAgain(t *testing.T) {
	c := newCluster(t).steady().withEtcd()
	c.env = append(c.env, lingerFor+"=1m")
	newcomer := c.founded().spares(1)[0]
	c.tenure("cluster", "replace", "s1", newcomer.address()).prints("catching up")
	e := newcomer.etcdCaller(nil)
	eventually(t, "the newcomer to serve", func() bool { _, err := e.tryList("/"); return err == nil })
	watch, _ := e.watch("/", 0)
	keeping := must(e.LeaseKeepAlive(within(t, patience)))
	check(t, keeping.Send(&etcd.LeaseKeepAliveRequest{ID: 1}))
	must(keeping.Recv())
	c.tenure("cluster", "cancel").succeeds()
	ended := failsAs(t, status.Error(codes.Unavailable, "try another"))
	ended(watch.Recv())
	ended(keeping.Recv())
	failsAs(t, rpctypes.ErrGRPCNoLeader)(e.tryList("/"))
}

func TestOnFullDisksEtcdsLeasesLastAndEndAndDeletesMakeRoom(t *testing.T) {
	c := newCluster(t).withEtcd().onSmallDisks()
	e, holder := c.servers[0].etcdCaller(nil), c.servers[0].etcdCaller(nil)
	lease := holder.grant(3)
	holder.put("/lock", "", lease)
	keeping, stopKeeping := context.WithCancel(t.Context())
	stream := must(holder.LeaseKeepAlive(keeping))
	go func() {
		for stream.Send(&etcd.LeaseKeepAliveRequest{ID: lease}) == nil {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	var written int64
	for ; ; written++ {
		if _, err := e.tryPut(fmt.Sprint("junk/", written), strings.Repeat("x", junkBytes), 0); err != nil {
			failsAs(t, rpctypes.ErrGRPCNoSpace)(nil, err)
			break
		}
	}
	time.Sleep(4 * time.Second)
	equal(t, e.list("/").Count, int64(1))
	stopKeeping()
	eventually(t, "the lease to end", func() bool { return e.list("/").Count == 0 })
	junk, err := e.Range(t.Context(), &etcd.RangeRequest{Key: []byte("junk/"), RangeEnd: []byte("junk0"), CountOnly: true})
	check(t, err)
	equal(t, junk.Count, written)
	for i := range written {
		_, err := e.DeleteRange(t.Context(), &etcd.DeleteRangeRequest{Key: fmt.Append(nil, "junk/", i)})
		check(t, err)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, err = e.tryPut("/again", "", 0); err == nil {
			return
		}
	}
	t.Errorf("after %d MiB were deleted: %v", written*junkBytes>>20, err)
}
