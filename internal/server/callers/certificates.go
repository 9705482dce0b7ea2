package callers

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

const (
	// A caller that keeps being refused costs the log a line this often. It is no longer than linger, so hanging up gains none.
	refusalLineEvery = 10 * time.Second
	// All callers together cost it so many lines at once, and then one a second.
	refusalLineBurst = 20
	// maxSeen is twice the most nodes that a cluster keeps, or about 20 MB. Later names are not remembered.
	maxSeen = 1 << 18
)

// Certificate is what the handshake proved, or nil.
func (c *Conn) Certificate() *pb.Certificate { return c.certificate.Load() }

// LogRefusal records that a call was refused for its certificate. A line counts the caller's refusals since its last line.
func (c *Conn) LogRefusal(refusal *pb.Refusal) {
	a, l := c.account.Load(), c.ledger
	a.unlogged.Add(1)
	a.refusalLines.Do(func() {
		if l.limits.Log != nil && l.refusalLines.Allow() {
			l.limits.Log.Warn("a caller was refused", "role", a.key.role, "name", a.key.name, "from", c.RemoteAddr().String(),
				"reason", refusal.Reason.String(), "refusal", refusal.Message, "times", a.unlogged.Swap(0))
		}
	})
}

// Expel closes every connection whose certificate is unwelcome.
func (l *Ledger) Expel(unwelcome func(*pb.Certificate) bool) {
	for _, c := range l.open() {
		if certificate := c.Certificate(); certificate != nil && unwelcome(certificate) {
			c.Close()
		}
	}
}

// Seen reports whether that caller has ever had a connection here.
func (l *Ledger) Seen(role certs.Role, name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen[key{role, name}]
}

// Unscoped reports whether the connection's certificate fails to say which shards it is for.
func (c *Conn) Unscoped() bool { return c.unscoped.Load() }
