// Package cluster runs the servers as processes on this machine, and does to them what the timeline
// asks. Every fault is real: signals, nftables, a relay, a frozen file system, a system call filter.
// Each is noted in the record just before it is imposed and just after it is lifted.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/disk"
	"tenure/verify/lab/network"
	"tenure/verify/lab/system"
	"tenure/verify/lab/watch"
	"tenure/verify/lab/workload"
)

// Config says where the servers live.
type Config struct {
	// Addresses has one for each of the workload's ServerNames.
	Addresses []netip.AddrPort
	// Only, if it is set, names the one server that is on this machine. The others' condition is followed
	// all the same, since an event's target depends on it, but their own machines bring it about.
	Only string
	// Disks and Logs are directories.
	Disks, Logs string
	Seats       [][]int
	// Firewall is nil if the workload needs none.
	Firewall *network.Firewall
	// Packets counts a server's packets so far. It is nil if they cannot be counted.
	Packets func(netip.AddrPort) (history.Packets, error)
}

// A Cluster is every server that a workload names, started or not.
type Cluster struct {
	rig     *system.Rig
	cfg     Config
	watcher *watch.Watcher
	shaper  network.Shaper
	stop    context.CancelFunc
	// Servers are in the order of the numbers in their names.
	Servers []*Server

	seating sync.Mutex
}

// New makes the servers' disks and relays. It starts none of them.
func New(rig *system.Rig, cfg Config, watcher *watch.Watcher) (*Cluster, error) {
	ctx, stop := context.WithCancel(context.Background())
	c := &Cluster{rig: rig, cfg: cfg, watcher: watcher, stop: stop}
	for i, name := range rig.Plan.ServerNames() {
		if err := c.add(ctx, name, cfg.Addresses[i]); err != nil {
			return nil, errors.Join(fmt.Errorf("prepare %s: %w", name, err), c.Close())
		}
	}
	slices.SortStableFunc(c.Servers, func(a, b *Server) int { return watch.Number(a.Name) - watch.Number(b.Name) })
	return c, nil
}

func (c *Cluster) add(ctx context.Context, name string, address netip.AddrPort) (err error) {
	port := func(offset uint16) netip.AddrPort { return netip.AddrPortFrom(address.Addr(), address.Port()+offset) }
	s := &Server{cluster: c, Server: system.Server{Name: name, Address: address, Peer: port(1), PeerListen: port(1)}}
	if c.elsewhere(name) {
		c.Servers = append(c.Servers, s)
		return nil
	}
	if name != fmt.Sprint("s", watch.Number(name)) {
		c.rig.Remark("The record knows a probed server only as sN, so the delays of %s's answers were not judged.", name)
	}
	if c.rig.Plan.Does(workload.SlowNet) {
		s.PeerListen = port(network.PortsPerServer - 1)
		if err := c.shaper.Relay(ctx, s.Peer, s.PeerListen); err != nil {
			return err
		}
	}
	root := filepath.Join(c.cfg.Disks, name)
	if c.rig.Plan.Does(workload.StallDisk) {
		// Room for the state, one that is set aside, one that is on its way, compactions and the log.
		s.disk, err = disk.Mount(root, int64(math.Ceil(6*c.rig.Plan.StateMB*1e6))+16<<30)
	} else {
		s.disk, err = disk.New(root)
	}
	if err != nil {
		return err
	}
	s.DataDir = s.disk.Dir()
	c.Servers = append(c.Servers, s)
	return nil
}

func (c *Cluster) elsewhere(name string) bool { return c.cfg.Only != "" && c.cfg.Only != name }

// Server returns the one with that name, or nil.
func (c *Cluster) Server(name string) *Server {
	if i := slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == name }); i >= 0 {
		return c.Servers[i]
	}
	return nil
}

// Found starts the first voters, and returns when they are a cluster with a leader.
func (c *Cluster) Found(ctx context.Context) error {
	var voters []system.Server
	for _, name := range c.rig.Plan.ServerNames()[:c.rig.Plan.Servers] {
		if err := c.Server(name).Start(workload.DiskKept); err != nil {
			return err
		}
		voters = append(voters, c.Server(name).Server)
	}
	if err := c.await(ctx, voters, "answer", c.watcher.Answered); err != nil {
		return err
	}
	if !c.elsewhere(voters[0].Name) { // One machine does it for all.
		if err := c.rig.System.Found(ctx, voters); err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
	}
	return c.await(ctx, voters, "become a voter", func(name string) bool { return c.watcher.CaughtUp(name, 0) })
}

func (c *Cluster) await(ctx context.Context, servers []system.Server, what string, has func(name string) bool) error {
	for _, s := range servers {
		clock.Every(ctx, 10*time.Millisecond, func() bool { return !has(s.Name) && c.Server(s.Name).Running() })
		if !has(s.Name) {
			return fmt.Errorf("%s did not %s; see %s on its machine", s.Name, what, c.Server(s.Name).logPath())
		}
	}
	return nil
}

// seat gives s the cores that are least in use. A voter counts for more than a server that only runs.
func (c *Cluster) seat(s *Server) []int {
	const voterWeight = 3
	voters := c.watcher.Voters()
	c.seating.Lock()
	defer c.seating.Unlock()
	use := make([]int, len(c.cfg.Seats))
	for _, other := range c.Servers {
		if other.seated {
			use[other.seat]++
			if slices.Contains(voters, other.Name) {
				use[other.seat] += voterWeight
			}
		}
	}
	s.seat, s.seated = slices.Index(use, slices.Min(use)), true
	return c.cfg.Seats[s.seat]
}

// SpareCores returns those of the seats in which no server runs, or only one that has been removed.
func (c *Cluster) SpareCores() []int {
	newest := c.watcher.Newest()
	members, spare := slices.Concat(newest.Voters, newest.Outgoing, newest.Learners), slices.Clone(c.cfg.Seats)
	c.seating.Lock()
	defer c.seating.Unlock()
	for _, s := range c.Servers {
		member := slices.Contains(members, s.Name)
		if s.seated && (member || !s.joined) {
			spare[s.seat] = nil
		}
		s.joined = s.joined || member
	}
	return slices.Concat(spare...)
}

func (c *Cluster) unseat(s *Server) {
	c.seating.Lock()
	defer c.seating.Unlock()
	s.seated = false
}

// Close kills the servers and removes their disks.
func (c *Cluster) Close() (err error) {
	defer c.stop()
	var dying []func()
	for _, s := range c.Servers {
		wait, _ := s.Kill(workload.Crash) // Only a loss of power can fail.
		dying = append(dying, wait)
	}
	for i, s := range c.Servers {
		dying[i]()
		err = errors.Join(err, s.withDisk(s.disk.Remove))
	}
	return err
}
