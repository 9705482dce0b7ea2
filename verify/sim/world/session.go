package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/core/replica/requests"
)

const (
	// Promptly is how soon a call must be answered.
	Promptly = 2 * time.Second
	// TCP sends again this often into a cut.
	retransmitEvery = 200 * time.Millisecond
)

// An openCall has been given to a replica, which owes exactly one answer.
type openCall struct {
	session uint64
	id      uint64
	call    *pb.Call
	since   time.Duration // On the host's running time.
	answer  func(*pb.Answer)
	abandon func()
}

// runningTime leaves out the pauses, in which no server could answer.
func (h *host) runningTime() time.Duration { return h.tickedAt - h.lostTime }

func (h *host) submit(req replica.Request, answer func(*pb.Answer), abandon func()) {
	if refusal := h.enqueue(req); refusal != nil {
		answer(refusalTo(req.Call, refusal))
		return
	}
	h.calls = append(h.calls, &openCall{req.Session, req.Call.Id, req.Call, h.runningTime(), answer, abandon})
}

func (h *host) reply(reply replica.Reply) {
	if roster := reply.Notice.GetRoster(); roster != nil && h.w.spec != nil {
		h.w.spec.Listed(roster)
	}
	if reply.Notice != nil {
		if i := slices.IndexFunc(h.sessions, func(s *session) bool { return s.id == reply.Session }); i >= 0 {
			h.sessions[i].push(reply)
		}
		return
	}
	i := slices.IndexFunc(h.calls, func(c *openCall) bool { return c.session == reply.Session && c.id == reply.Answer.Id })
	if i < 0 {
		h.w.Violate(answered, "%s gave an answer that nobody was waiting for: %v", h, reply.Answer)
		return
	}
	if r := reply.Answer.GetRefusal(); r.GetReason().Transient() && r.RetryAfter == nil {
		h.w.Violate(answered, "%s gave no retry hint with %v", h, r)
	}
	c := h.calls[i]
	h.calls = slices.Delete(h.calls, i, i+1)
	c.answer(reply.Answer)
}

func (h *host) checkCalls() {
	if h.loop != nil {
		return // Its time is not its own. Package squeeze times each call at its node instead.
	}
	// A call that is to be served at all waits for its own server to run. No disk is an excuse, nor any other server.
	if len(h.calls) > 0 && h.runningTime()-h.calls[0].since > Promptly+3*h.frozen {
		h.w.Violate(answered, "%s has left %v unanswered for %v", h, h.calls[0].call, Promptly)
	}
}

func (h *host) abandonCalls() {
	for _, c := range h.calls {
		c.abandon()
	}
}

// Call makes a unary call, from a caller that no cut affects. The answer is nil if the server is down,
// or dies first.
func (s *Server) Call(call *pb.Call, then func(*pb.Answer)) { s.call(call, true, then) }

// Relay is Call in a session of its own, so that a server that does not lead passes the call on.
func (s *Server) Relay(call *pb.Call, then func(*pb.Answer)) { s.call(call, false, then) }

// Follow makes a call by a server's Call or Relay, and repeats it for as long as the server says that it goes on. It gives
// up on any other refusal, so it asks as much of the server as one call that is kept open would.
func Follow(submit func(*pb.Call, func(*pb.Answer)), call *pb.Call, then func(*pb.Answer)) {
	submit(call, func(a *pb.Answer) {
		if a.GetRefusal().GetMessage() == requests.GoesOn {
			Follow(submit, call, then)
		} else {
			then(a)
		}
	})
}

func (s *Server) call(call *pb.Call, plain bool, then func(*pb.Answer)) {
	s.request(replica.Request{Call: call, Unary: plain, ForLeader: plain}, then)
}

// Read is Call for a caller that lets a follower look the answer up.
func (s *Server) Read(call *pb.Call, then func(*pb.Answer)) {
	s.request(replica.Request{Call: call, Unary: true}, then)
}

