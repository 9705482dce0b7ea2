package main

import (
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
)

const (
	faultTime = 3 * time.Second // Longer than the short ttl, so that leases do run out.
	calmTime  = 1500 * time.Millisecond

	foundersGone   = "every founder is switched off"
	firewalled     = "the newcomers reach only the leader"
	unawareReturns = "a server returns that never heard of its removal"
)

// A script breaks and reshapes the cluster, one fault at a time.
type script struct {
	*cluster
	operator caller
	scribe   scribe
	rand     *rand.Rand
	voters   []*server
}

func (s *script) play() {
	s.voters = s.all()
	time.Sleep(calmTime)
	s.some(1, []func(){s.chokeLeader}) // Both before and after trouble has taught the servers patience.
	common := []func(){s.killLeader, s.killAll, s.pauseLeader, s.isolateLeader, s.deafenLeader, s.muteLeader,
		s.cutOneLink, s.loseMajority, s.cutNodes, s.transfer, s.wipe, s.stopLeader}
	s.some(len(common)+1, append(common, s.rollBack))
	s.flood()
	s.some(3, []func(){s.delayAnswers, s.chokeLeader, s.outrunVoter})
	for range *harsh {
		s.some(6, []func(){s.chokeLeader, s.outrunVoter, s.losePackets, s.losePackets, s.throttleLeader, s.throttleAll})
	}

	s.cancel()
	traps := s.layTraps()
	s.reshape(append(s.spares(2), s.voters...), traps[0])
	s.some(2, common)
	s.reshape(append(s.spares(2), s.voters...), traps[1])
	s.some(2, common)
	s.isolateLeader() // Of seven, the smaller side can have both of a node's sessions.
	time.Sleep(calmTime)
	s.reshape(s.spares(3), traps[2])
	s.swapBehindItsBack()
	for _, t := range traps[3:] {
		s.kill(without(s.running(), s.voters...)...)
		s.reshape(append(s.spares(3), s.voters[:2*s.rand.IntN(2)]...), t)
	}
	s.reshapeBehindFirewall()
	if *next != "" {
		s.loseVoters()
		s.upgrade()
	}
}

// some plays n of the faults, in a random order.
func (s *script) some(n int, faults []func()) {
	for _, i := range s.rand.Perm(len(faults))[:n] {
		faults[i]()
		time.Sleep(calmTime)
	}
}

// during records a fault. Excuses (outage, absent) cover all the time in which it may have been in force.
// Demands (silent, side) cover only the time in which it certainly was.
func (s *script) during(f fault, length time.Duration, begin, end func()) {
	log.Printf("%6.1f s  %s", now().Seconds(), f.name)
	excuse := fault{name: f.name, outage: f.outage, absent: f.absent, renewing: f.renewing, span: span{start: now()}}
	begin()
	demand := fault{name: f.name, silent: f.silent, side: f.side, span: span{start: now()}}
	time.Sleep(length)
	demand.end = now()
	end()
	excuse.end = now()
	note(s.recorder, &s.faults, excuse)
	note(s.recorder, &s.faults, demand)
}

func (s *script) await(what string, done func() bool) {
	for deadline := now() + persisting; !done(); time.Sleep(50 * time.Millisecond) {
		if now() > deadline {
			s.trouble("waited %v for %s", persisting, what)
			return
		}
	}
}

func (s *script) status() *pb.StatusResponse {
	return ask[*pb.StatusResponse](s.operator, &pb.StatusRequest{})
}

func (s *script) history() { s.operator.persist(&pb.HistoryRequest{}) }

// roles returns the leader and the other voters.
func (s *script) roles() (*server, []*server) {
	name := s.status().GetLeader()
	leader := s.voters[max(0, slices.Index(names(s.voters...), name))]
	return leader, without(s.voters, leader)
}

// settle waits until the voters are as the script wants them, and all are keeping up.
func (s *script) settle() {
	s.await("the voters to be ready", func() bool {
		status := s.status()
		return status.GetChange() == nil && s.votersAre(status) && int(status.GetTolerates()) == (len(s.voters)-1)/2
	})
	s.history()
}

func (s *script) votersAre(status *pb.StatusResponse) bool {
	have := each(status.GetServers(), (*pb.Server).GetName)
	return slices.Equal(slices.Sorted(slices.Values(have)), slices.Sorted(slices.Values(names(s.voters...))))
}

// restart starts servers and waits until they listen.
func (s *script) restart(servers ...*server) {
	s.start(servers...)
	for _, one := range servers {
		s.describe(one)
	}
}

func (s *script) describe(one *server) (d *pb.Description) {
	s.await(one.Name+" to listen", func() bool {
		d, _ = s.operator.send(one, &pb.DescribeRequest{History: true}).reply.(*pb.Description)
		return d != nil
	})
	return d
}

func (s *script) crash(f fault, length time.Duration, victims ...*server) {
	f.absent = names(victims...)
	s.during(f, length, func() { s.kill(victims...) }, func() { s.restart(victims...) })
}

