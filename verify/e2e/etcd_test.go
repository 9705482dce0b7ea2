//go:build linux

package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"tenure/internal/core/keyspace"
	"tenure/internal/network/certs"
)

func (m *member) etcdAddress() string { return m.host + ":17403" }

// withEtcd makes servers that are started from now on serve etcd's API.
func (c *cluster) withEtcd() *cluster {
	c.etcd = true
	return c
}

// An etcdCaller has etcd's generated stubs, and nothing that would send a call again.
type etcdCaller struct {
	etcd.KVClient
	etcd.LeaseClient
	etcd.WatchClient
	etcd.ClusterClient
	etcd.MaintenanceClient
	etcd.AuthClient
	t *testing.T
}

func (m *member) etcdCaller(config *tls.Config) etcdCaller {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn := must(grpc.NewClient(m.etcdAddress(), grpc.WithTransportCredentials(security), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20))))
	t := m.cluster.t
	t.Cleanup(func() { conn.Close() })
	return etcdCaller{etcd.NewKVClient(conn), etcd.NewLeaseClient(conn), etcd.NewWatchClient(conn), etcd.NewClusterClient(conn), etcd.NewMaintenanceClient(conn), etcd.NewAuthClient(conn), t}
}

func (e etcdCaller) tryPut(key, value string, lease int64) (*etcd.PutResponse, error) {
	return e.Put(within(e.t, patience), &etcd.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease})
}

func (e etcdCaller) put(key, value string, lease int64) *etcd.ResponseHeader {
	e.t.Helper()
	response, err := e.tryPut(key, value, lease)
	check(e.t, err)
	return response.Header
}

func (e etcdCaller) tryList(prefix string) (*etcd.RangeResponse, error) {
	return e.Range(within(e.t, patience), &etcd.RangeRequest{Key: []byte(prefix), RangeEnd: keyspace.PrefixEnd([]byte(prefix))})
}

func (e etcdCaller) list(prefix string) *etcd.RangeResponse {
	e.t.Helper()
	response, err := e.tryList(prefix)
	check(e.t, err)
	return response
}

func (e etcdCaller) grant(ttl int64) int64 {
	e.t.Helper()
	response, err := e.LeaseGrant(within(e.t, patience), &etcd.LeaseGrantRequest{TTL: ttl})
	check(e.t, err)
	return response.ID
}

func (e etcdCaller) keepAlive(id int64) (ttl int64) {
	e.t.Helper()
	stream := must(e.LeaseKeepAlive(within(e.t, patience)))
	check(e.t, stream.Send(&etcd.LeaseKeepAliveRequest{ID: id}))
	response, err := stream.Recv()
	check(e.t, err)
	return response.TTL
}

// watch returns the stream, and the response to its creation.
func (e etcdCaller) watch(prefix string, from int64) (etcd.Watch_WatchClient, *etcd.WatchResponse) {
	e.t.Helper()
	stream := must(e.Watch(within(e.t, patience)))
	create := &etcd.WatchCreateRequest{Key: []byte(prefix), RangeEnd: keyspace.PrefixEnd([]byte(prefix)), StartRevision: from}
	check(e.t, stream.Send(&etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: create}}))
	created, err := stream.Recv()
	check(e.t, err)
	return stream, created
}

// seesEach requires one event for each revision from first to last, and returns the last event.
func seesEach(t *testing.T, stream etcd.Watch_WatchClient, first, last int64) (event *mvccpb.Event) {
	t.Helper()
	for next := first; next <= last; {
		response, err := stream.Recv()
		check(t, err)
		for _, event = range response.Events {
			if event.Kv.ModRevision != next {
				t.Fatalf("a watcher was sent %v, where revision %d was next", event, next)
			}
			next++
		}
	}
	return event
}

