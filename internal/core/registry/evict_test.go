package registry

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A crowd is a leader with a small table, and a follower that restarts after every call.
type crowd struct {
	*LeaderState
	t        *testing.T
	now      mono.Instant
	follower *Table
	disk     disk
	rules    uint32 // The follower goes by these after each restart.
}

func newCrowd(t *testing.T, small claims.Limits) *crowd {
	c := &crowd{LeaderState: NewTable(&wire.Head{}).TakeOffice(0), t: t, follower: NewTable(&wire.Head{}), disk: newDisk(), rules: wire.Rules}
	c.Limits, c.follower.Limits = small, small
	c.RestingIDs, c.follower.RestingIDs = 0, 0
	return c
}

func (c *crowd) commit() (last *pb.Answer) {
	for _, cmd := range c.TakeProposals() {
		last = c.Apply(c.now, cmd)
		if other := c.follower.Apply(0, proto.CloneOf(cmd)); !proto.Equal(last, other) {
			c.t.Fatalf("{%v} was answered {%v} and {%v}", cmd, last, other)
		}
	}
	return last
}

// ask does as the leader's dispatcher does.
func (c *crowd) ask(request proto.Message) *pb.Answer {
	for call := pb.CallOf(request); ; {
		c.Propose(&wire.Command{Kind: &wire.Command_Call{Call: call}})
		if a := c.commit(); !c.MakeRoom(c.now, call, a.GetRefusal()) {
			c.TakeChanges()
			c.disk.store(c.follower.TakeChanges())
			c.follower = c.disk.load(c.t, c.follower)
			c.follower.Limits, c.follower.RestingIDs = c.Limits, 0
			c.follower.GoBy(c.rules)
			return a
		}
	}
}

func (c *crowd) want(reason pb.Reason, request proto.Message) *pb.Answer {
	c.t.Helper()
	a := c.ask(request)
	if a.GetRefusal().GetReason() != reason {
		c.t.Fatalf("{%v} was answered {%v}; want %v", request, a, reason)
	}
	return a
}

func (c *crowd) register(node string) uint64 {
	c.t.Helper()
	return c.want(0, &pb.RegisterRequest{Node: node}).GetRegister().Incarnation
}

func (c *crowd) standing(node string, shards ...string) *pb.StandRequest {
	r := &pb.StandRequest{Node: node, Incarnation: c.NodeNamed(node).Incarnation}
	for _, shard := range shards {
		r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: shard})
	}
	return r
}

func (c *crowd) acquiring(node, shard string) *pb.AcquireRequest {
	return &pb.AcquireRequest{Node: node, Incarnation: c.NodeNamed(node).Incarnation, Shard: shard, Ttl: durationpb.New(time.Minute)}
}

// run lets time pass, in which only some nodes are heard.
func (c *crowd) run(d time.Duration, heard ...string) {
	for until := c.now.Add(d); c.now < until; c.now = c.now.Add(100 * time.Millisecond) {
		for _, node := range heard {
			c.Renew(c.now, pb.CallOf(&pb.HeartbeatRequest{Node: node, Incarnation: c.NodeNamed(node).Incarnation, KeepAll: true}))
		}
		c.Sweep(c.now, false)
		c.commit()
	}
}

func TestADeadNodeGivesUpItsName(t *testing.T) {
	c := newCrowd(t, claims.Limits{Nodes: 4, Shards: 9, Candidacies: 9, Share: 9})
	for _, node := range []string{"drained", "holder", "live"} {
		c.register(node)
	}
	old := c.register("dead")
	c.want(0, &pb.DrainRequest{Node: "drained"})
	c.want(0, c.standing("dead", "a", "b"))
	token := c.want(0, c.acquiring("holder", "a")).GetAcquire().Token
	c.want(pb.Reason_INVALID, &pb.RegisterRequest{Node: "new1"})

	c.run(2*time.Second, "live")
	c.register("new1")
	if c.NodeNamed("dead") != nil || c.NodeNamed("drained") == nil || c.CandidacyCount() != 0 {
		t.Fatalf("the nodes are %v, with %d candidacies", c.NodesFrom(""), c.CandidacyCount())
	}
	if again := c.register("dead"); again <= old { // In place of the drained one.
		t.Fatalf("incarnation %d came after %d", again, old)
	}
	c.want(pb.Reason_STALE_INCARNATION, &pb.StandRequest{Node: "dead", Incarnation: old})
	c.want(0, c.standing("dead", "c"))

	// The holder has been silent for as long, but its lease has not run out.
	c.want(pb.Reason_INVALID, &pb.RegisterRequest{Node: "new2"})
	if refusal := c.Check("a", lease.Token(token)); refusal != nil {
		t.Fatal(refusal)
	}
	c.run(time.Minute, "live", "new1", "dead")
	c.register("new2")
	if len(c.Nodes()) != 4 || len(c.disk.nodes) != 4 {
		t.Errorf("%d ids are in use, and %d nodes are stored", len(c.Nodes()), len(c.disk.nodes))
	}
}

