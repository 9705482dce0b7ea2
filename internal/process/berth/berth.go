// Package berth gives a node its berth, the number that identifies it as a sponsor under the failsafe. Only one process has a berth at a
// time, and the next process on the same disk gets the same one. So that process may retract what its predecessor has promised. See
// journal/leases/failsafe.md.
package berth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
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
// A copy of the file has a lock of its own, so it must not be the same berth. The number is therefore a digest of the text, and of what a
// copy is unlikely to share: the inode, the machine's id and the node's name. Any text will do, so a file that is damaged is only another berth.
func Take(path, node string) (*Berth, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("take the berth: %w", err)
	}
	b := &Berth{file: file}
	if err := b.lockAndRead(node); err != nil {
		file.Close()
		return nil, fmt.Errorf("take the berth %s: %w", path, err)
	}
	return b, nil
}

func (b *Berth) lockAndRead(node string) error {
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
	text, err := io.ReadAll(b.file)
	if err == nil && len(text) == 0 {
		text = []byte(rand.Text() + "\n")
		err = b.save(text)
	}
	machine, _ := os.ReadFile("/etc/machine-id") // Many containers have none.
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q", text, info.Sys().(*syscall.Stat_t).Ino, machine, node))
	b.Number = binary.BigEndian.Uint64(digest[:]) | 1
	return err
}

// save makes the file outlast a power cut. Were all of a shard's sponsors to lose their berths, it would wait for an operator.
func (b *Berth) save(text []byte) error {
	dir, err := os.Open(filepath.Dir(b.file.Name()))
	if err != nil {
		return err
	}
	defer dir.Close()
	_, err = b.file.Write(text)
	return errors.Join(err, b.file.Sync(), dir.Sync())
}

// Leave gives the berth up, for a node that will neither ask nor promise again. It unlocks the file explicitly: closing it would not be
// enough, since a child that is being started has a copy of the descriptor.
func (b *Berth) Leave() {
	_ = syscall.Flock(int(b.file.Fd()), syscall.LOCK_UN) // If it fails, closing the file does the same.
	b.file.Close()
}
