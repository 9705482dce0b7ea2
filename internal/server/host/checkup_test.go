package host

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/storage/disk/disktest"
)

// Only its HTTP port is on every interface, so only that was recorded under the name by which it was reached.
func TestAServerThatJoinedUnderANameThatItDoesNotKnowHasNoChangedFlag(t *testing.T) {
	s, err := open(Options{Name: "s1", Listen: "127.0.0.1:17400", HTTPListen: "0.0.0.0:17402", DataDir: "dir", Disk: disktest.On(vfs.NewMem()), Log: slog.New(slog.DiscardHandler)}, NewAPI)
	disktest.Must(t, err)
	defer s.dir.Close()
	s.Self = s.named()
	view := &pb.View{Configuration: &pb.Configuration{Servers: []*pb.Server{s.Self.ReachedAt("localhost:17400")}}}
	if found := s.front.Examine(t.Context(), view); found != nil {
		t.Errorf("it finds {%v}", found)
	}
}
