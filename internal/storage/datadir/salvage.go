package datadir

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// Remains is what a stopped server left behind, whether or not it could still be trusted to vote.
type Remains struct {
	// Store is a copy of the state, which may be changed.
	Store *store.Store
	// LogDir is the log itself, which may only be read, and LogWrites what it is known to have synced.
	LogDir    string
	LogWrites uint64
	// LogOvertaken says that the log is sound, and was about to give way to the state, which is a snapshot.
	LogOvertaken bool
	// Home is the name of the directory that they are in, and Others those of the rest that have a state.
	Home   string
	Others []string
}

// SetAside reports whether the remains are of an earlier id than the server's last.
func (r Remains) SetAside() bool { return r.Home != dataDir }

// Salvage locks a directory, and calls use with the Remains in one of its homes. A home is data/ or an aside. If home is empty, Salvage takes the
// newest one that has a state.
func Salvage(d disk.Disk, path, home string, use func(Remains) error) error {
	dir, err := claimExisting(d, path)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	homes, err := dir.homes()
	switch {
	case err != nil:
		return err
	case len(homes) == 0:
		return fmt.Errorf("%s holds no state: its server was never a member of a cluster", path)
	case home == "":
		home = homes[len(homes)-1]
	case !slices.Contains(homes, home):
		return fmt.Errorf("%s has no state in %q, only in %q", path, home, homes)
	}
	state, err := dir.stateIn(home)
	if err != nil {
		return err
	}
	copied := dir.scratch()
	defer d.FS.RemoveAll(copied) // If this fails, the next start does it.
	if err := dir.copyStore(state, copied); err != nil {
		return err
	}
	s, err := store.Open(d, copied)
	if err != nil {
		return fmt.Errorf("%s, of %q: %w", home, homes, err)
	}
	// The identity is only evidence here, so a damaged one is no reason to stop.
	identity := new(wire.IdentityFile)
	_ = d.ReadMessage(dir.path(home, identityFile), identity)
	overtaken := state == dir.path(home, incomingDir) && dir.logLacks(home, s)
	others := slices.DeleteFunc(homes, func(other string) bool { return other == home })
	return errors.Join(use(Remains{s, dir.path(home, logDir), identity.LogWrites, overtaken, home, others}), s.Close())
}

// logLacks reports false if it cannot tell.
func (d *dirFiles) logLacks(home string, s *store.Store) bool {
	log, err := raftlog.OpenReadOnly(d.disk, d.path(home, logDir))
	if err != nil {
		return false
	}
	defer log.Close()
	head, err := s.Head()
	if err != nil {
		return false
	}
	held, err := log.Holds(head.Applied)
	return err == nil && !held
}

// homes returns the names of the directories that have a state, oldest first.
func (d *dirFiles) homes() (homes []string, err error) {
	asides, err := d.asideNames()
	if err != nil {
		return nil, err
	}
	for _, home := range append(asides, dataDir) {
		if state, err := d.stateIn(home); err != nil {
			return nil, err
		} else if state != "" {
			homes = append(homes, home)
		}
	}
	return homes, nil
}

// copyStore links the files that Pebble never changes, and copies the few small ones that it does.
func (d *dirFiles) copyStore(from, to string) error {
	fs := d.disk.FS
	names, err := fs.List(from)
	if err != nil {
		return err
	}
	for _, dir := range []string{d.ScratchDir(), to} {
		if err := d.makeDirForOwner(dir); err != nil {
			return err
		}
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

// makeDirForOwner makes a directory that belongs to the data directory's owner. If root runs a recovery and that is killed, the server can then delete
// what it left. Only root can give a directory away, or needs to.
func (d *dirFiles) makeDirForOwner(path string) error {
	root, err := d.disk.FS.Stat(d.root)
	if err := errors.Join(err, d.disk.MakeDir(path)); err != nil {
		return err
	}
	if owner, known := root.Sys().(*syscall.Stat_t); known {
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}
	return nil
}
