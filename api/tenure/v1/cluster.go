package tenurev1

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"google.golang.org/protobuf/proto"
)

// The roles of a Server.
const (
	Voter   = "voter"
	Learner = "learner"
)

// DefaultPort is where a server listens for nodes and operators, unless its address says otherwise.
const DefaultPort = "7400"

// WithPort adds the default port to an address that is only a host. It leaves anything else for the dialler to judge.
func WithPort(address string) string {
	host := strings.TrimSuffix(strings.TrimPrefix(address, "["), "]")
	_, notIP := netip.ParseAddr(host)
	if host == "" || notIP != nil && strings.Contains(host, ":") {
		return address
	}
	return net.JoinHostPort(host, DefaultPort)
}

// WithPorts returns a new list, with WithPort of each address.
func WithPorts(addresses []string) (whole []string) {
	for _, address := range addresses {
		whole = append(whole, WithPort(address))
	}
	return whole
}

// Server returns the member with that id, or nil.
func (c *Configuration) Server(id uint64) *Server {
	for _, s := range c.GetServers() {
		if s.GetId() == id {
			return s
		}
	}
	return nil
}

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

// Runs reports whether the build can serve in a cluster of that version.
func (b *Build) Runs(version uint32) bool {
	return b != nil && b.Oldest <= version && version <= b.Newest
}

// Meets reports whether there is a version that both builds can serve in.
func (b *Build) Meets(other *Build) bool {
	return b.Runs(other.GetOldest()) || other.Runs(b.GetOldest())
}

// Versions puts the build's range into words.
func (b *Build) Versions() string {
	switch {
	case b.GetOldest() == 0:
		return "a version before 6"
	case b.Oldest == b.Newest:
		return fmt.Sprintf("version %d", b.Newest)
	}
	return fmt.Sprintf("versions %d to %d", b.Oldest, b.Newest)
}

// Short reports whether the disk is down to its reserve.
func (s *Space) Short() bool { return s.GetDiskBytes() > 0 && s.FreeBytes <= s.ReserveBytes }

// Exceeded reports whether puts are refused, for the quota or for the disks' reserves.
func (q *Quota) Exceeded() bool {
	return q.GetDisksFull() || q.GetUsed() != nil && q.Used.Bytes >= q.Bytes
}
