package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/network/certs"
	"tenure/internal/process/exitwatch"
)

// Work says what becomes of all that a node does under its leases if its process dies. Only the program can know.
//
// If it says that the work dies too, [Join] starts an exit watcher or fails. That is a small process which releases the
// node's leases when the kernel says that the node's own has exited, so that its shards need not wait for the ttl.
//
// The exit watcher also waits for every child that was started after Join and has kept the descriptors that it inherited.
// That is a second line of defence only: sudo and Python's subprocess, among others, close them.
type Work int

const (
	// MayOutliveProcess has no exit watcher, and after a crash the leases run out. It is right whenever another process
	// leads on the node's word, such as a child or a daemon that was given a [Lease.Deadline].
	MayOutliveProcess Work = iota
	// DiesWithinMargin has the leases released a [Config.Margin] after the death, which covers writes that were on
	// their way.
	DiesWithinMargin
	// DiesWithProcess has them released at once.
	DiesWithProcess
)

// Coroner says how to run the exit watcher that [Config.Work] asks for. The zero value suits most programs. An exit watcher needs
// Linux 5.3, and [Cluster.Certs] in place of [Cluster.TLS].
type Coroner struct {
	// Program is any Go program that imports this package, such as tenure. By default it is the running one. It
	// becomes the exit watcher while this package is initialized, so neither main nor any package that imports this one
	// runs. Other packages' init functions may. Name another if those must not run twice, or if the node is a library
	// in a program of another language.
	Program string
	// SkipDialer says that the servers can also be reached without [Cluster.Dialer], which the exit watcher, being another process, cannot
	// use.
	//
	// It gains a node that has a Dialer an exit watcher, and so the quick failover of [Config.Work]. It is off because an exit watcher that cannot reach
	// the servers would fail only after the crash. Turn it on if plain TCP reaches them too. It has no journal entry of its own;
	// journal/leases/safe-defaults.md has the rule.
	SkipDialer bool
}

// An exit watcher that has ended is replaced after this long. One that cannot run then logs no more than an outage does.
const replaceExitWatcherAfter = logEvery

// init makes this process an exit watcher, if it was started as one. It is not a call that main has to make, because a program that forgot
// the call would start a second copy of its database.
func init() {
	if !exitwatch.IsOne(os.Args) {
		return
	}
	if err := beExitWatcher(); err != nil {
		fmt.Fprintln(os.Stderr, "tenure:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func beExitWatcher() error {
	// A service manager signals whatever a crash has left, and the log's reader may have died too.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	var security atomic.Pointer[tls.Config]
	var loading sync.Once
	will, err := exitwatch.Await(os.Stdin, func(w Will) {
		w.Prepare()
		if w.Certs != "" {
			loading.Do(func() { go followCerts(w.Certs, &security) })
		}
	})
	will.TLS = security.Load()
	if err != nil {
		return fmt.Errorf("the coroner has no proof of a death: %w", err)
	}
	if err := will.ReleaseAll(context.Background()); err != nil {
		return fmt.Errorf("node %s is dead, and its leases will have to run out: %w", will.Node, err)
	}
	fmt.Fprintf(os.Stderr, "tenure: node %s is dead, and its leases have been released\n", will.Node)
	return nil
}

// followCerts keeps the last whole certificates for as long as the process lives.
func followCerts(dir string, into *atomic.Pointer[tls.Config]) {
	for ; ; time.Sleep(time.Second) {
		if store, err := certs.Load(dir); err == nil {
			into.Store(store.ClientConfig())
			store.Follow(context.Background())
		}
	}
}

// startExitWatcher returns nil if none was asked for.
func (c *Config) startExitWatcher(ctx context.Context) (*exitwatch.Watcher, error) {
	switch {
	case c.Work == MayOutliveProcess && c.Coroner != Coroner{}:
		return nil, errors.New("a node has one only if Config.Work says that its work dies with its process")
	case c.Work == MayOutliveProcess:
		return nil, nil
	case c.Cluster.TLS != nil && c.Cluster.Certs == "":
		return nil, errors.New("it cannot use Cluster.TLS; set Cluster.Certs")
	case c.Cluster.Dialer != nil && !c.Coroner.SkipDialer:
		return nil, errors.New("it cannot use Cluster.Dialer; set Coroner.SkipDialer if it can do without")
	}
	return exitwatch.Start(ctx, c.Coroner.Program)
}

// keepExitWatcher sees that the node has an exit watcher for as long as it lives, and returns once it has none. A Node that
// has ended has released its leases, or has promised that they will run out.
func (n *Node) keepExitWatcher(first *exitwatch.Watcher) {
	for err := n.keepTold(first); n.Err() == nil; err = n.replaceExitWatcher() {
		go n.cfg.Cluster.log().Warn("the coroner has ended, and will be replaced", "node", n.cfg.Name, "error", err)
	}
}

// keepTold gives the exit watcher each new list of servers, and returns how it ended.
func (n *Node) keepTold(c *exitwatch.Watcher) error {
	defer context.AfterFunc(n.life, c.Kill)()
	for {
		select {
		case <-n.reshaped:
			c.Tell(n.Will())
		case err := <-c.Exited():
			return err
		}
	}
}

func (n *Node) replaceExitWatcher() error {
	if err := sleep(n.life, replaceExitWatcherAfter); err != nil {
		return err
	}
	c, err := n.cfg.startExitWatcher(n.life)
	if err != nil {
		return err
	}
	c.Tell(n.Will())
	return n.keepTold(c)
}
