package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/wire"
)

// The records in the store. Numbers are eight bytes, big-endian.
const (
	Prefix = "e" // Of those that outlive a cluster, in a backup.

	headKey       = Prefix + "h" // wire.KeyspaceHead
	KeyPrefix     = Prefix + "k" // KEY: mvccpb.KeyValue, without its key
	leasePrefix   = Prefix + "l" // LEASE: wire.KeyspaceLease
	sessionPrefix = "vs"         // SESSION: wire.KeyspaceSession
	receiptPrefix = "vr"         // SESSION SEQUENCE: the pb.KeyspaceResponse to that request
	importPrefix  = "vi"         // PREFIX: the first revision that the source of its import had not reached
	openedPrefix  = "vo"         // PREFIX: nothing
	windowPrefix  = "w"          // REVISION: its events, as an etcdserverpb.WatchResponse
)

// Outlives reports whether a record belongs in a backup.
func Outlives(record []byte) bool {
	return IsKey(record) || bytes.HasPrefix(record, []byte(leasePrefix)) || string(record) == headKey
}

// IsKey reports whether a record is a caller's key.
func IsKey(record []byte) bool { return bytes.HasPrefix(record, []byte(KeyPrefix)) }

// ErrCorrupt marks a record that we cannot have written.
var ErrCorrupt = errors.New("the keyspace is corrupt")

// A Reader and a Writer are parts of those of package state.
type (
	Reader interface {
		Scan(from, to []byte, visit func(key, value []byte) bool) error
	}
	Writer interface {
		Set(key, value []byte)
		Delete(key []byte)
	}
)

// Load reads the whole keyspace from a store with that head.
func Load(store Reader, head *wire.Head) (*Replica, error) {
	s := newSpace()
	for _, part := range []struct {
		prefix string
		load   func(name, value []byte) (fits bool)
	}{
		{headKey, s.loadHead}, {leasePrefix, s.loadLease}, {KeyPrefix, s.loadKey},
		{sessionPrefix, s.loadSession}, {receiptPrefix, s.loadReceipt}, {windowPrefix, s.loadEvents}, {importPrefix, s.loadImport},
		{openedPrefix, s.loadOpened},
	} {
		var bad error
		err := store.Scan([]byte(part.prefix), PrefixEnd([]byte(part.prefix)), func(key, value []byte) bool {
			if !part.load(key[len(part.prefix):], value) {
				bad = fmt.Errorf("%w: record %q", ErrCorrupt, key)
			}
			return bad == nil
		})
		if err = errors.Join(err, bad); err != nil {
			return nil, err
		}
	}
	s.raise(head.FirstRevision)
	r := &Replica{Snapshot: s.snapshot(), space: s, first: s.first, leases: roll{place: map[int64]int{}}}
	for _, l := range s.allLeases() {
		r.leases.change(0, l.KeyspaceLease)
	}
	return r, nil
}

func (s *space) loadHead(_, value []byte) bool {
	head := &wire.KeyspaceHead{}
	err := codec.Decode(value, head)
	s.revision = head.Revision
	return err == nil
}

func (s *space) loadLease(_, value []byte) bool {
	l := &wire.KeyspaceLease{}
	err := codec.Decode(value, l)
	s.leases.ReplaceOrInsert(l.Id, lease{KeyspaceLease: l})
	s.teams.addLeases(l.Scope, 1)
	return err == nil && l.Ttl > 0
}

func (s *space) loadKey(key, value []byte) bool {
	kv := &mvccpb.KeyValue{}
	if codec.Decode(value, kv) != nil || kv.Lease != 0 && !s.leases.Has(kv.Lease) {
		return false
	}
	kv.Key = bytes.Clone(key)
	s.replace(nil, kv)
	s.burden(kv.Lease, weigh(kv))
	return true
}

func (s *space) loadSession(_, value []byte) bool {
	record := &wire.KeyspaceSession{}
	err := codec.Decode(value, record)
	s.sessions[record.Id] = newSession(record)
	return err == nil
}

func (s *space) loadReceipt(name, value []byte) bool {
	receipt := &pb.KeyspaceResponse{}
	if len(name) != 16 || s.sessions[binary.BigEndian.Uint64(name)] == nil || codec.Decode(value, receipt) != nil {
		return false
	}
	s.sessions[binary.BigEndian.Uint64(name)].receipts[binary.BigEndian.Uint64(name[8:])] = receipt
	return true
}

func (s *space) loadEvents(name, value []byte) bool {
	if len(name) != 8 {
		return false
	}
	s.window.ReplaceOrInsert(int64(binary.BigEndian.Uint64(name)), bytes.Clone(value))
	s.windowBytes += int64(len(value))
	return true
}

func numbered[N int64 | uint64](prefix string, numbers ...N) []byte {
	key := append(make([]byte, 0, len(prefix)+8*len(numbers)), prefix...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, uint64(n))
	}
	return key
}

func recordOf(key []byte) []byte { return append([]byte(KeyPrefix), key...) }
