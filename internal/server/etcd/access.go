package etcd

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/grpc/peer"

	"tenure/internal/certs"
	"tenure/internal/core/keyspace"
	"tenure/internal/server/callers"
)

func connOf(ctx context.Context) *callers.Conn {
	p, _ := peer.FromContext(ctx)
	return callers.At(p.LocalAddr)
}

// access is which keys a caller may read, write and watch.
type access struct {
	confined bool
	prefixes []string
}

// accessOf confines all but operators and servers. In plain text there is no certificate, and anybody may do anything.
func accessOf(ctx context.Context) access { return accessFor(connOf(ctx).Caller()) }

func accessFor(caller *certs.Caller) access {
	if caller == nil || caller.MayOperate() == nil {
		return access{}
	}
	return access{confined: true, prefixes: caller.Prefixes()}
}

// covers goes by what is asked for, and not by which keys exist, so a refusal tells nothing of those.
func (a access) covers(s keyspace.Span) bool {
	return !a.confined || slices.ContainsFunc(a.prefixes, func(prefix string) bool { return s.Within([]byte(prefix)) })
}

// mayLease is false for a caller that has no key to attach.
func (a access) mayLease() bool { return !a.confined || len(a.prefixes) > 0 }

// scope is shared by the certificates that have the same prefixes, and so are their leases.
func (a access) scope() []byte {
	if !a.confined {
		return nil
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(a.prefixes))))
	return sum[:16]
}
