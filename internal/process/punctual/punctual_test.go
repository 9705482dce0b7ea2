package punctual

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestASleepIsNeverShort(t *testing.T) {
	s := NewSleeper()
	defer s.Close()
	for _, d := range []time.Duration{-time.Second, 0, 1, time.Millisecond, 20 * time.Millisecond} {
		began := time.Now()
		s.Sleep(d)
		if slept := time.Since(began); slept < d {
			t.Errorf("a sleep of %v ended after %v", d, slept)
		}
	}
}

func TestTicksKeepComing(t *testing.T) {
	const period = 2 * time.Millisecond
	began := time.Now()
	for n := range Ticks(t.Context(), period) {
		if n > 10 { // The first comes at once, and the second within a period.
			break
		}
	}
	if took := time.Since(began); took < 10*period {
		t.Errorf("ten ticks of %v came in %v", period, took)
	}
}

// BenchmarkSleepWhileCollecting reports how long a sleep of a millisecond takes while a large heap is marked.
func BenchmarkSleepWhileCollecting(b *testing.B) {
	heap := make([]*[2]*int, 4<<20)
	for i := range heap {
		heap[i] = &[2]*int{new(int)}
	}
	var stop atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for !stop.Load() {
			runtime.GC()
		}
	})
	s := NewSleeper()
	defer s.Close()
	b.Run("time", func(b *testing.B) { timeSleeps(b, time.Sleep) })
	b.Run("punctual", func(b *testing.B) { timeSleeps(b, s.Sleep) })
	stop.Store(true)
	collector.Wait()
	runtime.KeepAlive(heap)
}

func timeSleeps(b *testing.B, sleep func(time.Duration)) {
	var took []time.Duration
	for b.Loop() {
		began := time.Now()
		sleep(time.Millisecond)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
}

func TestAMeterTellsOfTimersThatWaitBehindOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var m Meter
	running.Go(func() {
		for range m.Ticks(ctx, 20*time.Millisecond) {
		}
	})
	for range 20 {
		running.Go(func() {
			for ctx.Err() == nil {
			}
		})
	}
	for m.Lateness() < 50*time.Millisecond {
		if ctx.Err() != nil && cpuTime() < 40*time.Second {
			t.Skip("this process has not had a core to itself")
		} else if ctx.Err() != nil {
			t.Fatalf("it tells of %v", m.Lateness())
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAMeterCountsOnlyABusyDelayAndForgetsIt(t *testing.T) {
	const period, late = 20 * time.Millisecond, 200 * time.Millisecond
	m := Meter{last: reading{at: time.Now()}}
	after := func(gap, used time.Duration) time.Duration {
		m.hear(reading{m.last.at.Add(gap), m.last.used + used}, period)
		return m.Lateness()
	}
	calm := func(lasts time.Duration) time.Duration {
		for range lasts / period {
			after(period, period)
		}
		return m.Lateness()
	}
	if got := after(period+late, late/4); got != 0 {
		t.Errorf("a process that was starved tells of %v", got)
	}
	if got := after(period+late, late); got != late {
		t.Errorf("a process that was busy for %v tells of %v", late, got)
	}
	if got := calm(remembered); got != late {
		t.Errorf("after %v it tells of %v", remembered, got)
	}
	if got := calm(remembered + 2*period); got != 0 {
		t.Errorf("after twice that it still tells of %v", got)
	}
}