func failsAs(t *testing.T, want error) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if status.Code(err) != status.Code(want) || !strings.Contains(status.Convert(err).Message(), status.Convert(want).Message()) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// etcd itself would fail the writes that were under way, and leave their callers in doubt.
func TestEtcdsWritesTakeEffectOnceThroughTheLossOfALeader(t *testing.T) {
	c := newCluster(t).withEtcd().founded()
	leader, others := c.roles()
	e := others[0].etcdCaller(nil)
	stream, _ := others[1].etcdCaller(nil).watch("/", 0)
	const writers, each = 8, 60
	var writing errgroup.Group
	for range writers {
		writing.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				_, err = e.tryPut("/counted", "", 0)
			}
			return err
		})
	}
	eventually(t, "some writes", func() bool { return e.list("/").Header.Revision > writers })
	leader.kill()
	check(t, writing.Wait())
	equal(t, e.list("/").Kvs[0].Version, int64(writers*each))
	seesEach(t, stream, 2, 1+writers*each)

	lease := e.grant(2)
	e.put("/held", "", lease)
	kept := time.Now()
	equal(t, e.keepAlive(lease), int64(2))
	if last := seesEach(t, stream, 2+writers*each, 3+writers*each); last.Type != mvccpb.Event_DELETE || time.Since(kept) < 2*time.Second {
		t.Errorf("%v came %v after a keep-alive for 2 s", last, time.Since(kept))
	}
	equal(t, e.keepAlive(lease), int64(0))
}

// Vitess never reads the member list, so it stays with the address that it was given.
func TestARetiredServerServesEtcdsCallersThroughTwoFullSwaps(t *testing.T) {
	c := newCluster(t).withEtcd().founded()
	first, e := c.servers[0], c.servers[0].etcdCaller(nil)
	stream, _ := e.watch("/", 0)
	lease := e.grant(60)
	began := e.put("/a", "0", lease)
	var voters []*member
	for range 2 {
		old := c.servers[max(1, len(c.servers)-3):]
		voters = c.spares(3)
		c.tenure(append([]string{"cluster", "reshape"}, addresses(voters)...)...).succeeds()
		e.put("/a", "later", lease)
		for _, m := range old {
			m.kill()
		}
	}
	last := e.put("/a", "last", lease)
	equal(t, e.keepAlive(lease), int64(60))
	seesEach(t, stream, began.Revision, last.Revision)
	if last.ClusterId != began.ClusterId || last.RaftTerm <= began.RaftTerm {
		t.Errorf("%v came after %v", last, began)
	}
	members, err := e.MemberList(t.Context(), &etcd.MemberListRequest{})
	check(t, err)
	equal(t, len(members.Members), 3)
	for _, m := range voters {
		matches(t, fmt.Sprint(members), `"http://`+m.etcdAddress())
	}

	first.kill()
	fromSnapshot, _ := voters[0].etcdCaller(nil).watch("/", began.Revision)
	seesEach(t, fromSnapshot, began.Revision, last.Revision)
}

func TestACertificateIsConfinedToItsPrefixes(t *testing.T) {
	c := newCluster(t).steady().secured().withEtcd().founded()
	_, others := c.roles()
	issued := func(name, prefix string) *tls.Config {
		c.tenure("certs", "issue", "etcd", name, "--prefix", prefix, "--dir", c.dir).succeeds()
		return c.presenting(filepath.Join(c.dir, "etcd-"+name))
	}
	config := issued("a", "/a%1/")
	a, b := others[0].etcdCaller(config), others[0].etcdCaller(issued("b", "/b/"))
	denied := failsAs(t, rpctypes.ErrGRPCPermissionDenied)
	lease := a.grant(60)
	a.put("/a%1/leader", "n1", lease)
	equal(t, a.list("/a%1/").Count, int64(1))

	denied(a.tryPut("/a%1", "", 0))
	denied(b.tryList("/"))
	denied(b.Txn(t.Context(), &etcd.TxnRequest{Compare: []*etcd.Compare{{Key: []byte("/a%1/leader")}}}))
	denied(b.DeleteRange(t.Context(), &etcd.DeleteRangeRequest{Key: []byte("/b/"), RangeEnd: []byte{0}}))
	_, refused := b.watch("/a%1/", 0)
	matches(t, refused.CancelReason, "permission denied")
	failsAs(t, rpctypes.ErrGRPCLeaseNotFound)(b.LeaseRevoke(t.Context(), &etcd.LeaseRevokeRequest{ID: lease}))
	failsAs(t, rpctypes.ErrGRPCLeaseNotFound)(b.tryPut("/b/x", "", lease))
	equal(t, b.keepAlive(lease), int64(0))
	equal(t, len(must(b.LeaseLeases(t.Context(), &etcd.LeaseLeasesRequest{})).Leases), 0)

	as := func(role certs.Role) etcdCaller {
		return others[0].etcdCaller(c.presenting(c.issue(certs.Request{Role: role, Name: "n"})))
	}
	equal(t, as(certs.Operator).list("/").Count, int64(1))
	denied(as(certs.Node).tryList("/a%1/"))
	denied(as(certs.Reader).LeaseGrant(t.Context(), &etcd.LeaseGrantRequest{TTL: 5}))
	failsAs(t, status.Error(codes.Unavailable, ""))(others[0].etcdCaller(c.presenting("")).tryList("/a%1/"))
	curl{t, config}.post(others[0], "lease/list", "").refused(http.StatusForbidden, "FORBIDDEN")

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	response, err := web.Post("https://"+others[0].etcdAddress()+"/v3/kv/range", "", strings.NewReader(`{"key": "L2Iv"}`))
	check(t, err)
	equal(t, response.StatusCode, http.StatusForbidden)

	stream, _ := a.watch("/a%1/", 0)
	c.tenure("certs", "ban", "etcd", "a").succeeds()
	failsAs(t, status.Error(codes.Unavailable, ""))(stream.Recv())
	failsAs(t, status.Error(codes.Unavailable, ""))(a.tryList("/a%1/"))
	b.put("/b/still", "", 0)
}

