//go:build linux

package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

func (c *cluster) issueFor(role certs.Role, name string, prefixes ...string) string {
	return c.issue(certs.Request{Role: role, Name: name, Prefixes: prefixes})
}

// requestFor makes a method's request in the name of node n, with the shard wherever the request has a place for one.
func requestFor(method protoreflect.MethodDescriptor, incarnation any, shard string) (request proto.Message, namesShard bool) {
	prefix := shard
	if method.Parent().Name() != "LeaseService" { // The others' are of nodes and keys.
		prefix = ""
	}
	request = must(protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())).New().Interface()
	text := fmt.Sprintf(`{"node": "n", "incarnation": %q, "ttl": "60s", "key": "k", "request_id": 1, "if_none_since": 1, "explain": true, "prefix": %q, "shard": %q,
		"shards": [%[3]q], "candidacies": [{"shard": %[3]q}], "bids": [{"shard": %[3]q}], "leases": [{"shard": %[3]q}]}`, incarnation, prefix, shard)
	if shards := method.Input().Fields().ByName("shards"); shards != nil && shards.Message() != nil {
		text = strings.Replace(text, fmt.Sprintf(`"shards": [%q]`, shard), fmt.Sprintf(`"shards": [{"shard": %q}]`, shard), 1)
	}
	must(0, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(text), request))
	return request, shard != "" && strings.Contains(fmt.Sprint(request), shard)
}

// answersTo makes a request in each way that there is: as a gRPC method, as JSON, and in a session.
func answersTo(m *member, conn *grpc.ClientConn, web curl, name string, request proto.Message) (answers []string) {
	method := everyMethod()[name]
	stream := must(conn.NewStream(within(m.t, patience), &grpc.StreamDesc{ServerStreams: true}, fmt.Sprint("/", method.Parent().FullName(), "/", method.Name())))
	_ = stream.SendMsg(request) // The refusal may come first.
	_ = stream.CloseSend()
	response := dynamicpb.NewMessage(method.Output())
	err := stream.RecvMsg(response)
	answers = append(answers, fmt.Sprint(response, pb.RefusalOf(err).GetReason(), err))
	if !method.IsStreamingServer() {
		answers = append(answers, fmt.Sprint(web.post(m, name, protojson.Format(request)).body))
	}
	if call := pb.CallOf(request); call != nil {
		call.Certificate = &pb.Certificate{Prefixes: []string{"billing/"}} // A caller's own word counts for nothing.
		session := must(pb.NewSessionServiceClient(conn).Open(within(m.t, patience)))
		check(m.t, session.Send(&pb.Calls{Calls: []*pb.Call{call}}))
		var d *pb.Delivery
		for len(d.GetAnswers()) == 0 {
			d, err = session.Recv()
			check(m.t, err)
		}
		answers = append(answers, fmt.Sprint(d))
	}
	return answers
}

func TestNoMethodOnAnyPortReachesOrRevealsAnotherTeam(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	theirs := c.join(client.Config{Name: "a-secret", Address: "secret:1", Zone: "zone-b", TTL: time.Minute})
	must(theirs.Acquire(within(t, patience), "billing/secret"))
	lease := must(theirs.Acquire(within(t, patience), "billing/1"))
	put(t, lease, "k", "secret")
	put(t, lease, "secret", "")

	config := c.presenting(c.issueFor(certs.Node, "n", "kv/"))
	web := curl{t, config}
	incarnation := web.ask(c, "node/register", object{"node": "n"}).ok()["incarnation"]
	web.ask(c, "lease/acquire", object{"node": "n", "incarnation": incarnation, "shard": "kv/1", "ttl": "60s"}).ok()
	leader, others := c.roles()
	for _, m := range []*member{leader, others[0]} {
		conn := m.dial(config)
		for name, method := range everyMethod() {
			for _, shard := range []string{"billing/1", "kv/1", ""} {
				request, namesShard := requestFor(method, incarnation, shard)
				forbidden := shard == "billing/1" || slices.Contains(strings.Fields(rights["operator"]), name)
				for _, answer := range answersTo(m, conn, web, name, request) {
					if strings.Contains(answer, "secret") || namesShard && strings.Contains(answer, "FORBIDDEN") != forbidden {
						t.Errorf("%s {%v} at %s is answered with %s", name, request, m.name, answer)
					}
				}
			}
		}
		for _, page := range []string{"GET /", "GET /metrics", "GET /leader/metrics", "GET /server/s1/metrics", "GET /debug/pprof/heap", "POST /leader/v1/lease/list", "POST /leader/v1/node/list", "POST /leader/v1/cluster/status"} {
			method, path, _ := strings.Cut(page, " ")
			must(web.try(m, method, path, "")).refused(http.StatusForbidden, "FORBIDDEN")
		}
		m.prints(`a caller was refused" role=node name=n .*reason=FORBIDDEN`)
	}
	askToStop := func(stop object) reply { return web.ask(c, "lease/find", object{"stop": stop}) }
	askToStop(object{"nodes": []string{"n"}}).ok()
	askToStop(object{"nodes": []string{"n", "a-secret"}}).refused(http.StatusNotFound, "NOT_FOUND")
	askToStop(object{"zone": "zone-b"}).refused(http.StatusNotFound, "NOT_FOUND")
	status := web.ask(c, "cluster/status", "").ok()
	equal(t, []any{status["totals_withheld"], status["nodes"], status["leases"]}, []any{true, nil, nil})
	stillHeld(t, lease)
}

