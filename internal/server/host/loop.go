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

// The loop is a series of turns, taken by whoever holds the server's loop lock. To wake a goroutine costs more than most turns do. So while
// the loop has time to spare, a goroutine that brings news and would next sleep takes the turn itself, and writes what comes of it. Once
// the loop is busy, every turn is left to the goroutine in run, and every write to others. See journal/serving/turns.md.

// A workload tells whether the loop is busy: whether its turns have had half of a tick's time, in this tick or the last.
type workload struct {
	last, this time.Duration
}

func (w *workload) add(turn time.Duration) { w.this += turn }
func (w *workload) busy() bool             { return max(w.last, w.this) > timing.Tick/2 }
func (w *workload) tick()                  { w.last, w.this = w.this, 0 }

// Rouse sees to it that a turn begins after the call. A caller that has nothing else to do says so, and may take it.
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

// Ring is rouse for a caller that must not take a turn.
func (s *Server) Ring() { s.Rouse(false) }

// run holds the loop lock when it begins and when it returns. By then every call has been answered, and every write has finished.
func (h *host) run(stop context.Context) *ending {
	h.stoppingSince = mono.Never
	h.replica.AtGateway(h.GatewayAddress(), h.Now()) // Or a list of members would lack it until the gateway next reports.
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

// turn needs the loop lock. It reports whether it has put that down, which it does if there is no more to do.
func (h *host) turn() (rests bool) {
	began := h.Now()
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

// keepTime ticks the replica. One that dozes is ticked with the links' pulses, which wake the process in any case.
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

// pace lets a replica doze once it has had no call and no entry for a while, and has a leader. That may cost it time, and never an answer.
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

// post hands an event to the loop. It reports false if the replica has ended, and may also be dropped.
func (h *host) post(e event) bool { return h.report(false, e) }

// report is post for a caller that may be idle. See rouse.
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
		if class == pb.Renewals { // They come first.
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
