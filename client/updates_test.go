package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/server/budget"
	"tenure/internal/server/watch/watchtest"
	"tenure/verify/bubble"
)

// churn grants a shard twenty times a second for a minute. After each grant it calls look with the revision of three seconds before.
func churn(c *watchtest.Cluster, look func(old uint64)) {
	const step = 50 * time.Millisecond
	revisions := make([]uint64, 3*time.Second/step)
	for i := range time.Minute / step {
		revisions = append(revisions, c.Grant("a", "in/1"))
		time.Sleep(step)
		look(revisions[i])
	}
}

// Such a caller might reload a proxy for each update.
func TestASlowCallerOfFollowSkipsAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		var token atomic.Uint64
		go dialHubs(t, c).Follow(t.Context(), "", func(u *client.Update) error {
			time.Sleep(time.Second)
			return u.Each(func(_ string, route client.Route) { token.Store(route.Token) })
		})
		churn(c, func(old uint64) {
			if token.Load() < old {
				t.Fatalf("it has the token %d, and %d was granted three seconds ago", token.Load(), old)
			}
		})
	})
}

// A narrowWire carries 500 bytes a second.
type narrowWire struct{ net.Conn }

func (w narrowWire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b[:min(len(b), 20)])
	time.Sleep(time.Duration(n) * 2 * time.Millisecond)
	return n, err
}

func TestNewsThatWasLongOnItsWayIsNotTakenToBeCurrent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		narrow := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Dial(ctx, address)
			return narrowWire{conn}, err
		}
		router, err := dialThrough(t, narrow, "s1:1").Router(patient(t), "")
		check(t, err)
		defer router.Close()
		var last atomic.Pointer[client.Update]
		go dialThrough(t, narrow, "s1:1").Follow(t.Context(), "", func(u *client.Update) error {
			last.Store(u)
			return nil
		})
		time.Sleep(time.Minute)
		if router.Age() > time.Second || !last.Load().Current {
			t.Fatalf("while the wire keeps up the age is %v, and the last update is %+v", router.Age(), last.Load())
		}
		fellBehind := false
		churn(c, func(old uint64) {
			if _, revision := router.Routes(); revision < old {
				if fellBehind = true; router.Age() < 2*time.Second {
					t.Fatalf("a table that is three seconds old has an age of %v", router.Age())
				}
			}
			if u := last.Load(); u.Revision < old && u.Current {
				t.Fatal("an update that is three seconds old is called current")
			}
		})
		if !fellBehind {
			t.Error("the wire was too wide to show anything")
		}
		if time.Sleep(2 * time.Minute); router.Age() > time.Second {
			t.Errorf("it has had time to catch up, and its age stays at %v", router.Age())
		}
	})
}

// In an outage a router tries every address that it knows, and a seed may have gone to another program since.
func TestAnotherProgramAtAnOldAddressDoesNotEndARouter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, listener, other := watchtest.NewCluster(t), bufconn.Listen(1<<16), grpc.NewServer()
		go other.Serve(listener)
		defer other.Stop()
		router, err := dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
			if address == "old:1" {
				return listener.DialContext(ctx)
			}
			return c.Dial(ctx, address)
		}, "s1:1", "old:1").Router(patient(t), "in/")
		check(t, err)
		defer router.Close()
		for _, ailment := range []watchtest.Ailment{watchtest.CutOff, watchtest.Well} {
			for _, s := range c.Servers {
				s.Suffer(ailment)
			}
			time.Sleep(10 * time.Second)
		}
		wantNewsWithin(t, time.Second, c, []*client.Router{router})
	})
}

// A newcomer lacks the changes, and a crowded server may keep a list waiting for minutes.
func TestARouterThatWaitsForANewListGoesOnAskingForItsChanges(t *testing.T) {
	withRouters(t, 1, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		for _, s := range c.Servers {
			s.Suffer(watchtest.CutOff)
			go s.Hub().Budget.Work(t.Context(), t, budget.Bulk, func() { <-t.Context().Done() })
		}
		c.Grant("missed", "in/2")
		c.Servers[2].Restart()
		time.Sleep(10 * time.Second)
		c.Servers[1].Suffer(watchtest.Well)
		wantNewsWithin(t, 3*time.Second, c, routers)
	})
}

func TestARoutersAgeIncludesItsServers(t *testing.T) {
	withRouters(t, 1, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		const delay = 400 * time.Millisecond
		for _, s := range c.Servers {
			s.Delay.Store(int64(delay))
		}
		time.Sleep(2 * time.Second)
		for range 200 {
			if time.Sleep(10 * time.Millisecond); routers[0].Age() < delay {
				t.Fatalf("the leader's word is %v old, and the age is %v", delay, routers[0].Age())
			}
		}
	})
}

func TestRoutersLeaveAServerThatHearsLate(t *testing.T) {
	withRouters(t, 20, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		c.Servers[1].Delay.Store(int64(1200 * time.Millisecond))
		churn(c, func(old uint64) {
			for _, router := range routers {
				if old != 0 && router.Age() > time.Second {
					t.Fatalf("after three seconds a router's age is %v", router.Age())
				}
			}
		})
	})
}

