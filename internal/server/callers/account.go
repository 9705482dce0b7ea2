package callers

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/backpressure"
)

// A key names a caller. An address has no role.
type key struct {
	role certs.Role
	name string
}

// keyOfAddress takes a whole /64 for one caller, since one machine can speak from any address in it.
func keyOfAddress(from net.Addr) key {
	parsed, _ := netip.ParseAddrPort(from.String())
	address := parsed.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return key{name: network.String()}
}

// An account is one caller's. Its time is a token bucket that may be overdrawn, so a message of any size can be paid for.
type account struct {
	key key

	// Under the ledger's lock.
	conns      int
	forgetting *time.Timer

	// The bucket is filled only when it is found empty, so a caller within its pace costs no lock and no look at the clock.
	balance  atomic.Int64
	filling  sync.Mutex
	filledAt time.Time
	turn     chan struct{} // Held by the one connection that is next, while the caller is in debt.

	open [pb.Classes]atomic.Int64 // By backpressure.ShareWeight.
}

func newAccount(k key) *account {
	a := &account{key: k, filledAt: time.Now(), turn: make(chan struct{}, 1)}
	a.balance.Store(int64(backpressure.Burst))
	return a
}

func (a *account) spend(cost time.Duration) { a.balance.Add(-int64(cost)) }

// overdrawnFor returns how long the account will be in debt.
func (a *account) overdrawnFor(l *Ledger) time.Duration {
	if a.balance.Load() >= 0 {
		return 0
	}
	a.filling.Lock()
	defer a.filling.Unlock()
	now, pace := time.Now(), backpressure.Pace(l.limits.Cores, int(l.callers.Load()))
	earned := int64(float64(now.Sub(a.filledAt)) * pace)
	a.filledAt = now
	balance := a.balance.Add(min(earned, int64(backpressure.Burst)-a.balance.Load()))
	return max(0, time.Duration(float64(-balance)/pace))
}
