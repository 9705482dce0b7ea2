package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(t testing.TB, a *Authority, r Request) (dir string) {
	dir = t.TempDir()
	if err := a.Issue(dir, r); err != nil {
		t.Fatal(err)
	}
	return dir
}

func storeOf(t testing.TB, a *Authority, role Role, name string) *Store {
	return must(Load(issue(t, a, Request{Role: role, Name: name})))
}

// presenting trusts any server, and shows it the certificate in dir whatever that is worth.
func presenting(dir string) *tls.Config {
	own := must(tls.LoadX509KeyPair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)))
	return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{own}}
}

// handshake returns whom each end took the other for.
func handshake(client, server *tls.Config) (caller, called Caller, err error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	c := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	defer c.Close()
	s := tls.Server(must(listener.Accept()), server)
	defer s.Close()
	done := make(chan error)
	go func() { done <- c.Handshake() }()
	if err := errors.Join(s.Handshake(), <-done); err != nil {
		return Caller{}, Caller{}, err
	}
	return must(CallerOf(new(s.ConnectionState()))), must(CallerOf(new(c.ConnectionState()))), nil
}

func TestEachEndLearnsWhoTheOtherIs(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	node := must(Load(issue(t, a, Request{Role: Node, Name: "db/7", Lifetime: time.Hour})))
	caller, called, err := handshake(node.ClientConfig(), storeOf(t, a, Server, "s1").ServerConfig())
	if err != nil || caller.String() != "node db/7" || called.String() != "server s1" {
		t.Fatalf("%v called %v: %v", caller, called, err)
	}
	if left := time.Until(caller.Expires); left > time.Hour || left < 50*time.Minute {
		t.Fatalf("a certificate for an hour has %v left", left)
	}
}

