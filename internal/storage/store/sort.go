package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// Comparing two keys misses the CPU's cache twice, and in a storm each key would be compared twenty times. So the keys are sorted by radix, eight
// bytes at a time, and those bytes are kept in the items that are sorted.

type sortItem struct {
	word uint64
	at   place
}

// fewItems are sorted faster by comparing than by counting.
const fewItems = 48

// inOrder returns the last change to each key in the index, in the order of the keys.
func (cs *changes) inOrder() []sortItem {
	items := make([]sortItem, 0, cs.keys)
	for _, s := range cs.slots {
		if s != 0 {
			items = append(items, sortItem{at: s.place()})
		}
	}
	cs.sortFrom(0, items, make([]sortItem, len(items)))
	return items
}

// sortFrom sorts items whose keys agree in their first so many bytes, if zeros follow each key's end.
func (cs *changes) sortFrom(depth int, items, scratch []sortItem) {
	longest := 0
	for i := range items {
		if i%fetchedTogether == 0 {
			cs.fetchKeys(items[i:min(i+fetchedTogether, len(items))])
		}
		key := cs.at(items[i].at).key()
		longest = max(longest, len(key))
		items[i].word = wordAt(key, depth)
	}
	if longest <= depth {
		slices.SortFunc(items, func(a, b sortItem) int { return bytes.Compare(cs.at(a.at).key(), cs.at(b.at).key()) })
		return
	}
	sortWords(items, scratch)
	for len(items) > 0 {
		n := 1
		for n < len(items) && items[n].word == items[0].word {
			n++
		}
		if n > 1 {
			cs.sortFrom(depth+8, items[:n], scratch)
		}
		items = items[n:]
	}
}

// fetchKeys brings the start of each change into the cache, with misses that overlap, and fetchWhole all of a short one.
func (cs *changes) fetchKeys(items []sortItem) {
	var sum byte
	for _, item := range items {
		sum += cs.chunks[item.at>>chunkBits][item.at%chunkBytes]
	}
	cs.fetched = slot(sum)
}

func (cs *changes) fetchWhole(items []sortItem) {
	const cacheLine, short = 64, 512
	cs.fetchKeys(items)
	var sum byte
	for _, item := range items {
		c := cs.at(item.at)
		for i := min(len(c), short) - 1; i > 0; i -= cacheLine {
			sum += c[i]
		}
	}
	cs.fetched = slot(sum)
}

func wordAt(key []byte, depth int) uint64 {
	if len(key) >= depth+8 {
		return binary.BigEndian.Uint64(key[depth:])
	}
	var word [8]byte
	copy(word[:], key[min(depth, len(key)):])
	return binary.BigEndian.Uint64(word[:])
}

// sortWords deals the items out by the first eight bits in which any differ, and then sorts each heap.
func sortWords(items, scratch []sortItem) {
	if len(items) <= fewItems {
		slices.SortFunc(items, func(a, b sortItem) int { return cmp.Compare(a.word, b.word) })
		return
	}
	var differ uint64
	for _, item := range items {
		differ |= item.word ^ items[0].word
	}
	if differ == 0 {
		return
	}
	shift := max(bits.Len64(differ)-8, 0)
	var next [256]int
	for _, item := range items {
		next[byte(item.word>>shift)]++
	}
	start := 0
	for heap, size := range next {
		next[heap] = start
		start += size
	}
	for _, item := range items {
		heap := byte(item.word >> shift)
		scratch[next[heap]] = item
		next[heap]++
	}
	copy(items, scratch)
	start = 0
	for _, end := range next {
		if end-start > 1 {
			sortWords(items[start:end], scratch)
		}
		start = end
	}
}
