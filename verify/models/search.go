package models

import (
	"slices"
	"strings"
)

// search goes breadth first through every world that can follow start, and skips those whose essence it has seen. It returns how many
// there were, and one of the shortest stories that end badly, if there is any.
func search[W comparable](start W, next func(W, func(W, step)), essence func(W) W, bad func(W) bool) (states int, story string) {
	worlds, parents := []W{start}, []int32{0}
	seen := map[W]struct{}{essence(start): {}}
	for at := 0; at < len(worlds); at++ {
		if bad(worlds[at]) {
			return len(worlds), tell(next, worlds, parents, at)
		}
		next(worlds[at], func(w W, _ step) {
			key := essence(w)
			if _, known := seen[key]; !known {
				seen[key] = struct{}{}
				worlds = append(worlds, w)
				parents = append(parents, int32(at))
			}
		})
	}
	return len(worlds), ""
}

func tell[W comparable](next func(W, func(W, step)), worlds []W, parents []int32, end int) string {
	var steps []string
	for at := end; at != 0; at = int(parents[at]) {
		var taken step
		next(worlds[parents[at]], func(w W, s step) {
			if w == worlds[at] {
				taken = s
			}
		})
		steps = append(steps, taken.String())
	}
	slices.Reverse(steps)
	return strings.Join(steps, "; ")
}
