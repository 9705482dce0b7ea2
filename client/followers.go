package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
)

// A follower that has kept a read for this long is taken to be gone. That leaves the leader time to answer within the promise.
const followerPatience = askAfter

// Followers returns a way to make calls like the Conn's own, except that reads go to a server that does not lead. Use it for
// many lookups, which then cost the leader nothing: tenurev1.NewLeaseServiceClient(conn.Followers()).
//
// The answers are as linearizable as the leader's, and take one more round trip between servers. A Get has no opinion of why a shard is
// unled, unless it asks to explain. Each Conn has its own choice of follower. If that fails or lags, the read goes to
// the leader, and later ones to another follower.
func (c *Conn) Followers() grpc.ClientConnInterface { return followers{c} }

type followers struct{ *Conn }

func (f followers) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	address, id := f.follower()
	if address == "" || !kindOf(request).Is(pb.AnyServer) {
		return f.Conn.Invoke(ctx, method, request, reply, options...)
	}
	server, err := f.Server(address)
	if err != nil {
		return err
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, followerPatience)
		err = server.Invoke(metadata.AppendToOutgoingContext(attempt, pb.ClusterHeader, id, pb.AnyServerHeader, "yes"), method, request, reply, options...)
		cancel()
		refusal := pb.RefusalOf(err)
		switch {
		case err == nil:
			return nil
		case refusal != nil && !passing(err):
			return failure(refusal, false)
		case refusal.GetReason() != pb.Reason_OVERLOADED:
			if ctx.Err() == nil {
				f.shun(address)
			}
			return f.Conn.Invoke(ctx, method, request, reply, options...)
		}
		delay.Sleep(ctx, retryDelay(0, refusal)) // The leader would have no room for all the reads that overloaded followers turn away.
		if ctx.Err() != nil {
			return withHint(giveUp(whyEnded(ctx), refusal), false)
		}
	}
}

// A choice is the follower that reads go to.
type choice struct {
	address string // Empty if there is none.
	until   time.Time
	shunned map[string]time.Time // When each last failed.
}

// follower returns no address until a call has found the cluster.
func (c *Conn) follower() (address, id string) {
	c.mu.Lock()
	chosen, id, used := c.reads, c.id, c.used
	c.mu.Unlock()
	if !used || time.Now().Before(chosen.until) {
		return chosen.address, id
	}
	sources := c.sources()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reads.address, c.reads.until = "", time.Now().Add(refreshEvery)
	for _, address := range sources {
		if address == c.leader {
			break
		}
		if time.Since(c.reads.shunned[address]) > moveEvery {
			c.reads.address = address
			break
		}
	}
	return c.reads.address, id
}

// shun keeps reads away from a follower that has failed. It also finds out whether the connection is dead, since gRPC would go on using it.
func (c *Conn) shun(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reads.address != address {
		return
	}
	shunned := map[string]time.Time{address: time.Now()}
	for other, at := range c.reads.shunned {
		if other != address && time.Since(at) <= moveEvery {
			shunned[other] = at
		}
	}
	c.reads = choice{shunned: shunned}
	go c.probe(context.Background(), address)
}

// bounded makes a context that has no deadline end just before the promised 2 s. It sets no deadline, which would be sent to the server and
// cut its own refusal short.
func bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, has := ctx.Deadline(); has {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	last := time.AfterFunc(timing.LastMoment, func() { cancel(ErrNoAnswer) })
	return ctx, func() {
		last.Stop()
		cancel(nil)
	}
}
