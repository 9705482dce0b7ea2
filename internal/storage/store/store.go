// Package store keeps the replicated state in Pebble.
//
// Pebble's write-ahead log is off, because the Raft log is one already. An update is visible at once,
// reaches Pebble through a buffer, and is durable when its memory table is flushed. Both keep the order of updates and never split
// one, so a crash leaves the state as it was after some update, and that update's Head says where in
// the log to go on from. The Head is all that the store knows of what it holds.
//
// One goroutine calls Update. Any may call the rest, even after Close.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// ErrClosed is what a closed store, and every view of it, answers.
var ErrClosed = errors.New("the store is closed")

// flushInterval bounds how much of the log a quiet server replays at a restart. A busy one fills a
// memory table sooner.
const flushInterval = 10 * time.Second

// A Store is a state.Reader of the latest update.
type Store struct {
	disk     disk.Disk
	db       *pebble.DB
	buffer   *buffer
	readOnly bool

	synced  atomic.Uint64
	dirty   atomic.Bool
	flushed chan struct{}
	tending sync.WaitGroup

	// Whoever uses db shares inUse. Close sets closing, so that long scans give way, and then takes it.
	inUse   sync.RWMutex
	closing atomic.Bool
	stop    chan struct{}
	views   sync.Map // Of each *View that is open.

	readsAside atomic.Int32 // See reader.read.
}

// Create makes an empty store in a new directory.
func Create(d disk.Disk, dir string) (*Store, error) {
	o := options(d)
	o.ErrorIfExists = true
	return open(d, dir, o)
}

// Open opens a store, or a checkpoint of one.
func Open(d disk.Disk, dir string) (*Store, error) {
	// Opening it first for reading is the only way to check its files while nothing changes them.
	s, err := OpenReadOnly(d, dir)
	if err != nil {
		return nil, err
	}
	if err := s.Close(); err != nil {
		return nil, err
	}
	o := options(d)
	o.ErrorIfNotExists = true
	return open(d, dir, o)
}

// OpenReadOnly opens a store, and changes nothing in it.
func OpenReadOnly(d disk.Disk, dir string) (*Store, error) {
	o := options(d)
	o.ReadOnly = true
	return open(d, dir, o)
}

func open(d disk.Disk, dir string, o *pebble.Options) (*Store, error) {
	s := &Store{disk: d, flushed: make(chan struct{}, 1), stop: make(chan struct{})}
	o.AddEventListener(pebble.EventListener{FlushEnd: func(pebble.FlushInfo) {
		select {
		case s.flushed <- struct{}{}:
		default:
		}
	}})
	o.MaxOpenFiles = cmp.Or(d.OpenFiles, DefaultOpenFiles)
	pace := newPace()
	d.Wrote = pace.wrote
	d.Corrupt = s.hearOfDamage
	db, err := d.OpenPebble(dir, o)
	if err != nil {
		return nil, fmt.Errorf("open the state: %w", err)
	}
	s.db = db
	s.buffer = &buffer{db: db, pace: pace, size: cmp.Or(d.BufferBytes, bufferTables*int(d.Shares().MemTable))}
	s.readOnly = o.ReadOnly
	if err := s.findSynced(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the state: %w", err), db.Close())
	}
	s.tending.Go(s.tend)
	return s, nil
}

// Inspect returns the Head of a store that is not open.
func Inspect(d disk.Disk, dir string) (*wire.Head, error) {
	s, err := OpenReadOnly(d, dir)
	if err != nil {
		return nil, err
	}
	head, err := s.Head()
	return head, errors.Join(err, s.Close())
}

// Verify checks every block of a store that is not open, and returns its Head.
func Verify(d disk.Disk, dir string) (*wire.Head, error) {
	s, err := OpenReadOnly(d, dir)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	// Not all that are in the directory: a crash leaves unfinished files that Pebble does not want.
	for _, name := range disk.LiveFiles(s.db) {
		if err := d.Verify(d.FS.PathJoin(dir, name)); err != nil {
			return nil, disk.Judge(err)
		}
	}
	return s.Head()
}

// Close flushes the store and closes it, and with it every view. It may be called once.
func (s *Store) Close() error {
	s.closing.Store(true)
	close(s.stop)
	s.tending.Wait()
	s.inUse.Lock()
	defer s.inUse.Unlock()
	var err error
	for v := range s.views.Range {
		err = errors.Join(err, v.(*View).release())
	}
	if s.dirty.Load() {
		err = errors.Join(err, s.flush())
	}
	return errors.Join(err, s.db.Close())
}

