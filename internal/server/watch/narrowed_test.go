package watch

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAPlainWatchResumesUnderATeamsCertificate(t *testing.T) {
	if refusal := Narrowed(&pb.WatchRequest{Prefix: "kv/", AfterRevision: 7}, ""); refusal != nil {
		t.Error(refusal)
	}
	if Narrowed(&pb.WatchRequest{Prefix: "kv/", AfterRevision: 7, Within: "pg/"}, "") == nil {
		t.Error("a watch of other shards is resumed")
	}
}
