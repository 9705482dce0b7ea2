package powercut

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/storage/datadir"
)

// An errand is something that an operator does or suffers. It begins with a whole cluster, and the next waits
// until that is whole again, so at most one disk is ever lost.
type errand func(r *run, dice *rand.Rand, voters []*pb.Server)

var errands = []errand{(*run).reshape, (*run).reshape, (*run).transfer, (*run).wipe, (*run).restoreFiles, (*run).rollBack, (*run).rollBackApart, (*run).rot}

// operate founds the cluster, and runs errands until the context ends. The last may need the storm to be over.
func (r *run) operate(ctx context.Context) {
	if r.foundsByHand {
		r.foundByHand()
	}
	r.await("the cluster is founded", func() bool {
		_, err := r.operator.Init(r.ctx)
		return err == nil
	})
	dice := r.dice(errandStream)
	for first := true; ; first = false {
		voters := r.awaitWhole()
		if voters == nil || !first && ctx.Err() != nil {
			return
		}
		r.emptied.Store(nil)
		pick(dice, errands...)(r, fork(dice), voters)
		sleep(ctx, upTo(dice, time.Second))
	}
}

// foundByHand takes the steps of Init one at a time, and holds each answer against the disk of the server that gave it.
func (r *run) foundByHand() {
	founders := r.machines()
	first := &pb.Configuration{ClusterId: "founded-by-hand", Number: 1, Version: wire.Version}
	for _, m := range founders {
		var self *pb.Server
		up := r.await(m.name+" answers", func() bool {
			self = r.describe(m).GetServer()
			return self != nil
		})
		if !up {
			return
		}
		self.Role = pb.Voter
		first.Servers = append(first.Servers, self)
	}
	for _, m := range founders {
		r.takeStep(m, "reserved", func(ctx context.Context, server pb.ClusterServiceClient) error {
			_, err := server.Reserve(ctx, &pb.ReserveRequest{Configuration: first})
			return err
		}, func(dir *datadir.Dir) bool { return dir.Identity().Configuration.GetClusterId() == first.ClusterId })
	}
	for _, m := range founders {
		r.takeStep(m, "founded", func(ctx context.Context, server pb.ClusterServiceClient) error {
			_, err := server.Found(ctx, &pb.FoundRequest{ClusterId: first.ClusterId})
			return err
		}, func(dir *datadir.Dir) bool { return dir.Store() != nil })
	}
}

// takeStep repeats a call until it is acknowledged, and requires that a power cut at that moment would keep its effect.
func (r *run) takeStep(m *machine, effect string, call func(context.Context, pb.ClusterServiceClient) error, shows func(*datadir.Dir) bool) {
	if !r.await(m.name+" is "+effect, func() bool { return r.callAt(m, call) == nil }) {
		return
	}
	r.count(FoundingsChecked)
	r.autopsy(m, m.image(), "once it was "+effect, func(dir *datadir.Dir) {
		if !shows(dir) {
			r.violate(synced, "%s says that it is %s, and its disk does not", m, effect)
		}
	})
}

// await waits through any storm, and then for as long as its patience lasts.
func (r *run) await(what string, done func() bool) bool {
	for began := time.Now(); r.ctx.Err() == nil; sleep(r.ctx, 50*time.Millisecond) {
		if done() {
			return true
		}
		r.acceptRisk()
		if calm := r.calmSince.Load(); calm != nil && min(time.Since(*calm), time.Since(began)) > patience {
			for _, m := range r.machines() {
				r.logf("%s says %v", m, r.describe(m))
			}
			r.violate(progress, "it has been calm for %v, and still it is not true that %s; the status is %v", patience, what, r.status())
		}
	}
	return false
}

// status returns nil if no leader answers.
func (r *run) status() *pb.StatusResponse {
	status, _ := r.operator.Cluster.Status(r.ctx, &pb.StatusRequest{})
	return status
}

