// Package client connects a database to Tenure, which decides which of its nodes leads each shard.
//
// A node [Join]s the cluster, and then either asks for shards with [Node.Acquire] or stands for
// them with [Node.Stand] and is given them when it is the best candidate. Either way it gets a
// [Lease]. The package renews it, finds the leader, follows the cluster as its servers are
// replaced, and retries so that each request takes effect once.
//
// Two things keep a shard from having two primaries, and a database should use both:
//
//   - Time. Act only while [Lease.Held], and stop when [Lease.Context] ends. This needs every clock
//     to run within 1% of true time, and cannot stop a write that was already on its way.
//   - Tokens. Send [Lease.Token] with every write, and have the storage layer pass it through a
//     [Guard]. This needs no clock at all.
//
// Routers and operators need no node: see [Router] and [Conn].
//
// In this package "leader" means the leader of Tenure's servers, and the node that leads a shard is its holder. The manual is
// docs/use/writing-a-node.md.
//
// What a Node decides, such as when to renew, retry or stop, is in package internal/core/holder, which comments here call the core. This
// package gives that a clock, sockets and goroutines.
//
// # Errors
//
// Match errors with [errors.Is]. A call that fails has had no effect, and never will, unless its
// error also matches [ErrOutcomeUnknown].
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/network/certs"
	"tenure/internal/network/lookup"
)

// The cluster's refusals. [tenurev1.RefusalOf] returns the refusal itself, with its retry hint.
var (
	// ErrHeld means that another node holds the shard.
	ErrHeld error = pb.Refuse(pb.Reason_HELD, "another node holds the shard")
	// ErrReserved means that the shard cannot be acquired now: for example it is kept for its candidates, a revoked lease is being
	// waited out, or the node is drained. The refusal's message gives the reason.
	ErrReserved error = pb.Refuse(pb.Reason_RESERVED, "the shard is not for the asking")
	// ErrStaleToken means that the token is not the shard's live one, and never will be.
	ErrStaleToken error = pb.Refuse(pb.Reason_STALE_TOKEN, "the token is not the live one")
	// ErrSuperseded means that another process has the node's name, or that the cluster has ended this one as dead. It ends the Node, or fails a Join.
	ErrSuperseded error = pb.Refuse(pb.Reason_STALE_INCARNATION, "another process has the node's name")
	// ErrNotFound means that there is no such key.
	ErrNotFound error = pb.Refuse(pb.Reason_NOT_FOUND, "not found")
	// ErrConflict means that a key was not at the revision that a write required.
	ErrConflict error = pb.Refuse(pb.Reason_CONFLICT, "the revision does not match")
	// ErrQuotaExceeded means that the servers' disks have no room for a put. The lease is unharmed, and deletes still work.
	ErrQuotaExceeded error = pb.Refuse(pb.Reason_QUOTA_EXCEEDED, "the cluster has no room")
	// ErrOverloaded means that the cluster, or the node itself, has too much to do.
	ErrOverloaded error = pb.Refuse(pb.Reason_OVERLOADED, "overloaded")
	// ErrRevisionGone means that the server no longer has the changes after that revision: it is old, or
	// the leader has been restarted since. Watch again from zero.
	ErrRevisionGone error = pb.Refuse(pb.Reason_REVISION_GONE, "the revision is gone")
	// ErrInvalid means that the request is wrong in itself.
	ErrInvalid error = pb.Refuse(pb.Reason_INVALID, "invalid")
	// ErrOutcomeUnknown accompanies another error when some copy of the request was never answered.
	// That copy may have taken effect, or may yet.
	ErrOutcomeUnknown error = pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the request may have taken effect")
)

// Why a call or a [Lease] ended, other than by a refusal.
var (
	// ErrNoAnswer ends a call that would otherwise take over 2 s, unless its caller has asked to wait for longer: see
	// [Tuning.CallTimeout] and [Conn]. It comes with a refusal that has a retry hint.
	ErrNoAnswer = holder.ErrNoAnswer
	// ErrHistoryLost ends a Node that was told of history which the cluster has since lost, once an operator has accepted the
	// loss. Until then the Node gets no lease. The error matches [ErrSuperseded] too, but here the process may [Join] again.
	ErrHistoryLost = holder.ErrHistoryLost
	// ErrClosed means that the Node or Router was closed.
	ErrClosed = holder.ErrClosed
	// ErrSupplanted means that no server of a Conn's cluster is found, and another cluster has most of their addresses, as after a
	// restore. A Conn never changes cluster: dial again with the new [Cluster.ID].
	ErrSupplanted = errors.New("another cluster has taken this one's place, as after a restore; start again with the new one's id")
	// ErrLapsed means that the lease was not renewed in time.
	ErrLapsed = errors.New("the lease was not renewed in time")
	// ErrReleased means that the lease was released.
	ErrReleased = errors.New("the lease was released")
)

