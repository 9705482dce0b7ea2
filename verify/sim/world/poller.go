package world

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// These are as in package server/sessions.
const (
	passEvery = 2 * time.Millisecond
	maxReady  = 1024
)

// A poller is the threads that serve the sockets of a host with Hardware. One reads, in passes over the sockets
// that are ready, and takes all that has gathered in each. Others write, and shake hands.
type poller struct {
	h                   *host
	writers, handshakes pool

	ready   []*session
	reading bool
	// When the reader's round began, and how long the last one took; and how long the last delivery waited for a writer.
	roundBegan         Time
	lastRound, writing time.Duration
}

// A socket is what waits in the kernel, and in the server, for one session.
type socket struct {
	accepted bool // Its handshake is over.
	unread   []*pb.Calls
	unsent   *pb.Delivery
	bytes    int // Of unsent.
}

func newPoller(h *host) *poller {
	cores := h.w.Hardware.Cores
	return &poller{h: h, writers: pool{h: h, idle: max(1, cores*3/4)}, handshakes: pool{h: h, idle: (cores + 2) / 3}}
}

// accept shakes hands when its turn comes, unless the caller has hung up by then.
func (p *poller) accept(c *session) {
	p.handshakes.add(func() (time.Duration, func()) {
		if c.closed {
			return p.h.w.Hardware.scaled(readCost + writeCost), func() {}
		}
		return p.h.w.Hardware.scaled(handshakeCost), func() {
			c.accepted = true
			c.show(p.h.Status().View)
			if len(c.unread) > 0 {
				p.wake(c)
			}
		}
	})
}

func (p *poller) arrive(c *session, calls *pb.Calls) {
	c.unread = append(c.unread, calls)
	if c.accepted && len(c.unread) == 1 {
		p.wake(c)
	}
}

func (p *poller) wake(c *session) {
	p.ready = append(p.ready, c)
	if !p.reading {
		p.reading, p.roundBegan = true, p.h.w.now
		p.pass()
	}
}

func (p *poller) pass() {
	w, most := p.h.w, p.h.w.Hardware.few(maxReady)
	began, sockets := w.now, min(len(p.ready), most)
	if sockets == 0 || p.h.host != p.h {
		p.reading, p.lastRound = false, 0
		return
	}
	p.read(sockets, func() {
		p.h.stir()
		if sockets == most {
			p.pass()
			return
		}
		p.lastRound, p.roundBegan = w.now-p.roundBegan, w.now
		w.After(max(0, began+passEvery-w.now), p.pass)
	})
}

// read takes the next so many sockets.
func (p *poller) read(sockets int, then func()) {
	if sockets == 0 {
		then()
		return
	}
	c := p.ready[0]
	frames, cost := c.unread, readCost
	p.ready, c.unread = p.ready[1:], nil
	for _, frame := range frames {
		cost += time.Duration(len(frame.Calls)) * codingCost
	}
	p.h.spend(p.h.w.Hardware.scaled(cost), func() {
		for _, frame := range frames {
			c.take(frame)
		}
		p.read(sockets-1, then)
	})
}

// write adds to the session's next delivery, which has all that has gathered when a writer gets to it.
func (p *poller) write(c *session, d *pb.Delivery, bytes int) {
	c.bytes += bytes
	if c.unsent != nil {
		c.unsent.Answers = append(c.unsent.Answers, d.Answers...)
		c.unsent.Notices = append(c.unsent.Notices, d.Notices...)
		if d.View != nil {
			c.unsent.View = d.View
		}
		return
	}
	c.unsent = d
	woken := p.h.w.now
	p.writers.add(func() (time.Duration, func()) {
		p.writing = p.h.w.now - woken
		bytes := c.bytes
		c.unsent, c.bytes = nil, 0
		cost := writeCost + time.Duration(len(d.Answers)+len(d.Notices))*codingCost
		return p.h.w.Hardware.scaled(cost), func() { c.carry(d, bytes) }
	})
}

// lag is how far behind the sockets are. A host without Hardware gives the world's Lag.
func (h *host) lag() (lag time.Duration) {
	p := h.poller
	if p == nil {
		return h.w.Lag
	}
	if p.reading {
		lag = max(p.lastRound, h.w.now-p.roundBegan)
	}
	if len(p.writers.tasks) > 0 {
		lag = max(lag, p.writing)
	}
	return lag
}
