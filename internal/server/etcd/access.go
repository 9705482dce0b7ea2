package etcd

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tenure/internal/core/keyspace"
	"tenure/internal/network/certs"
)

// access is which keys a caller may read, write and watch.
type access struct {
	confined bool
	prefixes []string
	// scope is shared by the certificates that have the same prefixes, and so are their leases.
	scope []byte
}

// accessFor gives no key to the roles whose prefixes are of shards. In plain text there is no certificate, and anybody may do anything.
func accessFor(caller *certs.Caller) access {
	switch {
	case caller == nil, caller.MayOperate() == nil, caller.Role == certs.Etcd && caller.Prefixes().All():
		return access{}
	case caller.Role != certs.Etcd:
		return access{confined: true}
	}
	prefixes := []string(caller.Prefixes()) // They are in order.
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", prefixes))
	return access{true, prefixes, sum[:16]}
}

// covers goes by what is asked for, and not by which keys exist, so a refusal tells nothing of those.
func (a access) covers(s keyspace.Span) bool {
	return !a.confined || slices.ContainsFunc(a.prefixes, func(prefix string) bool { return s.Within([]byte(prefix)) })
}

// mayLease is false for a caller that has no key to attach.
func (a access) mayLease() bool { return !a.confined || len(a.prefixes) > 0 }
