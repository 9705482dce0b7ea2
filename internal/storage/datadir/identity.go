package datadir

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
)

// A seal is a file's inode number and birth time, which no copy of the file can keep. The identity file contains its own seal, and is replaced by a
// new file twice a second. So a copy that is made elsewhere does not match, because it is another file. Nor does a copy that is written back over the
// original, because it lands in a later file than the one that it describes. A reboot, a change of owner and a rename leave both numbers alone.
type seal struct {
	inode  uint64
	bornNs int64 // Zero if the file system does not say.
}

// sealOf asks the kernel. A file that the kernel does not know, as one in memory, may say when it was born.
func sealOf(f vfs.File) (seal, error) {
	if f.Fd() != vfs.InvalidFd {
		return kernelSealOf(f)
	}
	if f, ok := f.(interface{ BornNs() int64 }); ok {
		return seal{bornNs: f.BornNs()}, nil
	}
	return seal{}, nil
}

// matches accepts any file if the seal was written on a file system that records no birth time. Such file systems may also number their inodes afresh
// at each mount, and comparing those would quarantine a whole cluster after a power cut.
func (written seal) matches(now seal) bool {
	switch {
	case written.bornNs == 0:
		return true
	case now.bornNs == 0:
		return written.inode == now.inode
	}
	return written == now
}

var errCopied = errors.New("the directory is a copy, and may have forgotten what it promised")

// presentSeal is what the file system now says of the identity in data/.
func (d *dirFiles) presentSeal() (seal, error) {
	f, err := d.disk.FS.Open(d.path(dataDir, identityFile))
	if err != nil {
		return seal{}, err
	}
	defer f.Close()
	return sealOf(f)
}

func (d *dirFiles) checkSeal(file *wire.IdentityFile) error {
	now, err := d.presentSeal()
	if err != nil {
		return err
	}
	if !(seal{file.Inode, file.BornNs}).matches(now) {
		return disk.Corruptf("%w", errCopied)
	}
	return nil
}

// SaveIdentity durably replaces the identity. A running server calls it about twice a second, even
// with no change, because it also renews the seal: an older copy can then be told from the original.
func (d *Dir) SaveIdentity(identity *wire.Identity) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch id := d.identity.Load().Id; {
	case d.Log() == nil:
		return errors.New("save the identity: the directory is quarantined or closed")
	case identity.Id != id:
		return fmt.Errorf("save the identity of %x: the directory is that of %x", identity.Id, id)
	}
	if err := d.follow(identity.Configuration); err != nil {
		return fmt.Errorf("mark the directory with its version: %w", err)
	}
	return d.saveIdentity(proto.CloneOf(identity))
}

// Append appends to the log of a running server. If an entry leaves a joint configuration, Append first notes that beside the identity. The note
// matters if the data is later set aside, when its log may be unreadable: the other servers stop waiting for this one only if it knew of no voters
// that they do not know of. No other step of a reshape needs a note, because until this step is committed, every decision needs a majority of the old
// voters.
func (d *Dir) Append(hard *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	for i, e := range entries {
		if leavesJoint(e) {
			if err := d.noteStep(state.SteppedFrom(entries[i : i+1])); err != nil {
				return err
			}
		}
	}
	return d.Log().Append(hard, entries, sync)
}

func leavesJoint(e *raftpb.Entry) bool {
	if e.GetType() != raftpb.EntryConfChangeV2 {
		return false
	}
	var change raftpb.ConfChangeV2
	return proto.Unmarshal(e.Data, &change) == nil && len(change.Changes) == 0
}

// noteStep records a step while the log waits. So the note is only the name of an empty file, which takes one sync, and does not wait for a save of
// the identity.
func (d *Dir) noteStep(config uint64) error {
	last := d.steppedFrom.Load()
	if config <= last {
		return nil
	}
	f, err := d.disk.FS.Create(d.path(dataDir, fmt.Sprint(stepPrefix, config)), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Close(), d.disk.SyncDir(d.path(dataDir)))
	}
	if err != nil {
		return fmt.Errorf("note a step: %w", err)
	}
	d.steppedFrom.Store(config)
	_ = d.disk.FS.Remove(d.path(dataDir, fmt.Sprint(stepPrefix, last))) // One that stays does no harm.
	return nil
}

// notedStep returns the newest configuration that noteStep has named in data/ or in an aside, or zero.
func (d *dirFiles) notedStep(home string) (config uint64, err error) {
	names, err := d.disk.FS.List(d.path(home))
	for _, name := range names {
		if suffix, ours := strings.CutPrefix(name, stepPrefix); ours {
			number, _ := strconv.ParseUint(suffix, 10, 64)
			config = max(config, number)
		}
	}
	return config, err
}

func (d *Dir) saveIdentity(identity *wire.Identity) error {
	file := &wire.IdentityFile{Identity: identity, LogWrites: d.Log().SyncedWrites(), Start: d.watch.start(), SteppedFrom: d.steppedFrom.Load()}
	if err := d.writeIdentity(d.path(dataDir), file); err != nil {
		return fmt.Errorf("save the identity: %w", err)
	}
	d.identity.Store(identity)
	return nil
}

func (d *dirFiles) writeIdentity(dir string, file *wire.IdentityFile) error {
	return d.disk.Replace(d.disk.FS.PathJoin(dir, identityFile), func(f vfs.File) error {
		s, err := sealOf(f)
		if err != nil {
			return err
		}
		file.Inode = s.inode
		file.BornNs = s.bornNs
		return frame.WriteMessage(f, file)
	})
}

func (d *dirFiles) readIdentity(home string) (*wire.IdentityFile, error) {
	file := new(wire.IdentityFile)
	if err := d.disk.ReadMessage(d.path(home, identityFile), file); err != nil {
		return nil, err
	}
	if file.Identity.GetId() == 0 {
		return nil, disk.Corruptf("the identity has no id")
	}
	return file, nil
}

// becomeSpare makes a new data/, with a new id and an empty log.
func (d *Dir) becomeSpare() error {
	fresh := d.scratch()
	if err := d.disk.MakeDir(fresh); err != nil {
		return err
	}
	if err := raftlog.Create(d.disk, d.disk.FS.PathJoin(fresh, logDir)); err != nil {
		return err
	}
	file := &wire.IdentityFile{Identity: &wire.Identity{Id: 1 + rand.Uint64N(math.MaxInt64)}}
	if err := d.writeIdentity(fresh, file); err != nil {
		return err
	}
	if file.BornNs == 0 {
		d.disk.Log.Warn("this file system records no birth times, so a copy of the data directory cannot be told from the original")
	}
	if err := d.disk.Move(fresh, d.path(dataDir)); err != nil {
		return err
	}
	if err := d.openData(); err != nil {
		return err
	}
	return d.beginFirstRun()
}

// claimExisting is claim, for commands that must not make a data directory out of a mistyped path.
func claimExisting(d disk.Disk, path string) (*Dir, error) {
	if names, err := d.FS.List(path); err != nil {
		return nil, err
	} else if len(names) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	return claim(d, path)
}
