//go:build linux

package main

import (
	"testing"

	"tenure/verify/known"
)

// A firewall that rejects answers as a port does on which nobody listens.
func TestAHolderThatAFirewallRejectsKnowsThatItReachesNoPeer(t *testing.T) {
	n := &node{Peers: []string{"127.0.0.1:1", "127.0.0.1:2"}}
	if bug := known.Bug(t, "pg-cut-off-holder"); n.reachesAPeer(t.Context()) {
		bug.Errorf("it would keep the lease, and wait for their promises until --promote-time")
	}
}
