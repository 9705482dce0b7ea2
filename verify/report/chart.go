package report

import (
	"fmt"
	"math"
	"strings"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
)

// The plot's size, in the units of its SVG. page.html leaves room around it for the labels.
const (
	plotWidth  = 1000
	plotHeight = 170
	// markerGap keeps the numbers of events that fire together from covering each other.
	markerGap = 19
	// colours is how many page.html defines.
	colours = 10
)

// A series is one value for each step of the timed period. NaN leaves a gap, and +Inf goes to the top.
type series struct {
	name   string
	step   time.Duration
	values []float64
	filled bool
}

// A chart is laid out and ready for page.html to draw.
type chart struct {
	Title, Caption string
	Lines          []line
	Across, Up     []tick
	Markers        []marker
}

type line struct {
	Name, Path string
	Colour     int
	Filled     bool
}

type tick struct {
	At    float64
	Label string
}

// A marker is an event: a line at X, its number at LabelX, and a band for as long as it lasted.
type marker struct {
	X, LabelX, Width float64
	Number           int
	Text             string
}

// A scale, given the range of the data, returns round values that span it and a way to map a value to
// a fraction of that span.
type scale func(low, high float64) (ticks []float64, fraction func(float64) float64)

func linearScale(_, high float64) (ticks []float64, fraction func(float64) float64) {
	step := roundStep(high / 4)
	for i := 0.0; i <= math.Ceil(high/step); i++ {
		ticks = append(ticks, i*step)
	}
	return ticks, func(v float64) float64 { return v / ticks[len(ticks)-1] }
}

func logScale(low, high float64) (ticks []float64, fraction func(float64) float64) {
	bottom, top := math.Floor(math.Log10(max(low, 0.01))), math.Floor(math.Log10(high))+1
	for power := bottom; power <= top; power++ {
		ticks = append(ticks, math.Pow(10, power))
	}
	return ticks, func(v float64) float64 { return (math.Log10(v) - bottom) / (top - bottom) }
}

// roundStep returns the first of 1, 2, 5, 10, ..., at any power of ten, that is no less than least.
func roundStep(least float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}

func draw(r *judge.Result, title, caption string, scale scale, all ...series) chart {
	c, length := chart{Title: title, Caption: caption}, max(r.Ended-r.Began, time.Second)
	x := func(t time.Duration) float64 { return finite(plotWidth * float64(min(t, length)) / float64(length)) }
	ticks, fraction := scale(extent(all))
	y := func(v float64) float64 { return finite(plotHeight * (1 - min(max(fraction(v), 0), 1))) }

	for _, v := range ticks {
		c.Up = append(c.Up, tick{y(v), number(v)})
	}
	step := time.Duration(roundStep(float64(length) / 12))
	for t := time.Duration(0); t <= length; t += step {
		c.Across = append(c.Across, tick{x(t), number(t.Seconds()) + " s"})
	}
	for i, s := range all {
		c.Lines = append(c.Lines, line{Name: s.name, Path: s.path(x, y), Colour: i % colours, Filled: s.filled})
	}
	for i, e := range r.Events {
		if e.Fired == history.Never {
			continue
		}
		m := marker{X: x(e.Fired - r.Began), Number: i + 1, Text: eventText(e)}
		m.LabelX = m.X
		for _, other := range c.Markers {
			if math.Abs(other.LabelX-m.LabelX) < markerGap {
				m.LabelX = other.LabelX + markerGap
			}
		}
		if e.Ended != history.Never {
			m.Width = finite(x(e.Ended-r.Began) - m.X)
		}
		c.Markers = append(c.Markers, m)
	}
	return c
}

// extent returns a range that holds every finite value, and 1.
func extent(all []series) (low, high float64) {
	low, high = 1, 1
	for _, s := range all {
		for _, v := range s.values {
			if !math.IsNaN(v) && !math.IsInf(v, 0) {
				low, high = min(low, v), max(high, v)
			}
		}
	}
	return low, high
}

// path draws the series as steps, since each value stands for a stretch of time.
func (s series) path(x func(time.Duration) float64, y func(float64) float64) string {
	var b strings.Builder
	drawing := s.filled
	if s.filled {
		fmt.Fprintf(&b, "M0 %d", plotHeight)
	}
	for i, v := range s.values {
		switch from := time.Duration(i) * s.step; {
		case math.IsNaN(v):
			drawing = false
		case drawing:
			fmt.Fprintf(&b, "V%.1fH%.1f", y(v), x(from+s.step))
		default:
			fmt.Fprintf(&b, "M%.1f %.1fH%.1f", x(from), y(v), x(from+s.step))
			drawing = true
		}
	}
	if s.filled {
		fmt.Fprintf(&b, "V%d", plotHeight)
	}
	return b.String()
}
