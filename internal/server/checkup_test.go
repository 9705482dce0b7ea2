package server

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

// Only its HTTP port is on every interface, so only that was recorded under the name by which it was reached.
func TestAServerThatJoinedUnderANameThatItDoesNotKnowHasNoChangedFlag(t *testing.T) {
	s := &server{Options: Options{Name: "s1", Listen: "127.0.0.1:17400", HTTPListen: "0.0.0.0:17402"}}
	s.self = s.named()
	view := &pb.View{Configuration: &pb.Configuration{Servers: []*pb.Server{s.self.ReachedAt("localhost:17400")}}}
	if found := s.examine(t.Context(), view); found != nil {
		t.Errorf("it finds {%v}", found)
	}
}
