package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/storage/disk"
)

// maxCheckpoints is one for each newcomer of the largest reshape, and one more. Each can come to pin
// a whole copy of the state on disk; beyond this, requests that cannot share one are refused.
const maxCheckpoints = 8

// A State is what a Source serves.
type State interface {
	// Checkpoint makes a new directory into a checkpoint at or after minIndex, and returns its index.
	Checkpoint(dir string, minIndex uint64) (index uint64, err error)
	// Verify checks one of a checkpoint's files against its own checksums. Without that, a block that
	// had rotted here would reach every newcomer of a reshape, and outlive the servers that had it whole.
	Verify(path string) error
}

// A Source serves checkpoints, and deletes each when it has gone unused for a while.
type Source struct {
	disk  disk.Disk
	dir   string
	state State

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	// turn is held while the list is used, even to make a checkpoint, so that those who ask together
	// share one. It is a channel so that they can give up waiting for a stalled disk.
	turn chan struct{}
	kept []*kept

	mu sync.Mutex // Orders Serve against Close, and guards the users and usedAt of what is kept.
}

type kept struct {
	*wire.Checkpoint
	dir            string
	verified       []func() error // For each file. It is verified once, by whoever first asks.
	madeAt, usedAt time.Time
	users          int
}

// NewSource returns a source that keeps its checkpoints under dir, on the state's file system.
func NewSource(d disk.Disk, dir string, state State) *Source {
	s := &Source{disk: d, dir: dir, state: state, turn: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.running.Go(s.sweep)
	return s
}

// Close hangs up on every fetcher, and deletes every checkpoint.
func (s *Source) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
	for _, k := range s.kept {
		s.remove(k.dir)
	}
}

// Serve answers one fetcher, and closes the connection.
func (s *Source) Serve(conn net.Conn) error {
	defer conn.Close()
	if err := s.enter(); err != nil {
		return err
	}
	defer s.running.Done()
	defer context.AfterFunc(s.ctx, func() { conn.Close() })()

	req := new(wire.SnapshotRequest)
	if err := frame.ReadMessage(impatientConn{conn, patience}, req); err != nil {
		return fmt.Errorf("read a request for a snapshot: %w", err)
	}
	w := impatientConn{conn, keepFor}
	gone, stop := reassure(w)
	k, err := s.acquire(req, gone)
	stop()
	if err != nil {
		return errors.Join(err, frame.WriteMessage(w, &wire.SnapshotReply{Refusal: err.Error()}))
	}
	defer s.release(k)
	if err := frame.WriteMessage(w, &wire.SnapshotReply{Checkpoint: k.Checkpoint}); err != nil {
		return err
	}
	if k.Id != req.Checkpoint {
		return s.send(w, k, 0)
	}
	return s.send(w, k, req.Position)
}

func (s *Source) enter() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return net.ErrClosed
	}
	s.running.Add(1)
	return nil
}

// reassure tells a fetcher that its source is alive, until stop is called or the fetcher has gone.
func reassure(w io.Writer) (gone <-chan struct{}, stop func()) {
	done, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			select {
			case <-done:
				return
			case <-time.After(patience / 4):
				if frame.WriteMessage(w, &wire.SnapshotReply{}) != nil {
					return
				}
			}
		}
	}()
	return ended, func() { close(done); <-ended }
}

// acquire returns the checkpoint that the fetcher began on, or else a fresh one.
func (s *Source) acquire(req *wire.SnapshotRequest, gone <-chan struct{}) (*kept, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-gone:
		return nil, errors.New("the fetcher gave up waiting for the source's disk")
	}
	k := s.find(req.MinIndex, func(k *kept) bool { return k.Id == req.Checkpoint })
	if k == nil {
		k = s.find(req.MinIndex, func(k *kept) bool { return time.Since(k.madeAt) < shareFor })
	}
	if k == nil {
		var err error
		if k, err = s.make(req.MinIndex); err != nil {
			return nil, err
		}
		s.kept = append(s.kept, k)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	k.users++
	return k, nil
}

func (s *Source) find(minIndex uint64, suits func(*kept) bool) *kept {
	for _, k := range slices.Backward(s.kept) {
		if k.Index >= minIndex && suits(k) {
			return k
		}
	}
	return nil
}

