// Package api serves a server's callers: gRPC, the same calls as JSON, sessions, watches, backups, probes and the ports of the etcd gateway.
//
// Every call of our own API takes the same steps, whether it comes by gRPC, as JSON or in a session:
//
//  1. It is weighed and charged to its caller before it is decoded (metered.go, decode.go).
//  2. Its caller is identified by certificate, and the call is refused unless that certificate allows it (admit and authorize, in grpc.go).
//  3. It is given a session, and put in the host's inbox if its caller has room (submit, in session.go). A unary call is a session of one answer.
//  4. The host's loop delivers the reply to that session, where it waits until the caller's connection takes it.
//
// Two promises rest on this package. The leader trusts the certificate that a call carries, so no caller's call may reach the inbox without passing
// authorize. (The etcd gateway checks its own callers, in package etcd, and then calls as the server.) And a call that has reached the inbox may still
// take effect, so one that gets no answer in time is reported as OUTCOME_UNKNOWN, and never as refused.
//
// The package also has the few calls that a server makes to the API of another, to see whether callers could reach it (cluster.go, checkup.go).
//
// It decides nothing about leases, and writes to no disk. It uses only what host.Server exports, and the host uses it only as a host.Frontend.
package api

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/server/host"
	"tenure/internal/server/metrics"
	"tenure/internal/server/sessions"
)

// policy is the host's, so that the inbox and the sessions refuse by the same bounds.
var policy = &host.Policy

// A server is the API of one host.Server.
type server struct {
	*host.Options
	host    *host.Server
	callers *callers.Ledger // The host's, like budget.
	budget  *budget.Budget
	metrics *metrics.Metrics

	itself     *callers.Conn // The server's own calls are charged to it.
	sessions   sessionTable
	backedUpAt atomic.Int64 // In Unix seconds; see NoteBackup.

	// These are nil until Serve.
	listening net.Addr // For gRPC.
	poller    *sessions.Poller
}

// A frontend is a server as the host sees it.
type frontend struct {
	*server
	*metrics.Metrics
}

// New returns the API of a server. It serves nothing until the host calls Serve.
func New(h *host.Server) host.Frontend { return newFrontend(h) }

func newFrontend(h *host.Server) *frontend {
	s := &server{Options: &h.Options, host: h, callers: h.Callers, budget: h.Budget, itself: ownConn(h.Callers)}
	s.metrics = metrics.New(s.reading)
	return &frontend{s, s.metrics}
}

func (f *frontend) Serve(grpc, http net.Listener) (stop func(), err error) {
	f.listening = grpc.Addr()
	poller, err := sessions.Start(f.openPolled, f.host.Rouse)
	if err != nil {
		return nil, err
	}
	f.poller = poller
	stopGRPC := f.startGRPC(grpc, poller)
	stopHTTP := f.startHTTP(http)
	stopOwn := func() {
		stopHTTP()
		stopGRPC()
		poller.Close()
	}
	stopEtcd, err := f.startEtcd()
	if err != nil {
		stopOwn()
		return nil, err
	}
	return func() {
		stopEtcd()
		stopOwn()
	}, nil
}

func (f *frontend) Deliver(replies []replica.Reply, spareTime bool) {
	f.sessions.deliver(replies, spareTime)
}

func (f *frontend) Show(v *pb.View) { f.sessions.show(v) }

func (f *frontend) Lag() (reading, writing time.Duration) { return f.poller.Lag() }

func (f *frontend) Tab(session uint64) *callers.Tab {
	if s := f.sessions.find(session); s != nil {
		return &s.tab
	}
	return nil
}

func (f *frontend) Sight(ctx context.Context, address string) membership.Sighting {
	return f.sight(ctx, address)
}
