package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func TestWhereAHolderStoppedIsKnownToTheNextLeader(t *testing.T) {
	f := failedOver(t)
	f.stop(50)
	f.elect()
	f.restart("n1")
	f.goesTo("n3", 10*time.Second, 1000, mute, 50)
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

func TestAHolderThatStopsWithNoPositionIsMarked(t *testing.T) {
	f := held(t)
	f.stop()
	f.goesTo("n2", 6*time.Second, mute, 900, 900)
	f.answer(time.Second)
	f.restart("n1")
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1000, mute, 950)
}

func TestAFormerHolderThatHasJustReturnedIsNotBelieved(t *testing.T) {
	for name, end := range map[string]func(*fleet){
		"it is stopped":           func(f *fleet) { f.proveDead("n1"); f.goesTo("n3", time.Second, mute, mute, 50) },
		"an operator names it":    func(f *fleet) { f.moveAccepting("n1", true); f.goesTo("n1", time.Second, 1000, mute, 50) },
		"an operator names n3":    func(f *fleet) { f.moveAccepting("n3", true); f.goesTo("n3", time.Second, 1000, mute, 50) },
		"the last holder is back": func(f *fleet) { f.restart("n2"); f.goesTo("n2", time.Second, 1000, 1001, 50) },
	} {
		for _, drained := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := failedOver(t)
				f.restart("n1")
				f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1", Undo: !drained}))
				f.run(tick)
				f.proveDead("n2")
				f.waits(gaveUp, 10*time.Second, 1000, mute, 50)
				f.apply(pb.CallOf(&pb.DrainRequest{Node: "n1", Undo: true}))
				end(f)
			})
		}
	}
}

func TestADrainKeepsOutAFormerHolderThatHasBeenOvertaken(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.drain("n1")
	f.answer(3*time.Second, 1000, 1100, 900)
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1000, mute, 900)
}

func TestAFormerHolderDoesNotPassTheKnownPositionByAnOldOne(t *testing.T) {
	f := failedOver(t)
	f.stop(50)
	f.elect()
	f.restart("n1")
	f.waits(gaveUp, 20*time.Second, 1000, mute, 4)
}

func TestADrainedFormerHolderIsKeptOutThoughItIsShortOfTheKnownPosition(t *testing.T) {
	f := bounded(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 950, 940)
	f.answer(time.Second)
	f.restart("n1")
	f.drain("n1")
	f.stop(1005)
	f.waits(gaveUp, 10*time.Second, 1000, mute, 996)
}

func TestAFailedPromotionDoesNotShowThatEarlierHoldersNeverWrote(t *testing.T) {
	for _, n3 := range []int{declines, 4} {
		f := failedOver(t)
		f.proveDead("n2") // It has written to 50.
		f.goesTo("n3", 10*time.Second, mute, mute, 4)
		f.restart("n1")
		f.restart("n2")
		f.releaseAs(pb.ReleaseRequest_NEVER_LED)
		f.waits(gaveUp, 10*time.Second, 1000, 50, n3)
	}
}

func TestAPromotionThatLapsesDoesNotShowThatEarlierHoldersNeverWrote(t *testing.T) {
	f := failedOver(t)
	f.proveDead("n2") // It has written to 50.
	f.goesTo("n3", 10*time.Second, mute, mute, 4)
	f.restart("n1")
	f.restart("n2")
	f.expire()
	f.waits(gaveUp, 10*time.Second, 1000, 50, 4)
}

func TestAMarkOutlastsItsNodesBeingForgotten(t *testing.T) {
	for _, early := range []bool{false, true} {
		f := held(t)
		forget := func() { f.apply(pb.CallOf(&pb.ForgetRequest{Node: "n1"})) }
		offer := func(winner string, positions map[string]uint64) {
			for range 50 {
				for _, n := range []string{"n1", "n2", "n3"} {
					if position, up := positions[n]; up {
						f.send(n, &pb.BidRequest_Bid{Position: position})
					}
				}
				if f.run(tick); winner != "" && f.permits("a", winner) {
					f.acquire(winner, "a")
					f.commit()
					return
				}
			}
			if winner != "" || !strings.Contains(f.explain().WhyUnled, gaveUp) {
				t.Fatalf("forgotten before the first grant: %v; want %q: %v", early, winner, f.explain())
			}
		}
		if f.proveDead("n1"); early {
			forget()
		}
		if offer("n2", map[string]uint64{"n2": 800, "n3": 700}); !early {
			forget()
		}
		f.proveDead("n2")
		offer("n3", map[string]uint64{"n3": 750})
		f.restart("n1")
		f.restart("n2")
		f.proveDead("n3")
		offer("", map[string]uint64{"n1": 1000, "n2": 790})
	}
}

// The known position of 5 stays for a minute, since n3 does not tell of its promotion.
func TestAnEarlierHoldersLastPositionCondemnsNobody(t *testing.T) {
	f := held(t)
	f.proveDead("n1")
	f.goesTo("n2", tick, mute, 4, 4)
	f.answer(time.Second)
	f.stop(5)
	f.goesTo("n3", time.Second, mute, mute, 5)
	f.restart("n1")
	f.restart("n2")
	f.answer(3*time.Second, 1000, 5, 900) // n1 has been rebuilt, and n3's reading is old.
	f.proveDead("n3")
	f.waits(gaveUp, 10*time.Second, 1000, 5, mute)
}

func TestAHoldersOldReadingCondemnsNoSoundStandby(t *testing.T) {
	f := failedOver(t)
	f.restart("n1")
	f.answer(2*time.Second, 1300, 1200, 1100)
	f.answer(2*time.Second, 1300, 1280, 1100)
	f.proveDead("n2")
	f.waits(gaveUp, 10*time.Second, 1300, mute, 1100)
}
