package backpressure

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A Governor says how much a server's sessions may send, from how long their calls have been waiting.
//
// As in CoDel it heeds only the *least* delay in each interval. A burst, a pause or an election leaves a queue that
// drains, and some call soon afterwards is quick again. Only a queue that stands says that more comes in than goes out.
// It has two answers to that, and the cheaper comes first:
//
//   - A server that is behind with its sockets, its inbox or its link asks for a gap between messages. A message costs it more than the call
//     inside, so this saves most of its work and refuses nothing.
//   - If calls are slow all the same, it narrows the window of reads and writes that each node may have open. The window
//     is the same for all, so it holds back the busiest nodes first, and never the only write of a quiet one.
type Governor struct {
	gap    time.Duration
	window float64 // Zero means no limit.
	credit *pb.Credit
	path   Path
	behind int // For how many intervals in a row the gap has been near its most.

	began  mono.Instant // The interval.
	lag    leastDelay
	inLink leastDelay
	held   leastDelay
	delays [waits]leastDelay
}

const (
	interval = 100 * time.Millisecond

	// A pass over the sockets takes a millisecond or two while the server keeps up.
	lagTarget = 10 * time.Millisecond
	// A gap of the most is gone again within two seconds.
	minGap, maxGap     = 20 * time.Millisecond, pb.MaxGap
	gapRises, gapFalls = 1.5, 0.8
	// A starved server has few intervals, and its nodes hear of each late. So the gap starts from how far behind it is. Much more
	// than this, and the brief lag of a failover would have every write held back for half a second.
	gapPerLag = 2

	// The first window must hold most nodes back soon, since all that gets in meanwhile is a backlog. The usual one of 4,000 has a
	// few calls open when they take their target. Beyond the pb.WriteWindow there is no other limit.
	firstWindow = 32
	// It is cut by at most this factor in an interval, and grows by at most this one: from 1 to no limit in two seconds.
	windowFalls, windowRises = 0.25, 1.5
)

// A wait is a kind of call that waits in queues of its own.
type wait int

const (
	renewing wait = iota
	reading
	writing
	waits
)

// The standing delays at which the window narrows. A renewal's leaves a lease of one second most of its time.
// The others' leave room, within timing.CallTimeout, for the queue to go on growing while the window shuts.
var targets = [waits]time.Duration{renewing: 200 * time.Millisecond, reading: 400 * time.Millisecond, writing: 400 * time.Millisecond}

// A leastDelay is the least of an interval's. It is zero if there were none, since a stall is not an overload.
type leastDelay struct {
	time.Duration
	seen bool
}

func (l *leastDelay) add(d time.Duration) {
	if !l.seen || d < l.Duration {
		*l = leastDelay{d, true}
	}
}

// A Path follows the round trip that the network alone explains. As in BBR, that is the least of some seconds'.
type Path struct {
	began        mono.Instant
	recent, last leastDelay // Since then, and in the stretch before.
}

const pathStretch = 5 * time.Second

func (p *Path) add(now mono.Instant, roundTrip time.Duration) {
	if now.Sub(p.began) >= pathStretch {
		*p = Path{began: now, last: p.recent}
	}
	p.recent.add(roundTrip)
}

// roundTrip is zero until a whole stretch has shown it, since the first few may all have waited in queues.
func (p *Path) roundTrip() time.Duration { return min(p.recent.Duration, p.last.Duration) }

// Queued takes a round trip, and returns how much longer it was than the least.
func (p *Path) Queued(now mono.Instant, roundTrip time.Duration) time.Duration {
	p.add(now, roundTrip)
	return roundTrip - p.least()
}

// least is the least that has been seen, though that be in a queue.
func (p *Path) least() time.Duration {
	if !p.last.seen {
		return p.recent.Duration
	}
	return p.roundTrip()
}

// Confirmed takes how long a majority took to confirm a leader.
func (g *Governor) Confirmed(now mono.Instant, roundTrip time.Duration) { g.path.add(now, roundTrip) }

// RoundTrip is the least of those of late.
func (g *Governor) RoundTrip() time.Duration { return g.path.least() }

// Echoed takes how long an echo from another server has spent in the network's queues. One that stands on the way to every server is in our
// own link, which is then full. That is a lag like any other, and fewer messages are its cure. After a loss, later echoes come at
// once, so a link that only loses packets is not taken for full.
func (g *Governor) Echoed(queued time.Duration) { g.inLink.add(queued) }

// Inherit takes the window that the last leader gave. Its successor has the same fleet, and its backlog besides.
func (g *Governor) Inherit(window uint32) { g.window = float64(window) }

// Lagging takes how long calls are waiting outside the replica.
func (g *Governor) Lagging(by time.Duration) { g.lag.add(by) }

// Took takes how long a leader had a call, from its arrival at any server.
func (g *Governor) Took(kind pb.Kind, waited time.Duration) {
	switch {
	case kind.Class == pb.Renewals:
		g.delays[renewing].add(waited)
	case kind.Is(pb.Write):
		g.delays[writing].add(waited)
	case kind.Is(pb.NeedsStore):
		g.delays[reading].add(waited)
	}
}

// Holding takes for how long the oldest write has been kept out of the log. Callers take turns there, so a quiet one's write is
// quick however long the queue, and the least delay would hide it.
func (g *Governor) Holding(oldest time.Duration) { g.held.add(oldest) }

// Tick lets time pass. A call may wait for two round trips and two of the disks' usual commits, which no less load would shorten.
func (g *Governor) Tick(now mono.Instant, usualCommit time.Duration) {
	if now.Sub(g.began) < interval {
		return
	}
	g.adjustGap()
	g.adjustWindow(usualCommit)
	*g = Governor{gap: g.gap, window: g.window, path: g.path, behind: g.behind, credit: pb.NewCredit(int(g.window), g.gap), began: now}
}

func (g *Governor) adjustGap() {
	if excess := g.lag.Duration + g.inLink.Duration - lagTarget; excess > 0 {
		g.gap = min(max(scale(g.gap, gapRises), minGap, gapPerLag*excess), maxGap)
	} else if g.gap = scale(g.gap, gapFalls); g.gap < minGap/2 {
		g.gap = 0
	}
	if g.behind++; g.gap < maxGap/2 {
		g.behind = 0
	}
}

// Starved reports whether the server has been far behind for longer than a burst or a pause explains.
func (g *Governor) Starved() bool { return time.Duration(g.behind)*interval >= pathStretch }

func (g *Governor) adjustWindow(usualCommit time.Duration) {
	load := 0.0 // One is just enough.
	g.delays[writing].Duration = max(g.delays[writing].Duration, g.held.Duration)
	for w, target := range targets {
		target += 2 * g.path.roundTrip()
		if wait(w) != renewing {
			target += 2 * usualCommit
		}
		load = max(load, float64(g.lag.Duration+g.delays[w].Duration)/float64(target))
	}
	switch {
	case load > 1 && g.window == 0:
		g.window = firstWindow
	case load > 1:
		g.window = max(1, g.window*max(windowFalls, 1/(load*load)))
	case g.window > pb.WriteWindow:
		g.window = 0
	default:
		g.window *= windowRises - (windowRises-1)*load
	}
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// Credit is nil while there is no limit. It is never changed afterwards.
func (g *Governor) Credit() *pb.Credit { return g.credit }

// Tighter returns a credit that keeps to both. Either may be nil.
func Tighter(a, b *pb.Credit) *pb.Credit {
	if b == nil {
		return a
	}
	return pb.NewCredit(int(a.Within(b.Window).GetWindow()), max(a.Gap(), b.Gap()))
}
