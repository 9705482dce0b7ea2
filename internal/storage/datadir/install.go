package datadir

import (
	"errors"
	"fmt"
	"strings"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// ErrUnusable means that Install refused a snapshot and deleted it, or that Found could not read the seed. Nothing else has changed.
var ErrUnusable = errors.New("the snapshot is unusable")

// Install moves a synced store from the staged directory into the place of the state, and fits the
// log to it. A crash leaves the old state with the old log, or the new with the new.
func (d *Dir) Install(staged string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.install(staged, true); err != nil {
		return fmt.Errorf("install a state: %w", err)
	}
	return nil
}

func (d *Dir) install(staged string, fetched bool) error {
	if err := d.prepare(staged, d.Log(), reachOf(d.Store())); err != nil {
		return err
	}
	if fetched {
		if err := d.noteCopy(); err != nil {
			return err
		}
	}
	if err := d.closeStore(); err != nil {
		return err
	}
	// From here on, Open finishes whatever a crash interrupts.
	if err := d.disk.Move(staged, d.path(dataDir, incomingDir)); err != nil {
		return err
	}
	if err := d.finishInstall(); err != nil {
		return err
	}
	return d.openState()
}

// noteCopy records in the identity that the state is another server's, before it is. Package comparison says when that ceases to matter.
// It changes nothing else there, since the log may not be open.
func (d *Dir) noteCopy() error {
	file, err := d.readIdentity(dataDir)
	if err != nil {
		return err
	}
	file.Identity.Copied = true
	if err := d.writeIdentity(d.path(dataDir), file); err != nil {
		return err
	}
	d.identity.Store(file.Identity)
	return nil
}

// prepare checks a staged store, and brings it at least as far as the outgoing one. It deletes a staged store that is unusable.
func (d *Dir) prepare(staged string, log *raftlog.Log, outgoing reach) error {
	head, err := d.vet(staged, log, outgoing.applied)
	if err == nil {
		err = d.checkHistory(staged, outgoing.lastProposal(log, head.Applied.GetIndex()))
	}
	if errors.Is(err, ErrOtherHistory) {
		return errors.Join(err, d.remove(staged), d.remove(d.DownloadDir()))
	}
	if err == nil && head.Applied.GetIndex() < outgoing.applied {
		err = d.catchUp(staged, log, head.Applied.GetIndex()+1, outgoing.applied)
	}
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, state.ErrCorrupt) {
		// The fault is the snapshot's, so the error must not pass for a verdict on this directory. Its list of files goes too, or the
		// next fetch would ask for the very same.
		return errors.Join(fmt.Errorf("%w: %v", ErrUnusable, err), d.remove(staged), d.remove(d.DownloadDir()))
	}
	return err
}

// vet refuses a staged store that is damaged, or that is older than the start of the log. The entries between the two would be lost, though this
// server may have acknowledged them. It also refuses a store that is no further on than this server and whose last entry is not in the log, since that
// store is of another history.
func (d *Dir) vet(staged string, log *raftlog.Log, applied uint64) (*wire.Head, error) {
	head, err := store.Inspect(d.disk, staged)
	if err != nil {
		return nil, err
	}
	if err := d.checkCluster(staged); err != nil {
		return nil, err
	}
	if base, _ := log.Bounds(); head.Applied.GetIndex() < base.Index {
		return nil, disk.Corruptf("it is at entry %d, and the log starts after %d", head.Applied.GetIndex(), base.Index)
	}
	if head.Applied.GetIndex() <= applied {
		return head, checkHolds(log, head)
	}
	return head, nil
}

// checkCluster refuses the store of another cluster than the one that this server has joined. A greeting does not rule that out: a
// source keeps its checkpoints when it changes clusters, and a download outlasts a restart that has forgotten the invitation.
func (d *Dir) checkCluster(staged string) error {
	s, err := store.OpenReadOnly(d.disk, staged)
	if err != nil {
		return err
	}
	defer s.Close()
	theirs, err := state.ClusterID(s)
	if ours := d.identity.Load().Configuration; err == nil && ours != nil && theirs != ours.ClusterId {
		return disk.Corruptf("it is of cluster %s, and this server is of %s", theirs, ours.ClusterId)
	}
	return err
}

