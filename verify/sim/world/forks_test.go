package world

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

var forkSeeds = flag.Uint64("forks", 6, "how many seeds of each kind of fork to play")

// A forkStory has a node, "told", that is granted a shard in history which is then lost.
type forkStory struct {
	story
	told       *Node
	lostToken  uint64
	earlyToken uint64 // See lose.
}

func newForkStory(t *testing.T, seed uint64) *forkStory {
	s, trace := &forkStory{story: story{New(seed), t}}, &strings.Builder{}
	s.Trace = trace
	t.Cleanup(func() {
		if s.Err() != nil || t.Failed() {
			t.Errorf("%v\n%s", s.Err(), trace)
		}
	})
	s.Latency.Max = s.Draw(Range{time.Millisecond, 10 * time.Millisecond})
	s.KeepEntries, s.LimitEntries = 20, 20 // So that a server which has been away gets the marks and the bars in a snapshot.
	s.Found("s1", "s2", "s3")
	s.told = s.join("told", nil)
	s.acquire(s.told, "kept")
	s.Run(s.Draw(Range{time.Second, 2 * time.Second}))
	return s
}

func (s *forkStory) start(name string, stamp []byte) *Node {
	return s.StartNode(holder.Config{Name: name, Servers: []string{"s1", "s2", "s3"}, Stamp: stamp, HeartbeatInterval: 100 * time.Millisecond}, 0)
}

func (s *forkStory) join(name string, stamp []byte) *Node {
	s.t.Helper()
	n := s.start(name, stamp)
	s.await(name+" to register", 10*time.Second, func() bool { return n.Incarnation() != 0 })
	return n
}

func (s *forkStory) acquire(n *Node, shard string) (token uint64) {
	s.t.Helper()
	n.Do(func(h *holder.Node, now mono.Instant) { h.Acquire(now, shard) })
	var i int
	s.await("a grant of "+shard, 10*time.Second, func() bool {
		i = slices.IndexFunc(n.acting, func(t Tenure) bool { return t.Shard == shard })
		return i >= 0
	})
	return n.acting[i].Token
}

// tryOnce registers a node that has no stamp, and has it ask for a shard with the longest ttl.
func (s *forkStory) tryOnce(node, shard string) *pb.Answer {
	incarnation := s.insist(pb.CallOf(&pb.RegisterRequest{Node: node})).GetRegister().GetIncarnation()
	return s.insist(pb.CallOf(&pb.AcquireRequest{Shard: shard, Node: node, Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL)}))
}

func (s *forkStory) isRefused(node, shard string) {
	s.t.Helper()
	if a := s.tryOnce(node, shard); !strings.Contains(a.GetRefusal().GetMessage(), "lost history") {
		s.t.Errorf("at %v, %s asks for %s and is told {%v}", s.Now(), node, shard, a)
	}
}

// acceptLoss is an operator's who knows that no lease of the lost history still runs.
func (s *forkStory) acceptLoss(since uint64) *pb.Answer {
	return s.insist(pb.CallOf(&pb.AcceptLossRequest{IfNoneSince: since, LeasesEnded: true}))
}

func (s *forkStory) awaitBar() {
	s.t.Helper()
	s.await("a bar", 10*time.Second, func() bool { return s.Leader() != nil && s.Leader().Status().Cluster.LostHistory != nil })
}

// insist asks whoever leads until the answer is final.
func (s *forkStory) insist(call *pb.Call) *pb.Answer {
	s.t.Helper()
	for range 20 {
		s.await("a leader", 20*time.Second, func() bool { return s.Leader() != nil })
		if a := s.ask(s.Leader(), call); !a.GetRefusal().GetReason().Transient() {
			return a
		}
	}
	s.t.Fatalf("{%v} has no final answer", call)
	return nil
}

func (s *forkStory) status() *pb.StatusResponse {
	return s.insist(pb.CallOf(&pb.StatusRequest{})).GetStatus()
}

