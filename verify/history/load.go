package history

import (
	"bytes"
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
	// unread is the file that has its ops, in at least so many slots, until they have been read.
	unread string
	slots  int64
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
		if op.Kind == Probe || op.Kind == Progress {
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

// Scan shows visit every op that has so far been written to the journals in dir, and keeps none of them in memory.
func Scan(dir string, visit func(Op)) error {
	files, err := findJournals(dir)
	for _, file := range files {
		_ = scanOps(withoutSuffix(file)+opsSuffix, 0, visit) // Damage is for the judge to tell of.
	}
	return err
}

// findJournals returns a file of each journal, in either form. One that is there in both counts once, as it was written.
func findJournals(paths ...string) ([]string, error) {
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
	return slices.CompactFunc(files, func(a, b string) bool { return withoutSuffix(a) == withoutSuffix(b) }), nil
}

func readParts(paths []string) ([]*part, error) {
	parts, err := openParts(paths...)
	if err != nil {
		return nil, err
	}
	return parts, each(len(parts), func(i int) error {
		parts[i].readOps()
		return nil
	})
}

// openParts leaves the ops of journals that are not packed for readOps.
func openParts(paths ...string) ([]*part, error) {
	files, err := findJournals(paths...)
	if err != nil {
		return nil, err
	}
	parts := make([]*part, len(files))
	return parts, each(len(files), func(i int) (err error) {
		if filepath.Ext(files[i]) == packSuffix {
			parts[i], err = readPack(files[i])
		} else {
			parts[i], err = openJournal(withoutSuffix(files[i]))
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

func openJournal(base string) (*part, error) {
	text, err := os.ReadFile(base + notesSuffix)
	if err != nil {
		return nil, err
	}
	p := &part{Name: filepath.Base(base), unread: base + opsSuffix}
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
			p.Closed, p.slots = true, *l.Closed
		}
	}
	return p, nil
}

func (p *part) readOps() {
	if p.unread == "" {
		return
	}
	if info, err := os.Stat(p.unread); err == nil {
		p.ops = slices.Grow(p.ops, int(info.Size())/slotBytes)
	}
	if err := scanOps(p.unread, p.slots, func(op Op) { p.ops = append(p.ops, op) }); err != nil {
		p.Damage = err.Error()
	}
	p.unread = ""
}

func scanOps(path string, used int64, visit func(Op)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	count := 0
	seg := new(segment)
	for slots := int64(0); ; slots += segmentSlots {
		n, err := io.ReadFull(f, unsafe.Slice((*byte)(unsafe.Pointer(seg)), unsafe.Sizeof(*seg)))
		for i := range n / slotBytes {
			switch op, ok := seg[i].read(); {
			case ok && !op.valid():
				return fmt.Errorf("request %d makes no sense", count)
			case ok:
				count++
				visit(op)
			}
		}
		switch {
		case err == io.EOF && slots >= used:
			return nil
		case err != nil:
			return fmt.Errorf("after %d requests: %w", count, err)
		}
	}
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
