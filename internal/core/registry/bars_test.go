package registry

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/embargo"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// barred returns a leader state that has been told of each revision by a node of its own.
func barred(table *Table, seen ...uint64) *LeaderState {
	o := table.TakeOffice(0)
	for i, revision := range seen {
		for range 2 {
			o.Bar(pb.CallOf(&pb.HeartbeatRequest{Node: fmt.Sprint("n", i)}), revision)
		}
	}
	for _, cmd := range o.TakeProposals() {
		o.Apply(0, cmd)
	}
	o.Leave()
	return o
}

func TestAnAcceptedLossLeapsPastEveryRevisionThatCanHaveBeen(t *testing.T) {
	wall := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	clock := uint64(wall.UnixMicro())
	for name, c := range map[string]struct {
		from uint64
		seen []uint64
		want uint64
	}{
		"a node may know little of the lost history": {10, []uint64{500, 900, 20}, clock},
		"or lie":                                 {10, []uint64{500, math.MaxUint64}, clock},
		"or know of an acceptance that was lost": {10, []uint64{clock - 1}, clock},
		"the cluster may have been restored":     {clock - 1e9, []uint64{clock - 1e9 + 5}, clock},
	} {
		o := barred(NewTable(&wire.Head{Revision: c.from}), c.seen...)
		cmd, _ := o.AcceptanceOfLoss(&pb.AcceptLossRequest{}, wall)
		if got := o.Apply(0, cmd).GetAcceptLoss(); got.Revision != c.want || int(got.Nodes) != len(c.seen) || o.LostHistory() != nil {
			t.Errorf("%s: the answer is {%v}, want revision %d; {%v} are barred", name, got, c.want, o.LostHistory())
		}
		if stored := NewTable(o.Head(nil)); !stored.LossAccepted(c.want-1) || stored.LossAccepted(c.want) {
			t.Errorf("%s: the acceptance does not end at revision %d", name, c.want)
		}
	}
	if _, refusal := barred(NewTable(&wire.Head{Revision: clock}), 5).AcceptanceOfLoss(&pb.AcceptLossRequest{}, wall); refusal == nil {
		t.Error("a leader whose clock has gone back accepts a loss")
	}
}

func TestALateCopyAcceptsNoSecondLoss(t *testing.T) {
	o := barred(NewTable(&wire.Head{}), 500)
	cmd, _ := o.AcceptanceOfLoss(&pb.AcceptLossRequest{IfNoneSince: o.Revision()}, time.Unix(2e9, 0))
	o.Apply(0, cmd)
	o = barred(o.Table, o.Revision()+500)
	if a := o.Apply(0, cmd); a.GetRefusal().GetReason() != pb.Reason_TOO_OLD || o.LostHistory() == nil {
		t.Errorf("the copy is told {%v}, and {%v} are barred", a, o.LostHistory())
	}
}

func TestBarsAreBoundedAndCostOneCommandEach(t *testing.T) {
	table := NewTable(&wire.Head{})
	table.Limits.Nodes = 20
	before := table.Revision()
	if lost := barred(table, make([]uint64, 30)...).LostHistory(); lost.Barred != 20 || len(lost.Nodes) != embargo.BarredInStatus || table.Revision() != before+20 {
		t.Errorf("%d commands have barred {%v}", table.Revision()-before, lost)
	}
}

// The node first calls while the acceptance is on its way through the log.
func TestABarThatFollowsTheAcceptanceOfItsLossRaisesNoAlarm(t *testing.T) {
	o := barred(NewTable(&wire.Head{}), 500)
	cmd, _ := o.AcceptanceOfLoss(&pb.AcceptLossRequest{}, time.Unix(2e9, 0))
	o.Apply(0, cmd)
	o.Apply(0, &wire.Command{Kind: &wire.Command_Bar{Bar: &pb.BarredNode{Name: "late", SeenRevision: 400}}})
	if lost := o.LostHistory(); lost != nil {
		t.Errorf("{%v} are barred", lost)
	}
}

