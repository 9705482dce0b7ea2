package datadir

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/hosting"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk/disktest"
)

// A history is a log that some server has had. Entries are the same only if they are the same pointer.
type history struct {
	cluster string
	entries []*raftpb.Entry
}

func (h history) prefix(n int) history { return history{h.cluster, slices.Clip(h.entries[:n])} }

func (h history) proposals() []*raftpb.Entry {
	return slices.DeleteFunc(slices.Clone(h.entries), func(e *raftpb.Entry) bool { return e.Data == nil })
}

// includes goes by the entries themselves, and knows nothing of how a state remembers them.
func (h history) includes(other history) bool {
	lacks := func(e *raftpb.Entry) bool { return !slices.Contains(h.entries, e) }
	return h.cluster == other.cluster && !slices.ContainsFunc(other.proposals(), lacks)
}

func (h history) String() string {
	words := []string{h.cluster + ":"}
	for _, e := range h.entries {
		words = append(words, fmt.Sprintf("%d/%x", e.GetTerm(), e.Data))
	}
	return strings.Join(words, " ")
}

// growHistories makes a tree of them. Each leader begins from any point of an earlier one's log, as it can once a majority
// has been rolled back, so branches share terms and indexes. Terms soon pass 9, where their keys stop being in order.
func growHistories(r *rand.Rand) []history {
	tree := []history{{cluster: "ours"}, {cluster: "theirs"}, {cluster: "ours"}}
	for proposer := range uint64(10) {
		h := tree[max(r.IntN(len(tree)), r.IntN(len(tree)))]
		h = h.prefix(max(0, len(h.entries)-r.IntN(3)))
		term := uint64(7)
		if n := len(h.entries); n > 0 {
			term = h.entries[n-1].GetTerm()
		}
		term += 1 + r.Uint64N(2)
		for i := range 1 + r.IntN(4) {
			e := &raftpb.Entry{Index: new(uint64(len(h.entries) + 2)), Term: &term}
			if i > 0 { // The first is Raft's own.
				e.Data = wire.Encode(&wire.Batch{Proposer: proposer + 1})
			}
			h.entries = append(h.entries, e)
		}
		tree = append(tree, h)
	}
	return tree
}

// remains is what a recovery could read in an aside.
type remains struct {
	history
	directory string
	damaged   bool
}

// One directory lives through history after history, and is set aside, discarded, damaged and restarted between them.
func TestWhateverItsHistoryAnAsideGoesJustWhenTheClusterHoldsIt(t *testing.T) {
	deleted, kept := 0, 0
	for seed := range uint64(80) {
		r, d := rand.New(rand.NewPCG(seed, 0)), disktest.On(vfs.NewMem())
		tree, dir := growHistories(r), open(t, d, "dir")
		var asides []remains
		for range 5 {
			h := tree[max(r.IntN(len(tree)), r.IntN(len(tree)))]
			h = h.prefix(max(0, len(h.entries)-r.IntN(3)))
			applied := h.prefix(max(0, len(h.entries)-r.IntN(6)))
			liveThrough(t, dir, h.cluster, h.entries, len(applied.entries))

			must(t, dir.DropAsides())
			onDisk, err := dir.asideNames()
			must(t, err)
			asides = slices.DeleteFunc(asides, func(a remains) bool {
				gone, held := !slices.Contains(onDisk, a.directory), applied.includes(a.history)
				if gone && !held || !gone && held && !a.damaged {
					t.Fatalf("seed %d: %s is deleted: %v. It held\n%v\nand the cluster has applied\n%v", seed, a.directory, gone, a.history, applied)
				}
				if gone {
					deleted++
				}
				return gone
			})
			kept += len(asides)
			expectAsides(t, dir, strings.Join(onDisk, " "))

			if r.IntN(6) == 0 {
				must(t, dir.Discard())
				continue
			}
			_, err = dir.Log().Trim(hosting.Retention{Flushed: uint64(r.IntN(len(applied.entries) + 1)), Needed: all})
			must(t, err)
			must(t, dir.SetAside("a test"))
			a := remains{history: h, directory: dir.Asides()[len(asides)].Directory}
			if lost := []string{logDir, stateDir, identityFile, noteFile, "", "", ""}[r.IntN(7)]; lost != "" {
				must(t, dir.Close())
				must(t, d.FS.RemoveAll(d.FS.PathJoin("dir", a.directory, lost)))
				if a.damaged = lost == stateDir || lost == noteFile; lost == logDir {
					a.history = applied
				}
				dir = open(t, d, "dir")
			}
			asides = append(asides, a)
		}
		must(t, dir.Close())
	}
	if deleted < 25 || kept < 25 {
		t.Errorf("an aside was deleted %d times and kept %d times, which shows little", deleted, kept)
	}
}
