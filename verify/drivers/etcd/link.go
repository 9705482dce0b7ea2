package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	retryPause = 50 * time.Millisecond
	// maxBackoff bounds the pause after etcd has said that it is overloaded, which doubles each time.
	maxBackoff = time.Second
	// maxSilence is how long a node waits for any answer from its server before it tries another.
	maxSilence = 3 * time.Second
	// window is fixed, which spares the server gRPC's pings to measure the link.
	window = 1 << 20
)

func dial(address string, from netip.Addr) *grpc.ClientConn {
	var dialer net.Dialer
	if from.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, a string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", a) }),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryPause, Multiplier: 1, MaxDelay: retryPause}, MinConnectTimeout: maxSilence}),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithReadBufferSize(4<<10), grpc.WithWriteBufferSize(4<<10))
	if err != nil {
		panic(fmt.Sprintf("gRPC rejects fixed options for %s: %v", address, err))
	}
	return conn
}

// needLeader has a server without a leader refuse the request rather than sit on it.
func needLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

// A link is a node's connection to one server. Closing it fails the requests on it, which are then
// tried on its successor.
type link struct {
	address string
	conn    *grpc.ClientConn
	// waitingSince is when a request first went unanswered, in Unix nanoseconds, or zero.
	waitingSince atomic.Int64

	mu         sync.Mutex
	keepAlives *keepAlives
}

// A keepAlives is a stream on which etcd answers in the order asked.
type keepAlives struct {
	stream  pb.Lease_LeaseKeepAliveClient
	broken  context.Context
	waiting chan chan bool
}

// maxKeepAlives bounds a node's unanswered renewals: one for each of 3,000 leases. More wait their turn.
const maxKeepAlives = 3000

// keepAlive renews a lease, and reports whether it was alive.
func (l *link) keepAlive(ctx context.Context, id int64) (bool, error) {
	answer := make(chan bool, 1)
	k, err := l.sendKeepAlive(id, answer)
	if err != nil {
		return false, err
	}
	select {
	case alive := <-answer:
		return alive, nil
	case <-k.broken.Done():
		return false, context.Cause(k.broken)
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (l *link) sendKeepAlive(id int64, answer chan bool) (*keepAlives, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keepAlives == nil || l.keepAlives.broken.Err() != nil {
		ctx, fail := context.WithCancelCause(context.Background())
		stream, err := pb.NewLeaseClient(l.conn).LeaseKeepAlive(needLeader(ctx))
		if err != nil {
			fail(err)
			return nil, err
		}
		k := &keepAlives{stream: stream, broken: ctx, waiting: make(chan chan bool, maxKeepAlives)}
		go func() { fail(k.receive()) }()
		l.keepAlives = k
	}
	k := l.keepAlives
	select {
	case k.waiting <- answer:
		return k, k.stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
	case <-k.broken.Done():
		return nil, context.Cause(k.broken)
	}
}

func (k *keepAlives) receive() error {
	for {
		answer, err := k.stream.Recv()
		if err != nil {
			return err
		}
		<-k.waiting <- answer.TTL > 0
	}
}

// steer keeps the node's link on the leader, or on another server while the leader is silent to it.
func (n *node) steer(v *view) {
	defer func() { n.link.Load().conn.Close() }()
	check := time.NewTicker(maxSilence / 3)
	defer check.Stop()
	for {
		l, to := n.link.Load(), ""
		select {
		case <-n.life.Done():
			return
		case <-v.outdated:
			before := v.leader
			if v = n.lookout.view(); v.leader != before {
				to = v.leader
			}
		case <-check.C:
			switch silence := l.silence(); {
			case silence > maxSilence && len(v.live) > 0:
				to = v.live[(slices.Index(v.live, l.address)+1)%len(v.live)]
			case silence > maxSilence/3:
				go n.ping()
			}
		}
		if to != "" && to != l.address {
			n.connect(to)
			l.conn.Close()
		}
	}
}

func (l *link) silence() time.Duration {
	if since := l.waitingSince.Load(); since != 0 {
		return time.Since(time.Unix(0, since))
	}
	return 0
}

// ping ends the silence of a server that is only slow. A node that left a busy leader would load it the
// more, since a forwarded keep-alive waits there for everything that is committed to be applied.
func (n *node) ping() {
	_ = n.once(n.life, func(ctx context.Context, l *link) error {
		_, err := status(ctx, l.conn)
		return err
	})
}

func (n *node) connect(address string) {
	n.link.Store(&link{address: address, conn: dial(address, n.host.Address())})
}

// once makes one attempt.
func (n *node) once(ctx context.Context, attempt func(context.Context, *link) error) error {
	l := n.link.Load()
	l.waitingSince.CompareAndSwap(0, time.Now().UnixNano())
	err := attempt(needLeader(ctx), l)
	if _, named := rpctypes.Error(err).(rpctypes.EtcdError); err == nil || named {
		l.waitingSince.Store(0)
	}
	return err
}

// persist makes attempts until one succeeds, and reports false if ctx ends first.
func (n *node) persist(ctx context.Context, attempt func(context.Context, *link) error) bool {
	backoff := retryPause
	for ctx.Err() == nil {
		l := n.link.Load()
		switch err := n.once(ctx, attempt); {
		case err == nil:
			return true
		case l != n.link.Load(): // Its successor is tried at once.
		case errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests):
			backoff = min(2*backoff, maxBackoff)
			sleep(ctx, backoff/2+rand.N(backoff))
		default:
			sleep(ctx, retryPause)
		}
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
