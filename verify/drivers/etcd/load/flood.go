//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// A flood has a lease kept alive on each of its own connections, and a bystander at each server that only writes now and then.
type flood struct {
	Addresses   []string      `arg:"" optional:"" help:"Where servers of your own have etcd's API (default: start three)."`
	Servers     serverFlags   `embed:""`
	Kinds       []string      `default:"puts,gets,scans,large,deletes,keepalives,watched,json" help:"Some of ${default}."`
	Each        time.Duration `default:"5s" help:"How long each kind lasts."`
	Connections int           `default:"300" help:"To each server."`
	Calls       int           `default:"32" help:"Open on each connection."`
	TTL         int64         `default:"3" help:"Of the leases, in seconds."`
	Rounds      int           `default:"1" help:"How many times to go through the kinds."`

	servers servers
	lost    atomic.Int64
}

const floodKeys = 100_000

var small, large = strings.Repeat("v", 200), strings.Repeat("v", 1<<20)

var lastGranted atomic.Int64

func anyKey() string { return fmt.Sprintf("/flood/%05d", rand.N(floodKeys)) }

func failure[T any](_ T, err error) error { return err }

var kinds = map[string]func(context.Context, *clientv3.Client) error{
	"puts": put,
	"gets": func(ctx context.Context, c *clientv3.Client) error { return failure(c.Get(ctx, anyKey())) },
	"scans": func(ctx context.Context, c *clientv3.Client) error {
		return failure(c.Get(ctx, "/flood/", clientv3.WithLastRev()...))
	},
	"large": func(ctx context.Context, c *clientv3.Client) error {
		return failure(c.Put(ctx, fmt.Sprint("/large/", rand.N(16)), large))
	},
	"deletes": func(ctx context.Context, c *clientv3.Client) error {
		if rand.N(100) > 0 {
			return put(ctx, c)
		}
		return failure(c.Delete(ctx, anyKey()[:len("/flood/0")], clientv3.WithPrefix()))
	},
	"keepalives": func(ctx context.Context, c *clientv3.Client) error {
		if id := lastGranted.Load(); id != 0 && rand.N(10) > 0 {
			return failure(c.KeepAliveOnce(ctx, clientv3.LeaseID(id)))
		}
		granted, err := c.Grant(ctx, 2)
		if err == nil {
			lastGranted.Store(int64(granted.ID))
		}
		return err
	},
	"watched": put, // Every connection watches every key.
	"json": func(ctx context.Context, c *clientv3.Client) error { // Each on a new connection.
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Endpoints()[0]+"/v3/kv/put", strings.NewReader(`{"key": "L2pzb24="}`))
		if err != nil {
			return err
		}
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return failure(io.Copy(io.Discard, response.Body))
	},
}

func put(ctx context.Context, c *clientv3.Client) error { return failure(c.Put(ctx, anyKey(), small)) }

func (f *flood) Validate() error {
	if i := slices.IndexFunc(f.Kinds, func(kind string) bool { return kinds[kind] == nil }); i >= 0 {
		return fmt.Errorf("there is no kind %q", f.Kinds[i])
	}
	return nil
}

func (f *flood) Run(ctx context.Context) error {
	if len(f.Addresses) > 0 {
		return f.sendAll(ctx)
	}
	return f.Servers.with(ctx, func(all servers) error {
		f.servers = all
		for _, s := range all {
			f.Addresses = append(f.Addresses, s.address)
		}
		return f.sendAll(ctx)
	})
}

func (f *flood) sendAll(ctx context.Context) error {
	for _, kind := range slices.Repeat(f.Kinds, f.Rounds) {
		if err := f.send(ctx, kind); err != nil {
			return err
		}
	}
	if lost := f.lost.Load(); lost > 0 {
		return fmt.Errorf("%d leases were lost", lost)
	}
	return nil
}

// send has connections of its own, so that one kind's backlog is not the next one's.
func (f *flood) send(ctx context.Context, kind string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var clients []*clientv3.Client
	var granting errgroup.Group
	granting.SetLimit(32)
	var cutOff, done, failed atomic.Int64
	for _, address := range slices.Repeat(f.Addresses, 1+f.Connections) {
		c, err := dial(address)
		if err != nil {
			return err
		}
		defer c.Close()
		clients = append(clients, c)
		granting.Go(func() error {
			granted, err := c.Grant(ctx, f.TTL)
			if err == nil {
				go func() { f.keepAlive(ctx, c, granted.ID); cutOff.Add(1) }()
			}
			return err
		})
	}
	if err := granting.Wait(); err != nil {
		return err
	}
	var callers sync.WaitGroup
	var bystanders waits
	before, _ := f.servers.usage()
	for i, c := range clients {
		ctx, cancel := context.WithTimeout(ctx, f.Each)
		defer cancel()
		if i < len(f.Addresses) {
			callers.Go(func() { standBy(ctx, c, &bystanders) })
			continue
		}
		for range f.prepare(ctx, c, kind) {
			callers.Go(func() {
				for err := kinds[kind](ctx, c); ctx.Err() == nil; err = kinds[kind](ctx, c) {
					if err == nil {
						done.Add(1)
					} else if pause(ctx, 10*time.Millisecond) {
						failed.Add(1)
					}
				}
			})
		}
	}
	callers.Wait()
	fmt.Printf("%s: %.0f/s, %d failed; bystanders %s; %d cut off, %d leases lost so far\n",
		kind, float64(done.Load())/f.Each.Seconds(), failed.Load(), describe(bystanders.take()), cutOff.Load(), f.lost.Load())
	if after, megabytes := f.servers.usage(); f.servers != nil {
		_, term, err := f.servers.leader(ctx)
		fmt.Printf("  %.2f cores, %d MB, term %d\n", (after-before)/f.Each.Seconds(), megabytes, term)
		return err
	}
	return nil
}

// prepare returns how many calls a connection is to have open.
func (f *flood) prepare(ctx context.Context, c *clientv3.Client, kind string) (calls int) {
	switch kind {
	case "large", "json":
		return 1
	case "watched":
		go func() {
			for range c.Watch(ctx, "/flood/", clientv3.WithPrefix()) {
			}
		}()
	}
	return f.Calls
}

// standBy counts a call that fails, or that the flood outlasts, as waiting until the next succeeds or the flood ends.
func standBy(ctx context.Context, c *clientv3.Client, w *waits) {
	for pause(ctx, 20*time.Millisecond) {
		began := time.Now()
		for failure(c.Put(ctx, "/bystander", small)) != nil && ctx.Err() == nil {
		}
		w.add(time.Since(began))
	}
}

// keepAlive goes on however late the answers are, so that only the servers can lose the lease. etcd's client would give it up after a ttl.
// It returns when its stream has ended.
func (f *flood) keepAlive(ctx context.Context, c *clientv3.Client, id clientv3.LeaseID) {
	stream, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseKeepAlive(ctx)
	if err != nil {
		return
	}
	go func() {
		for stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) == nil && pause(ctx, time.Duration(f.TTL)*time.Second/3) {
		}
	}()
	lose := sync.OnceFunc(func() { f.lost.Add(1) })
	for r, err := stream.Recv(); err == nil; r, err = stream.Recv() {
		if r.TTL == 0 {
			lose()
		}
	}
}
