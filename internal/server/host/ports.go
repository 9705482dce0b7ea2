package host

import (
	"cmp"
	"fmt"
	"net"
	"strconv"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/lookup"
)

type ports struct{ grpc, raft, http net.Listener }

// addresses are where the three ports listen.
func (s *Server) addresses() (grpc, raft, http string) {
	return s.Listen, cmp.Or(s.RaftListen, addToPort(s.Listen, 1)), cmp.Or(s.HTTPListen, addToPort(s.Listen, 2))
}

// named is this server as others are to know it.
func (s *Server) named() *pb.Server {
	grpc, raft, http := s.addresses()
	return &pb.Server{
		Name: s.Name, Zone: s.Zone, Address: cmp.Or(s.Advertise, s.advertised(grpc)),
		RaftAddress: cmp.Or(s.RaftAdvertise, s.advertised(raft)), HttpAddress: cmp.Or(s.HTTPAdvertise, s.advertised(http)),
	}
}

func (s *Server) listen() (p ports, err error) {
	grpc, raft, http := s.addresses()
	for _, port := range []struct {
		purpose, address string
		listener         *net.Listener
	}{{"gRPC", grpc, &p.grpc}, {"Raft", raft, &p.raft}, {"HTTP", http, &p.http}} {
		if *port.listener, err = s.ListenAt(port.address); err != nil {
			p.close()
			return p, fmt.Errorf("listen for %s: %w; stop what is there, or choose another address", port.purpose, err)
		}
	}
	return p, nil
}

// ListenAt opens a port, on the server's Network if it has been given one.
func (s *Server) ListenAt(address string) (net.Listener, error) {
	if s.Network != nil {
		return s.Network.Listen(address)
	}
	own, err := lookup.System.Own(address)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", own.String())
}

// advertised is how others should reach a port. It has the host of --advertise, or else that of the listening address. If that means every interface,
// the host is left empty, for whoever reaches this server to fill in.
func (s *Server) advertised(listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if named, _, err := net.SplitHostPort(s.Advertise); err == nil {
		host = named
	} else if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

func addToPort(address string, offset int) string {
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.Atoi(port)
	if err != nil {
		return address // For net.Listen to complain about.
	}
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}

func (p ports) close() {
	for _, listener := range []net.Listener{p.grpc, p.raft, p.http} {
		if listener != nil {
			listener.Close()
		}
	}
}

// GatewayAddress is where clients are told to find this server's etcd gateway. It is empty if the server has none.
func (s *Server) GatewayAddress() string {
	if s.EtcdListen == "" {
		return ""
	}
	return cmp.Or(s.EtcdAdvertise, s.advertised(s.EtcdListen))
}

// A standIn keeps the HTTP port open while a server that has met damage runs no replica. A supervisor would otherwise kill the server
// for not answering, and it might never finish fetching a state.
type standIn struct {
	close func() // Nil unless it is standing in.
}

func (i *standIn) start(s *Server) {
	if i.close != nil {
		return
	}
	_, _, address := s.addresses()
	listener, err := s.ListenAt(address)
	if err != nil {
		s.Log.Warn("probes will not be answered meanwhile", "error", err)
		return
	}
	i.close = s.front.StandIn(listener)
}

// stop frees the port before it returns.
func (i *standIn) stop() {
	if i.close != nil {
		i.close()
		i.close = nil
	}
}
