//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/timing"
)

// A goReplica is a Go node whose database is only a position for each shard. Its promotion stores the token.
type goReplica struct {
	*client.Node
	mu        sync.Mutex
	positions map[string]client.Position
	leases    map[string]*client.Lease
	vacancies atomic.Int32 // How many of its readings were for one.
	down      atomic.Bool
	stuck     atomic.Bool
}

func (c *cluster) goReplica(name string, at client.Position, shards ...string) *goReplica {
	c.t.Helper()
	r := &goReplica{positions: map[string]client.Position{}, leases: map[string]*client.Lease{}}
	var candidacies []client.Candidacy
	for _, shard := range shards {
		r.positions[shard] = at
		candidacies = append(candidacies, client.Candidacy{Shard: shard})
	}
	r.Node = c.join(client.Config{Name: name, TTL: time.Minute, Progress: r.progress, OnLease: r.lead, Leading: func(shard string) bool { return r.lease(shard) != nil }})
	check(c.t, r.Stand(within(c.t, patience), candidacies...))
	return r
}

func (r *goReplica) progress(ctx context.Context, shard string) (client.Position, error) {
	if client.ForVacancy(ctx) {
		r.vacancies.Add(1)
	}
	if r.stuck.Load() {
		<-ctx.Done()
	}
	if r.down.Load() {
		return client.Position{}, errors.New("the replica is down")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.positions[shard], ctx.Err()
}

func (r *goReplica) lead(l *client.Lease) {
	r.mu.Lock()
	position := r.positions[l.Shard()]
	position.Epoch = l.Token()
	r.positions[l.Shard()], r.leases[l.Shard()] = position, l
	r.mu.Unlock()
	select {
	case <-l.Yield():
		l.Release(context.Background())
	case <-l.Context().Done():
	}
}

func (r *goReplica) reaches(shard string, position client.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.positions[shard] = position
}

// lease is nil unless the replica leads.
func (r *goReplica) lease(shard string) *client.Lease {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.leases[shard]; l != nil && l.Held() {
		return l
	}
	return nil
}

func (r *goReplica) comesToLead(t *testing.T, shard string) (l *client.Lease) {
	t.Helper()
	eventually(t, r.Name()+" to lead "+shard, func() bool { l = r.lease(shard); return l != nil })
	return l
}

// dies ends a node as a crash does whose exit watcher reports it, so that no test waits for a ttl.
func (c *cluster) dies(r *goReplica) {
	c.t.Helper()
	r.Drop()
	c.call("node/deregister", object{"node": r.Name(), "incarnation": r.Incarnation(), "release_all": true})
}

// comesToPrint runs a command until it succeeds and prints the text.
func (c *cluster) comesToPrint(text string, args ...string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%v to print %q", args, text), func() bool {
		p := c.tenure(args...)
		return p.exitCode() == 0 && strings.Contains(p.stdout.String(), text)
	})
}

// threeUnderAQuorum has a lead the shard "orders" at offset 100, with two standbys that are level with it.
func (c *cluster) threeUnderAQuorum() (a, b, d *goReplica, token uint64) {
	c.t.Helper()
	a = c.goReplica("a", client.Position{Offset: 100}, "orders")
	lease := a.comesToLead(c.t, "orders")
	level := client.Position{Epoch: lease.Token(), Offset: 100}
	b, d = c.goReplica("b", level, "orders"), c.goReplica("d", level, "orders")
	check(c.t, lease.SetQuorum(within(c.t, patience), client.Quorum{Members: []string{"a", "b", "d"}, Copies: 2}))
	return a, b, d, lease.Token()
}

