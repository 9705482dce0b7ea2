// Package logqueue keeps a log that nobody is reading from stopping the program that writes it.
//
// A full pipe blocks its writer. That must not be the goroutine that renews 120,000 leases, or the one
// that is about to demote a database, so lines are queued, and dropped when the queue is full.
package logqueue

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// Days of a healthy server's lines, in about a megabyte.
	maxQueued = 4096
	// An error may be a process's last words, so its writer waits for it: long enough for a log that
	// works, and well short of an election timeout.
	errorPatience = 20 * time.Millisecond
	closePatience = time.Second
)

type queue struct {
	lines   chan line
	dropped atomic.Int64
}

type line struct {
	to      slog.Handler
	record  slog.Record
	written chan struct{}
}

// New returns a logger that passes its lines to another in order. Close writes those that are still
// queued, if that can be done soon; any that come later are lost.
func New(to *slog.Logger) (log *slog.Logger, close func()) {
	q := &queue{lines: make(chan line, maxQueued)}
	closing, stop := context.WithCancel(context.Background())
	closed, finish := context.WithCancel(context.Background())
	go func() {
		defer finish()
		for closing.Err() == nil || len(q.lines) > 0 {
			select {
			case l := <-q.lines:
				q.write(l, to)
			case <-closing.Done():
			}
		}
	}()
	return slog.New(handler{to.Handler(), q}), func() { stop(); await(closed.Done(), closePatience) }
}

func (q *queue) write(l line, log *slog.Logger) {
	_ = l.to.Handle(context.Background(), l.record) // There is nowhere to report a failure.
	close(l.written)
	if n := q.dropped.Swap(0); n > 0 {
		log.Warn("the log was not being read, and lines were dropped", "lines", n)
	}
}

func await(done <-chan struct{}, patience time.Duration) {
	select {
	case <-done:
	case <-time.After(patience):
	}
}

type handler struct {
	slog.Handler
	*queue
}

func (h handler) Handle(_ context.Context, r slog.Record) error {
	l := line{h.Handler, r.Clone(), make(chan struct{})}
	select {
	case h.lines <- l:
		if r.Level >= slog.LevelError {
			await(l.written, errorPatience)
		}
	default:
		h.dropped.Add(1)
	}
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}
