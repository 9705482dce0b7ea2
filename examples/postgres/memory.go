//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// WAL that has been damaged, or put back, looks as if it had never been written. Only the server knows how much of it was
// acknowledged, and notes that in its shared memory before it tells anybody. Memory of System V's kind outlives a server
// that is killed, with or without us. So the witness takes the figure from there, and a seal holds the WAL to it.
//
// A server that ends by itself would remove its segment, and filter.go forbids it. The segment can still go unread: by ipcrm,
// under kernel.shm_rmid_forced, or with its IPC namespace. Then the figure is lost, and the node is in doubt.

const outlivingMemory = "--shared_memory_type=sysv"

// A memory is a server's segment. Ids are used again, so it is known by its postmaster too.
type memory struct {
	ID         int `json:"id"`
	Postmaster int `json:"postmaster"`
}

// provenVersion is the only one whose memory we can read, and whose ways out of a commit's wait cancels.go is known to cover.
const provenVersion = "15"

// checkVersion fails for a PostgreSQL under which a committed row could be lost.
func (n *node) checkVersion(ctx context.Context) error {
	version, err := n.output(ctx, "postgres", "--version")
	if err == nil && (!bytes.Contains(version, []byte("(PostgreSQL) "+provenVersion+".")) || strconv.IntSize != 64) {
		err = fmt.Errorf("%s has %s. Only with PostgreSQL %s, for 64 bits, is it known that no committed row is lost: give its directory as --bin",
			n.Bin, version, provenVersion)
	}
	return err
}

// The parts of its layout that we read.
const (
	dynamicAt, indexAt, deviceAt, inodeAt = 24, 32, 40, 48 // In PGShmemHeader.
	nameSize                              = 48             // An entry of the index is a name, and then an address and a size.
	indexWithin                           = 16 << 20       // Only locks come before the index.

	versionsAt, stateAt            = 8, 16 // In ControlFileData.
	controlVersion, catalogVersion = 1300, 202209061

	flushedAt  = 48 // WalRcvData.flushedUpto.
	replayedAt = 32 // XLogRecoveryCtlData.lastReplayedEndRecPtr.
	preparedAt = 8  // TwoPhaseStateData.numPrepXacts.
	releasedAt = 56 // WalSndCtlData.lsn[SYNC_REP_WAIT_FLUSH].

	ownFlushAt = 280 // XLogCtlData.LogwrtResult.Flush.
)

// attach returns nil if the segment has gone.
func (m memory) attach() []byte { return m.attachWith(unix.SHM_RDONLY) }

func (m memory) attachWith(flags int) []byte {
	var s unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(m.ID, unix.IPC_STAT, &s); err != nil || m.Postmaster == 0 || int(s.Cpid) != m.Postmaster {
		return nil
	}
	contents, _ := unix.SysvShmAttach(m.ID, 0, flags) // It may have just gone.
	return contents
}

func detach(contents []byte) {
	_ = unix.SysvShmDetach(contents) // It may be nil.
}

// namedMemory is the one in postmaster.pid, once the server has made it.
func namedMemory() (m memory, named bool) {
	text, _ := os.ReadFile("data/postmaster.pid") // There is none after a clean shutdown.
	lines := strings.Split(string(text), "\n")
	if len(lines) < 8 {
		return m, false
	}
	_, err := fmt.Sscan(lines[0]+" "+lines[6], &m.Postmaster, new(string), &m.ID)
	return m, err == nil
}

// isOurs is for a memory that a file names, which may be a copy, or of another boot.
func (m memory) isOurs() bool {
	contents := m.attach()
	defer detach(contents)
	return isOfOurData(contents)
}

func isOfOurData(contents []byte) bool {
	var data unix.Stat_t
	return unix.Stat(dataDir, &data) == nil && uint64At(contents, deviceAt) == uint64(data.Dev) && uint64At(contents, inodeAt) == data.Ino
}