func TestARestoredKeyspaceGoesBackInNoNumber(t *testing.T) {
	old := newCluster(t).withEtcd().founded()
	e := old.servers[0].etcdCaller(nil)
	lease := e.grant(60)
	e.put("/\xff\x00", "kept", lease)
	file := filepath.Join(old.dir, "backup")
	old.tenure("backup", file).succeeds("holds 1 key")
	old.tenure("cluster", "transfer").succeeds()
	lost := e.put("/lost", "", 0)
	for _, m := range old.servers {
		m.kill()
	}

	e = anotherCluster(t).withEtcd().restored(file).servers[0].etcdCaller(nil)
	found := e.list("/")
	if h := found.Header; h.Revision <= lost.Revision || h.RaftTerm <= lost.RaftTerm || found.Count != 1 {
		t.Fatalf("%v came after %v", found, lost)
	}
	left := must(e.LeaseTimeToLive(t.Context(), &etcd.LeaseTimeToLiveRequest{ID: lease}))
	equal(t, left.GrantedTTL, int64(60))
	stale, _ := e.watch("/", lost.Revision+1)
	equal(t, must(stale.Recv()).CompactRevision, found.Header.Revision+1)
	one := must(e.Watch(within(t, patience))) // Its key looks quiet, and may have changed in the history that is gone.
	check(t, one.Send(&etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{
		CreateRequest: &etcd.WatchCreateRequest{Key: found.Kvs[0].Key, StartRevision: lost.Revision + 1}}}))
	must(one.Recv())
	equal(t, must(one.Recv()).Canceled, true)
	fresh, _ := e.watch("/", found.Header.Revision) // As Patroni does.
	revoked, err := e.LeaseRevoke(t.Context(), &etcd.LeaseRevokeRequest{ID: lease})
	check(t, err)
	equal(t, string(seesEach(t, fresh, revoked.Header.Revision, revoked.Header.Revision).Kv.Key), "/\xff\x00")
}

