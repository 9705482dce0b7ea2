// Package routes has the two compact forms of the map from shards to their holders: the page in which a server sends
// it, and the table in which a router keeps it.
//
// A page stands alone, so one encoding serves every router, whatever it has been sent before and by whom. All numbers
// are unsigned varints, except those of the holders:
//
//	the number of shards, and that of holders
//	column  for each holder, its node's name     holders are in order of node and address, and numbered from 1
//	column  for each holder, its address
//	column  for each holder, its least token in the page, less the least of all; that one comes first
//	column  for each shard, its name             in order
//	column  for each shard, the low byte of its holder's number; 0 is for a vacant one
//	column  for each shard, the high byte
//	column  for each shard that is held, its token less its holder's least
//
// A column is twice its length, plus one if it is compressed with Zstandard, and then its bytes. A name is the length of
// what it shares with the name before, the length of the rest, and the rest. journal/serving/routers.md has the reasons.
package routes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A Route says who holds a shard. It is zero for a vacant one.
type Route struct {
	Node    string
	Address string
	Token   uint64
}

type holder struct{ node, address string }

const (
	// PageShards is the most in a page. Each page names its holders again, so smaller ones would cost more bytes for each shard.
	PageShards = 32 << 10
	// maxText bounds a page's names, and so keeps one that does not compress well within a message.
	maxText = 2 << 20
	// maxColumn is more than any column that we write.
	maxColumn = 2 * maxText
	// The compressor takes some 10 µs to start on a column, which for a shorter one would cost more than to send all of it.
	leastCompressed = 4 << 10
)

// Neither constructor fails with these options.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumn), zstd.WithDecoderConcurrency(0))
)

// A Writer makes one page after another, and allocates little else once it has been used. The zero Writer is ready to use.
type Writer struct {
	shards  names
	rows    []row
	text    int
	holders []tenant // In the order of appearance.
	keys    []byte
	// slots is a hash table with linear probing, at most half full. Each has a holder's index plus one, or zero. A Go map would need
	// a string for each holder of each page, and would take as long to empty after a small page as after a large one.
	slots [2 * PageShards]uint16

	nodes, addresses         names
	order, final             []uint16
	bases, low, high, tokens []byte
	compressed, page         []byte
}

type row struct {
	token  uint64
	holder uint16
}

// A tenant is a holder in a page.
type tenant struct {
	start, end uint32 // Of its key, which is its node, a zero byte, and its address.
	least      uint64
	slot       uint16
}

// Full reports whether nothing more may be added.
func (w *Writer) Full() bool { return len(w.rows) == PageShards || w.text+len(w.keys) >= maxText }

// Add takes the next shard, which is vacant if the token is zero. It keeps none of its arguments.
func (w *Writer) Add(shard, node, address []byte, token uint64) {
	w.shards.add(shard)
	w.text += len(shard)
	if token == 0 {
		w.rows = append(w.rows, row{})
		return
	}
	start := len(w.keys)
	w.keys = append(append(append(w.keys, node...), 0), address...)
	number := w.enter(start)
	w.holders[number-1].least = min(w.holders[number-1].least, token)
	w.rows = append(w.rows, row{token, number})
}

// enter takes the last of the keys, and takes it off again if it is not new.
func (w *Writer) enter(start int) (number uint16) {
	key := w.keys[start:]
	for slot := uint16(maphash.Bytes(seed, key)); ; slot++ {
		switch number = w.slots[slot]; {
		case number == 0:
			w.holders = append(w.holders, tenant{uint32(start), uint32(len(w.keys)), math.MaxUint64, slot})
			w.slots[slot] = uint16(len(w.holders))
			return w.slots[slot]
		case bytes.Equal(w.key(number), key):
			w.keys = w.keys[:start]
			return number
		}
	}
}

func (w *Writer) key(number uint16) []byte {
	return w.keys[w.holders[number-1].start:w.holders[number-1].end]
}

// Page returns what has been added, and empties the Writer. The page is good until the next call.
func (w *Writer) Page() []byte {
	w.writeHolders()
	w.low, w.high, w.tokens = w.low[:0], w.high[:0], w.tokens[:0]
	for _, r := range w.rows {
		w.low = append(w.low, byte(w.final[r.holder]))
		w.high = append(w.high, byte(w.final[r.holder]>>8))
		if r.holder != 0 {
			w.tokens = binary.AppendUvarint(w.tokens, r.token-w.holders[r.holder-1].least)
		}
	}
	w.page = binary.AppendUvarint(binary.AppendUvarint(w.page[:0], uint64(len(w.rows))), uint64(len(w.holders)))
	for _, column := range [][]byte{w.nodes.column, w.addresses.column, w.bases, w.shards.column, w.low, w.high, w.tokens} {
		w.appendColumn(column)
	}
	for _, h := range w.holders {
		w.slots[h.slot] = 0
	}
	w.shards.reset()
	w.rows, w.holders, w.keys, w.text = w.rows[:0], w.holders[:0], w.keys[:0], 0
	return w.page
}

