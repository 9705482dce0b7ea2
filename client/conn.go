package client

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
)

const (
	// How long the search for the leader waits for it to speak up before any member will do.
	leaderGrace = 300 * time.Millisecond
	// The largest that gRPC would choose. To choose, it would send a ping after each message of a watch, which the server must answer.
	streamWindow = 16 << 20
)

// A Conn carries unary calls to the cluster's leader, wherever that is. It is for operators and
// readers: give it to the generated clients, as in tenurev1.NewLeaseServiceClient(conn). It is safe
// for concurrent use.
//
// A call is tried until it has a final answer or its context ends. If that has no deadline, it fails with [ErrNoAnswer] within 2 s. That
// has a retry hint, and so has [context.DeadlineExceeded]. Once a copy may have been carried out, only a call that is at least
// [pb.Idempotent] is repeated; any other fails with [ErrOutcomeUnknown]. Give an acquire a request id, or a late copy may win the shard
// again after a release.
//
// For the same reason the Conn dates a request, with the state of the cluster when it was made, so that a late copy undoes no newer call.
// The date is the field if_none_since, and also if_config for a reshape or if_term for a transfer. It is read afresh for each call, so a
// caller that repeats a call itself should give its own. A registration is TOO_OLD if another overtakes it.
type Conn struct {
	cluster Cluster
	file    *stateFile
	stop    context.CancelFunc
	overdue mailbox.Bell // Rung while a call has waited for longer than leaderGrace.

	poll       *poll
	identify   func()          // Begins the poll, if one is needed and has not begun.
	identified context.Context // Done once there is an id, or the Conn is closed.

	mu       sync.Mutex
	channels map[string]*channel  // Nil once closed.
	heard    map[string]time.Time // When each server was turned to, or last described itself.
	id       string
	config   *pb.Configuration // The newest heard of.
	term     uint64            // The highest heard of.
	leader   string            // Where calls go. Empty if that has to be found out.
	used     bool              // A call has found the cluster.
	settled  bool              // The last search found a member, and no leader.

	leaderName string       // Of the last that any server has named.
	taste      maphash.Seed // It gives each Conn its own order among equal servers. See sources.
	reads      choice
}

var _ grpc.ClientConnInterface = (*Conn)(nil)

// Dial returns a Conn, which connects when it is first used, and from then on follows the cluster even while it is idle.
func Dial(cluster Cluster) (*Conn, error) {
	file, known, err := cluster.open()
	if err != nil {
		return nil, err
	}
	c := &Conn{cluster: cluster, file: file, channels: map[string]*channel{}, heard: map[string]time.Time{}, id: cluster.ID, config: known}
	c.overdue = mailbox.NewBell()
	c.taste = maphash.MakeSeed()
	if known != nil {
		c.id = known.ClusterId
	}
	var life context.Context
	life, c.stop = context.WithCancel(context.Background())
	identified, done := context.WithCancel(life)
	c.identified = identified
	c.identify = done
	if c.id == "" {
		c.poll = newPoll(cluster, (*Cluster).claimByCall)
		c.identify = sync.OnceFunc(func() { go c.findCluster(life, done) })
	}
	go c.follow(life)
	return c, nil
}

// Close ends every call and connection.
func (c *Conn) Close() error {
	c.stop()
	c.mu.Lock()
	channels := c.channels
	c.channels = nil
	c.mu.Unlock()
	for _, channel := range channels {
		channel.Close()
	}
	c.cluster.saveAtLast(c.file.close)
	return nil
}

// Server returns a way to the one server at an address, with no redirects or retries, for the calls
// that any server answers for itself.
func (c *Conn) Server(address string) (grpc.ClientConnInterface, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.channels == nil {
		return nil, ErrClosed
	}
	if c.channels[address] == nil {
		opened := &channel{}
		conn, err := c.cluster.channel(address, opened.dialer(&c.cluster),
			grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(streamWindow),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: backpressure.MinRetry, Multiplier: 2, Jitter: 0.3, MaxDelay: backpressure.MaxRetry},
				MinConnectTimeout: 2 * timing.ClientAttempt,
			}))
		if err != nil {
			return nil, err
		}
		opened.ClientConn = conn
		c.channels[address] = opened
		c.heard[address] = time.Now()
	}
	return c.channels[address], nil
}

