package raftlog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/storage/disk"
)

// A view is the log at one moment, whatever is cut or replaced meanwhile.
//
// A view does not trust a record to belong to the log merely because it is there. Pebble takes damage to its manifest for the end of that file, and an
// emptied write-ahead file for an empty one. It then opens without those writes, but with later ones. The lost writes were of one of these kinds:
//
//   - The lost writes were the last. SyncedWrites has fallen, and whoever kept a record of it can tell.
//   - They added entries. There is a hole, which a read meets.
//   - They replaced entries, or reset the log. The old entries show through, at the same indexes. So the tail names
//     the last entry's term, and each entry names the last of the term before its own. Followed from the tail, those
//     links give every index its term, and an entry that has that term is the right one.
//   - They made the log shorter. An old tail shows through beyond the newest, with an old vote: see checkNewest.
//   - They changed only the HardState, which every later tail repeats.
type view struct{ it *pebble.Iterator }

func (l *Log) look(use func(view) error) error {
	it, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	err = use(view{it})
	// An iterator that has failed looks like one that has ended, so its error takes priority over whatever was concluded from that.
	if failed := it.Close(); failed != nil {
		return disk.Judge(failed)
	}
	return err
}

// first returns the index of the base.
func (v view) first() (uint64, error) {
	if !v.it.First() {
		return 0, disk.Corruptf("the log has no base")
	}
	index, _, err := decodeKey(v.it.Key())
	return index, err
}

// tail reads the last record, and the entry that it names.
func (v view) tail() (tail, error) {
	if !v.it.Last() {
		return tail{}, disk.Corruptf("the log has no tail")
	}
	index, write, err := decodeKey(v.it.Key())
	if err != nil {
		return tail{}, err
	} else if write == 0 {
		return tail{}, disk.Corruptf("the log has no tail")
	}
	t, err := decodeTail(index, write, v.it.Value())
	if err != nil {
		return tail{}, err
	}
	if t.last.unlinked {
		t.last, err = v.position(index)
	} else {
		t.last, err = v.follow(t.last.entryID)
	}
	return t, err
}

// checkNewest checks that no write came after the one whose tail is last. Nothing replaces a committed
// entry, so a later write's tail cannot stand before that tail's commit index.
func (v view) checkNewest(last tail) error {
	for ok := v.it.SeekGE(entryKey(last.hard.commit)); ok; ok = v.it.Next() {
		_, write, err := decodeKey(v.it.Key())
		if err != nil {
			return err
		}
		if write > last.write {
			return disk.Corruptf("the log has lost a write: it ends as write %d left it, and holds write %d", last.write, write)
		}
	}
	return v.it.Error()
}

// position reads the position of an entry which must be there. It does not check that the entry belongs to the log; trusted does.
func (v view) position(index uint64) (position, error) {
	if k := entryKey(index); !v.it.SeekGE(k) || !slices.Equal(v.it.Key(), k) {
		return position{}, disk.Corruptf("entry %d is missing from the log", index)
	}
	return decodePosition(index, v.it.Value())
}

// follow reads the position of the entry that a link names.
func (v view) follow(link entryID) (position, error) {
	p, err := v.position(link.index)
	if err != nil {
		return position{}, err
	}
	return p, p.checkTerm(link.term)
}

func (p position) checkTerm(term uint64) error {
	if p.term != term {
		return disk.Corruptf("the log has lost a write: entry %d is of term %d, and was replaced by one of term %d", p.index, p.term, term)
	}
	return nil
}

// prior returns an entry's link. An entry of format 5 has none, so the link is worked out from the entries before it.
func (v view) prior(p position) (entryID, error) {
	if !p.unlinked {
		return p.prior, nil
	}
	base, err := v.first()
	if err != nil {
		return entryID{}, err
	}
	start, err := search(v.position, base, p.index, func(q position) bool { return q.term >= p.term })
	if err != nil || start == base {
		return entryID{}, err
	}
	before, err := v.position(start - 1)
	return before.entryID, err
}

// termEnds follows the links back to an index, and returns the last entry of each term from there on, oldest
// first. That is one read for each term.
func (v view) termEnds(from uint64) ([]entryID, error) {
	t, err := v.tail()
	if err != nil {
		return nil, err
	}
	var ends []entryID
	for p := t.last; ; {
		ends = append(ends, p.entryID)
		prior, err := v.prior(p)
		if err != nil {
			return nil, err
		}
		if prior.index < from || prior.index >= p.index {
			slices.Reverse(ends)
			return ends, nil
		}
		if p, err = v.follow(prior); err != nil {
			return nil, err
		}
	}
}

// trusted returns the position of an entry which must be there, and must have the term that the links give it.
func (v view) trusted(index uint64) (position, error) {
	ends, err := v.termEnds(index)
	if err != nil {
		return position{}, err
	}
	p, err := v.follow(entryID{index, ends[0].term})
	if err != nil {
		return position{}, err
	}
	p.prior, err = v.prior(p)
	p.unlinked = false
	return p, err
}

func (v view) read(from uint64, maxBytes int) (entries []*raftpb.Entry, err error) {
	if !v.it.SeekLT(entryKey(from)) {
		return nil, ErrTrimmed
	}
	ends, err := v.termEnds(from)
	if err != nil {
		return nil, err
	}
	for ok := v.it.SeekGE(entryKey(from)); ok; ok = v.it.Next() {
		index, write, err := decodeKey(v.it.Key())
		next := from + uint64(len(entries))
		switch {
		case err != nil:
			return nil, err
		case write != 0 && index < next:
			continue
		case write != 0 || index != next:
			return nil, disk.Corruptf("entry %d is missing from the log", next)
		}
		p, err := decodePosition(index, v.it.Value())
		if err != nil {
			return nil, err
		}
		if index > ends[0].index {
			ends = ends[1:]
		}
		if err := p.checkTerm(ends[0].term); err != nil {
			return nil, err
		}
		maxBytes -= len(p.data(v.it.Value()))
		if maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, p.entry(v.it.Value()))
	}
	return entries, nil
}