func TestAShardWithTooFewMembersIsReportedWaitsAndGoesToItsForcedSuccessor(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, d, token := c.threeUnderAQuorum()
	c.tenure("lease", "get", "orders").succeeds(fmt.Sprintf("known position is 100 in epoch %d", token), "on 2 of a, b, d")
	c.tenure("lease", "accept-loss", "--prefix", "").succeeds("no shard of that prefix waits")
	c.comesToSay("^healthy")

	c.dies(d)
	c.comesToSay(`one more failure would stop 1 shard \(orders: `)
	c.tenure("health", "--strict").fails("degraded")
	c.tenure("cluster", "status").succeeds("warning: one more failure would stop 1 shard")
	c.tenure("lease", "list", "--at-risk").succeeds(`orders +a +a failover needs 2`)
	c.tenure("lease", "get", "orders").succeeds("At risk: a failover needs 2")
	equal(t, len(result(c.tenure("lease", "list", "--at-risk", "--prefix", "users", "--json"), &pb.ListLeasesResponse{}).Leases), 0)
	leader, _ := c.roles()
	leader.comesToCount("tenure_at_risk_shards 1")

	c.dies(a)
	eventually(t, "b to answer", func() bool {
		return strings.Contains(c.tenure("lease", "get", "orders", "--json").succeeds().stdout.String(), fmt.Sprintf(`"node":"b","live":true,"position":"100","epoch":"%d"`, token))
	})
	c.tenure("lease", "accept-loss").fails("give --prefix")
	c.tenure("lease", "accept-loss", "--prefix", "ord", "--dry-run", "--json").succeeds(`^{"waiting":\[{"shard":"orders","why":"\w`)
	if b.lease("orders") != nil || b.vacancies.Load() == 0 {
		t.Fatalf("b leads, or was not told of the vacancy: %v", c.lease("orders"))
	}
	c.tenure("lease", "accept-loss", "--prefix", "ord").succeeds(`orders +b\n`, "accepted the loss for 1 shard, and left 0 alone")
	b.comesToLead(t, "orders")
}

func TestAcceptingALossFailsForAShardThatHasNoReplicaLeft(t *testing.T) {
	c := newCluster(t).steady().founded()
	a := c.goReplica("a", client.Position{}, "orders")
	a.comesToLead(t, "orders")
	a.down.Store(true)
	check(t, a.lease("orders").ReleaseAs(within(t, patience), client.ReplicaDown))
	accept := c.tenure("lease", "accept-loss", "--prefix", "")
	accept.fails("no heir for 1 shard; start a replica")
	matches(t, accept.stdout.String(), `LEFT ALONE +WHY\norders +\w`)
}

func TestTheHigherEpochWinsWithTheWordOfAnUnfitMember(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, d, _ := c.threeUnderAQuorum()
	d.reaches("orders", client.Position{Epoch: 1, Offset: 900}) // It is a fork of an earlier epoch.
	check(t, d.Stand(within(t, patience), client.Candidacy{Shard: "orders", Unfit: true}))
	c.dies(a)
	b.comesToLead(t, "orders")
}

func TestAMemberThatHasRestartedCountsOnlyOnceTheHolderHasBeenReadAgain(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, d, token := c.threeUnderAQuorum()
	for _, r := range []*goReplica{a, b, d} {
		r.reaches("orders", client.Position{Epoch: token, Offset: 200})
	}
	a.down.Store(true)
	check(t, b.Restarted(within(t, patience), "orders"))
	c.tenure("lease", "get", "orders").succeeds(`b +live,restarted`, "At risk")
	a.down.Store(false)
	c.comesToPrint("known position is 200", "lease", "get", "orders")
	equal(t, c.lease("orders").WhyAtRisk, "")
}

func TestOrderedNumbersMayHaveAQuorumAndOnlyANewGenerationIsARestart(t *testing.T) {
	c := newCluster(t).steady().founded()
	var unreadable atomic.Bool
	leases := make(chan *client.Lease, 9)
	join := func(name string, generation uint64) *client.Node {
		node := c.join(client.Config{
			Name: name, TTL: time.Minute, Ordered: true, Generation: generation, OnLease: func(l *client.Lease) { leases <- l },
			Position: func(context.Context, string) (uint64, error) {
				if unreadable.Load() && name == "a" {
					return 0, errors.New("the replica is down")
				}
				return 100, nil
			},
		})
		check(t, node.Stand(within(t, patience), client.Candidacy{Shard: "orders"}))
		return node
	}
	join("a", 1)
	lease := await(t, "a to lead", leases)
	b := join("b", 1)
	check(t, lease.SetQuorum(within(t, patience), client.Quorum{Members: []string{"a", "b"}, Copies: 2}))
	unreadable.Store(true) // Or the holder would be read again, which makes up for a restart.
	b.Drop()
	b = join("b", 1)
	c.tenure("lease", "get", "orders").succeeds(`\nb +live `)
	b.Drop()
	join("b", 2)
	c.tenure("lease", "get", "orders").succeeds(`\nb +live,restarted `)
}