func TestATeamWorksWithinItsPrefix(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.holder("billing", time.Minute)
	hold := func(node, shard string, prefixes ...string) *process {
		return launch(t, []string{"TENURE_FENCED=true"}, "hold", shard, "--node", node, "--servers", strings.Join(addresses(c.servers), ","),
			"--certs", c.issueFor(certs.Node, node, prefixes...), "--no-position", "--promote", "true", "--demote", "true", "--stop", "true")
	}
	hold("kv-1", "kv/1", "kv/").prints("msg=leading")
	hold("web-1", "web/1", "web/").prints("msg=leading")
	hold("kv-2", "kb/1", "kv/").fails(`"kb/1" is outside the prefixes of node kv-2, whose certificate is for shards that start with kv/`)

	reader := c.issueFor(certs.Reader, "router", "kv/")
	c.tenure("lease", "list", "--certs", reader).succeeds(`^SHARD.*\nkv/1 +kv-1 .*\n$`)
	c.tenure("node", "list", "--certs", reader).succeeds(`^NODE.*\nkv-1 .*\nkv-2 .*\n$`)
	c.tenure("lease", "watch", "--prefix", "kb/", "--certs", reader).fails(`"kb/" is outside the prefixes`)
	watch := c.tenure("lease", "watch", "--certs", reader)
	watch.prints("kv/1")
	hold("web-2", "web/2", "web/").prints("msg=leading")
	hold("kv-3", "kv/3", "kv/").prints("msg=leading")
	watch.prints("kv/3")
	after := "--after=" + regexp.MustCompile(`as of revision (\d+)`).FindStringSubmatch(watch.stdout.String())[1]
	c.tenure("lease", "watch", after, "--prefix", "kv/", "--certs", reader).prints("kv/3")
	c.tenure("lease", "watch", after, "--prefix", "kv/", "--certs", c.issueFor(certs.Reader, "narrowed", "kv/1")).fails(`"kv/" is outside the prefixes`)
	c.tenure("lease", "watch", after, "--certs", reader).fails(`only the prefix "kv/"`)
	for _, verb := range [][]string{{"watch"}, {"list"}, {"list", "--unled"}} {
		c.tenure(slices.Concat([]string{"lease"}, verb, []string{"--prefix", "k", "--certs", reader})...).fails(`"k" is outside the prefixes`)
	}
	watch.prints("shown only the shards that start with kv/")
	if seen := watch.stdout.String(); strings.Contains(seen, "web") || strings.Contains(seen, "billing") {
		t.Errorf("the watch shows:\n%s", seen)
	}

	conn := must(client.Dial(client.Cluster{Servers: addresses(c.servers), Certs: reader}))
	defer conn.Close()
	router, err := conn.Router(within(t, patience), "")
	check(t, err)
	defer router.Close()
	routes, _ := router.Routes()
	equal(t, slices.Sorted(maps.Keys(routes)), []string{"kv/1", "kv/3"})
}