// freeStrayMemory does what a server that starts would, were it allowed to. One that failed to start has left a segment that no
// file names. Its key is the data's inode, or the next that was free.
func freeStrayMemory() {
	var data unix.Stat_t
	if unix.Stat(dataDir, &data) != nil {
		return
	}
	for key := int32(data.Ino); ; key++ {
		id, err := unix.SysvShmGet(int(key), 0, 0)
		if err != nil {
			return
		}
		var s unix.SysvShmDesc
		if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &s); err != nil || s.Nattch > 0 {
			continue
		}
		contents, _ := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY) // It may be another user's.
		if isOfOurData(contents) {
			free(id, contents)
		}
		detach(contents)
	}
}

// free removes the segment of a server that has ended. Its files in /dev/shm go first, since only the segment leads to them.
func free(id int, contents []byte) {
	for _, file := range dynamicMemory(contents) {
		_ = os.Remove(file) // The server may have been removing it.
	}
	_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // It may have been removed, and have lasted only for us. Or the next server takes another key.
}

// dynamicMemory is the files that a server has made for parallel queries and statistics, and last the one that lists them.
func dynamicMemory(contents []byte) (files []string) {
	// A dsm_control_header is a magic number, a count and then items. Each begins with a handle, and a count of references.
	const magic, countAt, itemsAt, itemSize = 0x9a503d32, 4, 16, 40
	file := func(handle []byte) string { return fmt.Sprint("/dev/shm/PostgreSQL.", native.Uint32(handle)) }
	control := file(contents[dynamicAt:])
	list, _ := os.ReadFile(control) // A server that has shut down leaves none.
	if len(list) < itemsAt || native.Uint32(list) != magic {
		return nil
	}
	for i := range min(int(native.Uint32(list[countAt:])), (len(list)-itemsAt)/itemSize) {
		if item := list[itemsAt+i*itemSize:]; native.Uint32(item[4:]) != 0 {
			files = append(files, file(item))
		}
	}
	return append(files, control)
}

// uint64At is zero beyond the end.
func uint64At(contents []byte, at uint64) uint64 {
	if at > uint64(len(contents)) || uint64(len(contents))-at < 8 {
		return 0
	}
	return native.Uint64(contents[at:])
}

// locate returns a function that gives the place and size of one of the server's structures, by its name. It returns nil
// for another version's memory, or a server that has only just started.
func locate(contents []byte) func(name string) (at, size uint64) {
	index := contents[:min(len(contents), indexWithin)]
	entry := func(name string) (address, size uint64) {
		_, entry, _ := bytes.Cut(index, []byte(name+"\x00"))
		return uint64At(entry, uint64(nameSize-len(name)-1)), uint64At(entry, uint64(nameSize-len(name)-1+8))
	}
	control, _ := entry("Control File")
	if control == 0 {
		return nil
	}
	// The addresses are the server's own. Its segment began at that page before the index which puts pg_control in its place.
	const page = 4096
	indexed := uint64At(contents, indexAt)
	for base := indexed / page * page; indexed-base < indexWithin; base -= page {
		if uint64At(contents, control-base+versionsAt) == pair(controlVersion, catalogVersion) {
			return func(name string) (at, size uint64) {
				address, size := entry(name)
				return address - base, size
			}
		}
	}
	return nil
}

// pair is two fields of four bytes, read as one.
func pair(first, second uint32) uint64 {
	return native.Uint64(native.AppendUint32(native.AppendUint32(nil, first), second))
}

// acknowledged is the end of the WAL that a standby has told its primary of, or that a primary has told its clients of.
func acknowledged(contents []byte) (_ lsn, known bool) {
	find := locate(contents)
	if find == nil {
		return 0, false
	}
	// What a primary had received as a standby may have ended in a torn record, which it has written over.
	control, _ := find("Control File")
	if state := native.Uint32(contents[control+stateAt:]); state != inRecovery && state != shutDownInRecovery {
		senders, _ := find("Wal Sender Ctl")
		return lsn(uint64At(contents, senders+releasedAt)), true
	}
	receiver, _ := find("Wal Receiver Ctl")
	return lsn(uint64At(contents, receiver+flushedAt)), true
}

