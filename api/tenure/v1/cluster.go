package tenurev1

import (
	"net"
	"slices"
	"strings"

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

// Describe puts a change into words.
func (c *Change) Describe() string {
	text := c.Names(c.GetFrom()) + " -> " + c.Names(c.GetTo())
	if len(c.GetSpares()) > 0 {
		text += " (a spare for a dead voter)"
	} else if c.GetRepair() {
		text += " (a repair)"
	}
	return text
}

// Names lists some of a change's servers. One that has a namesake elsewhere in the change is given with its address.
func (c *Change) Names(servers []*Server) string {
	var names []string
	all := slices.Concat(c.GetFrom(), c.GetTo())
	for _, s := range servers {
		name := s.Name
		if slices.ContainsFunc(all, func(other *Server) bool { return other.Name == s.Name && other.Address != s.Address }) {
			name += "@" + s.Address
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// LedBy tells the leader from a namesake, unless it is of a release that gives only its name.
func (s *StatusResponse) LedBy(id uint64, name string) bool {
	return name == s.Leader && (id == s.LeaderId || s.LeaderId == 0)
}
