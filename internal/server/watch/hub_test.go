package watch_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/network/routes"
	"tenure/internal/server/budget"
	"tenure/internal/server/watch"
	"tenure/internal/server/watch/watchtest"
	"tenure/verify/bubble"
)

// atAFollower runs a test in a bubble.
func atAFollower(t *testing.T, test func(*testing.T, *watchtest.Cluster, *watchtest.Server)) {
	bubble.Test(t, func(t *testing.T) {
		c := watchtest.NewCluster(t)
		test(t, c, c.Servers[1])
	})
}

func many(s *watchtest.Server, count int, r *pb.WatchRequest) (watchers []*watchtest.Watcher) {
	for range count {
		watchers = append(watchers, s.Watch(r))
	}
	return watchers
}

func TestAPlainWatchHasTheHoldersAndThenEveryChangeOnce(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		shards := watchtest.Shards("in/", 2*pb.MaxPage+1)
		c.Grant("a", append(shards, "out")...)
		listed := c.Grant("", shards[0])
		w := s.Watch(&pb.WatchRequest{Prefix: "in/"})
		time.Sleep(time.Second)
		for _, node := range []string{"", "b", "", "c"} {
			c.Grant(node, append(shards, "out")...)
		}
		resumed := s.Watch(&pb.WatchRequest{Prefix: "in/", AfterRevision: listed + 2}) // In the middle of a batch.
		time.Sleep(time.Second)

		holders := 0
		for _, m := range w.Messages() {
			holders += len(m.Holders)
		}
		if holders != len(shards)-1 || w.Revisions()[0] != listed || !slices.IsSorted(w.Revisions()) {
			t.Errorf("it has %d holders, and the revisions %v", holders, w.Revisions())
		}
		var want []*pb.WatchResponse_Change
		for _, change := range c.Changes() {
			if change.Revision > listed && change.Shard != "out" {
				want = append(want, &pb.WatchResponse_Change{Revision: change.Revision, Lease: change.Lease()})
			}
		}
		if fmt.Sprint(w.Changes()) != fmt.Sprint(want) || fmt.Sprint(resumed.Changes()) != fmt.Sprint(want[1:]) {
			t.Errorf("the log has %d changes, of which one watcher has %d and another %d, or they differ", len(want), len(w.Changes()), len(resumed.Changes()))
		}
	})
}

func TestWatchersThatComeTogetherShareOneListAndOneConfirmation(t *testing.T) {
	for packed, pages := range map[bool]int64{false: 3, true: 1} {
		atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
			revision := c.Grant("a", watchtest.Shards("s", 2*pb.MaxPage+1)...)
			watchers := many(s, 100, &pb.WatchRequest{Packed: packed})
			time.Sleep(2 * time.Second)
			for _, w := range watchers {
				if !slices.Contains(w.Revisions(), revision) {
					t.Fatalf("one has the revisions %v, and the error %v", w.Revisions(), w.Err())
				}
			}
			if s.Scans.Load() != pages || s.Confirms.Load() > 25 {
				t.Errorf("the store was scanned %d times for %d pages, and the leader asked %d times", s.Scans.Load(), pages, s.Confirms.Load())
			}
		})
	}
}

func TestListsKeepToTheBudgetAndNewsOvertakesThem(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		current := s.Watch(&pb.WatchRequest{AfterRevision: c.Grant("a", watchtest.Shards("s", 5000)...)})
		filling := many(s, 1000, &pb.WatchRequest{})
		time.Sleep(1900 * time.Millisecond)
		c.Grant("b", "other")
		time.Sleep(100 * time.Millisecond)
		if len(current.Changes()) != 1 {
			t.Error("news waits behind the lists")
		}
		sent := 0
		for _, w := range filling {
			sent += w.Bytes()
			if len(w.Messages()) < 3 {
				t.Fatalf("one that waits for its turn has had %d messages in 2 s, and would soon give up", len(w.Messages()))
			}
		}
		if allowed := 2 * watchtest.BytesPerSecond; sent > allowed || sent < allowed*3/4 {
			t.Errorf("%d bytes were sent, and the budget is %d", sent, allowed)
		}
	})
}

