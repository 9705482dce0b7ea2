package tenurev1

import (
	"net"

	"google.golang.org/protobuf/proto"
)

// The roles of a Server.
const (
	Voter   = "voter"
	Learner = "learner"
)

// Server returns the member with that id, or nil.
func (c *Configuration) Server(id uint64) *Server {
	for _, s := range c.GetServers() {
		if s.GetId() == id {
			return s
		}
	}
	return nil
}

// First reports whether it is the configuration that its cluster was founded with.
func (c *Configuration) First() bool { return c.GetNumber() == 1 || c.GetRestored() }

// ReachedAt returns a copy of s in which every address that lacks a host has that of address. A
// server that listens on all interfaces does not know what others call it; whoever reached it does.
func (s *Server) ReachedAt(address string) *Server {
	reached, _, _ := net.SplitHostPort(address)
	s = proto.CloneOf(s)
	for _, a := range []*string{&s.Address, &s.RaftAddress, &s.HttpAddress} {
		if host, port, err := net.SplitHostPort(*a); err == nil && host == "" {
			*a = net.JoinHostPort(reached, port)
		}
	}
	return s
}

// InFlight reports whether the change exists and has not ended.
func (c *Change) InFlight() bool {
	return c != nil && c.Phase != Change_DONE && c.Phase != Change_CANCELLED
}
