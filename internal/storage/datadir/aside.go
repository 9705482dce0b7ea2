package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// An aside is data that has been set aside. It may never vote again, and yet may be the only copy of something that was acknowledged. Only DropAsides
// deletes an aside, and only Vouch changes one.
type aside struct {
	*pb.Aside
	// Its last proposal, committed or not: any of them may have been acknowledged.
	last *wire.Proposal
	// Whether all of it could be examined. If not, a recovery might find proposals after last.
	surveyed bool
	// The errors with which the system refused to read its identity, and its other files. Unlike damage, such errors may go away.
	identityRefused, refused error
}

// heldBy reports whether a cluster's state is known to include all that a recovery could read here. To be
// in the same cluster is not enough, nor to be further on: a majority may have been rolled back.
func (a aside) heldBy(r state.Reader) (bool, error) {
	switch {
	case !a.surveyed:
		return false, nil
	case strings.Contains(a.Reason, comparison.Verdict), a.Reason == reasonLost: // The same entries need not have left the same data.
		return false, nil
	case a.last != nil:
		return state.Includes(r, a.last)
	}
	// The aside has no proposal, so it holds only what its cluster was founded on, which may be a backup.
	cluster, err := state.ClusterID(r)
	return cluster == a.ClusterId, err
}

// Asides describes what has been set aside, oldest first.
func (d *Dir) Asides() (all []*pb.Aside) {
	for _, a := range *d.asides.Load() {
		all = append(all, a.Aside)
	}
	return all
}

// SetAside moves the data out of the way, beside whatever was set aside before, and leaves a spare with a
// new id.
func (d *Dir) SetAside(reason string) error {
	d.Quarantine(reason)
	return d.startAfresh(func() error {
		if empty, err := d.holdsNothing(); err != nil {
			return err
		} else if empty {
			return d.remove(d.path(dataDir))
		}
		name, err := d.nextAsideName()
		if err != nil {
			return err
		}
		d.disk.Log.Warn("setting the data aside", "reason", reason, "to", d.path(name))
		note := &wire.AsideNote{Reason: printable(reason), OnlyCopied: d.onlyCopied}
		if err := d.disk.WriteMessage(d.path(dataDir, noteFile), note); err != nil {
			return err
		}
		return d.disk.Move(d.path(dataDir), d.path(name))
	})
}

// DropAsides deletes the asides whose contents are all known to be in the state. A server calls it while it is a voter, from one goroutine. It uses
// the store, so it must not overlap an install.
func (d *Dir) DropAsides() error {
	var kept []aside
	for _, a := range *d.asides.Load() {
		if held, err := a.heldBy(d.Store()); err != nil {
			return err
		} else if !held {
			kept = append(kept, a)
			continue
		}
		d.disk.Log.Info("deleting data that was set aside, since the cluster holds all of it", "from", d.path(a.Directory))
		if err := d.remove(d.path(a.Directory)); err != nil {
			return err
		}
	}
	d.asides.Store(&kept)
	return nil
}

// HoldsNothing reports whether data that failed to open is known to have no state and no log entry, like the data of a spare.
func (d *Dir) HoldsNothing() bool {
	if d.Log() != nil {
		return false
	}
	empty, err := d.holdsNothing()
	return empty && err == nil
}

// holdsNothing reports whether data/, which is not open, is known to have neither a state nor an entry.
func (d *dirFiles) holdsNothing() (bool, error) {
	if exists, err := d.disk.Exists(d.path(dataDir)); !exists {
		return true, err
	}
	if path, err := d.stateIn(dataDir); path != "" || err != nil {
		return false, err
	}
	log, err := raftlog.OpenReadOnly(d.disk, d.path(dataDir, logDir))
	if disk.BadSector(err) != "" {
		return false, nil
	} else if err != nil {
		return false, unlessDamage(err)
	}
	_, last := log.Bounds()
	return last.Index == 0, unlessDamage(log.Close())
}

