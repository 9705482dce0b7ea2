package main

import (
	"bytes"
	"fmt"
	"slices"
)

// The size of a panel, and of the margin around its axes.
const panelWidth, panelHeight, margin = 230, 180, 36

// plot draws a panel for each figure and series. Axes start at zero, so a cost in proportion to its load
// would follow the dotted line from the origin through the first point.
func plot(figures []string, medians map[[2]string]float64) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="11" text-anchor="middle">`+"\n",
		panelWidth*len(allSeries), panelHeight*len(figures))
	fmt.Fprintln(&b, `<rect width="100%" height="100%" fill="white"/>`)
	for row, figure := range figures {
		for column, s := range allSeries {
			var costs []float64
			for _, v := range s.values {
				costs = append(costs, medians[[2]string{s.point(v).name, figure}])
			}
			fmt.Fprintf(&b, `<g transform="translate(%d %d)">`+"\n", column*panelWidth+margin, (row+1)*panelHeight-margin)
			panel(&b, figure+" by "+s.field, s.values, costs)
			fmt.Fprintln(&b, "</g>")
		}
	}
	fmt.Fprintln(&b, "</svg>")
	return b.Bytes()
}

func panel(b *bytes.Buffer, title string, loads []int, costs []float64) {
	const width, height = panelWidth - 2*margin, panelHeight - 2*margin
	fmt.Fprintf(b, `<text x="%d" y="%d" font-weight="bold">%s</text>`+"\n", width/2, -height-22, title)
	fmt.Fprintf(b, `<path d="M0 %dV0H%d" fill="none" stroke="gray"/>`+"\n", -height, width)
	var line string
	for i, cost := range costs {
		if cost == 0 { // It has not been run.
			continue
		}
		x, y := width*float64(loads[i])/float64(slices.Max(loads)), -height*cost/slices.Max(costs)
		if line == "" {
			reach := min(width/x, height/-y)
			fmt.Fprintf(b, `<path d="M0 0L%.1f %.1f" stroke="gray" stroke-dasharray="2"/>`+"\n", x*reach, y*reach)
		}
		line += fmt.Sprintf("%.1f,%.1f ", x, y)
		fmt.Fprintf(b, `<circle cx="%.1f" cy="%.1f" r="3" fill="teal"/>`, x, y)
		fmt.Fprintf(b, `<text x="%.1f" y="%.1f">%.4g</text><text x="%.1f" y="14">%d</text>`+"\n", x, y-7, cost, x, loads[i])
	}
	fmt.Fprintf(b, `<polyline points="%s" fill="none" stroke="teal"/>`+"\n", line)
}