func TestANarrowedCertificateKeepsOnlyANodeThatIsWithinIt(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	for node, shard := range map[string]string{"within": "kv/1", "astray": "billing/1"} {
		wide, narrow := curl{t, c.presenting(c.issueFor(certs.Node, node))}, curl{t, c.presenting(c.issueFor(certs.Node, node, "kv/"))}
		incarnation := wide.ask(c, "node/register", object{"node": node}).ok()["incarnation"]
		wide.ask(c, "lease/acquire", object{"node": node, "incarnation": incarnation, "shard": shard, "ttl": "60s"}).ok()
		kept := narrow.ask(c, "node/heartbeat", object{"node": node, "incarnation": incarnation, "keep_all": true})
		released := narrow.ask(c, "node/deregister", object{"node": node, "incarnation": incarnation, "release_all": true})
		if node == "within" {
			equal(t, kept.ok()["kept"], true)
			released.ok()
		} else {
			kept.refused(http.StatusConflict, "STALE_INCARNATION")
			released.refused(http.StatusForbidden, "FORBIDDEN")
		}
	}
}

func TestIssuingCertificatesForTeams(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	issue := func(args ...string) *process {
		return launch(t, nil, append([]string{"certs", "issue", "--dir", dir}, args...)...)
	}
	launch(t, nil, "certs", "init", "--dir", dir).succeeds()
	issue("node", "old").fails("--prefix PREFIX, or --all-shards")
	issue("node", "old", "--all-shards").succeeds("all shards")
	issue("node", "a", "--prefix", "kv/", "--prefix", "web/", "--lifetime", "90d").succeeds().prints("1 node can still take any shard, such as node old")
	equal(t, time.Until(must(certs.Inspect(filepath.Join(dir, "node-a"))).Expires).Round(time.Hour), 90*24*time.Hour)
	issue("node", "a", "old").succeeds("node-a +shards that start with kv/ or web/", "node-old +all shards")
	issue("node", "old", "--prefix", "kv/").succeeds().prints("tenure certs ban node old --older-than")
	issue("reader", "prometheus", "--all-shards").succeeds("all shards")
	issue("backup", "nightly").succeeds()

	before := must(os.ReadFile(filepath.Join(dir, "node-a", certs.CertFile)))
	for args, cause := range map[string]string{
		"node a new": "which shards node new may reach", "reader new": "--prefix PREFIX, or --all-shards",
		"node a --prefix=": "a prefix is empty", "node a --prefix=kv/*": "not a pattern", "node a --prefix=\ufeffkv/": "unprintable",
		"node a --prefix=kv/ --all-shards": "not both", "operator a --prefix=kv/": "only a node or a reader",
		"node a --lifetime=-1h": "must be positive", "node a --lifetime=0": "must be positive", "node a --lifetime=90": "such as 12h, 90d",
	} {
		issue(strings.Fields(args)...).fails(cause)
	}
	equal(t, must(os.ReadFile(filepath.Join(dir, "node-a", certs.CertFile))), before)
}

func TestNoCertificateIsIssuedForAllShardsUnasked(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	launch(t, nil, "certs", "init", "--dir", dir, "--nodes", "a").fails("which shards node a may reach")
	launch(t, nil, "certs", "init", "--dir", dir).succeeds()
	equal(t, certs.Occupied(filepath.Join(dir, "reader")), false)
	dir = t.TempDir()
	launch(t, nil, "certs", "init", "--dir", dir, "--nodes", "a", "--all-shards").succeeds("reader +all shards", "node-a +all shards")

	// This is how the build before version 10 made one, whether or not it was asked for all shards.
	reissue(t, filepath.Join(dir, "node-a"), filepath.Join(dir, "authority"), func(c *x509.Certificate) { c.URIs = nil })
	equal(t, must(certs.Load(filepath.Join(dir, "node-a"))).Owner().Unscoped, false) // It works until it expires.
	launch(t, nil, "certs", "issue", "node", "a", "--dir", dir).fails("does not show that this was asked for; give --prefix")
}

