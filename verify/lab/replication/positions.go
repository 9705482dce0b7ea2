package replication

import (
	"slices"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/workload"
)

const (
	// WriteEvery is how often a holder writes. Its first write is its token.
	WriteEvery = time.Millisecond
	// MaxLag is the longest that a write takes to reach a standby.
	MaxLag = 200 * time.Millisecond
	// Rejoin is how long a replica that has been away keeps its old data, which may be a fork, before it follows again.
	Rejoin = time.Second

	// A standby's lag rises to MaxLag and falls to nothing once in this long, or in up to twice as long. It must be over twice
	// MaxLag, or the standby would go backwards.
	lagPeriod = 2 * time.Second

	// never is earlier than any reign.
	never = -history.Never / 2
)

// A Position is the last write that a replica has: the reign in which it was made, and how many there have been in all.
type Position struct {
	Reign  Reign
	Offset uint32
}

// Read returns where a node's replica stands, and the last token that is in its data.
func (t *Table) Read(node, shard int32, now history.Time) (p Position, epoch uint64) {
	p = t.position(shard, t.latest[shard].Load(), t.placeOf(node, shard), now)
	return p, t.reigns[p.Reign].token
}

// Latest returns the shard's latest reign.
func (t *Table) Latest(shard int32) Reign { return t.latest[shard].Load() }

// position is the whole model. A holder has its own writes. A standby has those that were made a lag before it was last in touch
// with the holder. Until the first of them arrives, it has what it had before.
func (t *Table) position(shard int32, number Reign, place int32, now history.Time) Position {
	if number == 0 {
		return Position{}
	}
	r, nodes := &t.reigns[number], t.plan.NodesOf(shard)
	upTo := t.wrote(r, nodes, now)
	if place != r.holder {
		heard := t.inTouch(r, nodes, place, now)
		if upTo = min(heard-t.lag(shard, place, heard), t.wrote(r, nodes, heard)); upTo < r.began {
			return t.inheritance(number)[place]
		}
	}
	return Position{number, r.first + uint32((upTo-r.began)/WriteEvery)}
}

// wrote returns the time of a holder's last write, as of now. One that was frozen makes up for it when it wakes within its lease.
func (t *Table) wrote(r *reign, nodes []int32, now history.Time) history.Time {
	holder, until := nodes[r.holder], history.Time(r.until.Load())
	if until == Kept {
		until = history.Time(t.kept[holder].Load())
	}
	return max(r.began, t.last(holder, min(now, until), func(c *change) (history.Time, bool) { return c.at, c.runs() && c.life == r.life }))
}

// inTouch returns when a standby last received from the holder, as of now.
func (t *Table) inTouch(r *reign, nodes []int32, place int32, now history.Time) history.Time {
	receives := func(c *change) (history.Time, bool) {
		if c.hasBeenUp {
			return c.at + Rejoin, c.up()
		}
		return c.at, c.up()
	}
	sends := func(c *change) (history.Time, bool) { return c.at, c.up() && c.life == r.life }
	if r.released.Load() {
		// The holder's last writes are on their way to the standbys that it had then, even if it is gone the next moment.
		if end := history.Time(r.until.Load()); t.last(nodes[place], end, receives) == end {
			return t.last(nodes[place], now, receives)
		}
	}
	for now >= r.began {
		sent := t.last(nodes[r.holder], now, sends)
		if now = t.last(nodes[place], sent, receives); now == sent {
			break
		}
	}
	return now
}

// last returns the latest time, up to the given one, at which something was so of a node. The test says whether it is so under a change, and from when.
func (t *Table) last(node int32, upTo history.Time, test func(*change) (from history.Time, so bool)) history.Time {
	for i := t.changed[node].Load(); i != 0; i = t.changes[i].previous {
		if from, so := test(&t.changes[i]); so && from <= upTo {
			return upTo
		}
		upTo = min(upTo, t.changes[i].at)
	}
	return never
}

func (t *Table) lag(shard, place int32, at history.Time) time.Duration {
	own := t.plan.LagSeed(shard, place)
	period := lagPeriod + time.Duration(own*float64(lagPeriod))
	// Periods differ by up to a second, so an hour's head start scatters the phases.
	into := (max(at, 0) + time.Hour) % period
	return 2 * MaxLag * min(into, period-into) / period
}

// confirmed returns the last write of a reign that its holder told a client of. Under a quorum that needs enough copies, while the holder still writes.
func (t *Table) confirmed(shard int32, number Reign, now history.Time) Position {
	r := &t.reigns[number]
	if number == 0 || t.plan.Positions != workload.Quorum {
		return t.position(shard, number, r.holder, now)
	}
	end := t.wrote(r, t.plan.NodesOf(shard), now)
	offsets := make([]uint32, 0, 8)
	for place := range int32(t.plan.Replicas) {
		if p := t.position(shard, number, place, end); p.Reign == number {
			offsets = append(offsets, p.Offset)
		}
	}
	if len(offsets) < t.plan.Copies() {
		return Position{}
	}
	slices.Sort(offsets)
	return Position{number, offsets[len(offsets)-t.plan.Copies()]}
}
