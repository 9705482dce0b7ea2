package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"
)

// A part is what one journal holds.
type part struct {
	Name string
	Notes
	// Closed is whether its writer closed it.
	Closed bool
	// Damage says what is wrong with its files, if anything is.
	Damage string
	ops    []Op
}

// Load merges every journal found in or below the given paths.
func Load(paths ...string) (*Record, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	total := 0
	for _, p := range parts {
		r.merge(p.Notes)
		total += len(p.ops)
	}
	r.Ops = make([]Op, 0, total)
	for _, p := range parts {
		switch {
		case p.Damage != "":
			r.CutShort = append(r.CutShort, fmt.Sprintf("journal %s is damaged: %s", p.Name, p.Damage))
		case !p.Closed && !r.killExplains(p):
			r.CutShort = append(r.CutShort, fmt.Sprintf("journal %s stops, and no kill explains it", p.Name))
		}
		r.Ops = append(r.Ops, p.ops...)
		p.ops = nil
	}
	return r, nil
}

// killExplains reports whether each node in a journal was killed after its last request there.
func (r *Record) killExplains(p *part) bool {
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
			if c.Now == Killed && c.At+r.ClockError() >= last[node] {
				delete(last, node)
			}
		}
	}
	return len(last) == 0 && len(p.Steps) == 0
}

func readParts(paths []string) ([]*part, error) {
	var parts []*part
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if base, ok := strings.CutSuffix(path, notesSuffix); ok && err == nil {
				var p *part
				p, err = readJournal(base)
				parts = append(parts, p)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, fmt.Errorf("no journal in %s", strings.Join(paths, ", "))
	}
	return parts, nil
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
	if info, err := f.Stat(); err == nil {
		p.ops = slices.Grow(p.ops, int(info.Size())/slotBytes)
	}
	seg := new(segment)
	for slots := int64(0); ; slots += segmentSlots {
		n, err := io.ReadFull(f, unsafe.Slice((*byte)(unsafe.Pointer(seg)), unsafe.Sizeof(*seg)))
		for i := range n / slotBytes {
			if op, ok := seg[i].read(); ok {
				p.ops = append(p.ops, op)
			}
		}
		switch {
		case err == io.EOF && slots >= used:
			return nil
		case err != nil:
			return fmt.Errorf("after %d requests: %w", len(p.ops), err)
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
