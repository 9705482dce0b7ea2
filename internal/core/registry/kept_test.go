package registry

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/former"
	"tenure/internal/core/wire"
)

func (c *crowd) restart(node string) (kept uint32) {
	c.t.Helper()
	return c.want(0, &pb.RegisterRequest{Node: node, IfNoneSince: new(c.Revision())}).GetRegister().Kept
}

func (c *crowd) confirming(node string, shards ...string) *pb.StandRequest {
	return asBefore(c.standing(node, shards...))
}

func asBefore(r *pb.StandRequest) *pb.StandRequest {
	return &pb.StandRequest{Node: r.Node, Incarnation: r.Incarnation, AsBefore: pb.DigestOf(r.Candidacies)}
}

// wantStanding looks at the leader, and at the follower that has restarted.
func (c *crowd) wantStanding(node string, want ...string) {
	c.t.Helper()
	for _, table := range []*Table{c.Table, c.follower} {
		var got []string
		for id := range table.ShardIDs {
			if table.Shard(id).Candidate(table.NodeNamed(node).ID) != nil {
				got = append(got, table.Shard(id).Name)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) || len(table.NodeNamed(node).Stands) != len(want) {
			c.t.Fatalf("%s stands for %v, and has %d stands; want %v", node, got, len(table.NodeNamed(node).Stands), want)
		}
	}
}

var roomy = claims.Limits{Nodes: 99, Shards: 99, Candidacies: 99, Share: 99}

func TestKeptCandidaciesCountOnlyOnceConfirmed(t *testing.T) {
	c := newCrowd(t, roomy)
	c.register("n")
	c.want(0, c.standing("n", "a", "b"))
	c.want(0, c.standing("n", "c"))
	if kept := c.restart("n"); kept != 3 {
		t.Fatalf("%d are kept", kept)
	}
	c.wantStanding("n")
	c.want(pb.Reason_NOT_FOUND, &pb.MoveRequest{Shard: "a", Node: "n"})
	if !c.disk.shards["a"].OnlyKept {
		t.Fatal("a shard that nobody stands for would be listed")
	}

	unfit := c.standing("n", "a", "b")
	unfit.Candidacies[0].Unfit = true
	bounded := c.standing("n", "a", "b")
	bounded.Candidacies[0].MaxLag = new(uint64(0))
	for _, other := range []*pb.StandRequest{unfit, bounded, c.standing("n", "a", "d"), c.standing("n", "a", "a"), c.standing("n", "a", "b", "c", "d")} {
		c.want(pb.Reason_CONFLICT, asBefore(other))
		c.wantStanding("n")
	}

	c.want(0, c.confirming("n", "b", "a"))
	c.wantStanding("n", "a", "b")
	if c.disk.shards["a"].OnlyKept {
		t.Fatal("a shard that has a candidate would not be listed")
	}

	// What a whole incarnation has not asked for goes with it.
	c.want(0, &pb.DeregisterRequest{Node: "n", Incarnation: c.NodeNamed("n").Incarnation})
	c.wantStanding("n")
	c.restart("n")
	if kept := c.restart("n"); kept != 2 || c.ShardNamed("c") != 0 {
		t.Fatalf("%d are kept, and c is shard %d", kept, c.ShardNamed("c"))
	}
	c.want(0, c.confirming("n", "a", "b"))
	c.wantStanding("n", "a", "b")
}

func TestAReturnChangesOnlyTheNodesRecord(t *testing.T) {
	for _, byDigest := range []bool{true, false} {
		c := newCrowd(t, roomy)
		c.register("holder")
		c.register("n")
		for _, shard := range []string{"a", "b"} {
			c.want(0, c.acquiring("holder", shard))
		}
		c.want(0, c.standing("n", "a", "b"))

		c.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(&pb.RegisterRequest{Node: "n", IfNoneSince: new(c.Revision())})}})
		c.commit()
		again := c.standing("n", "a", "b")
		if byDigest {
			again = asBefore(again)
		}
		c.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(again)}})
		c.commit()
		c.wantStanding("n", "a", "b")
		if got := c.TakeChanges(); len(got.Nodes) != 1 || len(got.Pages)+len(got.Shards) > 0 || byDigest && len(got.Touched) > 0 {
			t.Fatalf("by digest: %v; the changes are %+v", byDigest, got)
		}
	}
}

