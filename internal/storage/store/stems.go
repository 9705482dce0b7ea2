package store

import (
	"bytes"
	"hash/maphash"
)

// A key's stem is all of it up to and including its first zero byte, so one shard's metadata has one stem. A new holder lists that
// in the middle of a storm. If each such scan emptied the buffer, every change of the storm would reach Pebble.

func stemOf(key []byte) []byte { return key[:bytes.IndexByte(key, 0)+1] }

// stems is a Bloom filter. With a full buffer of ordinary writes it is wrong for one stem in twenty. Nil is empty.
type stems [1 << 14]uint64

func stemBits(stem []byte) (word int, bits uint64) {
	hash := maphash.Bytes(hashSeed, stem)
	return int(hash >> 18 % uint64(len(stems{}))), 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// with adds the key's stem, if it has one.
func (s *stems) with(key []byte) *stems {
	stem := stemOf(key)
	if len(stem) == 0 {
		return s
	}
	if s == nil {
		s = new(stems)
	}
	word, bits := stemBits(stem)
	s[word] |= bits
	return s
}

// mayMeet is false only if no key that the set was given is in [from, to).
func (s *stems) mayMeet(from, to []byte) bool {
	stem := stemOf(from)
	if len(stem) == 0 || !bytes.HasPrefix(to, stem) {
		return true
	}
	word, bits := stemBits(stem)
	return s != nil && s[word]&bits == bits
}
