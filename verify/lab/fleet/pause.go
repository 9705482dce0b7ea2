package fleet

import (
	"context"
	"math"
	"sync"
	"syscall"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// A node that resumes finds all its leases lapsed, and writes with each token, which costs 8 µs of a core or more for each. Real
// nodes would have a machine apiece. Here 200,000 tokens cannot be dealt with in one instant, so the nodes resume in turn, on
// a schedule that takes under half of the cores that they may use. Each is still until its turn, and the record says when that came.
const (
	wakeEvery            = 10 * time.Millisecond
	tokensPerCoreAndTurn = 400
)

// A waking is the turn of the next so many of a worker's nodes.
type waking struct {
	Nodes int
	At    history.Time
}

// Pause stops those of the nodes that run, until resume is called.
func (f *Fleet) Pause(nodes []workload.Range) (resume func()) {
	paused := map[*block]int{} // To the life that was paused.
	var stopping []*worker
	_ = f.each(nodes, func(b *block) error {
		if b.killed {
			return nil
		}
		paused[b] = b.lives
		if b.pauses++; b.pauses == 1 && b.local {
			f.note(b, history.Paused)
			b.worker.tell(orders{Halt: pause})
			stopping = append(stopping, b.worker)
		}
		return nil
	})
	for _, w := range stopping {
		w.AwaitStopped(stopPatience) // A SIGCONT that came before the stop would be lost.
	}
	return func() { f.resume(paused) }
}

func (f *Fleet) resume(paused map[*block]int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var resuming []*block
	for b, life := range paused {
		if life != b.lives {
			continue
		}
		if b.pauses--; b.pauses == 0 && b.local && !b.dark && b.worker.Running() {
			b.worker.Signal(syscall.SIGCONT)
			resuming = append(resuming, b)
		}
	}
	f.broadcast()
	var all sync.WaitGroup
	for _, b := range resuming {
		cores := min(workerThreads, float64(f.cfg.coreCount())/float64(len(resuming)))
		perTurn := cores * tokensPerCoreAndTurn * float64(f.rig.Plan.Nodes) / float64(f.rig.Plan.Shards)
		all.Go(func() { f.wakeInTurn(b, perTurn) })
	}
	all.Wait()
}

func (f *Fleet) wakeInTurn(b *block, nodesPerTurn float64) {
	began := f.rig.Now()
	for _, turn := range divide(b.Range, int(math.Ceil(nodesPerTurn))) {
		f.rig.Sleep(context.Background(), began+time.Duration(float64(turn.First-b.First)/nodesPerTurn*float64(wakeEvery)))
		now := f.rig.Now()
		b.worker.tell(orders{Wake: &waking{Nodes: turn.Len(), At: now}})
		f.noteChange(history.NodeChange{At: now, Nodes: numbers(turn), Now: history.Resumed})
	}
}

// pause stops the process. When a node wakes, it does what the worst database would: it writes with every token that
// it had, without a look at the clock.
func (c *crew) pause() {
	c.waking.Wait()
	for _, n := range c.nodes {
		thaw := func() {}
		if freezer, ok := n.driver.(system.Freezer); ok {
			thaw = freezer.Freeze()
		}
		had := n.leases()
		c.asleep = append(c.asleep, func(due history.Time) {
			writes := make([]history.Op, len(had))
			for i, l := range had {
				writes[i] = history.Op{Kind: history.Write, Shard: l.Shard, Token: l.Token, Due: due}
			}
			thaw()
			n.send(writes...)
		})
	}
	process.StopSelf()
	c.comeUp()
}

func (c *crew) wake(w waking) {
	for _, wake := range c.asleep[:w.Nodes] {
		c.waking.Go(func() { wake(w.At) })
	}
	c.asleep = c.asleep[w.Nodes:]
}

func (c *crew) sleeps(n *node) bool { return int(n.number) > c.Nodes.Last-len(c.asleep) }
