// Package keyspace is the second thing in the log: ordered keys, transactions, leases that own keys, and a window of
// recent events, all with the meaning that etcd gives them. It knows nothing of shards.
//
// All of it is in memory, in trees that are copied on write, and none of its work is done on the replica's loop:
//
//	Replica ──Batch──▶ the storer carries out the writes, and copies them to the store    write.go  txn.go  draft.go
//	   ▲                          │
//	   └────────Snapshot──────────┘
//	   ├──▶ any goroutine reads from that                                                 query.go
//	   └──▶ a leader keeps the leases alive, and ends them                                leases.go
//
// The store is read only at a start (disk.go). Only the latest value of a key is kept. journal/serving/keyspace.md has the reasons.
package keyspace

import (
	"bytes"
	"cmp"
	"iter"
	"sort"

	"github.com/RaduBerinde/btreemap"
	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/wire"
)

// A Snapshot is the keyspace at one revision. It never changes, and any goroutine may read it.
type Snapshot struct {
	revision int64
	first    uint64 // Where a restored cluster began to count, or zero.
	bytes    int64  // What the keys weigh.

	keys     *btree.BTreeG[item] // This library counts what is under each node, and the other does not.
	leases   *btreemap.BTreeMap[int64, lease]
	attached *btreemap.BTreeMap[attachment, struct{}]
	window   *btreemap.BTreeMap[int64, []byte] // An encoded etcdserverpb.WatchResponse for each of the latest revisions.
	imports  imports
	opened   opened
}

// An item has its key at hand, so that a search follows no pointer but that.
type item struct {
	key []byte
	kv  *mvccpb.KeyValue
}

func (a item) less(b item) bool { return bytes.Compare(a.key, b.key) < 0 }

type lease struct {
	*wire.KeyspaceLease
	weight int64 // Of its keys.
}

type attachment struct {
	lease int64
	key   []byte
}

func (a attachment) compare(b attachment) int {
	if a.lease != b.lease {
		return cmp.Compare(a.lease, b.lease)
	}
	return bytes.Compare(a.key, b.key)
}

// A space is the keyspace as the storer has it, which alone may touch it.
type space struct {
	Snapshot
	windowBytes int64
	sessions    map[uint64]*session
	teams       teams
}

// newSpace is at revision 1, as etcd is before its first write.
func newSpace() *space {
	const degree = 8 // The first write after a snapshot copies a node at each level, so they are small.
	return &space{sessions: map[uint64]*session{}, teams: teams{leases: map[string]int{}, weights: map[string]int64{}}, Snapshot: Snapshot{
		imports:  imports{},
		revision: 1,
		keys:     btree.NewBTreeGOptions(item.less, btree.Options{Degree: degree, NoLocks: true}),
		leases:   btreemap.New[int64, lease](degree, cmp.Compare),
		attached: btreemap.New[attachment, struct{}](degree, attachment.compare),
		window:   btreemap.New[int64, []byte](degree, cmp.Compare),
	}}
}

func (s *space) snapshot() *Snapshot {
	return &Snapshot{s.revision, s.first, s.bytes, s.keys.Copy(), s.leases.Clone(), s.attached.Clone(), s.window.Clone(), s.imports, s.opened}
}

// raise takes the keyspace past every revision that another history issued.
func (s *space) raise(first uint64) {
	s.first = first
	s.revision = max(s.revision, int64(first))
}

func (s *Snapshot) Revision() int64 { return s.revision }

// Bytes is what the keys weigh, of MaxBytes.
func (s *Snapshot) Bytes() int64 { return s.bytes }

// Term is the one that callers are told of. A restored cluster counts Raft's from 1 again, and its first revision is
// a number that no earlier cluster has reached by any count. Soon after an accepted loss, Raft's own is beyond that.
func (s *Snapshot) Term(rafts uint64) uint64 { return max(rafts, s.first+min(rafts, wire.EpochLead)) }

// lease finds only those that a caller of that scope may use.
func (s *Snapshot) lease(id int64, scope []byte) (l lease, found bool) {
	_, l, found = s.leases.Get(id)
	return l, found && reaches(scope, l.Scope)
}

// reaches keeps a caller that is confined to some keys from deleting others by way of their lease, or keeping them alive.
func reaches(callers, leases []byte) bool { return len(callers) == 0 || bytes.Equal(callers, leases) }

func (s *Snapshot) allLeases() iter.Seq2[int64, lease] {
	return s.leases.Ascend(btreemap.Min[int64](), btreemap.Max[int64]())
}

// ascend visits the keys of a span that is not Single, in order, for as long as it is asked to.
func (s *Snapshot) ascend(span Span, visit func(*mvccpb.KeyValue) bool) {
	s.keys.Ascend(item{key: span.Key}, func(i item) bool {
		return (span.Endless() || bytes.Compare(i.key, span.End) < 0) && visit(i.kv)
	})
}

// keyAt takes how many come before it.
func (s *Snapshot) keyAt(place int) []byte {
	found, _ := s.keys.GetAt(place)
	return found.key
}

// places returns how many keys come before a span that is not Single, and how many before its end.
func (s *Snapshot) places(span Span) (first, end int) {
	below := func(bound []byte) int {
		return sort.Search(s.keys.Len(), func(i int) bool { return bytes.Compare(s.keyAt(i), bound) >= 0 })
	}
	if first = below(span.Key); span.Endless() {
		return first, s.keys.Len()
	}
	return first, max(first, below(span.End))
}

// keysOf returns a lease's keys, in order.
func (s *Snapshot) keysOf(id int64) (keys [][]byte) {
	for a := range s.attached.Ascend(btreemap.GE(attachment{lease: id}), btreemap.Max[attachment]()) {
		if a.lease != id {
			break
		}
		keys = append(keys, a.key)
	}
	return keys
}

// A Replica is what the loop has of the keyspace. It follows the store, and not the log, since only the storer knows whether
// a command takes effect.
type Replica struct {
	*Snapshot
	space   *space
	leases  roll
	written bool     // Since the last batch.
	batches []*Batch // On their way to the store.
	first   uint64   // Of the last of those.

	openedAt mono.Instant // When a prefix was last opened.
}

// Applied takes each write that will be in the next update.
func (r *Replica) Applied(write *pb.Call) { r.written = r.written || write.GetKeyspace() != nil }

// TakeBatch returns nil for an update that has nothing for the keyspace.
func (r *Replica) TakeBatch(head *wire.Head) *Batch {
	if !r.written && head.FirstRevision == r.first {
		return nil
	}
	r.written = false
	r.first = head.FirstRevision
	b := &Batch{space: r.space, applied: head.Applied}
	r.batches = append(r.batches, b)
	return b
}

// Raising reports whether the batch that raises a restored keyspace is on its way to the store.
func (r *Replica) Raising() bool { return r.first != r.Snapshot.first }

// Stored takes how far the store has got, and the time on a lease.Clock.
func (r *Replica) Stored(now mono.Instant, index uint64) {
	for len(r.batches) > 0 && r.batches[0].applied.Index <= index {
		b := queue.Shift(&r.batches)
		r.Snapshot = b.After()
		if b.opens {
			r.openedAt = now
		}
		for _, l := range b.leaseChanges {
			r.leases.change(now, l)
		}
	}
}
