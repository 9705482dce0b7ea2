package etcd

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/keyspace"
	"tenure/internal/process/mailbox"
)

const (
	// The feed keeps this much of the latest events. A watcher that is further behind reads from the window for itself.
	feedBytes = 16 << 20
	// When this server has stored no event for so long, it asks whether it has missed any. One that stores nothing asks more often.
	askAfter, askSoon = 250 * time.Millisecond, 25 * time.Millisecond
	// A watcher that has more revisions due than this goes through them all, which for so busy a one is little waste.
	maxListed = 64
	// What it costs to decode a revision.
	decodeCost = 2 * time.Microsecond
)

// A revision is the events that one write made. Nothing in it is ever changed.
type revision struct {
	number int64
	events []*mvccpb.Event
	bytes  int // In memory.
}

// A page has every revision that concerns its reader, from the one that was asked for, and perhaps others.
type page struct {
	revisions []revision
	next      int64 // The first that it says nothing of.
	latest    int64 // The leader's.
	// If the window no longer has that one, the first that it has.
	oldest int64
}

// window returns the events from a revision on, or none if nothing has happened in a little while. Events never change, so
// those that this server has stored need no leader's word.
func (g *Gateway) window(ctx context.Context, from int64) (*pb.KeyspaceResponse, error) {
	s, wait := g.stay(), askAfter
	if stored, _ := g.upstream.host.Stored(); stored == nil {
		wait = askSoon
	}
	quiet, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for quiet.Err() == nil {
		stored, later := g.upstream.host.Stored()
		if stored != nil && from <= stored.Revision() {
			return s.note(stored.Events(from)), nil
		} else if stored == nil && from <= s.revision.Load() {
			break
		}
		select {
		case <-later:
		case <-quiet.Done():
		}
	}
	answer, err := g.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_EVENTS, FromRevision: from})
	if answer.GetSkipped() > 0 { // It is COMPACTED only to a server that knows of no gaps.
		return &pb.KeyspaceResponse{Revision: answer.Revision, Skipped: answer.Skipped, Events: answer.Events}, nil
	}
	return answer, err
}

// gapAround returns the last revision of a gap, if a watcher can have got its start only from the source of that import, and
// otherwise 0. We issue a gap's last revision and the one before its first, and a watcher starts from one of those or the next.
func (g *Gateway) gapAround(ctx context.Context, start, current int64) (last int64, err error) {
	if start <= firstEvents || start >= current {
		return 0, nil
	}
	before, err := g.window(ctx, start-1)
	if before == nil {
		return 0, err
	}
	connectionOf(ctx).account.Spend(time.Duration(len(before.Events)) * backpressure.FieldCost)
	if last = start - 2 + before.Skipped; start < last {
		return last, nil
	}
	return 0, nil
}

// events decodes a page of the window. It may leave out the events of a revision in which no key has the stem.
func (g *Gateway) events(ctx context.Context, from int64, stem []byte) (page, error) {
	answer, err := g.window(ctx, from)
	if answer.GetFailure() == pb.KeyspaceResponse_COMPACTED {
		return page{latest: answer.Revision, oldest: answer.OldestRevision}, nil
	} else if err != nil {
		return page{}, err
	}
	from += answer.Skipped
	p := page{next: from + int64(len(answer.Events)), latest: answer.Revision}
	account := connectionOf(ctx).account
	account.Spend(time.Duration(len(answer.Events)) * backpressure.FieldCost)
	for i, encoded := range answer.Events {
		if !bytes.Contains(encoded, stem) {
			continue
		}
		account.Spend(decodeCost + time.Duration(len(encoded))*backpressure.CodingCost)
		var record etcd.WatchResponse
		if err := proto.Unmarshal(encoded, &record); err != nil {
			return page{}, err
		}
		const eventBytes = 320 // Three messages.
		p.revisions = append(p.revisions, revision{from + int64(i), record.Events, len(encoded) + eventBytes*len(record.Events)})
	}
	return p, nil
}

// A feed follows the leader's events while anybody watches, and wakes the watchers that each concerns.
//
// A watcher has no queue of events. It is a place in the sequence of revisions, so a slow one costs no memory, and no event can
// be dropped on the way to it. A short list of the revisions that concern it only spares it the search.
type feed struct {
	wanted mailbox.Bell

	mu        sync.Mutex
	failed    chan struct{} // Is closed, and replaced, when the feed is found to be out of date.
	following bool
	latest    int64
	kept      []revision // Up to latest.
	keptBytes int
	// Thousands of watchers each want one cluster's keys. So they are found by the stems of their spans, and a key is looked
	// up once for each length that a stem has.
	byStem  map[string]map[*cursor]struct{}
	lengths map[int]int
}

// A cursor is a watcher's place. The fields after the first three are under the feed's lock.
type cursor struct {
	id   int64
	span keyspace.Span
	wake *mailbox.Box[int64] // Is given the id when the cursor falls due.

	// The watcher needs nothing before next. Unless it is due, it needs nothing up to the feed's latest either.
	next int64
	due  bool
	// Of the revisions from listedFrom on, it needs only these.
	listed     []int64
	listedFrom int64
}

func newFeed() *feed {
	return &feed{wanted: mailbox.NewBell(), failed: make(chan struct{}), byStem: map[string]map[*cursor]struct{}{}, lengths: map[int]int{}}
}

