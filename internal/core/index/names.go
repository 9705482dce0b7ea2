package index

import "hash/maphash"

// names finds shards by name. It is a hash table with linear probing, in parts so that growing never copies much.
// A Go map could not look up many names a step at a time (lease/prefetch.go), and would give the collector a pointer to follow for each.
type Names struct {
	seed  maphash.Seed // Where a name lies is never seen, so every server may draw its own.
	parts [256]part
	count int

	prefetched int // Never read.
}

// A part is at most half full, and its size is a power of two.
type part struct {
	slots []slot
	count int
}

// A slot is empty if its id is zero. The name is the shard's own.
type slot struct {
	hash uint32
	id   ShardID
}

// NewNames returns an empty table.
func NewNames() *Names {
	ns := &Names{seed: maphash.MakeSeed()}
	empty := make([]slot, len(ns.parts))
	for i := range ns.parts {
		ns.parts[i].slots = empty[i : i+1]
	}
	return ns
}

// Hash is what Find and Prefetch go by.
func (ns *Names) Hash(name string) uint32 { return uint32(maphash.String(ns.seed, name)) }

func (ns *Names) partOf(hash uint32) *part { return &ns.parts[hash>>24] }

// home is where the search for a hash begins, and next where it goes on.
func (p *part) home(hash uint32) int { return int(hash) & (len(p.slots) - 1) }
func (p *part) next(i int) int       { return (i + 1) & (len(p.slots) - 1) }

// Find returns the first shard with the hash that matches, or zero.
func (ns *Names) Find(hash uint32, matches func(ShardID) bool) ShardID {
	p := ns.partOf(hash)
	for i := p.home(hash); p.slots[i].id != 0; i = p.next(i) {
		if s := p.slots[i]; s.hash == hash && matches(s.id) {
			return s.id
		}
	}
	return 0
}

// Add takes a name that is not there.
func (ns *Names) Add(name string, id ShardID) {
	added := slot{ns.Hash(name), id}
	p := ns.partOf(added.hash)
	ns.count++
	p.count++
	if old := p.slots; 2*p.count > len(old) {
		p.slots = make([]slot, 2*len(old))
		for _, s := range old {
			p.place(s)
		}
	}
	p.place(added)
}

func (p *part) place(s slot) {
	if s.id == 0 {
		return
	}
	i := p.home(s.hash)
	for p.slots[i].id != 0 {
		i = p.next(i)
	}
	p.slots[i] = s
}

// Remove takes a shard that is there.
func (ns *Names) Remove(name string, id ShardID) {
	hash := ns.Hash(name)
	p := ns.partOf(hash)
	ns.count--
	p.count--
	i := p.home(hash)
	for p.slots[i].id != id {
		i = p.next(i)
	}
	p.slots[i] = slot{}
	// A search ends at an empty slot, so those that came after this one are placed again.
	for i = p.next(i); p.slots[i].id != 0; i = p.next(i) {
		s := p.slots[i]
		p.slots[i] = slot{}
		p.place(s)
	}
}

// Likely returns the first shard with the hash of each name.
func (ns *Names) Likely(all []string) []ShardID {
	ids := make([]ShardID, len(all))
	sum := 0
	for _, name := range all {
		if name != "" {
			sum += int(name[0])
		}
	}
	for i, name := range all {
		ids[i] = ShardID(ns.Hash(name))
	}
	for _, hash := range ids {
		p := ns.partOf(uint32(hash))
		sum += int(p.slots[p.home(uint32(hash))].id)
	}
	ns.prefetched = sum
	for i, hash := range ids {
		ids[i] = ns.Find(uint32(hash), func(ShardID) bool { return true })
	}
	return ids
}

// Prefetch reads the slots of some hashes.
func (ns *Names) Prefetch(hashes []uint32) {
	sum := 0
	for _, hash := range hashes {
		p := ns.partOf(hash)
		sum += int(p.slots[p.home(hash)].id)
	}
	ns.prefetched = sum
}

// Len is the number of names.
func (ns *Names) Len() int { return ns.count }
