package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/storage/disk"
)

// retryPause comes between one failed connection and the next.
const retryPause = 100 * time.Millisecond

// errUnreachable marks a source that is gone, and not merely behind.
var errUnreachable = errors.New("cannot connect")

// A Dial connects to the Source at an address. Its context bounds only the connecting.
type Dial func(ctx context.Context, address string) (net.Conn, error)

// A Fetcher brings checkpoints into one directory, one at a time.
type Fetcher struct {
	disk disk.Disk
	dir  string
	dial Dial
	pace *rate.Limiter

	mu       sync.Mutex
	progress *pb.Download // Nil while no Fetch runs.
}

// NewFetcher returns a fetcher that keeps what has arrived under dir, where the next one finds it.
func NewFetcher(d disk.Disk, dir string, dial Dial, bytesPerSecond int64) *Fetcher {
	f := &Fetcher{disk: d, dir: dir, dial: dial, pace: rate.NewLimiter(rate.Inf, 4*chunkSize)}
	f.SetRate(bytesPerSecond)
	return f
}

// SetRate changes the pace, even of a Fetch that is running. Zero means no limit.
func (f *Fetcher) SetRate(bytesPerSecond int64) {
	if bytesPerSecond <= 0 {
		f.pace.SetLimit(rate.Inf)
		return
	}
	f.pace.SetLimit(rate.Limit(bytesPerSecond))
	f.pace.SetBurst(max(4*chunkSize, int(bytesPerSecond/10))) // So that the time which a file's sync has taken is made up.
}

// Progress describes the Fetch that is running, or is nil. Until a source has listed a checkpoint,
// its index is the least that will be accepted, so that the log can be kept from the very start.
func (f *Fetcher) Progress() *pb.Download {
	f.mu.Lock()
	defer f.mu.Unlock()
	return proto.CloneOf(f.progress)
}

func (f *Fetcher) report(progress *pb.Download) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.progress = progress
}

// Fetch brings a checkpoint at or after minIndex, and returns the synced directory that holds it. The
// caller moves that away, or deletes it. Fetch goes round the sources, best first, for as long as it
// takes: it fails only if ctx ends or this server's own disk fails.
func (f *Fetcher) Fetch(ctx context.Context, sources []string, minIndex uint64) (string, error) {
	if len(sources) == 0 {
		return "", errors.New("there is no server to fetch a snapshot from")
	}
	t := &transfer{Fetcher: f, staged: staging{disk: f.disk, dir: f.dir}, minIndex: minIndex}
	defer f.report(nil)
	defer t.staged.close()
	if err := t.staged.resume(minIndex); err != nil {
		return "", fmt.Errorf("resume a snapshot: %w", err)
	}
	f.report(t.download())
	t.choice = choice{sources: sources, current: max(0, slices.Index(sources, t.staged.checkpoint.GetSource())), rates: map[string]float64{}}
	for !t.staged.done() {
		if err := t.persist(ctx, t.choice.source()); err != nil {
			return "", fmt.Errorf("fetch a snapshot: %w", err)
		}
	}
	return t.staged.path("files"), nil
}

// A transfer is one call of Fetch.
type transfer struct {
	*Fetcher
	staged   staging
	minIndex uint64
	choice   choice
	heardAt  time.Time // When the current source was turned to, or last sent a good chunk.
	failed   error     // Our own disk's failure, which no source can cure.
}

// persist uses one source until the checkpoint is whole, or the source is not worth waiting for.
func (t *transfer) persist(ctx context.Context, source string) error {
	var trouble error
	for t.heardAt = time.Now(); time.Since(t.heardAt) < patience && !errors.Is(trouble, errOutpaced); {
		trouble = t.ask(ctx, source)
		if trouble == nil || t.failed != nil {
			return t.failed
		}
		progress := t.download()
		progress.Trouble = fmt.Sprintf("%s: %v", source, trouble)
		t.report(progress)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryPause):
		}
		if errors.Is(trouble, errUnreachable) && source != t.staged.checkpoint.GetSource() {
			break // It has nothing that we could resume.
		}
	}
	t.choice.leave(trouble)
	return nil
}

// ask uses one connection until the checkpoint is whole, or something goes wrong.
func (t *transfer) ask(ctx context.Context, source string) error {
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	raw, err := t.dial(dialing, source)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn := impatientConn{raw, t.choice.silenceLimit()}

	req := &wire.SnapshotRequest{MinIndex: t.minIndex, Checkpoint: t.staged.checkpoint.GetId(), Position: t.staged.position}
	if err := frame.WriteMessage(conn, req); err != nil {
		return err
	}
	c, err := awaitCheckpoint(conn, t.minIndex, t.choice.preparationLimit())
	if err != nil {
		return err
	}
	t.choice.listed()
	if c.Id != req.Checkpoint {
		c.Source = source
		t.failed = t.staged.begin(c)
		if t.failed != nil {
			return t.failed
		}
		t.report(t.download())
	}
	return t.receive(ctx, conn)
}

func awaitCheckpoint(r io.Reader, minIndex uint64, limit time.Duration) (*wire.Checkpoint, error) {
	for start := time.Now(); time.Since(start) < limit; {
		reply := new(wire.SnapshotReply)
		err := frame.ReadMessage(r, reply)
		switch c := reply.Checkpoint; {
		case err != nil:
			return nil, err
		case reply.Refusal != "":
			return nil, fmt.Errorf("%.200s", reply.Refusal)
		case c == nil:
			continue
		case c.Index < minIndex:
			return nil, fmt.Errorf("its checkpoint is at entry %d, before %d", c.Index, minIndex)
		default:
			return c, check(c)
		}
	}
	return nil, errUnprepared
}

func (t *transfer) receive(ctx context.Context, r io.Reader) error {
	start, from := time.Now(), t.staged.position
	progress := t.download()
	buf := make([]byte, chunkSize)
	for !t.staged.done() {
		asked := time.Now()
		chunk, err := frame.Read(r, buf)
		waited := time.Since(asked)
		if err != nil {
			return err
		} else if uint64(len(chunk)) != min(chunkSize, t.staged.missing) {
			return frame.ErrDamaged
		}
		if err := t.await(ctx, len(chunk)); err != nil {
			return err
		}
		t.failed = t.staged.write(chunk)
		if t.failed != nil {
			return t.failed
		}
		t.heardAt = time.Now()
		at, total := t.staged.position, progress.TotalBytes
		left := float64(t.heardAt.Sub(start)) * float64(total-at) / float64(at-from)
		t.report(&pb.Download{Index: progress.Index, Bytes: at, TotalBytes: total, TimeLeft: durationpb.New(time.Duration(left))})
		if err := t.choice.received(len(chunk), waited, at, total); err != nil {
			return err
		}
	}
	return nil
}

// await waits until the pace allows so many bytes. It takes them a twentieth of a second's worth at a
// time, so that a new rate applies at once however slow the old one was.
func (f *Fetcher) await(ctx context.Context, bytes int) error {
	for bytes > 0 {
		n := int(max(1, min(float64(bytes), float64(f.pace.Limit())/20)))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(f.pace.ReserveN(time.Now(), n).Delay()):
			bytes -= n
		}
	}
	return nil
}

func (t *transfer) download() *pb.Download {
	c := t.staged.checkpoint
	return &pb.Download{Index: max(c.GetIndex(), t.minIndex), Bytes: t.staged.position, TotalBytes: totalSize(c)}
}
