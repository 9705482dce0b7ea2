//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	writeEvery = 10 * time.Millisecond
	// writeTime is how long the application waits for an answer, before it connects again.
	writeTime = 500 * time.Millisecond
)

// A confirmation is a write that the database said it had on two replicas.
type confirmation struct {
	n           int64
	sent, acked time.Time
	// by is nil for a write through HAProxy. Otherwise epoch is the token that it had both before and after, or zero.
	by    *replica
	epoch uint64
}

// An application writes numbers to each shard, and remembers which were confirmed.
type application struct {
	site *site
	ctx  context.Context
	stop func()
	last atomic.Int64

	mu        sync.Mutex
	confirmed map[*shard][]confirmation
	led       map[*shard][]*spell
	lost      map[int64]bool // Those that have been counted, or given up by order.
}

// startApplication has one writer for each shard, through HAProxy. It returns once all of them write.
func (s *site) startApplication(ctx context.Context) (*application, error) {
	a := &application{site: s, confirmed: map[*shard][]confirmation{}, led: map[*shard][]*spell{}, lost: map[int64]bool{}}
	a.ctx, a.stop = context.WithCancel(ctx)
	for _, sh := range s.shards {
		go a.keepWriting(sh, sh.proxyAddress(), nil)
	}
	return a, a.awaitWrites(ctx)
}

// bypassProxy adds a writer for each replica, as an application would be that has not heard of a failover.
func (a *application) bypassProxy() {
	for _, sh := range a.site.shards {
		for _, r := range sh.replicas {
			go a.keepWriting(sh, r.address(), r)
		}
	}
}

func (a *application) keepWriting(sh *shard, address string, by *replica) {
	pause := writeEvery
	if a.site.small {
		pause *= 10
	}
	for a.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(a.ctx, writeTime)
		conn, err := a.site.engine.dial(ctx, address)
		if cancel(); err == nil {
			for a.write(sh, conn, by) == nil {
				time.Sleep(pause)
			}
			conn.close()
		}
		if time.Sleep(pause); by != nil {
			time.Sleep(10 * pause) // Most of these are standbys.
		}
	}
}

func (a *application) write(sh *shard, conn session, by *replica) error {
	ctx, cancel := context.WithTimeout(a.ctx, writeTime)
	defer cancel()
	epoch := func() (epoch uint64) {
		if by != nil {
			epoch, _ = conn.epoch(ctx) // It is zero if unknown.
		}
		return epoch
	}
	c := confirmation{n: a.last.Add(1), by: by, epoch: epoch(), sent: time.Now()}
	if err := conn.write(ctx, c.n); err != nil {
		return err
	}
	if c.acked = time.Now(); epoch() != c.epoch {
		c.epoch = 0
	}
	a.confirm(sh, c)
	return nil
}

func (a *application) confirm(sh *shard, c confirmation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.confirmed[sh] = append(a.confirmed[sh], c)
}

func (a *application) confirmations(sh *shard) []confirmation {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.confirmed[sh])
}

// awaitWrites returns once each shard has confirmed a new write through HAProxy.
func (a *application) awaitWrites(ctx context.Context) error {
	since := time.Now()
	return eventually(ctx, func() error { return a.writesSince(since) })
}

// awaitRecovery is awaitWrites after a fault has been mended. A primary whose lease has lapsed just before that still looks whole, and may
// then be killed. So the supervisor works on for a ttl. A server that ends any later stays down.
func (a *application) awaitRecovery(ctx context.Context) error {
	since := time.Now()
	return eventually(ctx, func() (err error) {
		for _, m := range a.site.all() {
			if time.Since(since) < a.site.TTL {
				err = errors.Join(err, m.boot())
			}
		}
		return errors.Join(err, a.writesSince(since))
	})
}

func (a *application) writesSince(since time.Time) error {
	for _, sh := range a.site.shards {
		if err := a.writeSince(sh, since); err != nil {
			return err
		}
	}
	return nil
}

