package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const panelWidth, panelHeight, gap = 200, 150, 14 // In points.

// plotScaling writes an SVG with a panel for each figure and series.
func plotScaling(path string, figures []string, medians map[[2]string]float64) error {
	tiles := draw.Tiles{Rows: len(figures), Cols: len(allSeries), PadX: gap, PadY: gap}
	canvas := vgsvg.New(vg.Length(panelWidth*tiles.Cols), vg.Length(panelHeight*tiles.Rows))
	for row, figure := range figures {
		for column, s := range allSeries {
			var costs plotter.XYs
			for _, load := range s.values {
				if cost := medians[[2]string{s.point(load).name, figure}]; cost > 0 { // Otherwise it has not been run.
					costs = append(costs, plotter.XY{X: float64(load), Y: cost})
				}
			}
			p, err := panel(figure+" by "+s.field, costs)
			if err != nil {
				return fmt.Errorf("plot %s by %s: %w", figure, s.field, err)
			}
			p.Draw(tiles.At(draw.New(canvas), column, row))
		}
	}
	return save(path, canvas)
}

// saveRow writes an SVG of a few plots side by side.
func saveRow(path string, plots ...*plot.Plot) error {
	const width, height = 330, 250
	tiles := draw.Tiles{Rows: 1, Cols: len(plots), PadX: gap, PadRight: gap}
	canvas := vgsvg.New(vg.Length(width*len(plots)), height)
	for column, p := range plots {
		p.Draw(tiles.At(draw.New(canvas), column, 0))
	}
	return save(path, canvas)
}

// titled returns a plot whose axes start at zero.
func titled(title, x, y string) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, x, y
	p.X.Min, p.Y.Min = 0, 0
	p.Legend.Top = true
	return p
}

func save(path string, canvas *vgsvg.Canvas) error {
	var svg bytes.Buffer
	_, err := canvas.WriteTo(&svg)
	return errors.Join(err, os.WriteFile(path, svg.Bytes(), 0o644))
}

// panel has axes that start at zero, so a cost in proportion to its load would follow the dotted line
// from the origin through the first point.
func panel(title string, costs plotter.XYs) (*plot.Plot, error) {
	p := titled(title, "", "")
	if len(costs) == 0 {
		return p, nil
	}
	proportion := plotter.NewFunction(func(load float64) float64 { return load * costs[0].Y / costs[0].X })
	proportion.Dashes = plotutil.Dashes(2)
	p.Add(proportion)
	return p, plotutil.AddLinePoints(p, costs)
}
