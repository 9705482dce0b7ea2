package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// ErrGuardInUse means that another process has a Guard open on the file, or that this one has under another name.
var ErrGuardInUse = errors.New("another process has the guard open")

// openGuards are this process's.
var openGuards = struct {
	sync.Mutex
	files map[*Guard]*tokenFile
}{files: map[*Guard]*tokenFile{}}

// OpenGuard returns the Guard that keeps its token in a file, which is created when first needed. Put
// it with the shard's data, so that whatever moves or restores the one takes the other too. Close the Guard before that is
// done: one whose directory has been moved or replaced refuses every new token, since it cannot tell where the data now is.
//
// A file has one Guard, since each of two would admit a token that the other had fenced off. Until [Guard.Close] or the
// process's end, this process gets the same Guard again, and any other gets [ErrGuardInUse]. The lock for that is
// a second file, with ".lock" added to the name, which must not be removed meanwhile.
func OpenGuard(path string) (*Guard, error) {
	f, err := openTokenFile(path)
	if err != nil {
		return nil, err
	}
	openGuards.Lock()
	defer openGuards.Unlock()
	for g, held := range openGuards.files {
		if sameFile(held.lock, f.lock) && held.checkPlace(f.path) == nil && held.checkPlaces() == nil {
			held.addAlias(f.aliases[0])
			return g, f.close()
		}
	}
	g, err := f.lockAndLoad()
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	openGuards.files[g] = f
	return g, nil
}

// Close waits for the writes that are running, and refuses all later ones. The file may then be opened again.
func (g *Guard) Close() error {
	g.mu.Lock()
	g.store = nil
	g.saved = false
	g.mu.Unlock()

	openGuards.Lock()
	defer openGuards.Unlock()
	f := openGuards.files[g]
	if f == nil {
		return nil
	}
	delete(openGuards.files, g)
	return f.close()
}

// realPath has the file's own name and directory, whatever link leads to it.
func realPath(path string) (string, error) {
	if end := strings.LastIndex(path, "/../"); end >= 0 { // What uses the result may clean it.
		end += len("/..")
		dir, err := filepath.EvalSymlinks(path[:end])
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, path[end:])
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

// absolute does not clean the path, nor believe $PWD, as filepath.Abs does: ".." is not the undoing of a name that is a link.
func absolute(path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	here, err := syscall.Getwd()
	// Its name has no link, so it can be left at once. It may be removed while the data stays.
	for first, rest, _ := strings.Cut(path, "/"); rest != "" && (first == ".." || first == "." || first == ""); first, rest, _ = strings.Cut(path, "/") {
		here, path = filepath.Join(here, first), rest
	}
	return here + "/" + path, err
}

func sameFile(a, b *os.File) bool {
	first, err1 := a.Stat()
	second, err2 := b.Stat()
	return err1 == nil && err2 == nil && os.SameFile(first, second)
}

// A tokenFile has one line, with the token in decimal. It is reached through the directory that has its lock, and not by its
// path, which may come to lead to another Guard's file with a higher token.
type tokenFile struct {
	path, name string
	dir        *os.Root
	lock       *os.File // The token's own file will not do, because each Save replaces it.

	mu      sync.Mutex
	aliases []string // Each path that it has been opened by. The caller's data follows their links, wherever they come to lead.
}

// openTokenFile fails if the directory is missing, when the disk is more likely not mounted than new.
func openTokenFile(path string) (*tokenFile, error) {
	alias, err := absolute(path)
	if err != nil {
		return nil, err
	}
	if path, err = realPath(alias); err != nil {
		return nil, err
	}
	f := &tokenFile{path: path, name: filepath.Base(path), aliases: []string{alias}}
	if f.dir, err = os.OpenRoot(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if f.lock, err = f.dir.OpenFile(f.name+".lock", os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), f.dir.Close())
	}
	return f, nil
}

// lockAndLoad does so in that order, or it could miss the last token of a process that is just leaving.
func (f *tokenFile) lockAndLoad() (*Guard, error) {
	err := syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrGuardInUse
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", f.lock.Name(), err)
	}
	return NewGuard(f)
}

// close unlocks the file explicitly. Closing it would not be enough, since a child that is being started has a copy of the descriptor.
func (f *tokenFile) close() error {
	return errors.Join(syscall.Flock(int(f.lock.Fd()), syscall.LOCK_UN), f.lock.Close(), f.dir.Close())
}

func (f *tokenFile) addAlias(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.aliases, path) {
		f.aliases = append(f.aliases, path)
	}
}

func (f *tokenFile) checkPlaces() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, path := range f.aliases {
		err = cmp.Or(err, f.checkPlace(path))
	}
	return err
}

// checkPlace fails unless whoever next opens the path would meet this lock, in this directory.
func (f *tokenFile) checkPlace(path string) error {
	there, err0 := realPath(path)
	dir, err1 := f.dir.Stat(".")
	lock, err2 := f.lock.Stat()
	dirThere, err3 := os.Stat(filepath.Dir(there))
	lockThere, err4 := os.Stat(there + ".lock")
	err := cmp.Or(err0, err1, err2, err3, err4)
	if err == nil && !(filepath.Base(there) == f.name && os.SameFile(dir, dirThere) && os.SameFile(lock, lockThere)) {
		err = errors.New("another is in its place")
	}
	if err != nil {
		return fmt.Errorf("%s has been moved or removed; close its Guard, and open it where the data is: %w", path, err)
	}
	return nil
}

func (f *tokenFile) Load() (uint64, error) {
	text, err := f.dir.ReadFile(f.name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", f.path, err)
	}
	line, whole := strings.CutSuffix(string(text), "\n")
	token, err := strconv.ParseUint(line, 10, 64)
	if err != nil || !whole {
		return 0, fmt.Errorf("%s is damaged: %.40q is not a token", f.path, text)
	}
	return token, nil
}

func (f *tokenFile) Save(token uint64) error {
	if err := f.checkPlaces(); err != nil { // Without its lock, the file may be another Guard's.
		return err
	}
	if err := f.replace(fmt.Appendln(nil, token)); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	return f.checkPlaces() // Or the token may not be where the next process will look.
}

func (f *tokenFile) replace(text []byte) error {
	name := "." + f.name + "." + rand.Text()[:8]
	next, err := f.dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = next.Write(text)
	err = errors.Join(err, next.Chmod(0o644), next.Sync(), next.Close())
	if err == nil {
		err = f.dir.Rename(name, f.name)
	}
	if err != nil {
		return errors.Join(err, f.dir.Remove(name))
	}
	dir, err := f.dir.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close()) // Or a power cut could bring the old file back.
}
