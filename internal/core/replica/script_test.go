package replica_test

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// TestScripts plays the stories in testdata on real replicas in a calm simulated world, which checks
// every promise at every step. A block is some commands, one to a line, and then what they showed.
// The commands are in play (time, faults), network_test.go and calls_test.go. "leader" stands for the
// server in office. A story that fails prints the world's trace.
//
// A story in which a server starts, or that says so, is played twice: by default, and under --restart=majority with no sync markers. It must show the
// same both times, unless it is founded as "strict" or as "majority". One for "majority" has the default for its twin, in which
// servers may wait where the story has them serve, and every promise must hold all the same.
//
// `make mutants` takes out, one at a time, the guard that each story is about, and requires it to fail.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Parallel()
		s := &script{t: t}
		t.Cleanup(func() {
			if t.Failed() {
				t.Logf("the trace (of the twin: %t):\n%s", s.twin, &s.trace)
			}
		})
		datadriven.RunTest(t, path, s.playBlock)
		if story, _ := os.ReadFile(path); !t.Failed() && hasTwin.Match(story) {
			*s = script{t: t, twin: true}
			datadriven.RunTest(t, path, s.playBlock)
		}
	})
}

var hasTwin = regexp.MustCompile(`(?m)^start |^found .* (majority|twice)`)

type script struct {
	*world.World
	t          testing.TB
	out, trace strings.Builder
	// It is being played in the other mode, and in that only the world's promises are asked of it.
	twin, onlyPromises bool

	backups map[string]*world.Disk
	left    map[string]world.Image // The machines that servers have moved from.
	network
	callers
}

// A command is a verb, some words, and some options of the form key=value.
type command struct {
	verb    string
	words   []string
	options map[string]string
}

func parse(line string) command {
	fields := strings.Fields(line)
	c := command{verb: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if key, value, ok := strings.Cut(field, "="); ok {
			c.options[key] = value
		} else {
			c.words = append(c.words, field)
		}
	}
	return c
}

func (c command) has(word string) bool { return slices.Contains(c.words, word) }

func (s *script) playBlock(_ *testing.T, d *datadriven.TestData) string {
	first := d.Cmd
	for _, arg := range d.CmdArgs {
		first += " " + arg.String()
	}
	for line := range strings.Lines(first + "\n" + d.Input) {
		if s.play(parse(line)); s.Err() != nil {
			d.Fatalf(s.t, "%s: %v", strings.TrimSpace(line), s.Err())
		}
	}
	defer s.out.Reset()
	if s.onlyPromises {
		return d.Expected
	}
	return s.out.String()
}

func (s *script) play(c command) {
	if s.onlyPromises && c.verb != "until" && c.has("leader") && s.Leader() == nil {
		return
	}
	switch c.verb {
	case "found": // SERVER... [strict|majority|twice] [keep=ENTRIES] [flush=EVERY] [cache=BYTES] [timeout=DURATION]. The first comes to lead.
		s.found(c)
	case "run": // DURATION
		s.Run(s.duration(c.words[0]))
	case "latency": // DURATION, one way.
		s.Latency = world.Range{Min: s.duration(c.words[0]), Max: s.duration(c.words[0])}
	case "until": // CONDITION [within=DURATION]. It shows nothing unless the time runs out.
		within := cmp.Or(c.options["within"], "5s")
		if !s.RunUntil(s.duration(within), s.condition(c)) {
			s.say("not within %s", within)
		}
	case "fork": // See world.Fork.
		s.Fork()
	case "status": // [SERVER...]
		s.status(c.words)
	case "awaits": // SERVER...
		for _, name := range c.words {
			s.say("%s awaits %v", name, s.Server(name).Status().Description.Awaits)
		}
	case "censuses": // SERVER...: how many each has answered. One that was not needed costs an election.
		for _, name := range c.words {
			s.say("%s has answered %d", name, len(answerNote(name).FindAllString(s.trace.String(), -1)))
		}
	case "handovers": // Each that a leader has begun.
		for _, found := range handoverNote.FindAllStringSubmatch(s.trace.String(), -1) {
			s.say("%s %s", found[1], found[2])
		}
	case "ready": // What /readyz says.
		ready := slices.DeleteFunc(slices.Clone(s.Servers), func(server *world.Server) bool { return !server.Up() || !server.Status().Ready })
		s.say("ready: %v", ready)
	case "applied": // [SERVER...]: the last entry that each has applied.
		for _, server := range s.Servers {
			if len(c.words) == 0 || c.has(server.Name) {
				s.say("%s: %d", server.Name, server.Status().Description.AppliedIndex)
			}
		}
	case "history":
		for _, change := range s.Changes() {
			s.say("%s", describeChange(change))
		}
	case "unready": // What `cluster status` says of each server that is not ready.
		for _, p := range s.Leader().Status().Cluster.Progress {
			if !p.Ready {
				s.say("%s: %s", p.Name, p.Reason)
			}
		}
	case "tolerates":
		s.say("%d more may fail", s.Leader().Status().Cluster.Tolerates)
	case "alarms": // How many calls the leader has taken for evidence of lost data.
		s.say("%d", s.Leader().Status().Counts.Ahead)
	case "downloads":
		for line := range strings.Lines(s.trace.String()) {
			if words := strings.Fields(line); strings.Contains(line, "fetches a snapshot") {
				s.say("%s from %s", words[1], words[len(words)-1])
			}
		}
	case "isolate", "drop", "hold", "copy", "garble", "release", "heal", "count":
		s.disturb(c)
	case "ask", "send", "holds":
		s.callOn(c)
	default:
		for _, name := range c.words {
			s.befall(s.server(name), c)
		}
	}
}

