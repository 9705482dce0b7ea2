package client

import "sync"

// A crowd is the goroutines, one for each of perhaps thousands of shards, that have news for the core at the same time. If each
// waited for the node's lock, heartbeats would queue behind them all, and on a busy machine every turn can cost a millisecond.
type crowd struct {
	mu     sync.Mutex
	events []func(Instant)
	ran    chan struct{} // Closed when those have.
}

// stepWithOthers is step for one of a crowd. The first waits for the lock, and runs the events of all that have come by then.
func (n *Node) stepWithOthers(event func(now Instant)) {
	ran, first := n.crowd.join(event)
	if !first {
		<-ran
		return
	}
	defer close(ran)
	n.step(func(now Instant) {
		for _, event := range n.crowd.take() {
			event(now)
		}
	})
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
