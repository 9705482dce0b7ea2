package lease

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// The collector does not look into a Shard, so it would free whatever another pointer led to.
func TestAShardHasNoPointerButItsNameAndItsCandidates(t *testing.T) {
	var pointers []string
	var walk func(path string, of reflect.Type)
	walk = func(path string, of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for field := range of.Fields() {
				walk(field.Name, field.Type)
			}
		case kind == reflect.Array:
			walk(path, of.Elem())
		case kind > reflect.Complex128:
			pointers = append(pointers, path)
		}
	}
	walk("", reflect.TypeFor[Shard]())
	if !slices.Equal(pointers, []string{"Name", "Candidates"}) {
		t.Errorf("the pointers are %v; keep any other in a Column, or in a map", pointers)
	}
}

func TestNamesAndCandidatesOutliveCollections(t *testing.T) {
	table := New(0, nil)
	rng := rand.New(rand.NewPCG(1, 1))
	nameOf := func(i int) string { return fmt.Sprint(strings.Repeat("x", i%90), i) }
	ids := make([]ShardID, 1500)
	for range 12 {
		for range len(ids) {
			i := rng.IntN(len(ids))
			if ids[i] != 0 {
				table.RemoveShard(ids[i])
				ids[i] = 0
				continue
			}
			ids[i] = table.AddShard(nameOf(i))
			for s := table.Shard(ids[i]); len(s.Candidates) < i%9; {
				table.RoomForCandidate(ids[i])
				s.Candidates = append(s.Candidates, Candidate{Node: NodeID(i)})
			}
		}
		runtime.GC()
	}
	for i, id := range ids {
		if s := table.Shard(id); id != 0 && (s.Name != nameOf(i) || !slices.Equal(s.Candidates, slices.Repeat([]Candidate{{Node: NodeID(i)}}, i%9))) {
			t.Fatalf("shard %s has become %q, with candidates %v", nameOf(i), s.Name, s.Candidates)
		}
	}
	for block, text := range table.texts {
		if longest := len(nameOf(1439)); text.Cap() > 2*longest*len(table.shards[block]) {
			t.Errorf("the names of block %d take %d bytes", block, text.Cap())
		}
	}
}
