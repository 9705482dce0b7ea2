package driver

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
	"tenure/verify/history"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// A node is a client.Node, and the observer that records what it does.
type node struct {
	host      system.Host
	gate      *gate
	districts []int32
	// epoch is the run's time at which the client's clock read zero.
	epoch history.Time

	// Only the observer's methods touch these.
	leases   int32          // How many it has.
	promised client.Instant // The latest deadline that promises have given.

	giveUp context.CancelFunc
	joined chan struct{} // Closed once client or err is set.
	client *client.Node
	err    error

	mu     sync.Mutex
	grants map[uint64]grant // By token. A renewal can end after its lease, so they are kept.
}

// A grant is a lease that the node has, or had.
type grant struct {
	shard int32
	// handle is nil until OnLease, which may come just after the host's wish to release it.
	handle     *client.Lease
	releaseDue history.Time
}

func (t *tenure) Connect(host system.Host) (system.Node, error) {
	n := &node{host: host, gate: &t.gate, districts: t.Districts, epoch: epoch(host), joined: make(chan struct{}), grants: map[uint64]grant{}}
	ctx, giveUp := context.WithCancel(context.Background())
	n.giveUp = giveUp
	go func() {
		defer close(n.joined)
		t.gate.pass(starting)
		var cfg client.Config
		if cfg, n.err = t.configure(n); n.err == nil {
			n.client, n.err = client.Join(ctx, cfg)
		}
	}()
	return n, nil
}

// epoch lines the two clocks up. Of several tries, the least interrupted is kept.
func epoch(host system.Host) (at history.Time) {
	for best, try := history.Never, 0; try < 20; try++ {
		before, reading, after := host.Now(), client.Now(), host.Now()
		if after-before < best {
			best, at = after-before, before+(after-before)/2-time.Duration(reading)
		}
	}
	return at
}

func (n *node) at(t client.Instant) history.Time { return n.epoch + time.Duration(t) }

func (t *tenure) configure(n *node) (cfg client.Config, err error) {
	w, self := t.Workload, n.host.Number()
	cfg = client.Config{
		Cluster: client.Cluster{Servers: t.Voters, Discovery: t.discovery, Dialer: t.throughGate(t.dialer(n.host.Address()))},
		Name:    name(nodePrefix, self), TTL: w.LeaseTTL, Margin: client.NoMargin, OnLease: n.onLease, Progress: n.progress,
		Tuning: client.Tuning{
			HeartbeatInterval: w.HeartbeatInterval, RenewInterval: w.RenewInterval, RenewBatch: w.RenewBatch,
			CallTimeout: w.LeaseTTL, Observer: n, Inline: true,
		},
	}
	if !t.riding {
		cfg.Tuning.RenewPhase = func(shard string) time.Duration {
			phase := n.host.Plan().RenewPhase(self, number(shardPrefix, shard)) - n.epoch
			return (phase%w.RenewInterval + w.RenewInterval) % w.RenewInterval
		}
	}
	lists := filepath.Join(t.Dir, "lists")
	if self == system.Reader {
		cfg.Cluster.Servers = append(knownServers(lists), t.Voters...)
		cfg.Name, cfg.Cluster.Log = "reader-"+rand.Text(), slog.New(slog.DiscardHandler) // It runs in the process that speaks to the user.
	}
	// A directory has one lock, for which a whole fleet that saves a new list would spin.
	own := filepath.Join(lists, cfg.Name)
	if w.Kills(int(self)) || int(self)%max(1, w.Nodes/listsForReaders) == 0 {
		cfg.Cluster.StateFile = filepath.Join(own, listName)
	}
	if w.HasExitWatcher(int(self)) {
		cfg.Work = client.DiesWithProcess
		cfg.Coroner.SkipDialer = true
	}
	if cfg.Work == client.DiesWithProcess && t.authority != nil {
		cfg.Cluster.Certs, _, err = t.certificate(certs.Node, cfg.Name) // An exit watcher has to load them for itself.
	} else {
		cfg.Cluster.TLS, err = t.clientTLS(certs.Node, cfg.Name)
	}
	if err = errors.Join(err, os.MkdirAll(own, 0o755)); err == nil && w.Failsafe && self != system.Reader {
		err = t.equip(&cfg, n.host, own)
	}
	return cfg, err
}