// Invoke makes a call for a generated client.
func (c *Conn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	ctx, cancel := bounded(ctx)
	defer cancel()
	m, ok := request.(proto.Message)
	if !ok || !pb.LacksDate(m) {
		return c.invoke(ctx, method, request, reply, options...)
	}
	for {
		status, err := pb.NewClusterServiceClient(c).Status(ctx, &pb.StatusRequest{})
		if err != nil {
			return err
		}
		err = c.invoke(ctx, method, pb.WithDate(m, status), reply, options...)
		if !outdated(m, err) || errors.Is(err, ErrOutcomeUnknown) { // Under a later date it could take effect a second time.
			return err
		}
	}
}

// outdated reports whether a request was refused only for a date that we gave it.
func outdated(request proto.Message, err error) bool {
	reason := pb.RefusalOf(err).GetReason()
	tooOld := reason == pb.Reason_TOO_OLD && pb.CallOf(request).Date() == nil
	switch r := request.(type) {
	case *pb.RegisterRequest: // Its id may be what is too old, which no later date would mend.
		return false
	case *pb.RetireRequest: // It would delete what has been written since.
		return tooOld && r.After == "" && (r.Undo || r.KeepMetadata && !r.BeforeDeleting)
	case *pb.MoveRequest: // A loss that it accepts, or may come to, would be another than its caller has seen.
		return tooOld && r.AcceptLoss != nil && !*r.AcceptLoss
	case *pb.ReshapeRequest:
		return tooOld || reason == pb.Reason_CONFLICT && r.IfConfig == 0
	}
	return tooOld
}

func (c *Conn) invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	kind := kindOf(request)
	unaccounted := false
	timeout := timing.ClientAttempt
	err := c.persist(ctx, func(ctx context.Context, server grpc.ClientConnInterface) (again bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if kind.Is(pb.ReadOnly) || kind.Repeat >= pb.Idempotent {
			defer time.AfterFunc(leaderGrace, func() { c.cancelIfDeposed(ctx, cancel, server) }).Stop()
		}
		var reached peer.Peer
		err = server.Invoke(ctx, method, request, reply, append(slices.Clip(options), grpc.Peer(&reached))...)
		refusal := pb.RefusalOf(err)
		if status.Code(err) == codes.DeadlineExceeded && refusal == nil && reached.Addr != nil {
			timeout *= 2 // A server that runs in slices keeps a call open for as long as they delay it.
		}
		if refusal.GetReason() == pb.Reason_OUTCOME_UNKNOWN || unanswered(err) && reached.Addr != nil {
			unaccounted = unaccounted || !kind.Is(pb.ReadOnly)
		}
		return passing(err) && (!unaccounted || kind.Repeat >= pb.Idempotent), err
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.DeadlineExceeded):
		return withHint(err, unaccounted)
	}
	return failure(err, unaccounted)
}

// cancelIfDeposed ends an attempt once another server is known to lead. A leader whose machine is lost refuses nothing, and
// its successor is serving long before the attempt's time is up.
func (c *Conn) cancelIfDeposed(attempt context.Context, cancel context.CancelFunc, server grpc.ClientConnInterface) {
	for ticks := time.Tick(hurryEvery); ; {
		if c.deposed(server) {
			cancel()
			return
		}
		c.overdue.Ring()
		select {
		case <-ticks:
		case <-attempt.Done():
			return
		}
	}
}

// deposed reports whether another server is known to lead.
func (c *Conn) deposed(server grpc.ClientConnInterface) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader != "" && !c.settled && c.channels[c.leader] != server
}

// unanswered reports whether err leaves open what became of a request that was sent. A server that does not know the
// method has done nothing, and for all else that it declines it gives a refusal.
func unanswered(err error) bool {
	return err != nil && pb.RefusalOf(err) == nil && status.Code(err) != codes.Unimplemented
}

// NewStream opens a stream for a generated client, to the server that is thought to lead. It is
// not opened again if it is refused or breaks; [Conn.Watch] does that.
func (c *Conn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	c.mu.Lock()
	c.leader = "" // How the last stream ended is not known here.
	c.mu.Unlock()
	err = c.persist(ctx, func(ctx context.Context, server grpc.ClientConnInterface) (again bool, err error) {
		stream, err = server.NewStream(ctx, desc, method, options...)
		return passing(err), err
	})
	return stream, err
}

