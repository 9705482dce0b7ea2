package sim

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

var record = flag.Bool("record", false, "record this version's logs, as at a release")

// A recordedLog is an encoded pb.Configuration, a wire.Raft with the entries after it, and what each of those did.
type recordedLog struct {
	First, Entries []byte
	Outcomes       []string
}

// Two builds that apply one entry differently can grant one shard twice. If this fails, raise wire.Rules, and keep the
// old meaning for the old number. Do not record the logs again.
func TestRecordedLogsReplayAsTheyDid(t *testing.T) {
	if *record {
		recordLogs(t)
	}
	paths, _ := filepath.Glob("testdata/version-*.gob.gz")
	if len(paths) == 0 {
		t.Fatal("no logs are recorded")
	}
	for _, path := range paths {
		for n, log := range readLogs(t, path) {
			first, sent := new(pb.Configuration), new(wire.Raft)
			if err := errors.Join(first.UnmarshalVT(log.First), sent.UnmarshalVT(log.Entries)); err != nil {
				t.Fatal(err)
			}
			entries := sent.Message().Entries
			for i, outcome := range world.Replay(first, entries) {
				if outcome != log.Outcomes[i] {
					batch, _ := state.BatchIn(entries[i])
					t.Fatalf("%s, log %d, entry %d: %v\nthen: %s\nnow:  %s", path, n, entries[i].GetIndex(), batch, log.Outcomes[i], outcome)
				}
			}
		}
	}
}

func readLogs(t *testing.T, path string) (logs []recordedLog) {
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(file))
	if err == nil {
		err = gob.NewDecoder(unzipped).Decode(&logs)
	}
	if err != nil {
		t.Fatal(err)
	}
	return logs
}

func recordLogs(t *testing.T) {
	var logs []recordedLog
	variants := []variant{usual, brief, cramped, migrating, crowded, tended, keyed, healing}
	for seed := range uint64(5 * len(variants)) {
		w := world.New(seed)
		if _, err := playIn(w, seed, variants[seed/5]); err != nil {
			t.Fatal(err)
		}
		first, entries := w.Configuration(1), w.CommittedLog()
		logs = append(logs, recordedLog{wire.Encode(first), wire.Encode(wire.RaftOf(&raftpb.Message{Entries: entries})), world.Replay(first, entries)})
	}
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	err := errors.Join(gob.NewEncoder(zipped).Encode(logs), zipped.Close())
	if err = errors.Join(err, os.WriteFile(fmt.Sprintf("testdata/version-%d.gob.gz", wire.Version), file.Bytes(), 0o644)); err != nil {
		t.Fatal(err)
	}
}
