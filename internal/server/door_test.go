package server

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/replica"
)

// BenchmarkARenewalAtTheDoor is all that a server does for one outside its loop and its sockets.
func BenchmarkARenewalAtTheDoor(b *testing.B) {
	call := pb.CallOf(&pb.RenewRequest{Node: "n", Incarnation: 70_000, Leases: []*pb.RenewRequest_Held{{Shard: "shard-12345", Token: 1 << 24}}})
	call.Id, call.SeenRevision = 1000, 1<<24
	c, message := streamOf(newConn(), certs.Node), frameOf(call)
	replies := []replica.Reply{{Session: c.session.id, Kind: call.Kind(), Answer: &pb.Answer{Id: call.Id}}}
	for b.Loop() {
		_ = c.Receive(message)
		c.inbox.drain(0, 0, func(pb.Class, []arrival) {})
		c.sessions.deliver(replies)
		_, _ = c.Next()
	}
}
