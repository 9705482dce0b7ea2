package sim

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/hosting"
	"tenure/verify/sim/world"
)

type trouble struct {
	over    bool
	backups map[*world.Server]*world.Disk
	healed  []*world.Server
}

// A fault strikes at or around a server, and reports whether it could. It arranges its own end.
type fault struct {
	name   string
	strike func(r *run, s *world.Server) bool
}

func (f *fault) String() string { return f.name }

var faults = [...]fault{
	{"last words", (*run).lastWords},
	{"kill", func(r *run, s *world.Server) bool { return r.stop(s, s.Kill) }},
	{"power cut", func(r *run, s *world.Server) bool { return r.stop(s, s.PowerOff) }},
	{"blackout", (*run).blackout},
	{"SIGTERM", func(r *run, s *world.Server) bool { return r.stop(s, s.Terminate) }},
	{"pause", func(r *run, s *world.Server) bool { return s.Up() && r.pause(&s.Machine) }},
	{"stalled disk", (*run).stall},
	{"wiped disk", (*run).wipe},
	{"restored files", (*run).restoreFiles},
	{"restored blocks", (*run).restoreBlocks},
	{"lost writes", (*run).loseWrites},
	{"clock rate", func(r *run, s *world.Server) bool { s.SetDrift(r.drift()); return true }},
	{"isolation", (*run).isolate},
	{"split", (*run).split},
	{"old against new", (*run).splitSets},
	{"one-way cut", (*run).cutOneWay},
	{"partial cut", (*run).cutSome},
	{"lossy links", (*run).makeLossy},
	{"slow links", (*run).makeSlow},
	{"closed connections", (*run).closeConnections},
	{"transfer", func(r *run, s *world.Server) bool { r.transfer(s); return true }},
	{"cancel", func(r *run, _ *world.Server) bool { r.cancel(); return true }},
	{"second request", func(r *run, _ *world.Server) bool { r.reshape(func() {}); return true }},
	{"node restart", (*run).disturbNode},
	{"proven death", (*run).crashNode},
	{"node pause", func(r *run, _ *world.Server) bool { return r.pause(&pick(r, r.processes()...).Machine) }},
	{"node cut", (*run).cutNode},
	{"fading node", (*run).fadeNode},
	{"unheard grant", (*run).muffleGrant},
	{"lost entries", (*run).loseEntries},
}

func (r *run) startTrouble() {
	r.backups = map[*world.Server]*world.Disk{}
	r.repeat(r.faultEvery, func() { r.strike(r.victim(r.Leader())) })
	r.repeat(700*ms, func() {
		s := r.victim(nil)
		r.backups[s] = s.Disk()
	})
}

// victim picks the favourite as often as any other server that is involved.
func (r *run) victim(favourite *world.Server) *world.Server {
	if favourite != nil && r.Chance(0.5) {
		return favourite
	}
	return r.Server(pick(r, r.involved()...).Name)
}

func (r *run) strike(s *world.Server) {
	f, phase := pick(r, r.faults...), r.Phase()
	if !r.over && f.strike(r, s) {
		r.tally.met(f.name, phase)
	}
}

// aim sends a burst of faults at a phase that has just begun at a server: at once, within the round
// trips that the phase takes, or within the election that an earlier one of them has caused.
func (r *run) aim(phase world.Phase, at *world.Server) {
	if !r.Chance(r.aiming[phase]) {
		return
	}
	r.Logf("", "faults are aimed at the phase %q", phase)
	round := 2*r.Latency.Max + r.Sync.Max
	var after time.Duration
	for range pick(r, 1, 1, 1, 2, 3, 6) {
		after += r.between(0, pick(r, 0, 0, round, 400*ms))
		r.After(after, func() { r.strike(pick(r, at, r.victim(at), r.victim(r.Leader()))) })
	}
	if r.Chance(r.freezing) {
		r.After(after+r.between(0, pick(r, round, 400*ms)), func() { r.over = true })
	}
}

// outage draws how long a fault lasts: a blip, an election or two, or longer than a lease.
func (r *run) outage() time.Duration {
	return r.between(ms, pick(r, 30*ms, 300*ms, time.Second, 2*r.shortestTTL, 2*r.shortestTTL))
}

// lift ends a fault after a while, unless the turmoil is over by then: what is broken then stays so.
func (r *run) lift(after time.Duration, end func()) bool {
	r.After(after, func() {
		if !r.over {
			end()
		}
	})
	return true
}

func (r *run) stop(s *world.Server, how func()) bool {
	if !s.Up() {
		return false
	}
	how()
	return r.lift(r.outage(), func() {
		s.Start()
		r.lift(pick(r, 100*ms, hosting.MaxStopTime), s.Start) // One that was asked to stop may still have been handing over.
	})
}

// lastWords cuts a server's power so that only some of the others get what it has just sent.
func (r *run) lastWords(s *world.Server) bool {
	hearing := pick(r, 0.2, 0.5)
	for _, other := range r.Servers {
		if !r.Chance(hearing) {
			r.Cut(&s.Machine, &other.Machine)
			r.lift(2*r.Latency.Max, func() { r.Mend(&s.Machine, &other.Machine) })
		}
	}
	return r.stop(s, s.PowerOff)
}