// stateIn returns the path of the newest state in data/ or in an aside, or "" if there is none.
func (d *dirFiles) stateIn(home string) (string, error) {
	for _, name := range []string{incomingDir, stateDir} {
		if exists, err := d.disk.Exists(d.path(home, name)); exists || err != nil {
			return d.path(home, name), err
		}
	}
	return "", nil
}

// asideNumber is 1 for aside, 2 for aside-2 and so on, and 0 for any other name.
func asideNumber(name string) int {
	if name == asideDir {
		return 1
	}
	suffix, ours := strings.CutPrefix(name, asideDir+"-")
	if number, err := strconv.Atoi(suffix); ours && err == nil && number > 1 {
		return number
	}
	return 0
}

// asideNames returns them oldest first.
func (d *dirFiles) asideNames() ([]string, error) {
	names, err := d.disk.FS.List(d.root)
	names = slices.DeleteFunc(names, func(name string) bool { return asideNumber(name) == 0 })
	slices.SortFunc(names, func(a, b string) int { return asideNumber(a) - asideNumber(b) })
	return names, err
}

func (d *dirFiles) nextAsideName() (string, error) {
	names, err := d.asideNames()
	if len(names) == 0 {
		return asideDir, err
	}
	return fmt.Sprint(asideDir, "-", asideNumber(names[len(names)-1])+1), err
}

func (d *Dir) findAsides() error {
	names, err := d.asideNames()
	if err != nil {
		return err
	}
	var found []aside
	for _, name := range names {
		a := d.survey(name)
		if a.refused != nil {
			d.disk.Log.Warn("cannot read data that was set aside, so it will be kept", "in", d.path(name), "error", a.refused)
		}
		found = append(found, a)
	}
	d.asides.Store(&found)
	return nil
}

// SurveyAgain tries again to read the asides whose owner is unknown because a read failed. The other voters may be waiting to hear whose data that
// was. A server calls it while it has no state, from one goroutine.
func (d *Dir) SurveyAgain() {
	asides := slices.Clone(*d.asides.Load())
	for i, a := range asides {
		again := a.ServerId == 0 && a.Config == 0 && a.refused != nil
		if !again && a.identityRefused != nil {
			_, err := d.readIdentity(a.Directory)
			again = err == nil
		}
		if again {
			asides[i] = d.survey(a.Directory)
		}
	}
	d.asides.Store(&asides)
}

const reasonLost = "the reason has been lost"

func (d *dirFiles) readNote(name string) *wire.AsideNote {
	note := new(wire.AsideNote)
	if err := d.disk.ReadMessage(d.path(name, noteFile), note); err != nil {
		return &wire.AsideNote{Reason: reasonLost}
	}
	return note
}

// survey finds whose data an aside was, and how far its log reaches. It returns no error, since an aside must not keep a server from starting. A
// damaged part is ignored, because a recovery could not read it either. But a part that the system refused to read may hold anything.
func (d *dirFiles) survey(name string) aside {
	note := d.readNote(name)
	a := aside{Aside: &pb.Aside{Directory: name, Reason: note.Reason, Copied: note.OnlyCopied}}
	if a.Config, a.refused = d.notedStep(name); a.refused != nil {
		return a
	}
	file, err := d.readIdentity(name)
	if err == nil {
		a.ClusterId = file.Identity.Configuration.GetClusterId()
		a.ServerId = file.Identity.Id
		a.Config = max(a.Config, file.Identity.Configuration.GetNumber(), file.SteppedFrom)
	} else {
		a.identityRefused = unlessDamage(err)
	}
	stateErr := d.surveyState(&a)
	applied := &wire.EntryID{Index: a.Index, Term: a.Term}
	logErr := d.surveyLog(&a)
	opens := errors.Join(err, stateErr, logErr) == nil
	logErr = unlessDamage(logErr)
	if stateErr == nil && logErr == nil {
		logErr = d.surveySalvage(&a, applied)
	}
	for _, held := range file.GetIdentity().GetHighWater() { // The identity may be whole though the log is not.
		a.CommittedIndex = max(a.CommittedIndex, held.Index)
	}
	if a.ServerId == 0 && stateErr != nil {
		a.Config = 0
	} else if a.ServerId == 0 {
		a.Config = d.lastConfig(&a, applied.Index)
	}
	if a.refused = errors.Join(unlessDamage(stateErr), logErr); a.refused != nil {
		return a
	}
	a.surveyed = stateErr == nil || a.last != nil
	a.Whole = opens && strings.Contains(a.Reason, lifecycle.Evidence)
	return a
}

