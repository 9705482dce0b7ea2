package backup

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tenure/internal/core/state"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// replayBytes is how much of a log is held in memory at once.
const replayBytes = 32 << 20

// A Recovery says how far a survivor's data reached. Of several survivors, the one with the highest
// term, and then the highest index, has everything that any of them knew to be committed.
type Recovery struct {
	Summary
	// The last entry that the backup reflects.
	Term  uint64 `json:"term,string"`
	Index uint64 `json:"index,string"`
	// How many entries, at the end, the survivor did not know to be committed. They may have been
	// acknowledged, so they are kept; they may equally be writes whose callers never heard back.
	Unconfirmed uint64 `json:"unconfirmed,string"`
	// The data had been set aside, so it may be older than what that server once held.
	SetAside bool `json:"set_aside"`
	// Which part of the directory it came from, and which others could be recovered.
	From   string   `json:"from"`
	Others []string `json:"others,omitempty"`
	// Why the log could not be read to its end, if it could not.
	LogDamage string `json:"log_damage,omitempty"`
}

// Recover writes a backup from the directory of a stopped server: its state, with its whole log
// replayed. The server's data is left as it was. For from, see datadir.Salvage.
func Recover(d disk.Disk, dir, from string, w io.Writer, now time.Time) (r Recovery, err error) {
	err = datadir.Salvage(d, dir, from, func(remains datadir.Remains) error {
		confirmed, err := replay(d, remains)
		if errors.Is(err, errLog) {
			r.LogDamage = err.Error()
		} else if err != nil {
			return err
		}
		head, err := remains.Store.Head()
		if err != nil {
			return err
		}
		r.Term = head.Applied.GetTerm()
		r.Index = head.Applied.GetIndex()
		r.SetAside = remains.SetAside()
		r.From = remains.Home
		r.Others = remains.Others
		r.Unconfirmed = r.Index - min(r.Index, confirmed)
		r.Summary, err = Write(w, remains.Store, now)
		return err
	})
	return r, err
}

// errLog marks damage to the log. The state is still whole, as of the last entry replayed.
var errLog = errors.New("the log is damaged")

func blameLog(err error) error {
	if errors.Is(err, disk.ErrCorrupt) {
		return fmt.Errorf("%w: %v", errLog, err)
	}
	return err
}

// replay brings the state to the end of the log, and returns the last index known to be committed.
func replay(d disk.Disk, remains datadir.Remains) (confirmed uint64, err error) {
	head, err := remains.Store.Head()
	if err != nil {
		return 0, err
	}
	applied := head.Applied.GetIndex()
	log, err := raftlog.OpenReadOnly(d, remains.LogDir)
	if err != nil {
		return applied, blameLog(err)
	}
	defer log.Close()
	if held, err := log.Holds(head.Applied); err != nil {
		return applied, blameLog(err)
	} else if !held {
		return applied, fmt.Errorf("%w: it does not hold entry %d, where the state is", errLog, applied)
	}
	err = replayFrom(log, applied+1, remains.Store)
	if err == nil && log.SyncedWrites() < remains.LogWrites {
		err = fmt.Errorf("%w: it has lost its last %d writes", errLog, remains.LogWrites-log.SyncedWrites())
	}
	return max(applied, log.HardState().GetCommit()), err
}

func replayFrom(log *raftlog.Log, next uint64, s *store.Store) error {
	for limit := replayBytes; ; {
		entries, err := log.Read(next, limit)
		switch {
		case err != nil && limit > 0:
			limit /= 2 // Close in on the damage, to save what lies before it.
			continue
		case err != nil || len(entries) == 0:
			return blameLog(err)
		}
		if err := s.Update(func(w state.Writer) error { return state.Replay(w, entries) }); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
}
