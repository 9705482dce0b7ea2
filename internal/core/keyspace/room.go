package keyspace

import (
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

const (
	// On full disks the window keeps only this much, and a delete's answer may be only this much larger than what it frees.
	crampedWindow, crampedAnswer = 1 << 20, 2 << 10
	// A team may have this many times what it leaves free, as in a switch's shared buffer. So one by itself has seven eighths.
	teamsPart = 7
)

// Growth is about the most that a call can add to the state for good. The window has bounds of its own.
func Growth(r *pb.KeyspaceRequest) int {
	const record = 64
	if r.Op == pb.KeyspaceRequest_PUT || r.Op == pb.KeyspaceRequest_GRANT {
		return record + len(r.Txn)
	}
	return 0
}

// Receipt is the most that the values in a write's answer can take. Every server stores that for a while.
func Receipt(r *pb.KeyspaceRequest) int {
	txn := &etcd.TxnRequest{}
	if proto.Unmarshal(r.Txn, txn) != nil || !returnsValues(txn) {
		return 0
	}
	return int(min(allowanceFor(r, writeAllowance[r.Effort]), MaxAnswerBytes))
}

func returnsValues(txn *etcd.TxnRequest) bool {
	returns := func(op *etcd.RequestOp) bool {
		return op.GetRequestRange() != nil || op.GetRequestPut().GetPrevKv() || op.GetRequestDeleteRange().GetPrevKv() || returnsValues(op.GetRequestTxn())
	}
	return slices.ContainsFunc(txn.GetSuccess(), returns) || slices.ContainsFunc(txn.GetFailure(), returns)
}

// teams has what each has of the keyspace. It follows from the keys and the leases, so none of it is stored.
type teams struct {
	leases  map[string]int   // By scope.
	weights map[string]int64 // Of the keys under each prefix that has been asked about.
	lengths []int            // Of those prefixes.
}

func (t *teams) addLeases(scope []byte, n int) {
	t.leases[string(scope)] += n
}

func (t *teams) addWeight(key []byte, by int64) {
	for _, length := range t.lengths {
		if length > len(key) {
			continue
		}
		if weight, asked := t.weights[string(key[:length])]; asked {
			t.weights[string(key[:length])] = weight + by
		}
	}
}

// weightUnder goes through a prefix's keys only the first time.
func (s *space) weightUnder(prefix string) int64 {
	weight, asked := s.teams.weights[prefix]
	if asked {
		return weight
	}
	s.ascend(Under([]byte(prefix)), func(kv *mvccpb.KeyValue) bool {
		weight += weigh(kv)
		return true
	})
	s.teams.weights[prefix] = weight
	if !slices.Contains(s.teams.lengths, len(prefix)) {
		s.teams.lengths = append(s.teams.lengths, len(prefix))
	}
	return weight
}

// roomForKeys takes no prefixes for a caller that may use every key, and so all the room.
func (s *space) roomForKeys(team pb.Prefixes, growth int64) bool {
	free := MaxBytes - s.bytes - growth
	if team.All() || growth <= 0 || s.bytes+growth <= teamsPart*free {
		return free >= 0
	}
	has := growth
	for _, prefix := range team {
		has += s.weightUnder(prefix)
	}
	return has <= teamsPart*free
}

func (s *space) roomForLease(team pb.Prefixes, scope []byte) bool {
	free := maxLeases - s.leases.Len() - 1
	return free >= 0 && (team.All() || s.teams.leases[string(scope)] < teamsPart*free)
}

// cramp lets go of old events, which have the values of deleted keys. Nothing else would while every put is refused.
func (b *Batch) cramp() {
	for b.windowBytes > crampedWindow && b.window.Len() > 1 {
		b.forgetOldest()
	}
}
