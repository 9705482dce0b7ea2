package seglog

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/disk/disktest"
	"tenure/internal/raftlog/logbench"
)

func TestAConflictAndACutSurviveARestart(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(dir)
	disktest.Must(t, err)
	write := func(from, to, term uint64) {
		for i := from; i <= to; i++ {
			hard := &raftpb.HardState{Term: &term, Commit: new(from - 1)}
			disktest.Must(t, l.Append(hard, []*raftpb.Entry{{Index: new(i), Term: &term, Data: []byte{byte(term)}}}, i == to))
		}
	}
	write(1, 10, 1)
	write(6, 8, 2)
	_, err = l.Trim(4, 4, 0, 0)
	disktest.Must(t, err)
	disktest.Must(t, l.Close())
	l, err = Open(dir)
	disktest.Must(t, err)
	defer l.Close()
	entries, err := l.Read(5, math.MaxInt)
	if err != nil || len(entries) != 4 || entries[0].Data[0] != 1 || entries[1].Data[0] != 2 || l.stable != (stable{2, 0, 5, 4, 1, 4}) {
		t.Errorf("the log holds %v and %+v (%v)", entries, l.stable, err)
	}
}

func BenchmarkUnevenTraffic(b *testing.B) {
	l, err := Open(b.TempDir())
	disktest.Must(b, err)
	defer l.Close()
	logbench.Run(b, l)
}
