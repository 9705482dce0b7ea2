package watch

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAPlainWatchResumesUnderATeamsCertificate(t *testing.T) {
	if refusal := Narrowed(&pb.WatchRequest{Prefix: "kv/", AfterRevision: 7}, ""); refusal != nil {
		t.Error(refusal)
	}
	for _, was := range []string{"pg/", ""} {
		if Narrowed(&pb.WatchRequest{Prefix: "kv/", AfterRevision: 7, Within: &was}, "") == nil {
			t.Errorf("a watch of the prefix %q is resumed", was)
		}
	}
}
