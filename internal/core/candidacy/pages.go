package candidacy

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A node's Stands are stored in pages of this many, so that a change to one costs the same however many
// shards the node stands for.
const PageSize = 128

type page struct {
	node   lease.NodeID
	number int32
}

func (t *Table) editPage(n *lease.Node, slot int32) {
	p := page{n.ID, slot / PageSize}
	if last := len(t.dirtyPages) - 1; last < 0 || t.dirtyPages[last] != p {
		t.dirtyPages = append(t.dirtyPages, p)
	}
}

// A Page is a wire.CandidacyPage to store, or with no record, to delete. It is encoded at once, while its shards are in the processor's cache.
type Page struct {
	Node   string
	Number uint32
	Record []byte
}

// TakePages returns the pages that have changed since the last call.
func (t *Table) TakePages() (pages []Page) {
	slices.SortFunc(t.dirtyPages, func(a, b page) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.number, b.number)) })
	for _, p := range slices.Compact(t.dirtyPages) {
		n := t.Node(p.node)
		first := min(int(p.number)*PageSize, len(n.Slots()))
		pages = append(pages, Page{n.Name, uint32(p.number), t.encodePage(n, p.number, n.Slots()[first:min(first+PageSize, len(n.Slots()))])})
	}
	t.dirtyPages = t.dirtyPages[:0]
	return pages
}

func (t *Table) encodePage(n *lease.Node, number int32, shards []lease.ShardID) []byte {
	if len(shards) == 0 {
		return nil
	}
	for len(t.pageRoom) < len(shards) {
		t.pageRoom = append(t.pageRoom, new(pb.Candidacy))
	}
	t.Prefetch(shards)
	t.PrefetchNames(shards)
	for i, id := range shards {
		t.describeCandidacy(n, id, t.pageRoom[i])
	}
	return wire.Encode(&wire.CandidacyPage{Node: n.Name, Page: uint32(number), Candidacies: t.pageRoom[:len(shards)]})
}

// LoadPage takes a node's pages in order. It reports false if one is missing, or if the record names a
// node or a shard that the table lacks.
func (t *Table) LoadPage(record *wire.CandidacyPage) bool {
	n := t.NodeNamed(record.Node)
	if n == nil || len(n.Slots()) != int(record.Page)*PageSize {
		return false
	}
	names := make([]string, 0, PageSize)
	for _, c := range record.Candidacies {
		names = append(names, c.Shard)
	}
	for i, id := range t.ShardsNamed(names) {
		if id == 0 {
			return false
		}
		slot, _ := t.enter(n, id, record.Candidacies[i])
		if int(slot) == len(n.Stands) && (n.KeptFrom == nil || uint32(slot) < *n.KeptFrom) {
			t.admit(n, t.Shard(id))
		}
	}
	return true
}

// Rewritten is about how many candidacies a stand stores again only because they share a page with one that it names.
func (t *Table) Rewritten(n *lease.Node, r *pb.StandRequest) int {
	if len(n.Slots()) <= PageSize {
		return 0
	}
	pages, named := map[int32]bool{}, 0
	for _, id := range t.ShardsNamed(append(ShardsOf(r.Candidacies), r.Withdrawn...)) {
		if s := t.Shard(id); s.Entry(n.ID) >= 0 {
			pages[s.Entries()[s.Entry(n.ID)].Slot/PageSize] = true
			named++
		}
	}
	return max(0, (len(pages)-1)*PageSize-named)
}
