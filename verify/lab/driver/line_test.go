package driver

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// mute starts a server that accepts every call and answers none. It returns a contact that is connected to it.
func mute(t *testing.T) (system.Contact, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	called := make(chan struct{}, 2)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, _ grpc.ServerStream) error {
		called <- struct{}{}
		<-t.Context().Done()
		return nil
	}))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	s, err := open(system.Settings{})
	if err != nil {
		t.Fatal(err)
	}
	contact, err := s.Dial(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(contact.Close)
	go contact.Describe(t.Context())
	<-called
	return contact, listener
}

func TestAConnectionIsGivenUpOnceNothingListens(t *testing.T) {
	contact, listener := mute(t)
	listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(10*time.Second, cancel).Stop()
	var op history.Op
	if contact.Probe(ctx, &op); op.Outcome != history.Failed {
		t.Errorf("the probe that was open is %v, want failed", op.Outcome)
	}
}

func TestAHungServerKeepsItsConnectionAndItsProbes(t *testing.T) {
	contact, _ := mute(t)
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(5*knockAfter, cancel)
	var op history.Op
	if contact.Probe(ctx, &op); op.Outcome != history.Unknown {
		t.Errorf("the probe is %v, want unknown", op.Outcome)
	}
}