func TestWhatIsOutsideEtcdsSubsetIsRefused(t *testing.T) {
	c := newCluster(t).steady().withEtcd()
	e, ctx := c.founded().servers[0].etcdCaller(nil), t.Context()
	e.put("/a", "", 0)
	e.put("/a", "", 0)
	failsAs(t, rpctypes.ErrGRPCCompacted)(e.Range(ctx, &etcd.RangeRequest{Key: []byte("/a"), Revision: 2}))
	failsAs(t, rpctypes.ErrGRPCFutureRev)(e.Range(ctx, &etcd.RangeRequest{Key: []byte("/a"), Revision: 4}))
	failsAs(t, rpctypes.ErrGRPCRequestTooLarge)(e.tryPut("/a", strings.Repeat("x", 1536<<10), 0))
	failsAs(t, rpctypes.ErrGRPCLeaseTTLTooLarge)(e.LeaseGrant(ctx, &etcd.LeaseGrantRequest{TTL: 1 << 40}))
	failsAs(t, rpctypes.ErrGRPCAuthNotEnabled)(e.Authenticate(ctx, &etcd.AuthenticateRequest{}))
	failsAs(t, status.Error(codes.Unimplemented, "tenure certs"))(e.UserAdd(ctx, &etcd.AuthUserAddRequest{}))
	failsAs(t, status.Error(codes.Unimplemented, "tenure cluster reshape"))(e.MemberAdd(ctx, &etcd.MemberAddRequest{}))
	failsAs(t, status.Error(codes.Unimplemented, "old revisions"))(e.Compact(ctx, &etcd.CompactionRequest{}))
	failsAs(t, status.Error(codes.Unimplemented, "tenure backup"))(must(e.Snapshot(ctx, &etcd.SnapshotRequest{})).Recv())

	for i := range 4 {
		e.put(fmt.Sprint("/big/", i), strings.Repeat("x", 1<<20), 0)
	}
	failsAs(t, status.Error(codes.ResourceExhausted, "with a limit"))(e.tryList("/big/"))
	deleted, err := e.DeleteRange(ctx, &etcd.DeleteRangeRequest{Key: []byte("/big/"), RangeEnd: []byte("/big0")})
	check(t, err)
	equal(t, deleted.Deleted, int64(4))
}

func TestAConnectionWithOverAThousandWatchesIsStillServed(t *testing.T) {
	e := newCluster(t).steady().withEtcd().founded().servers[0].etcdCaller(nil)
	e.put("/key", "", 0)
	ctx := within(t, 2*patience)
	for range 1100 {
		_, err := e.Watch(ctx)
		check(t, err)
	}
	e.put("/key", "", 0)
}

// These are the calls that Patroni makes, with the field of its own that it adds.
func TestEtcdsGatewaySpeaksAsPatroniExpects(t *testing.T) {
	c := newCluster(t).steady().withEtcd()
	c.env = append(c.env, "TENURE_ETCD_ADVERTISE=outer:2379")
	url := "http://" + c.founded().servers[0].etcdAddress()
	lines := func(method, path, body string, code int) func() string {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(within(t, patience), method, url+path, strings.NewReader(body))))
		check(t, err)
		equal(t, response.StatusCode, code)
		reader := bufio.NewReader(response.Body)
		return func() string { line, _ := reader.ReadString('\n'); return line }
	}
	post := func(path, body string, code int) string { return lines(http.MethodPost, "/v3/"+path, body, code)() }
	matches(t, lines(http.MethodGet, "/version", "", 200)(), `"etcdcluster":"3.5.0"`)
	matches(t, lines(http.MethodGet, "/health", "", 200)(), `"health":"true"`)
	matches(t, post("cluster/member/list", "{}", 200), `"clientURLs":\["http://outer:2379"\]`, `"cluster_id":"\d+"`, `"raft_term":"\d+"`)
	watch := lines(http.MethodPost, "/v3/watch", `{"create_request": {"key": "Lw==", "range_end": "MA==", "start_revision": "1", "filters": []}}`, 200)
	matches(t, watch(), `^{"result":.*"created":true`)
	matches(t, post("lease/grant", `{"TTL": 30, "ID": 7, "retry": null}`, 200), `"ID":"7","TTL":"30"`)
	matches(t, post("lease/keepalive", `{"ID": "7"}`, 200), `^{"result":.*"TTL":"30"`)
	create := `{"compare": [{"target": "CREATE", "create_revision": 0, "key": "L2E="}], "success": [{"request_put": {"key": "L2E=", "lease": "7"}}]}`
	matches(t, post("kv/txn", create, 200), `"succeeded":true`)
	matches(t, watch(), `"events":\[{"kv":{"key":"L2E=".*"lease":"7"`)
	matches(t, post("kv/put", `{"key": "L2E=", "lease": "8"}`, 404), `"code":5`, `"error":"etcdserver: requested lease not found"`)
	matches(t, post("kv/put", `{"key": 1}`, 400), `"code":3`)
	matches(t, post("watch", `{`, 400), `"grpc_code":3`)
	matches(t, post("maintenance/defragment", ``, 501), `"code":12`)
}
