package workload

import "slices"

// circleShare is how many nodes a circle has for each replica of a shard. Promises cost by pairs of nodes, and a real node has a machine
// to pay for its 400 peers. A circle of six has 30 pairs.
const circleShare = 2

// CircleSize is how many nodes a circle has, unless some are left over.
func (w *Workload) CircleSize() int { return circleShare * w.Replicas }

// circles cuts pools into the small ones of the failsafe. The nodes are dealt out in turn, so a fault of a range takes a part of many.
func (w *Workload) circles(pools [][][]int32) (all [][][]int32) {
	for _, zones := range pools {
		count := w.Nodes
		for _, nodes := range zones {
			count = min(count, max(1, len(nodes)*len(zones)/w.CircleSize()))
		}
		for first := range count {
			circle := make([][]int32, len(zones))
			for zone, nodes := range zones {
				for i := first; i < len(nodes); i += count {
					circle[zone] = append(circle[zone], nodes[i])
				}
			}
			all = append(all, circle)
		}
	}
	return all
}

// wiredCircles is how many have connections of their own between their nodes: 60 nodes, with three replicas.
const wiredCircles = 10

// Wired returns the nodes of those.
func (w *Workload) Wired() map[int32]bool {
	wired, circles := map[int32]bool{}, w.Pools()
	for _, circle := range circles[:min(wiredCircles, len(circles))] {
		for _, node := range slices.Concat(circle...) {
			wired[node] = true
		}
	}
	return wired
}
