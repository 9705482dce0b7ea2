package replica_test

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lineage/lineagetest"
	"tenure/verify/sim/world"
)

// Every story is about one shard. Calls are made by the node n1, unless they say node=NAME.
const shard = "orders"

type callers struct {
	incarnations map[string]uint64
	token        uint64 // The last that any acquire returned.
	open         int
}

func newCallers() callers { return callers{incarnations: map[string]uint64{}} }

func (s *script) callOn(c command) {
	switch c.verb {
	case "ask": // SERVER CALL [via=session|any] [seen=REVISION] [follow=yes, see world.Follow]. It waits for the answer.
		s.wait(s.send(c, s.show(c)))
	case "send": // The same, but the answer shows when it comes. With every=DURATION [for=DURATION] it never does.
		if every := c.options["every"]; every != "" {
			s.repeat(s.duration(every), s.Now()+s.duration(cmp.Or(c.options["for"], "24h")), func() { s.send(c, func(*pb.Answer) {}) })
		} else {
			s.send(c, s.show(c))
		}
	case "holds": // NODE [ttl=DURATION] [heartbeat=DURATION]: the node registers, and gets the shard.
		s.must(parse("ask leader register node=" + c.words[0] + " heartbeat=" + c.options["heartbeat"]))
		s.must(parse("ask leader acquire node=" + c.words[0] + " ttl=" + c.options["ttl"]))
	}
}

func (s *script) must(c command) {
	s.wait(s.send(c, func(a *pb.Answer) {
		if a == nil || a.GetRefusal() != nil {
			s.show(c)(a)
		}
	}))
}

func (s *script) wait(answered *bool) {
	if !s.RunUntil(world.Promptly, func() bool { return *answered }) {
		s.say("no answer")
	}
}

func (s *script) repeat(every time.Duration, until world.Time, do func()) {
	if s.Now() < until {
		do()
		s.After(every, func() { s.repeat(every, until, do) })
	}
}

func (s *script) send(c command, then func(*pb.Answer)) (answered *bool) {
	node, answered := cmp.Or(c.options["node"], "n1"), new(false)
	call, server := s.call(node, c), s.server(c.words[0])
	if seen := s.number(c.options["seen"]); seen != 0 {
		call.Stamp = lineagetest.Lost(s.Config().ClusterId, seen)
	}
	submit := server.Call
	switch c.options["via"] {
	case "session":
		submit = server.Relay
	case "any":
		submit = server.Read
	}
	if once := submit; c.options["follow"] == "yes" {
		submit = func(call *pb.Call, then func(*pb.Answer)) { world.Follow(once, call, then) }
	}
	s.open++
	submit(call, func(a *pb.Answer) {
		s.open, *answered = s.open-1, true
		s.incarnations[node] = max(s.incarnations[node], a.GetRegister().GetIncarnation())
		s.token = max(s.token, a.GetAcquire().GetToken())
		then(a)
	})
	return answered
}