func TestALateRegistrationOfAForgottenNodeDoesNothing(t *testing.T) {
	for name, late := range map[string]*pb.RegisterRequest{
		"with an id":  {Node: "n", RequestId: 7},
		"with a date": {Node: "n", RequestId: 7, IfNoneSince: new(uint64(1))},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, claims.Limits{Nodes: 1})
			c.want(0, late)
			c.run(2 * time.Second)
			c.register("other")
			c.run(2 * time.Second)
			c.want(pb.Reason_TOO_OLD, late)
			c.want(0, &pb.RegisterRequest{Node: "n", RequestId: 8, IfNoneSince: new(c.Revision())})
			c.want(pb.Reason_TOO_OLD, late)
		})
	}
}

func TestALateDrainOfAForgottenNodeDoesNothing(t *testing.T) {
	c := newCrowd(t, claims.Limits{Nodes: 1})
	late := &pb.DrainRequest{Node: "n", IfNoneSince: new(c.register("n"))}
	c.want(0, late)
	for _, node := range []string{"other", "n"} {
		c.run(2 * time.Second)
		c.register(node)
	}
	c.want(pb.Reason_TOO_OLD, late)
}

func TestTheRequestsOfForgottenNodesDoNotPileUp(t *testing.T) {
	c := newCrowd(t, claims.Limits{Nodes: 1})
	for i := range 10 {
		c.want(0, &pb.RegisterRequest{Node: fmt.Sprint(i), RequestId: 1})
		c.run(2 * time.Second)
	}
	if len(c.forgotten.requests) != 2 || len(c.disk.forgotten) != 2 {
		t.Errorf("%d requests are kept, in %d records", len(c.forgotten.requests), len(c.disk.forgotten))
	}
}

func TestADeadNodeGivesUpItsShardsAndCandidacies(t *testing.T) {
	for name, small := range map[string]claims.Limits{
		"shards":      {Nodes: 9, Shards: 2, Candidacies: 9, Share: 9},
		"candidacies": {Nodes: 9, Shards: 9, Candidacies: 2, Share: 9},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, small)
			c.register("dead")
			c.register("live")
			c.want(0, &pb.DrainRequest{Node: "dead"})
			c.want(0, c.standing("dead", "a", "b"))
			c.want(pb.Reason_INVALID, c.standing("live", "c"))
			c.run(2*time.Second, "live")
			if name == "shards" {
				c.want(0, c.acquiring("live", "d"))
			}
			c.want(0, c.standing("live", "c"))
			// If it was only cut off, it is told. It keeps its drain.
			c.want(pb.Reason_STALE_INCARNATION, c.standing("dead"))
			if !c.NodeNamed("dead").Drained {
				t.Error("the node is no longer drained")
			}
		})
	}
}

func TestAnEvictionSparesANodeThatHasComeBack(t *testing.T) {
	c := newCrowd(t, claims.Limits{Nodes: 1, Shards: 9, Share: 9})
	c.register("n")
	c.run(2 * time.Second)
	c.run(time.Second, "n")
	c.Propose(&wire.Command{Kind: &wire.Command_Evict{Evict: &wire.Evict{Nodes: []string{"n", "unknown"}, Forget: true}}})
	c.commit()
	c.want(0, c.acquiring("n", "a"))
}