func (s *forkStory) fill(entries int) {
	for range entries {
		s.insist(pb.CallOf(&pb.RegisterRequest{Node: "filler", IfNoneSince: new(uint64(math.MaxUint64))}))
	}
}

func (s *forkStory) makeHistory() {
	s.fill(s.Rand.IntN(10))
	s.lostToken = s.acquire(s.told, "lost")
}

// forks each make history, and lose it.
var forks = map[string]func(s *forkStory, seed uint64){
	"a follower is resumed from an image of its memory": func(s *forkStory, _ uint64) {
		leader, resumed, lagging := s.Leader(), s.followers()[0], s.followers()[1]
		lagging.Kill()
		image := resumed.Image()
		s.makeHistory()
		leader.PowerOff()
		resumed.PowerOff()
		s.forkInSilence()
		lagging.Start()
		resumed.ResumeImage(image)
	},
	"old disks are a majority of an earlier configuration": func(s *forkStory, _ uint64) {
		s.Server("s3").PowerOff()
		disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk()}
		s.fill(1)
		s.reshape("s1", "s2", "s3", "s4", "s5")
		s.await("the growth", 20*time.Second, func() bool { return s.Change() == nil })
		s.makeHistory()
		s.putBack(disks)
	},
	"every disk is put back, and the same terms are used again": func(s *forkStory, _ uint64) {
		disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()}
		s.insist(pb.CallOf(&pb.TransferRequest{}))
		s.makeHistory()
		s.putBack(disks)
	},
	// A seed replays exactly, so a second world is an image of every server's memory, random numbers and all.
	"the leader is resumed, and goes on in its own term": func(s *forkStory, seed uint64) {
		lost := newForkStory(s.t, seed)
		lost.makeHistory()
		s.Fork()
		s.told.Kill()
		s.fill(50)
		if ours, theirs := s.status(), lost.status(); ours.Term != theirs.Term || ours.Leader != theirs.Leader {
			s.t.Fatalf("the two histories are {%v} and {%v}", ours, theirs)
		}
		s.told, s.lostToken = s.start("told", lost.told.holder.Stamp()), lost.lostToken
	},
}

// forkInSilence waits until nothing is on its way from the lost history. That would show the servers what they lack, and they would not serve.
func (s *forkStory) forkInSilence() {
	s.Run(4 * s.Latency.Max)
	s.Fork()
}

// putBack restarts the founders alone, the first of them on these disks.
func (s *forkStory) putBack(disks []*Disk) {
	for _, server := range s.Servers {
		server.PowerOff()
	}
	s.forkInSilence()
	for i, server := range s.Servers[:3] {
		if i < len(disks) {
			server.RestoreBlocks(disks[i])
		}
		server.Start()
	}
}

func TestAForkIsReportedUntilItsLossIsAccepted(t *testing.T) {
	for name, fork := range forks {
		for seed := range *forkSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				s := newForkStory(t, seed)
				fork(s, seed)
				s.staysBarred(seed%2 == 0)
				s.returnsOnceAccepted()
			})
		}
	}
}

// staysBarred has the node call at once, while the new leader's disks are slow, or only when the revision has passed all that it knows of.
func (s *forkStory) staysBarred(overtaken bool) {
	s.OnFlush = func(n *Node, fx *holder.Effects) {
		for _, e := range fx.Leases {
			if n.Name == "told" && e.Change != holder.Lapsed && e.Change != holder.Dropped {
				s.t.Errorf("at %v the node's lease is %v", s.Now(), e.Change)
			}
		}
	}
	if overtaken {
		s.told.Pause()
	}
	s.Sync = Range{150 * time.Millisecond, 300 * time.Millisecond}
	s.Run(5 * time.Second)
	s.Sync = Calm.Sync
	s.fill(100)
	if revision := s.status().Revision; revision < s.lostToken+50 {
		s.t.Fatalf("revision %d has not overtaken token %d", revision, s.lostToken)
	}
	s.told.Resume()
	if s.told.Incarnation() != 0 {
		s.told.Do(func(h *holder.Node, now mono.Instant) { h.Acquire(now, "another") })
	}
	s.Run(5 * time.Second)
	s.reported("at first")

	s.isRefused("bystander", "lost")
	for _, server := range slices.DeleteFunc(slices.Clone(s.Servers), func(s *Server) bool { return !s.Up() }) {
		server.Kill()
		server.Start()
	}
	s.told.Pause() // So that only the state can remember.
	s.reported("after a restart")
	s.isRefused("latecomer", "lost")
	forgetful := s.start("told", nil)
	s.Run(5 * time.Second)
	if forgetful.Incarnation() != 0 {
		s.t.Error("a process with no stamp has registered under the barred name")
	}
	forgetful.Kill()
	s.told.Resume()
}

