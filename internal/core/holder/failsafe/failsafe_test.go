package failsafe

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

// These try the rules that depend on the order of a holder's messages. Package outages has the stories of whole clusters.

const ttl, incarnation = 3 * time.Second, 5

// A bench is the node "holder", with the leases 10 and 11, each of which the node "standby" sponsors.
type bench struct {
	*Holder
	t       *testing.T
	now     mono.Instant
	traffic calls.Traffic
	asking  Asking
}

func newBench(t *testing.T) *bench {
	b, alarm := &bench{t: t}, &mono.Alarm{}
	cfg := Config{Berth: 1, TTL: ttl, HeartbeatInterval: ttl / 6, ClusterID: func() string { return "cluster" }}
	table, book := calls.New(calls.Config{Node: "holder", Timeout: ttl}, alarm, &b.traffic), leases.New(leases.Terms{TTL: ttl}, new([]leases.Event))
	table.Registered(incarnation)
	b.Holder = NewHolder(cfg, alarm, table, book, NewSponsor(0, cfg, alarm, table), &b.asking)
	for _, l := range []leases.Lease{{Shard: "a", Token: 10}, {Shard: "b", Token: 11}} {
		book.Seek(l.Shard)
		book.Take(0, leases.Grant{Lease: l})
	}
	b.Outdated(0, &pb.Outdated{Tokens: []uint64{10, 11}, AsOf: 11})
	b.renew(0, 11)
	b.list(b.called(), 12)
	return b
}

// renew answers a heartbeat that keeps all.
func (b *bench) renew(sent mono.Instant, revision uint64, withheld ...uint64) {
	beat, response := &pb.HeartbeatRequest{KeepAll: true}, &pb.HeartbeatResponse{Kept: true, Withheld: withheld}
	b.book.Renewed(b.now, sent, beat, response)
	b.Renewed(b.now, &calls.Op{Call: pb.CallOf(beat), Sent: sent, Answer: &pb.Answer{Revision: revision, Response: &pb.Answer_Heartbeat{Heartbeat: response}}})
}

// called returns the call that has been started since the last time, or nil.
func (b *bench) called() (op *calls.Op) {
	if len(b.traffic.Started) > 0 {
		op, b.traffic.Started = b.traffic.Started[0], nil
	}
	return op
}

func (b *bench) list(op *calls.Op, at uint64) {
	lists := &pb.SponsorLists{Sponsors: []*pb.Sponsor{{Node: "holder", Berth: 1}, {Node: "standby", Berth: 2, Address: "there"}}}
	for _, token := range op.Call.GetSponsor().Tokens {
		lists.Tokens, lists.ListedAt, lists.Sizes, lists.Members = append(lists.Tokens, token), append(lists.ListedAt, at), append(lists.Sizes, 2), append(lists.Members, 0, 1)
	}
	op.Answer = &pb.Answer{Response: &pb.Answer_Sponsor{Sponsor: &pb.SponsorResponse{Lists: lists}}}
	b.Listed(b.now, op)
}

// askAt returns the standby's promise for the ask that is then due.
func (b *bench) askAt(at time.Duration) *pb.Promise {
	b.t.Helper()
	b.now, b.asking = mono.Instant(at), Asking{}
	if b.Tick(b.now); !slices.Equal(b.asking.AskOf, []Peer{{"standby", "there"}}) {
		b.t.Fatalf("at %v the holder asks %v", at, b.asking.AskOf)
	}
	return &pb.Promise{Ask: b.asking.Ask, Node: "standby", Berth: 2}
}

func (b *bench) holdsAt(at time.Duration, want ...string) {
	b.t.Helper()
	got := slices.DeleteFunc([]string{"a", "b"}, func(shard string) bool { _, held := b.book.Held(mono.Instant(at), shard); return !held })
	if !slices.Equal(got, want) {
		b.t.Errorf("at %v it holds %v, want %v", at, got, want)
	}
}

