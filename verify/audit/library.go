package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const (
	libraryNodes = 6
	steadyNodes  = 4
	watchers     = 3
)

// finder starts from the founders, however long they have been gone, and falls back on discovery.
func (c *cluster) finder(ip string, certificate *tls.Config) client.Cluster {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
	return client.Cluster{
		Servers:   addresses(c.all()[:3]),
		Discovery: client.SourceFunc(func(context.Context) ([]string, error) { return addresses(c.running()), nil }),
		Dialer: func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		},
		TLS: certificate,
		Log: slog.New(slog.DiscardHandler),
	}
}

// A libraryNode is an honest database on the client package. It stands for some shards, fights the plain
// nodes for others, and crashes now and then.
type libraryNode struct {
	*cluster
	number int
	// One for each shard. A token that resumes after a lapse goes to OnLease, and Acquire returns it too. If both led, one
	// could release the token under the other's write, which would then look like a request that the cluster had failed.
	leading map[string]*sync.Mutex
}

func newLibraryNode(c *cluster, number int) libraryNode {
	l := libraryNode{c, number, map[string]*sync.Mutex{}}
	for _, shard := range allShards {
		l.leading[shard] = new(sync.Mutex)
	}
	return l
}

func (l libraryNode) name() string { return fmt.Sprint("library", l.number) }
func (l libraryNode) ip() string   { return fmt.Sprint("127.0.2.", l.number+1) }

func (l libraryNode) work(ctx context.Context) {
	cluster := l.finder(l.ip(), issue(l.authority(), "node", l.name()))
	for ctx.Err() == nil {
		life, crash := context.WithTimeout(ctx, 5*time.Second+rand.N(30*time.Second))
		l.live(life, cluster)
		crash()
	}
}

// patiently has a slow call recorded with all of its wait, and not as a refusal.
var patiently = client.Tuning{CallTimeout: 10 * time.Second}

func (l libraryNode) join(cluster client.Cluster) (node *client.Node) {
	l.do(&pb.RegisterRequest{Node: l.name()}, func(ctx context.Context) (_ proto.Message, err error) {
		node, err = client.Join(ctx, client.Config{Cluster: cluster, Name: l.name(), TTL: shortTTL, Margin: client.NoMargin, OnLease: l.lead, Tuning: patiently})
		if err != nil {
			return nil, err
		}
		return &pb.RegisterResponse{Incarnation: node.Incarnation()}, nil
	})
	return node
}

// joinByStateFile starts the node with no other way to find the cluster than a file that another has kept.
func (l libraryNode) joinByStateFile(path string) {
	cluster := l.finder(l.ip(), issue(l.authority(), "node", l.name()))
	cluster.Servers, cluster.Discovery, cluster.StateFile = nil, nil, path+".copy"
	run("cp", path, cluster.StateFile)
	if node := l.join(cluster); node != nil {
		node.Drop()
	}
}

func (l libraryNode) live(ctx context.Context, cluster client.Cluster) {
	node := l.join(cluster)
	if node == nil {
		return
	}
	defer node.Drop()
	var leading sync.WaitGroup
	defer leading.Wait()
	// Stand goes on by itself after an error, and a failed Acquire gives back a late grant.
	_ = node.Stand(ctx, each(candidateShards, func(shard string) client.Candidacy { return client.Candidacy{Shard: shard} })...)
	leading.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if lease, err := node.Acquire(context.Background(), pick(openShards)); err == nil {
				l.lead(lease)
			}
		}
	})
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		l.read(node, pick(allShards), pick(keys))
	}
}

func (l libraryNode) read(node *client.Node, shard, key string) {
	l.do(&pb.GetLeaseRequest{Shard: shard}, func(ctx context.Context) (proto.Message, error) {
		route, err := node.Holder(ctx, shard)
		return &pb.Lease{Shard: shard, Holder: route.Node, Token: route.Token}, err
	})
	l.do(&pb.GetMetaRequest{Shard: shard, Key: key}, func(ctx context.Context) (proto.Message, error) {
		item, err := node.Get(ctx, shard, key)
		return &pb.GetMetaResponse{Value: item.Value, Revision: item.Revision}, err
	})
}

// lead acts on a lease for a while, noting how long the package says that it is safe, and then releases it.
func (l libraryNode) lead(lease *client.Lease) {
	l.leading[lease.Shard()].Lock()
	defer l.leading[lease.Shard()].Unlock()
	c := claim{shard: lease.Shard(), node: l.name(), token: lease.Token()}
	for until := now() + rand.N(faultTime); now() < until; time.Sleep(50 * time.Millisecond) {
		if !l.noteHold(c.node, lease) {
			return
		}
		put := c.put(pick(keys), 0, nil)
		l.do(put, func(ctx context.Context) (proto.Message, error) {
			revision, err := lease.Put(ctx, put.Key, put.Value)
			return &pb.WriteResponse{Revision: revision}, err
		})
	}
	// Success may mean that the token was dead already, so only the sending is recorded.
	sent := now()
	note(l.recorder, &l.calls, call{span: span{sent, sent}, who: c.node, request: c.release()})
	_ = lease.Release(context.Background())
}

