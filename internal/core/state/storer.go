package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/lease"
	"tenure/internal/core/records"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// A Storer writes updates, in order.
type Storer struct {
	receipts map[string]*receipts // By node; read from disk on first use.
	dirty    []*receipts
	large    largeValues
	key      []byte
	value    []byte
	record   records.RecordRoom

	prefetched int // Never read.
}

func NewStorer() *Storer { return &Storer{receipts: map[string]*receipts{}, large: largeValues{}} }

// Store writes an update, and returns the answers to its awaited writes, in order.
func (s *Storer) Store(w Writer, u *Update) (answers []*pb.Answer, err error) {
	forgotten := u.Forgotten
	for i, write := range u.Writes {
		if i%writesFetched == 0 {
			s.prefetchWrites(u.Writes[i:min(i+writesFetched, len(u.Writes))])
		}
		if write.Awaited {
			answers = slices.Grow(answers, len(u.Writes)-i)
		}
		// Servers cut the log into updates at different places, so this must keep the log's order.
		forgotten = s.forgetBefore(w, write.Revision, forgotten)
		if req := write.Call.GetKeyspace(); req != nil {
			u.Keyspace.BeginAt(w, write.FirstRevision)
			terms := keyspace.Terms{Rules: write.Rules, NoRoom: write.NoRoom, Team: write.Call.Within()}
			if answer := u.Keyspace.Write(w, req, write.Revision, terms); write.Awaited && answer != nil {
				answers = append(answers, answer)
			}
			continue
		}
		if write.Call.GetRetire() != nil {
			if answer := s.erase(w, write); write.Awaited {
				answers = append(answers, answer)
			}
			continue
		}
		revision, refusal, err := s.finish(w, write)
		switch {
		case err != nil:
			return nil, err
		case write.Awaited && refusal != nil:
			answers = append(answers, refusal.Answer())
		case write.Awaited:
			answers = append(answers, codec.Written(revision))
		}
	}
	s.forgetBefore(w, math.MaxUint64, forgotten)
	u.Keyspace.BeginAt(w, u.Head.FirstRevision)
	u.Keyspace.Finish()
	for _, r := range s.dirty {
		s.value = r.encode(s.value[:0])
		w.Set(r.key, s.value)
		r.dirty = false
	}
	s.dirty = s.dirty[:0]
	s.storeChanges(w, u.Changes)
	storeMarks(w, u.Marks)
	for _, p := range u.Proposals {
		w.Set(proposalKey(p), wire.Encode(p))
	}
	if u.Bans != nil {
		w.Set(bansKey, wire.Encode(u.Bans))
	}
	if u.Membership != nil {
		w.Set(membershipKey, wire.Encode(u.Membership))
	}
	w.Set(HeadKey, wire.Encode(u.Head))
	return answers, nil
}

// forgetBefore deletes the nodes that were forgotten below a revision, and returns the rest.
func (s *Storer) forgetBefore(w Writer, revision uint64, forgotten []registry.Forgetting) []registry.Forgetting {
	for ; len(forgotten) > 0 && forgotten[0].Revision < revision; forgotten = forgotten[1:] {
		node := forgotten[0].Node
		if r := s.receipts[node]; r != nil && r.dirty {
			s.dirty = slices.DeleteFunc(s.dirty, func(other *receipts) bool { return other == r })
		}
		delete(s.receipts, node)
		w.Delete([]byte(receiptsPrefix + node))
		w.Delete([]byte(nodePrefix + node))
	}
	return forgotten
}

func (s *Storer) storeChanges(w Writer, c registry.Changes) {
	for _, f := range c.Remains {
		if key := fmt.Appendf(nil, "%s%016x", forgottenPrefix, f.Revision); len(f.Requests) == 0 {
			w.Delete(key)
		} else {
			w.Set(key, wire.Encode(f))
		}
	}
	storeRetirements(w, c.Retirements)
	if c.Pauses != nil {
		w.Set(pausesKey, wire.Encode(c.Pauses))
	}
	if c.Policies != nil {
		w.Set(policiesKey, wire.Encode(c.Policies))
	}
	for i := range c.Records {
		if i%lease.Batch == 0 {
			s.prefetchNames(min(lease.Batch, len(c.Records)-i), func(j int) string { return c.Records[i+j].Shard })
		}
		change := &c.Records[i]
		s.key = append(append(s.key[:0], recordPrefix...), change.Shard...)
		if record := change.Stored(&s.record); record == nil {
			w.Delete(s.key)
		} else {
			s.value = wire.Append(s.value[:0], record)
			w.Set(s.key, s.value)
		}
	}
	for _, record := range c.Sponsored {
		if key := []byte(sponsoredPrefix + record.Node); record.Lists == nil {
			w.Delete(key)
		} else {
			w.Set(key, wire.Encode(record))
		}
	}
	for _, bar := range c.Bars {
		if key := []byte(barPrefix + bar.Node); bar.Record == nil {
			w.Delete(key)
		} else {
			w.Set(key, wire.Encode(bar.Record))
		}
	}
	for _, n := range c.Nodes {
		w.Set([]byte(nodePrefix+n.Name), wire.Encode(n))
	}
	var room wire.Shard
	for i, shard := range c.Shards {
		if i%lease.Batch == 0 {
			s.prefetchNames(min(lease.Batch, len(c.Shards)-i), func(j int) string { return c.Shards[i+j].Name })
		}
		s.key = append(append(s.key[:0], shardPrefix...), shard.Name...)
		s.value = wire.Append(s.value[:0], shard.Expand(&room))
		w.Set(s.key, s.value)
	}
	for _, name := range c.Removed {
		w.Delete([]byte(shardPrefix + name))
	}
	for _, page := range c.Pages {
		key := binary.BigEndian.AppendUint32([]byte(pagePrefix+page.Node+"\x00"), page.Number)
		if page.Record == nil {
			w.Delete(key)
		} else {
			w.Set(key, page.Record)
		}
	}
}

