package host

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/process/punctual"
)

// The loop is a series of turns, and whichever goroutine holds the server's loop lock takes them. Waking a goroutine costs more than most turns do. So
// while the loop has time to spare, a goroutine that brings an event, and has nothing else to do, takes the turn itself and writes the resulting
// messages to their sockets. Once the loop is busy, the goroutine in run takes every turn, and leaves the writing to other goroutines. See
// journal/serving/turns.md.

// A workload tells whether the loop is busy. It is busy if its turns took more than half of the time in this tick or in the last one.
type workload struct {
	last, this time.Duration
}

func (w *workload) add(turn time.Duration) { w.this += turn }
func (w *workload) busy() bool             { return max(w.last, w.this) > timing.Tick/2 }
func (w *workload) tick()                  { w.last, w.this = w.this, 0 }

// Rouse makes sure that a turn of the loop begins after the call. A caller that has nothing else to do passes idle, and may then run that turn itself.
func (s *Server) Rouse(idle bool) {
	if !s.loopLock.Take() {
		return
	}
	for h := s.host.Load(); idle && h.ending == nil && !h.workload.busy(); {
		if rests := h.turn(); rests {
			return
		}
	}
	s.loopLockPassed.Ring()
}

// Ring is Rouse for a caller that must not take a turn itself.
func (s *Server) Ring() { s.Rouse(false) }

// run runs the replica until it ends, and says why it did. It holds the loop lock when it begins and when it returns. By the time that it returns,
// every call has been answered and every write has finished.
func (h *host) run(stop context.Context) *ending {
	h.stoppingSince = mono.Never
	h.replica.AtGateway(h.GatewayAddress(), h.Now()) // Without this, etcd's list of members would lack this server's gateway until the gateway next reports.
	h.startWorkers()
	h.Inbox.Open()
	h.workers.Go(h.keepTime)
	h.workers.Go(func() { h.awaitEnd(stop.Done()) })
	for h.ending == nil {
		if rests := h.turn(); rests {
			<-h.loopLockPassed
		}
	}
	for h.Inbox.close(); !h.Inbox.empty() && h.takeIn(); {
	}
	h.carryOut(h.replica.Close(h.Now()))
	h.publish()
	h.end()
	h.workers.Wait()
	return h.ending
}

// turn gives the replica the events and calls that are waiting, and carries out what it decides. The caller must hold the loop lock. If there is no
// more to do, turn releases the lock and reports true.
func (h *host) turn() (rests bool) {
	began := h.Now()
	h.Clock.Compare(began)
	h.hearAll() // So that a late tick does not find a leader silent whose heartbeat is waiting.
	if h.ending == nil && h.tickDue.Swap(false) {
		h.tick()
	}
	called := !h.Inbox.empty()
	more := called && h.takeIn()
	h.hearAll()
	out := h.replica.Flush(h.Now())
	h.carryOut(out)
	h.pace(began, called || len(out.Appends)+len(out.Notes) > 0)
	took := h.Now().Sub(began)
	h.workload.add(took)
	h.front.Turned(took)
	return h.ending == nil && !more && !out.More && h.loopLock.PutDown()
}

// keepTime ticks the replica. A dozing replica is ticked only at the links' pulses, which wake the process in any case.
func (h *host) keepTime() {
	tick := func() {
		h.tickDue.Store(true)
		h.Rouse(true)
	}
	h.workers.Go(func() {
		for range punctual.Ticks(h.ctx, timing.Pulse) {
			if h.dozing.Load() {
				tick()
			}
		}
	})
	for range punctual.Ticks(h.ctx, timing.Tick) {
		for tick(); h.dozing.Load() && h.await(h.woken); {
		}
	}
}

// pace lets a replica doze, which means that it is ticked less often, once it has a leader and has had no call and no entry for a while. Dozing may
// make the replica react later, but never changes an answer.
func (h *host) pace(now mono.Instant, worked bool) {
	if worked || h.stoppingSince != mono.Never || !h.replica.AtRest() {
		h.workedAt = now
	}
	dozes := now.Sub(h.workedAt) > timing.ElectionTimeout
	if h.dozing.Swap(dozes) && !dozes {
		h.woken.Ring()
	}
}

