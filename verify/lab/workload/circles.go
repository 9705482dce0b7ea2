package workload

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
