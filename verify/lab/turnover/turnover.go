// Package turnover shows that nothing piles up. Node names and shards come and go on real servers, in waves, and after each
// wave the servers' memory, their disks and the time to list are measured (gauges.go).
//
// In a wave each node registers, stands for its shards, is granted them, writes to one, and dies. Most just fall
// silent. When all have piled up, an operator retires the shards and forgets the nodes, unless a crowded table has
// made the leader forget them first. A few real clients carry all of those calls, and must keep their own leases meanwhile.
// Last, some shards are filled with metadata and retired (metadata.go).
package turnover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/lab/clock"
)

const (
	bystanders   = 8
	bystanderTTL = 2 * time.Second

	// So many calls are open at once, which is enough to fill the log's entries.
	visitsOpen, retirementsOpen = 1024, 16

	// One node in so many has its death proven, which withdraws its candidacies. The others leave theirs behind.
	provenOneIn = 10
	visitTTL    = 3 * time.Second
	valueBytes  = 256
)

// A Load makes the waves.
type Load struct {
	shardsEach int
	nodes      []*client.Node
	leases     []*client.Lease

	renewals, reads stopwatch
}

// Join starts the bystanders, each with a lease.
func Join(ctx context.Context, cluster client.Cluster, shardsEach int) (*Load, error) {
	l := &Load{shardsEach: shardsEach}
	for i := range bystanders {
		name := fmt.Sprint("bystander-", i)
		node, err := client.Join(ctx, client.Config{Cluster: cluster, Name: name, TTL: bystanderTTL, Margin: client.NoMargin})
		if err != nil {
			l.Close()
			return nil, err
		}
		l.nodes = append(l.nodes, node)
		lease, err := node.Acquire(ctx, name)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.leases = append(l.leases, lease)
	}
	n, lease := l.nodes[0], l.leases[0]
	go l.renewals.time(ctx, n, &pb.HeartbeatRequest{Node: n.Name(), Incarnation: n.Incarnation()})
	go l.reads.time(ctx, n, &pb.GetMetaRequest{Shard: lease.Shard(), Key: "key"})
	return l, nil
}

// A stopwatch keeps the longest wait of some request.
type stopwatch struct{ longest atomic.Int64 }

// time sends the request every few milliseconds, until the node has ended.
func (s *stopwatch) time(ctx context.Context, n *client.Node, request proto.Message) {
	clock.Every(ctx, 5*time.Millisecond, func() bool {
		began := time.Now()
		_, _ = n.Do(ctx, pb.CallOf(request)) // One that is given up has waited long.
		s.longest.Store(max(s.longest.Load(), int64(time.Since(began))))
		return n.Err() == nil
	})
}

// TakeLongest returns the longest waits of a bystander since it was last called.
func (l *Load) TakeLongest() (renewal, read time.Duration) {
	return time.Duration(l.renewals.longest.Swap(0)), time.Duration(l.reads.longest.Swap(0))
}

// Close ends the bystanders.
func (l *Load) Close() {
	for _, n := range l.nodes {
		n.Drop()
	}
}

// Lapsed counts the bystanders whose leases have not been held without a break.
func (l *Load) Lapsed() int {
	return len(slices.DeleteFunc(slices.Clone(l.leases), (*client.Lease).Held))
}

// A Wave is the nodes from First up to End.
type Wave struct{ First, End int }

// Come returns when the wave's nodes have come, had their shards and died.
func (l *Load) Come(ctx context.Context, w Wave) error {
	return w.each(ctx, visitsOpen, 1, func(ctx context.Context, one Wave) error {
		for {
			// A visit that is held up for seconds loses its leases, or is even forgotten.
			if err := l.visit(ctx, one.First); !errors.Is(err, client.ErrStaleToken) && !errors.Is(err, client.ErrSuperseded) {
				return err
			}
		}
	})
}

// Go returns when nothing is left of the wave.
func (l *Load) Go(ctx context.Context, w Wave) error {
	err := w.each(ctx, retirementsOpen, max(1, pb.MaxRetired/l.shardsEach), func(ctx context.Context, some Wave) error {
		return l.insist(ctx, some.First, &pb.RetireRequest{Shards: l.shardsOf(some)})
	})
	if err != nil {
		return err
	}
	return w.each(ctx, visitsOpen, 1, func(ctx context.Context, one Wave) error {
		if err := l.insist(ctx, one.First, &pb.ForgetRequest{Node: nodeName(one.First)}); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	})
}

// each cuts the wave into parts of a size, and does so many of them at once.
func (w Wave) each(ctx context.Context, open, size int, do func(context.Context, Wave) error) error {
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range open {
		group.Go(func() (err error) {
			for err == nil {
				first := w.First + int(taken.Add(int64(size))) - size
				if first >= w.End {
					break
				}
				err = do(ctx, Wave{first, min(first+size, w.End)})
			}
			return err
		})
	}
	return group.Wait()
}

func nodeName(n int) string { return fmt.Sprintf("node-%07d", n) }

func (l *Load) shardsOf(w Wave) (shards []string) {
	for i := w.First * l.shardsEach; i < w.End*l.shardsEach; i++ {
		shards = append(shards, fmt.Sprintf("shard-%08d", i))
	}
	return shards
}

func (l *Load) visit(ctx context.Context, n int) error {
	node, shards := nodeName(n), l.shardsOf(Wave{n, n + 1})
	registered, err := l.do(ctx, n, &pb.RegisterRequest{Node: node, RequestId: uint64(time.Now().UnixNano()), HeartbeatInterval: durationpb.New(visitTTL / 2)})
	if err != nil {
		return err
	}
	incarnation := registered.GetRegister().Incarnation
	stand := &pb.StandRequest{Node: node, Incarnation: incarnation, RequestId: 1}
	for _, shard := range shards {
		// A shard with no fit candidate is for the asking, so the visitor needs no session on which to be invited.
		stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: shard, Unfit: true})
	}
	if _, err := l.do(ctx, n, stand); err != nil {
		return err
	}
	accepted, err := l.do(ctx, n, &pb.AcceptRequest{Node: node, Incarnation: incarnation, Shards: shards, Ttl: durationpb.New(visitTTL), RequestId: 1})
	if err != nil {
		return err
	}
	tokens := accepted.GetAccept().Tokens
	if slices.Contains(tokens, 0) {
		return client.ErrStaleToken // An earlier visit's leases have yet to run out.
	}
	_, err = l.do(ctx, n, &pb.PutRequest{Node: node, Incarnation: incarnation, Shard: shards[0], Token: tokens[0], Key: "key", Value: make([]byte, valueBytes)})
	if err != nil || n%provenOneIn != 0 {
		return err
	}
	_, err = l.do(ctx, n, &pb.DeregisterRequest{Node: node, Incarnation: incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
	return err
}

// do makes a call for a node, and tries again for as long as the cluster is too busy.
func (l *Load) do(ctx context.Context, n int, request proto.Message) (*pb.Answer, error) {
	for {
		answer, err := l.nodes[n%len(l.nodes)].Do(ctx, pb.CallOf(proto.Clone(request)))
		switch {
		case errors.Is(err, client.ErrForgotten):
			return nil, client.ErrSuperseded
		case !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrNoAnswer):
			return answer, err
		}
	}
}

// insist waits for silent nodes to be given up, and for their leases to run out.
func (l *Load) insist(ctx context.Context, n int, request proto.Message) error {
	for {
		if _, err := l.do(ctx, n, request); !errors.Is(err, client.ErrHeld) && !errors.Is(err, client.ErrReserved) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