// catchUp applies log entries to a staged store, so that no install takes the state backwards. A store that is fetched in place of a damaged one is
// behind by as long as the download took.
func (d *dirFiles) catchUp(staged string, log *raftlog.Log, next, last uint64) (err error) {
	s, err := store.Open(d.disk, staged)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	for next <= last {
		entries, err := log.Read(next, raftlog.BatchBytes)
		if err != nil {
			return err
		} else if len(entries) == 0 {
			return disk.Corruptf("the log ends before entry %d", next)
		}
		entries = entries[:min(uint64(len(entries)), last+1-next)]
		if err := s.Update(func(w state.Writer) error { return state.Replay(w, entries) }); err != nil {
			return err
		}
		next += uint64(len(entries))
	}
	return nil
}

// Mend replaces a damaged state and keeps the id. It may be called when OnlyStateDamaged. It calls fetch to download a state that is at or after an
// index, and leaves that for the next Open to install. Afterwards the Dir is good only for Close, or for SetAside if Mend has failed.
//
// It writes nothing to the log, so that the next Open can still judge whether that has been rolled back.
func (d *Dir) Mend(fetch func(dir string, minIndex uint64) (staged string, err error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = d.closeData() // Closing would only report the same damage again.
	log, err := raftlog.OpenReadOnly(d.disk, d.path(dataDir, logDir))
	if err != nil {
		return err
	}
	defer log.Close()
	base, last := log.Bounds()
	staged, err := fetch(d.DownloadDir(), base.Index)
	if err != nil {
		return err
	}
	outgoing := d.reachAt(d.path(dataDir, stateDir))
	if outgoing.applied > last.Index {
		return disk.Corruptf("the state is at entry %d, and the log ends at %d", outgoing.applied, last.Index)
	}
	outgoing.applied = max(outgoing.applied, min(last.Index, log.HardState().GetCommit()))
	if err := d.prepare(staged, log, outgoing); err != nil {
		return err
	}
	if err := d.noteCopy(); err != nil {
		return err
	}
	return d.disk.Move(staged, d.path(dataDir, incomingDir))
}

// finishInstall makes incoming/ the state, if it is there. Each step may be repeated.
func (d *Dir) finishInstall() error {
	incoming := d.path(dataDir, incomingDir)
	if exists, err := d.disk.Exists(incoming); !exists {
		return err
	}
	head, err := store.Inspect(d.disk, incoming)
	if err != nil {
		return err
	}
	// A log that holds the snapshot's last entry may go on with entries that this server has
	// acknowledged. One that does not holds nothing beyond it that can ever commit.
	if held, err := d.Log().Holds(head.Applied); err != nil {
		return err
	} else if !held {
		if err := d.Log().Reset(head.Applied); err != nil {
			return err
		}
	}
	// The entry may have been written and not yet synced, and the state must never be ahead of the log.
	if err := d.Log().Append(nil, nil, true); err != nil {
		return err
	}
	if err := d.remove(d.path(dataDir, stateDir)); err != nil {
		return err
	}
	if err := d.remove(d.DownloadDir()); err != nil {
		return err
	}
	return d.disk.Move(incoming, d.path(dataDir, stateDir))
}

// Found installs the first state of a new cluster: what write makes of the seed, or of nothing if
// there is no seed. The log starts after the entry that its Head names.
func (d *Dir) Found(write func(state.Writer) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Store() != nil {
		return errors.New("found a cluster: this server already has a state")
	}
	staged := d.scratch()
	s, err := d.sprout(staged)
	if err == nil {
		err = errors.Join(s.Update(write), s.Close())
	}
	if err == nil {
		err = d.install(staged, false)
	}
	if bad := disk.BadSector(err); strings.HasPrefix(bad, d.path(seedDir)) || strings.HasPrefix(bad, staged) {
		err = fmt.Errorf("%w: %v", ErrUnusable, err)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("found a cluster: %w", err), d.remove(staged))
	}
	return nil
}

// sprout opens a new store that holds the seed, which stays as it is in case of a crash.
func (d *Dir) sprout(dir string) (*store.Store, error) {
	if d.Backup() == "" {
		return store.Create(d.disk, dir)
	}
	watched := d.disk
	watched.Unreadable = d.hurryScrub // What only a compaction meets need not stop the founding.
	seed, err := store.Open(watched, d.path(seedDir, stateDir))
	if err != nil {
		return nil, err
	}
	_, err = seed.Checkpoint(dir)
	if err := errors.Join(err, seed.Close()); err != nil {
		return nil, err
	}
	return store.Open(watched, dir)
}
