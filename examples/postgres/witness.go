//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/storage/volume"
)

// A promise is worth something only if the node still has all that it has acknowledged, and nothing on a disk can
// say that the disk is not an old copy. So a witness in the machine's memory must vouch for the data. A node without
// one, as after a reboot, is in doubt until it has caught up with a primary: see promise.suffices for what that costs.

// stampEvery is how old a copy must be for the stamp to tell it. One that is fresher is told by its traces, or by memory.go.
const stampEvery = 200 * time.Millisecond

// A stamp is written in the data, and then to the witness.
type stamp struct {
	Boot      string         `json:"boot"`
	Directory string         `json:"directory"`
	At        client.Instant `json:"at"`
}

// vouchesFor is the rule: the same directory, untouched, in the same boot, and no older than the witness last saw it.
func (witness stamp) vouchesFor(found, fresh stamp) bool {
	same := func(s stamp) bool { return s.Boot == fresh.Boot && s.Directory == fresh.Directory }
	return same(witness) && same(found) && found.At >= witness.At
}

// identity stays with a directory that is renamed, and no program can give it to a copy.
func identity(dir string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &s) != nil {
		return "none"
	}
	return fmt.Sprintf("%d@%d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec)
}

// traces change when a copy is put back in the very same directory, whether or not anything was stamping when it was made.
// To copy files back writes one that PostgreSQL never does, whose time of change no program can set. And a device is
// rolled back only while it is not mounted: its folder under /sys/fs has another inode at each mount.
func traces(dir string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filepath.Join(dir, "PG_VERSION"), 0, unix.STATX_CTIME, &s) != nil {
		return "none"
	}
	found := fmt.Sprintf("%d.%09d", s.Ctime.Sec, s.Ctime.Nsec)
	device, _ := volume.Of(dir) // With an error there are no mounts, which is a change too.
	for _, mount := range device.Mounts {
		found += fmt.Sprint(" ", mount)
	}
	return found + device.Subvolume
}

// walPutBack reports whether WAL has been given an earlier time since the last stamp, as by rsync, which leaves alone
// what is the same and so leaves no other trace. A write gives a file the same two times. PostgreSQL's renames do not, but until
// such a segment is written it is a promotion's shadow, or has been recycled and has another's address.
func walPutBack() bool {
	var stamped, s unix.Stat_t
	if unix.Stat(filepath.Join(dataDir, stampName), &stamped) != nil {
		return true
	}
	h, _ := loadHistory() // Without one, nothing is a shadow.
	for _, segment := range segments() {
		if unix.Stat(segment, &s) != nil || s.Ctim == s.Mtim || s.Ctim.Nano() <= stamped.Ctim.Nano() {
			continue
		}
		if shadow, _ := h.isShadow(segment); shadow {
			continue
		}
		wal, _ := os.ReadFile(segment) // If it cannot be read, the node cannot seal.
		if len(wal) >= pageSize && strings.HasSuffix(segment, segmentNumber(lsn(native.Uint64(wal[8:])), lsn(len(wal)))) {
			return true
		}
	}
	return false
}

func freshStamp(dir string) (stamp, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return stamp{Boot: strings.TrimSpace(string(boot)), Directory: identity(dir) + " " + traces(dir), At: client.Now()}, err
}

func (n *node) witnessFile() string {
	return fmt.Sprintf("/dev/shm/tenure-postgres-%.16x", sha256.Sum256([]byte(n.Dir)))
}

// openOwn refuses a file that another user has planted.
func openOwn(path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return nil, errors.Join(fmt.Errorf("%s is not this user's: remove it", path), err, f.Close())
	}
	return f, nil
}

// readOwn returns what vouches for nothing if it cannot.
func readOwn[T any](path string) (nothing T) {
	f, err := openOwn(path)
	if err != nil {
		return nothing
	}
	defer f.Close()
	var v T
	if json.NewDecoder(f).Decode(&v) != nil {
		return nothing
	}
	return v
}

// writeOwn is in place, so that pg_basebackup and pg_rewind never see a stamp go, or change its size.
func writeOwn(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	f, err := openOwn(path)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-255s\n", text)
	return errors.Join(err, unix.Fdatasync(int(f.Fd())), f.Close())
}

// A testimony is what the witness has: the last stamp, and what memory.go has learnt.
type testimony struct {
	stamp
	Memory       memory `json:"memory"`
	Acknowledged lsn    `json:"acknowledged"`
	// Judged is the figure at the last seal, which the server has until it streams again. It may be within a torn record, which the next reign writes over.
	Judged lsn `json:"judged"`
	// Flushed is how much WAL the node had on its disk when it last led.
	Flushed lsn `json:"flushed"`
}