func (s *script) call(node string, c command) *pb.Call {
	incarnation, args := s.incarnations[node], c.words[2:]
	switch c.words[1] {
	case "register": // [heartbeat=DURATION]
		r := &pb.RegisterRequest{Node: node, IfNoneSince: new(uint64(math.MaxUint64))} // It may be load, which must be logged.
		if interval := c.options["heartbeat"]; interval != "" {
			r.HeartbeatInterval = durationpb.New(s.duration(interval))
		}
		return pb.CallOf(r)
	case "acquire": // [ttl=DURATION] [id=REQUEST]
		ttl := durationpb.New(s.duration(cmp.Or(c.options["ttl"], "60s")))
		return pb.CallOf(&pb.AcquireRequest{Shard: shard, Node: node, Incarnation: incarnation, Ttl: ttl, RequestId: s.number(c.options["id"])})
	case "renew":
		return &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: node, Incarnation: incarnation, Tokens: []uint64{s.token}}}}
	case "release":
		return &pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{Shard: shard, Token: s.token, Node: node, Incarnation: incarnation}}}
	case "stand": // [step=N] [id=REQUEST]: for as many shards as one call may name, or every Nth of those. The names are long.
		r := &pb.StandRequest{Node: node, Incarnation: incarnation, RequestId: s.number(c.options["id"])}
		for i := 0; i < pb.MaxShards; i += int(max(1, s.number(c.options["step"]))) {
			r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: fmt.Sprintf("%0250d", i), Unfit: true})
		}
		return &pb.Call{Request: &pb.Call_Stand{Stand: r}}
	case "offer": // To be a candidate for the shard.
		return pb.CallOf(&pb.StandRequest{Node: node, Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: shard}}})
	case "poll": // A heartbeat that names no lease.
		return pb.CallOf(&pb.HeartbeatRequest{Node: node, Incarnation: incarnation})
	case "accept": // [after=shard]: the first of the shards that it stands for, and before it the one of the other calls.
		r := &pb.AcceptRequest{Node: node, Incarnation: incarnation, Shards: []string{fmt.Sprintf("%0250d", 0)}, Ttl: durationpb.New(pb.MaxTTL), RequestId: 1}
		if c.options["after"] == "shard" {
			r.Shards = []string{shard, r.Shards[0]}
		}
		return &pb.Call{Request: &pb.Call_Accept{Accept: r}}
	case "bid": // [canvassed=REVISION]
		at := s.number(cmp.Or(c.options["canvassed"], "1"))
		return &pb.Call{Request: &pb.Call_Bid{Bid: &pb.BidRequest{Node: node, Incarnation: incarnation, Bids: []*pb.BidRequest_Bid{{Shard: shard, CanvassedAt: at}}}}}
	case "holder":
		return &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: shard}}}
	case "put": // KEY VALUE [id=REQUEST] [pad=BYTES]
		return &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{
			Shard: shard, Token: s.token, Node: node, Incarnation: incarnation, RequestId: s.number(c.options["id"]),
			Key: args[0], Value: []byte(args[1] + strings.Repeat(" ", int(s.number(c.options["pad"])))),
		}}}
	case "delete": // KEY
		return pb.CallOf(&pb.DeleteRequest{Shard: shard, Token: s.token, Node: node, Incarnation: incarnation, Key: args[0]})
	case "get": // KEY
		return &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: shard, Key: args[0]}}}
	case "reshape": // SERVER...; those not yet named start as spares.
		for _, name := range args {
			s.Server(name)
		}
		return pb.CallOf(&pb.ReshapeRequest{Voters: args, IfNoneSince: s.date(c)})
	case "pause":
		return pb.CallOf(&pb.PauseRequest{Duration: durationpb.New(time.Hour), IfNoneSince: s.date(c)})
	case "accept-loss":
		return pb.CallOf(&pb.AcceptLossRequest{LeasesEnded: true})
	case "cancel":
		return &pb.Call{Request: &pb.Call_Cancel{Cancel: &pb.CancelRequest{}}}
	case "transfer": // SERVER [term=N]
		return &pb.Call{Request: &pb.Call_Transfer{Transfer: &pb.TransferRequest{Name: args[0], IfTerm: s.number(c.options["term"])}}}
	}
	s.t.Fatalf("there is no call %q", c.words[1])
	return nil
}

// date reads the option since=REVISION.
func (s *script) date(c command) *uint64 {
	if c.options["since"] == "" {
		return nil
	}
	return new(s.number(c.options["since"]))
}

func (s *script) show(c command) func(*pb.Answer) {
	return func(a *pb.Answer) { s.say("%s: %s", strings.Join(c.words[1:], " "), describeAnswer(a)) }
}

func describeAnswer(a *pb.Answer) string {
	switch r := a.GetResponse().(type) {
	case *pb.Answer_Refusal:
		return r.Refusal.Reason.String()
	case *pb.Answer_Heartbeat:
		if r.Heartbeat.Interim {
			return "ok, in the interim"
		}
		if notice := r.Heartbeat.Notice; notice != nil {
			return fmt.Sprintf("canvassed for %v, invited to %v", notice.Canvass, notice.Invite)
		}
		return "stale"
	case *pb.Answer_Accept:
		return fmt.Sprintf("%v at revision %d", r.Accept.Tokens, a.Revision)
	case *pb.Answer_Lease:
		return cmp.Or(r.Lease.Holder, "nobody")
	case *pb.Answer_GetMeta:
		return strings.TrimSpace(string(r.GetMeta.Value))
	case *pb.Answer_Reshape:
		return fmt.Sprintf("change %d", r.Reshape.Change.Id)
	case *pb.Answer_Cancel:
		return describeChange(r.Cancel.Change)
	case *pb.Answer_Transfer:
		return r.Transfer.Leader + " leads"
	}
	if a == nil {
		return "the server is gone"
	}
	return "ok"
}