func (s *script) killLeader() {
	leader, _ := s.roles()
	s.crash(fault{name: "kill -9 the leader"}, faultTime, leader)
}

func (s *script) stopLeader() {
	leader, _ := s.roles()
	s.during(fault{name: "SIGTERM the leader", absent: names(leader)}, calmTime,
		func() { s.end(syscall.SIGTERM, leader) }, func() { s.restart(leader) })
}

// flood excuses nothing: every limit holds in an overload, and no healthy holder may lapse.
func (s *script) flood() {
	s.during(fault{name: "flood with writes"}, calmTime, func() { s.scribe.flood(s.voters) }, func() {})
}

func (s *script) killAll() {
	s.crash(fault{name: "kill -9 every server", outage: true}, time.Duration(s.rand.Int64N(int64(faultTime))), s.running()...)
}

func (s *script) loseMajority() {
	_, followers := s.roles()
	f := fault{name: "kill -9 a majority, but not the leader", outage: true, silent: names(s.all()...)}
	s.crash(f, faultTime, followers[:len(s.voters)/2+1]...)
}

func (s *script) pause(name string, victim *server) {
	s.during(fault{name: name, absent: names(victim)}, faultTime,
		func() { victim.signal(syscall.SIGSTOP) }, func() { victim.signal(syscall.SIGCONT) })
}

func (s *script) pauseLeader() {
	leader, _ := s.roles()
	s.pause("SIGSTOP the leader", leader)
}

// isolateLeader leaves the leader as many followers as a minority can have. Callers still reach them all.
func (s *script) isolateLeader() {
	leader, followers := s.roles()
	minority := append(followers[:len(s.voters)/2-1], leader)
	s.during(fault{name: "cut off the leader's minority", silent: names(minority...)}, faultTime,
		func() { cut(ips(minority...), ips(without(s.all(), minority...)...)) }, heal)
}

func (s *script) deafenLeader() {
	leader, followers := s.roles()
	s.during(fault{name: "drop what servers send the leader", silent: names(leader)}, faultTime,
		func() { drop(ips(followers...), ips(leader)) }, heal)
}

func (s *script) muteLeader() {
	leader, followers := s.roles()
	s.during(fault{name: "drop what the leader sends servers", silent: names(leader)}, faultTime,
		func() { drop(ips(leader), ips(followers...)) }, heal)
}

func (s *script) cutOneLink() {
	leader, followers := s.roles()
	s.during(fault{name: "cut the leader from one follower"}, faultTime, func() { cut(ips(leader), ips(followers[0])) }, heal)
}

// cutNodes makes holders lose their leases without being told.
func (s *script) cutNodes() {
	a, b := libraryNode{number: 0}, libraryNode{number: 1}
	s.during(fault{name: "cut off two nodes", absent: []string{a.name(), b.name()}}, faultTime,
		func() { cut([]string{a.ip(), b.ip()}, ips(s.all()...)) }, heal)
}

func (s *script) transfer() {
	s.during(fault{name: "hand over five times"}, 0, func() {
		for range 5 {
			s.operator.persist(&pb.TransferRequest{})
			time.Sleep(300 * time.Millisecond)
		}
	}, func() {})
}

// replaceDisk gives a stopped server an empty directory, or an old copy of its own, and starts it.
func (s *script) replaceDisk(victim *server, id uint64, oldCopy string) {
	must(os.RemoveAll(victim.Dir))
	if oldCopy != "" {
		must(os.Rename(oldCopy, victim.Dir))
	}
	note(s.recorder, &s.faults, fault{span: span{now(), never}, name: "lost disk", wiped: victim.Name, deadID: id})
	s.restart(victim)
}

func (s *script) awaitRepair(id uint64) {
	s.await("a lost disk's id to be replaced", func() bool {
		return !slices.Contains(each(s.status().GetServers(), (*pb.Server).GetId), id)
	})
	s.settle()
}

func (s *script) wipe() {
	s.settle()
	leader, _ := s.roles()
	id := s.describe(leader).GetServer().GetId()
	s.during(fault{name: "wipe the leader", absent: names(leader)}, 0,
		func() { s.kill(leader) }, func() { s.replaceDisk(leader, id, "") })
	s.awaitRepair(id)
}

// rollBack has A and B commit while C is cut off. Then B dies and A returns with an old copy of its directory.
// A and C are a majority that has forgotten, and must not serve.
func (s *script) rollBack() {
	s.settle()
	a, followers := s.roles()
	b, c := followers[0], followers[1]
	id, old := s.describe(a).GetServer().GetId(), a.Dir+".old"
	s.during(fault{name: "copy the leader's directory", absent: names(a)}, 0,
		func() { a.signal(syscall.SIGSTOP); time.Sleep(100 * time.Millisecond); run("cp", "-a", a.Dir, old) },
		func() { a.signal(syscall.SIGCONT) })
	s.during(fault{name: "cut off a follower", silent: names(c)}, calmTime, func() { cut(ips(c), ips(a, b)) }, func() {})
	s.during(fault{name: "roll back one of the two that know", outage: true, absent: names(b), silent: names(a, c)}, faultTime,
		func() {
			s.during(fault{name: "put the copy back", absent: names(a)}, 0,
				func() { s.kill(a, b); heal() }, func() { s.replaceDisk(a, id, old) })
		}, func() { s.restart(b) })
	s.awaitRepair(id)
}

