package hostile

import (
	"slices"
	"time"

	"tenure/verify/sim/world"
)

// slowDown makes the sound servers of some clusters slow, each in its own way.
func (c *cluster) slowDown() {
	if !c.chance(0.25) {
		return
	}
	for _, s := range c.sound {
		if c.chance(0.5) {
			c.sync = max(c.sync, c.slowDisk(s))
		}
		if c.chance(0.3) {
			c.frozen = max(c.frozen, c.throttle(s, pick(c, 200*ms, 200*ms, time.Second)))
		}
	}
	if c.chance(0.2) {
		c.latency = c.widely(15*ms, 100*ms)
		c.Latency = world.Range{Min: c.latency / 2, Max: c.latency}
		c.Logf("", "the latency is now %v", c.Latency)
	}
	c.Run(pick(c, 0, c.allowance()/4))
}

func (c *cluster) slowDisk(s *world.Server) (most time.Duration) {
	most = c.widely(30*ms, 2500*ms)
	s.SlowSyncs(world.Range{Min: pick(c, most, most/2, most/10), Max: most})
	return most
}

func (c *cluster) throttle(s *world.Server, most time.Duration) (frozen time.Duration) {
	frozen = c.widely(10*ms, most)
	running := max(5*ms, c.widely(frozen/9, frozen*4))
	c.After(c.draw(world.Range{Max: frozen}), func() { s.Throttle(running, frozen) })
	return frozen
}

// sicken gives each server that is not sound an ill or two. They set in together, or within a second.
func (c *cluster) sicken() {
	c.troubleBegins()
	within := world.Range{Max: pick(c, 0, time.Second)}
	for _, s := range c.Servers {
		if !c.isIll(s) {
			continue
		}
		for range pick(c, 1, 1, 2) {
			ill := pick(c, ills...)
			c.After(c.draw(within), func() { ill(c, s) })
		}
	}
	c.Run(within.Max)
}

var ills = []func(*cluster, *world.Server){
	func(_ *cluster, s *world.Server) { s.PowerOff() },
	func(c *cluster, s *world.Server) { s.Stall(pick(c, world.Log, world.State, world.Log|world.State)) },
	func(c *cluster, s *world.Server) { c.slowDisk(s) },
	func(c *cluster, s *world.Server) { c.throttle(s, 2*time.Second) },
	func(_ *cluster, s *world.Server) { s.Busy(time.Hour) },
	(*cluster).crashLoop,
	func(c *cluster, s *world.Server) { c.spoil(s, world.Link{Cut: true}) },
	func(c *cluster, s *world.Server) { c.spoil(s, world.Link{Loss: pick(c, 0.05, 0.3, 0.6, 0.9)}) },
	func(c *cluster, s *world.Server) { c.spoil(s, c.choke) },
	// TCP makes a lossy link into a narrow one, on which small messages still get through in time.
	func(c *cluster, s *world.Server) {
		c.spoil(s, world.Link{BytesPerSecond: writtenPerSecond / pick(c, 2, 10)})
	},
	func(c *cluster, s *world.Server) {
		c.spoil(s, world.Link{Delay: world.Range{Max: c.widely(50*ms, 3*time.Second)}})
	},
	func(c *cluster, s *world.Server) { c.flap(c.someLinks(s), c.widely(50*ms, 3*time.Second), time.Hour) },
}

// choked loses every write, and passes gossip.
var choked = world.Link{MaxBytes: valueBytes * 3 / 4}

// entryless passes probes as well, so that nothing shows whose the fault is.
var entryless = world.Link{NoEntries: true}

func join(some, others []*world.Server, by world.Link) {
	for _, a := range some {
		for _, b := range others {
			if a != b {
				*a.To(&b.Machine), *b.To(&a.Machine) = by, by
			}
		}
	}
}

func (c *cluster) zone(by world.Link) {
	c.Logf("", "the links between the sound and the rest are like %+v", by)
	c.troubleBegins()
	join(slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return !c.isIll(s) }), c.sound, by)
}

// restartSound returns when they are up again. A server that reboots must hear from all the others, so no ill may silence one.
func (c *cluster) restartSound(stop func(*world.Server)) {
	c.Run(c.draw(world.Range{Max: 600 * ms}))
	some := shuffled(c, c.sound)[:1+c.plan.IntN(len(c.sound))]
	for _, s := range some {
		stop(s)
	}
	c.Run(pick(c, 0, 300*ms, 2*time.Second))
	for _, s := range some {
		s.Start()
	}
	c.troubleBegins()
}