// comeBack has a node fall silent, lose its leases, and register again.
func (c *crowd) comeBack(node string, heard ...string) (kept uint32) {
	c.t.Helper()
	c.run(2*time.Minute, heard...)
	kept = c.restart(node)
	if !c.NodeNamed(node).Unconfirmed || !c.follower.NodeNamed(node).Unconfirmed || c.Glance(c.now, c.NodeNamed(node).ID).Live {
		c.t.Fatalf("%s counts as a candidate before it has stood", node)
	}
	return kept
}

func TestASilentNodesCandidaciesStayInPlaceUntilItStands(t *testing.T) {
	c := newCrowd(t, roomy)
	c.register("n")
	c.register("holder")
	c.want(0, c.standing("n", "a", "b"))
	c.want(0, c.acquiring("n", "a"))
	c.want(0, c.acquiring("holder", "b"))
	c.want(0, &pb.MoveRequest{Shard: "b", Node: "n"})
	if kept := c.comeBack("n", "holder"); kept != 2 {
		t.Fatalf("%d are kept", kept)
	}
	c.want(pb.Reason_INVALID, &pb.MoveRequest{Shard: "a", Node: "n"})

	c.want(0, c.confirming("n", "b", "a"))
	c.wantStanding("n", "a", "b")
	if !c.Glance(c.now, c.NodeNamed("n").ID).Live || c.Shard(c.ShardNamed("a")).Continuous || c.Lease("b").Successor != "" {
		t.Fatalf("the new process is not live, or is taken for the old: a is %+v, and b {%v}", *c.Shard(c.ShardNamed("a")), c.Lease("b"))
	}
}

func TestAnythingButTheWholeDigestEndsUnconfirmedCandidacies(t *testing.T) {
	for name, way := range map[string]struct {
		do   func(*crowd)
		want []string
	}{
		"a part":       {func(c *crowd) { c.want(0, c.confirming("n", "a")) }, []string{"a"}},
		"another set":  {func(c *crowd) { c.want(pb.Reason_CONFLICT, c.confirming("n", "a", "c")) }, nil},
		"names":        {func(c *crowd) { c.want(0, c.standing("n", "b", "c")) }, []string{"b", "c"}},
		"an acquire":   {func(c *crowd) { c.want(0, c.acquiring("n", "a")) }, nil},
		"a restart":    {func(c *crowd) { c.restart("n") }, nil},
		"want of room": {func(c *crowd) { c.register("m"); c.want(0, c.standing("m", "x", "y")) }, nil},
		"time": {func(c *crowd) {
			for _, wait := range []time.Duration{confirmWithin - time.Second, time.Second} {
				c.wantStanding("n", "a", "b")
				c.run(wait, "n")
				c.EndOverdue(c.now)
				c.commit()
			}
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, claims.Limits{Nodes: 9, Shards: 3, Candidacies: 9, Share: 9})
			c.register("n")
			c.want(0, c.standing("n", "a", "b"))
			c.comeBack("n")
			way.do(c)
			if c.wantStanding("n", way.want...); c.NodeNamed("n").Unconfirmed {
				t.Fatal("it is still unconfirmed")
			}
		})
	}
}

func TestADigestReachesNoFurtherThanItsCertificate(t *testing.T) {
	c := newCrowd(t, roomy)
	c.register("n")
	c.want(0, c.standing("n", "ours/a", "theirs/b"))
	c.restart("n")
	call := pb.CallOf(c.confirming("n", "ours/a", "theirs/b"))
	call.Certificate = &pb.Certificate{Prefixes: []string{"ours/"}}
	c.Propose(&wire.Command{Kind: &wire.Command_Call{Call: call}})
	if a := c.commit(); a.GetRefusal().GetReason() != pb.Reason_CONFLICT {
		t.Fatalf("the answer is {%v}", a)
	}
	c.wantStanding("n")
}

func TestKeptCandidaciesGiveWayToAnyOthers(t *testing.T) {
	for _, small := range []claims.Limits{{Nodes: 9, Shards: 2, Candidacies: 9, Share: 9}, {Nodes: 9, Shards: 9, Candidacies: 2, Share: 9}} {
		c := newCrowd(t, small)
		c.register("n")
		c.want(0, c.standing("n", "a", "b"))
		c.restart("n")
		c.want(0, c.standing("n", "c", "d"))
		c.wantStanding("n", "c", "d")
	}

	c := newCrowd(t, roomy)
	for i := range claims.MaxCandidates {
		c.register(fmt.Sprint("n", i))
		c.want(0, c.standing(fmt.Sprint("n", i), "a"))
	}
	c.restart("n7")
	c.register("new")
	c.want(0, c.standing("new", "a"))
	c.want(pb.Reason_CONFLICT, c.confirming("n7", "a"))
}

