package report

import (
	"bytes"
	"html/template"
	"image/color"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"tenure/verify/history"
	"tenure/verify/judge"
)

const chartWidth, chartHeight, legendWidth = 820, 170, 70 // In points.

// A chart shows some series over the timed period.
type chart struct {
	Title, Caption string
	logarithmic    bool
	series         []series
}

// A series is one value for each step of the timed period. NaN leaves a gap, and +Inf goes to the top.
type series struct {
	name   string
	step   time.Duration
	values []float64
}

// SVG draws the chart, with a numbered line for each event.
func (c chart) SVG(r *judge.Result) (template.HTML, error) {
	p := plot.New()
	p.X.Min, p.X.Max = 0, max(r.Ended-r.Began, time.Second).Seconds()
	p.Y.Min, p.Y.Max = c.extent()
	if c.logarithmic {
		p.Y.Scale = plot.LogScale{}
		p.Y.Tick.Marker = plot.LogTicks{Prec: -1}
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color = nil
	grid.Horizontal.Color = color.Gray{Y: 225}
	p.Add(grid)
	p.Add(events(r, p.Y)...)
	for i, s := range c.series {
		style := draw.LineStyle{Color: plotutil.DarkColors[(i+2)%len(plotutil.DarkColors)], Width: 1.2}
		for _, points := range s.steps(p.Y) {
			p.Add(&plotter.Line{XYs: points, LineStyle: style})
		}
		p.Legend.Add(s.name, &plotter.Line{LineStyle: style})
	}
	p.Legend.Top = true
	p.Legend.XOffs = legendWidth

	canvas := vgsvg.New(chartWidth, chartHeight)
	p.Draw(draw.Crop(draw.New(canvas), 0, -legendWidth, 0, 0))
	var file bytes.Buffer
	if _, err := canvas.WriteTo(&file); err != nil {
		return "", err
	}
	_, element, _ := strings.Cut(file.String(), "<svg") // A page has no use for the XML declaration.
	return template.HTML("<svg" + element), nil
}

// extent returns a range that holds every finite value, and 1.
func (c chart) extent() (low, high float64) {
	low, high = 1, 1
	for _, s := range c.series {
		for _, v := range s.values {
			if !math.IsNaN(v) && !math.IsInf(v, 0) {
				low = min(low, v)
				high = max(high, v)
			}
		}
	}
	if c.logarithmic {
		return max(low/2, 0.01), 2 * high
	}
	return 0, 1.1 * high
}

// steps returns each unbroken part of the series as steps, since a value stands for a stretch of time.
func (s series) steps(y plot.Axis) (parts []plotter.XYs) {
	for i, v := range s.values {
		if math.IsNaN(v) {
			continue
		}
		if i == 0 || math.IsNaN(s.values[i-1]) {
			parts = append(parts, nil)
		}
		from := float64(i) * s.step.Seconds()
		v = min(max(v, y.Min), y.Max)
		last := &parts[len(parts)-1]
		*last = append(*last, plotter.XY{X: from, Y: v}, plotter.XY{X: from + s.step.Seconds(), Y: v})
	}
	return parts
}

// events marks when each fired, with its number in the timeline. Those that fired together share a mark.
func events(r *judge.Result, y plot.Axis) (marks []plot.Plotter) {
	together := (r.Ended - r.Began) / 50
	labels := plotter.XYLabels{}
	for i, e := range r.Events {
		if e.Fired == history.Never {
			continue
		}
		x := (e.Fired - r.Began).Seconds()
		marks = append(marks, &plotter.Line{
			XYs:       plotter.XYs{{X: x, Y: y.Min}, {X: x, Y: y.Max}},
			LineStyle: draw.LineStyle{Color: color.Gray{Y: 150}, Width: 0.5, Dashes: plotutil.Dashes(2)},
		})
		near := slices.IndexFunc(labels.XYs, func(at plotter.XY) bool { return math.Abs(at.X-x) < together.Seconds() })
		if near >= 0 {
			labels.Labels[near] += "," + strconv.Itoa(i+1)
			continue
		}
		labels.XYs = append(labels.XYs, plotter.XY{X: x, Y: y.Max})
		labels.Labels = append(labels.Labels, strconv.Itoa(i+1))
	}
	numbers, _ := plotter.NewLabels(labels) // It refuses only points that are not finite.
	return append(marks, numbers)
}