func (s *forkStory) reported(when string) {
	s.t.Helper()
	if lost := s.status().LostHistory; lost.GetBarred() != 1 || lost.Nodes[0].Name != "told" || lost.Nodes[0].SeenRevision < s.lostToken {
		s.t.Fatalf("%s, the status says {%v} of the loss of token %d", when, lost, s.lostToken)
	}
}

func (s *forkStory) returnsOnceAccepted() {
	process, stamp, registered := s.told.holder, s.told.holder.Stamp(), s.told.Incarnation() != 0
	if a := s.acceptLoss(0); a.GetAcceptLoss().GetNodes() != 1 {
		s.t.Fatalf("the operator is told {%v}", a)
	}
	if registered {
		s.await("the old process to end", 20*time.Second, func() bool { return errors.Is(process.Err(), holder.ErrHistoryLost) })
	}
	s.told.Kill()
	s.OnFlush = nil
	if token := s.acquire(s.join("told", stamp), "another"); token < s.lostToken+1e9 {
		s.t.Errorf("token %d may have been issued in the history of token %d", token, s.lostToken)
	}
	if lost := s.status().LostHistory; lost != nil {
		s.t.Errorf("the status still says {%v}", lost)
	}
}

func TestANodeThatReturnsAfterTheLossWasAcceptedStartsAfreshWithNoAlarm(t *testing.T) {
	s := newForkStory(t, 1)
	away := s.join("away", nil)
	s.Run(time.Second)
	disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()}
	s.makeHistory()
	s.acquire(away, "own")
	away.Pause()
	s.putBack(disks)
	s.Run(5 * time.Second)
	s.reported("at first")
	s.returnsOnceAccepted()

	process := away.holder
	away.Resume()
	s.await("its process to end", 10*time.Second, func() bool { return errors.Is(process.Err(), holder.ErrHistoryLost) })
	s.acquire(s.join("away", process.Stamp()), "own")
	if lost := s.status().LostHistory; lost != nil {
		t.Errorf("the status says {%v}", lost)
	}
}

// The date is of the lost history, and this one has reached the same revision by other writes, which the operator has never seen.
func TestADeletionThatIsDatedInALostHistoryTakesNoEffect(t *testing.T) {
	s := newForkStory(t, 0)
	forks["every disk is put back, and the same terms are used again"](s, 0)
	s.told.Pause()
	s.fill(50)
	s.insist(pb.CallOf(&pb.DeregisterRequest{Node: "gone", Incarnation: s.insist(pb.CallOf(&pb.RegisterRequest{Node: "gone"})).GetRegister().GetIncarnation()}))
	date := s.status().Revision
	s.told.Resume()
	s.awaitBar()
	refused := func(when string, reason pb.Reason) {
		for _, call := range []*pb.Call{
			pb.CallOf(&pb.RetireRequest{Shards: []string{"unheld"}, IfNoneSince: &date}), pb.CallOf(&pb.ForgetRequest{Node: "gone", IfNoneSince: &date}),
		} {
			if a := s.insist(call); a.GetRefusal().GetReason() != reason {
				t.Errorf("%s, {%v} is answered {%v}", when, call, a)
			}
		}
	}
	refused("once the loss has shown", pb.Reason_RESERVED)
	s.acceptLoss(0)
	refused("once it has been accepted", pb.Reason_TOO_OLD)
}
