package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/verify/bubble"
)

var must = disktest.Must

// Every checkpoint has files of these sizes, whose contents depend on its index.
var sizes = map[string]int{"000001.sst": 3*chunkSize + 5, "000002.log": 0, "000003.sst": chunkSize, "MANIFEST-000004": 100}

const total = 4*chunkSize + 105

func content(name string, index uint64) []byte {
	data := make([]byte, sizes[name])
	rand.NewChaCha8([32]byte{byte(index), name[5]}).Read(data)
	return data
}

// A server is a Source, and the faults of the connections to it.
type server struct {
	*Source
	index  uint64
	rotten bool
	delay  time.Duration // Of making a checkpoint.
	verify func(path string) error
	made   atomic.Int64
	sent   atomic.Int64
	// tamper sees each write and how many bytes came before it, and may change it or fail.
	tamper func(p []byte, sent int64) error
}

func newServer(t *testing.T, index uint64) *server {
	s := &server{index: index}
	s.Source = NewSource(disktest.On(vfs.NewMem()), "kept", s)
	t.Cleanup(s.Close)
	return s
}

func (s *server) Checkpoint(dir string, minIndex uint64) (uint64, error) {
	if s.index < minIndex {
		return 0, errors.New("behind")
	}
	time.Sleep(s.delay)
	s.made.Add(1)
	err := s.disk.MakeDir(dir)
	for name := range sizes {
		err = errors.Join(err, s.disk.Replace(dir+"/"+name, func(f vfs.File) error {
			_, err := f.Write(content(name, s.index))
			return err
		}))
	}
	return s.index, err
}

func (s *server) Verify(path string) error {
	if s.rotten && strings.HasSuffix(path, "000003.sst") {
		return disk.ErrCorrupt
	} else if s.verify != nil {
		return s.verify(path)
	}
	return nil
}

type tamperedConn struct {
	net.Conn
	*server
}

func (c tamperedConn) Close() error { return c.Conn.Close() }

func (c tamperedConn) Write(p []byte) (int, error) {
	if p = bytes.Clone(p); c.tamper != nil {
		if err := c.tamper(p, c.sent.Load()); err != nil {
			return 0, err
		}
	}
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

func dialer(servers map[string]*server) Dial {
	return func(_ context.Context, address string) (net.Conn, error) {
		if servers[address] == nil {
			return nil, syscall.ECONNREFUSED
		}
		near, far := net.Pipe()
		go servers[address].Serve(tamperedConn{far, servers[address]})
		return near, nil
	}
}

func fetcher(servers map[string]*server, rate int64) *Fetcher {
	return NewFetcher(disktest.On(vfs.NewMem()), "download", dialer(servers), rate)
}

// fetches fails the test unless the fetcher brings exactly the checkpoint at the index.
func fetches(t *testing.T, f *Fetcher, index uint64, sources ...string) (dir string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir, err := f.Fetch(ctx, sources, 5)
	must(t, err)
	holds(t, f.disk.FS, dir, index)
	return dir
}

// holds requires that a directory has the files of the checkpoint at an index, and no others.
func holds(t *testing.T, fs vfs.FS, dir string, index uint64) {
	t.Helper()
	if files := disktest.Files(t, fs, dir); len(files) != len(sizes) {
		t.Fatalf("fetched %q", files)
	}
	for name := range sizes {
		file, err := fs.Open(dir + "/" + name)
		must(t, err)
		if got, _ := io.ReadAll(file); !bytes.Equal(got, content(name, index)) {
			t.Fatalf("%s is not that of the checkpoint at %d", name, index)
		}
		must(t, file.Close())
	}
}

// once does something to the first write after so many bytes.
func once(after int64, do func(p []byte) error) func([]byte, int64) error {
	var done atomic.Bool
	return func(p []byte, sent int64) error {
		if sent < after || len(p) < 100 || done.Swap(true) {
			return nil
		}
		return do(p)
	}
}

func TestABreakOrADamagedChunkCostsOnlyThatChunk(t *testing.T) {
	for name, mishap := range map[string]func([]byte) error{
		"break":  func([]byte) error { return syscall.EPIPE },
		"damage": func(p []byte) error { p[50] ^= 4; return nil },
	} {
		bubble.Test(t, func(t *testing.T) {
			a := newServer(t, 7)
			a.tamper = once(2*chunkSize, mishap)
			fetches(t, fetcher(map[string]*server{"a": a, "b": newServer(t, 8)}, 0), 7, "a", "b")
			if a.made.Load() != 1 || a.sent.Load() > total+chunkSize+1000 {
				t.Errorf("%s: made %d checkpoints and sent %d bytes for %d", name, a.made.Load(), a.sent.Load(), total)
			}
		})
	}
}

func TestSourcesThatAreGoneBehindSilentOrStalledArePassedOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		silent, stalled, slow := newServer(t, 6), newServer(t, 7), newServer(t, 8)
		silent.tamper = once(2*chunkSize, func([]byte) error { time.Sleep(time.Hour); return nil })
		stalled.delay, slow.delay = time.Hour, 3*time.Second
		f := fetcher(map[string]*server{"behind": newServer(t, 4), "silent": silent, "stalled": stalled, "slow": slow}, 0)
		start := time.Now()
		fetches(t, f, 8, "gone", "behind", "silent", "stalled", "slow")
		if took, want := time.Since(start), 2*patience+maxPreparation+slow.delay+time.Second; took > want {
			t.Errorf("it took %v, want at most %v", took, want)
		}
	})
}