// passing reports whether err is about the server or the way to it, and not about the request, so that another try may succeed.
func passing(err error) bool {
	if refusal := pb.RefusalOf(err); refusal != nil {
		return refusal.Reason.Transient() || refusal.Reason == pb.Reason_WRONG_CLUSTER || spoilt(err)
	}
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
}

// spoilt reports whether err is about the connection's certificate. A connection keeps the certificate with which it was made, and that
// expires even if the one on disk has been renewed.
func spoilt(err error) bool { return pb.RefusalOf(err).GetReason() == pb.Reason_UNAUTHENTICATED }

// kindOf looks a request up in the table of calls. One that is not there is never repeated.
func kindOf(request any) pb.Kind {
	switch r := request.(type) {
	case *pb.DescribeRequest: // No Call carries it, since any server answers it.
		return pb.Kind{Traits: pb.ReadOnly}
	case proto.Message:
		return pb.CallOf(r).Kind()
	}
	return pb.Kind{}
}

// persist makes attempts at the leader until an attempt asks for no other, ctx ends, or an attempt fails with one of the final errors.
func (c *Conn) persist(ctx context.Context, attempt func(context.Context, grpc.ClientConnInterface) (again bool, err error), final ...error) error {
	var trouble error
	for failures := 0; ; failures++ {
		began := time.Now()
		again, err := c.try(ctx, attempt)
		again = again && !slices.ContainsFunc(final, func(f error) bool { return errors.Is(err, f) })
		if !again && (err == nil || ctx.Err() == nil) {
			return err
		}
		if trouble == nil || ctx.Err() == nil {
			trouble = err
		}
		if time.Since(began) > timing.ClientAttempt {
			failures = 0 // A stream that has lasted is not one of a series.
		}
		delay.Sleep(ctx, retryDelay(failures, pb.RefusalOf(err)))
		if ctx.Err() != nil {
			return giveUp(whyEnded(ctx), trouble)
		}
	}
}

func giveUp(why, trouble error) error {
	if refusal := pb.RefusalOf(trouble); refusal != nil && refusal.Reason != pb.Reason_OUTCOME_UNKNOWN {
		return fmt.Errorf("%w; last told %w", why, refusal)
	}
	return withTrouble(why, trouble)
}

func retryDelay(failures int, refusal *pb.Refusal) time.Duration {
	switch {
	case refusal.GetLeader() != "" && failures < 2:
		return 0
	case refusal.GetRetryAfter() != nil:
		return max(refusal.RetryAfter.AsDuration(), backpressure.MinRetry)
	}
	longest := backpressure.Backoff(backpressure.MinRetry, backpressure.MaxRetry, failures)
	return longest - rand.N(longest/2)
}

// try makes one attempt, and learns from it where to make the next.
func (c *Conn) try(ctx context.Context, attempt func(context.Context, grpc.ClientConnInterface) (bool, error)) (again bool, err error) {
	address, id, err := c.locate(ctx)
	if err != nil {
		_, disputed := err.(dispute)
		return !disputed && !errors.Is(err, ErrClosed), err
	}
	server, err := c.Server(address)
	if err != nil {
		return false, err
	}
	again, err = attempt(metadata.AppendToOutgoingContext(ctx, pb.ClusterHeader, id), server)
	refusal := pb.RefusalOf(err)
	if passing(err) && refusal.GetReason() != pb.Reason_OVERLOADED && (ctx.Err() == nil || c.silent(address)) {
		c.leave(address, refusal.GetLeader())
		if refusal == nil || spoilt(err) {
			c.hangUp(address, server)
		}
	}
	if refusal != nil {
		return again, refusal
	}
	return again, err
}

// silent reports whether the server that calls go to has left Conn.follow unanswered for the time of a whole attempt. One caller's timeout
// proves nothing. But without this, callers that all give up early would never leave a dead connection.
func (c *Conn) silent(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.heard[address]) > refreshEvery+timing.ClientAttempt
}

func (c *Conn) leave(address, next string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leader == address {
		c.leader = next
		c.heard[next] = time.Now() // Nothing has been asked of it.
	}
}

// hangUp drops a connection that is spoilt or may be silently dead, since gRPC would go on using it.
func (c *Conn) hangUp(address string, server grpc.ClientConnInterface) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if channel := c.channels[address]; channel != nil && channel == server {
		delete(c.channels, address)
		delete(c.heard, address)
		go channel.Close()
	}
}
