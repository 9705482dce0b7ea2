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
// what it shares with the name before, the length of the rest, and the rest. journal/routers.md has the reasons.
package routes

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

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
	// A column that is shorter than this would gain less than the compressor's header.
	leastCompressed = 64
)

// Neither constructor fails with these options.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxColumn), zstd.WithDecoderConcurrency(0))
)

// A Writer makes one page after another, and is quicker for being used again. The zero Writer is ready to use.
type Writer struct {
	shards  names
	rows    []row
	holders []tenant
	numbers map[string]uint16 // One more than the index in holders, by node and address.
	key     []byte
	text    int
}

type row struct {
	token  uint64
	holder uint16
}

// A tenant is a holder in a page.
type tenant struct {
	key    string // Its node, a zero byte, and its address.
	least  uint64
	number uint16 // In the order of appearance.
}

// Full reports whether nothing more may be added.
func (w *Writer) Full() bool { return len(w.rows) == PageShards || w.text >= maxText }

// Add takes the next shard, which is vacant if the token is zero. It keeps none of its arguments.
func Add[T string | []byte](w *Writer, shard, node, address T, token uint64) {
	addName(&w.shards, shard)
	w.text += len(shard)
	if token == 0 {
		w.rows = append(w.rows, row{})
		return
	}
	w.key = append(append(append(w.key[:0], node...), 0), address...)
	number := w.numbers[string(w.key)]
	if number == 0 {
		number = w.enter(string(w.key))
	}
	w.holders[number-1].least = min(w.holders[number-1].least, token)
	w.rows = append(w.rows, row{token, number})
}

func (w *Writer) enter(key string) (number uint16) {
	if w.numbers == nil {
		w.numbers = map[string]uint16{}
	}
	number = uint16(len(w.holders) + 1)
	w.holders = append(w.holders, tenant{key, math.MaxUint64, number})
	w.numbers[key] = number
	w.text += len(key)
	return number
}

// Page returns what has been added, and empties the Writer.
func (w *Writer) Page() []byte {
	sorted := slices.Clone(w.holders)
	slices.SortFunc(sorted, func(a, b tenant) int { return strings.Compare(a.key, b.key) })
	var least uint64
	if len(sorted) > 0 {
		least = slices.MinFunc(sorted, func(a, b tenant) int { return cmp.Compare(a.least, b.least) }).least
	}
	var nodes, addresses names
	bases, final := binary.AppendUvarint(nil, least), make([]uint16, len(sorted)+1)
	for i, h := range sorted {
		node, address, _ := strings.Cut(h.key, "\x00")
		addName(&nodes, node)
		addName(&addresses, address)
		bases = binary.AppendUvarint(bases, h.least-least)
		final[h.number] = uint16(i + 1)
	}
	low, high, tokens := make([]byte, len(w.rows)), make([]byte, len(w.rows)), make([]byte, 0, 2*len(w.rows))
	for i, r := range w.rows {
		low[i] = byte(final[r.holder])
		high[i] = byte(final[r.holder] >> 8)
		if r.holder != 0 {
			tokens = binary.AppendUvarint(tokens, r.token-w.holders[r.holder-1].least)
		}
	}
	page := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(w.rows))), uint64(len(sorted)))
	for _, column := range [][]byte{nodes.column, addresses.column, bases, w.shards.column, low, high, tokens} {
		page = appendColumn(page, column)
	}
	clear(w.numbers)
	clear(w.holders)
	*w = Writer{shards: names{column: w.shards.column[:0]}, rows: w.rows[:0], holders: w.holders[:0], numbers: w.numbers}
	return page
}

func appendColumn(page, column []byte) []byte {
	var compressed uint64
	if len(column) >= leastCompressed {
		column = compressor.EncodeAll(column, nil)
		compressed = 1
	}
	return append(binary.AppendUvarint(page, 2*uint64(len(column))+compressed), column...)
}

type names struct{ column, last []byte }

func addName[T string | []byte](to *names, name T) {
	shared := 0
	for shared < min(len(name), len(to.last)) && name[shared] == to.last[shared] {
		shared++
	}
	to.column = binary.AppendUvarint(to.column, uint64(shared))
	to.column = binary.AppendUvarint(to.column, uint64(len(name)-shared))
	to.column = append(to.column, name[shared:]...)
	to.last = append(to.last[:shared], name[shared:]...)
}

// ErrMalformed is for a page that no Writer has made.
var ErrMalformed = errors.New("a page of routes is malformed")

// Read visits a page's shards in order. The strings of one page share their memory, so clone any that is to be kept for long.
func Read(page []byte, visit func(shard string, route Route)) error {
	r := &reader{page, new(bool)}
	shardCount, holderCount := r.number(), r.number()
	if shardCount > PageShards || holderCount > shardCount {
		return ErrMalformed
	}
	nodes, addresses, bases := r.column().names(holderCount), r.column().names(holderCount), r.column()
	holders, least := make([]Route, holderCount+1), bases.number()
	for i := range nodes {
		holders[i+1] = Route{nodes[i], addresses[i], least + bases.number()}
	}
	shards, low, high, tokens := r.column().names(shardCount), r.column().take(shardCount), r.column().take(shardCount), r.column()
	if *r.failed {
		return ErrMalformed
	}
	for i, shard := range shards {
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
		visit(shard, route)
	}
	return nil
}

// A reader yields zeros once it has failed, and so have all the readers of its page.
type reader struct {
	rest   []byte
	failed *bool
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r.failed = true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		*r.failed = true
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) column() *reader {
	header := r.number()
	column := r.take(header / 2)
	if header%2 == 1 {
		var err error
		column, err = decompressor.DecodeAll(column, nil)
		*r.failed = *r.failed || err != nil
	}
	return &reader{column, r.failed}
}

func (r *reader) names(count uint64) []string {
	all := make([]string, count)
	var text strings.Builder
	text.Grow(min(4*len(r.rest), maxText))
	var last string
	for i := range all {
		shared, start := r.number(), text.Len()
		if shared > uint64(len(last)) || start > maxColumn {
			*r.failed = true
			break
		}
		text.WriteString(last[:shared])
		text.Write(r.take(r.number()))
		last = text.String()[start:]
		all[i] = last
	}
	return all
}
