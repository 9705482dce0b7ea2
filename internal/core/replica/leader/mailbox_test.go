package leader

import (
	"fmt"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestRepeatedQuestionsKeepNoOthersOutOfAMailbox(t *testing.T) {
	const answers = 10
	var all []string
	for i := range answers * pb.MaxShards {
		all = append(all, fmt.Sprint("shard", i))
	}
	var m mailbox
	heard := map[string]bool{}
	for range answers {
		m.add(&pb.Notice{Canvass: all})
		notice := m.take(nil)
		if len(notice.Canvass) > pb.MaxShards {
			t.Fatalf("one answer names %d shards", len(notice.Canvass))
		}
		for _, shard := range notice.Canvass {
			heard[shard] = true
		}
	}
	if len(heard) != len(all) {
		t.Errorf("the node has heard of %d shards of %d", len(heard), len(all))
	}
}
