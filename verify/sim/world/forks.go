package world

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/verify/sim/spec"
)

// A fork is what the ledger knows of a history that was lost.
type fork struct {
	lost  map[uint64]bool // The ids that may have a part of it, and so may have to be given up.
	epoch uint64          // Once the loss is accepted. Earlier terms and configurations may be of either history.
}

// Fork says that servers are about to be put back in time together, and which others may have the history that they lose. That is beyond
// what the promises cover. Until FollowAgain only a panic is a violation, and the caller must check what the nodes make of it.
func (w *World) Fork(lost ...*Server) {
	w.Logf("", "history forks")
	w.forked = true
	w.fork.lost = map[uint64]bool{}
	for _, s := range lost {
		w.fork.lost[s.ID()] = true
	}
}

// FollowAgain waits for a leader in the epoch of an accepted loss, and reports whether one came. Its history is then the
// true one, and the ledger holds the world to its promises again. Tokens must go on above those of the lost history.
func (w *World) FollowAgain() bool {
	began := func() bool {
		s := w.Leader()
		return s != nil && s.host.store.applied.Index == s.disk.Last() && len(s.host.appends) == 0 && s.Status().Description.Configuration.Epoch > w.fork.epoch
	}
	if !w.RunUntil(5*Promptly, began) {
		return false
	}
	w.Logf("", "the loss has been accepted")
	h := w.Leader().host
	w.members = must(state.Members(h.store))
	w.configurations = slices.Clone(w.members.Configurations)
	w.fork.epoch = w.Config().Epoch
	w.revision = must(state.Head(h.store)).Revision
	w.committed = nil
	for index := range h.store.applied.Index + 1 {
		w.committed = append(w.committed, commitment{term: h.disk.term(max(index, h.disk.Base.Index)), at: w.now, by: h.latestTerm, config: w.Config()})
	}
	for index := h.disk.Base.Index + 1; index <= h.disk.Last(); index++ {
		w.written[position{index, h.disk.term(index)}] = h.disk.Entry(index)
	}
	clear(w.digests)
	w.stored(h.Server, h.store)
	clear(w.live)
	for _, lease := range must(state.ListLeases(h.store, &pb.ListLeasesRequest{})).Leases {
		w.live[lease.Shard] = lease.Token
	}
	w.forked = false
	return true
}

func (l *Ledger) checkNobodyParts(h *host, fx *replica.Effects) {
	for _, send := range fx.Sends {
		if send.Envelope.Gossip.GetPartedBoot() != 0 && l.fork.epoch == 0 {
			l.world.Violate(honestDisk, "%s takes %s for a server with another history", h, send.Address)
		}
	}
}

func (n *Node) checkNoFalseAlarm(troubles []error) {
	for _, trouble := range troubles {
		if pb.RefusalOf(trouble).GetHistoryLost() && n.w.fork.epoch == 0 {
			n.w.Violate(spec.NoFalseAlarm, "%s is told %v", n.Name, trouble)
		}
	}
}
