package mailbox

import (
	"math"
	"slices"
	"testing"

	"tenure/verify/bubble"
)

func rung(bell <-chan struct{}) bool {
	select {
	case <-bell:
		return true
	default:
		return false
	}
}

// filled returns a box of items that weigh what they are, and whose bell has been heard.
func filled(items ...int) *Box[int] {
	b := New[int]()
	for _, item := range items {
		b.Offer(item, item, math.MaxInt)
	}
	<-b.Ready()
	return b
}

func TestRingsCountAsOneUntilHeard(t *testing.T) {
	bell := NewBell()
	bell.Ring()
	bell.Ring()
	if !rung(bell) {
		t.Error("the rings were lost")
	}
	if rung(bell) {
		t.Error("the rings were heard twice")
	}
}

func TestAnOfferMayReachTheLimitButNotPassIt(t *testing.T) {
	b := filled(3, 4)
	if b.Offer(4, 4, 10) {
		t.Error("a box of 7 took 4 more, with a limit of 10")
	}
	if !rung(b.Ready()) || b.Lost() != 1 {
		t.Error("the taker would not hear of the refusal")
	}
	if !b.Offer(3, 3, 10) {
		t.Error("a box of 7 refused 3 more, with a limit of 10")
	}
	if got := b.TakeAll(nil); !slices.Equal(got, []int{3, 4, 3}) {
		t.Errorf("it held %v", got)
	}
}

func TestTakeStopsAtEnoughAndAnnouncesTheRest(t *testing.T) {
	b := filled(2, 3, 9, 1)
	for _, want := range []struct {
		batch []int
		left  int
	}{{[]int{2, 3}, 10}, {[]int{9}, 1}, {[]int{1}, 0}, {nil, 0}} {
		batch, more := b.Take(nil, 5)
		if !slices.Equal(batch, want.batch) || b.Weight() != want.left {
			t.Fatalf("took %v and left a weight of %d; want %v", batch, b.Weight(), want)
		}
		if rang := rung(b.Ready()); more != (want.left > 0) || rang != more {
			t.Errorf("with %d left, more is %v and the bell %v", want.left, more, rang)
		}
	}
}

func TestDropWhileStopsAtTheFirstItemKept(t *testing.T) {
	b := filled(1, 2, 5, 1)
	b.DropWhile(func(item int) bool { return item < 3 })
	if b.Lost() != 2 || b.Len() != 2 || b.Weight() != 6 {
		t.Errorf("dropped %d, and left %d that weigh %d", b.Lost(), b.Len(), b.Weight())
	}
}

func TestTheZeroBoxWorksWithoutABell(t *testing.T) {
	var b Box[string]
	b.Put("b", "c")
	if got := b.TakeAll([]string{"a"}); !slices.Equal(got, []string{"a", "b", "c"}) {
		t.Errorf("took %v", got)
	}
}

// A lost ring would leave the taker waiting for ever, which synctest reports as a deadlock.
func TestEachSendersItemsArriveOnceAndInOrder(t *testing.T) {
	const senders, each = 8, 2000
	type item struct{ sender, number int }
	bubble.Test(t, func(t *testing.T) {
		b := New[item]()
		for sender := range senders {
			go func() {
				for number := range each {
					if sender%2 == 0 {
						b.Put(item{sender, number})
					} else {
						b.Offer(item{sender, number}, 1, math.MaxInt)
					}
				}
			}()
		}
		var next [senders]int
		for taken := 0; taken < senders*each; {
			<-b.Ready()
			batch, _ := b.Take(nil, 7)
			for _, got := range batch {
				if got.number != next[got.sender] {
					t.Fatalf("%v came in place of number %d", got, next[got.sender])
				}
				next[got.sender]++
			}
			taken += len(batch)
		}
	})
}