func TestAFileThatHasRottedAtTheSourceIsNotSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newServer(t, 7)
		a.rotten = true
		fetches(t, fetcher(map[string]*server{"a": a, "b": newServer(t, 8)}, 0), 8, "a", "b")
	})
}

func TestSourcesThatAreAllSlowStillGiveASnapshot(t *testing.T) {
	for name, slow := range map[string]func(*server){
		"to make a checkpoint": func(s *server) { s.delay = 12 * time.Second },
		"to verify a file":     func(s *server) { s.verify = func(string) error { time.Sleep(5 * time.Second); return nil } },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				servers := map[string]*server{"a": newServer(t, 7), "b": newServer(t, 7), "c": newServer(t, 7)}
				for _, s := range servers {
					slow(s)
				}
				fetches(t, fetcher(servers, 0), 7, "a", "b", "c")
			})
		})
	}
}

func TestAReadThatFailsOnceAtTheOnlySourceIsTriedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, reads := newServer(t, 7), new(atomic.Int64)
		a.verify = func(path string) error {
			if strings.HasSuffix(path, "000003.sst") && reads.Add(1) <= 2 {
				return syscall.EIO
			}
			return nil
		}
		fetches(t, fetcher(map[string]*server{"a": a}, 0), 7, "a")
		if a.made.Load() != 1 {
			t.Errorf("it made %d checkpoints", a.made.Load())
		}
	})
}

func TestACheckpointThatCannotBeReadIsNotKeptByBeingAskedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newServer(t, 7)
		a.verify = func(path string) error {
			if strings.HasSuffix(path, "000003.sst") && a.made.Load() == 1 {
				return disk.ErrCorrupt
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*keepFor)
		defer cancel()
		_, err := fetcher(map[string]*server{"a": a}, 0).Fetch(ctx, []string{"a"}, 5)
		must(t, err)
	})
}

func TestASlowSourceIsLeftForAQuickerOne(t *testing.T) {
	sizes["000005.blob"] = 20 * chunkSize
	defer delete(sizes, "000005.blob")
	const slow, slower = 900 * time.Millisecond, 1900 * time.Millisecond // For each chunk.
	for _, c := range []struct {
		a, b, limit time.Duration
	}{
		{slower, 0, 5 * time.Second},
		{slow, slower, time.Minute},
		{slow, slow, 30 * time.Second},
	} {
		bubble.Test(t, func(t *testing.T) {
			servers := map[string]*server{"a": newServer(t, 8), "b": newServer(t, 8)}
			for name, each := range map[string]time.Duration{"a": c.a, "b": c.b} {
				servers[name].tamper = func(p []byte, _ int64) error {
					time.Sleep(each * time.Duration(len(p)) / chunkSize)
					return nil
				}
			}
			start := time.Now()
			fetches(t, fetcher(servers, 0), 8, "a", "gone", "b")
			if took := time.Since(start); took > c.limit {
				t.Errorf("with %v and %v for a chunk it took %v", c.a, c.b, took)
			}
		})
	}
}

func TestFetchersShareAFreshCheckpointAndItIsDeletedAfterThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := newServer(t, 7)
		a.delay = time.Second
		servers := map[string]*server{"a": a}
		var all sync.WaitGroup
		for range 3 {
			all.Go(func() { fetches(t, fetcher(servers, 0), 7, "a") })
		}
		all.Wait()
		time.Sleep(shareFor)
		fetches(t, fetcher(servers, 0), 7, "a")
		time.Sleep(2 * keepFor)
		if left := disktest.Files(t, a.disk.FS, "kept"); a.made.Load() != 2 || len(left) > 0 {
			t.Errorf("made %d checkpoints, want 2, and left %q", a.made.Load(), left)
		}
	})
}

func TestThePaceCanChangeAndProgressIsReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := fetcher(map[string]*server{"a": newServer(t, 7)}, 10)
		start := time.Now()
		go func() {
			time.Sleep(250 * time.Millisecond)
			if p := f.Progress(); p.Index != 7 || p.TotalBytes != total || p.Bytes == 0 || p.Bytes == total {
				t.Errorf("progress is %v", p)
			}
			f.SetRate(0)
		}()
		fetches(t, f, 7, "a")
		// The burst covers all but 105 bytes, which would take 10.5 s.
		if took := time.Since(start); took < 250*time.Millisecond || took > time.Second || f.Progress() != nil {
			t.Errorf("it took %v, and progress is still %v", took, f.Progress())
		}
	})
}

func TestAFetcherThatCrashesAtAnyWriteFinishesAfterItsRestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// The first source dies halfway, so the files of two checkpoints pass through the directory.
		a, b := newServer(t, 6), newServer(t, 7)
		a.tamper = func(_ []byte, sent int64) error {
			if sent > 4*chunkSize {
				return syscall.EPIPE
			}
			return nil
		}
		dial := dialer(map[string]*server{"a": a, "b": b})
		crashes := disktest.Crashes(func(d disk.Disk, _ func()) { fetches(t, NewFetcher(d, "download", dial, 0), 7, "a", "b") })
		resumed := 0
		for _, c := range crashes {
			before := b.sent.Load()
			fetches(t, NewFetcher(c.Disk, "download", dial, 0), 7, "b")
			if synctest.Wait(); b.sent.Load()-before < total/2 {
				resumed++
			}
		}
		if resumed <= 3 {
			t.Errorf("only %d of %d restarts kept what they had", resumed, len(crashes))
		}
	})
}

func TestASnapshotThatHasBeenFetchedSurvivesAPowerCut(t *testing.T) {
	mem := vfs.NewCrashableMem()
	dir := fetches(t, NewFetcher(disktest.On(mem), "download", dialer(map[string]*server{"a": newServer(t, 7)}), 0), 7, "a")
	holds(t, mem.CrashClone(vfs.CrashCloneCfg{}), dir, 7)
}

func TestAFullDiskEndsTheFetch(t *testing.T) {
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, "partial") {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := NewFetcher(disktest.On(full), "download", dialer(map[string]*server{"a": newServer(t, 7)}), 0)
	if _, err := f.Fetch(t.Context(), []string{"a"}, 0); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Fetch gave %v", err)
	}
}

// Whatever a source lists, nothing is written outside the fetcher's own files.
func FuzzReply(f *testing.F) {
	for _, name := range []string{"000001.sst", "../../identity", "..", "/etc/passwd", "a/b", ""} {
		reply, _ := proto.Marshal(&wire.SnapshotReply{Checkpoint: &wire.Checkpoint{Id: 1, Files: []*wire.Checkpoint_File{{Name: name}}}})
		f.Add(reply)
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		var stream bytes.Buffer
		must(t, frame.Write(&stream, reply))
		c, err := awaitCheckpoint(&stream, 0, maxPreparation)
		if err != nil {
			return
		}
		for _, file := range c.Files {
			if path := vfs.Default.PathJoin("files", file.Name); vfs.Default.PathDir(path) != "files" || path != fmt.Sprint("files/", file.Name) {
				t.Errorf("%q was accepted", file.Name)
			}
		}
	})
}

func FuzzRequest(f *testing.F) {
	f.Add(true, uint64(total+1), uint64(0))
	f.Add(true, uint64(1<<64-1), uint64(0))
	f.Add(false, uint64(3), uint64(99))
	f.Fuzz(func(t *testing.T, resume bool, position, minIndex uint64) {
		a := newServer(t, 7)
		k, err := a.acquire(&wire.SnapshotRequest{}, nil)
		must(t, err)
		req := &wire.SnapshotRequest{Position: position, MinIndex: minIndex}
		if resume {
			req.Checkpoint = k.Id
		}
		conn, _ := dialer(map[string]*server{"a": a})(t.Context(), "a")
		must(t, frame.WriteMessage(conn, req))
		if n, err := io.Copy(io.Discard, conn); err != nil || n > total+1000 {
			t.Errorf("the source sent %d bytes: %v", n, err)
		}
	})
}
