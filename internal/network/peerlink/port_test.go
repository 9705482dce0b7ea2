package peerlink

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tenure/internal/network/certs"
)

const patience = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// lines is a log, or what a node has heard.
type lines chan string

func (l lines) Write(b []byte) (int, error) {
	select {
	case l <- string(b):
	default:
	}
	return len(b), nil
}

func (l lines) await(t *testing.T, want string) {
	t.Helper()
	for deadline := time.After(patience); ; {
		select {
		case line := <-l:
			if strings.Contains(line, want) {
				return
			}
		case <-deadline:
			t.Fatalf("%q did not come", want)
		}
	}
}

// A node promises whatever it is asked, but for "no".
type node struct {
	*Port
	Peer
	log, asks, promises lines
	dials               atomic.Int32
}

func (n *node) Asked(by string, ask []byte) []byte {
	if n.asks <- by + " asks " + string(ask); string(ask) == "no" {
		return nil
	}
	return []byte("yes to " + string(ask))
}

func (n *node) Promised(by string, promise []byte) { n.promises <- by + " says " + string(promise) }

func start(t *testing.T, name, address string, store *certs.Store, waits time.Duration) *node {
	listener := must(net.Listen("tcp", address))
	n := &node{Peer: Peer{name, listener.Addr().String()}, log: make(lines, 100), asks: make(lines, 100), promises: make(lines, 100)}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		n.dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	n.Port = New(listener, Options{Certs: store, Dial: dial, Patience: waits, Log: slog.New(slog.NewTextHandler(n.log, nil))})
	n.Serve(n)
	t.Cleanup(n.Close)
	return n
}

func authority(t *testing.T) (issue func(role certs.Role, name string, prefixes ...string) *certs.Store) {
	a := must(certs.NewAuthority(filepath.Join(t.TempDir(), "authority")))
	return func(role certs.Role, name string, prefixes ...string) *certs.Store {
		dir := filepath.Join(t.TempDir(), name)
		if err := a.Issue(dir, certs.Request{Role: role, Name: name, Prefixes: prefixes}); err != nil {
			t.Fatal(err)
		}
		return must(certs.Load(dir))
	}
}

func TestAsksShareOneConnectionAndNameTheirSenders(t *testing.T) {
	issue := authority(t)
	holder := start(t, "a", "127.0.0.1:0", issue(certs.Node, "a", "shop/"), patience)
	sponsor := start(t, "b", "127.0.0.1:0", issue(certs.Node, "b", "shop/eu/", "mail/"), patience)
	holder.Keep([]Peer{sponsor.Peer})
	holder.Ask(sponsor.Peer, []byte("no"))
	sponsor.asks.await(t, "a asks no")
	holder.Keep([]Peer{sponsor.Peer, sponsor.Peer})
	holder.Ask(sponsor.Peer, []byte("1"))
	if got := <-holder.promises; got != "b says yes to 1" || holder.dials.Load() != 1 {
		t.Errorf("after %d dials, the first promise is %q", holder.dials.Load(), got)
	}
}

func TestAnAskReachesASponsorThatHasRestarted(t *testing.T) {
	holder := start(t, "a", "127.0.0.1:0", nil, patience)
	sponsor := start(t, "b", "127.0.0.7:0", nil, patience) // Nothing dials from that address, and so takes its port meanwhile.
	holder.Keep([]Peer{sponsor.Peer})
	holder.Ask(sponsor.Peer, []byte("1"))
	holder.promises.await(t, "yes to 1")
	sponsor.Close()
	start(t, "b", sponsor.Address, nil, patience)
	holder.Ask(sponsor.Peer, []byte("2"))
	holder.promises.await(t, "yes to 2")
}

func TestOnlyTheNamedNodeMayPromiseAndOnlyNodesMayAsk(t *testing.T) {
	issue, stranger := authority(t), authority(t)
	a, b := issue(certs.Node, "a", "shop/"), issue(certs.Node, "b")
	for why, c := range map[string]struct {
		holder, sponsor *certs.Store
		bySponsor       bool
	}{
		"not of node b":                  {a, issue(certs.Node, "c"), false},
		"server b, not of a node":        {a, issue(certs.Server, "b"), false},
		"for none of this node's shards": {a, issue(certs.Node, "b", "mail/"), false},
		"unknown authority":              {a, stranger(certs.Node, "b"), false},
		"reader a, not of a node":        {issue(certs.Reader, "a"), b, true},
		"does not look like a TLS":       {nil, b, true},
	} {
		t.Run(why, func(t *testing.T) {
			t.Parallel()
			holder := start(t, "a", "127.0.0.1:0", c.holder, patience)
			sponsor := start(t, "b", "127.0.0.1:0", c.sponsor, patience)
			l := &link{port: holder.Port, peer: sponsor.Peer}
			l.newest.Store(new([]byte("1")))
			if err := l.converse(t.Context()); c.bySponsor {
				sponsor.log.await(t, why)
			} else if !strings.Contains(err.Error(), why) {
				t.Errorf("the holder says %v", err)
			}
			if len(sponsor.asks)+len(holder.promises) > 0 {
				t.Error("an ask got through")
			}
		})
	}
}

func TestASponsorThatIsSilentIsReportedBeforeAnyAsk(t *testing.T) {
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	holder := start(t, "a", "127.0.0.1:0", nil, 50*time.Millisecond)
	holder.Keep([]Peer{{"b", silent.Addr().String()}})
	holder.log.await(t, "sponsor=b address="+silent.Addr().String())
}