// awaitEnd tells the loop that the server is to stop, or that its disk is damaged.
func (h *host) awaitEnd(stopping <-chan struct{}) {
	for {
		select {
		case <-stopping:
			stopping = nil
			h.post(func(r *replica.Replica, now mono.Instant) {
				r.Stop()
				h.stoppingSince = now
			})
		case <-h.dir.Damaged():
			h.post(func(*replica.Replica, mono.Instant) { h.finish(&ending{}) })
			return
		case <-h.ctx.Done():
			return
		}
	}
}

// Post hands an event to the loop of the current replica. The event is dropped if that replica ends first.
func (s *Server) Post(e event) { s.host.Load().post(e) }

// post hands an event to the loop. It reports false if the replica has ended. Even if it reports true, the replica may end before it hears the event.
func (h *host) post(e event) bool { return h.report(false, e) }

// report is post for a caller that may be idle, and so may take the turn itself. See Rouse.
func (h *host) report(idle bool, e event) bool {
	defer h.Rouse(idle)
	select {
	case h.events <- e:
		return true
	default:
	}
	select {
	case h.events <- e:
		return true
	case <-h.ctx.Done():
		return false
	}
}

func (h *host) hearAll() {
	// Nothing may reach the replica once it is to end: it could acknowledge entries that a snapshot,
	// judged a moment ago, is about to replace.
	for n := len(h.events); n > 0 && h.ending == nil; n-- {
		(<-h.events)(h.replica, h.Now())
	}
}

// takeIn moves one turn's worth of calls from the inbox to the replica, and tells the replica how long they waited. It reports whether more are
// waiting.
func (h *host) takeIn() (more bool) {
	now := h.Now()
	reading, writing := h.front.Lag()
	h.front.Lagging(reading, writing)
	lag := max(reading, writing)
	var renewalsTook time.Duration
	hand := func(class pb.Class, arrivals []hosting.Arrival) {
		waited := now.Sub(slices.MinFunc(arrivals, func(a, b hosting.Arrival) int { return cmp.Compare(a.Arrived, b.Arrived) }).Arrived)
		h.front.TookIn(class, waited)
		lag = max(lag, hosting.Lag(class, waited))
		for _, a := range arrivals {
			if a.Relayed == nil {
				h.replica.Submit(now, a.Request)
			} else if h.ending == nil {
				h.replica.Receive(now, a.Relayed)
			}
		}
		if class == pb.Renewals { // Renewals are handed over first, so all the time so far was theirs.
			renewalsTook = h.Now().Sub(now)
		}
	}
	if more = h.Inbox.Drain(now, h.shardsChanged, hand); more {
		hosting.RenewOn(Policy.Turn, renewalsTook, h.Now, func(weight int) bool { return h.Inbox.drainRenewals(now, weight, hand) })
	}
	h.shardsChanged = 0
	h.replica.Lagging(lag)
	return more
}

// tick tells the replica what the links and the queues have measured, advances its timers, and starts the chores that are due.
func (h *host) tick() {
	h.workload.tick()
	now := h.Now()
	h.replica.Downloading(h.download.progress())
	h.links.TakePulses(h.replica.Pulsed)
	h.links.TakeEchoes(h.replica.Echoed)
	h.replica.Late(h.links.Lateness())
	reading, writing := h.front.Lag()
	h.replica.Queued(reading + h.Inbox.renewalsWait(now) + writing)
	h.replica.Tick(now)
	h.links.ExpectPauses(h.replica.OwnPause())
	h.Credit.Store(h.replica.Credit())
	h.lagging.Store(h.replica.Lags())
	if now.Sub(h.publishedAt) >= publishEvery {
		h.publish()
	}
	if h.ticks++; h.ticks%int(timing.Gossip/timing.Tick) == 0 {
		h.roomDue.Ring()
		h.tidyDue.Ring()
	}
	if h.Status.Load().Ready {
		h.dropDownload()
	}
	if h.stoppingSince != mono.Never && hosting.MayStop(now.Sub(h.stoppingSince), h.replica.Idle()) {
		h.finish(&ending{})
	}
}