// hearOfDamage takes Pebble's reports, which do not say whose read it was. Any reader that gives answers reports for itself too.
func (s *Store) hearOfDamage(err error) {
	report := s.disk.Corrupt
	if s.readsAside.Load() > 0 {
		report = s.disk.Unreadable
	}
	if report != nil {
		report(err)
	}
}

// use is share, and reports any damage that f meets.
func (s *Store) use(f func() error) error {
	err := s.share(f)
	if errors.Is(err, disk.ErrCorrupt) && s.disk.Corrupt != nil {
		s.disk.Corrupt(err) // Pebble reports a bad block of a table, and not one of a file of values.
	}
	return err
}

// share runs f unless the store is closing. It never waits for Close, so calls may nest.
func (s *Store) share(f func() error) error {
	if !s.inUse.TryRLock() {
		return ErrClosed
	}
	defer s.inUse.RUnlock()
	if s.closing.Load() {
		return ErrClosed
	}
	return f()
}

// Update applies everything that the function writes as one step, or nothing if it fails.
func (s *Store) Update(write func(state.Writer) error) error {
	if s.readOnly {
		return fmt.Errorf("update the state: %w", pebble.ErrReadOnly)
	}
	return s.use(func() error {
		w := &writer{store: s}
		defer w.changes.clear()
		if err := write(w); err != nil {
			return err
		}
		defer s.dirty.Store(true) // Only afterwards, or a flush could clear it and miss this update.
		return s.buffer.add(&w.changes)
	})
}

// Head returns the Head of the latest update.
func (s *Store) Head() (*wire.Head, error) {
	value, found, err := s.Get(state.HeadKey)
	if err != nil {
		return nil, err
	} else if !found {
		return nil, disk.Corruptf("the state has no head")
	}
	return decodeHead(value)
}

func decodeHead(value []byte) (*wire.Head, error) {
	head := new(wire.Head)
	if err := proto.Unmarshal(value, head); err != nil {
		return nil, disk.Corruptf("the state's head: %w", err)
	}
	return head, nil
}

// Synced is an applied index that would survive a loss of power. It never waits for the disk.
func (s *Store) Synced() uint64 { return s.synced.Load() }

// Flush makes every update so far durable.
func (s *Store) Flush() error {
	return s.use(func() error {
		if err := s.flush(); err != nil {
			return fmt.Errorf("flush the state: %w", err)
		}
		return s.findSynced()
	})
}

func (s *Store) flush() error {
	if err := s.buffer.drain(); err != nil {
		return err
	}
	return s.db.Flush()
}

// findSynced reads the Head from the tables alone, passing over whatever is still in memory.
func (s *Store) findSynced() error {
	it, err := s.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return err
	}
	var head *wire.Head
	if it.SeekPrefixGE(state.HeadKey) {
		head, err = decodeHead(it.Value())
	}
	if failed := it.Close(); failed != nil {
		return disk.Judge(failed)
	} else if err != nil {
		return err
	}
	for index := head.GetApplied().GetIndex(); ; {
		if old := s.synced.Load(); old >= index || s.synced.CompareAndSwap(old, index) {
			return nil
		}
	}
}

// tend follows Pebble's flushes, and asks for one when there has been none for flushInterval.
func (s *Store) tend() {
	for {
		var err error
		select {
		case <-s.stop:
			return
		case <-s.flushed:
			err = s.findSynced()
		case <-time.After(cmp.Or(s.disk.FlushEvery, flushInterval)):
			if s.dirty.Swap(false) {
				err = s.flush()
			}
		}
		if err != nil {
			s.disk.Log.Warn("cannot tell how much of the state is on disk", "err", err)
		}
	}
}

// Checkpoint makes a new directory into a store that has every update so far, and returns the entry
// that it stands for. Its files are hard links, and cost nothing until this store lets them go.
func (s *Store) Checkpoint(dir string) (*wire.EntryID, error) {
	if err := s.Flush(); err != nil {
		return nil, err
	}
	if err := s.use(func() error { return s.db.Checkpoint(dir) }); err != nil {
		return nil, fmt.Errorf("checkpoint the state: %w", err)
	}
	head, err := Inspect(s.disk, dir)
	return head.GetApplied(), err
}
