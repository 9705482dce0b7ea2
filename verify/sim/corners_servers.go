package sim

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

func (r *run) reshapeTo(leader *world.Server, voters ...*world.Server) {
	request := &pb.ReshapeRequest{}
	for _, s := range voters {
		request.Voters = append(request.Voters, s.Name)
	}
	r.served(leader, pb.CallOf(request))
}

func (r *run) requirePhase(phase world.Phase) {
	r.require(finishes, reshapeTime, func() bool { return r.Phase() == phase })
}

func (r *run) requireServiceOf(servers ...*world.Server) {
	for _, s := range servers {
		r.heal(s)
	}
	r.requireService()
}

func (r *run) addSlowNewcomer() {
	leader, a, _ := r.foundThree()
	newcomer, sync := r.newServer(), r.between(1200*ms, 1500*ms)
	newcomer.SlowSyncs(world.Range{Min: sync, Max: sync})
	r.repeat(200*ms, func() { leader.Call(register("writer"), func(*pb.Answer) {}) })
	r.reshapeTo(leader, leader, a, newcomer)
	r.Run(32 * sync) // A download and a probation at its own pace.
	newcomer.SlowSyncs(world.Range{})
	r.requirePhase(world.Settled)
}

func (r *run) loseStandIn() {
	_, a, _ := r.foundThree()
	a.Wipe()
	a.Start()
	r.requirePhase(world.CatchingUp)
	r.After(r.between(0, time.Second), pick(r, a.Kill, a.PowerOff))
	r.requirePhase(world.Settled)
}

func (r *run) rebootWhileJoint() {
	leader, a, b := r.foundThree()
	newcomer := r.newServer()
	r.reshapeTo(leader, a, b, newcomer)
	r.requirePhase(world.Joint)
	newcomer.PowerOff()
	r.Cut(&a.Machine, &b.Machine)
	r.Cut(&b.Machine, &a.Machine)
	r.After(r.between(0, 300*ms), newcomer.Start)
	r.requirePhase(world.Settled)
}

// cutPowerAfterSwap leaves the last configuration in the new servers' logs, and not yet in their states or identities.
func (r *run) cutPowerAfterSwap() {
	r.FlushEvery = time.Hour
	leader, _, _ := r.foundThree()
	newcomers := []*world.Server{r.newServer(), r.newServer(), r.newServer()}
	r.reshapeTo(leader, newcomers...)
	r.requirePhase(world.Joint)
	r.Save = world.Range{Min: 100 * ms, Max: 300 * ms}
	r.requirePhase(world.Settled)
	for _, s := range r.Servers {
		s.PowerOff()
	}
	r.Run(r.between(10*ms, 500*ms))
	r.requireServiceOf(newcomers...)
}

// passLongTail has one server miss a reshape, and return beside another that has only heard of the next. They are a majority of
// the first configuration, and a minority now.
func (r *run) passLongTail() {
	leader, a, b := r.foundThree()
	b.Kill()
	r.reshapeTo(leader, leader, a, b, r.newServer(), r.newServer())
	r.requirePhase(world.Settled)
	r.Run(r.between(100*ms, 300*ms))
	r.Cut(&leader.Machine, &a.Machine)
	r.newServer()
	r.reshapeTo(leader, r.Servers...)
	r.served(leader, pb.CallOf(&pb.CancelRequest{}))
	r.Run(r.between(100*ms, 300*ms))
	apart := among([]*world.Server{a, b})
	r.eachLink(func(from, to *world.Server) { from.To(&to.Machine).Cut = apart(from) != apart(to) })
	r.served(leader, r.newWrite())
	b.Start()
	b.AcceptRisk()
	r.Run(2 * time.Second)
	r.requireServiceOf(r.Servers...)
}

// forgetBesideSlowHolder has a bare majority commit a write. One of them forgets it, and the other can neither pass it on nor be
// elected quickly.
func (r *run) forgetBesideSlowHolder() {
	r.Replica.BareMajority, r.NoSyncMarkers = true, true
	leader, forgetful, laggard := r.foundThree()
	laggard.PowerOff()
	image := forgetful.Disk()
	r.served(leader, r.newWrite())
	leader.PowerOff()
	forgetful.PowerOff()
	forgetful.RestoreBlocks(image)
	sync := r.between(200*ms, time.Second)
	leader.SlowSyncs(world.Range{Min: sync, Max: sync})
	r.setNoEntries(true)
	for _, s := range r.Servers {
		s.Start()
	}
	r.Run(3 * time.Second)
}
