package client_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/server/watch/watchtest"
	"tenure/verify/bubble"
)

func dialHubs(t *testing.T, c *watchtest.Cluster) *client.Conn {
	return dialThrough(t, c.Dial, "s1:1", "s2:1", "s3:1")
}

func dialThrough(t *testing.T, dialer func(context.Context, string) (net.Conn, error), servers ...string) *client.Conn {
	conn, err := client.Dial(client.Cluster{Servers: servers, Dialer: dialer, Log: quiet})
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// withRouters runs a test in a bubble, once so many routers have settled at the servers that they like best.
func withRouters(t *testing.T, count int, test func(*testing.T, *watchtest.Cluster, []*client.Router)) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		c.Grant("first", watchtest.Shards("in/", 20)...)
		var routers []*client.Router
		for range count {
			router, err := dialHubs(t, c).Router(patient(t), "in/")
			check(t, err)
			t.Cleanup(router.Close)
			routers = append(routers, router)
		}
		time.Sleep(31 * time.Second)
		test(t, c, routers)
	})
}

// wantExact holds each router's table to the log, and returns the least of their revisions.
func wantExact(t *testing.T, c *watchtest.Cluster, routers ...*client.Router) uint64 {
	t.Helper()
	var revisions []uint64
	for _, router := range routers {
		got, revision := router.Routes()
		want := map[string]client.Route{}
		for _, change := range c.Changes() {
			if change.Revision <= revision && strings.HasPrefix(change.Shard, "in/") {
				want[change.Shard] = client.Route{Node: change.Holder, Address: change.Address, Token: change.Token}
			}
		}
		maps.DeleteFunc(want, func(_ string, r client.Route) bool { return r.Token == 0 })
		if !maps.Equal(got, want) || router.Err() != nil {
			t.Fatalf("at revision %d a router has %v and the error %v, and the log has %v", revision, got, router.Err(), want)
		}
		revisions = append(revisions, revision)
	}
	return slices.Min(revisions)
}

// wantNewsWithin makes a change, of which every router must hear.
func wantNewsWithin(t *testing.T, limit time.Duration, c *watchtest.Cluster, routers []*client.Router) {
	t.Helper()
	revision := c.Grant("next", "in/1")
	time.Sleep(limit)
	if least := wantExact(t, c, routers...); least < revision {
		t.Fatalf("after %v a router is at revision %d of %d", limit, least, revision)
	}
}

func total(c *watchtest.Cluster, of func(*watchtest.Server) int) (sum int) {
	for _, s := range c.Servers {
		sum += of(s)
	}
	return sum
}

// wantNoListing returns a check that nobody has asked for a list since.
func wantNoListing(t *testing.T, c *watchtest.Cluster) func() {
	before := total(c, (*watchtest.Server).Lists)
	return func() {
		if more := total(c, (*watchtest.Server).Lists) - before; more > 0 {
			t.Errorf("routers asked for %d more lists", more)
		}
	}
}

func TestRoutersSpreadOverTheFollowersAndAskThemNothing(t *testing.T) {
	withRouters(t, 50, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		defer wantNoListing(t, c)()
		asked := total(c, (*watchtest.Server).Describes)
		for i := range 2 {
			leader, followers := c.Servers[i], slices.Delete(slices.Clone(c.Servers), i, i+1)
			c.Reshape(leader, followers[0], followers[1])
			for range 31 {
				wantNewsWithin(t, 10*time.Millisecond, c, routers)
				time.Sleep(time.Second)
			}
			if at := []int{leader.Hub().Watchers(), followers[0].Hub().Watchers(), followers[1].Hub().Watchers()}; at[0] > 0 || at[1] == 0 || at[2] == 0 {
				t.Errorf("the leader and its followers have %v", at)
			}
		}
		if more := total(c, (*watchtest.Server).Describes) - asked; more > 0 {
			t.Errorf("they asked for %d descriptions", more)
		}
	})
}

