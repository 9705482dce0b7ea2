package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// replaceFile gives the path a new, private file, filled by write. A failure or a crash leaves the old one.
// The caller must have reserved next, which is what the file is called meanwhile.
func (p *program) replaceFile(path, next string, write func(*os.File) error) error {
	f, err := claimFile(next)
	if err != nil {
		return explainLock(err, path)
	}
	defer f.Close() // Only now, since it holds the lock.
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = os.Rename(next, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(next))
	}
	return p.disk().SyncDir(filepath.Dir(path))
}

// reserve keeps a name for this process, and removes what another user's killed one has left under it.
//
// If two writers both went on, the one that began first could finish last, and put older contents in the place of
// those that the other had reported.
func reserve(lockPath, next, what string) (release func(), err error) {
	lock, err := claimFile(lockPath)
	if err != nil {
		return nil, explainLock(err, what)
	}
	release = func() {
		os.Remove(lock.Name())
		lock.Close()
	}
	// Or a lock that root had left would shut out the folder's owner. Only root has the need to give a file away, or the right.
	if folder, err := os.Stat(filepath.Dir(next)); err == nil {
		_ = lock.Chown(int(folder.Sys().(*syscall.Stat_t).Uid), -1)
	}
	if errors.Is(unix.Access(next, unix.R_OK|unix.W_OK), fs.ErrPermission) {
		_ = os.Remove(next) // If it stays, claimFile says so.
	}
	return release, nil
}

func explainLock(err error, what string) error {
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another process is writing %s: wait for it, or stop it, before you take another backup", what)
	}
	return err
}

// claimFile creates a file and locks it. Only the holder of that lock may rename or remove the name, and one
// that nobody holds was left by a process that died.
func claimFile(path string) (*os.File, error) {
	for {
		f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		created := err == nil
		if errors.Is(err, fs.ErrExist) {
			if f, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0); errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		held, err := lockName(f)
		if held && created {
			return f, nil
		} else if held {
			err = os.Remove(path)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
	}
}

// lockName locks a file, and reports whether it still has the name that it was opened by.
func lockName(f *os.File) (bool, error) {
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return false, &fs.PathError{Op: "lock", Path: f.Name(), Err: err}
	}
	locked, err := f.Stat()
	if err != nil {
		return false, err
	}
	named, err := os.Lstat(f.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && os.SameFile(locked, named), err
}
