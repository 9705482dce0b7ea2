package registry

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

const (
	fleetNodes = 4000
	fleetTTL   = 2 * time.Second
	fleetBeat  = 500 * time.Millisecond
)

// fleet returns a table in which each node has its share of the shards, and a heartbeat that names them for each.
func fleet(shards int) (*Table, []*pb.HeartbeatRequest) {
	t := NewTable(&wire.Head{})
	apply := func(c *pb.Call) *pb.Answer { return t.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: c}}) }
	beats := make([]*pb.HeartbeatRequest, fleetNodes)
	for i := range beats {
		name := fmt.Sprint("node", i)
		beats[i] = &pb.HeartbeatRequest{Node: name, Incarnation: apply(pb.CallOf(&pb.RegisterRequest{Node: name})).GetRegister().Incarnation}
	}
	for i := range shards {
		beat := beats[i%fleetNodes]
		r := &pb.AcquireRequest{Shard: fmt.Sprint("shard", i), Node: beat.Node, Incarnation: beat.Incarnation, Ttl: durationpb.New(fleetTTL)}
		beat.Tokens = append(beat.Tokens, apply(&pb.Call{Request: &pb.Call_Acquire{Acquire: r}}).GetAcquire().Token)
	}
	t.TakeChanges()
	return t, beats
}

// BenchmarkFleet is the leader's deciding cost of a heartbeat from every node, with the sweeps of that time, and of
// taking office.
func BenchmarkFleet(b *testing.B) {
	for _, shards := range []int{120_000, 1_200_000} {
		t, beats := fleet(shards)
		var now mono.Instant
		b.Run(fmt.Sprint(shards, "/named"), func(b *testing.B) { benchmarkBeats(b, t, &now, beats) })
		for _, beat := range beats {
			beat.Tokens = nil
			beat.KeepAll = true
		}
		b.Run(fmt.Sprint(shards, "/all"), func(b *testing.B) { benchmarkBeats(b, t, &now, beats) })
		b.Run(fmt.Sprint(shards, "/office"), func(b *testing.B) {
			for b.Loop() {
				t.TakeOffice(now).Leave()
			}
		})
	}
}

func benchmarkBeats(b *testing.B, t *Table, now *mono.Instant, beats []*pb.HeartbeatRequest) {
	const ticks = 50
	o := t.TakeOffice(*now)
	defer o.Leave()
	for b.Loop() {
		for i, beat := range beats {
			if i%(fleetNodes/ticks) == 0 {
				*now = now.Add(fleetBeat / ticks)
				o.Sweep(*now, false)
			}
			o.Renew(*now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: beat}})
		}
	}
	if proposed := o.TakeProposals(); len(proposed) > 0 {
		b.Fatal(proposed[0])
	}
}

func TestAMassExpiryIsPacedByTheLog(t *testing.T) {
	const shards = 3 * lease.MaxExpiring / fleetNodes * fleetNodes
	table, _ := fleet(shards)
	o := table.TakeOffice(0)
	for _, n := range o.Nodes() {
		o.Propose(&wire.Command{Kind: &wire.Command_Warn{Warn: &wire.Warn{Node: n.Name}}})
	}
	for _, warning := range o.TakeProposals() {
		o.Apply(0, warning)
	}
	var expiries, suspicions int
	for now := mono.Instant(2 * fleetTTL); o.Leases() > 0; now++ {
		before := o.Leases()
		for range 2 * lease.MaxExpiring / lease.MaxSwept {
			o.Sweep(now, true)
		}
		for _, cmd := range o.TakeProposals() {
			o.Apply(now, cmd)
			if cmd.GetSuspect() != nil {
				suspicions++
			} else if expiries++; !o.NodeNamed(cmd.GetExpire().Node).Suspected() {
				t.Fatalf("%s has lost all its leases, and is not suspected", cmd.GetExpire().Node)
			}
		}
		if ended := before - o.Leases(); ended == 0 || ended > lease.MaxExpiring+shards/fleetNodes {
			t.Fatalf("%d of %d leases were expiring at once", ended, before)
		}
	}
	if expiries != fleetNodes || suspicions != fleetNodes {
		t.Errorf("%d nodes took %d expiries and %d suspicions", fleetNodes, expiries, suspicions)
	}
}

