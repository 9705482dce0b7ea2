package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// A Recovery says how far a survivor's data reached.
//
// Of several, the one with the highest term and then the highest index is the best, as in an election, once those
// are set apart that lack an entry which another knows to be committed. An election needs no such step, because it hears
// from a majority. Among fewer, the highest term may be that of a leader whose entries were all replaced.
type Recovery struct {
	Summary
	// The last entry that the backup reflects.
	Term  uint64 `json:"term,string"`
	Index uint64 `json:"index,string"`
	// How many entries, at the end, the survivor did not know to be committed. They may have been
	// acknowledged, so they are kept; they may equally be writes whose callers never heard back.
	Unconfirmed uint64 `json:"unconfirmed,string"`
	// The last entry that it knew to be committed, and the last of each term among the unconfirmed.
	Committed Entry   `json:"committed"`
	TermEnds  []Entry `json:"unconfirmed_term_ends,omitempty"`
	// A mark for each of the last terms that have committed a command, oldest first. Two recoveries are of
	// different histories if neither has the other's last mark, and neither ends before the other's marks begin.
	Marks []string `json:"marks,omitempty"`
	// The revision at which an operator last gave up another history for this one, or zero.
	LossAcceptedAt uint64 `json:"loss_accepted_at,string"`
	// The data had been set aside, so it may be older than what that server once held.
	SetAside bool `json:"set_aside"`
	// Which part of the directory it came from, and which others could be recovered.
	From   string   `json:"from"`
	Others []string `json:"others,omitempty"`
	// Why the log could not be read to its end, if it could not.
	LogDamage string `json:"log_damage,omitempty"`
}

// An Entry names one of the log's.
type Entry struct {
	Term  uint64 `json:"term,string"`
	Index uint64 `json:"index,string"`
}

// Recover writes a backup from the directory of a stopped server: its state, with its whole log
// replayed. The server's data is left as it was. For from, see datadir.Salvage.
func Recover(d disk.Disk, dir, from string, w io.Writer, now time.Time) (r Recovery, err error) {
	err = datadir.Salvage(d, dir, from, func(remains datadir.Remains) error {
		head, err := remains.Store.Head()
		if err != nil {
			return err
		}
		log, err := raftlog.Salvage(d, remains.LogDir, head.Applied)
		if errors.Is(err, syscall.EIO) { // A bad sector is damage. Any other refusal is for the operator to put right.
			log.Short = cmp.Or(log.Short, "part of it cannot be read, which may have held later entries") + fmt.Sprintf(" (%v)", err)
		} else if err != nil {
			return fmt.Errorf("read the log: %w", err)
		}
		r = reach(head.Applied, log)
		committed := len(log.Entries) - int(r.Unconfirmed)
		if err := replay(remains.Store, log.Entries[:committed]); err != nil {
			return err
		}
		if err := errors.Join(r.markHistory(remains.Store), replay(remains.Store, log.Entries[committed:])); err != nil {
			return err
		}
		switch {
		case remains.LogOvertaken:
		case log.Short != "":
			r.LogDamage = "the log is damaged: " + log.Short
		case log.Writes < remains.LogWrites:
			r.LogDamage = fmt.Sprintf("the log is damaged: it has lost its last %d writes", remains.LogWrites-log.Writes)
		}
		r.SetAside = remains.SetAside()
		r.From = remains.Home
		r.Others = remains.Others
		r.Summary, err = Write(w, remains.Store, now)
		return err
	})
	return r, err
}

// reach describes how far a state goes with a log replayed on it.
func reach(applied *wire.EntryID, log raftlog.Salvaged) (r Recovery) {
	last := Entry{applied.GetTerm(), applied.GetIndex()}
	r.Committed = last
	for i, e := range log.Entries {
		last = Entry{e.GetTerm(), e.GetIndex()}
		if last.Index <= log.Commit {
			r.Committed = last
		} else if i+1 == len(log.Entries) || log.Entries[i+1].GetTerm() != last.Term {
			r.TermEnds = append(r.TermEnds, last)
		}
	}
	r.Term = last.Term
	r.Index = last.Index
	r.Unconfirmed = last.Index - r.Committed.Index
	return r
}

// markHistory takes a state that has only what is known to be committed. It goes by the numbers that leaders draw, since two histories can have the same terms and indexes.
func (r *Recovery) markHistory(s *store.Store) error {
	const maxMarks = 16
	proposals, err := state.Proposals(s)
	if err != nil {
		return err
	}
	for _, p := range proposals {
		r.Marks = append(r.Marks, fmt.Sprintf("%d:%08x", p.Term, uint32(p.Proposer)))
	}
	r.Marks = r.Marks[max(0, len(r.Marks)-maxMarks):]
	head, err := s.Head()
	r.LossAcceptedAt = head.GetLossAcceptedAt()
	return err
}

func replay(s *store.Store, entries []*raftpb.Entry) error {
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size < raftlog.BatchBytes; n++ {
			size += len(entries[n].Data)
		}
		if err := s.Update(func(w state.Writer) error { return state.Replay(w, entries[:n]) }); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}