func TestAHolderChangesItsQuorumsFromManyGoroutines(t *testing.T) {
	c := newCluster(t).steady().founded()
	shards := []string{"s/1", "s/2", "s/3"}
	a, all := c.goReplica("a", client.Position{}, shards...), map[*client.Lease]client.Quorum{}
	for _, shard := range shards {
		all[a.comesToLead(t, shard)] = client.Quorum{Members: []string{"a", "b"}, Copies: 2}
	}
	c.goReplica("b", client.Position{}, shards...)
	lease := a.lease("s/1")
	var calls sync.WaitGroup
	for copies := range 6 {
		calls.Go(func() {
			if err := lease.SetQuorum(within(t, patience), client.Quorum{Members: []string{"a", "b"}, Copies: 1 + copies%2}); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	c.tenure("lease", "quorum", "s/2", "--copies=1", "a").succeeds() // The node may not have been told of this revision.
	check(t, a.SetQuorums(within(t, patience), all))
	for _, shard := range shards {
		equal(t, c.lease(shard).Quorum.GetCopies(), uint32(2))
	}
	check(t, lease.SetQuorum(within(t, patience), client.Quorum{}))
	equal(t, c.lease("s/1").Quorum == nil, true)
	for _, wrong := range []client.Quorum{{Copies: 1}, {Members: []string{"a"}}, {Members: []string{"a"}, Copies: -1}, {Members: []string{"a", "a"}, Copies: 1}} {
		if err := lease.SetQuorum(within(t, patience), wrong); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%v: %v", wrong, err)
		}
	}
}

func TestTheQuorumsOfAPrefixAreSetThoughSomeShardsCannotHaveOne(t *testing.T) {
	c := newCluster(t).steady().founded()
	var shards []string
	for i := range 1100 { // That is more than a page.
		shards = append(shards, fmt.Sprintf("s/%04d", i))
	}
	a := c.goReplica("a", client.Position{}, append([]string{"other", "s/lone"}, shards...)...)
	for _, shard := range append([]string{"other", "s/lone"}, shards...) {
		a.comesToLead(t, shard)
	}
	a.reaches("s/0007", client.Position{Bare: true})
	c.goReplica("b", client.Position{}, shards...)

	set := c.tenure("lease", "quorum", "--prefix", "s/", "--copies", "2")
	set.fails("left 2 shards alone")
	matches(t, set.stdout.String(), `s/0007 +.*gives no epoch`, `s/lone +.*1 members and 2 copies`, "set the quorums of 1099 shards")
	c.tenure("lease", "get", "s/1099").succeeds("on 2 of a, b")
	equal(t, c.lease("other").Quorum == nil, true)
	c.tenure("lease", "quorum", "--prefix", "s/10", "--remove", "--json").succeeds(`^{"shards":100}`)
	equal(t, c.lease("s/1099").Quorum == nil, true)
	c.tenure("lease", "quorum", "s/1099", "--copies", "1", "a,b").succeeds("on 1 of a, b")
	c.tenure("lease", "quorum", "--prefix", "s/1099", "--copies", "1", "b", "a").succeeds()
	c.tenure("lease", "get", "s/1099").succeeds("on 1 of (a, b|b, a)")
	c.tenure("lease", "quorum", "s/1099", "--remove").succeeds("has no quorum")

	c.tenure("lease", "quorum").fails("name a shard")
	c.tenure("lease", "quorum", "s/1099").fails("give --copies")
	c.tenure("lease", "quorum", "s/1099", "--remove", "a").fails("takes no members")
	c.tenure("lease", "quorum", "s/1099", "--copies", "1", "x").fails("x does not stand for shard s/1099")
	c.tenure("lease", "quorum", "mistyped", "--copies", "1").fails("check its name")
	c.tenure("lease", "quorum", "--prefix", "mistyped", "--copies", "1").fails("check the prefix")
}

func TestEachWordEndsTheMarkOfABareNumber(t *testing.T) {
	for _, word := range []string{"follows", "JSON", "rebuilt", "ordered"} {
		t.Run(word, func(t *testing.T) {
			c := newCluster(t).steady().founded()
			a := c.goReplica("a", client.Position{Offset: 100, Bare: true}, "orders/1")
			a.comesToLead(t, "orders/1")
			b := c.goReplica("b", client.Position{Offset: 90, Bare: true}, "orders/1")
			c.dies(a)
			token := b.comesToLead(t, "orders/1").Token()
			b.reaches("orders/1", client.Position{Offset: 150, Bare: true})
			a = c.goReplica("a", client.Position{Offset: 150, Bare: true}, "orders/1")
			c.tenure("lease", "get", "orders/1").succeeds(`\na +live .* 90\n`, "At risk: a missed a failover")
			switch word {
			case "follows":
				var calls sync.WaitGroup
				for i := range 20 { // They share requests.
					calls.Go(func() {
						if err := a.Follows(within(t, patience), fmt.Sprint("orders/", i), token); err != nil {
							t.Error(err)
						}
					})
				}
				calls.Wait()
			case "JSON":
				c.call("node/follows", object{"node": "a", "incarnation": a.Incarnation(), "shards": []string{"orders/1"}, "tokens": []uint64{token}})
			case "rebuilt":
				move := c.tenure("lease", "move", "orders/1", "a")
				move.prints("tenure node rebuilt a")
				c.tenure("lease", "move", "orders/1", "b").succeeds()
				move.fails(`no longer moving to a.*\nAt risk: .*tenure node rebuilt a`)
				c.tenure("node", "rebuilt", "nobody").fails("nobody")
				c.tenure("node", "rebuilt", "a", "--prefix", "users/").succeeds("in 0 shards")
				c.tenure("node", "rebuilt", "a").succeeds("in 1 shard;")
			case "ordered":
				c.tenure("lease", "policy", "orders/", "--ordered").succeeds(`orders/ +true`)
			}
			equal(t, c.lease("orders/1").WhyAtRisk, "")
			c.tenure("lease", "move", "orders/1", "a").succeeds()
		})
	}
}

func TestPoliciesAreListedAndRemoved(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.tenure("lease", "policy", "--ordered").fails("name a prefix")
	c.tenure("lease", "policy", "", "--ordered").succeeds(`"" +true`)
	c.tenure("lease", "policy", "users/", "--ordered=false").succeeds(`"" +true +- +-\nusers/ +false`)
	c.call("lease/policy", object{"policy": object{"prefix": "orders/", "ordered": true}})
	equal(t, len(result(c.tenure("lease", "policy", "--json"), &pb.StatusResponse{}).Policies), 3)
	c.tenure("lease", "policy", "", "--remove").succeeds()
	c.tenure("lease", "policy", "orders/17").succeeds(`^PREFIX +ORDERED +PREFER ZONE +NEVER ZONES\norders/ +true +- +-\n$`)
}

func TestAShardWhoseLastPositionWasNotReadWaitsForThatNode(t *testing.T) {
	c := newCluster(t).steady().founded()
	a := c.goReplica("a", client.Position{Offset: 100}, "orders")
	token := a.comesToLead(t, "orders").Token()
	b := c.goReplica("b", client.Position{Epoch: token, Offset: 90}, "orders")
	a.stuck.Store(true)
	check(t, a.Close(within(t, 5*time.Second)))
	time.Sleep(timing.ReplicaWait + time.Second) // Any other wait is over by then.
	if b.lease("orders") != nil {
		t.Fatal("the laggard leads")
	}
	c.goReplica("a", client.Position{Epoch: token, Offset: 100}, "orders").comesToLead(t, "orders")
}

func TestAQuorumOverJSONNeedsADateAndALateCopyUndoesNothing(t *testing.T) {
	c := newCluster(t).steady().founded()
	before := c.status().Revision
	c.threeUnderAQuorum()
	weaker := object{"shards": []object{{"shard": "orders", "quorum": object{"members": []string{"a", "b", "d"}, "copies": 1}}}}
	curl{t: t}.ask(c, "lease/quorum", weaker).refused(http.StatusBadRequest, "INVALID")
	weaker["if_none_since"] = before
	late := curl{t: t}.ask(c, "lease/quorum", weaker)
	late.refused(http.StatusConflict, "TOO_OLD")
	equal(t, c.lease("orders").Quorum.GetCopies(), uint32(2))
	weaker["if_none_since"] = late.body["revision"]
	c.call("lease/quorum", weaker)
	equal(t, c.lease("orders").Quorum.GetCopies(), uint32(1))
}

func TestAPythonNodeGivesEpochsQuorumsAndRestarts(t *testing.T) {
	newCluster(t).steady().founded().pythonProgram("epochs_and_quorums").succeeds()
}
