package datadir

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

// Remains is what a stopped server left behind, whether or not it could still be trusted to vote.
type Remains struct {
	// Store is a copy of the state, which may be changed.
	Store *store.Store
	// LogDir is the log itself, which may only be read, and LogWrites what it is known to have synced.
	LogDir    string
	LogWrites uint64
	// SetAside says that the server has no state under its present id, and this is its earlier one's.
	SetAside bool
}

// Salvage locks a directory and lends its Remains to use.
func Salvage(d disk.Disk, path string, use func(Remains) error) error {
	dir, err := claimExisting(d, path)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	home, state, err := dir.newestState()
	if err != nil {
		return err
	}
	copied := dir.scratch()
	defer d.FS.RemoveAll(copied) // If this fails, the next start does it.
	if err := dir.copyStore(dir.path(home, state), copied); err != nil {
		return err
	}
	s, err := store.Open(d, copied)
	if err != nil {
		return err
	}
	// The identity is only a witness here, so a damaged one is no reason to stop.
	identity := new(wire.IdentityFile)
	_ = d.ReadMessage(dir.path(home, identityFile), identity)
	return errors.Join(use(Remains{s, dir.path(home, logDir), identity.LogWrites, home == asideDir}), s.Close())
}

func (d *Dir) newestState() (home, state string, err error) {
	for _, home := range []string{dataDir, asideDir} {
		for _, state := range []string{incomingDir, stateDir} {
			if exists, err := d.disk.Exists(d.path(home, state)); exists || err != nil {
				return home, state, err
			}
		}
	}
	return "", "", fmt.Errorf("%s holds no state: its server was never a member of a cluster", d.root)
}

// copyStore links the files that Pebble never changes, and copies the few small ones that it does.
func (d *Dir) copyStore(from, to string) error {
	fs := d.disk.FS
	names, err := fs.List(from)
	if err != nil {
		return err
	}
	if err := d.disk.MakeDir(to); err != nil {
		return err
	}
	for _, name := range names {
		duplicate := vfs.Copy
		if disk.Immutable(name) {
			duplicate = vfs.LinkOrCopy
		}
		if err := duplicate(fs, fs.PathJoin(from, name), fs.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return nil
}
