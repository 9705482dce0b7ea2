//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

type patroni struct {
	Servers  serverFlags   `embed:""`
	Clusters int           `default:"3000" help:"How many, of three members each."`
	For      time.Duration `default:"10s" help:"How long to measure the usual traffic, and then the most writes."`
	Losses   int           `default:"3" help:"How many times the leader is frozen, as if it had lost power."`
}

// outage is longer than etcd's elections, and shorter than a member waits for one server.
const outage = 3 * time.Second

// A fleet is what the members share.
type fleet struct {
	servers servers
	fail    context.CancelCauseFunc
	rushing atomic.Bool // Each member writes again as soon as it has seen its last write.
	writes  atomic.Int64
	waits   []waits // By the server that was asked first.
}

type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, d)
}

func (w *waits) take() (all []time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	all, w.all = w.all, nil
	return all
}

func describe(waits []time.Duration) string {
	if len(waits) == 0 {
		return "no answer"
	}
	slices.Sort(waits)
	at := func(part float64) float64 { return waits[int(part*float64(len(waits)-1))].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f max %.0f ms", at(0.5), at(0.99), at(1))
}

func (p *patroni) Run(ctx context.Context) error {
	return p.Servers.with(ctx, func(all servers) error { return p.runOn(ctx, all) })
}

func (p *patroni) runOn(ctx context.Context, all servers) error {
	f, rush := &fleet{servers: all, waits: make([]waits, len(all))}, make(chan struct{})
	ctx, f.fail = context.WithCancelCause(ctx)
	defer f.fail(nil)
	if err := f.join(ctx, p.Clusters, rush); err != nil {
		return err
	}
	fmt.Println(p.Servers.System)
	f.measure(ctx, "usual", p.For)
	for range p.Losses {
		f.loseLeader(ctx)
	}
	f.rushing.Store(true)
	close(rush)
	pause(ctx, 2*time.Second)
	f.measure(ctx, "most", p.For)
	return context.Cause(ctx)
}

func (f *fleet) join(ctx context.Context, clusters int, rush <-chan struct{}) error {
	var joining errgroup.Group
	joining.SetLimit(64)
	for i := range 3 * clusters {
		m := &member{fleet: f, prefix: fmt.Sprintf("/service/db%d/", i/3), number: i % 3, server: rand.N(len(f.servers))}
		joining.Go(func() error {
			err := m.join(ctx)
			if err == nil {
				go m.run(ctx, rush)
			}
			return err
		})
	}
	return joining.Wait()
}

// takeWaits leaves out those of the calls that went first to one server.
func (f *fleet) takeWaits(except int) (all []time.Duration) {
	for i := range f.waits {
		if waits := f.waits[i].take(); i != except {
			all = append(all, waits...)
		}
	}
	return all
}

func (f *fleet) leader(ctx context.Context) (index int, term uint64) {
	index, term, err := f.servers.leader(ctx)
	if err != nil {
		f.fail(err)
	}
	return index, term
}

func (f *fleet) measure(ctx context.Context, name string, span time.Duration) {
	_, term := f.leader(ctx)
	f.takeWaits(-1)
	began, writes := time.Now(), f.writes.Load()
	before, _ := f.servers.usage()
	pause(ctx, span)
	after, megabytes := f.servers.usage()
	seconds, writes, waits := time.Since(began).Seconds(), f.writes.Load()-writes, f.takeWaits(-1)
	_, later := f.leader(ctx)
	fmt.Printf("%s: %.0f writes/s, %s, %.2f cores, %d MB, %d elections\n", name, float64(writes)/seconds, describe(waits), (after-before)/seconds, megabytes, later-term)
}

// loseLeader times the calls at the other servers. Those at the lost one wait for their client's own timeout, whatever the system.
func (f *fleet) loseLeader(ctx context.Context) {
	lost, _ := f.leader(ctx)
	f.takeWaits(-1)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		if err := f.servers[lost].Process.Signal(signal); err != nil {
			f.fail(err)
		}
		pause(ctx, outage)
	}
	fmt.Println("leader lost:", describe(f.takeWaits(lost)))
}
