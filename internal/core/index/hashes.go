package index

// Hashes finds ids by the hashes of their keys, which only the caller has. It is a hash table with linear probing, in parts so that growing
// never copies much. A Go map could not look up many keys a step at a time (lease/prefetch.go), and would give the collector a pointer to follow for each name.
type Hashes struct {
	parts [256]part
	count int

	prefetched int // Never read.
}

// A part is at most half full, and its size is a power of two.
type part struct {
	slots []slot
	count int
}

// A slot is empty if its id is zero.
type slot struct {
	hash uint32
	id   ShardID
}

// NewHashes returns an empty table.
func NewHashes() *Hashes {
	hs := &Hashes{}
	empty := make([]slot, len(hs.parts))
	for i := range hs.parts {
		hs.parts[i].slots = empty[i : i+1]
	}
	return hs
}

func (hs *Hashes) partOf(hash uint32) *part { return &hs.parts[hash>>24] }

// home is where the search for a hash begins, and next where it goes on.
func (p *part) home(hash uint32) int { return int(hash) & (len(p.slots) - 1) }
func (p *part) next(i int) int       { return (i + 1) & (len(p.slots) - 1) }

// Find returns the first id with the hash that matches, or zero.
func (hs *Hashes) Find(hash uint32, matches func(ShardID) bool) ShardID {
	p := hs.partOf(hash)
	for i := p.home(hash); p.slots[i].id != 0; i = p.next(i) {
		if s := p.slots[i]; s.hash == hash && matches(s.id) {
			return s.id
		}
	}
	return 0
}

// Add takes a key that is not there.
func (hs *Hashes) Add(hash uint32, id ShardID) {
	p := hs.partOf(hash)
	hs.count++
	p.count++
	if old := p.slots; 2*p.count > len(old) {
		p.slots = make([]slot, 2*len(old))
		for _, s := range old {
			p.place(s)
		}
	}
	p.place(slot{hash, id})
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

// Remove takes an id that is there.
func (hs *Hashes) Remove(hash uint32, id ShardID) {
	p := hs.partOf(hash)
	hs.count--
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

// Guess replaces each of some hashes by the first id that has it, or by zero.
func (hs *Hashes) Guess(hashes []ShardID) {
	sum := 0
	for _, hash := range hashes {
		p := hs.partOf(uint32(hash))
		sum += int(p.slots[p.home(uint32(hash))].id)
	}
	hs.prefetched = sum
	for i, hash := range hashes {
		p := hs.partOf(uint32(hash))
		at := p.home(uint32(hash))
		for p.slots[at].id != 0 && p.slots[at].hash != uint32(hash) {
			at = p.next(at)
		}
		hashes[i] = p.slots[at].id
	}
}

// Len is the number of keys.
func (hs *Hashes) Len() int { return hs.count }
