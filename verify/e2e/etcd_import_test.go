//go:build linux

package e2e

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/etcdimport"
)

// An importing has two clusters, of which one stands for etcd. verify/compat imports from a real one.
type importing struct {
	*cluster
	source   *member
	from, to etcdCaller
}

func newImporting(t *testing.T) importing {
	source, c := newCluster(t).steady().withEtcd().founded().servers[0], anotherCluster(t).steady().withEtcd().founded()
	return importing{c, source, source.etcdCaller(nil), c.servers[0].etcdCaller(nil)}
}

func (i importing) run(flags ...string) *process {
	return i.tenure(append([]string{"etcd", "import", "/app/", "--from", "http://" + i.source.etcdAddress(), "--to", i.servers[0].etcdAddress()}, flags...)...)
}

// runAround does something between the plan and the first write.
func (i importing) runAround(meanwhile func()) error {
	from, to := must(etcdimport.Dial(i.source.etcdAddress(), nil, patience)), must(etcdimport.Dial(i.servers[0].etcdAddress(), nil, patience))
	defer from.Close()
	defer to.Close()
	_, err := to.Import(i.t.Context(), must(from.Source(i.t.Context(), []byte("/app/"))), func(*etcdimport.Plan) error { meanwhile(); return nil })
	return err
}

func (e etcdCaller) byCreation() []*mvccpb.KeyValue {
	request := &etcd.RangeRequest{Key: []byte("/app/"), RangeEnd: []byte("/app0"), KeysOnly: true, SortTarget: etcd.RangeRequest_CREATE}
	return must(e.Range(within(e.t, patience), request)).Kvs
}

func (e etcdCaller) delete(key string) {
	must(e.DeleteRange(within(e.t, patience), &etcd.DeleteRangeRequest{Key: []byte(key)}))
}

// awaitEnd returns when a lease has lapsed.
func (e etcdCaller) awaitEnd(lease int64) {
	eventually(e.t, "a lease to end", func() bool {
		return must(e.LeaseTimeToLive(within(e.t, patience), &etcd.LeaseTimeToLiveRequest{ID: lease})).TTL < 0
	})
}

func (i importing) isWhole() {
	i.t.Helper()
	want, got := i.from.byCreation(), i.to.byCreation()
	equal(i.t, len(got), len(want))
	for n, kv := range got {
		if w := want[n]; string(kv.Key) != string(w.Key) || kv.Lease != w.Lease || kv.CreateRevision < w.CreateRevision || kv.ModRevision < w.ModRevision {
			i.t.Errorf("the copy has %v where the source has %v", kv, w)
		}
	}
}

func TestAnImportThatIsRepeatedKeepsTheOrderOfALock(t *testing.T) {
	i := newImporting(t)
	a, b := i.from.grant(600), i.from.grant(600)
	i.from.put("/app/a", "", a)
	i.from.put("/app/b", "", b)
	for range 10 { // So that no revision of the copy is too low.
		i.to.put("/other", "", 0)
	}
	i.run().succeeds("2 created")
	i.from.delete("/app/a")
	i.from.put("/app/a", "", a)
	i.run().fails("in another order", "/app/a")
	i.run("--overwrite").succeeds()
	i.isWhole()
	i.run().succeeds("2 already there")
}

func TestAnImportCanBeRepeatedWhateverIsLeftOfTheLast(t *testing.T) {
	i := newImporting(t)
	lease := i.from.grant(600)
	i.from.put("/app/leader", "", lease)
	for n := range 5 {
		i.from.put(fmt.Sprint("/app/", n), strings.Repeat("v", 1<<20), 0)
	}
	i.run().succeeds("6 created")
	must(i.to.LeaseRevoke(t.Context(), &etcd.LeaseRevokeRequest{ID: lease}))
	i.run().fails("an earlier import", "/app/leader")
	i.run("--overwrite").succeeds("1 created", "5 already there")
	i.isWhole()
}

func TestAnImportKeepsItsLeasesAliveAndLeavesThemTheirWholeTTL(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for two leases to end")
	}
	const ttl = 8
	i := newImporting(t)
	lease := i.from.grant(ttl)
	i.from.put("/app/leader", "", lease)
	var writing time.Time
	check(t, i.runAround(func() {
		i.to.awaitEnd(i.to.grant(ttl))
		writing = time.Now()
	}))
	equal(t, i.to.list("/app/").Count, int64(1))
	if i.to.awaitEnd(lease); time.Since(writing) < ttl*time.Second {
		t.Errorf("the lease ended %v after the import", time.Since(writing))
	}
}

func TestAnImportThatIsRepeatedStartsItsLeasesAgain(t *testing.T) {
	i := newImporting(t)
	lease := i.from.grant(600)
	used := func() time.Duration {
		return time.Duration(599-must(i.to.LeaseTimeToLive(t.Context(), &etcd.LeaseTimeToLiveRequest{ID: lease})).TTL) * time.Second
	}
	i.from.put("/app/leader", "", lease)
	i.run().succeeds()
	eventually(t, "the copy to age", func() bool { return used() > 0 })
	began := time.Now()
	if i.run().succeeds("1 already there"); used() > time.Since(began) {
		t.Error("the lease is counted from the first import")
	}
}

