package client_test

import (
	"errors"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// forget cuts the clients off, and returns once the node is forgotten.
func (c *cluster) forget(t *testing.T, node string) {
	c.silence(c.founders...)
	for ctx := patient(t); ; time.Sleep(20 * time.Millisecond) {
		_, err := c.Nodes.Forget(ctx, &pb.ForgetRequest{Node: node})
		if !errors.Is(err, client.ErrHeld) && !errors.Is(err, client.ErrReserved) {
			check(t, err)
			return
		}
	}
}

func TestAForgottenNodeComesBackByItself(t *testing.T) {
	c := newCluster(t)
	granted := make(chan *client.Lease, 16)
	node := c.join(t, client.Config{Name: "n", TTL: 2 * time.Second, OnLease: func(l *client.Lease) {
		granted <- l
		<-l.Context().Done()
	}})
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "a"}))
	first, incarnation := receive(t, granted), node.Incarnation()

	c.forget(t, "n")
	if first.Held() {
		t.Error("the node was forgotten while it held a lease")
	}
	stood := make(chan error)
	go func() { stood <- node.Stand(patient(t), client.Candidacy{Shard: "b"}) }()
	c.silence()
	check(t, receive(t, stood))
	for led := map[string]bool{}; !led["a"] || !led["b"]; {
		if l := receive(t, granted); l.Token() > node.Incarnation() {
			led[l.Shard()] = true
		}
	}
	if node.Incarnation() <= first.Token() || node.Will().Incarnation != node.Incarnation() {
		t.Errorf("incarnation %d had token %d, and is followed by %d, with the will %+v", incarnation, first.Token(), node.Incarnation(), node.Will())
	}
}

func TestAForgottenNodeDoesNotTakeItsNameFromASuccessor(t *testing.T) {
	c := newCluster(t)
	old := c.join(t, client.Config{Name: "n"})
	c.forget(t, "n")
	successor, err := c.Nodes.Register(patient(t), &pb.RegisterRequest{Node: "n"})
	check(t, err)
	c.silence()
	receive(t, old.Done())
	if !errors.Is(old.Err(), client.ErrSuperseded) {
		t.Errorf("the old process ended with %v", old.Err())
	}
	_, err = c.Nodes.Heartbeat(patient(t), &pb.HeartbeatRequest{Node: "n", Incarnation: successor.Incarnation})
	check(t, err)
}
