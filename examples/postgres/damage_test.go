//go:build linux

package main

import (
	"context"
	"testing"
)

// An operator has removed the file doubt, and the shard is a new one, which has no mark.
func TestACondemnedNodeDoesNotVouchForAStandbyThatLags(t *testing.T) {
	n := &node{Dir: t.TempDir(), Address: "127.0.0.1:0"}
	t.Chdir(n.Dir)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // It promises, and does not wait for the reign.
	ended := n.abstainAndClone(ctx, primary{address: n.Address, token: 7})
	word, err := promised()
	if err != nil || word.Token != 7 {
		t.Fatalf("it has promised %+v (%v), and ended with %v", word, err, ended)
	}
	if lagging := (promise{position: position{Reign: 3, End: 5}}); lagging.suffices([]promise{word}) {
		t.Errorf("a standby is promoted on no more than %+v", word)
	}
}