func (r *run) blackout(*world.Server) bool {
	for _, s := range r.Servers {
		if s.Up() {
			s.PowerOff()
			r.lift(r.between(ms, 500*ms), s.Start)
		}
	}
	return true
}

func (r *run) pause(m *world.Machine) bool {
	m.Pause()
	return r.lift(r.outage(), m.Resume)
}

func (r *run) stall(s *world.Server) bool {
	s.Stall(pick(r, world.Log, world.State, world.Log|world.State))
	return r.lift(r.outage(), s.Free)
}

func (r *run) wipe(s *world.Server) bool { return r.mayForget(s) && r.stop(s, s.Wipe) }

func (r *run) restoreFiles(s *world.Server) bool {
	return r.backups[s] != nil && r.mayGoBack(s, r.backups[s]) && r.stop(s, func() { s.RestoreFiles(r.backups[s]) })
}

func (r *run) restoreBlocks(s *world.Server) bool {
	return r.mayRollBack(s, r.backups[s]) && r.stop(s, func() { r.rollBack(s, r.backups[s]) })
}

// mayRollBack does not bring back a server that has been replaced. Its address may be a newcomer's by now,
// and a change that has lost a newcomer rightly waits for its operator.
func (r *run) mayRollBack(s *world.Server, image *world.Disk) bool {
	return image != nil && r.mayGoBack(s, image) && (image.Identity.Id == s.ID() || r.Config().Server(image.Identity.Id) != nil)
}

// mayGoBack keeps old disks to a minority of every configuration since an image's. Were a majority of an earlier one taken back
// to it, nothing could tell that from a power cut in its own time (journal/bugs/old-majority-of-an-earlier-configuration.md).
func (r *run) mayGoBack(s *world.Server, image *world.Disk) bool {
	old := func(listed *pb.Server) bool {
		return listed.Id == image.Identity.Id || r.Server(listed.Name).Old(listed.Id)
	}
	for _, c := range r.ConfigurationsSince(image.Identity.Configuration.GetNumber()) {
		from, to := world.Voters(c)
		for _, set := range [][]*pb.Server{from, to} {
			if 2*len(slices.DeleteFunc(slices.Clone(set), old)) <= len(set) {
				return false
			}
		}
	}
	return r.mayForget(s)
}

// rollBack leaves the sync marker in place as often as not, as when only the volume is put back.
func (r *run) rollBack(s *world.Server, image *world.Disk) {
	if r.Chance(0.5) {
		s.PowerOff()
	}
	s.RestoreBlocks(image)
	r.tally.Rollbacks++
}

// loseWrites has a disk forget its last moments, of which nobody has yet kept a record. Some servers lag
// through those moments, and some lose power with it, and so whatever they had not saved.
func (r *run) loseWrites(s *world.Server) bool {
	if !s.Up() {
		return false
	}
	lagging, blackout := pick(r, 0, 0.3, 0.5), pick(r, 0, 0.5, 1, 1)
	var off []*world.Server
	powerOff := func(chance float64) {
		for _, other := range r.Servers {
			if other != s && other.Up() && r.Chance(chance) {
				other.PowerOff()
				off = append(off, other)
			}
		}
	}
	powerOff(lagging)
	image := s.Disk()
	return r.lift(r.between(0, pick(r, 20*ms, 500*ms)), func() {
		if s.Up() && r.mayRollBack(s, image) {
			r.rollBack(s, image)
			off = append(off, s)
		}
		powerOff(blackout)
		outage, skew := r.between(ms, 300*ms), pick(r, 0, 0, 100*ms, time.Second)
		for _, other := range off {
			r.lift(outage+r.between(0, skew), other.Start)
		}
	})
}

// machines returns the servers and the nodes.
func (r *run) machines() (all []*world.Machine) {
	for _, s := range r.Servers {
		all = append(all, &s.Machine)
	}
	for _, n := range r.processes() {
		all = append(all, &n.Machine)
	}
	return all
}

// spoil does something to each link that is chosen, for a while.
func (r *run) spoil(what string, chosen func(from, to *world.Machine) bool, do func(*world.Link)) bool {
	outage, all := r.outage(), r.machines()
	var spoilt [][2]*world.Machine
	for _, from := range all {
		for _, to := range all {
			if from != to && chosen(from, to) {
				do(from.To(to))
				spoilt = append(spoilt, [2]*world.Machine{from, to})
			}
		}
	}
	r.Logf("", "%s for %v: %v", what, outage, spoilt)
	return r.lift(outage, func() {
		r.Logf("", "the end of %s", what)
		for _, link := range spoilt {
			r.Mend(link[0], link[1])
		}
	})
}

func cut(l *world.Link) { l.Cut = true }

