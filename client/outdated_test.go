package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

func TestAnOrderThatCouldLoseWritesGetsNoNewDate(t *testing.T) {
	for request, want := range map[proto.Message]bool{
		&pb.MoveRequest{}:                       false,
		&pb.MoveRequest{AcceptLoss: new(false)}: true,
		&pb.MoveRequest{AcceptLoss: new(true)}:  false,
		&pb.RetireRequest{}:                     false,
		&pb.RetireRequest{KeepMetadata: true}:   true,
	} {
		if outdated(request, pb.Refuse(pb.Reason_TOO_OLD, "")) != want {
			t.Errorf("%T{%v} is sent again: %v", request, request, !want)
		}
	}
}
