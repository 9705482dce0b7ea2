package replica_test

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/verify/known"
)

const imageTTL = 3 * time.Second

// A resumption is a story in two worlds. A seed replays exactly, so a server that is frozen in the second is an image of its memory in the
// first. In the first it goes on, and helps s1 to answer a call. The second is what follows once it has been put back, and s1 is lost.
type resumption struct {
	resumed, third  string
	age, clockLoses time.Duration
	overheard       bool // The third server hears the first world. Otherwise it hears nothing meanwhile.
}

// holderAfter returns who has the shard by the word of the next leader, just before the ttl that n1 got from the call has run out.
func (r resumption) holderAfter(t *testing.T, before, call string) (holder string) {
	forgotten, s := &script{t: t}, &script{t: t}
	for _, each := range []*script{forgotten, s} {
		each.playAll("found s1 s2 s3", before, "run 300ms")
	}
	forgotten.playAll(map[bool]string{true: "copy", false: "drop"}[r.overheard] + " to=" + r.third)
	s.playAll("pause "+r.resumed, "drop from=s1")
	if r.overheard {
		s.playAll("drop to=" + r.resumed)
	}
	var mayActUntil time.Duration
	for step := range r.age / timing.Tick {
		if sent := forgotten.Now(); step == r.age/timing.Tick-2 {
			forgotten.send(parse(call), func(a *pb.Answer) {
				if a != nil && a.GetRefusal() == nil && len(a.GetHeartbeat().GetStale()) == 0 {
					mayActUntil = sent + imageTTL
				}
			})
		}
		forgotten.Run(timing.Tick)
		s.Run(timing.Tick)
		s.kept, forgotten.kept = forgotten.kept, nil
		s.playAll("release")
	}
	if mayActUntil == 0 {
		t.Fatalf("%q has not succeeded", call)
	}

	s.Server(r.resumed).SetClockBack(r.clockLoses)
	s.playAll("off s1", "heal", "drop kind=candidacy from=s3", "resume "+r.resumed, "until leader s2")
	s.Run(mayActUntil - s.Now() - 50*time.Millisecond)
	s.wait(s.send(parse("ask s2 holder"), func(a *pb.Answer) {
		if holder = a.GetLease().GetHolder(); a.GetLease() == nil {
			t.Errorf("the look-up is answered with {%v}", a)
		}
	}))
	if s.Err() != nil {
		t.Error(s.Err())
	}
	return holder
}

func TestAServerThatIsResumedFromAnImageCutsNoLeaseShort(t *testing.T) {
	for _, r := range []resumption{{age: 600 * time.Millisecond}, {age: 80 * time.Millisecond}, {age: 400 * time.Millisecond, overheard: true}, {age: 60 * time.Millisecond, overheard: true}} {
		for r.resumed, r.third = range map[string]string{"s2": "s3", "s3": "s2"} {
			for _, r.clockLoses = range []time.Duration{0, r.age} {
				t.Run(fmt.Sprintf("%+v", r), func(t *testing.T) {
					renew := "ask s1 renew"
					if r.overheard { // A relay confirms it alone, so the third server is not told.
						renew = "ask " + r.resumed + " renew via=session"
					}
					if holder := r.holderAfter(t, "holds n1 ttl=3s", renew); holder != "n1" {
						t.Errorf("n1 may still act, but the holder is %q", holder)
					}
				})
			}
		}
	}
}

// The second world is the same whether or not the first has happened, and only the two that are gone had the entry.
func TestAServerThatIsResumedFromAnImageLosesNoGrant(t *testing.T) {
	bug, r := known.Bug(t, "resumed-memory-image"), resumption{resumed: "s3", third: "s2", age: 80 * time.Millisecond}
	if holder := r.holderAfter(t, "ask s1 register", "ask s1 acquire ttl=3s"); holder != "n1" {
		bug.Errorf("n1 may still act, but the holder is %q", holder)
	}
}