func (s *Source) release(k *kept) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k.users--
}

// use records that a chunk has been sent from a checkpoint, which keeps the checkpoint from being deleted. A request alone does not count. Otherwise a
// fetcher could ask for ever for a checkpoint that cannot be read, and never be offered another.
func (s *Source) use(k *kept) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k.usedAt = time.Now()
}

func (s *Source) make(minIndex uint64) (*kept, error) {
	if len(s.kept) >= maxCheckpoints {
		s.drop(0)
	}
	if len(s.kept) >= maxCheckpoints {
		return nil, fmt.Errorf("the source is already serving %d checkpoints", maxCheckpoints)
	}
	k := &kept{Checkpoint: &wire.Checkpoint{Id: 1 + rand.Uint64N(math.MaxUint64)}}
	k.dir = s.disk.FS.PathJoin(s.dir, fmt.Sprintf("checkpoint-%016x", k.Id))
	var err error
	if k.Index, err = s.state.Checkpoint(k.dir, minIndex); err == nil {
		k.Files, err = s.list(k.dir)
	}
	if err != nil {
		s.remove(k.dir)
		return nil, err
	}
	for _, f := range k.Files {
		k.verified = append(k.verified, untilJudged(func() error { return s.state.Verify(s.disk.FS.PathJoin(k.dir, f.Name)) }))
	}
	k.madeAt = time.Now()
	k.usedAt = k.madeAt
	return k, nil
}

// untilJudged runs verify until that finds the file either sound or damaged, and then repeats the answer. Any other error is not remembered, since it
// may go away.
func untilJudged(verify func() error) func() error {
	var mu sync.Mutex
	var verdict error
	judged := false
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		if !judged {
			verdict = verify()
			judged = verdict == nil || errors.Is(verdict, disk.ErrCorrupt)
		}
		return verdict
	}
}

func (s *Source) list(dir string) ([]*wire.Checkpoint_File, error) {
	names, err := s.disk.FS.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	files := make([]*wire.Checkpoint_File, len(names))
	for i, name := range names {
		info, err := s.disk.FS.Stat(s.disk.FS.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		files[i] = &wire.Checkpoint_File{Name: name, Size: uint64(info.Size())}
	}
	return files, nil
}

// send writes the checkpoint's bytes from a position on. No chunk spans two files.
func (s *Source) send(w io.Writer, k *kept, position uint64) error {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	buf := make([]byte, chunkSize)
	for i, f := range k.Files {
		if position >= f.Size {
			position -= f.Size
			continue
		}
		if i+1 < len(k.Files) {
			ahead.Go(func() { _ = k.verified[i+1]() }) // The verdict keeps until it is wanted.
		}
		if err := k.verified[i](); err != nil {
			return err
		}
		if err := s.sendFile(w, k, f, position, buf); err != nil {
			return fmt.Errorf("send %s: %w", f.Name, err)
		}
		position = 0
	}
	return nil
}

func (s *Source) sendFile(w io.Writer, k *kept, file *wire.Checkpoint_File, from uint64, buf []byte) error {
	f, err := s.disk.FS.Open(s.disk.FS.PathJoin(k.dir, file.Name))
	if err != nil {
		return err
	}
	defer f.Close()
	for ; from < file.Size; from += chunkSize {
		chunk := buf[:min(chunkSize, file.Size-from)]
		if n, err := f.ReadAt(chunk, int64(from)); n < len(chunk) {
			return err
		}
		if err := frame.Write(w, chunk); err != nil {
			return err
		}
		s.use(k)
	}
	return nil
}

func (s *Source) sweep() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(keepFor / 8):
			s.turn <- struct{}{}
			s.drop(keepFor)
			<-s.turn
		}
	}
}

// drop deletes the checkpoints that have been unused for this long. The caller has the turn.
func (s *Source) drop(unused time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(k *kept) bool {
		if k.users > 0 || time.Since(k.usedAt) < unused {
			return false
		}
		s.running.Go(func() { s.remove(k.dir) })
		return true
	})
}

func (s *Source) remove(dir string) {
	if err := s.disk.FS.RemoveAll(dir); err != nil {
		s.disk.Log.Warn("cannot delete a checkpoint", "err", err)
	}
}