func TestBadCertificatesAreRefused(t *testing.T) {
	a, other := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	server, node := storeOf(t, a, Server, "s1").ServerConfig(), storeOf(t, a, Node, "n").ClientConfig()

	// An authority other than ours might let a node's certificate serve, or leave out the role.
	signed := func(units ...string) *tls.Config {
		template := Request{Role: Server, Name: "x"}.template(time.Now())
		template.Subject.OrganizationalUnit = units
		cert, key, _ := sign(template, &a.own)
		return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{must(tls.X509KeyPair(cert, key))}}
	}
	for want, ends := range map[string][2]*tls.Config{
		"didn't provide a certificate": {{InsecureSkipVerify: true}, server},
		"expired":                      {presenting(issue(t, a, Request{Role: Node, Name: "n", Lifetime: -time.Minute})), server},
		"unknown authority":            {presenting(issue(t, other, Request{Role: Operator, Name: "o"})), server},
		"one role":                     {signed("reader", "operator"), server},
		"needs a name":                 {signed(), server},
		"unsupported versions":         {{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}, server},
		"signed by unknown":            {node, storeOf(t, other, Server, "s1").ServerConfig()},
		"not of a server":              {node, signed("node")},
	} {
		if _, _, err := handshake(ends[0], ends[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}

// A stranger can send any certificates after its own, such as the authority that signed it.
func TestWhatACallerSendsAddsNothingToWhatIsTrusted(t *testing.T) {
	ours, theirs := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	store := storeOf(t, ours, Server, "s1")
	for name, chain := range map[string][][]byte{
		"its authority":    theirs.own.Certificate,
		"our authority":    ours.own.Certificate,
		"one of our own":   store.credentials().own.Certificate,
		"both authorities": slices.Concat(theirs.own.Certificate, ours.own.Certificate),
	} {
		stranger := presenting(issue(t, theirs, Request{Role: Server, Name: "s2"}))
		own := &stranger.Certificates[0]
		own.Certificate = append(own.Certificate, chain...)
		if caller, _, err := handshake(stranger, store.ServerConfig()); err == nil {
			t.Errorf("with %s, a stranger called as %v", name, caller)
		}
		if _, called, err := handshake(store.ClientConfig(), stranger); err == nil {
			t.Errorf("with %s, a stranger answered as %v", name, called)
		}
	}
}

// below makes a certificate and its key. With no signer it signs for itself.
func below(signer *tls.Certificate, name string, authority bool) *tls.Certificate {
	template := Request{Role: Node, Name: name}.template(time.Now())
	if authority {
		template.Subject, template.KeyUsage = pkix.Name{CommonName: name}, x509.KeyUsageCertSign
		template.IsCA, template.BasicConstraintsValid = true, true
	}
	cert, key, err := sign(template, signer)
	return new(must(tls.X509KeyPair(must(cert, err), key)))
}

// A watchedCurve counts how often a key is looked at.
type watchedCurve struct {
	elliptic.Curve
	looks *int
}

func (c watchedCurve) Params() *elliptic.CurveParams {
	*c.looks++
	return c.Curve.Params()
}

func TestNoSignatureIsCheckedWithAStrangersKey(t *testing.T) {
	ours, looks := storeOf(t, must(NewAuthority(t.TempDir())), Server, "s1").credentials(), 0
	chain := []*x509.Certificate{below(below(nil, "x", true), "stranger", false).Leaf}
	for range 3 {
		namesake := below(nil, "x", true).Leaf
		namesake.PublicKey.(*ecdsa.PublicKey).Curve = watchedCurve{elliptic.P256(), &looks}
		chain = append(chain, namesake)
	}
	if _, err := ours.verify(chain, x509.ExtKeyUsageClientAuth); err == nil || looks > 0 {
		t.Errorf("its keys were looked at %d times, and the verdict is %v", looks, err)
	}
}

func TestAChainMayHaveAFewIntermediatesInAnyOrder(t *testing.T) {
	root := below(nil, "root", true)
	upper := below(root, "upper", true)
	lower := below(upper, "lower", true)
	leaf, ours := below(lower, "n", false).Leaf, &credentials{authorities: x509.NewCertPool()}
	ours.authorities.AddCert(root.Leaf)
	for i, c := range []struct {
		above []*x509.Certificate
		valid bool
	}{
		{[]*x509.Certificate{lower.Leaf, upper.Leaf}, true},
		{[]*x509.Certificate{root.Leaf, upper.Leaf, lower.Leaf}, true},
		{[]*x509.Certificate{lower.Leaf}, false},
		{slices.Repeat([]*x509.Certificate{lower.Leaf, upper.Leaf}, 50), false},
	} {
		if _, err := ours.verify(append([]*x509.Certificate{leaf}, c.above...), x509.ExtKeyUsageClientAuth); (err == nil) != c.valid {
			t.Errorf("chain %d: %v", i, err)
		}
	}
}

func TestACertificateLastsNoLongerThanItsAuthority(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	short, long := must(Load(issue(t, a, Request{Role: Server, Name: "s"}))), must(Load(issue(t, a, Request{Role: Server, Name: "s", Lifetime: 100 * 365 * 24 * time.Hour})))
	if !short.Expires().Equal(short.Owner().Expires) || !long.Expires().Equal(a.own.Leaf.NotAfter) {
		t.Errorf("they are said to expire at %v and %v, and their authority does at %v", short.Expires(), long.Expires(), a.own.Leaf.NotAfter)
	}
}

func TestOrdinaryClientsCanVerifyAServerByHost(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	server := must(Load(issue(t, a, Request{Role: Server, Name: "s1", Hosts: []string{"s1.example", "10.0.0.1"}})))
	for host, good := range map[string]bool{"localhost": true, "s1.example": true, "10.0.0.1": true, "s2.example": false} {
		client := presenting(issue(t, a, Request{Role: Reader, Name: "curl"}))
		client.InsecureSkipVerify, client.ServerName, client.RootCAs = false, host, must(parseAuthorities(a.trusted))
		if _, _, err := handshake(client, server.ServerConfig()); (err == nil) != good {
			t.Errorf("as %s: %v", host, err)
		}
	}
}

// The authority is replaced one file at a time, under a configuration that is made only once.
func TestRotationNeedsNoRestartAndSurvivesHalfWrittenFiles(t *testing.T) {
	old, next := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	both := slices.Concat(next.trusted, old.trusted)
	dir, replacement := issue(t, old, Request{Role: Server, Name: "before"}), issue(t, next, Request{Role: Server, Name: "after"})
	store := must(Load(dir))
	config := store.ServerConfig()
	clients := map[string]*tls.Config{
		"old":  presenting(issue(t, old, Request{Role: Node, Name: "n"})),
		"next": presenting(issue(t, next, Request{Role: Node, Name: "n"})),
	}
	for i, step := range []struct {
		file     string
		data     []byte
		accepted []string
		as       string
	}{
		{AuthorityFile, nil, []string{"old"}, "before"},
		{AuthorityFile, both, []string{"old", "next"}, "before"},
		{AuthorityFile, slices.Concat(old.trusted, next.trusted[:100]), []string{"old", "next"}, "before"},
		{AuthorityFile, both, []string{"old", "next"}, "before"},
		{CertFile, must(os.ReadFile(filepath.Join(replacement, CertFile))), []string{"old", "next"}, "before"},
		{KeyFile, must(os.ReadFile(filepath.Join(replacement, KeyFile))), []string{"old", "next"}, "after"},
		{AuthorityFile, old.trusted, []string{"old", "next"}, "after"},
		{AuthorityFile, next.trusted, []string{"next"}, "after"},
	} {
		if err := os.WriteFile(filepath.Join(dir, step.file), step.data, secret); err != nil {
			t.Fatal(err)
		}
		store.readAt = store.readAt.Add(-RereadAfter)
		for name, client := range clients {
			_, called, err := handshake(client, config)
			if accepted := err == nil; accepted != slices.Contains(step.accepted, name) || accepted && called.Name != step.as {
				t.Errorf("step %d: a client of the %s authority reached %v: %v", i, name, called, err)
			}
		}
	}
}

func TestAnAuthorityIsNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	must(NewAuthority(dir))
	if _, err := NewAuthority(dir); !errors.Is(err, fs.ErrExist) {
		t.Fatal(err)
	}
}

// Every kind of call is tried, so a new one fails here until somebody has decided who may make it.
func TestWhoMayDoWhat(t *testing.T) {
	callers := []Caller{{}, {Role: Reader, Name: "n1"}, {Role: Node, Name: "n1"}, {Role: Node, Name: "n2"}, {Role: Operator, Name: "n1"}, {Role: Server, Name: "n1"}}
	allowed := map[string][]Caller{
		"get_lease check get_meta list_meta list_leases list_nodes status history find_leases failovers":                                                                                             callers[1:],
		"register deregister heartbeat stand bid acquire accept renew release release_many leave put delete quorum follows sponsor retract":                                                          callers[2:3],
		"move revoke drain rebalance reshape cancel transfer upgrade set_spares confirm keyspace accept_loss ban bans pause resume forget retire policy accept_shard_loss rebuilt old_nodes_stopped": callers[4:],
	}
	want := map[string][]Caller{}
	for kinds, callers := range allowed {
		for kind := range strings.FieldsSeq(kinds) {
			want[kind] = callers
		}
	}
	kinds := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range kinds.Len() {
		call := new(pb.Call)
		request := call.ProtoReflect().Mutable(kinds.Get(i)).Message()
		if node := request.Descriptor().Fields().ByName("node"); node != nil {
			request.Set(node, protoreflect.ValueOfString("n1"))
		}
		got := slices.DeleteFunc(slices.Clone(callers), func(c Caller) bool { return c.May(call) != nil })
		if kind := string(kinds.Get(i).Name()); !slices.Equal(got, want[kind]) {
			t.Errorf("%s is allowed to %v, want %v", kind, got, want[kind])
		}
	}
}

// BenchmarkHandshake counts both ends, and the sockets.
func BenchmarkHandshake(b *testing.B) {
	a := must(NewAuthority(b.TempDir()))
	client, server := storeOf(b, a, Node, "n").ClientConfig(), storeOf(b, a, Server, "s").ServerConfig()
	for b.Loop() {
		if _, _, err := handshake(client, server); err != nil {
			b.Fatal(err)
		}
	}
}
