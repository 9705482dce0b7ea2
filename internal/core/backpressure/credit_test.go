package backpressure

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/verify/known"
)

var (
	heartbeat = pb.CallOf(&pb.HeartbeatRequest{}).Kind()
	write     = pb.CallOf(&pb.PutRequest{}).Kind()
)

// A bench shows a Governor the same in each interval.
type bench struct {
	Governor
	now    mono.Instant
	commit time.Duration
}

func (b *bench) run(lasts time.Duration, show func()) *pb.Credit {
	for range lasts / interval {
		show()
		b.now = b.now.Add(interval)
		b.Tick(b.now, b.commit)
	}
	return b.Credit()
}

func (b *bench) call(times int) {
	for range times {
		b.Called()
	}
}

func TestOnlyAQueueThatStandsCostsCredit(t *testing.T) {
	for name, c := range map[string]struct {
		show        func(*bench)
		commit      time.Duration
		window, gap bool
	}{
		"a stall":                {show: func(*bench) {}},
		"bursts that drain":      {show: func(b *bench) { b.Lagging(time.Second); b.Lagging(0); b.Took(write, time.Second); b.Took(write, 0) }},
		"slow disks":             {show: func(b *bench) { b.Took(write, 2*time.Second) }, commit: time.Second},
		"many messages":          {show: func(b *bench) { b.Lagging(50 * time.Millisecond) }, gap: true},
		"far too many messages":  {show: func(b *bench) { b.Lagging(300 * time.Millisecond) }, gap: true, window: true},
		"too many writes":        {show: func(b *bench) { b.Took(write, time.Second); b.Took(heartbeat, 0) }, window: true},
		"renewals that are late": {show: func(b *bench) { b.Took(heartbeat, 300*time.Millisecond) }, commit: time.Second, window: true},
	} {
		b := &bench{commit: c.commit}
		credit := b.run(2*time.Second, func() { c.show(b) })
		if (credit.GetWindow() == 1) != c.window || (credit.Gap() == pb.MaxGap) != c.gap || (credit != nil) != (c.window || c.gap) {
			t.Errorf("%s: the credit is {%v}", name, credit)
		}
		if credit := b.run(2*time.Second, func() { b.Lagging(time.Millisecond) }); credit != nil {
			t.Errorf("%s: two seconds after, the credit is {%v}", name, credit)
		}
	}
}

func TestAServerThatIsFarBehindAsksForTheWholeGapAtOnce(t *testing.T) {
	b := &bench{}
	if credit := b.run(2*interval, func() { b.Lagging(200 * time.Millisecond) }); credit.Gap() != pb.MaxGap {
		t.Errorf("the credit is {%v}", credit)
	}
}

func TestDistanceCostsNoCreditButAQueueAmongTheServersDoes(t *testing.T) {
	b := &bench{}
	confirmedIn := func(roundTrip time.Duration) func() {
		return func() {
			b.Confirmed(b.now, roundTrip)
			b.Took(heartbeat, roundTrip)
			b.Took(write, 2*roundTrip)
		}
	}
	if credit := b.run(15*time.Second, confirmedIn(300*time.Millisecond)); credit != nil {
		t.Errorf("with servers that are far apart, the credit is {%v}", credit)
	}
	b.run(interval, confirmedIn(time.Millisecond))
	if credit := b.run(pathStretch, confirmedIn(300*time.Millisecond)); credit.GetWindow() != 1 {
		t.Errorf("with servers that have shown that they are near, the credit is {%v}", credit)
	}
}

func TestANewLeaderOpensItsPredecessorsWindowByDegrees(t *testing.T) {
	b := &bench{}
	b.Inherit(2)
	if credit := b.run(interval, func() {}); credit.GetWindow() != 3 {
		t.Errorf("at first the credit is {%v}", credit)
	}
	if credit := b.run(2*time.Second, func() {}); credit != nil {
		t.Errorf("in the end the credit is {%v}", credit)
	}
}

