package holder

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func TestADeclaredQuorumWaitsForTheClusterToBeUpgraded(t *testing.T) {
	w := warmedUp(t, 0, Config{})
	quorum := &pb.Quorum{Members: []string{"n1", "n2"}, Copies: 2}
	declares := func(want ...string) {
		t.Helper()
		w.quiesce()
		var got []string
		for _, l := range w.links {
			for _, call := range l.pending {
				for _, c := range call.GetStand().GetCandidacies() {
					if c.Quorum != nil {
						got = append(got, c.Shard)
					}
				}
			}
		}
		if !w.answer("", "stand", &pb.Answer{}) || !slices.Equal(got, want) {
			t.Fatalf("it declares the quorums of %v, and not of %v", got, want)
		}
		w.quiesce()
	}
	w.node.Stand(w.now, []*pb.Candidacy{{Shard: "a", Quorum: quorum}, {Shard: "replaced", Quorum: quorum}, {Shard: "withdrawn", Quorum: quorum}}, nil)
	declares()
	w.node.Stand(w.now, []*pb.Candidacy{{Shard: "replaced"}}, []string{"withdrawn"})
	declares()

	w.configure(w.config.Number+1, "s1", "s2", "s3")
	w.config.Version = 11
	w.advance(time.Second)
	declares("a")
	w.node.Stand(w.now, []*pb.Candidacy{{Shard: "b", Quorum: quorum}}, nil)
	declares("b")
}
