// Package gate bounds the files that the callers of a node's port can take, without ever making a new caller wait.
//
// Each connection is in a group, at first with the others from its address that have said nothing. When there are too many connections, the
// oldest of the largest group is closed. So a flood pushes out only its own. Callers that have shown a certificate have room of their own.
package gate

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

// mostStrangers is several times the proxies that may check one machine at once. Their handshakes take about 30 MB.
const mostStrangers = 1024

// A Listener's Accept returns a *Conn.
type Listener struct {
	net.Listener

	mu               sync.Mutex
	strangers, known room
}

// New takes the listener over.
func New(listener net.Listener) *Listener { return &Listener{Listener: listener} }

// A Conn may be closed at any time, to make room.
type Conn struct {
	net.Conn
	gate  *Listener
	room  *room // It is nil once the connection is closed.
	group group
	order uint64
}

type group struct {
	who   string
	spoke bool
}

// A room has groups of connections, each with the oldest first.
type room struct {
	groups   map[group][]*Conn
	count    int
	arrivals uint64
}

// share is an eighth of the files that this process may open. A node has two ports, and so three rooms.
func share() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return mostStrangers
	}
	return int(max(1, min(files.Cur, 1<<31-1)/8))
}

// Accept may close an older connection.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	address, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // Those that have none make one group.
	c := &Conn{Conn: socket, gate: l}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.strangers.enter(c, group{who: address}, min(share(), mostStrangers))
	return c, nil
}

// Spoke says that the caller has made a request. The name is that of its certificate, if it has shown one.
func (c *Conn) Spoke(name string) {
	l := c.gate
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.room == nil || c.group.spoke {
		return
	}
	c.leave()
	if name == "" {
		l.strangers.enter(c, group{c.group.who, true}, min(share(), mostStrangers))
	} else {
		l.known.enter(c, group{name, true}, share())
	}
}

// Close may be called more than once.
func (c *Conn) Close() error {
	c.gate.mu.Lock()
	c.leave()
	c.gate.mu.Unlock()
	return c.Conn.Close()
}

func (r *room) enter(c *Conn, g group, most int) {
	for r.count >= most {
		oldest := r.largest()[0]
		oldest.leave()
		oldest.Conn.Close()
	}
	if r.groups == nil {
		r.groups = map[group][]*Conn{}
	}
	r.count++
	r.arrivals++
	c.room, c.group, c.order = r, g, r.arrivals
	r.groups[g] = append(r.groups[g], c)
}

// largest prefers, of equal groups, the one with the oldest connection.
func (r *room) largest() (largest []*Conn) {
	for _, conns := range r.groups {
		if len(conns) > len(largest) || len(conns) == len(largest) && conns[0].order < largest[0].order {
			largest = conns
		}
	}
	return largest
}

func (c *Conn) leave() {
	r := c.room
	if r == nil {
		return
	}
	c.room = nil
	r.count--
	r.groups[c.group] = slices.DeleteFunc(r.groups[c.group], func(other *Conn) bool { return other == c })
	if len(r.groups[c.group]) == 0 {
		delete(r.groups, c.group)
	}
}