// The node has a revoked lease that is nearly over, and a live one of a minute, which it goes on using while it is barred.
func TestAReminderBehindABarCutsNoLeaseShort(t *testing.T) {
	o := NewTable(&wire.Head{}).TakeOffice(0)
	o.GoBy(wire.Rules)
	applyProposals := func() (last *pb.Answer) {
		for _, cmd := range o.TakeProposals() {
			last = o.Apply(0, cmd)
		}
		return last
	}
	call := func(request proto.Message) *pb.Answer {
		o.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(request)}})
		return applyProposals()
	}
	incarnation := call(&pb.RegisterRequest{Node: "n"}).GetRegister().Incarnation
	acquire := func(shard string, ttl time.Duration) uint64 {
		return call(&pb.AcquireRequest{Shard: shard, Node: "n", Incarnation: incarnation, Ttl: durationpb.New(ttl)}).GetAcquire().Token
	}
	acquire("live", time.Minute)
	o.Revoke(&pb.RevokeRequest{Shard: "revoked", Token: acquire("revoked", time.Second)})
	applyProposals()

	o.Bar(pb.CallOf(&pb.HeartbeatRequest{Node: "n"}), 500)
	o.Remind(true)
	o.Sweep(mono.Instant(100*time.Millisecond), false)
	applyProposals()
	if left := o.Deadline(o.Shard(o.ShardNamed("live"))).Sub(0); left < time.Minute {
		t.Errorf("a lease of a minute ends after %v", left)
	}
}

func TestABarHaltsOnlyTheShardsOfItsCertificate(t *testing.T) {
	for rules, haltsOthers := range map[uint32]bool{wire.RulesOf9: true, wire.RulesOf10: false} {
		o := NewTable(&wire.Head{}).TakeOffice(0)
		o.GoBy(rules)
		call := pb.CallOf(&pb.HeartbeatRequest{Node: "n"})
		call.Certificate = &pb.Certificate{Prefixes: []string{"a/", "b/"}}
		o.Bar(call, 500)
		bar := o.TakeProposals()[0]
		if haltsOthers { // Such a log has no prefixes.
			bar.GetBar().Prefixes = nil
		}
		o.Apply(0, bar)
		loaded := NewTable(o.Head(nil))
		loaded.LoadBar(bar.GetBar())
		for _, o := range []*LeaderState{o, loaded.TakeOffice(0)} {
			if o.Halted("a/1") == "" || o.Halted("b/1") == "" || (o.Halted("c/1") != "") != haltsOthers {
				t.Errorf("under rules %d, it has stopped %v", rules, o.LostHistory())
			}
		}
	}
}

func TestABarKeepsOnlyTheNodesOfItsShardsFromBeingForgotten(t *testing.T) {
	table := NewTable(&wire.Head{})
	table.GoBy(wire.RulesOf10)
	apply := func(c *pb.Call) *pb.Answer { return table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: c}}) }
	for node, shard := range map[string]string{"inside": "a/1", "outside": "c/1"} {
		incarnation := apply(pb.CallOf(&pb.RegisterRequest{Node: node})).GetRegister().GetIncarnation()
		apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: shard}}}))
	}
	o, call := table.TakeOffice(0), pb.CallOf(&pb.HeartbeatRequest{Node: "barred"})
	call.Certificate = &pb.Certificate{Prefixes: []string{"a/"}}
	o.Bar(call, 500)
	o.Apply(0, o.TakeProposals()[0])
	for node, refused := range map[string]bool{"barred": true, "inside": true, "outside": false} {
		if refusal := o.RefuseDeletion(pb.CallOf(&pb.ForgetRequest{Node: node, IfNoneSince: new(o.Revision())})); (refusal != nil) != refused {
			t.Errorf("to forget %s, the refusal is {%v}", node, refusal)
		}
	}
}

// The embargo of a restore is due to end just as an acceptance is on its way through the log.
func TestAnEarlierEmbargoEndsNoLaterOne(t *testing.T) {
	o := NewTable(&wire.Head{Embargo: true, BackupTakenAtUnix: 1, FirstRevision: 1}).TakeOffice(0)
	cmd, _ := o.AcceptanceOfLoss(&pb.AcceptLossRequest{}, time.Unix(2e9, 0))
	o.Propose(cmd)
	const acceptedAt = 2 * pb.MaxTTL
	for _, since := range []time.Duration{0, pb.MaxTTL, pb.MaxTTL + 2*time.Second} {
		now := mono.Instant(acceptedAt + since)
		o.LiftEmbargo(now)
		for _, cmd := range o.TakeProposals() {
			o.Apply(now, cmd)
		}
		if o.Embargoed() != (since <= pb.MaxTTL) {
			t.Errorf("%v after the acceptance, it is %v that there is an embargo", since, o.Embargoed())
		}
	}
}
