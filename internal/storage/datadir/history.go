package datadir

import (
	"errors"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// ErrOtherHistory means that Install or Mend has changed nothing, since this directory may have the only copy of what was acknowledged.
var ErrOtherHistory = errors.New("this server has committed entries that the cluster's snapshot lacks")

// A reach is how far a state has got. A part of the state that cannot be read is left at zero.
type reach struct {
	applied uint64
	last    *wire.Proposal
}

func reachOf(s *store.Store) reach {
	if s == nil {
		return reach{}
	}
	head, _ := s.Head()
	last, _ := state.LastProposal(s)
	return reach{head.GetApplied().GetIndex(), last}
}

func (d *dirFiles) reachAt(path string) reach {
	s, err := store.OpenReadOnly(d.disk, path)
	if err != nil {
		return reach{}
	}
	defer s.Close()
	return reachOf(s)
}

// lastProposal returns the last proposal, up to an index, that the state or its log knows to be committed, or nil.
func (r reach) lastProposal(log *raftlog.Log, through uint64) *wire.Proposal {
	base, end := log.Bounds()
	committed := max(r.applied, log.HardState().GetCommit())
	for index := min(through, committed, end.Index); index > base.Index; index-- {
		if entries, _ := log.Read(index, 0); len(entries) > 0 {
			if p := state.ProposalIn(entries[0]); p != nil {
				return p
			}
		}
	}
	if r.last.GetIndex() > through {
		return nil
	}
	return r.last
}

// checkHistory refuses a staged store that lacks a committed proposal. A higher index does not prove that the store has it, since a majority may have
// been rolled back.
func (d *dirFiles) checkHistory(staged string, committed *wire.Proposal) error {
	if committed == nil {
		return nil
	}
	s, err := store.OpenReadOnly(d.disk, staged)
	if err != nil {
		return err
	}
	defer s.Close()
	included, err := state.Includes(s, committed)
	if err == nil && !included {
		return ErrOtherHistory
	}
	return err
}
