package replica_test

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// A seed replays exactly, so a server that is frozen in a second world is an image of its memory in the first. In the first it goes on,
// and confirms a renewal of which the third server hears nothing. The second world is what follows once it has been put back.
func TestAServerThatIsResumedFromAnImageCutsNoLeaseShort(t *testing.T) {
	const ttl, age = 3 * time.Second, 600 * time.Millisecond
	for resumed, third := range map[string]string{"s2": "s3", "s3": "s2"} {
		for _, clockLoses := range []time.Duration{0, age} {
			t.Run(fmt.Sprintf("%s, whose clock loses %v", resumed, clockLoses), func(t *testing.T) {
				play := func(s *script, lines ...string) {
					for _, line := range lines {
						s.play(parse(line))
					}
				}
				forgotten, s := &script{t: t}, &script{t: t}
				for _, each := range []*script{forgotten, s} {
					play(each, "found s1 s2 s3", "holds n1 ttl=3s", "run 300ms", "drop to="+third)
				}
				forgotten.Run(age)
				mayActUntil := forgotten.Now() + ttl
				forgotten.wait(forgotten.send(parse("ask s1 renew"), func(a *pb.Answer) {
					if a == nil || a.GetRefusal() != nil || len(a.GetHeartbeat().GetStale()) > 0 {
						t.Fatalf("the renewal is answered with {%v}", a)
					}
				}))

				play(s, "pause "+resumed, "drop from=s1")
				s.Run(age)
				s.Server(resumed).SetClockBack(clockLoses)
				play(s, "off s1", "heal", "drop kind=candidacy from=s3", "resume "+resumed, "until leader s2")
				s.Run(mayActUntil - s.Now() - 50*time.Millisecond)
				s.wait(s.send(parse("ask s2 holder"), func(a *pb.Answer) {
					if a.GetLease().GetHolder() != "n1" {
						t.Errorf("n1 may act for another %v, but the shard is {%v}", mayActUntil-s.Now(), a)
					}
				}))
				if term := s.Leader().Term(); s.Err() != nil || term != forgotten.Leader().Term()+1 {
					t.Errorf("the story ends in term %d, which may inherit nothing, with %v", term, s.Err())
				}
			})
		}
	}
}
