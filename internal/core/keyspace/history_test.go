package keyspace

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAnAcceptedLossEndsSessionsAndWatchesAndKeepsKeys(t *testing.T) {
	r := newRig(t)
	r.txn(light, put("k", 1, 0))
	r.first = 1000
	for range 2 {
		r.want(r.txn(light, put("other", 1, 0)), pb.KeyspaceResponse_SESSION_GONE)
		r.want([]any{r.keeper.Revision(), r.keeper.keys.Len(), r.keeper.Events(2).Failure}, []any{1000, 1, pb.KeyspaceResponse_COMPACTED})
		r.restart()
	}
}
