package registry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// TestStories plays the scripts in testdata on two tables that apply the same log: the leader's, and
// that of the follower who would succeed it. A block is some commands, one to a line, and then what
// they showed. Times are in seconds.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &story{t: t}
		s.start(&wire.Head{})
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			first := d.Cmd
			for _, arg := range d.CmdArgs {
				first += " " + arg.String()
			}
			for line := range strings.Lines(first + "\n" + d.Input) {
				s.words = strings.Fields(line)
				s.play()
			}
			defer s.out.Reset()
			return s.out.String()
		})
	})
}

type story struct {
	t     *testing.T
	words []string
	out   strings.Builder

	now              time.Duration
	leader, follower *server
	leaderState      *LeaderState
	disk             disk // The follower's.
}

type server struct {
	*Table
	started time.Duration
}

func (s *story) clock(of *server) mono.Instant { return mono.Instant(s.now - of.started) }

func (s *story) start(head *wire.Head) {
	s.leader, s.follower = &server{NewTable(head), s.now}, &server{NewTable(head), s.now}
	s.leaderState = s.leader.TakeOffice(0)
	s.disk = newDisk()
}

func (s *story) play() {
	now := s.clock(s.leader)
	switch s.words[0] {
	case "restored": // revision=N taken=SECONDS: a new cluster, from a backup.
		s.start(&wire.Head{Revision: s.number("revision"), Embargo: true, BackupTakenAtUnix: int64(s.number("taken"))})
	case "raise": // wall=SECONDS, as a leader does on taking office.
		if err := s.leaderState.RaiseRevision(time.Unix(int64(s.number("wall")), 0)); err != nil {
			s.say("%v", err)
		}
		s.commit()
	case "propose": // CALL, which waits for commit.
		s.words = s.words[1:]
		s.leaderState.Propose(s.command())
	case "commit":
		s.commit()
	case "run": // DURATION [uncommitted] [slowly]
		s.run(s.duration(s.words[1]), slices.Contains(s.words, "uncommitted"))
	case "elect": // The two change places, and what was proposed is lost.
		s.elect()
	case "hand-over": // As elect, but the leader has told of silent nodes.
		silences, crowd := s.leaderState.Silences(now)
		s.elect()
		s.leaderState.Inherit(s.clock(s.leader), silences, crowd)
	case "remind": // As when a server has returned.
		s.leaderState.Remind(true)
	case "restart": // The follower does, from its disk.
		s.follower = &server{s.disk.load(s.t, s.leader.Table), s.now}
	case "renew": // NODE [token=N] [in_part=yes], or NODE SHARD token=N.
		s.say("%s: %s", s.line(), describe(s.leaderState.Renew(now, s.renewal())))
	case "keep": // NODE [token=N] [in_part=yes] [sum=N] [late=yes] [first=N [last=N]], where first makes the list complete.
		s.say("%s: %s", s.line(), describeKept(s.leaderState.Renew(now, s.keeping())))
	case "interim": // [logged] RENEW-OR-KEEP, at the follower. With logged, its log has what is proposed.
		line := s.line()
		answer := s.interim()
		if s.words[0] == "keep" && answer != nil && !answer.GetHeartbeat().Kept {
			s.say("%s: %s, nothing kept", line, describe(answer))
		} else {
			s.say("%s: %s", line, describe(answer))
		}
	case "revoke": // SHARD token=N
		s.say("%s: %s", s.line(), describe(s.leaderState.Revoke(&pb.RevokeRequest{Shard: s.words[1], Token: s.number("token")})))
	case "standing": // NODE
		s.say("%s: live %t; %d leases are unusable", s.line(), s.leaderState.Live(now, s.leaderState.NodeNamed(s.words[1])), s.leaderState.Unusable(now))
	case "reacquire": // As acquire, but brought to the leader state after a round.
		s.say("%s: %s", s.line(), describe(s.leaderState.Acquire(now, s.acquire())))
	case "grantable":
		s.say("%s: %t", s.line(), s.leaderState.Grantable(now, s.acquire()))
	case "check": // SHARD token=N
		s.say("%s: %s", s.line(), describe(cmp.Or(lease.Refused(s.leaderState.Check(s.words[1], lease.Token(s.number("token")))), &pb.Answer{})))
	case "show": // SHARD
		s.show(s.leaderState.Shard(s.leaderState.ShardNamed(s.words[1])))
	default: // CALL, through the log.
		s.leaderState.Propose(s.command())
		s.commit()
	}
}

