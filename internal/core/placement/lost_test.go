package placement

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// A relay answers a call that it has lost after this long. Until then the node sends no other bid or accept.
const lostCallTime = 1500 * time.Millisecond

// A bidder answers each notice about "a" as soon as it has no call open.
type bidder struct {
	position uint64
	loses    []int // Which of its calls are lost, counted from one.
	mute     bool
}

// play returns the first of n1, n2 and n3 whose accept arrives and is permitted.
func (f *fleet) play(bidders [3]bidder) string {
	var calls [3]int
	var busy [3]time.Duration
	for range 10 * time.Second / tick {
		for i, b := range bidders {
			n := f.office.Nodes()[i]
			invited, canvassed := slices.Contains(f.told, n.Name+" invite a"), slices.Contains(f.told, n.Name+" canvass a")
			if busy[i] -= tick; busy[i] > 0 || b.mute || !invited && !canvassed {
				continue
			}
			f.told = slices.DeleteFunc(f.told, func(notice string) bool { return notice[:len(n.Name)] == n.Name })
			switch calls[i]++; {
			case slices.Contains(b.loses, calls[i]):
				busy[i] = lostCallTime
			case invited && f.permits("a", n.Name):
				return n.Name
			case canvassed:
				f.chooser.Bid(f.now, n, []*pb.BidRequest_Bid{{Shard: "a", Position: b.position, CanvassedAt: f.office.Revision()}})
			}
		}
		f.run(tick)
	}
	return "nobody"
}

func TestTheFurthestIsNotPassedOverForOneLostCall(t *testing.T) {
	for name, bidders := range map[string][3]bidder{
		"its bid":                            {{position: 9, loses: []int{1}}, {position: 8}, {position: 7}},
		"its accept":                         {{position: 9, loses: []int{2}}, {position: 8}, {position: 7}},
		"its bid, after another's":           {{position: 9, loses: []int{2}}, {position: 8}, {position: 7, loses: []int{1}}},
		"its accept, after another's bid":    {{position: 9, loses: []int{3}}, {position: 8}, {position: 7, loses: []int{1}}},
		"its bid, beside a node that's mute": {{position: 9, loses: []int{2}}, {position: 8}, {mute: true}},
	} {
		f := newFleet(t)
		f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
		if got := f.play(bidders); got != "n1" {
			t.Errorf("%s: the shard went to %s after %v", name, got, f.now.Sub(0))
		}
	}
}

// Until its next call comes, such a node cannot be told from one that renews and will never answer.
func TestTheFurthestIsNotPassedOverWhileAllItsAnswersAreLost(t *testing.T) {
	f := newFleet(t)
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	bug := known.Bug(t, "lost-answers-lose-the-shard")
	switch got := f.play([3]bidder{{position: 9, loses: []int{1, 2}}, {position: 8}, {position: 7}}); got {
	case "n1":
	case "n2":
		bug.Errorf("the shard went to n2 after %v", f.now.Sub(0))
	default:
		t.Errorf("the shard went to %s", got)
	}
}

func TestAnUntriedEqualIsNotPassedOverForOneLostAccept(t *testing.T) {
	f := held(t)
	f.release("a")
	if got := f.play([3]bidder{{position: 9}, {position: 9, loses: []int{2}}, {position: 1}}); got != "n2" {
		t.Errorf("the shard went to %s", got)
	}
}