// If a zone was lost with the last leader, the storm comes a ttl later.
func TestRoutersLeaveANewLeaderWithinTwoSeconds(t *testing.T) {
	withRouters(t, 50, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		defer wantNoListing(t, c)()
		time.Sleep(time.Minute)
		next := c.Servers[1]
		had := next.Hub().Watchers()
		c.Reshape(next, c.Servers[0], c.Servers[2])
		time.Sleep(2 * time.Second)
		if has := next.Hub().Watchers(); had == 0 || has > 0 {
			t.Errorf("it had %d as a follower, and still has %d", had, has)
		}
	})
}

// They would otherwise all need a handshake at the moment at which their news stops.
func TestRoutersLeaveServersThatAreBeingRemovedWhileThoseStillServe(t *testing.T) {
	withRouters(t, 50, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		defer wantNoListing(t, c)()
		founders := c.Servers
		c.BeginSwap(c.AddServer(), c.AddServer(), c.AddServer())
		time.Sleep(2 * time.Second)
		for _, s := range founders {
			s.Suffer(watchtest.Dark)
		}
		wantNewsWithin(t, 10*time.Millisecond, c, routers)
	})
}

func TestARouterWhoseServerFailsGoesOnAtAnother(t *testing.T) {
	for ailment, limit := range map[watchtest.Ailment]time.Duration{watchtest.Dark: 750 * time.Millisecond, watchtest.CutOff: time.Second, watchtest.Lagging: time.Second} {
		withRouters(t, 10, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
			defer wantNoListing(t, c)()
			for _, s := range c.Servers[1:] {
				s.Suffer(ailment)
				wantNewsWithin(t, limit, c, routers)
				s.Restart()
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestRoutersListNothingThroughRestartsAndASwap(t *testing.T) {
	withRouters(t, 10, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		defer wantNoListing(t, c)()
		founders := c.Servers
		for _, s := range founders {
			c.Grant("missed", "in/2") // The restarted server will not have this change.
			s.Restart()
			wantNewsWithin(t, 500*time.Millisecond, c, routers)
			time.Sleep(2 * time.Second)
		}
		c.Reshape(c.AddServer(), c.AddServer(), c.AddServer())
		time.Sleep(time.Second)
		for _, s := range founders {
			s.Suffer(watchtest.Dark)
		}
		wantNewsWithin(t, time.Second, c, routers)
	})
}

func TestARouterAgesWhileNobodyVouchesAndListsAgainIfNobodyHasItsChanges(t *testing.T) {
	withRouters(t, 3, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		for _, s := range c.Servers {
			s.Suffer(watchtest.CutOff)
		}
		c.Grant("", "in/2")
		time.Sleep(10 * time.Second)
		if _, held := routers[0].Lookup("in/2"); !held || routers[0].Age() < 9500*time.Millisecond {
			t.Errorf("it has dropped its table, or has an age of only %v", routers[0].Age())
		}
		for _, s := range c.Servers {
			s.Restart()
		}
		wantNewsWithin(t, 3*time.Second, c, routers)
		// A server asks the leader every 110 ms, and passes on the last answer every 250 ms. Where a router is in that cycle is chance.
		for _, router := range routers {
			var ages []time.Duration
			for range 1000 {
				ages = append(ages, router.Age())
				time.Sleep(time.Millisecond)
			}
			if slices.Min(ages) > 115*time.Millisecond || slices.Max(ages) > 365*time.Millisecond {
				t.Errorf("its age goes from %v to %v", slices.Min(ages), slices.Max(ages))
			}
		}
	})
}

func TestRoutersAreExactAndNeverGoBackWhateverTheServersSuffer(t *testing.T) {
	for seed := range uint64(10) {
		withRouters(t, 4, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
			dice, reached := rand.New(rand.NewPCG(seed, 0)), make([]uint64, len(routers))
			for range 600 {
				switch s, draw := c.Servers[dice.IntN(3)], dice.IntN(40); {
				case draw == 0:
					s.Restart()
				case draw < 4:
					s.Suffer(watchtest.Ailment(draw))
				case draw < 8:
					s.Suffer(watchtest.Well)
				default:
					c.Grant([]string{"", "a", "b"}[dice.IntN(3)], fmt.Sprint("in/", dice.IntN(8)), "out")
				}
				time.Sleep(time.Duration(dice.ExpFloat64() * float64(80*time.Millisecond)))
				for i, router := range routers {
					before := reached[i]
					if reached[i] = wantExact(t, c, router); reached[i] < before {
						t.Fatalf("seed %d: a router went back from revision %d to %d", seed, before, reached[i])
					}
				}
			}
			for _, s := range c.Servers {
				s.Suffer(watchtest.Well)
			}
			wantNewsWithin(t, 10*time.Second, c, routers)
		})
	}
}

func TestFollowEndsWithItsCallersErrorOrItsConn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn := dialHubs(t, watchtest.NewCluster(t))
		wantError(t, conn.Follow(patient(t), "", func(*client.Update) error { return context.Canceled }), context.Canceled)
		wantError(t, conn.Follow(patient(t), "", func(*client.Update) error { return conn.Close() }), client.ErrClosed)
	})
}

