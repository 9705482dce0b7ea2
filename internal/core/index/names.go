package index

import (
	"hash/maphash"
	"slices"
)

// Names is Hashes for keys that are names.
type Names struct {
	*Hashes
	seed maphash.Seed // Where a name lies is never seen, so every server may draw its own.
}

// NewNames returns an empty table.
func NewNames() Names { return Names{NewHashes(), maphash.MakeSeed()} }

// Hash is what the other methods go by.
func (ns Names) Hash(name string) uint32 { return uint32(maphash.String(ns.seed, name)) }

// Likely returns the first id with the hash of each name. It uses the room given, if that is enough.
func (ns Names) Likely(all []string, room []ShardID) []ShardID {
	sum := 0
	for _, name := range all {
		if name != "" {
			sum += int(name[0])
		}
	}
	ns.prefetched = sum
	ids := slices.Grow(room[:0], len(all))[:len(all)]
	for i, name := range all {
		ids[i] = ShardID(ns.Hash(name))
	}
	ns.Guess(ids)
	return ids
}
