//go:build !portable

package sessions

import (
	"context"
	"sync/atomic"

	"tenure/internal/process/mailbox"
)

// A further writer is woken only when each before it has this many connections to write to, which is under half a millisecond's work.
const writersShare = 40

// A writer serves any connection that it is given.
type writer struct {
	woken  *mailbox.Box[*connection]
	owed   atomic.Int32 // How many connections are queued, or in the batch that is being written.
	behind lag
}

type writers []*writer

// put gives a connection to the least busy writer, counting in whole multiples of writersShare. Among equals it picks the first.
func (all writers) put(c *connection) {
	chosen := all[0]
	for _, w := range all[1:] {
		if w.owed.Load()/writersShare < chosen.owed.Load()/writersShare {
			chosen = w
		}
	}
	chosen.owed.Add(1)
	chosen.woken.Put(c)
}

// run sends one frame for each connection that has been woken, with all that its session has gathered.
func (w *writer) run(ctx context.Context) {
	var batch []*connection
	var buf []byte
	for {
		select {
		case <-w.woken.Ready():
		case <-ctx.Done():
			return
		}
		batch = w.woken.TakeAll(batch[:0])
		w.behind.begin()
		for _, c := range batch {
			c.sending.Lock()
			c.woken.Store(false) // Before the session is asked, or a Wake in between would be lost.
			if err := c.sendNext(&buf); err != nil {
				c.HangUp()
			}
			c.sending.Unlock()
		}
		clear(batch)
		if w.owed.Add(-int32(len(batch))) == 0 {
			w.behind.idle()
		} else {
			w.behind.end()
		}
	}
}