// flushedByPrimary is the end of the WAL on a primary's own disk. It is zero for any other server.
func flushedByPrimary(contents []byte) lsn {
	find := locate(contents)
	if find == nil {
		return 0
	}
	wal, _ := find("XLOG Ctl") // The figure is set when recovery ends.
	return lsn(uint64At(contents, wal+ownFlushAt))
}

// isAcknowledged reports whether a primary would let a commit that ends there go.
func isAcknowledged(commit lsn) bool {
	named, _ := namedMemory()
	contents := named.attach()
	if contents == nil {
		return false // Its data has been renamed, so it is about to be killed.
	}
	defer detach(contents)
	end, known := acknowledged(contents)
	return known && end >= commit
}

// replayEnd is how far the running standby has replayed. It starts a receiver only when it has no more WAL to replay.
func replayEnd() (lsn, error) {
	named, _ := namedMemory()
	contents := named.attach()
	defer detach(contents)
	find := locate(contents)
	if find == nil {
		return 0, errNotRunning
	}
	recovery, _ := find("XLOG Recovery Ctl")
	return lsn(uint64At(contents, recovery+replayedAt)), nil
}

// mayHavePrepared is false if the running server has no prepared transaction. One in recovery does not list them by SQL.
func mayHavePrepared() bool {
	named, _ := namedMemory()
	contents := named.attach()
	defer detach(contents)
	find := locate(contents)
	if find == nil {
		return true
	}
	table, size := find("Prepared Transaction Table")
	return size == 0 || native.Uint32(contents[table+preparedAt:]) != 0
}

// note has the witness remember what the server has acknowledged, and frees the memory of one that has ended. It needs the lock.
func (n *node) note() error {
	w := n.testimony()
	if named, _ := namedMemory(); w.Memory == (memory{}) && named.isOurs() {
		w.Memory = named
	}
	contents := w.Memory.attach()
	detach(n.attached)
	n.attached = contents
	if contents == nil {
		return nil
	}
	ended := !n.serves(w.Memory.Postmaster) && n.hasNoProcess() // Before the figure is read, so that it is the last.
	// Nobody counts a server that is being rewound, and its data may yet be dropped.
	if figure, _ := acknowledged(contents); figure != w.Judged && !exists(rewindingFile) {
		w.Acknowledged, w.Judged = max(w.Acknowledged, figure), 0
	}
	w.Flushed = cmp.Or(flushedByPrimary(contents), w.Flushed)
	if !ended {
		return writeOwn(n.witnessFile(), w)
	}
	id := w.Memory.ID
	w.Memory = memory{}
	if err := writeOwn(n.witnessFile(), w); err != nil {
		return err
	}
	free(id, contents)
	detach(n.attached)
	n.attached = nil
	return nil
}

func (n *node) hasNoProcess() bool {
	pids, err := n.processes()
	return err == nil && len(pids) == 0
}

// endedUnheard is for just after note, and reports whether a server's memory has gone before its last figure was read.
func (n *node) endedUnheard() bool { return n.attached == nil && n.testimony().Memory != memory{} }

// forgetMemory is for a server that has ended, and whose figure is not needed.
func (n *node) forgetMemory() error {
	w := n.testimony()
	w.Memory = memory{}
	return writeOwn(n.witnessFile(), w)
}

// forgetAcknowledged is for when the WAL is exchanged for a primary's, or has been found to end there.
func (n *node) forgetAcknowledged(after lsn) error {
	w := n.testimony()
	w.Acknowledged, w.Judged = after, max(w.Judged, w.Acknowledged)
	return writeOwn(n.witnessFile(), w)
}

// hasLostWAL is for a node that acknowledges nothing more, and whose WAL has reached all of h and ends there.
func (n *node) hasLostWAL(h history, end lsn) (bool, error) {
	if err := n.note(); err != nil {
		return false, err
	}
	if short, err := fallsShort(h, end, n.testimony().Acknowledged); short || err != nil {
		return short, err
	}
	return goesOnAfter(h, end)
}