func TestAFirstMapHasAllThatWasAcknowledgedThoughItsListIsShared(t *testing.T) {
	for _, packed := range []bool{false, true} {
		atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
			c.Grant("a", watchtest.Shards("s", 3000)...)
			many(s, 300, &pb.WatchRequest{}) // They keep a view open for seconds.
			var acknowledged uint64
			for range 300 { // More batches than a watcher looks through at once.
				acknowledged = c.Grant("b", "late")
				time.Sleep(5 * time.Millisecond)
				s.Hub().Seal()
			}
			w := s.Watch(&pb.WatchRequest{Packed: packed})
			time.Sleep(10 * time.Second)
			if w.Revisions()[0] != acknowledged {
				t.Errorf("its first map is that of revision %d, and %d had been acknowledged", w.Revisions()[0], acknowledged)
			}
		})
	}
}

func TestAQuietWatchGetsItsPulsesAndNothingOfOtherPrefixes(t *testing.T) {
	for packed, pulses := range map[bool]int{false: 21, true: 40} {
		atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
			w := s.Watch(&pb.WatchRequest{Prefix: "quiet/", AfterRevision: 1, Packed: packed})
			for range 1000 {
				c.Grant("a", "busy/1")
				time.Sleep(10 * time.Millisecond)
			}
			if len(w.Messages()) != pulses || len(w.Revisions()) != pulses || w.Bytes() > 20*pulses {
				t.Errorf("in 10 s it had %d messages, %d revisions and %d bytes", len(w.Messages()), len(w.Revisions()), w.Bytes())
			}
		})
	}
}

func TestAServerThatIsCutOffOrLagsVouchesForNothingAndEndsItsWatches(t *testing.T) {
	for _, ailment := range []watchtest.Ailment{watchtest.CutOff, watchtest.Lagging} {
		for _, packed := range []bool{false, true} {
			atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
				old := s.Watch(&pb.WatchRequest{Packed: packed})
				time.Sleep(time.Second)
				s.Suffer(ailment)
				c.Grant("a", "unheard")
				before := len(old.Revisions())
				late := s.Watch(&pb.WatchRequest{Packed: packed})
				time.Sleep(timing.LastMoment)
				if pulses := len(old.Revisions()) - before; pulses > 1 || len(late.Messages()) > 0 {
					t.Errorf("it has sent %d more pulses, and %d messages to a new watcher", pulses, len(late.Messages()))
				}
				for _, w := range []*watchtest.Watcher{old, late} {
					if refusal := pb.RefusalOf(w.Err()); refusal.GetReason() != pb.Reason_NO_QUORUM || refusal.GetRetryAfter() == nil {
						t.Errorf("a watch has the error %v", w.Err())
					}
				}
			})
		}
	}
}

// A message to each of these takes more of the budget than the least time between batches.
func TestAStormMakesLargerBatchesAndLeavesHalfOfTheBudget(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		request := &pb.WatchRequest{AfterRevision: c.Grant("a", "s"), Packed: true}
		crowd := make([]*watchtest.Watcher, 4000)
		for i := range crowd {
			crowd[i] = s.Watch(request)
		}
		time.Sleep(time.Second)
		const storm = 2 * time.Second
		used, last := s.Hub().Budget.Used(budget.News), uint64(0)
		for range storm / (10 * time.Millisecond) {
			last = c.Grant("a", "s")
			time.Sleep(10 * time.Millisecond)
		}
		if used = s.Hub().Budget.Used(budget.News) - used; used > storm*6/10 {
			t.Errorf("news has had %v of the budget in %v", used, storm)
		}
		time.Sleep(400 * time.Millisecond)
		if slices.ContainsFunc(crowd, func(w *watchtest.Watcher) bool { return slices.Max(w.Revisions()) < last }) {
			t.Error("some have yet to hear the last of it")
		}
	})
}

func TestAWatchOutlastsAnElection(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		w := s.Watch(&pb.WatchRequest{})
		time.Sleep(time.Second)
		s.Suffer(watchtest.CutOff)
		time.Sleep(time.Second)
		s.Suffer(watchtest.Well)
		c.Grant("a", "s")
		if time.Sleep(5 * time.Second); w.Err() != nil || len(w.Changes()) != 1 {
			t.Errorf("it has %d changes, and the error %v", len(w.Changes()), w.Err())
		}
	})
}