// awaitWhole returns the voters, once no change is in flight and no disk that was spoilt still counts.
func (r *run) awaitWhole() (voters []*pb.Server) {
	r.await("the cluster is whole", func() bool {
		status := r.status()
		spoilt := func(s *pb.Server) bool { _, is := r.spoilt.Load(s.Id); return is && !r.hasMended(s.Id) }
		if status != nil && status.Change == nil && !slices.ContainsFunc(status.Servers, spoilt) {
			voters = status.Servers
		}
		return voters != nil
	})
	return voters
}

// reshape asks for 3 to 5 voters, of which at least one is new. Those left out are switched off at once.
func (r *run) reshape(dice *rand.Rand, voters []*pb.Server) {
	size, cancel := 3+dice.IntN(3), dice.IntN(4) == 0
	var wanted []string
	for _, s := range shuffled(dice, voters)[:dice.IntN(min(size, len(voters)+1))] {
		wanted = append(wanted, s.Address)
	}
	for len(wanted) < size {
		wanted = append(wanted, r.newMachine().address())
	}
	r.logf("the operator asks for %v", wanted)
	var change *pb.Change
	r.await("a reshape is accepted", func() bool {
		response, err := r.operator.Cluster.Reshape(r.ctx, &pb.ReshapeRequest{Voters: wanted})
		change = response.GetChange()
		return err == nil
	})
	if cancel && change.InFlight() {
		sleep(r.ctx, upTo(dice, 2*time.Second))
		r.cancel(change, voters)
	}
	voters = r.awaitWhole()
	if voters == nil {
		return
	}
	if asked := func(s *pb.Server) bool { return slices.Contains(wanted, s.Address) }; len(voters) == size && all(voters, asked) {
		r.count(Reshapes)
	} else if cancel {
		r.count(Cancels)
	} else {
		r.violate(kept, "a reshape to %v was acknowledged, and the voters are %v", wanted, voters)
	}
	for _, m := range r.machines() {
		if !slices.ContainsFunc(voters, func(s *pb.Server) bool { return s.Name == m.name }) {
			m.scrap()
		}
	}
}

// cancel may come too late, or not get through.
func (r *run) cancel(change *pb.Change, voters []*pb.Server) {
	for _, s := range change.To {
		if !slices.ContainsFunc(voters, func(v *pb.Server) bool { return v.Id == s.Id }) {
			r.excuse(s.Id)
		}
	}
	_, err := r.operator.Cluster.Cancel(r.ctx, &pb.CancelRequest{Change: change.Id})
	r.logf("the operator cancels, with the error %v", err)
}

func (r *run) transfer(dice *rand.Rand, voters []*pb.Server) {
	name := pick(dice, voters...).Name
	_, err := r.operator.Cluster.Transfer(r.ctx, &pb.TransferRequest{Name: name})
	r.logf("the operator transfers the leadership to %s, with the error %v", name, err)
}

// spoil starts a voter's machine on a disk that has lost what the voter had synced.
func (r *run) spoil(victim *pb.Server, forgetful *volume, how Event) {
	r.logf("%s (%x) is one of the %s", victim.Name, victim.Id, how)
	r.count(how)
	r.excuse(victim.Id)
	r.spoilt.Store(victim.Id, true)
	forgetful.forgetful = victim.Id
	m := r.machine(victim.Name)
	m.replaceVolume(func(*volume) *volume { return forgetful })
	m.start()
}

func (r *run) wipe(dice *rand.Rand, voters []*pb.Server) {
	victim := pick(dice, voters...)
	r.emptied.Store(r.machine(victim.Name))
	r.spoil(victim, newVolume(), DisksWiped)
}

// restoreFiles puts back a copy of a data directory, which only its seal gives away.
func (r *run) restoreFiles(dice *rand.Rand, voters []*pb.Server) {
	victim := pick(dice, voters...)
	copied := r.machine(victim.Name).image()
	copied.born++
	sleep(r.ctx, upTo(dice, time.Second))
	r.emptied.Store(r.machine(victim.Name)) // The others cannot tell that the original is gone.
	r.spoil(victim, copied, DisksCopied)
}

