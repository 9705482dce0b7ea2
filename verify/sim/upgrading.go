package sim

import (
	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// These runs begin on an old build. Beside the usual faults and reshapes, servers go to the new one and sometimes back,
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
