package backup

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk/disktest"
)

// The first line is all that the oldest readers look at.
func TestOnlyABackupOfVersion8BeginsAsTheOldestReadersExpect(t *testing.T) {
	for version, line := range map[uint32]string{0: "tenure backup 5\n", 8: "tenure backup 5\n", 9: "tenure backup 6\n"} {
		dir, err := datadir.Open(disktest.On(vfs.NewMem()), "dir")
		must(t, err)
		defer dir.Close()
		must(t, dir.Found(func(w state.Writer) error {
			return state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1, Version: version})
		}))
		var file bytes.Buffer
		_, err = Write(&file, dir.Store(), takenAt)
		must(t, err)
		summary, err := Verify(bytes.NewReader(file.Bytes()))
		must(t, err)
		revision, err := RevisionOf(bytes.NewReader(file.Bytes()))
		must(t, err)
		if !strings.HasPrefix(file.String(), line) || revision != summary.Revision {
			t.Errorf("at version %d it begins with %.16q, and its revision is %d or %d", version, file.String(), revision, summary.Revision)
		}
	}
}

// Those readers know nothing of bans, and refuse any record that is not metadata.
func TestTheOldestReadersRefuseABackupThatHasBans(t *testing.T) {
	dir, err := datadir.Open(disktest.On(vfs.NewMem()), "dir")
	must(t, err)
	defer dir.Close()
	must(t, dir.Found(func(w state.Writer) error {
		state.SeedBans(w, 1, []*pb.Ban{{Role: "node", Name: "stolen"}})
		return state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1, Version: 8})
	}))
	var file bytes.Buffer
	_, err = Write(&file, dir.Store(), takenAt)
	must(t, err)
	before, err := keyspace.Load(dir.Store(), &wire.Head{})
	must(t, err)

	refused := false
	summary, err := read(&file, func([]*pb.Ban) {}, func(records []byte) error {
		return dir.Store().Update(func(w state.Writer) error {
			return eachRecord(records, func(key, value []byte) {
				refused = refused || keyspace.Outlives(key) // Every build of version 8 takes these.
				w.Set(key, value)
			})
		})
	})
	must(t, err)
	after, err := keyspace.Load(dir.Store(), &wire.Head{})
	must(t, err)
	if !refused || summary.Keys != 0 || after.Revision() != before.Revision() {
		t.Errorf("refused: %t; it has %d keys, and takes etcd's revision from %d to %d", refused, summary.Keys, before.Revision(), after.Revision())
	}
}