// A slowWire delays all that it reads.
type slowWire struct{ net.Conn }

func (w slowWire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	time.Sleep(200 * time.Millisecond)
	return n, err
}

// It moves from the leader, which is near, to a follower whose first message has been overtaken on its way.
func TestFollowNeverGoesBackWhenItChangesServers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		conn, err := client.Dial(client.Cluster{Servers: []string{"s1:1"}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Dial(ctx, address)
			if address != "s1:1" {
				conn = slowWire{conn}
			}
			return conn, err
		}})
		check(t, err)
		defer conn.Close()
		var reached uint64
		go conn.Follow(t.Context(), "", func(u *client.Update) error {
			if u.Revision < reached {
				t.Errorf("it went back from revision %d to %d", reached, u.Revision)
			}
			reached = u.Revision
			return nil
		})
		for range 1000 {
			c.Grant("a", "s")
			time.Sleep(20 * time.Millisecond)
		}
		if c.Servers[0].Hub().Watchers() > 0 {
			t.Error("it is still at the leader")
		}
	})
}

// A list that was asked for long ago may be older than what another server has given since.
func TestANewListIsNotWholeUntilItIsAsNewAsTheOldMap(t *testing.T) {
	t.Parallel()
	sending := func(revisions ...uint64) func(*pb.WatchRequest, pb.LeaseService_WatchServer) error {
		return func(_ *pb.WatchRequest, stream pb.LeaseService_WatchServer) error {
			for _, revision := range revisions {
				stream.Send(&pb.WatchResponse{Revision: revision})
			}
			return client.ErrRevisionGone
		}
	}
	leader := &scriptedLeader{}
	leader.watches = append(leader.watches, sending(20), sending(10, 15, 30))
	var given []uint64
	wantError(t, leader.dial(t).Follow(patient(t), "", func(u *client.Update) error {
		if given = append(given, u.Revision); u.Revision == 30 {
			return context.Canceled
		}
		return nil
	}), context.Canceled)
	if !slices.Equal(given, []uint64{20, 0, 0, 30}) {
		t.Errorf("it gave the revisions %v", given)
	}
}

func TestARouterThatIsAheadOfItsClusterListsAgain(t *testing.T) {
	withRouters(t, 3, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		kept := c.Grant("kept", "in/2")
		c.Grant("lost", watchtest.Shards("in/", 30)...)
		time.Sleep(time.Second)
		c.PutBack(kept)
		time.Sleep(5 * time.Second)
		wantNewsWithin(t, time.Second, c, routers)
	})
}

// One that resumed only after the fork had passed its revision has a wrong map, and nothing tells it from the others.
func TestEveryRouterListsAgainWhenALossIsAccepted(t *testing.T) {
	withRouters(t, 3, func(t *testing.T, c *watchtest.Cluster, routers []*client.Router) {
		before := total(c, (*watchtest.Server).Lists)
		c.AcceptLoss()
		time.Sleep(5 * time.Second)
		wantNewsWithin(t, time.Second, c, routers)
		if lists := total(c, (*watchtest.Server).Lists) - before; lists != len(routers) {
			t.Errorf("%d routers have asked for %d lists", len(routers), lists)
		}
	})
}
