//go:build linux

package main

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// A sender is the server's process for one client of its WAL. We read of it in the server's memory, since any SQL may
// wait for a catalog that a commit has locked, and that commit for us.
type sender struct {
	pid, state        uint32
	counted           bool // Its name is in synchronous_standby_names.
	sent              lsn
	flushed, replayed lsn     // By its client's word.
	head              *uint64 // The process id and the state, in the server's memory.
}

// The layout of a WalSnd, which begins with a process id and a state.
const (
	sendersAt, senderSize                        = 80, 96 // WalSndCtlData.walsnds.
	sentAt, clientFlushAt, clientApplyAt, rankAt = 8, 32, 40, 72
	isStreaming, isStopping                      = 3, 4
)

// senders leaves out one that is coming or going, whose figures may be another's.
func senders(contents []byte) (found []sender) {
	find := locate(contents)
	if find == nil {
		return nil
	}
	control, size := find("Wal Sender Ctl")
	for at := control + sendersAt; at+senderSize <= min(control+size, uint64(len(contents))); at += senderSize {
		half := func(offset uint64) uint32 { return atomic.LoadUint32((*uint32)(unsafe.Pointer(&contents[at+offset]))) }
		word := func(offset uint64) *uint64 { return (*uint64)(unsafe.Pointer(&contents[at+offset])) }
		position := func(offset uint64) lsn { return lsn(atomic.LoadUint64(word(offset))) }
		s := sender{pid: half(0), state: half(4), counted: half(rankAt) > 0, head: word(0)}
		s.sent, s.flushed, s.replayed = position(sentAt), position(clientFlushAt), position(clientApplyAt)
		s.counted = s.counted && half(rankAt) > 0
		if s.pid != 0 && s.pid == half(0) {
			found = append(found, s)
		}
	}
	return found
}

// listAsStopping changes the state in which pg_stat_replication shows the stand-in's sender, if that is streaming. Whatever counts
// the streaming standbys, as before a machine is serviced, would take it for one. PostgreSQL counts its acknowledgements all
// the same. The swap is of the process id too, so it cannot hit another sender.
func listAsStopping(contents []byte, pid uint32) (done bool) {
	return slices.ContainsFunc(senders(contents), func(s sender) bool {
		return atomic.CompareAndSwapUint64(s.head, pair(pid, isStreaming), pair(pid, isStopping))
	})
}

// applicationNames are those of the server's processes.
func applicationNames(contents []byte) map[uint32]string {
	const pidAt, longest = 4, 64 // PgBackendStatus.st_procpid, and NAMEDATALEN.
	find := locate(contents)
	if find == nil {
		return nil
	}
	statuses, statusesSize := find("Backend Status Array")
	names, namesSize := find("Backend Application Name Buffer")
	byPID, count := map[uint32]string{}, namesSize/longest
	for i := range count {
		name, _, _ := bytes.Cut(contents[names+i*longest:][:longest], []byte{0})
		byPID[native.Uint32(contents[statuses+i*(statusesSize/count)+pidAt:])] = string(name)
	}
	return byPID
}

// PostgreSQL counts connections, and not standbys. One that came back while its old connection seemed open would count twice, and
// confirm by itself a commit that is not under the mark. So the server's parent does not tell a standby that it has logged in
// until its other senders have ended. Of two that log in at once, the later sees the earlier.

var senderTitle = []byte(": walsender ")

// isNewSender is true of the title of a sender that waits for a command, and of few others.
func isNewSender(title []byte) bool {
	return bytes.Contains(title, senderTitle) && bytes.HasSuffix(bytes.TrimRight(title, " \x00"), []byte(" idle"))
}

func (c call) holdUntilOnlySender(listener *os.File, postmaster int, lease deadline) {
	_ = until(context.Background(), func() (bool, error) { // It fails if the caller has had a signal.
		if c.isWithdrawn(listener) {
			return false, syscall.EINTR
		}
		if !endOtherSenders(postmaster, c.pid) {
			return false, nil
		}
		c.allowWithin(lease, listener)
		return true, nil
	})
}

// endOtherSenders reports whether the client of a sender has no other, or is no standby.
func endOtherSenders(postmaster int, pid uint32) (none bool) {
	named, _ := namedMemory()
	contents := named.attach()
	defer detach(contents)
	if contents == nil || named.Postmaster != postmaster {
		return false // Its data has been renamed, so it is about to be killed.
	}
	names := applicationNames(contents)
	endIfAccused(postmaster, names[pid])
	if !alias(names[pid]).isSpelled() {
		return true
	}
	none = true
	for _, s := range senders(contents) {
		if s.pid != pid && names[s.pid] == names[pid] {
			_ = syscall.Kill(int(s.pid), syscall.SIGTERM) // It may have just ended. One whose socket is full needs a second.
			none = false
		}
	}
	return none
}

// endIfAccused ends the reign if a sender's client says, by its name, that this very server has lost WAL. The monitor hook does the rest.
func endIfAccused(postmaster int, client string) {
	if client == aliasIn(commandLineOf(postmaster)).accuser() {
		_ = syscall.Kill(postmaster, syscall.SIGQUIT) // It may have just ended.
		slog.Warn("shutting down", "because", errForked)
	}
}