// whyEnded is the cause of a caller's context, as the error of a call. A cause may be the refusal of some other call, as under
// an errgroup or another lease's context, and must not pass for the cluster's answer to this one.
func whyEnded(ctx context.Context) error {
	cause := context.Cause(ctx)
	if pb.RefusalOf(cause) != nil {
		return fmt.Errorf("%w: %v", ctx.Err(), cause)
	}
	return cause
}

// uncertain adds to err that the request may have taken effect all the same.
func uncertain(err error) error {
	if errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w (%w)", err, ErrOutcomeUnknown)
}

// Cluster says how to find and reach the servers. At least one of Servers, Discovery and StateFile
// must lead to a server.
type Cluster struct {
	// Servers are addresses to start from, as host:port, or host for port 7400. Any one that runs is enough, even a retired one.
	// A Node with no id also requires that most of them are that server's cluster's, or were.
	Servers []string
	// Discovery is asked for more addresses whenever no known server answers.
	//
	// It gains a way back when every known server has been replaced: a simulated node had registered after 0.36 s. It is off because only the
	// operator has a source. Turn it on wherever a node may be away for a whole swap. See journal/serving/rediscovery.md.
	Discovery Source
	// StateFile, if set, keeps the newest list of servers and the cluster's id across restarts.
	// A Node also keeps a stamp of the history that it has been told of, in the same path with ".stamp" added.
	//
	// It gains a way back after a restart, if the servers have been replaced since Servers was written; that was not measured. It is off
	// because it needs a path that lasts. Turn it on in production. See journal/serving/rediscovery.md.
	StateFile string
	// ID names the only cluster to talk to. Without it, that is the one in StateFile, or else the one that Servers agree on.
	// A node should have one of the two: if most of Servers have gone to another cluster, nothing else tells that it is another.
	// A cluster that was restored or recovered has a new id: give it here to
	// move a node onto it, and a StateFile that names the old one is replaced.
	//
	// It is off because the id is usually learned, and there is no gain to measure. See journal/disks/restores.md.
	ID string

	// Certs is a directory that `tenure certs` has written, for mutual TLS. Certificates that are replaced there
	// are picked up without a restart.
	//
	// TLS gains authentication, roles and privacy; a handshake costs about 0.8 ms of a core. It is off because it needs the operator's
	// certificates. Turn it on for anything beyond loopback. See journal/serving/handshakes.md.
	Certs string
	// TLS is used in place of Certs, if it is set. With neither, calls are in plain text.
	TLS *tls.Config
	// Dialer replaces the ordinary way of making a TCP connection. It is given host names as they are, and 1.2 s for each
	// attempt, so it must cope with slow name servers itself.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// SlowPulse has a server tell a quiet [Router], or [Conn.Follow], that it is current once a second, and not four times. Changes come as soon as ever.
	//
	// It gains three quarters of an idle router's packets, and of what it costs its server. It is off because a router whose server is lost then
	// asks another after 1.35 s, and not 0.6, and [Router.Age] reaches 1.2 s in good health. Turn it on for thousands of routers, if leases last 3 s
	// or more. See journal/serving/routers-at-full-size.md.
	SlowPulse bool
	// Log is told of trouble that the package deals with by itself. Nil means [slog.Default].
	Log *slog.Logger
}

// LoadTLS returns the configuration that [Cluster.Certs] stands for.
func LoadTLS(dir string) (*tls.Config, error) {
	store, err := certs.Load(dir)
	if err != nil {
		return nil, err
	}
	return store.ClientConfig(), nil
}

// connectTimeout allows for one lost SYN. After that the kernel waits ever longer, and a fresh
// attempt notices a mended network sooner.
const connectTimeout = 1200 * time.Millisecond

func (c *Cluster) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if c.Dialer != nil {
		return c.Dialer(ctx, address)
	}
	return lookup.System.Dial(ctx, address)
}

// prepare looks up the servers' names in advance, since the name servers may be down by the time that one is needed.
func (c *Cluster) prepare(config *pb.Configuration) {
	if c.Dialer != nil {
		return
	}
	for _, server := range config.GetServers() {
		lookup.System.Prepare(server.Address)
	}
}

// channel returns a gRPC channel to one server, with gRPC's own resolving and retrying turned off.
func (c *Cluster) channel(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if c.TLS != nil {
		security = credentials.NewTLS(c.TLS)
	}
	return grpc.NewClient("passthrough:///"+address, append(options,
		grpc.WithTransportCredentials(security),
		grpc.WithDisableServiceConfig(), grpc.WithDisableRetry(), grpc.WithIdleTimeout(0))...)
}

func (c *Cluster) log() *slog.Logger {
	if c.Log == nil {
		return slog.Default()
	}
	return c.Log
}
