//go:build !portable

package sessions

import (
	"sync/atomic"
	"time"
)

// A lag is how far behind one of the poller's goroutines is. Each works in rounds over all the connections that are
// ready, so what becomes ready waits for about as long as a round takes.
type lag struct {
	began atomic.Int64 // When the current round began, since the epoch. It is zero between rounds.
	last  atomic.Int64 // How long the one before took.
}

var epoch = time.Now()

func sinceEpoch() int64 { return int64(time.Since(epoch)) }

// begin does nothing in the middle of a round.
func (l *lag) begin() { l.began.CompareAndSwap(0, sinceEpoch()) }
func (l *lag) end()   { l.last.Store(l.current()); l.began.Store(0) }
func (l *lag) idle()  { l.last.Store(0); l.began.Store(0) }

func (l *lag) current() int64 {
	if began := l.began.Load(); began != 0 {
		return sinceEpoch() - began
	}
	return 0
}

func (l *lag) read() time.Duration { return time.Duration(max(l.last.Load(), l.current())) }
