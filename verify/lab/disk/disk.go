// Package disk holds a server's data directory, and does to it what the timeline asks: empties it,
// copies it, restores the copy, blocks its writes, and slows its syncs.
//
// A disk that can stall is a file system of its own on a loop device, which fsfreeze freezes. Mount
// it in a private mount namespace, so that it goes away with the lab's processes.
package disk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// A Disk belongs to one server. Its methods are not for concurrent use.
type Disk struct {
	root    string
	mounted bool
	stalls  int
	thaw    func() error // Set while it is frozen.
}

// New returns a disk that is a plain directory.
func New(root string) (*Disk, error) {
	d := &Disk{root: root}
	return d, os.MkdirAll(d.Dir(), 0o755)
}

// CanStall returns what is missing for Mount and Stall, if anything.
func CanStall() error {
	if os.Geteuid() != 0 {
		return errors.New("it needs root")
	}
	for _, program := range []string{"mkfs.ext4", "mount", "fsfreeze", "sh"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("it needs the program %s", program)
		}
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		return fmt.Errorf("it needs loop devices: %w", err)
	}
	return nil
}

// Mount returns a disk that can stall. Its image is sparse, and gives back what is deleted from it.
func Mount(root string, bytes int64) (*Disk, error) {
	if err := os.MkdirAll(root, 0o755); err != nil {
		return nil, err
	}
	image := root + ".img"
	defer os.Remove(image) // The loop device keeps it for as long as it is mounted.
	if err := run("mkfs.ext4", "-qF", "-E", "lazy_itable_init=1,lazy_journal_init=1", image, fmt.Sprint(bytes>>10, "k")); err != nil {
		return nil, err
	}
	if err := run("mount", "-o", "loop,noatime,discard,noinit_itable", image, root); err != nil {
		return nil, err
	}
	d, err := New(root)
	d.mounted = true
	return d, err
}

// Dir is the data directory.
func (d *Disk) Dir() string { return filepath.Join(d.root, "data") }

func (d *Disk) copyDir() string { return d.root + ".copy" }

// Empty removes all that is in the data directory.
func (d *Disk) Empty() error {
	return d.Thawed(func() error { return errors.Join(os.RemoveAll(d.Dir()), os.Mkdir(d.Dir(), 0o755)) })
}

// Copy makes a copy of the data directory, in place of the last.
func (d *Disk) Copy() error { return replace(d.copyDir(), d.Dir()) }

// Restore puts the last copy in place of the data directory.
func (d *Disk) Restore() error {
	if _, err := os.Stat(d.copyDir()); err != nil {
		return errors.New("its disk has not been copied")
	}
	return d.Thawed(func() error { return replace(d.Dir(), d.copyDir()) })
}

func replace(dst, src string) error {
	return errors.Join(os.RemoveAll(dst), os.CopyFS(dst, os.DirFS(src)))
}

// Stall blocks every write until Free has been called as often as Stall.
func (d *Disk) Stall() error {
	if d.stalls++; d.stalls > 1 {
		return nil
	}
	return d.freeze()
}

// Free ends one Stall.
func (d *Disk) Free() error {
	if d.stalls--; d.stalls > 0 {
		return nil
	}
	return d.unfreeze()
}

// Thawed suspends any stall while f runs. A process that is blocked on a frozen file system cannot
// even die.
func (d *Disk) Thawed(f func() error) error {
	if d.thaw == nil {
		return f()
	}
	return errors.Join(d.unfreeze(), f(), d.freeze())
}

// freeze leaves the thaw to a shell that waits for its input to close. The kernel closes it if the
// lab is killed, so nothing stays frozen.
func (d *Disk) freeze() error {
	keeper := exec.Command("sh", "-c", `trap '' PIPE; fsfreeze -f "$0" && { echo; read _; fsfreeze -u "$0"; }`, d.root)
	keeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	keeper.Stderr = os.Stderr
	in, err1 := keeper.StdinPipe()
	out, err2 := keeper.StdoutPipe()
	if err := errors.Join(err1, err2, keeper.Start()); err != nil {
		return err
	}
	if _, err := bufio.NewReader(out).ReadByte(); err == io.EOF {
		return fmt.Errorf("freeze %s: %w", d.root, keeper.Wait())
	}
	d.thaw = func() error { return errors.Join(in.Close(), keeper.Wait()) }
	return nil
}

func (d *Disk) unfreeze() error {
	thaw := d.thaw
	if d.thaw = nil; thaw == nil {
		return nil
	}
	return thaw()
}

// Remove deletes the disk and its copy.
func (d *Disk) Remove() error {
	err := d.unfreeze()
	if d.mounted {
		err = errors.Join(err, syscall.Unmount(d.root, syscall.MNT_DETACH))
	}
	return errors.Join(err, os.RemoveAll(d.root), os.RemoveAll(d.copyDir()))
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}
