//go:build linux

package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// presenting verifies the server by its host, as curl does, and shows it whatever is in dir.
func (c *cluster) presenting(dir string) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(c.dir, "authority", certs.AuthorityFile))))
	if dir != "" {
		config.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(filepath.Join(dir, certs.CertFile), filepath.Join(dir, certs.KeyFile)))}
	}
	return config
}

// dial makes a plain gRPC connection, in plain text if config is nil.
func (m *member) dial(config *tls.Config) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn := must(grpc.NewClient(m.address(), grpc.WithTransportCredentials(security)))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

// waitsForGreeting reports whether the Raft port lets a connection stay after its handshake.
func (m *member) waitsForGreeting(config *tls.Config) bool {
	conn, err := tls.Dial("tcp", m.raftAddress(), config)
	if err != nil {
		return false
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(2 * time.Second))
	_, err = conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func refusedWith(t *testing.T, reason pb.Reason) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if pb.RefusalOf(err).GetReason() != reason {
			t.Errorf("got %v, want %v", err, reason)
		}
	}
}

func TestEveryPortRefusesABadCertificate(t *testing.T) {
	c, other := newCluster(t).secured().founded(), anotherCluster(t).secured()
	leader, _ := c.roles()
	for name, config := range map[string]*tls.Config{
		"plain text":          nil,
		"no certificate":      c.presenting(""),
		"an expired one":      c.presenting(c.issue(certs.Request{Role: certs.Node, Name: "n", Lifetime: -time.Minute})),
		"another authority's": c.presenting(other.issue(certs.Request{Role: certs.Node, Name: "n"})),
	} {
		if _, err := pb.NewNodeServiceClient(leader.dial(config)).Register(t.Context(), &pb.RegisterRequest{Node: "n"}); err == nil {
			t.Errorf("gRPC accepted %s", name)
		}
		if r, err := (curl{t, config}).try(leader, http.MethodPost, "/v1/node/register", `{"node": "n"}`); err == nil && r.status < 400 {
			t.Errorf("HTTP accepted %s", name)
		}
	}
	equal(t, c.status().Nodes, uint32(0))

	for name, dir := range map[string]string{
		"no certificate":      "",
		"an expired one":      c.issue(certs.Request{Role: certs.Server, Name: "s", Lifetime: -time.Minute}),
		"another authority's": other.issue(certs.Request{Role: certs.Server, Name: "s"}),
		"an operator's":       c.issue(certs.Request{Role: certs.Operator, Name: "s"}),
		"a node's":            c.issue(certs.Request{Role: certs.Node, Name: "s"}),
		"a server's":          c.issue(certs.Request{Role: certs.Server, Name: "s"}),
	} {
		if accepted := leader.waitsForGreeting(c.presenting(dir)); accepted != (name == "a server's") {
			t.Errorf("the Raft port, given %s: accepted is %v", name, accepted)
		}
	}
	c.tenure("cluster", "status", "--timeout=1s", "--certs=").fails("give --certs")
	c.tenure("cluster", "status", "--timeout=1s", "--certs", other.issue(certs.Request{Role: certs.Operator, Name: "o"})).fails("unknown authority")
}

func TestARoleAllowsOnlyItsOwnCalls(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	ctx, forbidden := t.Context(), refusedWith(t, pb.Reason_FORBIDDEN)
	a, lease := c.holder("a", time.Minute)
	b := c.join(client.Config{Name: "b"})
	spare := c.spares(1)[0]
	release := &pb.ReleaseRequest{Shard: "a", Token: lease.Token(), Node: "a", Incarnation: a.Incarnation()}

	for _, role := range []certs.Role{certs.Reader, certs.Node, certs.Operator} {
		o := c.as(role, "b")
		web := curl{t, c.presenting(c.issue(certs.Request{Role: role, Name: "b"}))}

		// All may read, and none may be a: not over gRPC, nor over HTTP, nor in a session.
		equal(t, web.ask(c, "lease/get", object{"shard": "a"}).ok()["holder"], "a")
		web.ask(c, "node/register", object{"node": "a"}).refused(403, "FORBIDDEN")
		forbidden(o.Leases.Release(ctx, release))
		forbidden(o.Nodes.Deregister(ctx, &pb.DeregisterRequest{Node: "a", Incarnation: a.Incarnation()}))
		session := must(pb.NewSessionServiceClient(o.Conn).Open(ctx))
		check(t, session.Send(&pb.Calls{Calls: []*pb.Call{{Id: 1, Request: &pb.Call_Release{Release: release}}}}))
		var delivery *pb.Delivery
		for len(delivery.GetAnswers()) == 0 {
			delivery = must(session.Recv())
		}
		equal(t, delivery.Answers[0].GetRefusal().GetReason(), pb.Reason_FORBIDDEN)

		if role == certs.Operator {
			continue
		}
		forbidden(o.Cluster.Reshape(ctx, &pb.ReshapeRequest{Voters: addresses(c.servers)}))
		forbidden(o.Cluster.Transfer(ctx, &pb.TransferRequest{}))
		forbidden(o.Leases.Move(ctx, &pb.MoveRequest{Shard: "a", Node: "b"}))
		forbidden(o.Nodes.Drain(ctx, &pb.DrainRequest{Node: "b"}))
		direct := pb.NewClusterServiceClient(must(o.Conn.Server(spare.address())))
		forbidden(direct.Reserve(ctx, &pb.ReserveRequest{}))
		forbidden(direct.Found(ctx, &pb.FoundRequest{}))
	}

	// Under its own name, b can do nothing with a's token.
	asB, stale := c.as(certs.Node, "b"), refusedWith(t, pb.Reason_STALE_TOKEN)
	stale(asB.Leases.Release(ctx, &pb.ReleaseRequest{Shard: "a", Token: lease.Token(), Node: "b", Incarnation: b.Incarnation()}))
	stale(asB.Meta.Put(ctx, &pb.PutRequest{Shard: "a", Token: lease.Token(), Node: "b", Incarnation: b.Incarnation(), Key: "k"}))
	must(asB.Nodes.Deregister(ctx, &pb.DeregisterRequest{Node: "b", Incarnation: a.Incarnation(), Release: &pb.DeregisterRequest_ReleaseToken{ReleaseToken: lease.Token()}}))
	beat, err := asB.Nodes.Heartbeat(ctx, &pb.HeartbeatRequest{Node: "b", Incarnation: b.Incarnation(), Tokens: []uint64{lease.Token()}})
	check(t, err)
	equal(t, beat.Stale, []uint64{lease.Token()})
	stillHeld(t, lease)
	equal(t, c.status().Config, uint64(1))

	// What an operator does is logged with who asked.
	c.tenure("node", "drain", "b").succeeds()
	leader, _ := c.roles()
	leader.prints(`(?i)drain.* ann|ann.*drain`)
}

