// Package berth gives a node its berth, the number that identifies it as a sponsor under the failsafe. Only one process has a berth at a
// time, and the next process on the same disk gets the same one. So that process may retract what its predecessor has promised. See
// journal/leases/failsafe.md.
package berth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// ErrInUse means that another process, or another node of this one, has the berth.
var ErrInUse = errors.New("another process has it locked; stop that one, or give each node a state file of its own")

// A Berth is a file of random text, and the lock on it.
type Berth struct {
	// Number is never zero.
	Number uint64
	file   *os.File
}

// Take locks the file at path, and makes it if there is none.
//
// A copy of the file has a lock of its own, so it must not be the same berth. The file therefore says where it was last taken, and gets new
// text unless it is shown to be in the same place. The number is a digest of the text, the inode, the machine's id and the node's name.
// Any text will do, so a file that is damaged is only another berth.
func Take(path, node string) (*Berth, error) { return take(path, node, placeOf) }

func take(path, node string, placeOf func(path string, file *syscall.Stat_t) place) (*Berth, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("take the berth: %w", err)
	}
	b := &Berth{file: file}
	if err := b.lockAndRead(node, placeOf); err != nil {
		file.Close()
		return nil, fmt.Errorf("take the berth %s: %w", path, err)
	}
	return b, nil
}

func (b *Berth) lockAndRead(node string, placeOf func(string, *syscall.Stat_t) place) error {
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("it is not a plain file")
	}
	if err := syscall.Flock(int(b.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrInUse
	} else if err != nil {
		return err
	}
	saved, err := io.ReadAll(b.file)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	here := placeOf(b.file.Name(), stat)
	text, note, _ := bytes.Cut(saved, []byte("\n"))
	last := here // The first releases noted no place. The digest has all that they knew.
	last.Boot = ""
	if len(note) > 0 && json.Unmarshal(note, &last) != nil || len(text) == 0 || !here.isSurely(last) {
		text = []byte(rand.Text())
	}
	text = append(bytes.Clone(text), '\n')
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q", text, stat.Ino, here.machine, node))
	b.Number = binary.BigEndian.Uint64(digest[:]) | 1
	note, _ = json.Marshal(here) // It cannot fail.
	if whole := fmt.Appendf(text, "%s\n", note); !bytes.Equal(whole, saved) {
		return b.save(whole)
	}
	return nil
}

// save makes the file outlast a power cut. Were all of a shard's sponsors to lose their berths, it would wait for an operator.
func (b *Berth) save(text []byte) error {
	dir, err := os.Open(filepath.Dir(b.file.Name()))
	if err != nil {
		return err
	}
	defer dir.Close()
	_, err = b.file.WriteAt(text, 0)
	return errors.Join(err, b.file.Truncate(int64(len(text))), b.file.Sync(), dir.Sync())
}

// Leave gives the berth up, for a node that will neither ask nor promise again. It unlocks the file explicitly: closing it would not be
// enough, since a child that is being started has a copy of the descriptor.
func (b *Berth) Leave() {
	_ = syscall.Flock(int(b.file.Fd()), syscall.LOCK_UN) // If it fails, closing the file does the same.
	b.file.Close()
}