func TestNothingIsKeptUnderEarlierRules(t *testing.T) {
	c := newCrowd(t, roomy)
	c.register("n")
	c.want(0, c.standing("n", "a"))
	c.GoBy(former.RulesOf8)
	c.follower.GoBy(former.RulesOf8)
	if kept := c.restart("n"); kept != 0 || len(c.disk.shards)+len(c.disk.pages) > 0 {
		t.Fatalf("%d are kept, and the disk has %v", kept, c.disk)
	}
}

// BenchmarkReturn restarts nodes that have 300 candidacies each, among 2 million shards that all have a holder.
func BenchmarkReturn(b *testing.B) {
	const nodes, shards, replicas = 20_000, 2_000_000, 3
	table := NewTable(&wire.Head{Revision: shards})
	call := func(c *pb.Call) []byte { return wire.Encode(&wire.Command{Kind: &wire.Command_Call{Call: c}}) }
	apply := func(logged []byte) {
		cmd := &wire.Command{}
		if err := cmd.UnmarshalVT(logged); err != nil || table.Apply(0, cmd).GetRefusal() != nil {
			b.Fatalf("{%v} has failed", cmd)
		}
		table.TakeChanges()
	}
	holder := table.LoadNode(&wire.Node{Name: "holder", Incarnation: 1})
	stands, rng := make([]pb.StandRequest, nodes), rand.New(rand.NewPCG(1, 2))
	for i := range shards {
		name, first := fmt.Sprint("shard-", i), rng.IntN(nodes)
		table.LoadShard(&wire.Shard{Name: name, Holder: holder.Name, Token: uint64(i + 1)})
		for replica := range replicas {
			r := &stands[(first+replica*nodes/replicas)%nodes]
			r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: name})
		}
	}
	digests := make([]*pb.CandidacyDigest, nodes)
	restart := func(i int, byDigest, silent bool) {
		r := &pb.StandRequest{Node: fmt.Sprint("node-", i), Candidacies: stands[i].Candidacies}
		if silent {
			suspect := &wire.Suspect{Node: r.Node, Incarnation: table.NodeNamed(r.Node).Incarnation, RemainingNs: 1, AsOf: table.Revision()}
			table.Apply(0, &wire.Command{Kind: &wire.Command_Suspect{Suspect: suspect}})
		}
		apply(call(pb.CallOf(&pb.RegisterRequest{Node: r.Node, IfNoneSince: new(uint64(math.MaxUint64))})))
		if r.Incarnation = table.Revision(); byDigest {
			r.Candidacies, r.AsBefore = nil, digests[i]
		}
		apply(call(pb.CallOf(r)))
	}
	for i := range nodes {
		digests[i] = pb.DigestOf(stands[i].Candidacies)
		restart(i, false, false)
	}
	for _, way := range []struct {
		name             string
		rules            uint32
		byDigest, silent bool
	}{{"not kept", former.RulesOf8, false, false}, {"by name", wire.Rules, false, false}, {"by digest", wire.Rules, true, false}, {"after a silence", wire.Rules, true, true}} {
		b.Run(way.name, func(b *testing.B) {
			table.GoBy(way.rules)
			for b.Loop() {
				restart(rng.IntN(nodes), way.byDigest, way.silent)
			}
		})
	}
}

func TestEveryCopyOfARegistrationIsToldTheSame(t *testing.T) {
	c := newCrowd(t, roomy)
	var requests []*pb.RegisterRequest
	var told []*pb.RegisterResponse
	repeatAll := func() {
		t.Helper()
		for i, r := range requests {
			if got := c.want(0, r).GetRegister(); got.Incarnation != told[i].Incarnation || got.Kept != told[i].Kept || int(got.Kept) != i {
				t.Errorf("registration %d was told {%v}, and its copy {%v}", i, told[i], got)
			}
		}
	}
	for i := range 3 {
		requests = append(requests, &pb.RegisterRequest{Node: "n", RequestId: uint64(i + 1), IfNoneSince: new(c.Revision())})
		told = append(told, c.want(0, requests[i]).GetRegister())
		repeatAll()
		c.want(0, c.standing("n", []string{"a", "b", "c"}[:i+1]...))
		repeatAll()
	}
}
