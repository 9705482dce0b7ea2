package history

import (
	"cmp"
	"slices"
	"time"
)

// A ClockReading says that when its machine's clock read At, it was Ahead of the run's clock, give or
// take Error.
type ClockReading struct {
	At           Time
	Ahead, Error time.Duration
}

// maxDrift is how fast two machines' clocks are taken to part, at most. We have seen 40 in a million.
const maxDrift = 200e-6

func driftIn(d time.Duration) time.Duration { return time.Duration(maxDrift * float64(d)) }

// A course is one machine's readings, in order.
type course []ClockReading

// newCourse narrows each reading by its neighbours. One exchange that sat in a queue says little, but
// the clock cannot have drifted far since a quick one.
func newCourse(readings []ClockReading) course {
	c := course(slices.Clone(readings))
	slices.SortFunc(c, func(a, b ClockReading) int { return cmp.Compare(a.At, b.At) })
	for i := 1; i < len(c); i++ {
		c[i].narrow(c[i-1])
	}
	for i := len(c) - 2; i >= 0; i-- {
		c[i].narrow(c[i+1])
	}
	return c
}

// narrow keeps the part of r that the other reading allows. If there is none, the clock has moved
// faster than maxDrift; r then stands, and the step between the two shows in the course's error.
func (r *ClockReading) narrow(other ClockReading) {
	reach := other.Error + driftIn((r.At - other.At).Abs())
	low := max(r.Ahead-r.Error, other.Ahead-reach)
	high := min(r.Ahead+r.Error, other.Ahead+reach)
	if low <= high {
		r.Ahead = (low + high) / 2
		r.Error = (high - low) / 2
	}
}

// ahead interpolates between the readings, so that times keep their order.
func (c course) ahead(at Time) time.Duration {
	i, _ := slices.BinarySearchFunc(c, at, func(r ClockReading, at Time) int { return cmp.Compare(r.At, at) })
	if i == 0 || i == len(c) {
		return c[max(i-1, 0)].Ahead
	}
	a, b := c[i-1], c[i]
	return a.Ahead + time.Duration(float64(b.Ahead-a.Ahead)*float64(at-a.At)/float64(b.At-a.At))
}

// error bounds how wrong ahead can be, up to the given time.
func (c course) error(until Time) time.Duration {
	last := c[len(c)-1]
	worst := last.Error + driftIn(max(until-last.At, 0))
	for i, b := range c[1:] {
		a := c[i]
		wander := max(driftIn(b.At-a.At)/2, (b.Ahead - a.Ahead).Abs())
		worst = max(worst, max(a.Error, b.Error)+wander)
	}
	return worst
}

// correctDrift sets right the times of each machine that measured its clock, and states the error that
// is left. A record of one machine stays as it was written, since its times agree with each other.
func correctDrift(parts []*part) {
	machines := map[string][]*part{}
	for _, p := range parts {
		if len(p.Origins) > 0 {
			machines[p.Origins[0].Machine] = append(machines[p.Origins[0].Machine], p)
		}
	}
	if len(machines) < 2 {
		return
	}
	for _, own := range machines {
		var readings []ClockReading
		var latest Time
		for _, p := range own {
			readings = append(readings, p.ClockReadings...)
			for i := range p.ops {
				latest = max(latest, p.ops[i].Sent, p.ops[i].Ended)
			}
		}
		if len(readings) == 0 {
			continue
		}
		c := newCourse(readings)
		for _, p := range own {
			p.setBack(c.ahead)
			p.Origins[0].ClockError = c.error(latest)
		}
	}
}
