// Package callers keeps an account for each of a server's callers, so that none can cost the others their service.
//
// A caller is a certificate's role and name, on however many connections and ports. In plain text, where anybody may
// do anything and all may share an address, a session is believed when it names its node, and any other connection
// is a caller of its own. There are three rules:
//
//   - Handshakes, which anybody can ask for, take turns on a part of the cores.
//   - Time. Whatever a caller makes the server do is charged to it, and it earns time back at its backpressure.Pace.
//     While it is in debt its connections take turns, and are not read in between, so what it sends waits in its own machine.
//   - Room. Connections, and the bytes that they make the server hold, are bounded over all callers. At either bound the
//     caller that has most loses connections, as the longest flow loses packets in a fair queue.
//
// An account also counts its open calls, for backpressure.Policy.AtShare. journal/serving/callers.md has the reasons.
package callers

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tenure/internal/network/certs"
)

const (
	// connectionBytes is what any connection holds: its TLS, and a goroutine or a place in the poller.
	connectionBytes = 16 << 10
	// linger is how long an account outlasts its connections, so that hanging up clears no debt.
	linger = 10 * time.Second
	// A ledger that is over a bound sheds until this part of it is free, so a flood does not cost a search for each connection.
	shedPart = 16
)

// Limits are what a server has for all of its callers.
type Limits struct {
	Cores, Connections int
	// Bytes is the memory that callers may hold, besides two connections' for each that has a name.
	Bytes int
	// Log, if there is one, is told which caller is over its share.
	Log *slog.Logger
}

// A Ledger has every account. It is safe for concurrent use.
type Ledger struct {
	limits   Limits
	encoders turns // See Conn.Encode.

	held     atomic.Int64 // Bytes, by all connections.
	large    atomic.Int64 // Bytes of large answers that have been read, and not sent.
	callers  atomic.Int64 // Those that have a name and a connection.
	shedding atomic.Bool
	count    atomic.Int64 // The length of conns.

	pauses, evictions atomic.Uint64
	warnings          rate.Sometimes
	refusalLines      *rate.Limiter

	placing sync.Mutex
	places  map[key]place // See awaitRoom.

	mu       sync.Mutex
	accounts map[key]*account // Of those that have a name.
	conns    map[*Conn]struct{}
	seen     map[key]bool
	accepted uint64
}

func NewLedger(limits Limits) *Ledger {
	return &Ledger{
		limits: limits, encoders: make(turns, limits.Cores), warnings: rate.Sometimes{Interval: 10 * time.Second},
		places: map[key]place{}, accounts: map[key]*account{}, conns: map[*Conn]struct{}{}, seen: map[key]bool{}, refusalLines: rate.NewLimiter(1, refusalLineBurst),
	}
}

// Enter gives a new connection an account of its own. It always has room, since the caller that has most makes way.
func (l *Ledger) Enter(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, ledger: l}
	c.ctx, c.end = context.WithCancel(context.Background())
	c.account.Store(newAccount(keyOfAddress(conn.RemoteAddr())))
	l.mu.Lock()
	l.accepted++
	c.number = l.accepted
	l.conns[c] = struct{}{}
	l.count.Store(int64(len(l.conns)))
	crowded := len(l.conns) > l.limits.Connections
	l.mu.Unlock()
	c.Hold(connectionBytes)
	if crowded {
		l.shed(l.limits.Connections, func(*Conn) int { return 1 })
	}
	return c
}

// Crowded reports whether the last eighth of the connections is in use. Those are for callers that have no other server.
func (l *Ledger) Crowded() bool {
	return int(l.count.Load()) > l.limits.Connections-l.limits.Connections/8
}

// join puts a connection in a caller's account. It reports false if it has been closed.
func (l *Ledger) join(c *Conn, k key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.conns[c]; !open {
		return false
	}
	a := l.accounts[k]
	if a == nil {
		a = newAccount(k)
		l.accounts[k] = a
	}
	if len(l.seen) < maxSeen {
		l.seen[k] = true
	}
	a.conns++
	if a.conns == 1 {
		l.callers.Add(1)
	}
	c.account.Store(a)
	return true
}

