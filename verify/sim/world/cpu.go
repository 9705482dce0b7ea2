package world

import (
	"math"
	"slices"
	"time"
)

// Hardware makes servers pay for their work in time. Without it they are infinitely fast.
//
// A whole fleet is slow to simulate, so each node may stand for Scale of them. What a server does for a node then
// costs Scale times as much, and every count that suits a fleet is divided by it. Raft's own work is not scaled.
type Hardware struct{ Cores, Scale int }

// What a server's work costs one core. These are round figures from profiles of main-job.yaml with mutual TLS;
// journal/proof/squeezes.md compares the result with real servers.
const (
	handshakeCost = 500 * time.Microsecond
	readCost      = 5 * time.Microsecond  // Of a socket, whatever is in it.
	writeCost     = 10 * time.Microsecond // Likewise.
	codingCost    = 1 * time.Microsecond  // To decode or encode a call or an answer, in a session or relayed.
	callCost      = 4 * time.Microsecond  // For the replica to take a call and answer it.
	tokenCost     = 100 * time.Nanosecond // For each lease that the call names.
	storeCost     = 12 * time.Microsecond // For each write or change of holder that is applied.

	turnCost     = 5 * time.Microsecond  // Of the loop.
	envelopeCost = 15 * time.Microsecond // To send one, or to receive one.
)

// HeartbeatCost is what it costs a leader to read, serve and answer a heartbeat that comes by itself.
const HeartbeatCost = readCost + codingCost + callCost + codingCost + writeCost

// scaled is the cost of something that is done for one node.
func (hw Hardware) scaled(cost time.Duration) time.Duration { return cost * time.Duration(hw.Scale) }

// few is a count that suits a whole fleet, for the nodes that stand for it.
func (hw Hardware) few(count int) int { return max(1, count/hw.Scale) }

// Squeeze leaves the server only a share of its CPU for a time. With a period it runs in slices, as under a quota,
// and without one it is evenly slow, as beside a noisy neighbour. The world must have Hardware.
func (s *Server) Squeeze(share float64, period, lasts time.Duration) {
	s.logf("has %.3g of its CPU for %v, in slices of %v", share, lasts, period)
	end := s.w.now + lasts
	s.w.After(lasts, func() { s.setSpeed(1) })
	if period == 0 {
		s.setSpeed(share)
		return
	}
	running := time.Duration(share * float64(period))
	for frozenAt := s.w.now + s.w.Draw(Range{0, period}); frozenAt < end; frozenAt += period {
		s.w.After(frozenAt-s.w.now, func() { s.setSpeed(0) })
		s.w.After(min(frozenAt+period-running, end)-s.w.now, func() { s.setSpeed(1) })
	}
}

func (s *Server) setSpeed(speed float64) {
	s.cpu.advance()
	s.cpu.stolen = 1 - speed
	s.cpu.schedule()
}

// Worked is the CPU time that the server has used.
func (s *Server) Worked() time.Duration { return time.Duration(s.cpu.worked) }

// A cpu shares its cores evenly among the jobs that are running, as a scheduler does among busy threads. No job
// gets more than one core.
type cpu struct {
	w      *World
	stolen float64 // The share that others take.

	jobs    []job
	at      Time    // Up to which the jobs have been advanced.
	worked  float64 // In nanoseconds, as is job.left.
	version int     // Of the schedule. Only the last one's event counts.
}

type job struct {
	left float64
	then func()
}

// spend does something once its cost has been paid.
func (c *cpu) spend(cost time.Duration, then func()) {
	c.advance()
	c.jobs = append(c.jobs, job{float64(cost), then})
	c.schedule()
}

// rate is how much of a core each job gets.
func (c *cpu) rate() float64 {
	return (1 - c.stolen) * min(1, float64(c.w.Hardware.Cores)/float64(len(c.jobs)))
}

// takes is how long one more job would take as things stand. A slice in which the server is frozen counts as a thousandth of its speed.
func (c *cpu) takes(cost time.Duration) time.Duration {
	rate := max(1-c.stolen, 0.001) * min(1, float64(c.w.Hardware.Cores)/float64(len(c.jobs)+1))
	return time.Duration(float64(cost) / rate)
}

func (c *cpu) advance() {
	for i := range c.jobs {
		work := c.rate() * float64(c.w.now-c.at)
		c.jobs[i].left -= work
		c.worked += work
	}
	c.at = c.w.now
}

func (c *cpu) schedule() {
	c.version++
	if len(c.jobs) == 0 || c.stolen == 1 {
		return
	}
	first, version := 0, c.version
	for i, j := range c.jobs {
		if j.left < c.jobs[first].left {
			first = i
		}
	}
	c.w.After(time.Duration(math.Ceil(max(0, c.jobs[first].left)/c.rate())), func() {
		if c.version == version {
			c.finish(first)
		}
	})
}

func (c *cpu) finish(i int) {
	c.advance()
	then := c.jobs[i].then
	c.jobs = slices.Delete(c.jobs, i, i+1)
	c.schedule()
	then()
}

// spend runs a job that dies with the host.
func (h *host) spend(cost time.Duration, then func()) {
	h.cpu.spend(cost, func() {
		h.awake(func() {
			if h.host == h {
				then()
			}
		})
	})
}

// A pool is so many threads, which take tasks in order.
type pool struct {
	h     *host
	idle  int
	tasks []task
}

// A task is begun when a thread is free, and only then says what it costs and how it ends.
type task func() (cost time.Duration, end func())

func (p *pool) add(t task) {
	p.tasks = append(p.tasks, t)
	p.begin()
}

func (p *pool) begin() {
	if p.idle == 0 || len(p.tasks) == 0 {
		return
	}
	t := p.tasks[0]
	p.tasks = p.tasks[1:]
	p.idle--
	cost, end := t()
	p.h.spend(cost, func() {
		end()
		p.idle++
		p.begin()
	})
}
