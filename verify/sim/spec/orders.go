package spec

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// So many dated calls have their copies confirmed.
const rememberedOrders = 16

// orders is what late copies of operators' calls are judged by.
type orders struct {
	done                        []order
	bannedAt, sparesAt, movedAt uint64
}

// JudgeOrdersBy takes the wire.Batch.Rules of the commands that are committed next.
func (s *Spec) JudgeOrdersBy(rules uint32) {
	s.table.GoBy(rules)
}

func (s *Spec) mayBeCopy(r proto.Message) bool { return s.doneAt(r) != 0 }

type order struct {
	request  proto.Message
	revision uint64
}

func (s *Spec) carriedOut(r proto.Message) outcome {
	if pb.CallOf(r).Date() != nil {
		s.orders.done = append(s.orders.done, order{r, s.latest().revision})
	}
	return outcome{true, succeeded}
}

func (s *Spec) doneAt(r proto.Message) uint64 {
	for _, o := range slices.Backward(s.orders.done[max(0, len(s.orders.done)-rememberedOrders):]) {
		if proto.Equal(o.request, r) {
			return o.revision
		}
	}
	return 0
}

func (s *state) pausedAt(shard string) (last uint64) {
	for prefix, p := range s.pauses {
		if strings.HasPrefix(shard, prefix) {
			last = max(last, p.revision)
		}
	}
	return last
}

// lastWordOn is the revision of the last thing that to forget a node would undo.
func (s *state) lastWordOn(node string) uint64 {
	last := max(s.nodes[node].incarnation, s.nodes[node].drainedAt)
	for shard, next := range s.successors {
		if _, stands := s.unfit[candidacy{shard, node}]; stands && next == node {
			last = max(last, s.movedAt[shard])
		}
	}
	for shard, to := range s.pinned {
		if to == node {
			last = max(last, s.pausedAt(shard))
		}
	}
	return last
}
