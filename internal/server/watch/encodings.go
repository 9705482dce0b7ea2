package watch

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/network/routes"
)

// A piece is some fields of a pb.WatchResponse, encoded. Pieces that are laid end to end are a message, so many watchers can be sent
// the same bytes, each under a revision of its own.
type piece struct {
	bytes []byte
	// through is the revision that a watcher has reached after this piece, or zero if it is then between two.
	through uint64
}

// An encoding is one page of what concerns a prefix, of a batch or of an opening list. So none takes long to make, or much to keep.
type encoding struct {
	pieces []piece
	next   string // The name after which the list goes on, if it does.
	rest   int    // How many of the batch's changes come after it.
	err    error
}

// A subject says what an encoding is of.
type subject struct {
	prefix string
	packed bool

	// Of a batch: its last revision, and that which a plain page comes after.
	batch, seen uint64
	skipped     int // The changes before a packed page.
	// Of a list: its revision, and the name that the page comes after.
	list  uint64
	after string
}

func encodeBatch(b part, of subject) encoding {
	if of.packed {
		return packBatch(part{b.batch, b.changes[of.skipped:]})
	}
	page, rest := b.pageAfter(of.seen)
	changes := page.since(of.seen)
	if len(changes) == 0 {
		return encoding{}
	}
	return encoding{pieces: []piece{{wire.Encode(&pb.WatchResponse{Changes: changes}), changes[len(changes)-1].Revision}}, rest: rest}
}

var writers = sync.Pool{New: func() any { return &routes.Writer{} }}

func packBatch(b part) encoding {
	page := writers.Get().(*routes.Writer)
	defer writers.Put(page)
	for i, c := range b.changes {
		shard := b.shard(c)
		if overtaken := i+1 < len(b.changes) && bytes.Equal(b.shard(b.changes[i+1]), shard); overtaken {
			continue
		}
		if page.Full() {
			return encoding{pieces: []piece{pack(page, 0)}, rest: len(b.changes) - i}
		}
		node, address := b.holder(b.terms[c.terms])
		page.Add(shard, node, address, c.token())
	}
	return encoding{pieces: []piece{pack(page, b.last)}}
}

func pack(page *routes.Writer, through uint64) piece {
	return piece{wire.Encode(&pb.WatchResponse{Pages: [][]byte{page.Page()}}), through}
}

func encodeList(from state.Reader, of subject) encoding {
	if of.packed {
		return packList(from, of)
	}
	page, err := state.ListLeases(from, &pb.ListLeasesRequest{Prefix: of.prefix, After: of.after})
	held := slices.DeleteFunc(page.Leases, func(l *pb.Lease) bool { return l.Token == 0 })
	return encoding{pieces: []piece{{bytes: wire.Encode(&pb.WatchResponse{Holders: held})}}, next: page.Next, err: err}
}

func packList(from state.Reader, of subject) (e encoding) {
	page, scanned := writers.Get().(*routes.Writer), 0
	defer writers.Put(page)
	e.err = state.ScanHolders(from, of.prefix, of.after, func(shard, node, address []byte, token uint64) bool {
		if token != 0 {
			page.Add(shard, node, address, token)
		}
		scanned++
		if scanned == routes.PageShards || page.Full() {
			e.next = string(shard)
		}
		return e.next == ""
	})
	e.pieces = []piece{pack(page, 0)}
	return e
}

const (
	// generationBytes holds a packed list of four million shards. There are two generations.
	generationBytes = 32 << 20
	// entryBytes is what an encoding takes besides its pieces, if its subject has the longest names.
	entryBytes = 1 << 10
)

// encodings has those that have been asked for lately, so that each is made once however many watchers want it.
type encodings struct {
	mu         sync.Mutex
	young, old map[subject]*shared
	bytes      int // In young.
}

type shared struct {
	once sync.Once
	made atomic.Bool
	encoding
}

// get calls encode, by way of inTurn, unless somebody else has. Each who wants it waits for a turn of its own, and the
// first to have one makes it: the first to ask may be at the back of a long line.
func (all *encodings) get(of subject, inTurn func(func()) error, encode func() encoding) encoding {
	s, entered := all.find(of)
	bytes := 0
	if entered {
		bytes = entryBytes
	}
	var err error
	if !s.made.Load() {
		err = inTurn(func() {
			s.once.Do(func() {
				s.encoding = encode()
				s.made.Store(true)
				bytes += sizeOf(s.pieces)
			})
		})
	} else if entered {
		bytes += sizeOf(s.pieces)
	}
	if bytes > 0 {
		all.weigh(of, bytes, err == nil && s.err != nil)
	}
	if err != nil {
		return encoding{err: err}
	}
	return s.encoding
}

func (all *encodings) find(of subject) (s *shared, entered bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s = all.young[of]; s != nil {
		return s, false
	}
	if s = all.old[of]; s == nil {
		s = &shared{}
	}
	if all.young == nil {
		all.young = map[subject]*shared{}
	}
	all.young[of] = s
	return s, true
}

func (all *encodings) weigh(of subject, bytes int, failed bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if failed {
		delete(all.young, of)
		delete(all.old, of)
	}
	all.bytes += bytes
	if all.bytes > generationBytes {
		all.turn()
	}
}

// age drops what nobody has asked for since the last time.
func (all *encodings) age() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.turn()
}

func (all *encodings) turn() {
	all.old = all.young
	all.young = nil
	all.bytes = 0
}
