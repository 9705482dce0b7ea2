package index

import (
	"math/rand/v2"
	"testing"
)

func TestTokensAreFoundAsTheyComeAndGo(t *testing.T) {
	live, want := NewTokens(), map[uint64]ShardID{}
	rng := rand.New(rand.NewPCG(1, 1))
	all := make([]uint64, 400)
	for i := range all {
		all[i] = uint64(i * i / 40)
	}
	for step := range ShardID(20_000) {
		if token := all[rng.IntN(len(all))]; want[token] != 0 {
			live.Remove(token)
			delete(want, token)
		} else {
			live.Add(token, step+1)
			want[token] = step + 1
		}
		if step%50 != 0 {
			continue
		}
		for i, id := range live.Shards(all, nil) {
			if token := all[i]; id != want[token] || live.Shard(token) != id || live.count != len(want) {
				t.Fatalf("token %d is of shard %d, but is found as %d and as %d", token, want[token], id, live.Shard(token))
			}
		}
	}
	if live.places.Len() > len(want) || int(live.made) > len(all) {
		t.Errorf("%d tokens have %d runs, and %d were made", len(want), live.places.Len(), live.made)
	}
}
