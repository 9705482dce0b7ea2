package callers

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
)

// A Tab is one session's part of its connection's open calls and held bytes. A gRPC connection outlives its sessions, and must not go on being charged
// for them. The connection's lock guards the Tab.
type Tab struct {
	conn   *Conn
	open   [pb.Classes]int // By backpressure.ShareWeight.
	held   int
	large  int    // The part of held that is large answers.
	sent   func() // See Fetched.
	closed bool
}

func (c *Conn) NewTab() Tab { return Tab{conn: c} }

func (t *Tab) Conn() *Conn { return t.conn }

// Add counts calls of one kind that have begun, or with a negative number ended, and bytes that are held, or no longer.
func (t *Tab) Add(kind pb.Kind, calls, bytes int) {
	t.conn.mu.Lock()
	defer t.conn.mu.Unlock()
	if t.closed {
		return
	}
	weight := calls * backpressure.ShareWeight(kind)
	t.open[kind.Class] += weight
	t.conn.count(kind.Class, weight)
	t.held += bytes
	t.conn.hold(bytes)
}

// Large counts bytes of large answers among AllUnsent, or with a negative number no longer.
func (t *Tab) Large(bytes int) {
	t.conn.mu.Lock()
	defer t.conn.mu.Unlock()
	if !t.closed {
		t.large += bytes
		t.conn.ledger.large.Add(int64(bytes))
	}
}

// Fetched counts the answer to a unary call among its caller's Unsent, from when it is read until the session closes.
func (t *Tab) Fetched(bytes int) {
	t.conn.mu.Lock()
	defer t.conn.mu.Unlock()
	if !t.closed && t.sent == nil {
		t.sent = t.conn.Sending(bytes)
	}
}

// Close gives back the bytes that the session held. Its open calls go on without it, and count against the caller until they must have ended.
// Otherwise a caller could have any number open by hanging up.
func (t *Tab) Close() {
	c := t.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	t.closed = true
	c.hold(-t.held)
	c.ledger.large.Add(int64(-t.large))
	if t.sent != nil {
		t.sent()
	}
	if t.open == [pb.Classes]int{} {
		return
	}
	time.AfterFunc(timing.CallTimeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for class := range pb.Classes {
			c.count(class, -t.open[class])
		}
	})
}
