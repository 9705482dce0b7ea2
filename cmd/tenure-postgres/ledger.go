//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The argument takes it that a node keeps what it has acknowledged, and one that is put back from an older copy of
// its disk does not. Nothing on that disk can say so, and there are two witnesses outside it. The file system knows
// a copy of a directory from the original. And Tenure has each node's mark, which shows up a snapshot of the whole disk.
//
// A node against which there is such evidence is in doubt. It neither stands nor promises until it has caught up
// with a primary, and its data is never deleted.

// A ledger is what Tenure keeps for a shard. Only the holder can write it, so it stands still during a failover.
type ledger struct {
	charter
	// Sole is the adopted node, until another has caught up with it. Meanwhile it has every commit, since no other
	// may lead, and so it needs no peer's promise.
	Sole string `json:"sole,omitzero"`
	// Marks are by address.
	Marks map[string]mark `json:"marks,omitzero"`

	revision uint64
}

// A mark is a position that a node is known to have had on its disk, and when.
type mark struct {
	position
	At time.Time `json:"at"`
}

// consult reads the ledger, and fails if the node's charter has been replaced.
func (n *node) consult(ctx context.Context) (ledger, error) {
	var signed charter
	l, err := n.tenure.ledger(ctx)
	if err = errors.Join(err, load(charterFile, &signed)); err == nil && !l.equal(signed) {
		err = errReplaced
	}
	return l, err
}

var errReplaced = errors.New("another node has been adopted")

// A briefing is the ledger as it stood when a token was granted. The promote hook is given it in a file, since to
// find Tenure for itself might take longer than the rest of a failover.
type briefing struct {
	Token  uint64
	Ledger ledger
}

func (b briefing) save() error {
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return swapIn(ledgerFile, text)
}

func awaitBriefing(ctx context.Context, token uint64) (b briefing, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, answerTime, errors.New("tenure-postgres run has not heard of this token"))
	defer cancel()
	err = until(ctx, func() (bool, error) {
		b = briefing{}
		return load(ledgerFile, &b) == nil && b.Token == token+b.Ledger.Base, nil
	})
	return b, err
}

// A sighting is a position that a member has been seen to have.
type sighting struct {
	address string
	at      position
}

// keepMarks has the primary record how far each node has got, until ctx ends.
func (n *node) keepMarks(ctx context.Context, self primary, l ledger) {
	var asking sync.WaitGroup
	defer asking.Wait()
	seen := make(chan sighting)
	for _, peer := range n.Peers { // Each by itself. It is while one is away that the other's mark matters.
		asking.Go(func() { n.keepSight(ctx, self, peer, seen) })
	}
	marks := map[string]mark{}
	maps.Copy(marks, l.Marks)
	for {
		select {
		case s := <-seen:
			for _, address := range []string{s.address, n.Address} { // A standby is sent only what the primary has flushed.
				if !marks[address].covers(s.at) {
					marks[address] = mark{s.at, time.Now().UTC()}
				}
			}
			if err := n.record(ctx, self, ledger{charter: l.charter, Marks: marks}); err != nil {
				n.vitals.complain(ctx, fmt.Errorf("record the marks: %w", err))
			}
		case <-ctx.Done():
			return
		}
	}
}

// record writes a ledger under which any node may lead. So this one first gives up the right to lead alone.
func (n *node) record(ctx context.Context, self primary, l ledger) error {
	if exists(soleFile) {
		if err := remove(soleFile); err != nil {
			return err
		}
	}
	return n.tenure.write(ctx, self.token, l)
}

// keepSight yields a standby's position whenever it follows us and could promise.
//
// A mark has to be the end of a record, or a node whose last record was torn would fall short of it. What has been
// replayed is one, but replay can be held up. So is the end of a probe, once the standby has flushed that far.
func (n *node) keepSight(ctx context.Context, self primary, address string, seen chan<- sighting) {
	standby := session{address: address}
	defer standby.close()
	var awaited lsn
	for range ticks(ctx, tendEvery) {
		probed := n.vitals.lastProbe()
		h, err := loadHistory() // Its WAL is a prefix of ours.
		if err != nil || h.last().Token != self.token {
			continue
		}
		var theirs string
		var end, flushed lsn
		query := fmt.Sprintf(`select pg_read_file('../%s'), pg_last_wal_replay_lsn() - '0/0',
			coalesce((select flushed_lsn - '0/0' from pg_stat_wal_receiver where received_tli = %d), 0) where %s`, roleFile, h.timeline(), isWhole)
		if standby.ask(ctx, query, &theirs, &end, &flushed) != nil || role(theirs) != following(self) {
			continue
		}
		for _, probe := range []lsn{awaited, probed} {
			if flushed >= probe {
				end, awaited = max(end, probe), probed
			}
		}
		select {
		case seen <- sighting{address, h.positionAt(end)}:
		case <-ctx.Done():
		}
	}
}

// isWhole is true, in SQL, of a node that can make a promise.
const isWhole = "pg_stat_file('../" + rewindingFile + "', true) is null and pg_stat_file('../" + doubtFile + "', true) is null"

// doubt puts the node in doubt.
func doubt(why string) error {
	if exists(doubtFile) {
		return nil
	}
	slog.Warn("this node counts for nothing until it has caught up", "because", why)
	return replace(doubtFile, []byte(why))
}

// clearDoubt is for data that is known to be whole.
func clearDoubt() error {
	if err := claimData(); err != nil {
		return err
	}
	return remove(doubtFile)
}

// checkDoubt fails on a node that is in doubt.
func checkDoubt() error {
	if !exists(doubtFile) {
		return nil
	}
	why, _ := os.ReadFile(doubtFile) // It is only an explanation.
	return fmt.Errorf("this node must catch up with a primary, or be adopted: %s", why)
}

// noticeCopy doubts data that is not the directory that the node has been using.
func noticeCopy() error {
	if !exists(dataDir) {
		return nil
	}
	if !exists(originFile) {
		if past, err := latestTimeline(); err == nil && past == "" {
			return claimData() // It has never had a primary, and so has acknowledged nothing.
		}
	}
	if isOriginal() {
		return nil
	}
	return doubt("its data has been put there from a copy")
}

func isOriginal() bool {
	recorded, _ := os.ReadFile(originFile) // Without it, the data is not known to be.
	actual, err := origin()
	return err == nil && actual == string(recorded)
}

// claimData makes the data that is there now the original.
func claimData() error {
	id, err := origin()
	if err != nil {
		return err
	}
	return replace(originFile, []byte(id))
}

// origin is something about the data directory that no program can give to a copy.
func origin() (string, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dataDir, 0, unix.STATX_BTIME|unix.STATX_INO, &s); err != nil {
		return "", fmt.Errorf("look at %s: %w", dataDir, err)
	}
	if s.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintf("inode %d\n", s.Ino), nil
	}
	return fmt.Sprintf("born %d.%09d\n", s.Btime.Sec, s.Btime.Nsec), nil
}

// setAside moves the data of a stopped server to where only an operator will remove it.
func setAside() error {
	kept := "kept-" + time.Now().UTC().Format("20060102T150405.000")
	slog.Warn("keeping the old data, which may be the only copy of something", "as", kept)
	if err := os.Rename(dataDir, kept); err != nil {
		return err
	}
	return syncPath(".")
}