func (n *node) testimony() testimony { return readOwn[testimony](n.witnessFile()) }

// claim has the witness vouch for a directory, and for no other from now on.
func (n *node) claim(dir string) (err error) {
	w := n.testimony()
	if w.stamp, err = freshStamp(dir); err != nil {
		return err
	}
	if err := writeOwn(filepath.Join(dir, stampName), w.stamp); err != nil {
		return err
	}
	return writeOwn(n.witnessFile(), w)
}

// claimInstead is for a directory that has a primary's WAL in place of the node's own. What the node has acknowledged may be
// forgotten only once the witness has stopped vouching for the old data, which the node keeps if this fails.
func (n *node) claimInstead(dir string) error {
	if err := n.claim(dir); err != nil {
		return err
	}
	return n.forgetAcknowledged(0)
}

// attest puts the node in doubt unless the witness vouches for its data, and stamps that afresh. It needs the lock.
func (n *node) attest(ctx context.Context) error {
	if err := n.note(); err != nil {
		return err
	}
	if !exists(dataDir) || exists(rewindingFile) {
		return nil // Such a node promises nothing.
	}
	fresh, err := freshStamp(dataDir)
	if err != nil {
		return err
	}
	var because string
	switch {
	case !n.testimony().vouchesFor(readOwn[stamp](filepath.Join(dataDir, stampName)), fresh) || !n.running() && walPutBack():
		because = "it is new, its machine has restarted, or its data is a copy"
	case n.endedUnheard():
		because = "its server has ended and its shared memory has gone, so nothing says how much it had acknowledged"
	default:
		return n.claim(dataDir)
	}
	slog.Warn("in doubt until this node has caught up", "because", because)
	// Its role may be as old as its data, or be for other data.
	if err := errors.Join(n.doubt(), sealed.save(), n.halt(ctx, killed), n.note()); err != nil {
		return err
	}
	if err := n.forgetMemory(); err != nil {
		return err
	}
	return n.claim(dataDir)
}

func (n *node) doubt() error {
	n.goal = goal{}
	return replace(doubtFile, []byte(doubtAdvice+"\n"))
}

const doubtAdvice = "A node that is in doubt may be an old copy of itself, so a promotion waits for all three nodes. " +
	"If one is gone for good or has lost its data, which it can clone only from a primary, and you are sure that neither of the others was put back from a copy or a snapshot, " +
	"remove the file " + doubtFile + " from their directories"

func (n *node) keepAttesting(ctx context.Context) {
	every(ctx, stampEvery, func() error { return exclusively(ctx, func() error { return n.attest(ctx) }) })
}

// A goal is the WAL that a primary had at some time after this node fell into doubt.
type goal struct {
	token uint64
	end   lsn
}

// catchUp ends the doubt of a node that follows p, once it has replayed all that it can ever have acknowledged.
func (n *node) catchUp(ctx context.Context, p primary) error {
	if !exists(doubtFile) {
		return nil
	}
	if n.goal.token != p.token {
		source := session{address: p.address}
		defer source.close()
		var end lsn
		if err := source.ask(ctx, "select pg_current_wal_flush_lsn() - '0/0'", &end); err != nil {
			return err
		}
		if _, err := p.reigning(ctx, &source); err != nil {
			return err
		}
		n.goal = goal{p.token, end}
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if n.awaitReplay(ctx, n.goal.end) != nil {
		return nil // The goal stays, so a node that always lags still reaches it.
	}
	slog.Info("caught up, and no longer in doubt")
	n.goal = goal{}
	return remove(doubtFile)
}

func (n *node) awaitReplay(ctx context.Context, end lsn) error {
	local := session{address: n.Address}
	defer local.close()
	return until(ctx, func() (bool, error) {
		var replayed lsn
		return local.ask(ctx, "select pg_last_wal_replay_lsn() - '0/0'", &replayed) == nil && replayed >= end, nil
	})
}

// confirm fails if p has been deposed. A watch may be late, and a new or old disk lacks the promise that would say so.
func (n *node) confirm(ctx context.Context, p primary) error {
	if _, err := n.leases.Check(ctx, &pb.CheckRequest{Shard: n.shard, Token: p.token}); err != nil {
		return fmt.Errorf("confirm token %d: %w", p.token, err)
	}
	return nil
}