// prefetchNames lets the misses of the cache overlap, as lease/prefetch.go explains. The names are the table's own, and far apart.
func (s *Storer) prefetchNames(count int, nameOf func(int) string) {
	sum := 0
	for i := range count {
		if name := nameOf(i); name != "" {
			sum += int(name[0]) + int(name[len(name)-1])
		}
	}
	s.prefetched = sum
}

// writesFetched puts have about as many lines of the cache as a batch of shards.
const writesFetched = 32

// prefetchWrites does the same for puts, which another core has parsed.
func (s *Storer) prefetchWrites(writes []Write) {
	sum := 0
	for _, write := range writes {
		if put := write.Call.GetPut(); put != nil {
			sum += len(put.Shard) + len(put.Key) + int(put.SettledBelow)
		}
	}
	for _, write := range writes {
		if put := write.Call.GetPut(); put != nil && put.Shard != "" && len(put.Value) > 0 {
			sum += int(put.Shard[0] + put.Value[0] + put.Value[len(put.Value)/3] + put.Value[len(put.Value)*2/3] + put.Value[len(put.Value)-1])
		}
	}
	s.prefetched = sum
}

// A writeRequest is a PutRequest or a DeleteRequest.
type writeRequest interface {
	GetShard() string
	GetNode() string
	GetIncarnation() uint64
	GetKey() string
	GetRequestId() uint64
	GetSettledBelow() uint64
}

func requestOf(write *pb.Call) (req writeRequest, ifRevision *uint64) {
	if put := write.GetPut(); put != nil {
		return put, put.IfRevision
	}
	return write.GetDelete(), write.GetDelete().IfRevision
}

// finish carries out a write, unless a copy of it has been before.
func (s *Storer) finish(w Writer, write Write) (revision uint64, refusal *pb.Refusal, err error) {
	req, ifRevision := requestOf(write.Call)
	incarnation := lease.Incarnation(req.GetIncarnation())
	id := req.GetRequestId()
	r, err := s.receiptsOf(w, req.GetNode(), write.Refusal == nil)
	if err != nil {
		return 0, nil, err
	}
	if id != 0 && r.incarnation == incarnation {
		if i, found := r.find(id); found {
			return r.kept[i].outcome()
		}
		if id < r.floor {
			return 0, pb.Refuse(pb.Reason_TOO_OLD, "request %d is too old to tell whether it has taken effect", id), nil
		}
	}
	if write.Refusal != nil {
		return 0, write.Refusal, nil
	}

	s.key = appendMetaKey(s.key[:0], req.GetShard(), req.GetKey())
	done := receipt{id: id, revision: lease.Revision(write.Revision)}
	if ifRevision != nil {
		current, err := s.large.revisionOf(w, s.key)
		if err != nil {
			return 0, nil, err
		}
		if current != *ifRevision {
			done.revision = conflicted
		}
	}
	switch put := write.Call.GetPut(); {
	case done.revision == conflicted:
	case write.NoRoom:
		done.revision = noRoom
	case put != nil:
		s.value = append(binary.BigEndian.AppendUint64(s.value[:0], write.Revision), put.Value...)
		w.Set(s.key, s.value)
		s.large.note(s.key, len(put.Value), write.Revision)
	default:
		w.Delete(s.key)
		s.large.forget(s.key)
	}
	if id != 0 {
		r.add(incarnation, min(req.GetSettledBelow(), id), done)
		if !r.dirty {
			r.dirty = true
			s.dirty = append(s.dirty, r)
		}
	}
	return done.outcome()
}

