package lookup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tenure/verify/bubble"
)

const patience = 50 * time.Millisecond

// A reply is what the name servers say of every name, and how long they take. With no addresses, it is a failure.
type reply struct {
	after time.Duration
	ips   string
}

var (
	dead      = reply{after: 20 * time.Second}
	withdrawn = reply{}
)

// A world has name servers, and a network in which 10.0.0.* answer and all else is silent.
type world struct {
	*Resolver
	reply   atomic.Pointer[reply]
	queries atomic.Int64
}

func inWorld(t *testing.T, first reply, story func(t *testing.T, w *world)) {
	bubble.Test(t, func(t *testing.T) {
		w := new(world)
		w.Resolver = New(w, patience)
		w.says(first)
		story(t, w)
		time.Sleep(time.Minute) // Every look-up must end by itself.
	})
}

func (w *world) says(r reply) { w.reply.Store(&r) }

func (w *world) LookupHost(_ context.Context, host string) ([]string, error) {
	w.queries.Add(1)
	r := w.reply.Load()
	time.Sleep(r.after)
	if r.ips == "" {
		return nil, &net.DNSError{Err: "no answer", Name: host}
	}
	return strings.Fields(r.ips), nil
}

func (w *world) LookupSRV(context.Context, string, string, string) (string, []*net.SRV, error) {
	return "", nil, errors.ErrUnsupported
}

type connTo struct {
	net.Conn
	address string
}

func (connTo) Close() error { return nil }

// try dials with a node's deadline.
func (w *world) try() (address string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 1200*time.Millisecond)
	defer cancel()
	conn, err := w.dial(ctx, "s1.test:1", func(ctx context.Context, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "10.0.0.") {
			return connTo{address: address}, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if err != nil {
		return "", err
	}
	return conn.(connTo).address, nil
}

func (w *world) reaches(t *testing.T, want string, within time.Duration) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		got, err := w.try()
		if took := time.Since(began); took > within {
			t.Errorf("after %v, reached %q with error %v; want %s within %v", took, got, err, want, within)
			return
		}
		if got == want {
			return
		}
	}
}

func TestALookUpOutlivesItsDial(t *testing.T) {
	inWorld(t, reply{5 * time.Second, "10.0.0.1"}, func(t *testing.T, w *world) {
		if _, err := w.try(); !errors.Is(err, ErrPending) {
			t.Errorf("the first dial failed with %v", err)
		}
		w.reaches(t, "10.0.0.1:1", 3800*time.Millisecond)
		w.reaches(t, "10.0.0.1:1", patience)
		w.reaches(t, "10.0.0.1:1", 0) // That look-up is known to be late.
	})
}

func TestTheLastAnswerOutlastsTheNameServers(t *testing.T) {
	for _, trouble := range []reply{dead, withdrawn} {
		inWorld(t, reply{ips: "10.0.0.1"}, func(t *testing.T, w *world) {
			w.Prepare("s1.test:1")
			synctest.Wait()
			w.says(trouble)
			for range 3 {
				time.Sleep(time.Hour)
				w.reaches(t, "10.0.0.1:1", patience)
				if ips, err := w.Host(t.Context(), "s1.test"); len(ips) != 1 || err == nil {
					t.Errorf("an old answer came as %v, %v", ips, err)
				}
			}
		})
	}
}

func TestANameThatMovesIsFollowedAsSoonAsTheNameServersSay(t *testing.T) {
	for _, after := range []time.Duration{0, 400 * time.Millisecond, 5 * time.Second} {
		for _, old := range []string{"10.0.0.1", "10.9.9.9"} {
			inWorld(t, reply{ips: old}, func(t *testing.T, w *world) {
				w.Prepare("s1.test:1")
				synctest.Wait()
				w.says(reply{after, "10.0.0.2"})
				w.reaches(t, "10.0.0.2:1", after+patience+time.Millisecond)
			})
		}
	}
}

func TestNameServersThatReturnAreSoonHeardAndNeverFlooded(t *testing.T) {
	inWorld(t, dead, func(t *testing.T, w *world) {
		for range 1000 {
			go w.try()
		}
		time.Sleep(3 * time.Second)
		if n := w.queries.Load(); n > 7 {
			t.Errorf("%d queries", n)
		}
		w.says(reply{ips: "10.0.0.1"})
		w.reaches(t, "10.0.0.1:1", 3*time.Second)
	})
}

func TestASlowFailureIsToldToALaterDial(t *testing.T) {
	inWorld(t, reply{after: 5 * time.Second}, func(t *testing.T, w *world) {
		w.Prepare("s1.test:1")
		time.Sleep(6 * time.Second)
		if _, err := w.try(); err == nil || !strings.Contains(err.Error(), "lookup s1.test: no answer") {
			t.Errorf("the dial failed with %v", err)
		}
	})
}

func TestSilentAddressesDoNotUseUpADial(t *testing.T) {
	inWorld(t, reply{ips: "fd00::1 fd00::2 10.9.9.1 10.9.9.2 10.9.9.3 10.9.9.4 10.0.0.1"}, func(t *testing.T, w *world) {
		w.reaches(t, "10.0.0.1:1", tryAllWithin)
	})
}

