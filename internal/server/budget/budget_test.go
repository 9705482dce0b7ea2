package budget

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tenure/verify/bubble"
)

// A crowd is so many goroutines that take turn after turn, on so many connections.
type crowd struct {
	goroutines, connections int
	class                   Class
	cost                    Cost
	want                    float64 // Turns in a second.
}

func TestCrowdsGetTheirShares(t *testing.T) {
	milli := Cost{Time: time.Millisecond}
	for name, c := range map[string]struct {
		behind bool
		crowds []crowd
	}{
		"one may have it all":                  {false, []crowd{{1, 1, Bulk, milli, 1000}}},
		"thousands have no more":               {false, []crowd{{3000, 3000, News, milli, 1000}}},
		"bytes are held to the link's limit":   {false, []crowd{{100, 100, Bulk, Cost{Bytes: 100_000}, 500}}},
		"cores and link are used side by side": {false, []crowd{{2, 1, News, Cost{Time: 950 * time.Microsecond}, 1000}, {2, 1, News, Cost{Bytes: 50_000}, 1000}}},
		"bulk keeps an eighth":                 {false, []crowd{{10, 10, News, milli, 875}, {1000, 1000, Bulk, milli, 125}}},
		"a connection counts once":             {false, []crowd{{1000, 1, News, milli, 500}, {2, 1, News, milli, 500}}},
		"a server that is behind halves news":  {true, []crowd{{10, 10, News, milli, 500}}},
		"and has little for bulk":              {true, []crowd{{10, 10, Bulk, milli, 125}}},
	} {
		bubble.Test(t, func(t *testing.T) {
			const seconds = 4
			b := New(Limits{Cores: 3, BytesPerSecond: 50e6, Behind: func() bool { return c.behind }})
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			turns := make([]atomic.Int64, len(c.crowds))
			var running sync.WaitGroup
			for i, crowd := range c.crowds {
				for j := range crowd.goroutines {
					running.Go(func() {
						for b.Wait(ctx, [2]int{i, j % crowd.connections}, crowd.class, crowd.cost) == nil {
							turns[i].Add(1)
						}
					})
				}
			}
			running.Wait()
			for i, crowd := range c.crowds {
				if got := float64(turns[i].Load()) / seconds; math.Abs(got/crowd.want-1) > 0.02 {
					t.Errorf("%s: crowd %d had %v turns a second; want %v", name, i, got, crowd.want)
				}
			}
		})
	}
}

func TestATurnThatWasGivenUpCostsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, began := New(Limits{Cores: 3, BytesPerSecond: 1, Behind: func() bool { return false }}), time.Now()
		brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for _, ctx := range []context.Context{t.Context(), brief, t.Context()} {
			if err := b.Wait(ctx, 0, Bulk, Cost{Time: time.Second}); (err != nil) != (ctx == brief) {
				t.Errorf("a wait ends with %v", err)
			}
		}
		if took := time.Since(began); took > time.Second || b.Used(Bulk) != 2*time.Second {
			t.Errorf("the last turn came after %v, and %v has been used", took, b.Used(Bulk))
		}
	})
}

func TestWorkTakesAQuarterOfTheCoresAndBulkHoldsUpNoNews(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, began := New(Limits{Cores: 8}), time.Now()
		var running sync.WaitGroup
		for range 10 {
			running.Go(func() { b.Work(t.Context(), 0, Bulk, func() { time.Sleep(time.Second) }) })
		}
		synctest.Wait()
		if owed, _ := b.Work(t.Context(), 0, News, func() { time.Sleep(time.Millisecond) }); owed != time.Since(began) {
			t.Errorf("news was done after %v, and owes %v", time.Since(began), owed)
		}
		if running.Wait(); time.Since(began) != 5*time.Second {
			t.Errorf("ten seconds of work took %v", time.Since(began))
		}
	})
}

func TestPortionsShrinkSoThatACrowdIsHeardFromInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const waiting, rate = 1000, 50e6
		b := New(Limits{Cores: 3, BytesPerSecond: rate, Behind: func() bool { return false }})
		if b.Portion() != MaxPortion {
			t.Errorf("one that is alone may send %d bytes", b.Portion())
		}
		for who := range waiting {
			go b.Wait(t.Context(), who, News, Cost{Time: time.Second})
		}
		if synctest.Wait(); b.Portion() != int(rate*round.Seconds()/waiting) {
			t.Errorf("each of %d may send %d bytes", waiting, b.Portion())
		}
	})
}

// So it is with a page of a list, which is refused after 1.5 s, beside routers that fill.
func TestACallerThatGivesUpAndAsksAgainKeepsItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const others = 4
		b := New(Limits{Cores: 3, BytesPerSecond: 1, Behind: func() bool { return false }})
		for who := range others {
			go func() {
				for b.Wait(t.Context(), who, Bulk, Cost{Time: time.Second}) == nil {
				}
			}()
		}
		synctest.Wait()
		for began := time.Now(); time.Since(began) < (others+2)*time.Second; {
			ctx, cancel := context.WithTimeout(t.Context(), 1400*time.Millisecond)
			err := b.Wait(ctx, others, Bulk, Cost{})
			if cancel(); err == nil {
				return
			}
		}
		t.Error("a whole round has passed it by")
	})
}

type connection struct{ caller, number uint64 }

func (c connection) Caller() uint64 { return c.caller }

func TestOneCallersLargeTurnsDoNotHoldUpAnothersSmallOnes(t *testing.T) {
	for name, take := range map[string]func(*Budget, context.Context, connection, time.Duration){
		"waits": func(b *Budget, ctx context.Context, c connection, d time.Duration) {
			b.Wait(ctx, c, News, Cost{Time: d})
		},
		"work": func(b *Budget, ctx context.Context, c connection, d time.Duration) {
			b.Work(ctx, c, News, func() { time.Sleep(d) })
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			b, began := New(Limits{Cores: 3, BytesPerSecond: 1, Behind: func() bool { return false }}), time.Now()
			ctx, leave := context.WithCancel(t.Context())
			var flood, routers sync.WaitGroup
			for i := range uint64(1000) {
				flood.Go(func() { take(b, ctx, connection{1, i}, 5*time.Millisecond) })
			}
			synctest.Wait()
			for i := range uint64(1000) {
				routers.Go(func() { take(b, t.Context(), connection{2, i}, 25*time.Microsecond) })
			}
			routers.Wait()
			leave()
			if flood.Wait(); time.Since(began) > 200*time.Millisecond {
				t.Errorf("%s: the small turns were had, and the large ones given up, after %v", name, time.Since(began))
			}
		})
	}
}
