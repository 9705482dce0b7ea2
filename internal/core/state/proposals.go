package state

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
)

// Includes reports whether a state has applied a proposal, and so everything that came before it in its
// proposer's log. That can be told long after the log was trimmed, because a state keeps the last proposal
// of every term, for about 50 bytes an election.
func Includes(r Reader, p *wire.Proposal) (bool, error) {
	last := new(wire.Proposal)
	err := get(r, proposalKey(p), last)
	return last.Proposer == p.Proposer && last.Index >= p.Index, err
}

// Proposals returns the last that a state has applied of each term, oldest first.
func Proposals(r Reader) (all []*wire.Proposal, err error) {
	err = scan(r, proposalPrefix, "", func(p *wire.Proposal) bool {
		all = append(all, p)
		return true
	})
	slices.SortFunc(all, func(a, b *wire.Proposal) int { return cmp.Compare(a.Index, b.Index) })
	return all, err
}

// LastProposal returns the last that a state has applied, or nil.
func LastProposal(r Reader) (*wire.Proposal, error) {
	all, err := Proposals(r)
	if len(all) == 0 {
		return nil, err
	}
	return all[len(all)-1], err
}

// ProposalIn returns nil for an entry that is only Raft's, or a step of a reshape.
func ProposalIn(e *raftpb.Entry) *wire.Proposal {
	batch, err := BatchIn(e)
	if err != nil {
		return nil
	}
	return proposalOf(e, batch)
}

// BatchIn returns an entry's commands. Their names and values point into it. A configuration entry has none.
func BatchIn(e *raftpb.Entry) (*wire.Batch, error) {
	if e.GetType() != raftpb.EntryNormal {
		return &wire.Batch{}, nil
	}
	batch, err := wire.DecodeBatch(e.Data)
	if err != nil {
		return nil, fmt.Errorf("%w: entry %d: %v", ErrCorrupt, e.GetIndex(), err)
	}
	return batch, nil
}

func proposalOf(e *raftpb.Entry, batch *wire.Batch) *wire.Proposal {
	if batch.Proposer == 0 {
		return nil
	}
	return &wire.Proposal{Proposer: batch.Proposer, Term: e.GetTerm(), Index: e.GetIndex()}
}

func (m *Memory) noteProposal(p *wire.Proposal) {
	switch n := len(m.proposals); {
	case p == nil:
	case n > 0 && m.proposals[n-1].Term == p.Term:
		m.proposals[n-1] = p
	default:
		m.proposals = append(m.proposals, p)
	}
}

func proposalKey(p *wire.Proposal) []byte { return fmt.Appendf(nil, "%s%d", proposalPrefix, p.Term) }
