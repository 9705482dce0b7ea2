//go:build linux

package history

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAHarvestFreesTheJournalAndLosesCountOfNothing(t *testing.T) {
	const requests = 3*segmentSlots + 10
	dir := t.TempDir()
	j := must(Create(dir, Origin{Name: "fleet"}))
	open := j.Begin(Op{Kind: Release, Token: 3, Due: 1, Sent: 1}) // It keeps its segment from the first harvest.
	for i := range Time(requests - 1) {
		at := i * time.Millisecond
		j.Add(Op{Kind: Renew, Outcome: OK, Token: 3, Due: at, Sent: at, Ended: at + 1})
	}
	thin := Thinning{OneIn: 1, TTL: time.Second}
	for number, segmentsLeft := range []int64{2, 1} {
		check(t, Harvest(dir, number, thin, nil))
		if bytes := 512 * must(os.Stat(filepath.Join(dir, "fleet"+opsSuffix))).Sys().(*syscall.Stat_t).Blocks; bytes/segmentBytes != segmentsLeft {
			t.Errorf("after harvest %d the journal takes %d bytes", number, bytes)
		}
		if number == 0 {
			open.End(Op{Kind: Release, Outcome: OK, Token: 3, Due: 1, Sent: 1, Ended: time.Hour})
		}
	}
	check(t, j.Close())

	packed := t.TempDir()
	check(t, Pack(dir, packed, &thin))
	r := must(Load(packed))
	count := int64(len(r.Ops))
	for _, f := range r.Folds {
		for _, n := range f.Counts {
			count += n
		}
	}
	if count != requests || len(r.Ops) > 10 || r.CutShort != nil {
		t.Errorf("the record counts %d of %d requests, keeps %d, and is cut short by %q", count, requests, len(r.Ops), r.CutShort)
	}
	for _, op := range r.Ops {
		if op.Outcome != OK {
			t.Errorf("the record has %s", op.Describe(0))
		}
	}
}
