package host

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/wire"
)

func TestTheBansOfALostHistoryLiftNoOthers(t *testing.T) {
	banOf := func(name string, revision uint64) bans.List {
		return bans.List{Bans: &wire.Bans{Bans: []*pb.Ban{{Role: "node", Name: name}}, Revision: revision}}
	}
	ours, lost, stolen := banOf("stolen", 5), banOf("other", 30), &pb.Certificate{Role: "node", Name: "stolen"}
	for name, then := range map[string]func(k *knownBans){
		"the cluster has passed their revision": func(k *knownBans) { k.apply("ours", ours, 31) },
		"the loss is accepted":                  func(k *knownBans) { k.apply("ours", ours.Since(1000), 1000) },
		"a server with no state hears of that":  func(k *knownBans) { k.learn("ours", ours.Since(1000)) },
	} {
		var k knownBans
		k.apply("ours", ours, 6)
		k.learn("ours", lost)
		then(&k)
		if k.learn("ours", lost); !k.covers(stolen) {
			t.Errorf("once %s, the list is {%v}", name, k.list)
		}
	}
}