func TestAnImportThatLeavesLessThanItsSourceHasFails(t *testing.T) {
	i := newImporting(t)
	lease := i.from.grant(600)
	i.from.put("/app/leader", "", lease)
	i.run().succeeds()
	matches(t, fmt.Sprint(i.runAround(func() { i.to.delete("/app/leader") })), "check the copy")
	must(i.to.LeaseRevoke(t.Context(), &etcd.LeaseRevokeRequest{ID: lease}))
	must(i.to.LeaseGrant(t.Context(), &etcd.LeaseGrantRequest{ID: lease, TTL: 300}))
	i.run().fails("Tenure lacks 1 key")
	i.run("--overwrite").fails("600 s in etcd, and of 300 s in Tenure")
}

func TestAnImportRepeatsNoRevisionAndDisturbsNoWatch(t *testing.T) {
	i := newImporting(t)
	watch, _ := i.to.watch("/", 0)
	for range 2 {
		var last int64
		for range 20 {
			last = i.from.put("/app/token", "", 0).Revision
		}
		i.run().succeeds()
		i.isWhole()
		next := i.to.put("/other", "", 0).Revision
		equal(t, next, last+3)
		seesEach(t, watch, last+2, next)
	}
	ahead := metadata.AppendToOutgoingContext(t.Context(), pb.LeastRevisionHeader, fmt.Sprint(time.Now().Add(time.Hour).UnixMicro()))
	failsAs(t, status.Error(codes.InvalidArgument, "wall clock"))(i.to.Txn(ahead, &etcd.TxnRequest{}))
}

// deleteAndImport returns the revision of the delete, which is the source's last.
func (i importing) deleteAndImport() (deleted int64) {
	i.from.put("/app/live", "", 0)
	for range 10 {
		deleted = i.from.put("/app/dead", "", 0).Revision + 1
	}
	i.from.delete("/app/dead")
	i.run().succeeds()
	return deleted
}

func (e etcdCaller) isCompactedAt(start int64) bool {
	watch, _ := e.watch("/app/", start)
	return must(watch.Recv()).CompactRevision > start
}

func TestAWatchThatResumesFromARevisionOfEtcdsIsCompacted(t *testing.T) {
	i := newImporting(t)
	own := i.to.put("/other", "", 0).Revision
	deleted := i.deleteAndImport()
	for start := own; start <= deleted+2; start++ {
		equal(t, []any{start, i.to.isCompactedAt(start)}, []any{start, start <= deleted})
	}
	others, _ := i.to.watch("/other", own)
	equal(t, len(must(others.Recv()).Events), 1)
}

func TestAWatchThatResumesFromARevisionThatBothIssuedIsCompacted(t *testing.T) {
	i := newImporting(t)
	for range 20 {
		i.to.put("/other", "", 0)
	}
	if !i.to.isCompactedAt(i.deleteAndImport()) {
		t.Errorf("the watch goes on, and is never told of the delete")
	}
}

// A busyEtcd has one key under the prefix, and others' writes have raised its revision since that was read.
type busyEtcd struct{ etcd.UnimplementedKVServer }

func (*busyEtcd) Range(context.Context, *etcd.RangeRequest) (*etcd.RangeResponse, error) {
	return &etcd.RangeResponse{Header: &etcd.ResponseHeader{Revision: 2}, Kvs: []*mvccpb.KeyValue{{Key: []byte("/app/a"), CreateRevision: 2, ModRevision: 2}}}, nil
}

func (*busyEtcd) Txn(context.Context, *etcd.TxnRequest) (*etcd.TxnResponse, error) {
	return &etcd.TxnResponse{Header: &etcd.ResponseHeader{Revision: 9}}, nil
}

func TestAnImportIntoWhatIsNotTenureIsRefused(t *testing.T) {
	t.Parallel()
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	etcd.RegisterKVServer(server, &busyEtcd{})
	go server.Serve(listener)
	defer server.Stop()
	address := listener.Addr().String()
	launch(t, nil, "etcd", "import", "/app/", "--from", "http://"+address, "--to", address).fails("is not Tenure")
	launch(t, nil, "etcd", "import", "/app/", "--from", "http://"+address, "--to", address, "--dry-run").fails("is not Tenure")
}

func TestAnImportGuessesNoPort(t *testing.T) {
	t.Parallel()
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer() // It answers nothing, so --to is never dialled.
	go server.Serve(listener)
	defer server.Stop()
	launch(t, nil, "etcd", "import", "/app/", "--from", "http://"+listener.Addr().String(), "--to", "localhost").fails("give HOST:PORT")
}
