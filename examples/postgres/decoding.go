//go:build linux

package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"syscall"
)

// Logical decoding reads as far as the primary has flushed, and so would tell of a commit that is still waiting for a standby. A process
// that is about to decode lists its slot's folder, and filter.go has that wait for the server's parent.
//
//   - A function such as pg_logical_slot_get_changes has by then chosen where to stop. It is held until that much has been acknowledged.
//   - A sender goes on for ever. So each of its sends is held until the record that it is decoding has been acknowledged.

var slotFolder = regexp.MustCompile(`^pg_replslot/\w+\x00`) // One that is being made or dropped has a suffix.

// beginsDecoding is for a call that opens a folder. A path that cannot be read is of a process that has ended, or is not PostgreSQL's.
func (c call) beginsDecoding() bool {
	mem, err := os.Open(fmt.Sprintf("/proc/%d/mem", c.pid))
	if err != nil {
		return false
	}
	defer mem.Close()
	path := make([]byte, 128)
	_, _ = mem.ReadAt(path, int64(c.arguments[1])) // Its memory may end sooner.
	return slotFolder.Match(path)
}

// decoders are the senders that have begun to decode. Each is known by a handle, since a standby's sender may be given its id later.
type decoders map[uint32]*os.Process

func (d decoders) add(pid uint32) {
	maps.DeleteFunc(d, func(pid uint32, _ *os.Process) bool { return !d.has(pid) })
	d[pid], _ = os.FindProcess(int(pid)) // It does not fail on Linux.
}

func (d decoders) has(pid uint32) bool {
	return d[pid] != nil && d[pid].Signal(syscall.Signal(0)) == nil
}

// answerListing is for a call that opens a folder.
func (d decoders) answerListing(c call, title []byte, listener *os.File) {
	if !c.beginsDecoding() {
		c.allow(listener)
		return
	}
	if bytes.Contains(title, senderTitle) {
		d.add(c.pid)
	}
	go c.holdUntilAcknowledged(listener, decodable(0))
}

func (c call) holdDecoded(listener *os.File, lease deadline) {
	if c.awaitAcknowledged(listener, decodable(c.pid)) {
		c.allowWithin(lease, listener)
	}
}

// decodable is a bound on the WAL that has been decoded, by a sender that is waiting for us or else by anybody. It is zero on a standby.
func decodable(senderPID uint32) lsn {
	named, _ := namedMemory()
	contents := named.attach()
	if contents == nil {
		return ^lsn(0) // Its data has been renamed, so it is about to be killed.
	}
	defer detach(contents)
	// A sender is at the record after those that it has sent. Only at a page's end can an acknowledgement be of a part of that.
	safe, _ := acknowledged(contents)
	if safe%pageSize != 0 && slices.ContainsFunc(senders(contents), func(s sender) bool { return s.pid == senderPID && s.sent < safe }) {
		return safe
	}
	return flushedByPrimary(contents)
}