func (a *application) writeSince(sh *shard, since time.Time) error {
	if !slices.ContainsFunc(a.confirmations(sh), func(c confirmation) bool { return c.by == nil && c.sent.After(since) }) {
		return fmt.Errorf("%s confirms no write through HAProxy", sh.name)
	}
	return nil
}

// longestGap is the longest time between two confirmations of one shard through HAProxy, of which the second came after a moment.
func (a *application) longestGap(since time.Time) (gap time.Duration) {
	for _, sh := range a.site.shards {
		proxied := slices.DeleteFunc(a.confirmations(sh), func(c confirmation) bool { return c.by != nil })
		for i := 1; i < len(proxied); i++ {
			if proxied[i].acked.After(since) {
				gap = max(gap, proxied[i].acked.Sub(proxied[i-1].acked))
			}
		}
	}
	return gap
}

// countLost returns how many confirmed writes the primaries lack, of those that it has not counted before.
func (a *application) countLost(ctx context.Context) (lost int, err error) {
	for _, sh := range a.site.shards {
		confirmed := a.confirmations(sh)
		var written []int64
		if err := eventually(ctx, func() (err error) { written, err = sh.written(ctx); return err }); err != nil {
			return lost, err
		}
		lost += a.noteLost(confirmed, written)
	}
	return lost, nil
}

func (a *application) noteLost(confirmed []confirmation, written []int64) (lost int) {
	slices.Sort(written)
	for _, c := range confirmed {
		if _, found := slices.BinarySearch(written, c.n); !found && !a.lost[c.n] {
			a.lost[c.n] = true
			lost++
		}
	}
	return lost
}

// giveUpAllBut excuses the confirmed writes that a replica lacks now, and no others.
func (a *application) giveUpAllBut(ctx context.Context, r *replica) error {
	written, err := r.written(ctx)
	if err == nil && a.noteLost(a.confirmations(r.shard), written) == 0 {
		return fmt.Errorf("%v lacks no confirmed write, so the story is void", r)
	}
	return err
}

func (s *shard) written(ctx context.Context) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	primary, err := s.primary(ctx)
	if err != nil {
		return nil, err
	}
	return primary.written(ctx)
}

func (r *replica) written(ctx context.Context) ([]int64, error) {
	conn, err := r.site.engine.dial(ctx, r.address())
	if err != nil {
		return nil, err
	}
	defer conn.close()
	return conn.written(ctx)
}

// onePrimaryAtATime fails if two replicas confirmed writes under one token, or if one confirmed a write that was sent after a higher
// token had confirmed another. It returns how many tokens it has seen.
func onePrimaryAtATime(confirmed []confirmation) (tokens int, err error) {
	confirmed = slices.DeleteFunc(confirmed, func(c confirmation) bool { return c.epoch == 0 })
	slices.SortFunc(confirmed, func(a, b confirmation) int { return cmp.Or(cmp.Compare(b.epoch, a.epoch), b.acked.Compare(a.acked)) })
	var successor *confirmation // The first that was confirmed under any higher token.
	for i, c := range confirmed {
		if i == 0 || confirmed[i-1].epoch != c.epoch {
			if tokens++; i > 0 && (successor == nil || confirmed[i-1].acked.Before(successor.acked)) {
				successor = &confirmed[i-1]
			}
		} else if other := confirmed[i-1]; other.by != c.by {
			return tokens, fmt.Errorf("%v and %v both confirmed writes under the token %d", other.by, c.by, c.epoch)
		}
		if successor != nil && c.sent.After(successor.acked) {
			return tokens, fmt.Errorf("%v confirmed a write under the token %d, which was sent %v after %v had confirmed one under %d",
				c.by, c.epoch, c.sent.Sub(successor.acked), successor.by, successor.epoch)
		}
	}
	return tokens, nil
}
