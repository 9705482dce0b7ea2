package world

import (
	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/spec"
)

// Fork says that servers are about to be put back in time together, which is beyond what the promises cover. From here on
// the ledger follows no history, only a panic is a violation, and the caller must check what the nodes make of it.
func (w *World) Fork() {
	w.Logf("", "history forks")
	w.forked = true
}

func (n *Node) checkNoFalseAlarm(troubles []error) {
	for _, trouble := range troubles {
		if pb.RefusalOf(trouble).GetHistoryLost() {
			n.w.Violate(spec.NoFalseAlarm, "%s is told %v", n.Name, trouble)
		}
	}
}
