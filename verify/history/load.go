package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A part is what one journal holds.
type part struct {
	Name string
	Notes
	// Closed is whether its writer closed it.
	Closed bool
	// Damage says what is wrong with its files, if anything is.
	Damage string `json:",omitempty"`
	ops    []Op
}

// Load merges every journal found in or below the given paths.
func Load(paths ...string) (*Record, error) { return Clocks(nil).Load(paths...) }

// Load merges the journals, having set their times right: by c, or else by the machines' own readings.
func (c Clocks) Load(paths ...string) (*Record, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	if c == nil {
		correctDrift(parts)
	} else if err := c.correct(parts); err != nil {
		return nil, err
	}
	r := new(Record)
	total := 0
	for _, p := range parts {
		r.merge(p.Notes)
		total += len(p.ops)
	}
	r.Ops = make([]Op, 0, total)
	slack := r.ClockError()
	for _, p := range parts {
		switch {
		case p.Damage != "":
			r.CutShort = append(r.CutShort, fmt.Sprintf("journal %s is damaged: %s", p.Name, p.Damage))
		case !p.Closed && !r.killExplains(p, slack):
			r.CutShort = append(r.CutShort, fmt.Sprintf("journal %s stops, and no kill explains it", p.Name))
		}
		r.Ops = append(r.Ops, p.ops...)
		p.ops = nil
	}
	return r, nil
}

// killExplains reports whether each node in a journal was killed after its last request there.
func (r *Record) killExplains(p *part, slack Time) bool {
	last := map[int32]Time{}
	for i := range p.ops {
		op := &p.ops[i]
		if op.Kind == Probe {
			return false
		}
		last[op.Node] = max(last[op.Node], op.Sent)
	}
	for _, c := range r.NodeChanges {
		for _, node := range c.Nodes {
			if c.Now == Killed && c.At+slack >= last[node] {
				delete(last, node)
			}
		}
	}
	return len(last) == 0 && len(p.Steps) == 0
}

// readParts reads journals in either form. One that is there in both counts once, as it was written.
func readParts(paths []string) ([]*part, error) {
	var files []string
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if ext := filepath.Ext(path); ext == notesSuffix || ext == packSuffix {
				files = append(files, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no journal in %s", strings.Join(paths, ", "))
	}
	slices.Sort(files)
	files = slices.CompactFunc(files, func(a, b string) bool { return withoutSuffix(a) == withoutSuffix(b) })
	parts := make([]*part, len(files))
	return parts, each(len(files), func(i int) (err error) {
		if filepath.Ext(files[i]) == packSuffix {
			parts[i], err = readPack(files[i])
		} else {
			parts[i], err = readJournal(withoutSuffix(files[i]))
		}
		return err
	})
}

func withoutSuffix(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) }

// each calls f for 0 to n-1, on all cores.
func each(n int, f func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	return group.Wait()
}

func readJournal(base string) (*part, error) {
	text, err := os.ReadFile(base + notesSuffix)
	if err != nil {
		return nil, err
	}
	p := &part{Name: filepath.Base(base)}
	var used int64
	for b := range bytes.Lines(text) {
		var l line
		if err := json.Unmarshal(b, &l); err != nil {
			// A kill may tear the last line. Anything else is damage.
			if bytes.HasSuffix(b, []byte("\n")) {
				p.Damage = err.Error()
			}
			break
		}
		p.merge(l.Notes)
		if l.Closed != nil {
			p.Closed, used = true, *l.Closed
		}
	}
	if err := p.readOps(base+opsSuffix, used); err != nil {
		p.Damage = err.Error()
	}
	return p, nil
}

func (p *part) readOps(path string, used int64) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return err
	}
	p.ops = slices.Grow(p.ops, int(min(stat.Size, 512*stat.Blocks))/slotBytes) // What has been harvested takes no blocks.
	if err := eachSegment(f, func(_ int64, seg *segment) error { return p.add(seg) }); err != nil {
		return err
	}
	if stat.Size%segmentBytes != 0 || stat.Size < used*int64(slotBytes) {
		return fmt.Errorf("after %d requests: %w", len(p.ops), io.ErrUnexpectedEOF)
	}
	return nil
}

// eachSegment visits a copy of each segment, and its place in the file. One that is cut short is filled up with unused slots.
func eachSegment(f *os.File, visit func(at int64, seg *segment) error) error {
	seg := new(segment)
	for at := int64(0); ; at += segmentBytes {
		err := seg.readAt(f, at)
		if err == io.EOF {
			return visit(at, seg)
		}
		if err := cmp.Or(err, visit(at, seg)); err != nil {
			return err
		}
	}
}

func (s *segment) readAt(f *os.File, at int64) error {
	b := unsafe.Slice((*byte)(unsafe.Pointer(s)), segmentBytes)
	n, err := f.ReadAt(b, at)
	clear(b[n-n%slotBytes:])
	return err
}

func (p *part) add(seg *segment) error {
	for i := range seg {
		switch op, ok := seg[i].read(); {
		case ok && !op.valid():
			return fmt.Errorf("request %d makes no sense", len(p.ops))
		case ok:
			p.ops = append(p.ops, op)
		}
	}
	return nil
}

func (s *slot) read() (Op, bool) {
	op := s.op
	if s.stage.Load() == slotSent {
		op.Outcome, op.Attempt, op.Ended = Unknown, 0, 0
	}
	return op, s.stage.Load() != slotEmpty
}

// maxShards keeps a damaged number from being taken for a shard: it is 50 times the largest workload.
const maxShards = 1 << 26

func (op *Op) valid() bool {
	return op.Kind > 0 && op.Kind < Kinds && op.Outcome < outcomes && op.Shard >= 0 && op.Shard < maxShards
}
