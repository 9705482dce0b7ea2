package holder

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// TestStories runs the scripts in testdata. Each directive is followed by what the Node did, with
// times in seconds; plain heartbeats and probes are not shown. After a change of behaviour, run
// with -rewrite and read the diff.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{t: t}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.d = d
			s.play()
			if d.Cmd != "start" && d.Cmd != "given" && d.Cmd != "freeze" {
				s.quiesce()
			}
			defer s.log.Reset()
			return s.log.String()
		})
	})
}

type story struct {
	*world
	t    *testing.T
	d    *datadriven.TestData
	last *Op
}

func (s *story) play() {
	switch s.d.Cmd {
	case "start": // A new node, which has done nothing yet.
		s.start()
	case "joined": // A new node, with a session to s1, which relays its calls, and another to the leader s2.
		s.joined()
	case "cluster", "given": // The same, except that the node does not yet get to react to "given".
		s.changeCluster()
	case "advance":
		s.advance(s.duration(s.word(0)))
	case "freeze": // Time passes, and the node does not run.
		s.now = s.now.Add(s.duration(s.word(0)))
		s.changeCluster()
	case "answer":
		s.answerCall()
	case "notice":
		direct, _ := s.node.routing.Carriers()
		notice := &pb.Notice{Canvass: s.list("canvass"), Vacant: uint32(s.number("vacant")), Invite: s.list("invite"), Yield: s.numbers("yield"), Revision: s.number("revision")}
		if s.d.HasArg("roster") {
			notice.Roster = &pb.Roster{Id: s.number("roster"), Shards: strings.Join(s.list("of"), " ") + " "}
		}
		s.node.Delivered(s.now, direct.Session, &pb.Delivery{Notices: []*pb.Notice{notice}})
	case "heartbeats": // shown or hidden, and with them how leases share the node's deadline.
		s.showsBeats = s.word(0) == "shown"
	case "credit": // Every server tells it at once.
		s.credit = pb.NewCredit(int(s.number("window")), s.duration(s.text("gap")))
		for _, l := range s.links {
			s.node.Delivered(s.now, l.Session, &pb.Delivery{Credit: s.credit})
		}
	case "sessions":
		s.say("active and others: %v", s.sessions())
	default:
		s.callNode()
	}
}

func (s *story) callNode() {
	switch s.d.Cmd {
	case "hold":
		s.hold(s.word(0), s.number("token"))
		s.log.Reset()
	case "acquire":
		s.last = s.node.Acquire(s.now, s.word(0))
	case "abandon":
		s.node.Abandon(s.now, s.last, errors.New("abandoned"))
	case "release":
		for _, token := range s.numbers("token") {
			s.node.Release(s.now, Token(token))
		}
	case "put":
		s.last = put(s.word(0), 1)
		s.last.Shed = s.d.HasArg("shed")
		s.node.Submit(s.now, s.last)
	case "get":
		s.node.Submit(s.now, &Op{Call: &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "a", Key: s.word(0)}}}})
	case "stand":
		var candidacies []*pb.Candidacy
		for _, shard := range s.list("for") {
			candidacies = append(candidacies, &pb.Candidacy{Shard: shard})
		}
		for _, shard := range s.list("unfit") {
			candidacies = append(candidacies, &pb.Candidacy{Shard: shard, Unfit: true})
		}
		s.node.Stand(s.now, candidacies, s.list("not"))
		for _, shard := range s.list("then") {
			s.node.Stand(s.now, []*pb.Candidacy{{Shard: shard}}, nil)
		}
	case "kept": // As if the answer to its registration had said so.
		s.node.calls.Kept(int(s.number("count")))
	case "bid":
		s.node.Answer(s.word(0), Reading{Position: s.number("position"), Unsure: s.number("unsure"), Failed: !s.d.HasArg("position"), Epoch: s.number("epoch"), HasEpoch: s.d.HasArg("epoch")})
	case "hung":
		s.node.Hung(s.word(0))
	case "restarted":
		s.node.Restarted(s.now, s.list("shards"))
	case "last":
		s.node.TellLast(Token(s.number("token")), Reading{Position: s.number("position"), Failed: !s.d.HasArg("position"), Down: s.d.HasArg("down")})
	case "hand-over":
		s.node.ReleaseAs(s.now, Token(s.number("token")), pb.ReleaseRequest_PLANNED)
	case "close":
		s.node.Close(s.now)
	case "drop":
		s.node.Drop(s.now)
	case "err":
		s.say("%v", s.node.Err())
	default:
		s.d.Fatalf(s.t, "unknown directive")
	}
}

