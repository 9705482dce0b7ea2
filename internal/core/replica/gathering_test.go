package replica_test

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// gathering is for how long a leader holds back the writes of a crowd.
const gathering = 5 * time.Millisecond

// entriesFor has so many callers send at once in each of 100 milliseconds, and counts the entries that they make.
func entriesFor(t *testing.T, callers int, line string) uint64 {
	s := played(t)
	s.Batching = world.Range{Min: 100 * time.Microsecond, Max: 100 * time.Microsecond}
	applied := func() uint64 { return s.server("s1").Status().Description.AppliedIndex }
	before, sent, answered := applied(), 0, 0
	s.repeat(time.Millisecond, s.Now()+100*time.Millisecond, func() {
		for range callers {
			sent++
			s.send(parse(line), func(a *pb.Answer) {
				if a != nil && a.GetRefusal() == nil {
					answered++
				}
			})
		}
	})
	s.Run(200 * time.Millisecond)
	if answered != sent {
		t.Fatalf("%d of %d calls succeeded", answered, sent)
	}
	return applied() - before
}

func TestOnlyTheWritesOfACrowdAreGathered(t *testing.T) {
	if n := entriesFor(t, 20, "send s1 put k v"); n > uint64(2+100*time.Millisecond/gathering) {
		t.Errorf("a crowd's writes made %d entries", n)
	}
	if n := entriesFor(t, 4, "send s1 put k v"); n < 90 {
		t.Errorf("a few callers' writes were held back, and made %d entries", n)
	}
	if n := entriesFor(t, 20, "send s1 stand step=4096"); n < 90 {
		t.Errorf("a crowd's candidacies were held back, and made %d entries", n)
	}
}

func TestACrowdThatWaitsForItsAnswersIsNotKeptWaitingForMore(t *testing.T) {
	const callers, lasts = 20, 200 * time.Millisecond
	s, answered := played(t), 0
	s.Batching = world.Range{Min: 100 * time.Microsecond, Max: 100 * time.Microsecond}
	s.Latency, s.Sync = s.Batching, s.Batching
	end := s.Now() + lasts
	var call func()
	call = func() {
		s.send(parse("send s1 put k v"), func(a *pb.Answer) {
			if a != nil && a.GetRefusal() == nil && s.Now() < end {
				answered++
				call()
			}
		})
	}
	for range callers {
		call()
	}
	if s.Run(lasts); answered <= callers*int(1+lasts/(2*time.Millisecond)) {
		t.Errorf("each caller made %d writes in %v", answered/callers, lasts)
	}
}

func TestFollowersHearAtOnceOfALoneCommit(t *testing.T) {
	s := played(t)
	s.Batching = world.Range{Min: 100 * time.Microsecond, Max: 100 * time.Microsecond}
	s.Latency, s.Sync = s.Batching, s.Batching
	for range 10 {
		s.Run(17 * time.Millisecond)
		s.wait(s.send(parse("send s1 put k v"), func(*pb.Answer) {}))
		s.Run(time.Millisecond)
		for _, server := range s.Servers {
			if applied := server.Status().Description.AppliedIndex; applied != s.Committed() {
				t.Fatalf("a millisecond after entry %d was answered, %s has applied %d", s.Committed(), server.Name, applied)
			}
		}
	}
}

// A list weighs as much as its answer may. Were its call counted so, it would travel apart from the others.
func TestCallsThatAreRelayedTogetherShareAnEnvelope(t *testing.T) {
	s := played(t)
	s.Batching = world.Range{Min: time.Millisecond, Max: time.Millisecond}
	envelopes, intercept := 0, s.Intercept
	s.Intercept = func(m *world.Message) world.Fate {
		envelopes += min(1, len(m.Envelope.Calls))
		return intercept(m)
	}
	for range 8 {
		s.server("s2").Relay(&pb.Call{Request: &pb.Call_ListMeta{ListMeta: &pb.ListMetaRequest{Shard: shard}}}, func(*pb.Answer) {})
	}
	s.Run(100 * time.Millisecond)
	if envelopes != 1 {
		t.Errorf("eight lists took %d envelopes", envelopes)
	}
}