const (
	listName = "servers"
	// Only a node's next process reads its list of servers, and so does the final reader. So a node that is never killed saves one only if it is among
	// about so many. The servers cannot tell, and 20,000 saves at once would hold up the load for half a second.
	listsForReaders = 1000
)

// knownServers returns those of the newest configuration that any node has saved in dir. A reader
// comes when the first voters may all be gone, and there may be no outside source.
func knownServers(dir string) []string {
	newest := new(pb.Configuration)
	paths, _ := filepath.Glob(filepath.Join(dir, nodePrefix+"*", listName))
	for _, path := range paths {
		saved := new(pb.Configuration)
		if text, err := os.ReadFile(path); err == nil && protojson.Unmarshal(text, saved) == nil && saved.Number > newest.Number {
			newest = saved
		}
	}
	return operator.Addresses(newest.Servers)
}

func (n *node) onLease(l *client.Lease) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if g := n.grants[l.Token()]; g.handle == nil { // Otherwise it has resumed after a lapse. The first handle can still release it.
		g.handle = l
		n.grants[l.Token()] = g
	}
}

func (n *node) grant(token uint64) grant {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.grants[token]
}

func (n *node) Join(ctx context.Context) error {
	select {
	case <-n.joined:
		return n.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) Stand(ctx context.Context, shards []int32) error {
	n.gate.pass(standing)
	candidacies := make([]client.Candidacy, len(shards))
	for i, shard := range shards {
		candidacies[i].Shard = shardName(n.districts, shard)
	}
	return untilAnswered(ctx, func() error { return n.client.Stand(ctx, candidacies...) })
}

// untilAnswered is for a call that goes on by itself. Making it again only waits for it, and sends nothing.
func untilAnswered(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, client.ErrNoAnswer) || ctx.Err() != nil {
			return err
		}
	}
}

// awaitHandle reports false if ctx ends before OnLease has had the lease.
func (n *node) awaitHandle(ctx context.Context, token uint64) bool {
	for n.grant(token).handle == nil {
		if ctx.Err() != nil {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}

func (n *node) Release(ctx context.Context, l system.Lease, due history.Time) {
	if !n.awaitHandle(ctx, l.Token) {
		return
	}
	g := n.swapReleaseDue(l.Token, due)
	_ = untilAnswered(ctx, func() error { return g.handle.ReleaseAs(ctx, client.Planned) }) // The observer records how it went.
}

// swapReleaseDue returns the grant as it was.
func (n *node) swapReleaseDue(token uint64, due history.Time) grant {
	n.mu.Lock()
	defer n.mu.Unlock()
	was, found := n.grants[token]
	if found {
		n.grants[token] = grant{was.shard, was.handle, due}
	}
	return was
}

// submit sends calls that the observer is not to record, and waits for them.
func (n *node) submit(ops ...*client.Op) {
	open := new(sync.WaitGroup)
	open.Add(len(ops))
	for _, op := range ops {
		op.Tag = open
	}
	n.client.Submit(ops...)
	open.Wait()
}

func (n *node) Send(requests ...*system.Request) {
	if n.hasJoined() {
		n.send(requests...)
	} else {
		go n.sendOnceJoined(requests)
	}
}

func (n *node) hasJoined() bool {
	select {
	case <-n.joined:
		return n.err == nil
	default:
		return false
	}
}

// A freeze is the tag of an empty call. The client refuses that at once, and the observer then keeps it locked.
type freeze struct{ frozen, thawed chan struct{} }

func (n *node) Freeze() (thaw func()) {
	f := freeze{make(chan struct{}), make(chan struct{})}
	if n.hasJoined() {
		go n.client.Submit(&client.Op{Call: &pb.Call{}, Tag: f})
		<-f.frozen
	}
	return func() { close(f.thawed) }
}

func (n *node) send(requests ...*system.Request) {
	ops := make([]*client.Op, len(requests))
	for i, r := range requests {
		ops[i] = &client.Op{Call: n.call(&r.Op), Shed: r.Flags&history.Shed != 0, Tag: r}
	}
	n.client.Submit(ops...)
}

// answered ends a request, unless it was refused for load. A workload's request waits across refusals, so one that may not
// be shed is then sent again, after as long as it was told to wait.
func (n *node) answered(r *system.Request, sent *client.Op) {
	end := func() {
		n.conclude(&r.Op, sent)
		r.Done()
	}
	refusal := pb.RefusalOf(sent.Err)
	if sent.Shed || sent.Unaccounted || refusal.GetReason() != pb.Reason_OVERLOADED {
		end()
		return
	}
	time.AfterFunc(refusal.RetryAfter.AsDuration(), func() {
		if n.host.Now() > r.Due+n.host.Plan().LeaseTTL {
			end()
		} else {
			n.send(r)
		}
	})
}

// sendOnceJoined waits for the node to have joined, for as long as a request may wait.
func (n *node) sendOnceJoined(requests []*system.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), n.host.Plan().LeaseTTL)
	defer cancel()
	if n.Join(ctx) == nil {
		n.send(requests...)
		return
	}
	for _, r := range requests {
		r.Done()
	}
}