// writeHolders makes their three columns, and finds the final number of each.
func (w *Writer) writeHolders() {
	var least uint64
	w.order = w.order[:0]
	for i, h := range w.holders {
		w.order = append(w.order, uint16(i+1))
		least = min(cmp.Or(least, h.least), h.least)
	}
	slices.SortFunc(w.order, func(a, b uint16) int { return bytes.Compare(w.key(a), w.key(b)) })
	w.nodes.reset()
	w.addresses.reset()
	w.bases = binary.AppendUvarint(w.bases[:0], least)
	w.final = append(w.final[:0], make([]uint16, len(w.order)+1)...)
	for i, number := range w.order {
		node, address, _ := bytes.Cut(w.key(number), []byte{0})
		w.nodes.add(node)
		w.addresses.add(address)
		w.bases = binary.AppendUvarint(w.bases, w.holders[number-1].least-least)
		w.final[number] = uint16(i + 1)
	}
}

func (w *Writer) appendColumn(column []byte) {
	var compressed uint64
	if len(column) >= leastCompressed {
		w.compressed = compressor.EncodeAll(column, w.compressed[:0])
		column = w.compressed
		compressed = 1
	}
	w.page = append(binary.AppendUvarint(w.page, 2*uint64(len(column))+compressed), column...)
}

type names struct{ column, last []byte }

func (n *names) reset() { n.column, n.last = n.column[:0], n.last[:0] }

func (n *names) add(name []byte) {
	shared := 0
	for shared < min(len(name), len(n.last)) && name[shared] == n.last[shared] {
		shared++
	}
	n.column = binary.AppendUvarint(n.column, uint64(shared))
	n.column = binary.AppendUvarint(n.column, uint64(len(name)-shared))
	n.column = append(n.column, name[shared:]...)
	n.last = append(n.last[:shared], name[shared:]...)
}

// ErrMalformed is for a page that no Writer has made.
var ErrMalformed = errors.New("a page of routes is malformed")

// Read visits a page's shards in order. The strings of one page share their memory, so clone any that is to be kept for long.
func Read(page []byte, visit func(shard string, route Route)) error {
	r := &reader{bytes: page, failed: new(bool)}
	shardCount, holderCount := r.number(), r.number()
	if shardCount > PageShards || holderCount > shardCount {
		return ErrMalformed
	}
	nodes, addresses, bases := r.names(holderCount), r.names(holderCount), r.column()
	shards, lows, highs, tokens := r.names(shardCount), r.column(), r.column(), r.column()
	low, high := lows.take(shardCount), highs.take(shardCount)
	if *r.failed {
		return ErrMalformed
	}
	holders, least := make([]Route, holderCount+1), bases.number()
	for i := range int(holderCount) {
		holders[i+1] = Route{nodes.name(i), addresses.name(i), least + bases.number()}
	}
	for i := range int(shardCount) {
		number := int(low[i]) | int(high[i])<<8
		if number >= len(holders) {
			return ErrMalformed
		}
		route := holders[number]
		if number != 0 {
			route.Token += tokens.number()
		}
		if *r.failed {
			return ErrMalformed
		}
		visit(shards.name(i), route)
	}
	return nil
}

// A reader yields zeros once it has failed, and so have all the readers of its page. It moves an index and not a slice, since
// each store of a pointer costs more while the garbage collector runs.
type reader struct {
	bytes  []byte
	at     int
	failed *bool
}

func (r *reader) number() uint64 {
	if r.at < len(r.bytes) && r.bytes[r.at] < 0x80 {
		r.at++
		return uint64(r.bytes[r.at-1])
	}
	n, size := binary.Uvarint(r.bytes[r.at:])
	if size <= 0 {
		*r.failed = true
		return 0
	}
	r.at += size
	return n
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.bytes)-r.at) {
		*r.failed = true
		return nil
	}
	r.at += int(n)
	return r.bytes[r.at-int(n) : r.at]
}

func (r *reader) column() reader {
	header := r.number()
	column := r.take(header / 2)
	if header%2 == 1 {
		var err error
		column, err = decompressor.DecodeAll(column, nil)
		*r.failed = *r.failed || err != nil
	}
	return reader{bytes: column, failed: r.failed}
}

// A list has the names of a column in one string.
type list struct {
	text string
	ends []uint32 // With a zero first.
}

func (l list) name(i int) string { return l.text[l.ends[i]:l.ends[i+1]] }

func (r *reader) names(count uint64) list {
	column := r.column()
	text, ends := make([]byte, 0, min(4*len(column.bytes), maxText)), make([]uint32, count+1)
	last := 0
	for i := range count {
		shared, start := column.number(), len(text)
		if shared > uint64(start-last) || start > maxColumn {
			*r.failed = true
			return list{}
		}
		text = append(append(text, text[last:last+int(shared)]...), column.take(column.number())...)
		ends[i+1] = uint32(len(text))
		last = start
	}
	return list{string(text), ends}
}
