package membership

import (
	"maps"
	"math/bits"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestForgotten(t *testing.T) {
	held := &wire.HighWater{Term: 5, Voted: true, Index: 100}
	for holds, forgot := range map[*wire.HighWater]bool{
		held:                               false,
		{Term: 6, Index: 101}:              false,
		{}:                                 true,
		{Term: 4, Voted: true, Index: 100}: true,
		{Term: 5, Index: 100}:              true,
		{Term: 6, Voted: true, Index: 99}:  true,
	} {
		if reason := Forgotten(holds, held); (reason != "") != forgot {
			t.Errorf("a disk with {%v} after {%v}: %q", holds, held, reason)
		}
	}
}

// A vote counts only in its own term, or an honest server would be quarantined for one it never cast.
func TestMergeKeepsAVoteWithItsTerm(t *testing.T) {
	for _, c := range [][3]*wire.HighWater{
		{{Term: 5, Voted: true, Index: 9}, {Term: 6}, {Term: 6, Index: 9}},
		{{Term: 5, Voted: true}, {Term: 5, Index: 9}, {Term: 5, Voted: true, Index: 9}},
		{nil, {Term: 5}, {Term: 5}},
	} {
		if a, b := Merge(c[0], c[1]), Merge(c[1], c[0]); !proto.Equal(a, c[2]) || !proto.Equal(b, c[2]) {
			t.Errorf("{%v} and {%v} make {%v} or {%v}", c[0], c[1], a, b)
		}
	}
}

func TestVerified(t *testing.T) {
	three, five, seven := founded(1, 2, 3), founded(1, 2, 3, 4, 5), founded(1, 2, 3, 4, 5, 6, 7)
	swap := three.reshaped(4, 5, 6)[joint]
	const atOnce, afterGrace, never = "at once", "after the grace time", "never"
	for _, c := range []struct {
		config    *pb.Configuration
		confirmed []uint64
		want      string
	}{
		{three.Config(), nil, never},
		{three.Config(), []uint64{2}, afterGrace},
		{three.Config(), []uint64{2, 3}, atOnce},
		{three.Config(), []uint64{8, 9}, never},
		{five.Config(), []uint64{2}, never},
		{five.Config(), []uint64{2, 3}, afterGrace},
		{five.Config(), []uint64{2, 3, 4}, atOnce},
		{seven.Config(), []uint64{2, 3, 4}, afterGrace},
		{seven.Config(), []uint64{2, 3, 4, 5}, atOnce},
		{swap.Config(), []uint64{2, 3, 4}, never},
		{swap.Config(), []uint64{2, 4, 5}, afterGrace},
		{swap.Config(), []uint64{2, 3, 4, 5}, atOnce},
	} {
		verdict := func(settles bool) bool { return Verified(c.config, 1, among(c.confirmed...), settles) }
		if got := [...]bool{verdict(false), verdict(true)}; got != [...]bool{c.want == atOnce, c.want != never} {
			t.Errorf("s1 of %v, confirmed by %v, should take part %s: %v", ids(c.config.Servers), c.confirmed, c.want, got)
		}
	}
}

// Whichever majority has decided, and whichever minority of disks is old, a sound disk of that majority is among those heard.
func TestThoseHeardIncludeASoundDiskOfEveryMajority(t *testing.T) {
	for size := pb.MinVoters; size <= pb.MaxVoters; size++ {
		members := founded([]uint64{1, 2, 3, 4, 5, 6, 7}[:size]...)
		for heard := range uint(1) << size {
			census := answeredBy(slices.Repeat([]uint64{rebooted}, size)...)
			maps.DeleteFunc(census.Answers, func(id uint64, _ *wire.CensusAnswer) bool { return heard>>(id-1)&1 == 0 })
			enough := census.Closes(Outlook{members, members}, censusEnd, noHearsay)
			if all := heard == 1<<size-1; all && !enough {
				t.Errorf("all %d voters are not enough", size)
			}
			for decided := range uint(1) << size {
				if enough && 2*bits.OnesCount(decided) > size && bits.OnesCount(decided&heard) <= (size-1)/2 {
					t.Fatalf("of %d voters, %b are enough, though all that they share with %b may be old", size, heard, decided)
				}
			}
		}
	}
}