func (s *script) found(c command) {
	*s = script{World: world.New(1), t: s.t, twin: s.twin, backups: map[string]*world.Disk{}, left: map[string]world.Image{}, network: newNetwork(), callers: newCallers()}
	s.Trace, s.Intercept = &s.trace, s.intercept
	s.Replica.BareMajority = !c.has("strict") && c.has("majority") != s.twin
	s.NoSyncMarkers = s.Replica.BareMajority
	s.onlyPromises = s.twin && c.has("majority")
	if keep := s.number(c.options["keep"]); keep != 0 {
		s.KeepEntries, s.LimitEntries = keep, keep
	}
	s.Replica.LogCache = int(s.number(c.options["cache"]))
	s.Replica.ElectionTimeout = s.duration(cmp.Or(c.options["timeout"], "0"))
	if every := c.options["flush"]; every != "" {
		s.FlushEvery = s.duration(every)
	}
	s.Found(slices.DeleteFunc(c.words, func(word string) bool { return slices.Contains([]string{"strict", "majority", "twice"}, word) })...)
	if !s.RunUntil(world.Promptly, func() bool { return s.Leader() == s.Servers[0] }) {
		s.t.Fatalf("%s has not come to lead", s.Servers[0])
	}
	s.Run(100 * time.Millisecond) // For gossip to go round.
}

// befall carries out the commands of the form VERB SERVER...
func (s *script) befall(server *world.Server, c command) {
	switch c.verb {
	case "off":
		server.PowerOff()
	case "crash": // The process ends, and nobody is told.
		server.Crash()
	case "kill":
		server.Kill()
	case "stop":
		server.Terminate()
	case "start":
		server.Start()
	case "accept-risk":
		server.AcceptRisk()
	case "pause":
		server.Pause()
	case "resume":
		server.Resume()
	case "timeless", "timely": // A timeless server answers, but starts nothing.
		server.Timeless = c.verb == "timeless"
	case "stall": // [part=log|state]
		server.Stall(map[string]world.Part{"log": world.Log, "state": world.State, "": world.Log | world.State}[c.options["part"]])
	case "slow": // by=DURATION: each sync takes that much longer.
		by := s.duration(c.options["by"])
		server.SlowSyncs(world.Range{Min: by, Max: by})
	case "slow-fetches": // by=DURATION: each read of the log takes that much longer.
		by := s.duration(c.options["by"])
		server.SlowFetches = world.Range{Min: by, Max: by}
	case "throttle": // runs=DURATION frozen=DURATION
		server.Throttle(s.duration(c.options["runs"]), s.duration(c.options["frozen"]))
	case "room": // is=BYTES [less=BYTES]: what its disk has left for puts.
		server.Room = new(int64(s.number(c.options["is"])) - int64(s.number(c.options["less"])))
	case "busy": // for=DURATION: its loop takes one turn of that length, and its links run on.
		server.Busy(s.duration(c.options["for"]))
	case "narrow": // to=BYTES: so many a second reach it from each server, and their heartbeats besides.
		for _, from := range s.Servers {
			from.To(&server.Machine).BytesPerSecond = int(s.number(c.options["to"]))
		}
	case "free":
		server.Free()
	case "wipe":
		server.Wipe()
	case "back-up":
		s.backups[server.Name] = server.Disk()
	case "restore-files":
		server.RestoreFiles(s.backups[server.Name])
	case "restore-blocks":
		server.RestoreBlocks(s.backups[server.Name])
	case "move": // To another machine, by a snapshot of its disk.
		s.left[server.Name] = server.Move()
	case "image": // Of the whole machine, with its memory.
		s.left[server.Name] = server.Image()
	case "resume-image":
		server.ResumeImage(s.left[server.Name])
	case "move-back":
		server.MoveBack(s.left[server.Name])
	case "return": // The same, but the process on the first machine was only frozen.
		server.Return(s.left[server.Name])
	case "swap": // The same, and the second machine is frozen in its turn.
		second := server.Freeze()
		server.Return(s.left[server.Name])
		s.left[server.Name] = second
	case "restore-identity": // As if the saves since the backup had been slower than the log's.
		disk := server.Disk()
		disk.Identity = s.backups[server.Name].Identity
		server.RestoreBlocks(disk)
	case "forget-saves": // The same after a kill, which the sync marker outlives.
		server.LoseSaves(s.backups[server.Name])
	case "forget-hint", "forget-census": // As if the process had ended before the identity was saved with either.
		disk := server.Disk()
		disk.Identity = proto.CloneOf(disk.Identity)
		disk.Identity.CommitHint, disk.Identity.Census = nil, nil
		server.LoseSaves(disk)
	case "forget-commit": // As if its entries had been stored without the commit index.
		disk := server.Disk()
		disk.Hard = &raftpb.HardState{Term: disk.Hard.Term, Vote: disk.Hard.Vote}
		server.RestoreBlocks(disk)
	default:
		s.t.Fatalf("there is no command %q", c.verb)
	}
}