func (s *story) elect() {
	s.leaderState.Leave()
	s.leader, s.follower = s.follower, s.leader
	s.leaderState = s.leader.TakeOffice(s.clock(s.leader))
}

// command reads VERB NODE [SHARD]. A call is made by the newest incarnation unless it says as=N.
func (s *story) command() *wire.Command {
	node, id, c := s.words[1], s.number("id"), &pb.Call{}
	var since *uint64
	if s.option("since") != "" {
		since = new(s.number("since"))
	}
	switch s.words[0] {
	case "register":
		interval := durationpb.New(s.duration(cmp.Or(s.option("heartbeat"), "0s")))
		c.Request = &pb.Call_Register{Register: &pb.RegisterRequest{Node: node, RequestId: id, HeartbeatInterval: interval, IfNoneSince: cmp.Or(since, new(uint64(math.MaxUint64)))}}
	case "deregister": // NODE [all | token=N]
		r := &pb.DeregisterRequest{Node: node, Incarnation: s.incarnation(), Release: &pb.DeregisterRequest_ReleaseToken{ReleaseToken: s.number("token")}}
		if slices.Contains(s.words, "all") {
			r.Release = &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}
		}
		c = pb.CallOf(r)
	case "acquire":
		c.Request = &pb.Call_Acquire{Acquire: s.acquire()}
	case "accept": // NODE SHARD,SHARD [permitted=SHARD,SHARD]
		terms, permitted := s.acquire(), strings.Split(cmp.Or(s.option("permitted"), s.words[2]), ",")
		r := &pb.AcceptRequest{Node: node, Incarnation: terms.Incarnation, Shards: strings.Split(terms.Shard, ","), Ttl: terms.Ttl, RequestId: id}
		c.Request = &pb.Call_Accept{Accept: s.leaderState.Narrow(s.clock(s.leader), r, each(func(shard lease.ShardID) bool {
			return slices.Contains(permitted, s.leaderState.Shard(shard).Name)
		}))}
	case "release":
		c.Request = &pb.Call_Release{Release: &pb.ReleaseRequest{Node: node, Incarnation: s.incarnation(), Shard: s.words[2], Token: s.number("token")}}
	case "releases": // NODE SHARD:TOKEN,SHARD:TOKEN
		r := &pb.ReleaseManyRequest{Node: node, Incarnation: s.incarnation()}
		for held := range strings.SplitSeq(s.words[2], ",") {
			shard, text, _ := strings.Cut(held, ":")
			token, _ := strconv.ParseUint(text, 10, 64)
			r.Shards, r.Tokens = append(r.Shards, shard), append(r.Tokens, token)
		}
		c = pb.CallOf(s.leaderState.NarrowRelease(r))
	case "put":
		c.Request = &pb.Call_Put{Put: &pb.PutRequest{Node: node, Incarnation: s.incarnation(), Shard: s.words[2], Token: s.number("token")}}
	case "stand":
		candidacy := &pb.Candidacy{Shard: s.words[2], Unfit: slices.Contains(s.words, "unfit")}
		c.Request = &pb.Call_Stand{Stand: &pb.StandRequest{Node: node, Incarnation: s.incarnation(), RequestId: id, Candidacies: []*pb.Candidacy{candidacy}}}
	case "withdraw":
		c.Request = &pb.Call_Stand{Stand: &pb.StandRequest{Node: node, Incarnation: s.incarnation(), RequestId: id, Withdrawn: s.words[2:3]}}
	case "move":
		c.Request = &pb.Call_Move{Move: &pb.MoveRequest{Node: node, Shard: s.words[2], IfNoneSince: since}}
	case "drain", "undrain":
		c.Request = &pb.Call_Drain{Drain: &pb.DrainRequest{Node: node, Undo: s.words[0] == "undrain", IfNoneSince: since}}
	default:
		s.t.Fatalf("there is no command %q", s.words[0])
	}
	return &wire.Command{Kind: &wire.Command_Call{Call: c}}
}

