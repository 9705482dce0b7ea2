package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// Vouch is an operator's word that a directory was moved while its server was stopped, and that the
// original will never run again. It seals the directory where it now is, so it is good for that one
// move. It excuses nothing else: other servers still bring evidence. The operator will delete the original on
// its success, so it first reads all of the copy, and syncs it.
//
// If a server has already started on the copy and set it aside, Vouch brings it back, provided that the
// new id is still a spare's. That id has promised nothing, so to the cluster the old one was only down.
func Vouch(d disk.Disk, path string) (*wire.Identity, error) {
	dir, err := claimExisting(d, path)
	if err != nil {
		return nil, err
	}
	defer dir.lock.Close()
	if err := dir.checkHoldsNoCopy(); err != nil {
		return nil, err
	}
	asides, err := dir.asideNames()
	if err != nil {
		return nil, err
	} else if len(asides) == 0 {
		return dir.reseal(dataDir)
	}
	newest := asides[len(asides)-1]
	// There is no data/ if an earlier Vouch was interrupted.
	if exists, err := d.Exists(dir.path(dataDir)); err != nil {
		return nil, err
	} else if !exists {
		return dir.reinstate(newest)
	}
	switch file, err := dir.readIdentity(dataDir); {
	case err != nil:
		return nil, err
	case file.Identity.Configuration == nil:
		return dir.reinstate(newest)
	case dir.checkSeal(file) == nil:
		return nil, fmt.Errorf("there is nothing to vouch for in %s: its server has joined a cluster since it last set data aside. Start it as usual", path)
	}
	return dir.reseal(dataDir)
}

// checkHoldsNoCopy refuses a data directory that contains a folder which no server made. If an operator copies a directory to a path that already
// exists, the copy lands in such a folder. The files around it are then an earlier copy, which the operator does not mean to vouch for.
func (d *dirFiles) checkHoldsNoCopy() error {
	names, err := d.disk.FS.List(d.root)
	if err != nil {
		return err
	}
	names = append(names, d.disk.FS.PathJoin(dataDir, dataDir)) // Where it lands if the directory is itself called data.
	for _, name := range names {
		if slices.Contains([]string{dataDir, seedDir, scratchDir, lostAndFound}, name) || asideNumber(name) != 0 {
			continue
		}
		if info, err := d.disk.FS.Stat(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err == nil && info.IsDir() {
			return fmt.Errorf("%s was not made by a server. If it is your copy, then what is around it is an earlier one: keep the original, "+
				"and copy it to a path that does not exist yet. If it is something else, move it out", d.path(name))
		}
	}
	return nil
}

func (d *Dir) reseal(home string) (*wire.Identity, error) {
	file, err := d.readIdentity(home)
	if err != nil {
		return nil, err
	}
	if err := d.verify(home, file); err != nil {
		return nil, fmt.Errorf("%s cannot be started from, so keep the original: %w", d.path(home), err)
	}
	if home == dataDir {
		if err := d.checkIsCopy(file); err != nil {
			return nil, err
		}
	}
	// A copy is only in memory until somebody syncs it. That goes for the asides and the seed too.
	if err := d.disk.SyncTree(d.root); err != nil {
		return nil, fmt.Errorf("sync %s, and keep the original until that succeeds: %w", d.root, err)
	}
	file.Start = 0           // No sync marker has seen where the copy has been.
	file.Identity.Volume = 0 // The original will never run, so a census need not fear it.
	return file.Identity, d.writeIdentity(d.path(home), file)
}

// checkIsCopy refuses to vouch for the very file that was last sealed. A link or a bind mount can make the original look like a copy, and the operator
// would go on to delete the only data. A directory that was renamed is refused too, but that starts without any vouching.
func (d *dirFiles) checkIsCopy(file *wire.IdentityFile) error {
	now, err := d.presentSeal()
	if written := (seal{file.Inode, file.BornNs}); err == nil && now.inode != 0 && now.inode == written.inode && written.matches(now) {
		return fmt.Errorf("%s needs no vouching, and will start as it is: it is no copy, but has the very files that its server or an earlier vouch "+
			"left. It may be the original by another path, as through a link or a bind mount. Delete nothing unless you are sure that it is not", d.root)
	}
	return err
}

// verify checks all that a start would, but for the seal, and every block that a start would leave for later.
// It changes nothing on the disk.
func (d *Dir) verify(home string, file *wire.IdentityFile) error {
	if err := d.checkVerdict(home); err != nil {
		return err
	}
	noted, err := raftlog.NotedWrites(d.disk, d.path(home, logDir), file.Start)
	if err != nil {
		return err
	}
	file.LogWrites = max(file.LogWrites, noted)
	log, err := raftlog.OpenReadOnly(d.disk, d.path(home, logDir))
	if err != nil {
		return err
	}
	defer log.Close()
	if err := errors.Join(checkWrites(log, file), log.Verify()); err != nil {
		return err
	}
	path, err := d.stateIn(home)
	if err != nil {
		return err
	} else if path == "" {
		return errors.Join(checkNeedsNoState(log), d.verifySeed())
	}
	head, err := store.Verify(d.disk, path)
	if err != nil || path == d.path(home, incomingDir) { // A start fits the log to that.
		return err
	}
	return checkHolds(log, head)
}

func (d *Dir) verifySeed() error {
	if err := d.findSeed(); err != nil || d.Backup() == "" {
		return err
	}
	_, err := store.Verify(d.disk, d.path(seedDir, stateDir))
	return err
}

// reinstate puts what was set aside in the place of a spare's data. Each step may be repeated.
func (d *Dir) reinstate(name string) (*wire.Identity, error) {
	if note := d.readNote(name); !note.OnlyCopied {
		return nil, fmt.Errorf("%s was not set aside for being a copy, and cannot be vouched for (%s). `tenure recover` can still read it", d.path(name), note.Reason)
	}
	if empty, err := d.holdsNothing(); err != nil {
		return nil, err
	} else if !empty {
		return nil, fmt.Errorf("%s holds data of its own, which %s would replace", d.path(dataDir), name)
	}
	identity, err := d.reseal(name)
	if err != nil {
		return nil, err
	}
	if err := d.emptyScratch(); err != nil {
		return nil, err
	}
	if err := d.remove(d.path(dataDir)); err != nil {
		return nil, err
	}
	return identity, d.disk.Move(d.path(name), d.path(dataDir))
}
