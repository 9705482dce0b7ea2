package routing

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
)

// A session is hung up after a number of its usual round trips. The only one that answers has just waited out an election.
func TestANewTermLengthensNoWaitForASilentSession(t *testing.T) {
	answeringIn := func(took time.Duration, beaten bool) *session {
		s := &session{stream: &calls.Stream{}, view: &pb.View{}}
		s.ways[calls.Leases] = way{pings: estimate{average: took, last: took, beforeLast: took}, beaten: beaten}
		return s
	}
	const quick, election, slow = 3 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond
	silent, carrier, distant := answeringIn(quick, true), answeringIn(election, false), answeringIn(slow, true)
	r := &Router{open: []*session{silent, carrier, distant}}
	r.carrier[calls.Leases] = carrier

	r.beginTerm(1)
	if got := silent.usual(calls.Leases); got != quick {
		t.Errorf("a silent session that had answered in %v is now expected to take %v", quick, got)
	}
	if got := distant.usual(calls.Leases); got != election {
		t.Errorf("a slower session is expected to take %v, and not the best one's %v", got, election)
	}
}
