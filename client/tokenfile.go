package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// ErrGuardInUse means that another process has a Guard open on the file.
var ErrGuardInUse = errors.New("another process has the guard open")

// openGuards are this process's, each with its lock.
var openGuards = struct {
	sync.Mutex
	locks map[*Guard]*os.File
}{locks: map[*Guard]*os.File{}}

// OpenGuard returns the Guard that keeps its token in a file, which is created when first needed. Put
// it with the shard's data, so that whatever moves or restores the one takes the other too.
//
// A file has one Guard, since each of two would admit a token that the other had fenced off. Until [Guard.Close] or the
// process's end, this process gets the same Guard again, and any other gets [ErrGuardInUse]. The lock for that is
// a second file, with ".lock" added to the name, which must not be removed meanwhile.
func OpenGuard(path string) (*Guard, error) {
	path, err := realPath(path)
	if err != nil {
		return nil, err
	}
	// The token's own file will not do, because each Save replaces it. This fails if the directory is missing, when
	// the disk is more likely not mounted than new.
	lock, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	openGuards.Lock()
	defer openGuards.Unlock()
	for g, held := range openGuards.locks {
		if sameFile(held, lock) {
			return g, lock.Close()
		}
	}
	g, err := lockAndLoad(lock, path)
	if err != nil {
		return nil, errors.Join(err, unlock(lock))
	}
	openGuards.locks[g] = lock
	return g, nil
}

// lockAndLoad does so in that order, or it could miss the last token of a process that is just leaving.
func lockAndLoad(lock *os.File, path string) (*Guard, error) {
	err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrGuardInUse
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	return NewGuard(tokenFile(path))
}

// Close waits for the writes that are running, and refuses all later ones. The file may then be opened again.
func (g *Guard) Close() error {
	g.mu.Lock()
	g.store = nil
	g.saved = false
	g.mu.Unlock()

	openGuards.Lock()
	defer openGuards.Unlock()
	lock := openGuards.locks[g]
	if lock == nil {
		return nil
	}
	delete(openGuards.locks, g)
	return unlock(lock)
}

// unlock does not leave that to Close, since a child that is being started has a copy of the descriptor.
func unlock(lock *os.File) error {
	return errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())
}

// realPath is the same whatever link leads to the file, and whatever the working directory becomes.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

func sameFile(a, b *os.File) bool {
	first, err1 := a.Stat()
	second, err2 := b.Stat()
	return err1 == nil && err2 == nil && os.SameFile(first, second)
}

// A tokenFile is the path of a file that has one line, with the token in decimal.
type tokenFile string

func (f tokenFile) Load() (uint64, error) {
	text, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	line, whole := strings.CutSuffix(string(text), "\n")
	token, err := strconv.ParseUint(line, 10, 64)
	if err != nil || !whole {
		return 0, fmt.Errorf("%s is damaged: %.40q is not a token", f, text)
	}
	return token, nil
}

func (f tokenFile) Save(token uint64) error {
	if err := replaceFile(string(f), fmt.Appendln(nil, token)); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(string(f)))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close()) // Or a power cut could bring the old file back.
}
