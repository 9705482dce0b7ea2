package world

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
)

// CommittedLog returns the entries that follow the founding.
func (l *Ledger) CommittedLog() (entries []*raftpb.Entry) {
	for index := uint64(2); index <= l.Committed(); index++ {
		entries = append(entries, l.written[position{index, l.committed[index].term}])
	}
	return entries
}

// Replay applies such a log to a new state, and says what each entry has done. It leaves out the layout of records and the
// wording of refusals, which two builds need not agree on.
func Replay(first *pb.Configuration, entries []*raftpb.Entry) (outcomes []string) {
	disk, storer := &store{}, state.NewStorer()
	if err := state.Found(disk, first); err != nil {
		panic(err)
	}
	m := must(state.Load(disk))
	for _, e := range entries {
		answers := must(m.Apply(0, e, true))
		update := m.TakeUpdate()
		var out strings.Builder
		fmt.Fprintf(&out, "revision %d, servers %v in %d", update.Head.Revision, Names(m.Members.Config().Servers), m.Members.Config().Number)
		for _, a := range append(answers, must(storer.Store(disk, update))...) {
			fmt.Fprintf(&out, "; reason %d, written at %d", a.GetRefusal().GetReason(), a.GetWrite().GetRevision())
		}
		for _, change := range update.Holders {
			l := change.Lease()
			fmt.Fprintf(&out, "; %s to %q by %d", l.Shard, l.Holder, l.Token)
		}
		for _, write := range update.Writes {
			if put := write.Call.GetPut(); put != nil {
				fmt.Fprintf(&out, "; %q", must(state.Query(disk, pb.CallOf(&pb.GetMetaRequest{Shard: put.Shard, Key: put.Key}))).GetGetMeta().GetValue())
			}
		}
		outcomes = append(outcomes, out.String())
	}
	return outcomes
}