// leave needs the lock.
func (l *Ledger) leave(a *account) {
	a.conns--
	if a.conns > 0 {
		return
	}
	l.callers.Add(-1)
	if a.forgetting == nil {
		a.forgetting = time.AfterFunc(linger, func() { l.forget(a) })
	}
	a.forgetting.Reset(linger)
}

func (l *Ledger) forget(a *account) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.conns == 0 && l.accounts[a.key] == a {
		delete(l.accounts, a.key)
	}
}

func (l *Ledger) remove(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, open := l.conns[c]
	delete(l.conns, c)
	l.count.Store(int64(len(l.conns)))
	if a := c.account.Load(); open && a.key.named() {
		l.leave(a)
	}
}

func (l *Ledger) open() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.conns))
}

func (l *Ledger) room() int { return l.limits.Bytes + 2*connectionBytes*int(l.callers.Load()) }

// hold never waits, since the server's loop calls it.
func (l *Ledger) hold(bytes int) {
	over := int(l.held.Add(int64(bytes))) > l.room()
	if over && l.shedding.CompareAndSwap(false, true) {
		go func() {
			l.shed(l.room(), (*Conn).holding)
			l.shedding.Store(false)
			l.hold(0) // More may have come meanwhile.
		}()
	}
}

// A claim is one connection's part of what is bounded.
type claim struct {
	conn  *Conn
	owner key
	size  int
	// level is what its owner has left when this one's turn comes: itself, and those that would go after it.
	level int
}

// stake is zero for a caller that has no lease to lose.
func (c claim) stake() int {
	if c.owner.role == certs.Reader {
		return 0
	}
	return 1
}

// stack sets the level of each claim, from the first up.
func stack(claims []claim, owner func(claim) key) {
	levels := map[key]int{}
	for i, c := range claims {
		levels[owner(c)] += c.size
		claims[i].level = levels[owner(c)]
	}
}

// shed closes connections until what they have together is below the bound. Each time it takes from the caller that has most.
// Addresses are cheap, so all that have no name count as one caller, within which it takes from the address that has most.
func (l *Ledger) shed(bound int, size func(*Conn) int) {
	var claims []claim
	total := 0
	for _, c := range l.open() {
		claims = append(claims, claim{conn: c, owner: c.account.Load().key, size: size(c)})
		total += claims[len(claims)-1].size
	}
	// A caller keeps its smallest longest, and of equals the newest: the others may be dead, or idle on purpose.
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(a.size-b.size, newerFirst(a, b)) })
	stack(claims, func(c claim) key { return c.owner })
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(a.level-b.level, newerFirst(a, b)) })
	stack(claims, func(c claim) key {
		if c.owner.named() {
			return c.owner
		}
		return key{}
	})
	// Of callers that have the same, one that only reads goes first. Then the newcomer goes, so a fleet that is too large does not all take turns at being out.
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Or(b.level-a.level, a.stake()-b.stake(), newerFirst(a, b)) })
	for _, c := range claims {
		if total <= bound-bound/shedPart {
			return
		}
		total -= c.size
		l.evictions.Add(1)
		l.warn(c.conn, "room")
		c.conn.Close()
	}
}

// warn picks at random, in effect, so the caller that is most often over is the one most often named.
func (l *Ledger) warn(c *Conn, of string) {
	if l.limits.Log != nil {
		l.warnings.Do(func() {
			k := c.account.Load().key
			l.limits.Log.Warn("a caller is over its share", "of", of, "role", k.role, "name", k.name, "from", c.RemoteAddr().String())
		})
	}
}

func newerFirst(a, b claim) int { return cmp.Compare(b.conn.number, a.conn.number) }

// Totals describe a ledger.
type Totals struct {
	Callers, Connections, HeldBytes int
	// How often a connection has had to wait for its caller's debt, and how many were closed to make room.
	Pauses, Evictions uint64
}

func (l *Ledger) Totals() Totals {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Totals{int(l.callers.Load()), len(l.conns), int(l.held.Load()), l.pauses.Load(), l.evictions.Load()}
}