const s = time.Second

func TestAPromiseCountsFromItsAskAndOnlyFromTheBerthThatIsListed(t *testing.T) {
	b := newBench(t)
	promise := b.askAt(2 * s)
	b.now = b.now.Add(s / 2)
	b.Promised(b.now, &pb.Promise{Ask: promise.Ask, Node: "standby", Berth: 3})
	b.Promised(b.now, &pb.Promise{Ask: &pb.Ask{ClusterId: "cluster", Incarnation: incarnation - 1, Number: promise.Ask.Number}, Node: "standby", Berth: 2})
	b.Promised(b.now, &pb.Promise{Node: "standby", Berth: 2})
	b.holdsAt(3 * s)
	b.Promised(b.now, promise)
	b.holdsAt(2*s+mono.AtMost(ttl)-1, "a", "b")
	b.holdsAt(2*s + mono.AtMost(ttl))
}

func TestAPromiseDoesNotBringBackALeaseThatHasLapsed(t *testing.T) {
	b := newBench(t)
	b.Promised(mono.Instant(3*s), b.askAt(2*s))
	b.holdsAt(3 * s)
}

// The sponsor may have retracted at revision 20, for the sake of a revocation.
func TestAPromiseDoesNotCountForALeaseThatWasWithheld(t *testing.T) {
	b := newBench(t)
	b.renew(0, 20, 10)
	promise := b.askAt(2 * s)
	if promise.Ask.Revision != 20 {
		t.Errorf("the ask has the revision %d, which would be refused", promise.Ask.Revision)
	}
	b.Promised(b.now, promise)
	b.holdsAt(4*s, "b")
}

func TestNoListIsChangedWhileItsLeaseLeansOnIt(t *testing.T) {
	b := newBench(t)
	b.Outdated(b.now, &pb.Outdated{Tokens: []uint64{10}, AsOf: 12})
	promise := b.askAt(2 * s)
	b.Promised(b.now, promise)
	if b.renew(mono.Instant(s), 13); b.called() != nil {
		t.Error("it calls after a renewal that gives less time than the promise")
	}
	if b.renew(b.now, 13); b.called() == nil {
		t.Error("it does not call after one that gives as much")
	}
}

func TestNoPromiseCountsUntilAChangeIsHeardOf(t *testing.T) {
	b := newBench(t)
	b.Outdated(b.now, &pb.Outdated{Tokens: []uint64{10}, AsOf: 12})
	b.renew(0, 13)
	b.list(b.called(), 12) // The log has refused this copy, and may yet take another.
	b.renew(0, 13)
	again := b.called()
	promise := b.askAt(2 * s)
	b.Promised(b.now, promise)
	b.holdsAt(4*s, "b")
	b.list(again, 14)
	promise = b.askAt(5 * s / 2)
	b.Promised(b.now, promise)
	b.holdsAt(5*s, "a", "b")
}

func TestAFenceOutlastsTheMemoryOfItsHolder(t *testing.T) {
	b := newBench(t)
	promised := func(cluster string, holder, revision uint64) bool {
		return b.own.Asked(b.now, &pb.Ask{ClusterId: cluster, Incarnation: holder, Revision: revision}) != nil
	}
	b.own.GiveUp(b.now, &pb.Rounds{Holders: []uint64{7}, Rounds: []uint64{20}})
	b.own.Tick(b.now)
	if promised("cluster", 7, 19) || !promised("cluster", 7, 20) || !promised("cluster", 8, 19) || promised("another", 8, 19) {
		t.Error("the fence is not just for that holder, and for the revisions below its round")
	}
	b.now = b.now.Add(2 * pb.MaxTTL)
	if b.own.Tidy(b.now); len(b.own.holders) != 0 || promised("cluster", 7, 19) {
		t.Errorf("it remembers %d holders, or has forgotten the fence", len(b.own.holders))
	}
}