func (s *story) acquire() *pb.AcquireRequest {
	return &pb.AcquireRequest{
		Node: s.words[1], Incarnation: s.incarnation(), Shard: s.words[2],
		Ttl: durationpb.New(s.duration(cmp.Or(s.option("ttl"), "10s"))), RequestId: s.number("id"),
	}
}

func (s *story) renewal() *pb.Call {
	node, token := s.words[1], s.number("token")
	if len(s.words) > 2 && !strings.Contains(s.words[2], "=") {
		held := []*pb.RenewRequest_Held{{Shard: s.words[2], Token: token}}
		return &pb.Call{Request: &pb.Call_Renew{Renew: &pb.RenewRequest{Node: node, Incarnation: s.incarnation(), Leases: held}}}
	}
	heartbeat := &pb.HeartbeatRequest{Node: node, Incarnation: s.incarnation()}
	if token != 0 {
		heartbeat.Tokens = []uint64{token}
	}
	heartbeat.InPart = s.option("in_part") != ""
	return &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: heartbeat}}
}

func (s *story) keeping() *pb.Call {
	call := s.renewal()
	call.GetHeartbeat().KeepAll = true
	call.GetHeartbeat().Late = s.option("late") != ""
	if s.option("sum") != "" {
		call.GetHeartbeat().IfTokenSum = new(s.number("sum"))
	}
	if s.option("first") != "" {
		call.GetHeartbeat().Complete = &pb.TokenRange{First: s.number("first"), Last: cmp.Or(s.number("last"), math.MaxUint64)}
	}
	return call
}

func (s *story) interim() *pb.Answer {
	interim := s.follower.BeginInterim()
	s.words = s.words[1:]
	if s.words[0] == "logged" {
		s.words = s.words[1:]
		for _, cmd := range s.leaderState.Queued() {
			interim.Foresee(cmd)
		}
	}
	call := s.renewal()
	if s.words[0] == "keep" {
		call = s.keeping()
	}
	return interim.Renew(call)
}

func (s *story) incarnation() uint64 {
	if n := s.leaderState.NodeNamed(s.words[1]); n != nil && s.option("as") == "" {
		return n.Incarnation
	}
	return s.number("as")
}

func (s *story) run(d time.Duration, uncommitted bool) {
	for end := s.now + d; s.now < end; {
		s.now += 10 * time.Millisecond
		s.leaderState.Sweep(s.clock(s.leader), slices.Contains(s.words, "slowly"))
		s.leaderState.LiftEmbargo(s.clock(s.leader))
		if !uncommitted {
			s.commit()
		}
	}
}

func (s *story) commit() {
	for _, cmd := range s.leaderState.TakeProposals() {
		answer := s.leader.Apply(s.clock(s.leader), cmd)
		if other := s.follower.Apply(s.clock(s.follower), cmd); describe(other) != describe(answer) {
			s.t.Fatalf("the leader says %v to %v, and the follower %v", answer, cmd, other)
		}
		s.report(cmd, answer)
	}
	s.leader.TakeChanges()
	s.disk.store(s.follower.TakeChanges())
}