// rot damages the files of a voter's state while it runs. Nothing finds that until it is read, so a disk that
// is still in use after a while is wiped, before the next errand can spoil another.
func (r *run) rot(dice *rand.Rand, voters []*pb.Server) {
	victim := pick(dice, voters...)
	m := r.machine(victim.Name)
	r.excuse(victim.Id)
	r.logf("%s (%x) has %d files that rot", m, victim.Id, m.rot())
	r.count(DisksRotted)
	sleep(r.ctx, 3*time.Second)
	m.replaceVolume(func(v *volume) *volume {
		left := v.afterPowerCut(0)
		if r.isInUse(m, left, victim.Id) {
			r.emptied.Store(m)
			return newVolume()
		}
		r.count(RotFound)
		if onlyStateDamaged(left) {
			r.mending.Store(victim.Id, m)
		}
		return left
	})
	r.spoilt.Store(victim.Id, true)
	m.start()
}

func onlyStateDamaged(v *volume) bool {
	dir, err := datadir.Open(v.afterPowerCut(0).quiet(), dataDir)
	if err != nil {
		return false
	}
	defer dir.Close()
	return loadAll(dir) != nil && dir.OnlyStateDamaged()
}

// hasMended reports whether a server whose state alone was found to have rotted would now start from a sound one,
// under its id. Its disk is then no longer spoilt, and must hold every acknowledged write at the end, like any other.
func (r *run) hasMended(id uint64) bool {
	m, may := r.mending.Load(id)
	if !may || !r.isInUse(m.(*machine), m.(*machine).image(), id) {
		return false
	}
	r.mending.Delete(id)
	r.spoilt.Delete(id)
	r.count(RotMended)
	return true
}

// isInUse reports whether a server would start from a disk under the given id.
func (r *run) isInUse(m *machine, v *volume, id uint64) (is bool) {
	r.autopsy(m, v.afterPowerCut(0), "after its rot", func(dir *datadir.Dir) { is = dir.Identity().Id == id })
	return is
}

// rollBack puts back a disk's old blocks, which only other servers can tell. Tenure promises to notice if one
// that can is reachable, so this waits until all can, and the weather stays calm until it has noticed.
func (r *run) rollBack(dice *rand.Rand, voters []*pb.Server) {
	victim := pick(dice, voters...)
	m := r.machine(victim.Name)
	old := m.image()
	var held uint64
	r.autopsy(m, old.afterPowerCut(0), "to take an image", func(dir *datadir.Dir) {
		_, last := dir.Log().Bounds()
		held = last.Index
	})
	sleep(r.ctx, upTo(dice, time.Second))
	defer r.shelter()()
	r.forgetHighWater()
	ready := r.await("every voter knows that "+victim.Name+" has stored more", func() bool {
		r.addEntries(1)
		return all(voters, func(s *pb.Server) bool { return s == victim || r.knowsOf(s.Id, victim.Id, held) })
	})
	if !ready {
		return
	}
	r.spoil(victim, old, DisksRolledBack)
	r.await(victim.Name+" has given up its id", func() bool {
		id := r.describe(m).GetServer().GetId()
		return id != 0 && id != victim.Id
	})
}

// addEntries lengthens the log by as many as get through.
func (r *run) addEntries(n int) {
	for range n {
		// With a date, so that the Conn reads none first.
		_, _ = r.operator.Nodes.Register(r.ctx, &pb.RegisterRequest{Node: "one-more-entry", IfNoneSince: new(uint64(math.MaxUint64))})
	}
}

func all[T any](items []T, is func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !is(item) })
}

// awaitAllApplied requires that every voter catches up, and not merely a majority.
func (r *run) awaitAllApplied(voters []*pb.Server) {
	for _, s := range voters {
		r.await(s.Name+" has caught up", r.hasCaughtUp(r.machine(s.Name)))
	}
}

// hasCaughtUp returns a test of whether a server has applied all that the leader has by now.
func (r *run) hasCaughtUp(m *machine) func() bool {
	var status *pb.StatusResponse
	r.await("there is a leader", func() bool {
		status = r.status()
		return status != nil
	})
	return func() bool { return r.describe(m).GetRevision() >= status.GetRevision() }
}
