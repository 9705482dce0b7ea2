package etcd

import (
	"context"
	"testing"

	pb "tenure/api/tenure/v1"
)

// A skipper has revision 101 after a gap that begins at 3.
type skipper struct{ leader }

func (*skipper) Submit(context.Context, *pb.Call) <-chan *pb.Answer {
	return answered(&pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: &pb.KeyspaceResponse{
		Revision: 101, Failure: pb.KeyspaceResponse_COMPACTED, OldestRevision: 101, Skipped: 98, Events: [][]byte{{}},
	}}})
}

func TestAServerThatStoresNothingGoesOnAcrossAGap(t *testing.T) {
	d := openOn(t, &skipper{}, 4)
	if p, err := d.events(calling(t, d), 3, nil); err != nil || p.oldest != 0 || p.next != 102 {
		t.Errorf("got %+v, %v", p, err)
	}
}
