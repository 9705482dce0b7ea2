package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// An upgrading run begins on an old build. Beside the usual faults and reshapes, servers go to the new one and sometimes back,
// and an operator keeps asking to raise the version. The ledger checks when that is granted, and who stops at it.

var anotherBuild = &fault{"another build", (*run).changeBuild}

func (r *run) drawUpgrade() {
	r.Replica.Build = world.OldBuild
	r.faults = append(r.faults, anotherBuild)
	r.OnHalt = func(s *world.Server) {
		s.Build = world.NewBuild
		r.After(0, s.Start)
	}
	r.repeat(pick(r, 50*ms, 300*ms), r.rollOn)
	r.repeat(pick(r, 20*ms, 200*ms), r.upgrade)
}

func (r *run) changeBuild(s *world.Server) bool {
	s.Build = pick(r, world.OldBuild, world.NewBuild)
	return r.stop(s, pick(r, s.Kill, s.Terminate))
}

// rollOn gives a server the new build. Once the turmoil is over it does so only for spares, which no repair could use otherwise.
func (r *run) rollOn() {
	for _, s := range shuffled(r, r.Servers) {
		if !s.Up() || s.Status().Description.Build == world.NewBuild {
			continue
		}
		if !r.over || s.Status().Description.Stage == pb.Description_SPARE {
			s.Build = world.NewBuild
			s.Kill()
			s.Start()
			return
		}
	}
}

func (r *run) upgrade() {
	if r.over || r.Config().Version == world.NewBuild.Newest {
		return
	}
	r.ask(pb.CallOf(&pb.UpgradeRequest{Version: world.NewBuild.Newest}), func(a *pb.Answer) {
		if told := a.GetUpgrade(); told != nil && told.Version != r.Config().Version {
			r.Violate(truthful, "the operator was told of version %d, and the log has %d", told.Version, r.Config().Version)
		}
	})
}

// In a healing run an operator keeps naming spares, some of them dead or taken, and seldom reshapes. Voters stay away for long
// enough to be replaced. The ledger checks whom a leader replaces, with whom, and how often.

var (
	longAbsence = &fault{"long absence", func(r *run, s *world.Server) bool {
		if r.over || !s.Up() || r.Leader() == nil || r.Leader().Status().Cluster.Tolerates == 0 { // Nothing is healed without a majority.
			return false
		}
		s.PowerOff()
		return r.lift(r.between(time.Second, 20*time.Second), s.Start)
	}}
	lostSpare = &fault{"lost spare", func(r *run, _ *world.Server) bool {
		s := pick(r, r.Servers...)
		return r.stop(s, s.PowerOff)
	}}
)

func (r *run) drawHealing() {
	r.turmoil += 8 * time.Second
	r.freezing /= 10
	r.After(time.Second, func() { longAbsence.strike(r, r.victim(r.Leader())) })
	r.faultEvery = pick(r, time.Second, 2*time.Second)
	r.faults = append(r.faults, lostSpare)
	r.faults = append(r.faults, slices.Repeat([]*fault{longAbsence}, len(r.faults))...)
	deadAfter, atMostEvery := durationpb.New(r.between(time.Second, 2*time.Second)), durationpb.New(r.between(time.Second, 8*time.Second))
	fickleness := pick(r, 0.01, 0.03, 0.2)
	r.repeat(200*ms, func() {
		if r.over || r.Leader() == nil || len(r.Spares().GetAddresses()) > 0 && !r.Chance(fickleness) {
			return
		}
		var named []*pb.Server
		for range pick(r, 1, 2, 3) {
			named = append(named, &pb.Server{Name: r.spare(named).Name})
		}
		request := &pb.SetSparesRequest{Spares: world.Names(named), DeadAfter: deadAfter, AtMostEvery: atMostEvery}
		if r.Chance(0.3) {
			request.Spares = append(request.Spares, pick(r, r.Servers...).Name)
		}
		r.ask(pb.CallOf(pick(r, request, request, request, request, request, &pb.SetSparesRequest{Off: true})), func(*pb.Answer) {})
	})
	r.repeat(20*time.Second, func() {
		if !r.over {
			r.reshape(func() {})
		}
	})
}
