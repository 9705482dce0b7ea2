package client_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/server/budget"
	"tenure/internal/server/watch/watchtest"
	"tenure/verify/bubble"
)

// A longWire has any width, and delays what comes back by a time that may change.
type longWire struct {
	net.Conn
	arrived net.Conn
}

func (w longWire) Read(b []byte) (int, error) { return w.arrived.Read(b) }
func (w longWire) Close() error               { w.arrived.Close(); return w.Conn.Close() }

func lengthen(conn net.Conn, delay func() time.Duration) net.Conn {
	arrived, end := net.Pipe()
	underWay := make(chan func(), 1<<12)
	go func() {
		defer close(underWay)
		for {
			packet := make([]byte, 4096)
			n, err := conn.Read(packet)
			if err != nil {
				return
			}
			due := time.Now().Add(delay())
			underWay <- func() { time.Sleep(time.Until(due)); end.Write(packet[:n]) }
		}
	}()
	go func() {
		defer end.Close()
		for deliver := range underWay {
			deliver()
		}
	}()
	return longWire{conn, arrived}
}

func TestARoutersAgeIncludesADelayThat(t *testing.T) {
	for name, delay := range map[string]func(time.Duration) time.Duration{
		"was there from the start": func(time.Duration) time.Duration { return 700 * time.Millisecond },
		"grows as slowly as drift": func(passed time.Duration) time.Duration { return passed / 100 },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) })
				c, began := watchtest.NewCluster(t), time.Now()
				router, err := dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := c.Dial(ctx, address)
					return lengthen(conn, func() time.Duration { return delay(time.Since(began)) }), err
				}, "s1:1").Router(patient(t), "")
				check(t, err)
				defer router.Close()
				for range 3000 {
					time.Sleep(100 * time.Millisecond)
					if least := delay(time.Since(began)) * 9 / 10; router.Age() < least {
						t.Fatalf("news takes over %v, and the age is %v", least, router.Age())
					}
				}
			})
		})
	}
}

// The crowded servers have no turn for a list for ten minutes, and only the first of them answers at the start.
func TestARouterLeavesASlowListOnlyForAFasterOne(t *testing.T) {
	for crowded, limit := range map[int]time.Duration{1: 20 * time.Second, 2: time.Minute, 3: time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			c, began := watchtest.NewCluster(t), time.Now()
			c.Grant("a", watchtest.Shards("in/", 20)...)
			busy, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			for _, s := range c.Servers[:crowded] {
				go s.Hub().Budget.Work(busy, nil, budget.Bulk, func() { <-busy.Done() })
			}
			time.Sleep(time.Second)
			router, err := dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
				if address != "s1:1" && time.Since(began) < 3*time.Second {
					return nil, net.ErrClosed
				}
				return c.Dial(ctx, address)
			}, "s1:1").Router(t.Context(), "in/")
			check(t, err)
			defer router.Close()
			if took, lists := time.Since(began), total(c, (*watchtest.Server).Lists); took > limit || lists > 12 {
				t.Errorf("with %d servers crowded it took %v, and asked for %d lists", crowded, took, lists)
			}
			wantNewsWithin(t, time.Second, c, []*client.Router{router})
		})
	}
}

// A thinWire carries 64 KiB a second.
type thinWire struct{ net.Conn }

func (w thinWire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b[:min(len(b), 4096)])
	time.Sleep(time.Duration(n) * time.Second >> 16)
	return n, err
}

func dialThinly(t *testing.T, c *watchtest.Cluster) *client.Conn {
	return dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.Dial(ctx, address)
		return thinWire{conn}, err
	}, "s1:1")
}

// randomShards returns names that do not compress.
func randomShards(count int) (shards []string) {
	names := rand.New(rand.NewPCG(1, 1))
	for range count {
		shards = append(shards, fmt.Sprintf("in/%x%x%x", names.Uint64(), names.Uint64(), names.Uint64()))
	}
	return shards
}

func TestARouterFillsThoughEachPageIsSecondsOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := watchtest.NewCluster(t)
		c.Grant("a", randomShards(10_000)...)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		router, err := dialThinly(t, c).Router(ctx, "in/")
		check(t, err)
		defer router.Close()
		wantExact(t, c, router)
	})
}

func TestARouterCatchesUpThoughEachPageOfNewsIsSecondsOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := watchtest.NewCluster(t)
		router, err := dialThinly(t, c).Router(patient(t), "in/")
		check(t, err)
		defer router.Close()
		c.Grant("a", randomShards(40_000)...) // Sixteen seconds of the wire.
		wantNewsWithin(t, 40*time.Second, c, []*client.Router{router})
	})
}

func TestAWatchGoesOnThoughEachPageIsSecondsOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := watchtest.NewCluster(t)
		last := c.Grant(strings.Repeat("a", 200), randomShards(2000)...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := dialThinly(t, c).Watch(ctx, "in/", 1, func(m *pb.WatchResponse) error {
			if m.Revision >= last {
				return io.EOF
			}
			return nil
		})
		if err != io.EOF {
			t.Fatal(err)
		}
	})
}

// A stallingWire is a thinWire that is dark for the last three seconds of every five.
type stallingWire struct{ thinWire }

func (w stallingWire) Read(b []byte) (int, error) {
	n, err := w.thinWire.Read(b)
	if into := time.Duration(time.Now().UnixNano()) % (5 * time.Second); into > 2*time.Second {
		time.Sleep(5*time.Second - into)
	}
	return n, err
}

func TestAListEndsOnALinkThatStalls(t *testing.T) {
	for name, list := range map[string]func(context.Context, *client.Conn) error{
		"follow": func(ctx context.Context, conn *client.Conn) error {
			return conn.Follow(ctx, "in/", func(u *client.Update) error { return endAt(1, u.Revision) })
		},
		"watch": func(ctx context.Context, conn *client.Conn) error {
			return conn.Watch(ctx, "in/", 0, func(m *pb.WatchResponse) error { return endAt(1, m.Revision) })
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Minute) })
			c := watchtest.NewCluster(t)
			c.Grant("a", randomShards(map[string]int{"follow": 10_000, "watch": 3000}[name])...) // Some four seconds of the wire.
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if err := list(ctx, dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := c.Dial(ctx, address)
				return stallingWire{thinWire{conn}}, err
			}, "s1:1")); err != io.EOF {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func endAt(last, revision uint64) error {
	if revision >= last {
		return io.EOF
	}
	return nil
}

func TestAWatchLeavesASlowServerThatNoLongerLeads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c := watchtest.NewCluster(t)
		last := c.Grant(strings.Repeat("a", 200), randomShards(10_000)...)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		time.AfterFunc(time.Second, func() { c.Reshape(c.Servers[1], c.Servers[0], c.Servers[2]) })
		err := dialThrough(t, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Dial(ctx, address)
			if address == "s1:1" {
				conn = thinWire{conn}
			}
			return conn, err
		}, "s1:1").Watch(ctx, "in/", 1, func(m *pb.WatchResponse) error { return endAt(last, m.Revision) })
		if err != io.EOF {
			t.Fatal(err)
		}
	})
}