// report rounds times down to a tenth of a second.
func (s *story) report(cmd *wire.Command, answer *pb.Answer) {
	at := s.now.Truncate(100 * time.Millisecond).Seconds()
	switch k := cmd.Kind.(type) {
	case *wire.Command_Expire:
		if tokens := k.Expire.Tokens; len(tokens) == 1 {
			s.say("%.1f: token %d expires", at, tokens[0])
		} else {
			s.say("%.1f: tokens %v expire", at, tokens)
		}
	case *wire.Command_Suspect:
		s.say("%.1f: %s is silent; suspected: %t", at, k.Suspect.Node, s.leader.NodeNamed(k.Suspect.Node).Suspected())
	case *wire.Command_Revoke:
		s.say("%.1f: tokens %v are revoked", at, k.Revoke.Tokens)
	case *wire.Command_Remind:
		s.say("%.1f: %s has %v left", at, k.Remind.Node, time.Duration(k.Remind.RemainingNs))
	case *wire.Command_Warn:
		s.say("%.1f: %s is warned", at, k.Warn.Node)
	case *wire.Command_Clear:
		s.say("%.1f: %s is cleared", at, k.Clear.Node)
	case *wire.Command_LiftEmbargo:
		s.say("%.1f: the embargo ends", at)
	case *wire.Command_RaiseRevision:
		s.say("%.1f: the revision is raised to %d", at, s.leader.Revision())
	case *wire.Command_Call:
		request := k.Call.ProtoReflect()
		outcome := describe(answer)
		if answer == nil {
			outcome = "passed on"
		}
		s.say("%s: %s", request.WhichOneof(request.Descriptor().Oneofs().Get(0)).Name(), outcome)
	}
}

func (s *story) show(shard *lease.Shard) {
	var candidates []string
	for _, c := range shard.Candidates {
		candidates = append(candidates, s.leaderState.NameOf(c.Node))
	}
	s.say("%s: holder %q, token %d, successor %q, candidates %v",
		s.line(), s.leaderState.NameOf(shard.Holder), shard.Token, s.leaderState.NameOf(shard.Successor), candidates)
}

func describe(a *pb.Answer) string {
	switch {
	case a == nil:
		return "waits"
	case a.GetRefusal() != nil:
		return a.GetRefusal().Reason.String()
	case a.GetRegister() != nil:
		return fmt.Sprint("incarnation ", a.GetRegister().Incarnation)
	case a.GetAcquire() != nil:
		return fmt.Sprint("token ", a.GetAcquire().Token)
	case len(a.GetReleaseMany().GetStale()) > 0:
		return fmt.Sprint("stale ", a.GetReleaseMany().Stale)
	case a.GetAccept() != nil:
		return fmt.Sprint("tokens ", a.GetAccept().Tokens)
	case len(a.GetHeartbeat().GetStale())+len(a.GetRenew().GetStale()) > 0:
		return "stale"
	case len(a.GetHeartbeat().GetWithheld()) > 0:
		return fmt.Sprint("withholds ", a.GetHeartbeat().Withheld)
	}
	return "ok"
}

func describeKept(a *pb.Answer) string {
	text := describe(a)
	if r := a.GetHeartbeat(); r != nil {
		text += fmt.Sprint(", sum ", r.TokenSum)
		if !r.Kept {
			text += ", nothing kept"
		}
		for _, orphan := range r.Orphans {
			text += fmt.Sprintf(", orphan %s#%d", orphan.Shard, orphan.Token)
		}
	}
	return text
}

func (s *story) line() string                   { return strings.Join(s.words, " ") }
func (s *story) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *story) option(key string) string {
	for _, word := range s.words {
		if value, ok := strings.CutPrefix(word, key+"="); ok {
			return value
		}
	}
	return ""
}

func (s *story) number(key string) uint64 {
	n, err := strconv.ParseUint(cmp.Or(s.option(key), "0"), 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *story) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

func each(permitted func(lease.ShardID) bool) func([]lease.ShardID, lease.NodeID) []bool {
	return func(shards []lease.ShardID, _ lease.NodeID) (verdicts []bool) {
		for _, id := range shards {
			verdicts = append(verdicts, permitted(id))
		}
		return verdicts
	}
}