// A node that was asked before the last of them would have to be asked again.
func TestAMassExpiryLastsUntilItsCommandsAreApplied(t *testing.T) {
	table, _ := fleet(2 * lease.MaxSwept / fleetNodes * fleetNodes)
	o, now := table.TakeOffice(0), mono.Instant(2*fleetTTL)
	for _, n := range o.Nodes() {
		o.Propose(&wire.Command{Kind: &wire.Command_Warn{Warn: &wire.Warn{Node: n.Name}}})
	}
	for _, warning := range o.TakeProposals() {
		o.Apply(0, warning)
	}
	for o.Expiring() < o.Leases() {
		o.Sweep(now, true)
	}
	if o.Sweep(now, true); !o.Backlog().Expiring {
		t.Errorf("it is over with %d expiries in the log", o.Expiring())
	}
	for _, cmd := range o.TakeProposals() {
		o.Apply(now, cmd)
	}
	if o.Sweep(now, true); o.Backlog().Expiring {
		t.Error("it goes on with no lease left")
	}
}

func TestALeaderThatIsBehindActsAgainstNobody(t *testing.T) {
	table, _ := fleet(fleetNodes)
	o := table.TakeOffice(0)
	now := mono.Instant(0).Add(2 * fleetTTL)
	o.Behind(2*fleetTTL - fleetBeat)
	o.Sweep(now, false)
	if proposed := o.TakeProposals(); len(proposed) > 0 || !o.Live(now, o.NodeNamed("node0")) {
		t.Fatalf("with every heartbeat since the first still queued, %d commands are proposed, or a node is not live", len(proposed))
	}
	now = now.Add(fleetTTL)
	o.Sweep(now, false)
	if proposed := o.TakeProposals(); len(proposed) != fleetNodes || o.Live(now, o.NodeNamed("node0")) {
		t.Fatalf("once the queue has shown that all are silent, %d are warned, or a node is live", len(proposed))
	}
}

func TestADeadNodeCanBeForgottenThoughTheLogIsSlow(t *testing.T) {
	table, _ := fleet(1)
	o := table.TakeOffice(0)
	for now := mono.Instant(0); now.Sub(0) < 2*lease.OneReturn; now = now.Add(100 * time.Millisecond) {
		o.Sweep(now, true)
		for _, cmd := range o.TakeProposals() {
			o.Apply(now, cmd)
		}
	}
	if refusal := o.RefuseForget(&pb.ForgetRequest{Node: "node0"}); refusal != nil {
		t.Error(refusal)
	}
}

func TestALeaseThatNobodyRenewsEndsThoughElectionsAreFrequent(t *testing.T) {
	bug := known.Bug(t, "lease-never-ends")
	table, beats := fleet(1)
	beats[0].Tokens = nil
	for now := mono.Instant(0); now.Sub(0) < 5*fleetTTL; {
		o := table.TakeOffice(now)
		for range fleetTTL / 2 / fleetBeat {
			now = now.Add(fleetBeat)
			o.Renew(now, pb.CallOf(beats[0]))
			o.Sweep(now, false)
			for _, cmd := range o.TakeProposals() {
				o.Apply(now, cmd)
			}
		}
		o.Leave()
	}
	if table.Leases() != 0 {
		bug.Errorf("it has lasted for five times its ttl")
	}
}

func TestLeasesThatWereDoomedAreSparedOnceTheirNodeIsCleared(t *testing.T) {
	table := NewTable(&wire.Head{})
	incarnation := applyRequest(table, &pb.RegisterRequest{Node: "n"}).GetRegister().Incarnation
	tokens := map[string]uint64{}
	for _, shard := range []string{"renewed", "forgotten"} {
		tokens[shard] = applyRequest(table, &pb.AcquireRequest{Node: "n", Incarnation: incarnation, Shard: shard, Ttl: durationpb.New(5 * time.Second)}).GetAcquire().Token
	}
	o, now := table.TakeOffice(0), mono.Instant(0)
	run := func(until time.Duration, heard bool) {
		for ; now.Sub(0) < until; now = now.Add(50 * time.Millisecond) {
			if heard {
				o.Renew(now, pb.CallOf(&pb.HeartbeatRequest{Node: "n", Incarnation: incarnation, Tokens: []uint64{tokens["renewed"]}}))
			}
			o.Sweep(now, false)
			for _, cmd := range o.TakeProposals() {
				table.Apply(now, cmd)
			}
		}
	}
	if run(2*time.Second, false); !table.NodeNamed("n").Suspected() {
		t.Fatal("the silent node is not suspected")
	}
	run(4*time.Second, true)
	o.Propose(&wire.Command{Kind: &wire.Command_Warn{Warn: &wire.Warn{Node: "n"}}})
	now = mono.Instant(6 * time.Second) // The next sweep finds it warned, and one lease run out.
	table.Apply(now, o.TakeProposals()[0])
	run(7*time.Second, true)
	if renewed, forgotten := table.Lease("renewed"), table.Lease("forgotten"); renewed.Token != tokens["renewed"] || forgotten.Token != 0 {
		t.Errorf("the leases are {%v} and {%v}", renewed, forgotten)
	}
}