func (f *feed) run(ctx context.Context, read func(ctx context.Context, from int64, stem []byte) (page, error)) {
	for ctx.Err() == nil {
		from, wanted := f.wants()
		if !wanted {
			select {
			case <-f.wanted:
			case <-ctx.Done():
			}
			continue
		}
		p, err := read(ctx, from, nil)
		if err != nil {
			_ = pause(ctx, retrySoon)
			continue
		}
		f.add(p)
	}
}

func (f *feed) wants() (from int64, wanted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.byStem) == 0 {
		f.following = false
		f.restart(f.latest)
	}
	return f.latest + 1, f.following
}

func (f *feed) watched() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.following
}

// lacks reports whether watchers are waiting for a revision.
func (f *feed) lacks(revision int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.following && f.latest < revision
}

// failure returns a channel that is closed by the next giveUp.
func (f *feed) failure() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failed
}

func (f *feed) giveUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.failed)
	f.failed = make(chan struct{})
}

func (f *feed) restart(latest int64) { f.latest, f.kept, f.keptBytes = latest, nil, 0 }

func (f *feed) add(p page) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p.oldest != 0 || p.latest < f.latest {
		f.skipTo(p.latest)
	}
	for _, r := range p.revisions {
		f.latest = r.number
		f.kept = append(f.kept, r)
		f.keptBytes += r.bytes
		for _, e := range r.events {
			f.wakeFor(e.Kv.Key)
		}
	}
	f.latest = max(f.latest, p.next-1) // The page may be a gap.
	for f.keptBytes > feedBytes {
		f.keptBytes -= f.kept[0].bytes
		f.kept[0] = revision{}
		f.kept = f.kept[1:]
	}
}

// skipTo is for a feed that has been cut off for longer than the window. Each watcher finds out for itself what it has missed.
func (f *feed) skipTo(latest int64) {
	for _, cursors := range f.byStem {
		for c := range cursors {
			c.fallDue(f.latest + 1)
			c.listFrom(latest + 1)
		}
	}
	f.restart(latest)
}

func (f *feed) wakeFor(key []byte) {
	for length := range f.lengths {
		if length > len(key) {
			continue
		}
		for c := range f.byStem[string(key[:length])] {
			if c.next <= f.latest && c.span.Has(key) {
				c.fallDue(f.latest)
				c.list(f.latest)
			}
		}
	}
}

func (c *cursor) fallDue(at int64) {
	if !c.due {
		c.next = max(c.next, at)
		c.due = true
		c.wake.Put(c.id)
	}
}

func (c *cursor) list(revision int64) {
	if n := len(c.listed); n > 0 && c.listed[n-1] == revision {
		return
	}
	if len(c.listed) == maxListed {
		c.listFrom(revision)
	}
	c.listed = append(c.listed, revision)
}

func (c *cursor) listFrom(revision int64) { c.listed, c.listedFrom = c.listed[:0], revision }

// join takes a new cursor, and a revision that the leader has reached.
func (f *feed) join(c *cursor, from, reached int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.following {
		f.following = true
		f.restart(reached)
		f.wanted.Ring()
	}
	stem := string(c.span.Stem())
	if f.byStem[stem] == nil {
		f.byStem[stem] = map[*cursor]struct{}{}
		f.lengths[len(stem)]++
	}
	f.byStem[stem][c] = struct{}{}
	c.listFrom(f.latest + 1)
	f.place(c, from)
}

func (f *feed) leave(c *cursor) {
	f.mu.Lock()
	defer f.mu.Unlock()
	stem := string(c.span.Stem())
	delete(f.byStem[stem], c)
	if len(f.byStem[stem]) > 0 {
		return
	}
	delete(f.byStem, stem)
	f.lengths[len(stem)]--
	if f.lengths[len(stem)] == 0 {
		delete(f.lengths, len(stem))
	}
}

// advance says that a watcher has been sent all that it needs before next.
func (f *feed) advance(c *cursor, next int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.place(c, next)
}

func (f *feed) place(c *cursor, next int64) {
	c.next, c.due = next, false
	c.listed = slices.DeleteFunc(c.listed, func(revision int64) bool { return revision < next })
	if next < c.listedFrom {
		c.fallDue(next)
	} else if len(c.listed) > 0 {
		c.fallDue(c.listed[0])
	}
}

// pending returns the first revision that a watcher may need, and a page from there if the feed has one.
func (f *feed) pending(c *cursor) (from int64, due bool, kept page) {
	const mostAtOnce = 256
	f.mu.Lock()
	defer f.mu.Unlock()
	if !c.due {
		return max(c.next, f.latest+1), false, page{}
	}
	rest := since(f.kept, c.next)
	if len(rest) == 0 || c.next < f.kept[0].number {
		return c.next, true, page{}
	}
	if c.next < c.listedFrom {
		rest = rest[:min(len(rest), mostAtOnce)]
		return c.next, true, page{revisions: slices.Clone(rest), next: rest[len(rest)-1].number + 1}
	}
	kept.next = f.latest + 1
	for _, revision := range c.listed {
		kept.revisions = append(kept.revisions, since(rest, revision)[0])
	}
	return c.next, true, kept
}

// since returns those from a number on.
func since(revisions []revision, number int64) []revision {
	i, _ := slices.BinarySearchFunc(revisions, number, func(r revision, number int64) int { return cmp.Compare(r.number, number) })
	return revisions[i:]
}