// largeValue is where a value comes to cost more to read than a small write does to carry out. An entry for each is a
// two-hundredth of their size, or a sixteenth with the longest keys.
const largeValue = 16 << 10

// largeValues has the revisions of those that this Storer has written or read. A revision is stored in front of its value. Without
// this, a conditional write of fifty bytes would make every server read a megabyte, as often as it was sent, while all else waited.
type largeValues map[string]uint64

// revisionOf returns zero for a key that is absent.
func (l largeValues) revisionOf(r Reader, key []byte) (uint64, error) {
	if revision, known := l[string(key)]; known {
		return revision, nil
	}
	value, revision, err := getMeta(r, key)
	l.note(key, len(value), revision)
	return revision, err
}

func (l largeValues) note(key []byte, size int, revision uint64) {
	if size >= largeValue {
		l[string(key)] = revision
	} else {
		l.forget(key)
	}
}

func (l largeValues) forget(key []byte) { delete(l, string(key)) }

// receiptsOf keeps only those of nodes known to exist, so that made-up names cannot fill the memory.
func (s *Storer) receiptsOf(w Reader, node string, exists bool) (*receipts, error) {
	if r := s.receipts[node]; r != nil {
		return r, nil
	}
	r := &receipts{key: []byte(receiptsPrefix + node)}
	value, found, err := w.Get(r.key)
	if err != nil {
		return nil, err
	}
	if found && !r.decode(value) {
		return nil, fmt.Errorf("%w: record %q", ErrCorrupt, r.key)
	}
	if exists {
		s.receipts[strings.Clone(node)] = r
	}
	return r, nil
}

// receipts are the outcomes of one incarnation's recent writes. On disk, as unsigned varints:
//
//	incarnation  floor  (id - floor, revision)*
type receipts struct {
	key         []byte
	incarnation lease.Incarnation
	floor       uint64    // Requests below it are refused.
	kept        []receipt // By id; at most pb.WriteWindow.
	dirty       bool
}

// A write that was refused has one of these for a revision.
const conflicted, noRoom lease.Revision = 0, math.MaxUint64

type receipt struct {
	id       uint64
	revision lease.Revision
}

func (r receipt) outcome() (uint64, *pb.Refusal, error) {
	switch r.revision {
	case conflicted:
		return 0, pb.Refuse(pb.Reason_CONFLICT, "the key is not at the revision given; read it again"), nil
	case noRoom:
		return 0, pb.Refuse(pb.Reason_QUOTA_EXCEEDED, "the servers' disks are nearly full; delete metadata, or enlarge them"), nil
	}
	return uint64(r.revision), nil, nil
}

func (r *receipts) find(id uint64) (int, bool) {
	if n := len(r.kept); n == 0 || r.kept[n-1].id < id { // As for nearly every write.
		return n, false
	}
	return slices.BinarySearchFunc(r.kept, id, func(k receipt, id uint64) int { return cmp.Compare(k.id, id) })
}

func (r *receipts) add(incarnation lease.Incarnation, settledBelow uint64, done receipt) {
	if r.incarnation != incarnation {
		r.incarnation = incarnation
		r.floor = 0
		r.kept = nil
	}
	i, repeated := r.find(done.id)
	if repeated || done.id < r.floor {
		panic(fmt.Sprintf("request %d of incarnation %d may have been carried out twice; the floor is %d", done.id, incarnation, r.floor))
	}
	r.kept = slices.Insert(r.kept, i, done)
	r.floor = max(r.floor, settledBelow)
	if len(r.kept) > pb.WriteWindow {
		r.floor = max(r.floor, r.kept[0].id+1)
	}
	if r.kept[0].id < r.floor {
		i, _ = r.find(r.floor)
		r.kept = slices.Delete(r.kept, 0, i)
	}
	if cap(r.kept) > 4*(len(r.kept)+4) { // One burst from each of the largest fleet's nodes would otherwise keep 400 MB.
		r.kept = slices.Clone(r.kept)
	}
}

func (r *receipts) encode(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(r.incarnation))
	b = binary.AppendUvarint(b, r.floor)
	for _, k := range r.kept {
		b = binary.AppendUvarint(b, k.id-r.floor)
		b = binary.AppendUvarint(b, uint64(k.revision))
	}
	return b
}

func (r *receipts) decode(b []byte) (ok bool) {
	var numbers []uint64
	for len(b) > 0 {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			return false
		}
		numbers = append(numbers, number)
		b = b[size:]
	}
	if len(numbers) < 2 || len(numbers)%2 != 0 {
		return false
	}
	r.incarnation = lease.Incarnation(numbers[0])
	r.floor = numbers[1]
	for pair := range slices.Chunk(numbers[2:], 2) {
		r.kept = append(r.kept, receipt{id: pair[0] + r.floor, revision: lease.Revision(pair[1])})
	}
	return true
}