func (c *cluster) crashLoop(s *world.Server) {
	up, down := c.widely(50*ms, 3*time.Second), pick(c, 0, 20*ms, 300*ms)
	crash := pick(c, s.Kill, s.PowerOff)
	loop := func() {
		crash()
		c.After(down, s.Start)
	}
	loop()
	c.every(up+down, loop)
}

// someLinks returns all of a server's links, or those with some of the others, in one direction or both.
func (c *cluster) someLinks(s *world.Server) (links []*world.Link) {
	share, direction := pick(c, 1, 1, 0.5), pick(c, "both", "both", "out", "in")
	for _, other := range c.Servers {
		if other == s || !c.chance(share) {
			continue
		}
		c.Logf(s.Name, "has trouble with %s: %s", other, direction)
		if direction != "in" {
			links = append(links, s.To(&other.Machine))
		}
		if direction != "out" {
			links = append(links, other.To(&s.Machine))
		}
	}
	return links
}

func (c *cluster) spoil(s *world.Server, how world.Link) {
	c.Logf(s.Name, "has links like %+v", how)
	for _, link := range c.someLinks(s) {
		*link = how
	}
}

func (c *cluster) flap(links []*world.Link, down, lasts time.Duration) {
	up, end := c.widely(50*ms, 2*time.Second), c.Now()+lasts
	c.Logf("", "those links are down for %v, and up for %v", down, up)
	set := func(cut bool) {
		for _, link := range links {
			link.Cut = cut && c.Now() < end
		}
	}
	loop := func() {
		set(true)
		c.After(down, func() { set(false) })
	}
	loop()
	c.every(up+down, loop)
}

// flapAndMend leaves a follower with whatever it has learnt from its link, and then needs it.
func (c *cluster) flapAndMend(servers []*world.Server) {
	c.chooseSound(servers)
	flappy, down := pick(c, c.sound...), c.widely(200*ms, 3*time.Second)
	var links []*world.Link
	for _, other := range servers {
		links = append(links, flappy.To(&other.Machine), other.To(&flappy.Machine))
	}
	lasts := pick[time.Duration](c, 2, 2, 16) * down
	c.flap(links, down, lasts)
	c.Run(lasts + down + time.Second)
	c.troubleBegins()
	for _, s := range servers {
		if c.isIll(s) {
			s.PowerOff()
		}
	}
}

// wallIn swaps all the servers. The leader reaches everybody, but the newcomers are cut off from each other, or
// from the old followers. That is so from the start, or from the point of no return.
func (c *cluster) wallIn(old, newcomers []*world.Server) {
	leader := c.Leader()
	c.sound = []*world.Server{leader}
	walled := pick(c, newcomers, slices.DeleteFunc(old, func(s *world.Server) bool { return s == leader }))
	wall := func() {
		c.Logf("", "%v cannot reach %v", newcomers, walled)
		for _, a := range newcomers {
			for _, b := range walled {
				c.Cut(&a.Machine, &b.Machine)
				c.Cut(&b.Machine, &a.Machine)
			}
		}
		c.troubleBegins()
	}
	if c.chance(0.5) {
		c.reshape(newcomers, pick(c, world.Entering, world.Joint))
		wall()
		return
	}
	wall()
	if c.reshape(newcomers, world.Entering); c.Phase() >= world.Entering {
		c.Violate(cancellable, "it is in the phase %q", c.Phase())
	}
}

// keepBusy gives every loop long turns, as a garbage collection does, or has every server run in the same slices.
func (c *cluster) keepBusy() {
	if c.chance(0.5) {
		c.frozen = 300 * ms
		for _, s := range c.Servers {
			c.every(c.widely(400*ms, 2*time.Second), func() { s.Busy(c.draw(world.Range{Min: 100 * ms, Max: c.frozen})) })
		}
		return
	}
	c.frozen = pick(c, 80*ms, 90*ms)
	apart := world.Range{Max: pick(c, 0, 100*ms)}
	for _, s := range c.Servers {
		c.After(c.draw(apart), func() { s.Throttle(100*ms-c.frozen, c.frozen) })
	}
}