// partition puts each server on the side that is given, and each node on either side or on both.
func (r *run) partition(what string, apart func(*world.Server) bool) bool {
	sides := map[*world.Machine]int{}
	for _, s := range r.Servers {
		if sides[&s.Machine] = 1; apart(s) {
			sides[&s.Machine] = -1
		}
	}
	for _, n := range r.processes() {
		sides[&n.Machine] = pick(r, -1, 0, 1)
	}
	return r.spoil(what, func(from, to *world.Machine) bool { return sides[from]*sides[to] < 0 }, cut)
}

func (r *run) isolate(s *world.Server) bool {
	return r.partition("the isolation of "+s.Name, func(other *world.Server) bool { return other == s })
}

func (r *run) split(s *world.Server) bool {
	return r.partition("a split", func(other *world.Server) bool { return other == s || r.Chance(0.4) })
}

// splitSets parts those who join from those who leave. Those who stay go either way.
func (r *run) splitSets(*world.Server) bool {
	c := r.Change()
	if n := len(r.Changes()); c == nil && n > 0 {
		c = r.Changes()[n-1]
	}
	return r.partition("a split of old from new", func(s *world.Server) bool {
		return slices.Contains(world.Names(c.GetTo()), s.Name) && (!slices.Contains(world.Names(c.GetFrom()), s.Name) || r.Chance(0.4))
	})
}

func (r *run) cutOneWay(s *world.Server) bool {
	if r.Chance(0.5) {
		return r.spoil("the deafness of "+s.Name, func(_, to *world.Machine) bool { return to == &s.Machine }, cut)
	}
	return r.spoil("the muteness of "+s.Name, func(from, _ *world.Machine) bool { return from == &s.Machine }, cut)
}

// someLinks chooses about half of the links from and to a server.
func (r *run) someLinks(s *world.Server) func(from, to *world.Machine) bool {
	return func(from, to *world.Machine) bool { return (from == &s.Machine || to == &s.Machine) && r.Chance(0.5) }
}

func (r *run) cutSome(s *world.Server) bool { return r.spoil("a partial cut", r.someLinks(s), cut) }

func (r *run) makeLossy(s *world.Server) bool {
	loss := pick(r, 0.3, 0.6, 0.9)
	return r.spoil("lossy links", r.someLinks(s), func(l *world.Link) { l.Loss = loss })
}

func (r *run) makeSlow(s *world.Server) bool {
	most := pick(r, 50*ms, 300*ms, 1500*ms)
	delay := world.Range{Min: pick(r, 0, most), Max: most}
	return r.spoil("slow links", r.someLinks(s), func(l *world.Link) { l.Delay = delay })
}

func (r *run) closeConnections(s *world.Server) bool {
	r.Logf(s.Name, "has its connections closed")
	s.BreakSessions()
	for _, other := range r.Servers {
		if r.Chance(0.7) {
			r.Disconnect(s, other)
		}
	}
	return true
}

// disturbNode replaces a node's process: after a crash, after a tidy end, or while it still runs.
func (r *run) disturbNode(*world.Server) bool {
	i := r.Rand.IntN(len(r.fleet))
	switch r.Rand.IntN(3) {
	case 0:
		r.fleet[i].Kill()
	case 1:
		r.fleet[i].Do((*holder.Node).Close)
	}
	r.restartNode(i, r.outage())
	return true
}

func (r *run) cutNode(*world.Server) bool {
	n, deaf, mute := &pick(r, r.processes()...).Machine, r.Chance(0.7), r.Chance(0.7)
	return r.spoil("a cut of "+n.Name, func(from, to *world.Machine) bool { return mute && from == n || deaf && to == n }, cut)
}

// fadeNode makes a node's answers late, and then silences it while some are still on their way.
func (r *run) fadeNode(*world.Server) bool {
	n, late := &pick(r, r.processes()...).Machine, r.between(50*ms, time.Second)
	r.spoil("late answers to "+n.Name, func(_, to *world.Machine) bool { return to == n }, func(l *world.Link) { l.Delay = world.Range{Min: late, Max: late} })
	return r.lift(time.Second, func() { r.mute(n) })
}

func (r *run) mute(n *world.Machine) {
	r.spoil("the muteness of "+n.Name, func(from, _ *world.Machine) bool { return from == n }, cut)
}

// muffleGrant keeps the answer to the next grant from its node, which asks again through another server.
// Once the node acts on the lease it is silenced, so that nothing but its own count of the ttl stops it.
func (r *run) muffleGrant(*world.Server) bool {
	r.OnGrant = func(lease *pb.Lease, s *world.Server) {
		i := slices.IndexFunc(r.fleet, func(n *world.Node) bool { return n.Name == lease.Holder })
		if i < 0 || r.over {
			return
		}
		r.OnGrant = nil
		n := r.fleet[i]
		r.spoil("a cut of answers to "+n.Name, func(from, to *world.Machine) bool { return from == &s.Machine && to == &n.Machine }, cut)
		r.muteOnceActing(n, lease.Token)
	}
	return true
}

func (r *run) muteOnceActing(n *world.Node, token uint64) {
	if slices.ContainsFunc(n.Acting(), func(t world.Tenure) bool { return t.Token == token }) {
		r.mute(&n.Machine)
	} else {
		r.lift(20*ms, func() { r.muteOnceActing(n, token) })
	}
}
