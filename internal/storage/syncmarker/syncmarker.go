// Package syncmarker keeps a server's testimony (see package hosting) in a file outside its volume, as a rule in a file system in memory.
//
//	FOLDER/tenure-UID/ID:  start | next start | writes | run | half a SHA-256 of those, the id and the setting | half of one without the setting
//
// The setting is the kernel's boot, the machine's Generation and the mount of the data directory's volume. So a file vouches for nothing after a
// reboot, wherever it was kept. Nor does it once the volume has been unmounted, as it must be to move it or to roll its blocks back. In both cases the
// file can still show that a disk is old. The file is never synced.
package syncmarker

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tenure/internal/core/hosting"
)

// A Folder is a datadir.SyncMarker. It is for one goroutine at a time.
type Folder struct {
	root    *os.Root
	setting string
	log     *slog.Logger

	file    *os.File // Of the id last recorded.
	id      uint64
	failing bool
}

// Open takes a folder, or "" for the system's usual one. The data directory must exist.
func Open(folder, dataDir string, generation uint64, log *slog.Logger) (*Folder, error) {
	if folder == "" {
		folder = usualFolder()
	}
	setting, err := settingOf(dataDir)
	if err != nil {
		return nil, err
	}
	if generation != 0 {
		setting += fmt.Sprint(" generation ", generation)
	}
	if err := outsideTheVolume(folder, dataDir); err != nil {
		return nil, err
	}
	root, err := openOwn(filepath.Join(folder, fmt.Sprint("tenure-", os.Geteuid())))
	if err != nil {
		return nil, err
	}
	return &Folder{root: root, setting: setting, log: log}, nil
}

// openOwn makes or opens a folder in which no other user can have put anything.
func openOwn(path string) (*os.Root, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	root, err := os.OpenRoot(path + "/.") // Or it would wait for ever on a FIFO that somebody has put there.
	if err != nil {
		return nil, err
	}
	opened, err := root.Stat(".")
	named, nameErr := os.Lstat(path)
	if err != nil || nameErr != nil || !os.SameFile(opened, named) || int(statOf(opened).Uid) != os.Geteuid() || opened.Mode().Perm()&0o022 != 0 {
		return nil, errors.Join(fmt.Errorf("%s is a link, or another user's, or others may write in it", path), root.Close())
	}
	return root, nil
}

func statOf(info fs.FileInfo) *syscall.Stat_t { return info.Sys().(*syscall.Stat_t) }

// outsideTheVolume refuses a folder that could be rolled back with the data, and no sign of that be left.
func outsideTheVolume(folder, dataDir string) error {
	data, err := os.Stat(dataDir)
	if err != nil {
		return err
	}
	if within(folder, data) || !safeFromRollback(folder, dataDir) {
		return fmt.Errorf("%s is not in memory, or is in the data directory, and would be rolled back with it", folder)
	}
	return nil
}

func within(path string, ancestor fs.FileInfo) bool {
	var last fs.FileInfo
	for ; ; path += "/.." {
		info, err := os.Stat(path)
		if err != nil || os.SameFile(info, last) {
			return false
		} else if os.SameFile(info, ancestor) {
			return true
		}
		last = info
	}
}

func name(id uint64) string { return fmt.Sprintf("%016x", id) }

// numbers lists a testimony's fields in the order of the file.
func numbers(t *hosting.Testimony) []*uint64 {
	return []*uint64{&t.Start, &t.NextStart, &t.Writes, &t.Run}
}

func (f *Folder) encode(id uint64, t hosting.Testimony) (body []byte) {
	for _, n := range numbers(&t) {
		body = binary.BigEndian.AppendUint64(body, *n)
	}
	return slices.Concat(body, sum(id, body, f.setting), sum(id, body, ""))
}

// sum is half a SHA-256. An earlier release wrote the whole of the setting's, so its files vouch too.
func sum(id uint64, body []byte, setting string) []byte {
	whole := sha256.Sum256(fmt.Append(nil, string(body), name(id), setting))
	return whole[:sha256.Size/2]
}

// Recall returns no testimony if the file is damaged or has the wrong length.
func (f *Folder) Recall(id uint64) hosting.Testimony {
	if info, err := f.root.Lstat(name(id)); err != nil || !info.Mode().IsRegular() {
		return hosting.Testimony{}
	}
	data, err := f.root.ReadFile(name(id))
	body := data[:max(0, len(data)-sha256.Size)]
	var t hosting.Testimony
	if err != nil || len(body) != 8*len(numbers(&t)) {
		return t
	}
	t.Outdated = !bytes.HasPrefix(data[len(body):], sum(id, body, f.setting))
	if t.Outdated && !bytes.HasSuffix(data, sum(id, body, "")) {
		return hosting.Testimony{}
	}
	for i, n := range numbers(&t) {
		*n = binary.BigEndian.Uint64(body[8*i:])
	}
	return t
}

// Record erases the old testimony if it cannot write the new one. That costs nothing now, and a wait for the other servers at the next start.
func (f *Folder) Record(id uint64, t hosting.Testimony) error {
	if t == (hosting.Testimony{}) {
		return f.erase(id)
	}
	err := f.write(id, t)
	if err != nil && !f.failing {
		f.log.Warn("cannot write the witness, so after a restart this server will wait for a leader or for all the others", "error", err)
	}
	f.failing = err != nil
	if f.failing {
		return f.erase(id)
	}
	return nil
}

func (f *Folder) write(id uint64, t hosting.Testimony) (err error) {
	if f.file == nil || f.id != id {
		f.closeFile()
		if f.file, err = f.root.OpenFile(name(id), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
			return err
		}
		f.id = id
	}
	_, err = f.file.WriteAt(f.encode(id, t), 0)
	return err
}

func (f *Folder) erase(id uint64) error {
	f.closeFile()
	if _, err := f.root.Lstat(name(id)); errors.Is(err, fs.ErrNotExist) {
		return nil // Even if the folder is read-only.
	}
	if err := f.root.Remove(name(id)); err != nil {
		return fmt.Errorf("erase a witness that is out of date: %w", err)
	}
	return nil
}

func (f *Folder) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Nothing is buffered.
		f.file = nil
	}
}

// Close leaves the testimony for the next process.
func (f *Folder) Close() error {
	f.closeFile()
	return f.root.Close()
}