func TestAConnectionDoesNotOutliveItsCertificate(t *testing.T) {
	c := newCluster(t).secured().founded()
	leader, _ := c.roles()
	conn := leader.dial(c.presenting(c.issue(certs.Request{Role: certs.Node, Name: "n", Lifetime: 4 * time.Second})))
	session := must(pb.NewSessionServiceClient(conn).Open(within(t, patience)))
	_, err := session.Recv()
	check(t, err)
	for err == nil {
		_, err = session.Recv()
	}
	refusedWith(t, pb.Reason_UNAUTHENTICATED)(nil, err)
	if _, err := pb.NewNodeServiceClient(conn).Register(t.Context(), &pb.RegisterRequest{Node: "n"}); err == nil {
		t.Error("a call was accepted on the old connection")
	}
}

// The authority is replaced under a running server, with the commands that an operator would use.
func TestCertificatesAreReloaded(t *testing.T) {
	c := newCluster(t)
	m := &member{host: c.subnet + "1"}
	before, after := filepath.Join(c.dir, "before"), filepath.Join(c.dir, "after")
	for _, dir := range []string{before, after} {
		launch(t, nil, "certs", "--dir", dir).succeeds(`operator +operator`)
	}
	launch(t, nil, "certs", "--dir", before).fails("already has an authority")
	serve := []string{"serve", "--name=s1", "--data-dir", t.TempDir(), "--listen", m.address(), "--certs"}
	launch(t, nil, append(serve, before+"/operator")...).fails("tenure certs issue server s1")
	m.process = launch(t, nil, append(serve, before+"/server")...)

	accepts := func(dir string) []bool {
		config := must(certs.Load(dir + "/operator")).ClientConfig()
		_, grpcErr := pb.NewClusterServiceClient(m.dial(config)).Describe(t.Context(), &pb.DescribeRequest{})
		_, httpErr := curl{t, config}.try(m, http.MethodGet, "/livez", "")
		raft, raftErr := tls.Dial("tcp", m.raftAddress(), config)
		if raftErr == nil {
			raft.Close()
		}
		return []bool{grpcErr == nil, httpErr == nil, raftErr == nil}
	}
	all, none := []bool{true, true, true}, []bool{false, false, false}
	eventually(t, "the server to start", func() bool { return slices.Equal(accepts(before), all) })
	equal(t, accepts(after), none)

	for _, file := range []string{certs.AuthorityFile, certs.CertFile, certs.KeyFile} {
		check(t, os.Rename(filepath.Join(after, "server", file), filepath.Join(before, "server", file)))
	}
	eventually(t, "the new certificates", func() bool { return slices.Equal(accepts(after), all) })
	equal(t, accepts(before), none)
}

func TestIdleAndGarbledConnectionsAreDropped(t *testing.T) {
	c := newCluster(t).secured().founded()
	leader, _ := c.roles()
	var held []net.Conn
	for _, address := range []string{leader.address(), leader.raftAddress(), leader.httpAddress()} {
		for i := range 300 {
			conn := must(net.Dial("tcp", address))
			defer conn.Close()
			// Nothing at all, the start of a handshake that never ends, or nonsense.
			conn.Write([]byte([]string{"", "\x16\x03\x01\x02\x00\x01", "\xff\xff\xff\xff\xff\xff\xff\xff\xff"}[i%3]))
			held = append(held, conn)
		}
	}
	_, lease := c.holder("n", time.Minute)
	stillHeld(t, lease)
	deadline := time.Now().Add(patience)
	for _, conn := range held {
		conn.SetDeadline(deadline)
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%v still keeps a connection that has said nothing", conn.RemoteAddr())
		}
	}
}
