package client

import (
	"container/list"
	"slices"
	"sync"
	"time"
)

// A call of Progress that is slow may only be waiting for a connection, and a pool may serve the waiting calls in any order. So its time
// does not run for as long as other calls keep returning, one after another. At the first gap between them it must have had its turn, and
// its time begins.

const (
	// A call that has had its turn for this long is given up.
	positionTimeout = 15 * time.Second
	// A call reaches its queue within this time, and a queue that is free to move does so.
	queueTime = time.Second
)

// readings are a node's calls of Progress.
type readings struct {
	mu    sync.Mutex
	open  list.List   // Of *reading, oldest first.
	busy  []stretch   // In order, and with a gap between each two.
	timer *time.Timer // It is nil unless it is set.
}

type reading struct {
	began  time.Time
	giveUp func()
	place  *list.Element // Nil once it has been given up.
}

// A stretch is a time throughout which some call was open that has since returned.
type stretch struct{ from, to time.Time }

// begin notes a call. Either giveUp is called, on a goroutine of its own, or end returns true.
func (r *readings) begin(giveUp func()) *reading {
	r.mu.Lock()
	defer r.mu.Unlock()
	ours := &reading{began: time.Now(), giveUp: giveUp}
	ours.place = r.open.PushBack(ours)
	if r.timer == nil {
		r.timer = time.AfterFunc(positionTimeout, func() { r.giveUpHung(false) })
	}
	return ours
}

// end notes that a call has returned, and reports whether that was in time.
func (r *readings) end(ours *reading) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ours.place == nil {
		return false
	}
	r.open.Remove(ours.place)
	latest := stretch{ours.began, time.Now()}
	for len(r.busy) > 0 && r.busy[len(r.busy)-1].to.After(latest.from) {
		if last := r.busy[len(r.busy)-1]; last.from.Before(latest.from) {
			latest.from = last.from
		}
		r.busy = r.busy[:len(r.busy)-1]
	}
	r.busy = append(r.busy, latest)
	return true
}

// timeLeft is no less for a later call than for an earlier one.
func (r *readings) timeLeft(ours *reading) time.Duration {
	turn := ours.began
	before, _ := slices.BinarySearchFunc(r.busy, turn.Add(queueTime), func(s stretch, at time.Time) int { return s.from.Compare(at) })
	if before > 0 && r.busy[before-1].to.After(turn) {
		turn = r.busy[before-1].to
	}
	return positionTimeout - time.Since(turn)
}

// giveUpHung gives up the oldest call by itself at first, since that may have the connection for which the rest are waiting.
func (r *readings) giveUpHung(all bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.open.Len() > 0 {
		oldest := r.open.Front().Value.(*reading)
		if left := r.timeLeft(oldest); left > 0 {
			r.busy = slices.DeleteFunc(r.busy, func(s stretch) bool { return s.to.Before(oldest.began) })
			r.timer = time.AfterFunc(left, func() { r.giveUpHung(false) })
			return
		}
		r.open.Remove(oldest.place)
		oldest.place = nil
		go oldest.giveUp()
		if !all {
			r.timer = time.AfterFunc(queueTime, func() { r.giveUpHung(true) })
			return
		}
	}
	r.busy, r.timer = nil, nil
}
