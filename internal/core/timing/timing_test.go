package timing

import (
	"testing"
	"time"
)

func TestTheDurationsFitTogether(t *testing.T) {
	const (
		// The limits on silence and on idleness, once a successor has done no better.
		silent, idle = 2 * ElectionTimeout, 2 * Stall
		// Three crossings of gossip, a vote and an entry between nearby zones.
		election = 150 * time.Millisecond
		// For the network and the queues on a call's way in and out.
		travel = 250 * time.Millisecond
	)
	for _, c := range []struct {
		claim       string
		part, whole time.Duration
	}{
		{"a refused call can be sent again within the promise", CallTimeout + MinRetryHint + RetrySpread + travel, Promise},
		{"on slow disks the loop refuses a call before its host has to", SlowCallTimeout + 2*Tick, LastMoment},
		{"a unary call is refused within the promise, whatever the loop does", CallTimeout + LoopGrace, Promise},
		{"a client gives a server the time to refuse", Promise + travel, ClientAttempt},
		{"a call outlasts the loss of a leader, just after another", silent + election, CallTimeout},
		{"a call outlasts a leader that has gone deaf", silent + Gossip + 2*QuorumGrace + election, CallTimeout},
		{"a call outlasts a leader that gets nothing done", Gossip + idle + election, CallTimeout},
		{"the largest minority can be tried in turn, and get nothing done, within the promise", 3 * (Stall + election), Promise},
		{"a call outlasts a transfer that fails, and the next", Stall + ElectionTimeout + TransferBackoff + TransferDrain + election, CallTimeout},
		{"a call outlasts a power cut, and a server that is waited for in vain", RestartGrace + Live + election, CallTimeout},

		{"a leader is not deposed for a few lost heartbeats", 6 * RaftHeartbeat, ElectionTimeout},
		{"a busy leader is not deposed for a few late pulses", 5 * Pulse, ElectionTimeout},
		{"a server stays in touch from one round of gossip to the next", Gossip * 3 / 2, ElectionTimeout},
		{"a restarted server is answered in spite of some lost gossip", 8 * Gossip, RestartGrace},
		{"what a server says of its disk is fresh enough to compare", 8 * Gossip, Stall},
	} {
		if c.part > c.whole {
			t.Errorf("it no longer holds that %s: %v does not fit in %v", c.claim, c.part, c.whole)
		}
	}
}