func TestOnlyAQueueOnTheWayToEveryServerIsAFullLink(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		near, far []time.Duration // The round trips of each interval, after a calm in which they took 1 and 70 ms.
		full      bool
	}{
		"calm":                 {[]time.Duration{ms}, []time.Duration{70 * ms}, false},
		"our link":             {[]time.Duration{31 * ms}, []time.Duration{100 * ms}, true},
		"another's link":       {[]time.Duration{ms}, []time.Duration{200 * ms}, false},
		"losses, and no queue": {[]time.Duration{200 * ms, 100 * ms, 2 * ms}, []time.Duration{300 * ms}, false},
	} {
		var paths [2]Path
		var g Governor
		for now := mono.Instant(0); now < mono.Instant(2*time.Second); now = now.Add(interval) {
			near, far := c.near, c.far
			if now < mono.Instant(time.Second) {
				near, far = []time.Duration{ms}, []time.Duration{70 * ms}
			}
			for server, roundTrips := range [][]time.Duration{near, far} {
				for _, roundTrip := range roundTrips {
					g.Echoed(paths[server].Queued(now, roundTrip))
				}
			}
			g.Tick(now, 0)
		}
		if gap := g.Credit().Gap(); gap > 0 != c.full {
			t.Errorf("%s: the gap is %v", name, gap)
		}
	}
}

func TestAQuietNodesQuickWritesHideNoQueueBeforeTheLog(t *testing.T) {
	var g Governor
	g.Took(pb.CallOf(&pb.PutRequest{}).Kind(), time.Millisecond)
	g.Holding(time.Second)
	if g.Tick(mono.Instant(interval), 0); g.Credit().GetWindow() == 0 {
		t.Error("writes have stood for a second, and nobody is held back")
	}
}

func TestOnlyALinkThatStaysFullAsksForAHold(t *testing.T) {
	b := &bench{}
	if credit := b.run(3*time.Second, func() { b.Lagging(time.Second); b.Echoed(0) }); credit.Hold() > 0 {
		t.Errorf("for want of CPU, the credit is {%v}", credit)
	}
	b = &bench{}
	full := func() { b.call(400); b.Echoed(18 * time.Millisecond) }
	if credit := b.run(3*interval, full); credit.Hold() > 0 {
		t.Errorf("after a burst, the credit is {%v}", credit)
	}
	if credit := b.run(3*interval, full); credit.Hold() != pb.MaxHold || Tighter(pb.NewCredit(1, 0), credit).Hold() != pb.MaxHold {
		t.Errorf("on a full link, the credit is {%v}", credit)
	}
	if credit := b.run(3*interval, func() {}); credit.Hold() != pb.MaxHold {
		t.Errorf("while echoes are lost, the credit is {%v}", credit)
	}
	if credit := b.run(5*interval, func() { b.Echoed(0) }); credit.Hold() > 0 {
		t.Errorf("half a second after, the credit is {%v}", credit)
	}
}

func TestAnIdleLinkThatJittersAsksForNoHold(t *testing.T) {
	if held := heldUnderJitter(50); held > 0 {
		t.Errorf("there is a hold in %d intervals", held)
	}
}

func TestABusyLinkThatJittersAsksForNoHold(t *testing.T) {
	bug := known.Bug(t, "jitter-holds-calls")
	if held := heldUnderJitter(1000); held > 0 {
		bug.Errorf("there is a hold in %d intervals", held)
	}
}

// heldUnderJitter plays a minute with so many calls in each interval. Each packet to or from two other servers takes up to 30 ms longer than the least.
func heldUnderJitter(calls int) (held int) {
	b, rng := &bench{}, rand.New(rand.NewPCG(1, 1))
	oneWay := func() time.Duration { return time.Duration(30+rng.IntN(30)) * time.Millisecond }
	var paths [2]Path
	echo := func() {
		b.call(calls)
		for range interval / timing.Pulse {
			for i := range paths {
				b.Echoed(paths[i].Queued(b.now, oneWay()+oneWay()))
			}
		}
	}
	for range time.Minute / interval {
		if b.run(interval, echo).Hold() > 0 {
			held++
		}
	}
	return held
}