func (s *Server) request(req replica.Request, then func(*pb.Answer)) {
	w, call := s.w, req.Call
	w.sessions++
	req.Session = w.sessions
	answer := func(a *pb.Answer) { w.After(w.Draw(w.Latency), func() { then(a) }) }
	w.After(w.Draw(w.Latency), func() {
		s.awake(func() {
			h := s.host
			if h == nil {
				answer(nil)
				return
			}
			for _, address := range call.GetReshape().GetVoters() {
				req.Sightings = append(req.Sightings, s.sight(address))
			}
			h.submit(req, w.checked(call, answer), func() { answer(nil) })
			h.stir()
		})
	})
}

func (s *Server) sight(address string) membership.Sighting {
	other := s.w.serverAt(address)
	if other == nil || !other.Up() || other.paused || !s.reaches(&other.Machine) {
		return membership.Sighting{Address: address, Trouble: "it does not answer"}
	}
	return membership.Sighting{Address: address, Found: other.Status().Description}
}

// A session is a stream between a node and a server.
type session struct {
	id       uint64
	server   *Server
	up, down pipe
	known    bool // The server's process has accepted it.
	closed   bool // At the server's end.

	unsentBytes int
	socket

	delivered func(*pb.Delivery)
	broke     func()
}

// A pipe is one direction of a TCP connection: a cut delays what is sent, and nothing is reordered.
type pipe struct {
	from, to *Machine
	queue    []func()
}

func (p *pipe) send(arrive func()) {
	p.queue = append(p.queue, arrive)
	p.from.w.After(p.from.w.Draw(p.from.w.Latency)+p.from.w.Draw(p.from.To(p.to).Delay), p.advance)
}

func (p *pipe) advance() {
	if p.from.To(p.to).Cut {
		p.from.w.After(retransmitEvery, p.advance)
		return
	}
	arrive := p.queue[0]
	p.queue = p.queue[1:]
	p.to.awake(arrive)
}

// open connects a machine to the server. One that is switched off says nothing at all.
func (s *Server) open(from *Machine, reached func(), delivered func(*pb.Delivery), broke func()) *session {
	s.w.sessions++
	c := &session{id: s.w.sessions, server: s, up: pipe{from: from, to: &s.Machine}, down: pipe{from: &s.Machine, to: from}, delivered: delivered, broke: broke}
	if s.held && s.Up() && s.host.poller == nil && !from.To(&s.Machine).Cut {
		c.down.send(reached) // A frozen server's kernel accepts it.
	}
	c.up.send(func() {
		if !s.Up() {
			c.close()
			return
		}
		s.sessions, c.known = append(s.sessions, c), true
		if p := s.host.poller; p != nil {
			c.down.send(reached) // The kernel accepts it, however busy the server is.
			p.accept(c)
		} else {
			c.show(s.Status().View)
		}
	})
	return c
}

func (c *session) show(view *pb.View) {
	if !c.closed {
		c.write(&pb.Delivery{View: view}, 0)
	}
}

func (c *session) send(calls *pb.Calls) {
	c.up.send(func() {
		if c.closed || !c.known {
			c.close() // A machine that has come back resets a connection from before.
			return
		}
		c.read(calls)
	})
}

func (c *session) close() {
	c.closed, c.server.sessions = true, slices.DeleteFunc(c.server.sessions, func(other *session) bool { return other == c })
	if !c.server.off {
		c.down.send(c.broke)
	}
}

// BreakSessions closes every session with the server.
func (s *Server) BreakSessions() {
	for _, c := range slices.Clone(s.sessions) {
		c.close()
	}
}

// publish sends the replica's view to its sessions, if it has changed.
func (h *host) publish() {
	if len(h.sessions) == 0 {
		return
	}
	view := h.Status().View
	if replica.NewsIn(view, h.view) == replica.NoNews {
		return
	}
	h.view = view
	for _, c := range h.sessions {
		c.show(view)
	}
}
