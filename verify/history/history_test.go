package history

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill writes more than a segment of finished requests, and then begins one more.
func fill(j *Journal) {
	for i := range Time(segmentSlots + 10) {
		p := j.Begin(Op{Kind: Write, Node: 7, Shard: int32(i % 5), Key: int32(i), Token: 3, Value: j.NewValue(7, i), Due: i, Sent: i + 1})
		op := p.Op()
		op.Outcome, op.Attempt, op.Ended = OK, i+2, i+3
		p.End(op)
	}
	j.Note(Skip{Count: 1})
	j.Begin(Op{Kind: Release, Node: 7, Token: 3, Due: 1e9, Sent: 1e9})
}

func TestAKilledWriterLosesNothing(t *testing.T) {
	const dirVariable = "HISTORY_TEST_DIR"
	if dir := os.Getenv(dirVariable); dir != "" {
		fill(must(Create(dir, Origin{Name: "fleet"})))
		check(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), dirVariable+"="+dir)
	if err := child.Run(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the writer ended with %v", err)
	}

	r := must(Load(dir))
	if last := r.Ops[len(r.Ops)-1]; len(r.Ops) != segmentSlots+11 || len(r.Skips) != 1 || last.Kind != Release || last.Outcome != Unknown {
		t.Errorf("got %d requests and %d skips, ending with %+v", len(r.Ops), len(r.Skips), last)
	}
	conductor := must(Create(dir, Origin{Name: "conductor"}))
	conductor.Note(NodeChange{At: 0.5e9, Nodes: []int32{7}, Now: Killed})
	if r := must(Load(dir)); !slices.Contains(r.CutShort, "journal fleet stops, and no kill explains it") {
		t.Errorf("a kill before the last request explains nothing, but got %q", r.CutShort)
	}
	conductor.Note(NodeChange{At: 2e9, Nodes: []int32{7}, Now: Killed})
	check(t, conductor.Close())
	if r := must(Load(dir)); len(r.CutShort) > 0 {
		t.Errorf("the kill is on record, but got %q", r.CutShort)
	}
}

func closedJournal(t *testing.T) (dir string) {
	dir = t.TempDir()
	j := must(Create(dir, Origin{Name: "fleet"}))
	fill(j)
	check(t, j.Close())
	return dir
}

func TestPackingLosesNothing(t *testing.T) {
	dir, packed := closedJournal(t), t.TempDir()
	check(t, Pack(dir, packed, nil))
	before, after := must(Load(dir)), must(Load(packed))
	slices.SortFunc(after.Ops, func(a, b Op) int { return cmp.Compare(a.Due, b.Due) })
	same := func(a, b Op) bool {
		a.Attempt = a.Attempted()
		return a == b
	}
	if !slices.EqualFunc(before.Ops, after.Ops, same) || len(after.Skips) != 1 || len(after.CutShort) > 0 {
		t.Errorf("packing changed the record: %d requests became %d, %q", len(before.Ops), len(after.Ops), after.CutShort)
	}
}

func TestATruncatedFileIsReported(t *testing.T) {
	for _, name := range []string{"fleet" + opsSuffix, "fleet" + notesSuffix, "fleet" + packSuffix} {
		dir := closedJournal(t)
		if filepath.Ext(name) == packSuffix {
			whole := dir
			dir = t.TempDir()
			check(t, Pack(whole, dir, nil))
		}
		path := filepath.Join(dir, name)
		check(t, os.Truncate(path, must(os.Stat(path)).Size()/2))
		if r := must(Load(dir)); len(r.CutShort) != 1 {
			t.Errorf("with half of %s, got %q", name, r.CutShort)
		}
	}
}

func TestAValueNamesItselfOnlyIfWhole(t *testing.T) {
	v := Preloaded(3, 4)
	b := v.Bytes(100)
	if Identify(b) != v || Identify(b[:99]) != Garbled || Identify(nil) != Absent {
		t.Errorf("whole, cut and missing are %v, %v and %v", Identify(b), Identify(b[:99]), Identify(nil))
	}
	if b[50]++; Identify(b) != Garbled {
		t.Errorf("with a byte changed it is %v", Identify(b))
	}
}

func BenchmarkRecord(b *testing.B) {
	j := must(Create(b.TempDir(), Origin{Name: "fleet"}))
	for b.Loop() {
		p := j.Begin(Op{Kind: Renew})
		p.End(p.Op())
	}
}

func TestMeasuredClocksSetTheRecordRight(t *testing.T) {
	dir := t.TempDir()
	for node, machine := range []string{"a", "b"} {
		j := must(Create(dir, Origin{Name: machine, Machine: machine}))
		j.Note(NodeChange{At: 5e9, Nodes: []int32{int32(node)}, Now: Paused})
		j.Begin(Op{Kind: Release, Node: int32(node), Due: 1e9, Sent: 2e9})
		check(t, j.Close())
	}
	r := must(must(ParseClocks("a 0s\nb -150ms\n")).Load(dir))
	if a, b := r.Ops[0], r.Ops[1]; a.Sent != 2e9 || b.Due != 1.15e9 || b.Sent != 2.15e9 || b.Ended != 0 || r.NodeChanges[1].At != 5.15e9 {
		t.Errorf("got %+v and %+v", r.Ops, r.NodeChanges)
	}
	if _, err := (Clocks{"a": 0}).Load(dir); err == nil {
		t.Error("a machine whose clock was not measured was taken to be right")
	}
}
