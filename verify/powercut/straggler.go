package powercut

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/storage/datadir"
)

// A download is over in a moment, so the storm seldom strikes during one. And the storm restarts every server
// so often that it mends whatever a download has left wrong in a process. So when it is over, one voter is
// made to need several snapshots in a row, and each download is held up for as long as a mishap takes.

// strandings is the least for which one download can meet what another has left behind.
const strandings = 2

// A stranding has three voters in it.
type stranding struct {
	*run
	dice *rand.Rand
	// The straggler falls behind the end of one server's short log, while another keeps all of its own.
	straggler, short, long *machine
}

// A mishap befalls a download that is held up.
type mishap func(*stranding)

var mishaps = []mishap{(*stranding).overtake, (*stranding).overtake, (*stranding).cutStraggler, (*stranding).cutAll}

// strand needs a whole cluster and calm weather. The log grows only when a step needs it to, so no server has
// to outrun a load.
func (r *run) strand(voters []*pb.Server) {
	dice := r.dice(strandingStream)
	cast := shuffled(dice, voters)
	s := &stranding{run: r, dice: dice, straggler: r.machine(cast[0].Name), short: r.machine(cast[1].Name), long: r.machine(cast[2].Name)}
	s.short.retune(tuning{logLimit: 4 << 10, logCache: 1 << 10, flushEvery: 200 * time.Millisecond})
	s.long.retune(tuning{})
	for range strandings {
		r.awaitAllApplied(voters)
		s.once()
	}
	r.awaitAllApplied(voters)
}

func (s *stranding) once() {
	h := s.straggler.holdDownload(s.dice.Int32N(maxSyncsBeforeHold))
	defer h.release()
	s.fallBehind()
	// A busy machine can cause an election, and then it may not need a snapshot after all.
	caughtUp := s.hasCaughtUp(s.straggler)
	s.await(s.straggler.name+" is fetching a snapshot or has caught up", func() bool { return h.reached() || caughtUp() })
	if h.reached() {
		s.count(DownloadsHeld)
		pick(s.dice, mishaps...)(s)
	}
}

func (s *stranding) fallBehind() {
	s.logf("%s is cut off until the log of %s has left it behind", s.straggler, s.short)
	defer s.network.partition([]string{s.straggler.name})()
	s.handTo(s.short)
	s.await("the log of "+s.short.name+" is cut", func() bool {
		s.addEntries(20)
		base, _ := s.logOf(s.short)
		_, last := s.logOf(s.straggler)
		return base > last
	})
}

// overtake makes the snapshot needless, by a leader whose log reaches back far enough.
func (s *stranding) overtake() {
	s.logf("the download of %s waits until it has caught up from the log of %s", s.straggler, s.long)
	s.addEntries(1) // So that the log takes it past the snapshot.
	caughtUp := s.hasCaughtUp(s.straggler)
	s.await(s.straggler.name+" has caught up from a long log", func() bool {
		s.handTo(s.long)
		return caughtUp() || !s.longReachesBack()
	})
}

// longReachesBack is false if that server has needed a snapshot itself, as on a busy machine it may.
func (s *stranding) longReachesBack() bool {
	base, _ := s.logOf(s.long)
	return base <= s.describe(s.straggler).GetCommitIndex()
}

// cutStraggler leaves a download to be resumed.
func (s *stranding) cutStraggler() { s.cut(s.straggler) }

// cutAll leaves part of a checkpoint that no source has any more.
func (s *stranding) cutAll() { s.cut(s.machines()...) }

func (s *stranding) cut(victims ...*machine) {
	s.logf("power cut of %v during the download of %s", victims, s.straggler)
	cutPower(pick(s.dice, survivals...), victims...)
	for _, m := range victims {
		m.start()
	}
}

// handTo returns once a machine leads.
func (r *run) handTo(m *machine) {
	r.await(m.name+" leads", func() bool {
		_, err := r.operator.Cluster.Transfer(r.ctx, &pb.TransferRequest{Name: m.name})
		return err == nil
	})
}

// logOf returns the ends of the log that a power cut would leave.
func (r *run) logOf(m *machine) (base, last uint64) {
	r.autopsy(m, m.image(), "to look at its log", func(dir *datadir.Dir) {
		from, to := dir.Log().Bounds()
		base, last = from.Index, to.Index
	})
	return base, last
}

// Every checkpoint has more files than this, so its download has more syncs.
const maxSyncsBeforeHold = 4

// A hold stops a download at one of its syncs.
type hold struct {
	syncsLeft atomic.Int32
	released  context.Context
	release   context.CancelFunc
}

func (m *machine) holdDownload(afterSyncs int32) *hold {
	h := new(hold)
	h.syncsLeft.Store(afterSyncs)
	h.released, h.release = context.WithCancel(m.run.ctx)
	m.hold.Store(h)
	return h
}

func (h *hold) beforeSync() {
	if h.syncsLeft.Add(-1) < 0 {
		<-h.released.Done()
	}
}

func (h *hold) reached() bool { return h.syncsLeft.Load() < 0 }