// lastConfig is for an aside whose identity is damaged. It returns the number of the last configuration in its log, or
// zero if that cannot be read either.
func (d *dirFiles) lastConfig(a *aside, applied uint64) uint64 {
	log, err := raftlog.OpenReadOnly(d.disk, d.path(a.Directory, logDir))
	if err != nil {
		return 0
	}
	defer log.Close()
	unapplied, err := log.Load(applied)
	if err != nil {
		return 0
	}
	var number uint64
	for _, e := range unapplied.Entries {
		if e.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		step, err := state.StepIn(e)
		if err != nil {
			return 0
		}
		number = membership.NumberAfter(step)
	}
	return max(number, a.Config) // A damaged log may open without its end, of which a note or a salvage knows more.
}

func (d *dirFiles) surveyState(a *aside) error {
	path, err := d.stateIn(a.Directory)
	if err != nil {
		return err
	} else if path == "" {
		return disk.Corruptf("there is no state")
	}
	s, err := store.OpenReadOnly(d.disk, path)
	if err != nil {
		return err
	}
	defer s.Close()
	head, err := s.Head()
	if err != nil {
		return err
	}
	last, err := state.LastProposal(s)
	if err != nil {
		return err
	}
	config, err := state.Config(s)
	if err != nil {
		return err
	}
	a.last = last
	a.ClusterId = config.ClusterId
	a.Config = max(a.Config, config.Number)
	a.Term = head.Applied.GetTerm()
	a.Index = head.Applied.GetIndex()
	a.CommittedTerm, a.CommittedIndex = a.Term, a.Index
	return nil
}

// surveyLog looks for a proposal after the state's, from the end, and past any entries that are damaged.
func (d *dirFiles) surveyLog(a *aside) error {
	log, err := raftlog.OpenReadOnly(d.disk, d.path(a.Directory, logDir))
	if err != nil {
		return err
	}
	defer log.Close()
	applied := a.Index
	base, end := log.Bounds()
	if end.Index > applied {
		a.Term = end.Term
		a.Index = end.Index
	}
	for index := end.Index; index > max(base.Index, applied); index-- {
		entries, err := log.Read(index, 0)
		if unlessDamage(err) != nil {
			return err
		}
		if len(entries) == 0 {
			continue
		}
		if proposal := state.ProposalIn(entries[0]); proposal != nil {
			a.last = proposal
			break
		}
	}
	return nil
}

// surveySalvage looks at what a recovery would replay, which may be more than a damaged log gives up when it is opened.
func (d *dirFiles) surveySalvage(a *aside, applied *wire.EntryID) error {
	log, err := raftlog.Salvage(d.disk, d.path(a.Directory, logDir), applied)
	a.Config = max(a.Config, state.SteppedFrom(log.Entries)) // A directory of format 5 has no note of them.
	for _, e := range log.Entries {
		if e.GetIndex() == log.Commit {
			a.CommittedTerm, a.CommittedIndex = e.GetTerm(), e.GetIndex()
		}
		if e.GetIndex() > a.Index {
			a.Term = e.GetTerm()
			a.Index = e.GetIndex()
		}
		if e.GetIndex() > a.last.GetIndex() {
			a.last = cmp.Or(state.ProposalIn(e), a.last)
		}
	}
	return err
}

func unlessDamage(err error) error {
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, state.ErrCorrupt) {
		return nil
	}
	return err
}
