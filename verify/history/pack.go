package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A packed journal is one file, NAME.pack, that reads the same on any machine. It is a zstd stream,
// which carries its own checksum:
//
//	the part, as a line of JSON
//	the number of ops, as a varint
//	for each field in turn, that field of every op, as varints
//
// Ops are sorted by kind, shard and time, and most fields are stored as differences, so that a column
// is mostly small and repeated numbers.
const packSuffix = ".pack"

// A column stores one field of op, given the op before it. Columns are read in order, so each may also
// refer to the earlier columns of its own op.
type column struct {
	get func(op, prev *Op) int64
	set func(op, prev *Op, n int64)
}

// relative stores a field as its difference from a base.
func relative[T ~uint8 | ~int32 | ~int64 | ~uint64](field func(*Op) *T, base func(op, prev *Op) T) column {
	return column{
		get: func(op, prev *Op) int64 { return int64(*field(op) - base(op, prev)) },
		set: func(op, prev *Op, n int64) { *field(op) = base(op, prev) + T(n) },
	}
}

// delta stores a field as its difference from the op before.
func delta[T ~uint8 | ~int32 | ~int64 | ~uint64](field func(*Op) *T) column {
	return relative(field, func(_, prev *Op) T { return *field(prev) })
}

var columns = []column{
	delta(func(op *Op) *Kind { return &op.Kind }),
	delta(func(op *Op) *Outcome { return &op.Outcome }),
	delta(func(op *Op) *Flags { return &op.Flags }),
	delta(func(op *Op) *int32 { return &op.Node }),
	delta(func(op *Op) *int32 { return &op.Shard }),
	relative(func(op *Op) *int32 { return &op.Key }, func(_, _ *Op) int32 { return 0 }),
	delta(func(op *Op) *int32 { return &op.Holder }),
	delta(func(op *Op) *uint64 { return &op.Token }),
	delta(func(op *Op) *Time { return &op.Due }),
	relative(func(op *Op) *Time { return &op.Sent }, func(op, _ *Op) Time { return op.Due }),
	relative(func(op *Op) *Time { return &op.Attempt }, func(op, _ *Op) Time { return op.Sent }),
	relative(func(op *Op) *Time { return &op.Ended }, func(op, _ *Op) Time { return op.Sent }),
	relative(func(op *Op) *Value { return &op.Value }, likelyValue),
}

func likelyValue(op, _ *Op) Value {
	switch {
	case op.Kind == Write:
		return written(op.Node, op.Sent.Microseconds())
	case op.Kind.Reads():
		return Preloaded(op.Shard, op.Key)
	}
	return Absent
}

// Pack writes each journal found in or below src to the directory dst, at about a ninth of its size,
// or at far less if thin is not nil. The journals' writers must have stopped.
func Pack(src, dst string, thin *Thinning) error {
	parts, err := openParts(src)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dst, 0o755); err != nil {
		return err
	}
	var changes []NodeChange
	for _, p := range parts {
		changes = append(changes, p.NodeChanges...)
	}
	return each(len(parts), func(i int) error {
		p := parts[i]
		parts[i] = nil // So that only those being packed are in memory.
		p.readOps()
		slices.SortFunc(p.ops, func(a, b Op) int {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Due, b.Due))
		})
		if thin != nil {
			thin.apply(p, changes)
		}
		return p.writePack(filepath.Join(dst, p.Name+packSuffix))
	})
}

func (p *part) writePack(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, err := zstd.NewWriter(f, zstd.WithEncoderConcurrency(1))
	if err == nil {
		err = errors.Join(p.encode(z), z.Close())
	}
	return errors.Join(err, f.Close())
}

func (p *part) encode(w io.Writer) error {
	if err := json.NewEncoder(w).Encode(p); err != nil {
		return err
	}
	for i := range p.ops {
		p.ops[i].Attempt = p.ops[i].Attempted() // It means the same, and is a smaller difference.
	}
	b := binary.AppendVarint(nil, int64(len(p.ops)))
	for _, c := range columns {
		prev := new(Op)
		for i := range p.ops {
			b, prev = binary.AppendVarint(b, c.get(&p.ops[i], prev)), &p.ops[i]
		}
		if _, err := w.Write(b); err != nil {
			return err
		}
		b = b[:0]
	}
	return nil
}

// readPack returns an empty, damaged part for a file that does not decode.
func readPack(path string) (*part, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := zstd.NewReader(f, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer z.Close()
	p := new(part)
	b, err := io.ReadAll(z)
	if err == nil {
		err = p.decode(b)
	}
	if err != nil {
		return &part{Name: filepath.Base(withoutSuffix(path)), Damage: err.Error()}, nil
	}
	return p, nil
}

var errBadPack = errors.New("its requests do not decode")

func (p *part) decode(b []byte) error {
	header, b, _ := bytes.Cut(b, []byte("\n"))
	if err := json.Unmarshal(header, p); err != nil {
		return err
	}
	count, size := binary.Varint(b)
	if size <= 0 || count < 0 || count > int64(len(b)/len(columns)) {
		return errBadPack
	}
	b, p.ops = b[size:], make([]Op, count)
	clear(p.ops) // A new page that is read before it is written faults twice, and the second time interrupts every core.
	for _, c := range columns {
		prev := new(Op)
		for i := range p.ops {
			n, size := binary.Varint(b)
			if size <= 0 {
				return errBadPack
			}
			c.set(&p.ops[i], prev, n)
			b, prev = b[size:], &p.ops[i]
		}
	}
	if slices.ContainsFunc(p.ops, func(op Op) bool { return !op.valid() }) {
		return errBadPack
	}
	return nil
}
