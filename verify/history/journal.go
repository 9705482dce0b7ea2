package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A journal is two files. NAME.notes has a line of JSON for each note, written with one system call,
// and ends with a line that says how many slots were used. NAME.ops is an array of slots in the
// machine's own layout, mapped into memory: recording a request costs a few stores, and the kernel
// keeps them if the process dies.
const (
	notesSuffix = ".notes"
	opsSuffix   = ".ops"

	slotBytes    = int(unsafe.Sizeof(slot{}))
	segmentSlots = 1 << 16 // The file grows by 5 MB at a time, which is a whole number of pages.
	maxSegments  = 1 << 14 // A billion requests: four hours of a whole fleet in one process.
)

// A slot holds one op. Its stage is stored after the fields that it vouches for, so a process that
// is killed between two stores leaves a slot that tells the truth.
type slot struct {
	stage atomic.Uint32
	op    Op
}

const (
	slotEmpty = iota // The request has not left.
	slotSent         // It may have left. What the slot says of an answer is not to be believed.
	slotEnded
)

type segment [segmentSlots]slot

// A line is one line of a notes file.
type line struct {
	Notes
	// Closed is the number of slots used, on the last line.
	Closed *int64 `json:",omitempty"`
}

// A Journal is one process's part of the record. It is safe for concurrent use. A failure to write
// is kept for Close to return, and leaves the journal cut short.
type Journal struct {
	next      atomic.Int64
	lastValue atomic.Int64
	segments  [maxSegments]atomic.Pointer[segment]

	mu     sync.Mutex
	ops    *os.File
	notes  *os.File
	closed bool
	err    error
}

// Create starts a journal in dir. It takes 80 bytes a request, so dir is best on a memory file
// system, away from the disks under test.
func Create(dir string, origin Origin) (*Journal, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	base := filepath.Join(dir, origin.Name)
	ops, err := os.OpenFile(base+opsSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	notes, err := os.OpenFile(base+notesSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	if err != nil {
		return nil, errors.Join(err, ops.Close())
	}
	j := &Journal{ops: ops, notes: notes}
	j.Note(origin)
	return j, j.err
}

// A Pending is a request that has been recorded as sent.
type Pending struct{ slot *slot }

// Begin records a request. Call it before the first copy leaves, with Due, Sent and what is asked.
func (j *Journal) Begin(op Op) Pending {
	s := j.take()
	s.op = op
	s.stage.Store(slotSent)
	return Pending{s}
}

// Op returns the request as it was begun, for the caller to fill in the answer.
func (p Pending) Op() Op { return p.slot.op }

// End records how the request ended: op is the one begun, with Outcome, Attempt, Ended and what the
// answer said. Call it at most once, before the node acts on the answer.
func (p Pending) End(op Op) {
	p.slot.op = op
	p.slot.stage.Store(slotEnded)
}

// Add records a request that has already ended. It will do for one that changes no state: a
// heartbeat, renewal, read, lookup or probe, provided that it is also added when given up.
func (j *Journal) Add(op Op) {
	Pending{j.take()}.End(op)
}

// AddNews records news that came at the given time.
func (j *Journal) AddNews(at Time, op Op) {
	op.Outcome, op.Due, op.Sent, op.Ended = OK, at, at, at
	j.Add(op)
}

// NewValue returns a value that no other write of the run has, for a node to write now.
func (j *Journal) NewValue(node int32, now Time) Value {
	for {
		last := j.lastValue.Load()
		if next := max(last+1, now.Microseconds()); j.lastValue.CompareAndSwap(last, next) {
			return written(node, next)
		}
	}
}

func (j *Journal) take() *slot {
	n := j.next.Add(1) - 1
	seg := j.segments[n/segmentSlots].Load()
	if seg == nil {
		seg = j.grow(n / segmentSlots)
	}
	return &seg[n%segmentSlots]
}

// grow maps segment i. If it cannot, the run goes on with memory that nobody will read.
func (j *Journal) grow(i int64) *segment {
	j.mu.Lock()
	defer j.mu.Unlock()
	if seg := j.segments[i].Load(); seg != nil {
		return seg
	}
	seg, err := mapSegment(j.ops, i)
	if err != nil {
		j.fail(err)
		seg = new(segment)
	}
	j.segments[i].Store(seg)
	return seg
}

var zeros [segmentSlots * slotBytes]byte

func mapSegment(f *os.File, i int64) (*segment, error) {
	const size = segmentSlots * slotBytes
	// Writing the zeros claims the space. A full disk under a sparse mapping would be a SIGBUS.
	if _, err := f.WriteAt(zeros[:], i*int64(size)); err != nil {
		return nil, err
	}
	b, err := unix.Mmap(int(f.Fd()), i*int64(size), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	seg := (*segment)(unsafe.Pointer(&b[0]))
	for i := range seg {
		seg[i].stage.Load() // To read a page maps its neighbours too. To write them would be a fault for each.
	}
	return seg, nil
}

// Note records notes. They are in the kernel's hands when it returns.
func (j *Journal) Note(notes ...Note) {
	var l line
	l.Add(notes...)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.write(l)
}

func (j *Journal) write(l line) {
	if j.closed || j.err != nil {
		return
	}
	b, err := json.Marshal(l)
	if err == nil {
		_, err = j.notes.Write(append(b, '\n'))
	}
	j.fail(err)
}

func (j *Journal) fail(err error) {
	if j.err == nil && !j.closed {
		j.err = err
	}
}

// Close marks the journal as whole. Requests still open stay unknown. The mappings last as long as
// the process, so that a straggler's End is harmless.
func (j *Journal) Close() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.write(line{Closed: new(j.next.Load())})
	j.closed = true
	return errors.Join(j.err, j.ops.Close(), j.notes.Close())
}
