package client

import "sync"

// A crowd is the goroutines, one for each of perhaps thousands of shards, that have news for the core at the same time. If each
// waited for the node's lock, heartbeats would queue behind them all, and on a busy machine every turn can cost a millisecond.
type crowd struct {
	mu     sync.Mutex
	events []func(Instant)
	ran    chan struct{} // Closed when those have.
}

// stepWithOthers is step for one of a crowd.
func (n *Node) stepWithOthers(event func(now Instant)) { <-n.postWithOthers(event) }

// postWithOthers returns a channel that is closed when the event has run. Only the first of a crowd waits, for the lock, and it runs
// the events of all that have come by then.
func (n *Node) postWithOthers(event func(now Instant)) <-chan struct{} {
	ran, first := n.crowd.join(event)
	if first {
		defer close(ran)
		n.step(func(now Instant) {
			for _, event := range n.crowd.take() {
				event(now)
			}
		})
	}
	return ran
}

func (c *crowd) join(event func(Instant)) (ran chan struct{}, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first = len(c.events) == 0; first {
		c.ran = make(chan struct{})
	}
	c.events = append(c.events, event)
	return c.ran, first
}

func (c *crowd) take() (events []func(Instant)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	events, c.events = c.events, nil
	return events
}
