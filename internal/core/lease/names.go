package lease

import "hash/maphash"

// names finds shards by name. It is a hash table with linear probing, in parts so that growing never copies much.
// A Go map could not look up many names a step at a time (prefetch.go), and would give the collector a pointer to follow for each.
type names struct {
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

func newNames() *names {
	ns := &names{seed: maphash.MakeSeed()}
	empty := make([]slot, len(ns.parts))
	for i := range ns.parts {
		ns.parts[i].slots = empty[i : i+1]
	}
	return ns
}

func (ns *names) hash(name string) uint32  { return uint32(maphash.String(ns.seed, name)) }
func (ns *names) partOf(hash uint32) *part { return &ns.parts[hash>>24] }

// home is where the search for a hash begins, and next where it goes on.
func (p *part) home(hash uint32) int { return int(hash) & (len(p.slots) - 1) }
func (p *part) next(i int) int       { return (i + 1) & (len(p.slots) - 1) }

// find returns the first shard with the hash that matches, or zero.
func (ns *names) find(hash uint32, matches func(ShardID) bool) ShardID {
	p := ns.partOf(hash)
	for i := p.home(hash); p.slots[i].id != 0; i = p.next(i) {
		if s := p.slots[i]; s.hash == hash && matches(s.id) {
			return s.id
		}
	}
	return 0
}

func (ns *names) add(name string, id ShardID) {
	added := slot{ns.hash(name), id}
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

// remove takes a shard that is there.
func (ns *names) remove(name string, id ShardID) {
	hash := ns.hash(name)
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

// ShardNamed returns zero if the table has no such shard.
func (x *shardIndex) ShardNamed(name string) ShardID {
	return x.names.find(x.names.hash(name), func(id ShardID) bool { return x.Shard(id).Name == name })
}

// ShardsNamed is ShardNamed for each name, and leaves the shards in the processor's cache.
func (x *shardIndex) ShardsNamed(all []string) []ShardID {
	ids := x.LikelyShards(all)
	x.prefetch(ids)
	x.prefetchNames(ids)
	for i, name := range all {
		if ids[i] != 0 && x.Shard(ids[i]).Name != name {
			ids[i] = x.ShardNamed(name)
		}
	}
	return ids
}

// LikelyShards looks only at the hashes of names, so about one answer in two thousand is another shard.
func (x *shardIndex) LikelyShards(all []string) []ShardID { return x.names.likely(all) }

func (ns *names) likely(all []string) []ShardID {
	ids := make([]ShardID, len(all))
	sum := 0
	for _, name := range all {
		if name != "" {
			sum += int(name[0])
		}
	}
	for i, name := range all {
		ids[i] = ShardID(ns.hash(name))
	}
	for _, hash := range ids {
		p := ns.partOf(uint32(hash))
		sum += int(p.slots[p.home(uint32(hash))].id)
	}
	ns.prefetched = sum
	for i, hash := range ids {
		ids[i] = ns.find(uint32(hash), func(ShardID) bool { return true })
	}
	return ids
}
