package placement

import (
	"slices"
	"testing"
	"time"

	"tenure/verify/known"
)

func TestAMaxLagHoldsThoughTheHolderHasStoppedGivingItsPosition(t *testing.T) {
	bug := known.Bug(t, "max-lag-is-exceeded")
	f := bounded(t)
	f.answer(time.Minute, declines) // It goes on writing.
	f.proveDead("n1")
	if holder := f.answer(time.Second, mute, 100, 100); holder != "" {
		bug.Errorf("%s is chosen by a position that is a minute old", holder)
	}
}

func TestAHolderThatIsSlowToRestartLosesNoWrites(t *testing.T) {
	bug := known.Bug(t, "first-to-restart-wins")
	f := held(t)
	f.stop(9)
	if holder := f.answer(10*time.Second, mute, 8, 1); holder != "" {
		bug.Errorf("%s is chosen, though it is known to be behind", holder)
	}
}

func TestAFailoverDoesNotEndAtAHistoryThatWasGivenUp(t *testing.T) {
	bug := known.Bug(t, "abandoned-primary-wins")
	f := held(t)
	f.proveDead("n1") // At position 1000.
	f.goesTo("n2", tick, mute, 5, 4)
	f.restart("n1")
	f.drain("n1")
	f.proveDead("n2")
	if holder := f.answer(time.Minute, 1000, mute, 50); holder != "n3" {
		bug.Errorf("%q is chosen, and only n3 has what n2 wrote", holder)
	}
}

func TestANewLeaderDeposesNoHolderForNobody(t *testing.T) {
	bug := known.Bug(t, "drain-deposes-after-an-election")
	f := canvassed(t)
	f.goesTo("n1", tick, 9, 8, 7)
	f.elect()
	f.drain("n1")
	if f.answer(time.Second, 9, declines, declines); slices.Contains(f.told, "n1 yield 1") {
		bug.Errorf("the holder is asked to yield, though both standbys are down")
	}
}
