package placement

import (
	"slices"
	"testing"
	"time"

	"tenure/internal/core/wire"
	"tenure/verify/known"
)

// failedOver is a fleet in which n1 has died at position 1000, and n2 has taken over at 5.
func failedOver(t *testing.T) *fleet {
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 5, 4)
	f.answer(time.Second)
	return f
}

func TestNothingEndsAtAHistoryThatWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		end func(*fleet)
		n2  int
	}{
		"a death":                                {func(f *fleet) { f.proveDead("n2") }, mute},
		"a stop":                                 {func(f *fleet) { f.stop(50) }, mute},
		"a drain":                                {func(f *fleet) { f.drain("n2"); f.answer(2*tick, 1000, 50, 50); f.release("a") }, 50},
		"a move whose holder is slow to come up": {func(f *fleet) { f.move("n3"); f.release("a") }, declines},
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.elect()
			f.restart("n1")
			f.answer(tick, 1000, 40, 40)
			f.answer(3*tick, 1000, 50, 50)
			f.elect()
			c.end(f)
			f.goesTo("n3", 10*time.Second, 1000, c.n2, 50)
		})
	}
}

func TestADrainedFormerHolderComesLastWhateverItsPositionDoes(t *testing.T) {
	for want, n3 := range map[string]int{"n3": 900, "n1": declines} {
		f := failedOver(t)
		f.restart("n1")
		f.drain("n1")
		f.answer(time.Second, 990, 50)
		f.answer(time.Second, 1000, 50)
		f.answer(2*time.Second, 1000, 1000)
		f.answer(2*time.Second, 1000, 5000)
		f.proveDead("n2")
		f.goesTo(want, 7*time.Second, 1000, mute, n3)
	}
}

func TestADrainedStandbyComesLastWhileNoDoubtCanBeLogged(t *testing.T) {
	f := held(t)
	f.office.GoBy(wire.RulesAt(wire.Oldest))
	f.drain("n2")
	f.proveDead("n1")
	f.goesTo("n3", time.Second, mute, 1000, 50)
}

func TestAFailoverDoesNotEndAtAHistoryThatWasGivenUp(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.proveDead("n2")
	f.goesTo("n3", time.Second, 1000, mute, 50)
}

func TestAFormerHolderThatFollowsIsBelieved(t *testing.T) {
	for name, sightings := range map[string][][]int{
		"it is level with the holder":             {{50, 50}},
		"the holder's reading was old":            {{1000, 40}, {1000, 50}, {1000, 1000}},
		"a standby has stalled beside the holder": {{1000, 6, 6}},
		"it is rebuilt":                           {{1000, 50}, {40, 50}},
		"its promotion replayed one more":         {{1000, 6}},
		"a standby is ahead of the holder":        {{1000, 6, 7}},
		"the holder gives what it replayed":       {{1000, 5}},
		"the holder gives no position":            {{900, declines}, {1000, declines}},
		"nothing has been written meanwhile":      {},
	} {
		t.Run(name, func(t *testing.T) {
			f := failedOver(t)
			f.restart("n1")
			for _, positions := range sightings {
				f.answer(2*time.Second, positions...)
			}
			f.drain("n1")
			f.proveDead("n2")
			f.goesTo("n1", time.Second, 1000, mute, 5)
		})
	}
}

func TestAHolderThatGivesNoPositionIsAskedOnlyOnce(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.answer(tick, 1000, declines)
	f.told = nil
	f.elect()
	if f.answer(10*time.Second, 1000); slices.Contains(f.told, "n2 canvass a") {
		t.Error(f.told)
	}
}

func TestAFormerHolderThatHasJustReturnedIsNotBelieved(t *testing.T) {
	bug := known.Bug(t, "abandoned-primary-wins")
	f := failedOver(t)
	f.restart("n1")
	f.run(tick)
	f.proveDead("n2")
	if f.answer(10*time.Second, 1000, mute, 50) == "n1" {
		bug.Errorf("n1 is chosen, and only n3 has what n2 wrote")
	}
}

func TestADrainKeepsOutAFormerHolderThatHasBeenOvertaken(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(3*time.Second, 1000, 1100, 900)
	f.proveDead("n2")
	f.goesTo("n3", time.Second, 1000, mute, 900)
}

func TestAFormerHolderThatHasJustRejoinedMaySucceedAHolderThatStops(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.stop(50)
	f.goesTo("n1", time.Second, 51, mute, 4)
}

func TestAFormerHolderDoesNotPassAFloorByItsOldPosition(t *testing.T) {
	bug := known.Bug(t, "abandoned-primary-wins")
	f := failedOver(t)
	f.stop(50)
	f.elect()
	f.restart("n1")
	if f.answer(20*time.Second, 1000, mute, 4) == "n1" {
		bug.Errorf("n1 is chosen, and lacks what n2 wrote")
	}
}

func TestADrainedFormerHolderMayReplayFromBeforeTheFailover(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(2*time.Second, 3, 50)
	f.answer(2*time.Second, 1000, 50)
	f.proveDead("n2")
	f.goesTo("n3", time.Second, 1000, mute, 50)
}

func TestADrainedFormerHolderComesLastThoughItIsShortOfTheFloor(t *testing.T) {
	f := bounded(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 950, 940)
	f.answer(time.Second)
	f.restart("n1")
	f.drain("n1")
	f.stop(1005)
	f.goesTo("n3", 10*time.Second, 1000, mute, 996)
}

func TestAHoldersOldReadingCondemnsNoSoundStandby(t *testing.T) {
	bug := known.Bug(t, "stale-reading-promotes-a-laggard")
	f := failedOver(t)
	f.restart("n1")
	f.answer(2*time.Second, 1300, 1200, 1100)
	f.answer(2*time.Second, 1300, 1280, 1100)
	f.proveDead("n2")
	if chosen := f.answer(10*time.Second, 1300, mute, 1100); chosen != "n1" {
		bug.Errorf("%q is chosen, and only the rebuilt n1 has all that n2 wrote", chosen)
	}
}

func TestADrainedStandbyThatMissedAFailoverIsBelievedOnceItFollows(t *testing.T) {
	bug := known.Bug(t, "drained-standby-stays-doubted")
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(2*time.Second, 3, 50, 40)
	f.answer(2*time.Second, 190, 200, 100)
	f.answer(2*time.Second, 390, 400, 100)
	f.proveDead("n2")
	if chosen := f.answer(10*time.Second, 390, mute, 100); chosen != "n1" {
		bug.Errorf("%q is chosen, and n1 has followed n2 further", chosen)
	}
}
