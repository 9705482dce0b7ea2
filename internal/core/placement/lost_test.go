package placement

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// A relay answers a call that it has lost after this long. Until then the node sends no other bid or accept.
const lostCallTime = 1500 * time.Millisecond

// A bidder answers each notice about "a" as soon as it has no call open.
type bidder struct {
	position uint64
	loses    []int // Which of its calls are lost, counted from one.
}

// play returns the first of n1, n2 and n3 whose accept arrives and is permitted.
func (f *fleet) play(bidders [3]bidder) string {
	var calls [3]int
	var busy [3]time.Duration
	for range 10 * time.Second / tick {
		for i, b := range bidders {
			n := f.leaderState.Nodes()[i]
			invited, canvassed := slices.Contains(f.told, n.Name+" invite a"), slices.Contains(f.told, n.Name+" canvass a")
			if busy[i] -= tick; busy[i] > 0 || !invited && !canvassed {
				continue
			}
			f.told = slices.DeleteFunc(f.told, func(notice string) bool { return notice[:len(n.Name)] == n.Name })
			switch calls[i]++; {
			case slices.Contains(b.loses, calls[i]):
				busy[i] = lostCallTime
			case invited && f.permits("a", n.Name):
				return n.Name
			case canvassed:
				f.chooser.Bid(f.now, n, []*pb.BidRequest_Bid{{Shard: "a", Position: b.position, CanvassedAt: f.leaderState.Revision()}})
			}
		}
		f.run(tick)
	}
	return "nobody"
}

func TestTheFurthestIsNotPassedOverForLostCalls(t *testing.T) {
	for name, bidders := range map[string][3]bidder{
		"its bid":                         {{position: 9, loses: []int{1}}, {position: 8}, {position: 7}},
		"its accept":                      {{position: 9, loses: []int{2}}, {position: 8}, {position: 7}},
		"its bid, after another's":        {{position: 9, loses: []int{2}}, {position: 8}, {position: 7, loses: []int{1}}},
		"its accept, after another's bid": {{position: 9, loses: []int{3}}, {position: 8}, {position: 7, loses: []int{1}}},
		"five bids":                       {{position: 9, loses: []int{1, 2, 3, 4, 5}}, {position: 8}, {position: 7}},
		"five accepts":                    {{position: 9, loses: []int{2, 3, 4, 5, 6}}, {position: 8}, {position: 7}},
		"two of each":                     {{position: 9, loses: []int{1, 2, 4, 5}}, {position: 8}, {position: 7}},
	} {
		f := newFleet(t)
		f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
		if got := f.play(bidders); got != "n1" {
			t.Errorf("%s: the shard went to %s after %v", name, got, f.now.Sub(0))
		}
	}
}

func TestAnUntriedEqualIsNotPassedOverForOneLostAccept(t *testing.T) {
	f := held(t)
	f.release("a")
	if got := f.play([3]bidder{{position: 9}, {position: 9, loses: []int{2}}, {position: 1}}); got != "n2" {
		t.Errorf("the shard went to %s", got)
	}
}
