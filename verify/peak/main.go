//go:build linux

// Command peak finds how many writes a second real servers can take. It starts them on loopback, and keeps a window of fenced
// writes open from each of some hundred nodes, which cost it much less than the lab's do. Meanwhile it times heartbeats.
// It fails if the leader changes, or if a key does not read back as it was last written.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

type options struct {
	Tenure      string        `default:"bin/tenure" type:"existingfile" help:"The program to measure."`
	Servers     int           `default:"3" help:"How many servers to start."`
	ServerCores int           `default:"4" help:"Cores for each. If that leaves none for the nodes, all share all."`
	Nodes       int           `default:"400" help:"Each has one session, with a follower."`
	Shards      int           `default:"300" help:"Shards of each node."`
	Keys        int           `default:"60" help:"Keys of each shard, a few of which get most writes. With 0 every write has a new key."`
	Batch       int           `default:"16" help:"Writes in a message."`
	Window      int           `default:"32" help:"Writes that a node keeps open."`
	For         time.Duration `default:"10s" help:"How long to measure."`
	Profiles    string        `type:"existingdir" help:"Where to put each server's profiles and its log."`
}

const warmUp = 1500 * time.Millisecond

func main() {
	var o options
	k := kong.Parse(&o, kong.Description("Find how many writes a second the servers can take."))
	debug.SetGCPercent(800)
	k.FatalIfErrorf(o.run())
}

func (o *options) Validate() error {
	if o.Servers < 3 || min(o.Nodes, o.Shards, o.Batch) < 1 || o.Window < o.Batch || o.Keys < 0 || o.For < time.Second || o.For > 45*time.Second {
		return errors.New("it takes three servers, a node with a shard, a window that holds a batch, and 1 to 45 s")
	}
	return nil
}

func (o *options) run() error {
	dir, err := os.MkdirTemp("", "tenure-peak")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := startCluster(o, dir)
	defer c.servers.Stop()
	if err != nil {
		return err
	}
	nodes := make([]*node, o.Nodes+1)
	if err := forEach(nodes, func(i int) (err error) { nodes[i], err = join(o, i, c.follower(i)); return err }); err != nil {
		return err
	}

	var writes, heartbeats tally
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	ended := make(chan error, 1)
	go func() {
		ended <- forEach(nodes, func(i int) error {
			if i == o.Nodes {
				return nodes[i].beat(ctx, &heartbeats)
			}
			return nodes[i].flood(ctx, &writes)
		})
	}()
	time.Sleep(warmUp)
	writes.take()
	heartbeats.take()
	began := time.Now()
	costs, err := c.measure(o.For, o.Profiles)
	if err != nil {
		return err
	}
	done, refused, waits := writes.take()
	took := time.Since(began).Seconds()
	_, unrenewed, beats := heartbeats.take()
	stop()

	for _, cost := range costs {
		fmt.Println(cost.per(done))
	}
	fmt.Printf("heartbeats: %v; %d refused\n", beats, unrenewed)
	fmt.Printf("%.0f writes/s: %v; %d refused\n", float64(done)/took, waits, refused)
	return errors.Join(<-ended, c.keptItsLeader())
}

func forEach[T any](list []T, do func(i int) error) error {
	var all errgroup.Group
	for i := range list {
		all.Go(func() error { return do(i) })
	}
	return all.Wait()
}

// A tally counts calls, and has the waits of some.
type tally struct {
	done, refused atomic.Int64
	mu            sync.Mutex
	waits         waits
}

func (t *tally) waited(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waits = append(t.waits, d)
}

// take starts the count again.
func (t *tally) take() (done, refused int64, w waits) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w, t.waits = t.waits, nil
	return t.done.Swap(0), t.refused.Swap(0), w
}

type waits []time.Duration

func (w waits) String() string {
	if len(w) == 0 {
		return "none answered"
	}
	slices.Sort(w)
	ms := func(percent int) float64 { return w[(len(w)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, longest %.0f ms", ms(50), ms(99), ms(100))
}
