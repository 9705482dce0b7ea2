package backup

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/state"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk/disktest"
)

// The second backup is of the cluster that the operator has told, so it knows by itself.
func TestARestoreWaitsForTheOldNodesIfTheBackupOrTheOperatorSaysThatTheyHadSponsors(t *testing.T) {
	_, file := recovered(t, survivor(t, 1))
	seeds := map[string]bool{}
	for _, c := range []struct{ told, waits bool }{{false, false}, {true, true}, {false, true}} {
		d := disktest.On(vfs.NewMem())
		summary, err := RestoreWith(d, bytes.NewReader(file), Key{}, "new", takenAt, c.told)
		must(t, err)
		spare, err := datadir.Open(d, "new")
		must(t, err)
		seeds[spare.Backup()] = true
		must(t, spare.Close())
		dir := found(t, d, "new", "new-cluster")
		m, err := state.Load(dir.Store())
		must(t, err)
		if m.Leases.AwaitsOldNodes() != c.waits || summary.HadSponsors != c.waits {
			t.Errorf("%+v: the cluster waits: %t, and the summary is %+v", c, m.Leases.AwaitsOldNodes(), summary)
		}
		if c.told {
			var next bytes.Buffer
			_, err = Write(&next, dir.Store(), takenAt)
			must(t, err)
			file = next.Bytes()
		}
		must(t, dir.Close())
	}
	if len(seeds) != 3 {
		t.Errorf("founders with different states would agree: %v", seeds)
	}
}