func (s *script) condition(c command) func() bool {
	switch what, rest := c.words[0], c.words[1:]; what {
	case "leader": // [SERVER...]: one of them, or any, is in office.
		return func() bool { return s.Leader() != nil && (len(rest) == 0 || slices.Contains(rest, s.Leader().Name)) }
	case "phase": // As world.Phase names them.
		return func() bool { return s.Phase().String() == strings.Join(rest, " ") }
	case "settled":
		return func() bool { return s.Change() == nil }
	case "voter": // SERVER: under the id that it has now, and with no change in flight.
		return func() bool { return s.Change() == nil && s.Config().Server(s.Server(rest[0]).ID()) != nil }
	case "current": // SERVER has applied all that is committed.
		return func() bool { return s.Server(rest[0]).Status().Description.AppliedIndex == s.Committed() }
	case "unseated": // SERVER, as when it has answered a census.
		return func() bool { return !s.Server(rest[0]).Seated() }
	case "answers": // SERVER answers a census.
		from, note := s.trace.Len(), answerNote(rest[0])
		return func() bool { return note.MatchString(s.trace.String()[from:]) }
	case "ready": // Every server is.
		return func() bool {
			return !slices.ContainsFunc(s.Servers, func(server *world.Server) bool { return !server.Status().Ready })
		}
	case "answered":
		return func() bool { return s.open == 0 }
	case "sent": // FILTER
		return s.spy(c).hit
	}
	s.t.Fatalf("there is no condition %q", c.words[0])
	return nil
}

var handoverNote = regexp.MustCompile(`(\w+) +transferring leadership \[(.*)\]`)

func answerNote(name string) *regexp.Regexp {
	return regexp.MustCompile(" " + name + " +answered a census")
}

// status shows what each server believes. Indexes are left out, since no story turns on them.
func (s *script) status(names []string) {
	for _, server := range s.Servers {
		if !server.Up() || len(names) > 0 && !slices.Contains(names, server.Name) {
			continue
		}
		status := server.Status()
		d := status.Description
		line := strings.ToLower(cmp.Or(d.Server.Role, d.Stage.String()))
		if d.Stage == pb.Description_MEMBER {
			line += fmt.Sprintf(" in configuration %d, term %d", d.History[len(d.History)-1].Number, d.Term)
		}
		if d.Stage == pb.Description_MEMBER && !status.Seated && !s.NoSyncMarkers {
			line += ", with no seat"
		}
		if status.Cluster != nil {
			line += ", in office"
		}
		s.say("%s: %s", server.Name, line)
	}
}

func describeChange(c *pb.Change) string {
	kind := "change"
	if c.Repair {
		kind = "repair"
	}
	return fmt.Sprintf("%s %d to %v is %v", kind, c.Id, world.Names(c.To), c.Phase)
}

func (s *script) server(name string) *world.Server {
	if name != "leader" {
		return s.Server(name)
	}
	if s.Leader() == nil {
		s.t.Fatal("there is no leader")
	}
	return s.Leader()
}

func (s *script) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *script) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

// number reads an option that is absent as zero.
func (s *script) number(word string) uint64 {
	n, err := strconv.ParseUint(cmp.Or(word, "0"), 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *script) playAll(lines ...string) {
	for _, line := range lines {
		s.play(parse(line))
	}
}
