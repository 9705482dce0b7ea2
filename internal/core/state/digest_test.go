package state

import (
	"maps"
	"slices"
	"testing"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/wire"
)

// sums goes once through a state, in slices of one record.
func sums(t *testing.T, disk mapStore) (all []uint32) {
	for from := ""; ; {
		digest, next, err := Digest(disk, from, 1)
		must(t, err)
		if all, from = append(all, digest.Sum), next; next == "" {
			return all
		}
	}
}

func TestTheSlicesOfADigestCoverWhatCallersCanBeToldAndNoMore(t *testing.T) {
	disk := newServer(t).disk
	disk[keyspace.KeyPrefix+"k"], disk["ma\x00k"] = "etcd's", "12345678metadata"
	shard, node, head := &wire.Shard{}, &wire.Node{}, &wire.Head{}
	must(t, get(disk, []byte("sa"), shard))
	must(t, get(disk, []byte("nn1"), node))
	must(t, get(disk, HeadKey, head))
	want := sums(t, disk)
	if len(want) != 4 {
		t.Fatalf("there are %d slices", len(want))
	}
	differs := func(key string, record []byte) bool {
		changed := maps.Clone(disk)
		changed[key] = string(record)
		return !slices.Equal(sums(t, changed), want)
	}
	shard.MovedAt++
	node.DrainedAt++
	if differs("sa", wire.Encode(shard)) || differs("nn1", wire.Encode(node)) || differs("sb", wire.Encode(&wire.Shard{Name: "b", Address: "left over"})) {
		t.Error("it covers what two builds may have written differently")
	}
	shard.Token++
	node.Incarnation++
	head.Revision++
	for key, record := range map[string][]byte{
		keyspace.KeyPrefix + "k": []byte("etcd'z"), "ma\x00k": []byte("12345679metadata"), "ma\x00l": []byte("12345678"),
		"sa": wire.Encode(shard), "nn1": wire.Encode(node), string(HeadKey): wire.Encode(head),
	} {
		if !differs(key, record) {
			t.Errorf("a change to %q goes unseen", key)
		}
	}
}
