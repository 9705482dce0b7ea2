package main

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"tenure/client"
)

const (
	lookEvery = 25 * time.Millisecond
	// lookTimeout is how long a server may be silent and count as live. It is long so that mere load
	// does not move the nodes; a new leader is noticed at once regardless.
	lookTimeout = 3 * time.Second
	listEvery   = 10 // Looks, between listings of the members.
)

// A lookout tells all the nodes of a process which server leads and which are live. Nodes that talk
// to the leader spare etcd its forwarding, and learn of a new one far sooner than its own client does.
// No fault applies to the lookout, which is a gift to etcd.
type lookout struct {
	mu      sync.Mutex
	known   map[string]bool
	term    uint64
	current *view
}

// A view is never modified. Its outdated channel is closed when there is a newer one.
type view struct {
	leader   string
	live     []string
	outdated chan struct{}
}

func newLookout(addresses []string, source client.Source, shift uint16) *lookout {
	l := &lookout{known: map[string]bool{}, current: &view{leader: shifted(addresses[0], shift), outdated: make(chan struct{})}}
	for _, address := range addresses {
		l.meet(shifted(address, shift))
	}
	if source != nil {
		go l.discover(source, shift)
	}
	return l
}

// shifted takes an address of the lab's, which is always an IP address and a port.
func shifted(address string, ports uint16) string {
	return portAfter(netip.MustParseAddrPort(address), ports).String()
}

// discover turns to the outside source whenever no server is live.
func (l *lookout) discover(source client.Source, shift uint16) {
	for range time.Tick(listEvery * lookEvery) {
		if len(l.view().live) > 0 {
			continue
		}
		addresses, _ := source.Addresses(context.Background()) // It is asked again soon.
		for _, address := range addresses {
			l.meet(shifted(address, shift))
		}
	}
}

func (l *lookout) view() *view {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *lookout) meet(address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.known[address] {
		l.known[address] = true
		go l.follow(address)
	}
}

// follow polls one server for as long as the process lives.
func (l *lookout) follow(address string) {
	conn := dial(address, netip.Addr{})
	for looks := 0; ; looks++ {
		ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
		s, err := status(ctx, conn)
		l.update(address, s)
		if err == nil && looks%listEvery == 0 {
			list, _ := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{})
			for _, address := range addresses(list.GetMembers()) {
				l.meet(address)
			}
		}
		cancel()
		time.Sleep(lookEvery)
	}
}

// update takes a server's status, which is nil if it gave none.
func (l *lookout) update(address string, s *pb.StatusResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := view{leader: l.current.leader, outdated: make(chan struct{})}
	next.live = slices.DeleteFunc(slices.Clone(l.current.live), func(a string) bool { return a == address })
	if s != nil && !s.IsLearner {
		next.live = append(next.live, address)
		slices.Sort(next.live)
		if s.Leader == s.Header.MemberId && s.RaftTerm > l.term {
			next.leader, l.term = address, s.RaftTerm
		}
	}
	if next.leader != l.current.leader || !slices.Equal(next.live, l.current.live) {
		close(l.current.outdated)
		l.current = &next
	}
}