func TestAnotherProcessStartsFromWhatWasSaved(t *testing.T) {
	inWorld(t, reply{ips: "10.0.0.1"}, func(t *testing.T, w *world) {
		path := filepath.Join(t.TempDir(), "addresses.json")
		if err := os.WriteFile(path, []byte(`{"s1.te`), 0o644); err != nil {
			t.Fatal(err)
		}
		w.Load(path)
		stop := w.Save(path, slog.Default())
		w.reaches(t, "10.0.0.1:1", 0)
		synctest.Wait()
		stop()

		w.Resolver = New(w, patience)
		w.says(dead)
		w.Load(path)
		w.reaches(t, "10.0.0.1:1", patience)
	})
}

func TestMemoryIsBounded(t *testing.T) {
	inWorld(t, reply{ips: "10.0.0.1"}, func(t *testing.T, w *world) {
		for i := range maxNames + 1 {
			w.Prepare(fmt.Sprintf("s%d.test:1", i))
			time.Sleep(time.Second)
		}
		if known := w.hosts.answers(); len(known) != maxNames || known["s0.test"] != nil {
			t.Errorf("%d names are known, and the oldest is at %v", len(known), known["s0.test"])
		}
	})
}

func TestASaveThatFailedIsTriedAgain(t *testing.T) {
	inWorld(t, reply{ips: "10.0.0.1"}, func(t *testing.T, w *world) {
		path := filepath.Join(t.TempDir(), "missing", "addresses.json")
		defer w.Save(path, slog.New(slog.DiscardHandler))()
		for range 2 {
			w.reaches(t, "10.0.0.1:1", 0)
			synctest.Wait()
			if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	})
}

// A resolvConf is a Machine with these name servers.
type resolvConf struct {
	Machine
	servers []reply
}

func (c *resolvConf) LookupHost(ctx context.Context, host string) ([]string, error) {
	return inTurn(ctx, &c.Machine, host, func(ctx context.Context, skip int) ([]string, error) {
		var server world
		server.says(c.servers[skip])
		return server.LookupHost(ctx, host)
	})
}

func TestASlowNameServerOverrulesALaterOneThatDiffers(t *testing.T) {
	public := reply{ips: "192.0.2.7"}
	for _, slow := range []time.Duration{250 * time.Millisecond, 3 * time.Second} {
		inWorld(t, dead, func(t *testing.T, w *world) {
			w.Resolver = New(&resolvConf{servers: []reply{{slow, "10.0.0.1"}, public, public}}, patience)
			w.reaches(t, "10.0.0.1:1", 2*slow+1300*time.Millisecond)
			for range 3 {
				time.Sleep(time.Minute)
				w.reaches(t, "10.0.0.1:1", patience)
			}
			starting := New(&resolvConf{servers: []reply{{slow, "127.0.0.1"}, public, public}}, patience)
			if own, err := starting.Own("s1.test:1"); own.String() != "127.0.0.1:1" {
				t.Errorf("a server would listen on %v (error: %v)", own, err)
			}
		})
	}
}

func TestALaterNameServerCanAnswerButNotDeny(t *testing.T) {
	for _, c := range []struct {
		servers []reply
		want    reply
	}{
		{[]reply{{ips: "first"}, {ips: "second"}, dead}, reply{0, "first"}},
		{[]reply{dead, {ips: "second"}, dead}, reply{askAgainAfter, "second"}},
		{[]reply{dead, dead, {ips: "third"}}, reply{2 * askAgainAfter, "third"}},
		{[]reply{{time.Second, "first"}, withdrawn, withdrawn}, reply{time.Second, "first"}},
	} {
		inWorld(t, dead, func(t *testing.T, _ *world) {
			began := time.Now()
			ips, err := (&resolvConf{servers: c.servers}).LookupHost(t.Context(), "s1.test")
			if got := (reply{time.Since(began), strings.Join(ips, " ")}); got != c.want || err != nil {
				t.Errorf("%v gave %v, %v", c.servers, got, err)
			}
		})
	}
}

func TestADialIsBoundOnlyToAnAddressThatCanReachItsDestination(t *testing.T) {
	for _, c := range []struct{ own, to, from string }{
		{"10.0.0.1", "10.0.0.2:1", "10.0.0.1:0"},
		{"fd00::1", "[fd00::2]:1", "[fd00::1]:0"},
		{"127.0.0.2", "127.0.0.3:1", "127.0.0.2:0"},
		{"10.0.0.1", "[fd00::2]:1", "<nil>"},
		{"fd00::1", "10.0.0.2:1", "<nil>"},
		{"127.0.0.1", "10.0.0.2:1", "<nil>"},
		{"::", "[fd00::2]:1", "<nil>"},
	} {
		if from := fmt.Sprint(source(&net.TCPAddr{IP: net.ParseIP(c.own), Port: 7401}, c.to)); from != c.from {
			t.Errorf("a server at %s dials %s from %s", c.own, c.to, from)
		}
	}
}