func TestARouterListsAgainJustWhenItsReachChanges(t *testing.T) {
	withRouters(t, 1, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		c.Grant("first", "in/ours")
		for _, step := range []struct {
			fence  *string
			shards int
			lists  bool
		}{{new("in/ours"), 1, true}, {new("in/ours"), 1, false}, {nil, 21, true}} {
			time.Sleep(time.Second)
			before := total(c, (*watchtest.Server).Lists)
			c.Fence.Store(step.fence)
			for _, s := range c.Servers {
				s.Restart()
			}
			time.Sleep(10 * time.Second)
			listed := total(c, (*watchtest.Server).Lists) > before
			if routes, _ := routers[0].Routes(); len(routes) != step.shards || listed != step.lists || routers[0].Age() > time.Second {
				t.Fatalf("it has %d shards, want %d, at an age of %v; it has listed again: %t", len(routes), step.shards, routers[0].Age(), listed)
			}
		}
	})
}

func TestAWatchEndsWhenItsReachIsNarrowed(t *testing.T) {
	withRouters(t, 0, func(t *testing.T, c *watchtest.Cluster, _ []*client.Router) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := dialHubs(t, c).Watch(ctx, "in/", 0, func(*pb.WatchResponse) error {
			if c.Fence.Swap(new("in/ours")) == nil {
				c.Servers[0].Restart()
			}
			return nil
		})
		if !errors.Is(err, client.ErrRevisionGone) {
			t.Fatalf("it ended with %v", err)
		}
	})
}

// A sleeper is a server on the router's own machine. Its clock stands still while that is suspended.
type sleeper struct {
	pb.UnimplementedLeaseServiceServer
}

type sleepersClock struct {
	pb.UnimplementedClusterServiceServer
}

func (sleepersClock) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return &pb.Description{ClockUs: time.Now().UnixMicro()}, nil
}

func (sleeper) Watch(_ *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	for began := time.Now(); ; {
		d, _ := sleepersClock{}.Describe(stream.Context(), nil)
		if err := stream.Send(&pb.WatchResponse{Revision: 1, Server: d, SentAfterUs: uint64(time.Since(began).Microseconds())}); err != nil {
			return err
		}
		select {
		case <-time.After(250 * time.Millisecond):
		case <-stream.Context().Done():
			return nil
		}
	}
}

func TestARouterIsCurrentAgainAfterItsServerHasSleptWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		pb.RegisterLeaseServiceServer(server, sleeper{})
		pb.RegisterClusterServiceServer(server, sleepersClock{})
		go server.Serve(listener)
		defer server.Stop()
		dial := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		conn, err := client.Dial(client.Cluster{ID: "old", Servers: []string{"s1:1"}, Dialer: dial, Log: quiet})
		check(t, err)
		defer conn.Close()
		router, err := conn.Router(patient(t), "")
		check(t, err)
		defer router.Close()
		time.Sleep(time.Second)
		client.Suspend(t, time.Hour)
		if time.Sleep(5 * time.Second); router.Age() > time.Second {
			t.Errorf("its age stays at %v", router.Age())
		}
	})
}

func TestARouterWithASlowPulseHearsOnceASecondAndStillLeavesADeadServer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		conn, err := client.Dial(client.Cluster{Servers: []string{"s1:1", "s2:1", "s3:1"}, Dialer: c.Dial, Log: quiet, SlowPulse: true})
		check(t, err)
		defer conn.Close()
		var updates, revision atomic.Uint64
		go conn.Follow(t.Context(), "", func(u *client.Update) error {
			updates.Add(1)
			revision.Store(u.Revision)
			return nil
		})
		wantGrantWithin := func(limit time.Duration) {
			granted := c.Grant("a", "in/1")
			if time.Sleep(limit); revision.Load() < granted {
				t.Errorf("after %v it is at revision %d of %d", limit, revision.Load(), granted)
			}
		}
		time.Sleep(time.Minute)
		updates.Store(0)
		if time.Sleep(time.Minute); updates.Load() < 55 || updates.Load() > 60 {
			t.Errorf("it had %d updates in a quiet minute", updates.Load())
		}
		wantGrantWithin(10 * time.Millisecond)
		for _, s := range c.Servers {
			if s.Hub().Watchers() > 0 {
				s.Suffer(watchtest.Dark)
			}
		}
		wantGrantWithin(1500 * time.Millisecond)
	})
}

// A pausedWire belongs to a process that now and then does not run. A real socket stands in for its own, and has a byte meanwhile.
type pausedWire struct {
	net.Conn
	sockets [2]int
	pause   *atomic.Int64 // Before the next read returns.
}

func (w pausedWire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if pause := time.Duration(w.pause.Swap(0)); pause > 0 {
		_, _ = syscall.Write(w.sockets[1], []byte{1})
		time.Sleep(pause)
		_, _ = syscall.Read(w.sockets[0], []byte{0})
	}
	return n, err
}

func (w pausedWire) SyscallConn() (syscall.RawConn, error) { return rawSocket{fd: w.sockets[0]}, nil }

type rawSocket struct {
	syscall.RawConn
	fd int
}

func (s rawSocket) Control(f func(fd uintptr)) error {
	f(uintptr(s.fd))
	return nil
}

func TestARouterThatHasNotReadItsSocketDoesNotBlameItsServer(t *testing.T) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	check(t, err)
	defer syscall.Close(sockets[0])
	defer syscall.Close(sockets[1])
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		var pause, dials atomic.Int64
		router, err := dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			conn, err := c.Dial(ctx, address)
			return pausedWire{conn, sockets, &pause}, err
		}, "s1:1", "s2:1", "s3:1").Router(patient(t), "in/")
		check(t, err)
		defer router.Close()
		time.Sleep(time.Minute)
		dials.Store(0)
		pause.Store(int64(5 * time.Second))
		time.Sleep(6 * time.Second)
		wantNewsWithin(t, 10*time.Millisecond, c, []*client.Router{router})
		if dials.Load() > 0 {
			t.Errorf("it dialed %d times", dials.Load())
		}
	})
}
