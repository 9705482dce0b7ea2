package client

import (
	"log/slog"
	"path/filepath"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestASharedStateFileKeepsTheNewerList(t *testing.T) {
	path := filepath.Join(t.TempDir(), "servers.json")
	for _, step := range []struct {
		cluster      string
		number, want uint64
	}{{"a", 5, 5}, {"a", 3, 5}, {"a", 6, 6}, {"restored", 1, 1}} {
		f := &stateFile{path: path, log: slog.Default()}
		f.save(&pb.Configuration{ClusterId: step.cluster, Number: step.number})
		f.close()
		if kept, err := f.load(); kept.GetClusterId() != step.cluster || kept.GetNumber() != step.want {
			t.Errorf("after %+v the file has %v: %v", step, kept, err)
		}
	}
}