func TestAnotherAuthoritysCertificateMustSayWhichShardsItIsFor(t *testing.T) {
	c := newCluster(t).withEtcd()
	theirs := filepath.Join(c.dir, "authority")
	must(certs.NewAuthority(theirs))
	signer := must(tls.LoadX509KeyPair(filepath.Join(theirs, certs.AuthorityFile), filepath.Join(theirs, "ca.key")))
	signer.Leaf.RawSubject, signer.Leaf.Subject = nil, pkix.Name{CommonName: "Example Corp"}
	renamed := must(x509.CreateCertificate(rand.Reader, signer.Leaf, signer.Leaf, signer.Leaf.PublicKey, signer.PrivateKey))
	check(t, os.WriteFile(filepath.Join(theirs, certs.AuthorityFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renamed}), 0o644))
	c.authority = must(certs.OpenAuthority(theirs))
	c.founded()

	m := c.servers[0]
	describe := func(dir string) (any, error) {
		return pb.NewClusterServiceClient(m.dial(c.presenting(dir))).Describe(within(t, patience), &pb.DescribeRequest{})
	}
	unscope := func(dir string) string {
		reissue(t, dir, theirs, func(c *x509.Certificate) { c.URIs = nil })
		return dir
	}
	for _, role := range []certs.Role{certs.Reader, certs.Node} {
		dir := c.issueFor(role, "x")
		must(describe(dir))
		refusedWith(t, pb.Reason_UNAUTHENTICATED)(describe(unscope(dir)))
	}
	conn := must(tls.Dial("tcp", m.etcdAddress(), c.presenting(unscope(c.issueFor(certs.Etcd, "x")))))
	defer conn.Close()
	m.prints("a caller was refused.*role=etcd .*does not say which shards .*URI:urn:tenure:all-shards")
}

// reissue changes the certificate in dir, and signs it with the key in an authority's directory.
func reissue(t *testing.T, dir, authority string, change func(*x509.Certificate)) {
	signer := must(tls.LoadX509KeyPair(filepath.Join(authority, certs.AuthorityFile), filepath.Join(authority, "ca.key")))
	own := must(tls.LoadX509KeyPair(filepath.Join(dir, certs.CertFile), filepath.Join(dir, certs.KeyFile))).Leaf
	change(own)
	signed := must(x509.CreateCertificate(rand.Reader, own, signer.Leaf, own.PublicKey, signer.PrivateKey))
	check(t, os.WriteFile(filepath.Join(dir, certs.CertFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o644))
}

func TestAPrefixIsWhatWasTyped(t *testing.T) {
	t.Parallel()
	dir, list, text := t.TempDir(), filepath.Join(t.TempDir(), "list.yaml"), filepath.Join(t.TempDir(), "text.yaml")
	equal(t, os.WriteFile(list, []byte(`prefix: ["/c,d/"]`), 0o600), nil)
	equal(t, os.WriteFile(text, []byte(`prefix: /c,d/`), 0o600), nil)
	launch(t, nil, "certs", "init", "--dir", dir).succeeds()
	for name, way := range map[string]struct{ env, args []string }{
		"flag": {args: []string{"--prefix", "/c,d/"}}, "variable": {env: []string{"TENURE_PREFIX=/c,d/"}},
		"list": {args: []string{"--config", list}}, "text": {args: []string{"--config", text}},
	} {
		launch(t, way.env, append([]string{"certs", "issue", "etcd", name, "--dir", dir}, way.args...)...).succeeds()
		equal(t, must(certs.Inspect(filepath.Join(dir, "etcd-"+name))).Prefixes(), pb.Prefixes{"/c,d/"})
	}
}

// A node probes its idle session, to learn whether that server reaches the leader.
func TestTheProbesOfANodeWithAPrefixAreNotRefused(t *testing.T) {
	c := newCluster(t).secured().founded()
	launch(t, []string{"TENURE_FENCED=true"}, "hold", "kv/1", "--node", "db-1", "--servers", strings.Join(addresses(c.servers), ","),
		"--certs", c.issueFor(certs.Node, "db-1", "kv/"), "--no-position", "--promote", "true", "--demote", "true", "--stop", "true").prints("msg=leading")
	time.Sleep(9 * time.Second) // An idle session is probed at least every 7.5 s.
	for _, m := range c.servers {
		if strings.Contains(m.stderr.String(), "a caller was refused") {
			t.Errorf("%s has refused a node that kept within its prefix", m.name)
		}
	}
}
