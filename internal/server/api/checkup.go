package api

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// This file finds out whether a new caller could reach this server. The connections that the server already has do not show that.

// Examine returns nil if all is well. It dials one of the server's own addresses only if the flags for that have changed, since not every network lets
// a machine reach itself as others do.
func (s *server) Examine(ctx context.Context, view *pb.View) *wire.Checkup {
	recorded := view.Configuration.Server(view.Server)
	if recorded == nil {
		return nil
	}
	running := s.host.Self.ReachedAt(recorded.Address)
	running.RaftAddress = s.host.Self.ReachedAt(recorded.RaftAddress).RaftAddress
	running.HttpAddress = s.host.Self.ReachedAt(recorded.HttpAddress).HttpAddress
	c := &wire.Checkup{Mismatch: mismatch(running, recorded)}
	switch {
	case s.Certs != nil && time.Now().After(s.Certs.Expires()):
		c.ShutOut, c.Why = wire.Checkup_ALL, "its certificate has expired; renew it"
	case s.Certs != nil && s.host.Banned(s.Certs.Owner().Certificate):
		c.ShutOut, c.Why = wire.Checkup_ALL, "its certificate has been banned; give it another"
	case s.Certs != nil && s.distrusted(ctx, view):
		c.ShutOut, c.Why = wire.Checkup_ALL, "it and the other servers no longer accept each other's certificates; give it the authorities that they have, and a certificate from one"
	case running.Address != recorded.Address && s.knock(ctx, recorded.Address) != nil:
		c.ShutOut, c.Why = wire.Checkup_GRPC, "they are sent to "+recorded.Address+", where it no longer listens"
	case running.HttpAddress != recorded.HttpAddress && s.knock(ctx, recorded.HttpAddress) != nil:
		c.ShutOut, c.Why = wire.Checkup_HTTP, "those that use JSON are sent to "+recorded.HttpAddress+", where it no longer listens"
	case c.Mismatch == "":
		return nil
	}
	return c
}

// mismatch compares a server's flags with the record that was made when it joined, which nothing changes.
func mismatch(running, recorded *pb.Server) string {
	var differences []string
	for _, field := range [][3]string{
		{"name", running.Name, recorded.Name}, {"zone", running.Zone, recorded.Zone}, {"address", running.Address, recorded.Address},
		{"Raft address", running.RaftAddress, recorded.RaftAddress}, {"HTTP address", running.HttpAddress, recorded.HttpAddress},
	} {
		if what, now, then := field[0], field[1], field[2]; now != then {
			differences = append(differences, fmt.Sprintf("the %s %q, but joined with %q", what, now, then))
		}
	}
	if differences == nil {
		return ""
	}
	return "runs with " + strings.Join(differences, ", and with ") + ", which the cluster still goes by; put its flags back, or replace it"
}

// distrusted reports whether this server is in the minority over certificates. It probes the servers that it still hears on its old links, and counts
// those with which a new handshake fails. This happens to a server that was missed when the certificate authority was replaced.
func (s *server) distrusted(ctx context.Context, view *pb.View) bool {
	heard := slices.DeleteFunc(othersIn(view), func(other *pb.Server) bool { return slices.Contains(view.Silent, other.Id) })
	return 2*s.countProbes(ctx, heard, blamesACertificate) > len(heard)+1
}

// AuthorityHasChanged reports whether this server has been given another authority's files, which it does not use yet, and most servers have either
// been given them too or have left the old authority.
func (s *server) AuthorityHasChanged(ctx context.Context, view *pb.View) bool {
	changed := func(err error) bool { return errors.Is(err, errHoldsBack) || blamesACertificate(err) }
	return s.holdsBack() && 2*(s.countProbes(ctx, othersIn(view), changed)+1) > len(view.Configuration.Servers)
}

func (s *server) holdsBack() bool { return s.Certs != nil && s.Certs.HoldsBack() }

// holdsBackHeader tells a probe that this server has another authority's files, and does not use them yet.
const holdsBackHeader = "Tenure-Holds-Back-Certificates"

var errHoldsBack = errors.New("the server holds back another authority's files")

func othersIn(view *pb.View) []*pb.Server {
	return slices.DeleteFunc(slices.Clone(view.Configuration.Servers), func(other *pb.Server) bool { return other.Id == view.Server })
}

// countProbes says how many of the servers' probes end in a certain way.
func (s *server) countProbes(ctx context.Context, servers []*pb.Server, counts func(error) bool) int {
	var count atomic.Int32
	var trying sync.WaitGroup
	for _, other := range servers {
		trying.Go(func() {
			if counts(s.probe(ctx, other.HttpAddress)) {
				count.Add(1)
			}
		})
	}
	trying.Wait()
	return int(count.Load())
}

// probe makes a new connection. It sends a request, since in TLS 1.3 a caller's handshake ends before its certificate has been judged.
func (s *server) probe(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, sightingTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/livez", nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{
		TLSClientConfig: s.Certs.ClientConfig(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return s.dial(ctx, address) },
	}
	defer transport.CloseIdleConnections() // Which also ends a dial that has outlasted the request.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get(holdsBackHeader) != "" {
		return errHoldsBack
	}
	return nil
}

// blamesACertificate is true if either end refused the other's authority. A server that is slow or far away proves nothing.
func blamesACertificate(err error) bool {
	alert, _ := errors.AsType[*net.OpError](err)
	return alert != nil && alert.Op == "remote error" || errors.As(err, new(x509.UnknownAuthorityError))
}
