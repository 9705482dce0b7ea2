package client_test

import (
	"errors"
	"testing"
	"time"

	"tenure/client"
)

func TestANodeThatIsResumedFromAnImageHoldsNothing(t *testing.T) {
	resume := client.Virtualize(t)
	node := loneCluster(t).join(t, client.Config{Name: "primary", TTL: time.Minute, Margin: time.Second})
	lease := acquire(t, node, "orders")
	resume()
	if lease.Held() || lease.Remaining() > 0 {
		t.Errorf("its lease has %v left", lease.Remaining())
	}
	select {
	case <-lease.Context().Done():
	case <-patient(t).Done():
		t.Fatal("its holder was never told")
	}
	if <-node.Done(); !errors.Is(node.Err(), client.ErrResumed) {
		t.Errorf("it ended with %v", node.Err())
	}
}
