// Package keyspace is the second thing in the log: ordered keys, transactions, leases that own keys, and a window of
// recent events, all with the meaning that etcd gives them. It knows nothing of shards.
//
// All of it is in the store. Writes are carried out there, beside the replica (write.go, txn.go), and so are reads (query.go).
// A replica has only the id and ttl of each lease, which is what a leader needs to keep them alive and end them (leases.go).
//
//	eh               wire.KeyspaceHead
//	ek KEY           mvccpb.KeyValue, without its key
//	el LEASE         wire.KeyspaceLease
//	et LEASE KEY     nothing: the key is attached to the lease
//	vs SESSION       wire.KeyspaceSession
//	vr SESSION ID    the pb.KeyspaceResponse to that request
//	w REVISION       the events of that revision, as an etcdserverpb.WatchResponse
//
// Numbers are eight bytes, big-endian. Only the latest value of a key is kept.
package keyspace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/codec"
	"tenure/internal/core/wire"
)

// Prefix begins the records that outlive a cluster, in a backup.
const Prefix = "e"

const (
	keyPrefix      = Prefix + "k"
	leasePrefix    = Prefix + "l"
	attachedPrefix = Prefix + "t"
	sessionPrefix  = "vs"
	receiptPrefix  = "vr"
	windowPrefix   = "w"
)

var headKey = []byte(Prefix + "h")

// IsTransient reports whether a record is of the window or of a session. Those have bounds of their own, and no caller
// can delete them, so they do not count against the quota.
func IsTransient(key []byte) bool {
	return len(key) > 0 && (key[0] == sessionPrefix[0] || key[0] == windowPrefix[0])
}

// IsKey reports whether a record is a caller's key.
func IsKey(record []byte) bool { return bytes.HasPrefix(record, []byte(keyPrefix)) }

// ErrCorrupt marks a record that we cannot have written.
var ErrCorrupt = errors.New("the keyspace is corrupt")

// A Reader and a Writer are those of package state.
type (
	Reader interface {
		Get(key []byte) (value []byte, found bool, err error)
		Scan(from, to []byte, visit func(key, value []byte) bool) error
	}
	Writer interface {
		Reader
		Set(key, value []byte)
		Delete(key []byte)
		DeleteRange(from, to []byte) error
	}
)

// Term is the one that callers are told of. A restored cluster counts Raft's from 1 again, and its first revision is
// a number that no earlier cluster has reached by any count.
func Term(applied *wire.EntryID, firstRevision uint64) uint64 {
	return firstRevision + applied.GetTerm()
}

// records reads a store, and keeps the first fault. After one its results mean nothing, and must be dropped.
type records struct {
	from  Reader
	fault error
}

func (r *records) bytes(key []byte) (value []byte, found bool) {
	value, found, err := r.from.Get(key)
	r.fault = cmp.Or(r.fault, err)
	return value, found
}

func (r *records) get(key []byte, into proto.Message) (found bool) {
	value, found := r.bytes(key)
	r.decode(key, value, into)
	return found
}

func (r *records) decode(key, value []byte, into proto.Message) {
	if err := codec.Decode(value, into); err != nil {
		r.corrupt(key)
	}
}

func (r *records) corrupt(key []byte) {
	r.fault = cmp.Or(r.fault, fmt.Errorf("%w: record %q", ErrCorrupt, key))
}

func (r *records) scan(from, to []byte, visit func(key, value []byte) bool) {
	err := r.from.Scan(from, to, visit)
	r.fault = cmp.Or(r.fault, err)
}

// head is at revision 1 in a keyspace that was never written, as etcd is.
func (r *records) head() *wire.KeyspaceHead {
	head := &wire.KeyspaceHead{}
	if !r.get(headKey, head) {
		head.Revision = 1
		head.OldestEvents = 2
	}
	return head
}

// lease returns nil if there is none that a caller of that scope may use.
func (r *records) lease(id int64, scope []byte) *wire.KeyspaceLease {
	lease := &wire.KeyspaceLease{}
	if !r.get(numbered(leasePrefix, id), lease) || !reaches(string(scope), string(lease.Scope)) {
		return nil
	}
	return lease
}

// reaches keeps a caller that is confined to some keys from deleting others by way of their lease, or keeping them alive.
func reaches(callers, leases string) bool { return callers == "" || callers == leases }

func (r *records) eachLease(visit func(*wire.KeyspaceLease) bool) {
	r.scan([]byte(leasePrefix), PrefixEnd([]byte(leasePrefix)), func(key, value []byte) bool {
		lease := &wire.KeyspaceLease{}
		r.decode(key, value, lease)
		return visit(lease)
	})
}

// attached returns a lease's keys, in order.
func (r *records) attached(lease *wire.KeyspaceLease) (keys [][]byte) {
	if lease.Weight == 0 {
		return nil
	}
	prefix := numbered(attachedPrefix, lease.Id)
	r.scan(prefix, PrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, append([]byte{}, key[len(prefix):]...))
		return true
	})
	return keys
}

func numbered[N int64 | uint64](prefix string, numbers ...N) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(n))
	}
	return key
}

func recordOf(key []byte) []byte { return append([]byte(keyPrefix), key...) }
