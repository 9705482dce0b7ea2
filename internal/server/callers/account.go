package callers

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/network/certs"
	"tenure/internal/process/mailbox"
)

// A key names a caller. An address has no role.
type key struct {
	role certs.Role
	name string
}

func (k key) named() bool { return k.role != "" }

// keyOfAddress takes a whole /64 for one address, since one machine can speak from any in it.
func keyOfAddress(from net.Addr) key {
	parsed, _ := netip.ParseAddrPort(from.String())
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return key{name: network.String()}
}

// An account is one caller's, or that of one connection that has no name.
type account struct {
	key    key
	number uint64

	// Under the ledger's lock.
	conns      int
	forgetting *time.Timer

	time   bucket
	turn   rota         // See Conn.InTurn.
	unsent atomic.Int64 // See Conn.Sending.

	refusalLines rate.Sometimes
	unlogged     atomic.Uint64 // Refusals since the last line.

	shares [pb.Classes]share
}

// A share is what a caller has open of one class.
type share struct {
	open    atomic.Int64 // By backpressure.ShareWeight.
	awaited atomic.Bool  // A call may be listening to the bell, which is otherwise not worth a cache miss.
	freed   mailbox.Bell
	next    turns // Held by the one unary call that listens for that.
}

var accountsOpened atomic.Uint64

func newAccount(k key) *account {
	a := &account{key: k, number: accountsOpened.Add(1), refusalLines: rate.Sometimes{Interval: refusalLineEvery}}
	a.time.fill(backpressure.Burst)
	for class := range a.shares {
		a.shares[class].freed = mailbox.NewBell()
		a.shares[class].next = make(turns, 1)
	}
	return a
}

func (s *share) add(weight int) {
	s.open.Add(int64(weight))
	if weight < 0 && s.awaited.Load() {
		s.freed.Ring()
	}
}

// A bucket is a token bucket of time. It may be overdrawn, so that work of any size can be paid for.
//
// It is topped up only when it is found empty, so a caller within its pace costs no lock and no look at the clock.
type bucket struct {
	size    time.Duration
	balance atomic.Int64

	filling  sync.Mutex
	filledAt time.Time
}

func (b *bucket) fill(size time.Duration) {
	b.size = size
	b.balance.Store(int64(size))
	b.filledAt = time.Now()
}

func (b *bucket) spend(cost time.Duration) { b.balance.Add(-int64(cost)) }

// overdrawnFor returns how long the bucket will be in debt.
func (b *bucket) overdrawnFor(l *Ledger) time.Duration {
	if b.balance.Load() >= 0 {
		return 0
	}
	b.filling.Lock()
	defer b.filling.Unlock()
	now, pace := time.Now(), backpressure.Pace(l.limits.Cores, int(l.callers.Load()))
	earned := int64(float64(now.Sub(b.filledAt)) * pace)
	b.filledAt = now
	balance := b.balance.Add(min(earned, int64(b.size)-b.balance.Load()))
	return max(0, time.Duration(float64(-balance)/pace))
}

// turns lets only as many goroutines at something as it has room for, in the order of their coming.
type turns chan struct{}

// take reports false if it gave up first.
func (t turns) take(giveUp <-chan struct{}) bool {
	select {
	case t <- struct{}{}:
		return true
	case <-giveUp:
		return false
	}
}

func (t turns) end() { <-t }