func TestAWatchIsRefusedARevisionThatIsGoneOrInTheFuture(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		revision := c.Grant("a", "s")
		s.Restart()
		for after, want := range map[uint64]pb.Reason{revision - 1: pb.Reason_REVISION_GONE, revision: 0, revision + 1: pb.Reason_INVALID} {
			w := s.Watch(&pb.WatchRequest{AfterRevision: after})
			if time.Sleep(time.Second); pb.RefusalOf(w.Err()).GetReason() != want {
				t.Errorf("after revision %d of %d: %v", after, revision, w.Err())
			}
		}
	})
}

func TestAWatchEndsOnceItsCallerIsNoLongerAdmitted(t *testing.T) {
	atAFollower(t, func(t *testing.T, _ *watchtest.Cluster, s *watchtest.Server) {
		w, expired := s.Watch(&pb.WatchRequest{}), errors.New("expired")
		time.Sleep(time.Second)
		w.Refuse(expired)
		if time.Sleep(time.Second); w.Err() != expired {
			t.Errorf("it has the error %v", w.Err())
		}
		asked := s.Confirms.Load()
		if time.Sleep(time.Minute); s.Confirms.Load() != asked {
			t.Error("a server with no watchers goes on asking the leader")
		}
	})
}

func TestTheLongestNamesFitInMessages(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		shards := watchtest.Shards(strings.Repeat("x", pb.MaxNameBytes-5), 20_000)
		revision := c.Grant("a", shards...)
		for _, after := range []uint64{0, 1} {
			w, table := s.Watch(&pb.WatchRequest{Packed: true, AfterRevision: after}), &routes.Table{}
			time.Sleep(time.Second)
			for _, m := range w.Messages() {
				for _, page := range m.Pages {
					if err := routes.Read(page, table.Set); err != nil {
						t.Fatal(err)
					}
				}
			}
			if table.Len() != len(shards) || w.Revisions()[0] != revision {
				t.Errorf("after revision %d it has %d shards, and the revisions %v", after, table.Len(), w.Revisions())
			}
		}
		plain := s.Watch(&pb.WatchRequest{AfterRevision: 1})
		time.Sleep(time.Second)
		tooLarge := slices.ContainsFunc(plain.Messages(), func(m *pb.WatchResponse) bool { return m.SizeVT() > 1<<20 })
		if tooLarge || len(plain.Changes()) != len(shards) {
			t.Errorf("a plain watch has %d changes, of %d bytes, in %d messages", len(plain.Changes()), plain.Bytes(), len(plain.Messages()))
		}
	})
}

// A watcher may have a revision of the lost history, which this one has used again.
func TestEveryWatcherListsAgainOnceALossIsAccepted(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		resume := &pb.WatchRequest{AfterRevision: c.Grant("a", "s"), Packed: true}
		running := s.Watch(resume)
		time.Sleep(time.Second)
		c.AcceptLoss()
		late := s.Watch(resume)
		time.Sleep(time.Second)
		for _, w := range []*watchtest.Watcher{running, late} {
			if pb.RefusalOf(w.Err()).GetReason() != pb.Reason_REVISION_GONE {
				t.Errorf("one has the revisions %v, and the error %v", w.Revisions(), w.Err())
			}
		}
	})
}

func TestOnlyAChangeOfHolderUnderItsPrefixWakesAWatcher(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		woken := s.Hub().BellOf("in/")
		for _, shards := range [][]string{nil, {"in", "out"}, {"in/1"}} { // The first is only a write of metadata.
			c.Grant("a", shards...)
			if time.Sleep(time.Second); (len(woken) > 0) != slices.Contains(shards, "in/1") {
				t.Errorf("a change to %v woke it %d times", shards, len(woken))
			}
		}
	})
}

func TestWatchersPayForLookingThroughChangesThatAreNotForThem(t *testing.T) {
	atAFollower(t, func(t *testing.T, c *watchtest.Cluster, s *watchtest.Server) {
		const looks = 10
		for range looks*watch.MaxLooks + 1 {
			c.Grant("a", "out")
			s.Hub().Seal()
		}
		s.Watch(&pb.WatchRequest{Prefix: "in/", AfterRevision: 1})
		time.Sleep(100 * time.Millisecond)
		if used := s.Hub().Budget.Used(budget.News); used < looks*watch.LookCost {
			t.Errorf("it paid only %v", used)
		}
	})
}