func (s *story) start() {
	cfg := Config{Servers: s.list("servers"), ClusterID: s.text("id"), Positions: true}
	cfg.Margin = s.duration(s.text("margin"))
	cfg.RenewInterval = 3 * time.Second
	cfg.RenewBatch = int(s.number("batch"))
	if s.d.HasArg("phase") {
		phase := s.duration(s.text("phase"))
		cfg.RenewPhase = func(string) time.Duration { return phase }
	}
	if s.d.HasArg("known") {
		var old world
		old.configure(cmp.Or(s.number("number"), 1), s.list("known")...)
		cfg.Known = old.config
	} else if cfg.Servers == nil {
		cfg.Servers = []string{"s1"}
	}
	var err error
	if s.world, err = newWorld(1, cfg); err != nil {
		s.d.Fatalf(s.t, "%v", err)
	}
}

func (s *story) joined() {
	s.start()
	s.leader = "s2"
	s.states["s3"] = down
	s.advance(15 * time.Second)
	delete(s.states, "s3")
	s.now = s.node.heartbeats.Next() // So that heartbeats fall on round numbers.
	if s.d.HasArg("phase") {
		s.advance(3*time.Second - time.Duration(s.now%mono.Instant(3*time.Second)))
	}
	s.quiesce()
	s.began = s.now
	s.log.Reset()
}

func (s *story) changeCluster() {
	for _, state := range []string{"up", silent, down, holding, noQuorum, idle, foreign, outdated} {
		for _, server := range s.list(state) {
			s.states[server] = state
		}
	}
	if s.d.HasArg("leader") {
		s.elect(s.text("leader"))
	}
	if s.d.HasArg("config") {
		s.configure(s.number("config"), s.list("servers")...)
	}
	if s.d.HasArg("source") {
		s.source = s.list("source")
	}
	for _, server := range s.list("missed") {
		s.missed = append(s.missed, serverID(server))
	}
	for _, token := range s.numbers("stale") {
		delete(s.live, token)
	}
	if s.d.HasArg("keeps") {
		s.revoked = s.text("keeps") == "nothing"
	}
	for i, token := range s.numbers("tokens") {
		s.live[token] = s.list("unheard")[i] // Granted, and the answer lost.
	}
}

func (s *story) answerCall() {
	answer := &pb.Answer{}
	if s.d.HasArg("token") {
		answer = grant(s.number("token"))
	} else if s.word(0) == "heartbeat" && !s.d.HasArg("refuse") {
		answer = nil
	} else if s.d.HasArg("tokens") {
		answer.Response = &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: s.numbers("tokens")}}
	} else if s.d.HasArg("stale") {
		answer.Response = &pb.Answer_ReleaseMany{ReleaseMany: &pb.ReleaseManyResponse{Stale: s.numbers("stale")}}
	} else if s.d.HasArg("refuse") {
		answer = pb.Refuse(pb.Reason(pb.Reason_value[s.text("refuse")]), "").After(s.duration(s.text("hint"))).Answer()
	}
	if s.d.HasArg("revision") {
		answer.Revision = s.number("revision")
	}
	if !s.answer(s.text("at"), s.word(0), answer) {
		s.d.Fatalf(s.t, "no such call is waiting")
	}
}

func (s *story) word(i int) string { return s.d.CmdArgs[i].Key }

func (s *story) list(key string) []string {
	arg, _ := s.d.Arg(key)
	return arg.Vals
}

func (s *story) text(key string) string { return strings.Join(s.list(key), "") }

func (s *story) numbers(key string) (numbers []uint64) {
	for _, text := range s.list(key) {
		n, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			s.d.Fatalf(s.t, "%v", err)
		}
		numbers = append(numbers, n)
	}
	return numbers
}

func (s *story) number(key string) uint64 { return append(s.numbers(key), 0)[0] }

func (s *story) duration(text string) time.Duration {
	d, err := time.ParseDuration(cmp.Or(text, "0"))
	if err != nil {
		s.d.Fatalf(s.t, "%v", err)
	}
	return d
}
