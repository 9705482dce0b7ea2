package keyspace

import (
	"encoding/binary"
	"maps"
	"slices"

	pb "tenure/api/tenure/v1"
)

// A watch that is carried over from etcd resumes from a revision of etcd's, which we may have issued too. So each import
// leaves word of how far its source had got, and a watch of those keys that starts before then is told that it is compacted.

// With more than this, all are taken for one import of every key.
const maxImports = 256

// imports has, for each prefix, the first revision that its source had not reached. It is replaced, and never changed.
type imports map[string]int64

func (b *Batch) noteImport(prefix []byte, next int64) {
	all, name := imports{}, string(prefix[:min(len(prefix), pb.MaxNameBytes)])
	maps.Copy(all, b.imports)
	if len(all) >= maxImports && all[name] == 0 {
		for _, other := range slices.Sorted(maps.Keys(all)) {
			next = max(next, all[other])
			b.to.Delete([]byte(importPrefix + other))
		}
		all, name = imports{}, ""
	}
	all[name] = max(all[name], next)
	b.to.Set([]byte(importPrefix+name), numbered("", all[name]))
	b.imports = all
}

func (s *space) loadImport(prefix, value []byte) bool {
	if len(value) != 8 {
		return false
	}
	s.imports[string(prefix)] = int64(binary.BigEndian.Uint64(value))
	return true
}

// past returns the prefixes whose sources had reached a revision, and the first that none of those had.
func (all imports) past(revision int64) (prefixes [][]byte, next int64) {
	for _, prefix := range slices.Sorted(maps.Keys(all)) {
		if revision < all[prefix] {
			prefixes, next = append(prefixes, []byte(prefix)), max(next, all[prefix])
		}
	}
	return prefixes, next
}