// begin asks for a reshape, and then for a different one, which must be refused while the first lasts.
func (s *script) begin(voters []*server) *pb.Change {
	log.Printf("%6.1f s  reshape %v to %v", now().Seconds(), names(s.voters...), names(voters...))
	var change *pb.Change
	s.await("a reshape to be accepted", func() bool {
		change = ask[*pb.ReshapeResponse](s.operator, &pb.ReshapeRequest{Voters: addresses(voters)}).GetChange()
		return change != nil
	})
	rival := append(without(voters, s.voters...)[:1], s.voters[1:]...)
	s.operator.once(&pb.ReshapeRequest{Voters: addresses(rival)})
	return change
}

func (s *script) cancel() {
	s.settle()
	spares := s.spares(2)
	change := s.begin(append(spares, s.voters...))
	if s.operator.persist(&pb.CancelRequest{Change: change.GetId()}).reply == nil {
		s.voters = append(spares, s.voters...) // It was too late.
	}
	s.killLeader()
	s.settle()
}

// A trap is a fault that strikes the leader as it proposes a step.
type trap struct {
	step   string
	strike func(leader *server, newcomers []*server)
}

// layTraps parts the old servers from the new at each step, and adds three other faults at random steps.
func (s *script) layTraps() (traps []trap) {
	steps := []string{"ENTER", "BARRIER", "LEAVE"}
	for _, step := range steps {
		traps = append(traps, trap{step, func(leader *server, newcomers []*server) {
			f := fault{name: "part old from new", outage: true, side: names(newcomers...)}
			s.during(f, faultTime, func() {
				s.during(fault{name: "hold the leader", absent: names(leader)}, 0,
					func() { cut(ips(newcomers...), ips(without(s.all(), newcomers...)...)) }, func() { leader.signal(syscall.SIGCONT) })
			}, heal)
		}})
	}
	for _, strike := range []func(*server, []*server){
		func(leader *server, _ []*server) { s.crash(fault{name: "kill -9 the leader"}, faultTime, leader) },
		func(leader *server, _ []*server) { s.pause("SIGSTOP the leader", leader) },
		func(*server, []*server) { s.killAll() },
	} {
		traps = append(traps, trap{steps[s.rand.IntN(len(steps))], strike})
	}
	s.rand.Shuffle(len(traps), func(i, j int) { traps[i], traps[j] = traps[j], traps[i] })
	return traps
}

// reshape moves to the given voters through a trap, if it has a step. Removed servers are left running.
func (s *script) reshape(voters []*server, t trap) {
	a := &ambush{t.step, make(chan *server, 1)}
	s.ambush.Store(a)
	s.begin(voters)
	if t.step != "" {
		select {
		case leader := <-a.caught:
			log.Printf("%6.1f s  %s proposes %s", now().Seconds(), leader.Name, t.step)
			t.strike(leader, without(voters, s.voters...))
		case <-time.After(persisting):
			s.trouble("no leader proposed %s", t.step)
		}
	}
	removed := without(s.voters, voters...)
	s.voters = voters
	s.settle()
	note(s.recorder, &s.faults, fault{span: span{now(), never}, name: "removed", silent: names(removed...)})
	time.Sleep(calmTime)
}

// reshapeBehindFirewall gives newcomers ample time to catch up, while they have no link with the followers.
func (s *script) reshapeBehindFirewall() {
	s.kill(without(s.running(), s.voters...)...)
	_, followers := s.roles()
	spares := s.spares(3)
	s.during(fault{name: firewalled}, 2*faultTime, func() { cut(ips(spares...), ips(followers...)); s.begin(spares) }, func() {})
	heal()
	s.voters = spares
	s.settle()
}

// swapBehindItsBack replaces every voter while one is cut off, switches off the two that know, and lets the
// third, which has never heard that it was removed, loose on the new cluster.
func (s *script) swapBehindItsBack() {
	s.kill(without(s.running(), s.voters...)...)
	note(s.recorder, &s.faults, fault{span: span{now(), never}, name: foundersGone})
	unaware, others := s.roles()
	spares := s.spares(3)
	s.during(fault{name: "remove a server that cannot hear of it", silent: names(unaware)}, 0, func() {
		cut(ips(unaware), ips(without(s.all(), unaware)...))
	}, func() {
		s.reshape(spares, trap{})
		s.kill(others...)
	})
	s.status()
	start := now()
	heal()
	time.Sleep(faultTime)
	note(s.recorder, &s.faults, fault{span: span{start, now()}, name: unawareReturns, silent: names(unaware)})
}