func (n *node) call(op *history.Op) *pb.Call {
	shard, self, incarnation := shardName(n.districts, op.Shard), n.client.Name(), n.client.Incarnation()
	switch op.Kind {
	case history.Write:
		return &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{
			Shard: shard, Token: op.Token, Node: self, Incarnation: incarnation,
			Key: name(keyPrefix, op.Key), Value: op.Value.Bytes(n.host.Plan().Size(op.Shard, op.Key)),
		}}}
	case history.Read:
		return &pb.Call{Request: &pb.Call_GetMeta{GetMeta: getRequest(n.districts, op)}}
	case history.Lookup:
		return &pb.Call{Request: &pb.Call_GetLease{GetLease: &pb.GetLeaseRequest{Shard: shard}}}
	case history.Renew:
		return &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: self, Incarnation: incarnation, Tokens: []uint64{op.Token}}}}
	case history.Release:
		return &pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{Shard: shard, Token: op.Token, Node: self, Incarnation: incarnation}}}
	}
	panic("the lab does not send a " + op.Kind.String())
}

func (n *node) Preload(ctx context.Context, l system.Lease, first, count int32) error {
	ops := make([]*client.Op, count)
	for i := range count {
		write := history.Op{Kind: history.Write, Shard: l.Shard, Token: l.Token, Key: first + i, Value: history.Preloaded(l.Shard, first+i)}
		ops[i] = &client.Op{Call: n.call(&write)}
	}
	for len(ops) > 0 && ctx.Err() == nil {
		n.submit(ops...)
		var again []*client.Op
		for _, op := range ops {
			if errors.Is(op.Err, client.ErrOverloaded) {
				again = append(again, &client.Op{Call: proto.CloneOf(op.Call)})
			} else if op.Err != nil {
				return op.Err
			}
		}
		ops = again
	}
	return ctx.Err()
}

func (n *node) Close(ctx context.Context) {
	n.giveUp()
	switch <-n.joined; {
	case n.err != nil:
	case ctx.Err() != nil:
		n.client.Drop()
	default:
		ctx, cancel := context.WithTimeout(ctx, process.Grace) // Then it is killed.
		defer cancel()
		_ = untilAnswered(ctx, func() error { return n.client.Close(ctx) }) // What it could not release runs out, and the record shows that.
	}
}