// noteHold reports whether the lease is held, and records for how long.
func (r *recorder) noteHold(node string, lease *client.Lease) bool {
	start := now()
	remaining := lease.Remaining()
	held := lease.Held()
	if held {
		note(r, &r.holds, hold{span{start, start + remaining}, node, lease.Shard(), lease.Token()})
	}
	return held
}

func steadyName(number int) string { return fmt.Sprint("steady", number) }

// holdSteadily starts a node that never fails or releases, and is the only candidate for a shard of its own name.
// Its ttl is shorter than most outages.
func holdSteadily(c *cluster, number int) *client.Node {
	name, ctx := steadyName(number), context.Background()
	cluster := c.finder("127.0.0.1", issue(c.authority(), "node", name))
	cluster.StateFile = c.stateFile(number)
	node, err := client.Join(ctx, client.Config{Cluster: cluster, Name: name, TTL: shortTTL, Margin: client.NoMargin, Tuning: patiently,
		OnLease: func(lease *client.Lease) {
			for c.noteHold(name, lease) {
				time.Sleep(50 * time.Millisecond)
			}
		}})
	must(err)
	must(node.Stand(ctx, client.Candidacy{Shard: name}))
	return node
}

func (c *cluster) stateFile(number int) string {
	return filepath.Join(c.dir, "data", steadyName(number)+".json")
}

// readStateFiles records which addresses each steady node has on disk. The format is not documented.
func (c *cluster) readStateFiles(ctx context.Context) {
	address := regexp.MustCompile(`127\.0\.1\.\d+:17400`)
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for number := range steadyNodes {
			at := now()
			text, _ := os.ReadFile(c.stateFile(number)) // A file that is missing names nobody.
			servers := slices.Compact(slices.Sorted(slices.Values(address.FindAllString(string(text), -1))))
			note(c.recorder, &c.listings, listing{at, steadyName(number), servers})
		}
	}
}

func (l libraryNode) do(request proto.Message, f func(context.Context) (proto.Message, error)) {
	l.doAs(l.name(), request, f)
}

// doAs records a call of the client package as the plain request that it stands for.
func (r *recorder) doAs(node string, request proto.Message, f func(context.Context) (proto.Message, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), persisting)
	defer cancel()
	k := call{who: node, request: request, span: span{start: now()}}
	reply, err := f(ctx)
	k.end, k.err = now(), err
	switch refusal := pb.RefusalOf(err); {
	case err == nil:
		k.reply = reply
	case errors.Is(err, client.ErrOutcomeUnknown):
	case refusal != nil:
		k.refusal = refusal
	default: // The package promises that it had no effect.
		k.refusal = &pb.Refusal{Reason: pb.Reason_NO_QUORUM, Message: err.Error()}
	}
	note(r, &r.calls, k)
}

// meddle moves shards and drains nodes. The holders ignore it, and must not be overridden.
func meddle(ctx context.Context, operator caller) {
	for ctx.Err() == nil {
		node := libraryNode{number: rand.IntN(libraryNodes)}.name()
		operator.once(&pb.MoveRequest{Shard: pick(candidateShards), Node: node})
		operator.once(&pb.DrainRequest{Node: node})
		time.Sleep(500 * time.Millisecond)
		operator.persist(&pb.DrainRequest{Node: node, Undo: true})
	}
}

// startWatchers returns once each has the empty opening list. The first keeps one watch; the others break off
// every second and resume, the last of them in the middle of a message, and so of an Accept's grants.
func startWatchers(c *cluster) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var listed, ended sync.WaitGroup
	listed.Add(watchers)
	for watcher := range watchers {
		ended.Go(func() { c.watch(ctx, watcher, sync.OnceFunc(listed.Done)) })
	}
	listed.Wait()
	return func() { cancel(); ended.Wait() }
}

func (c *cluster) watch(ctx context.Context, watcher int, listed func()) {
	conn, err := client.Dial(c.finder("127.0.0.1", issue(c.authority(), "reader", fmt.Sprint("watcher", watcher))))
	must(err)
	defer conn.Close()
	breakOff := errors.New("broken off")
	for after, heard := uint64(0), now(); ; {
		until := now() + time.Second
		err := conn.Watch(ctx, "", after, func(message *pb.WatchResponse) error {
			listed()
			heard = now()
			for i, change := range message.Changes {
				if watcher == watchers-1 && now() > until && i > 0 && message.Changes[i-1].Revision < change.Revision {
					after = message.Changes[i-1].Revision
					return breakOff
				}
				note(c.recorder, &c.sightings, sighting{now(), watcher, change})
			}
			if after = message.Revision; watcher == 1 && now() > until {
				return breakOff
			}
			return nil
		})
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, client.ErrRevisionGone) {
			note(c.recorder, &c.relists, span{heard, now()})
			after = 0
		} else if !errors.Is(err, breakOff) {
			c.trouble("watcher %d ended after revision %d: %v", watcher, after, err)
			return
		}
	}
}
