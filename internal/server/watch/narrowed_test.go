package watch

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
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

// Its last stream was of all of kv/, and its certificate now gives only kv/a/.
func TestAWatchThatSendsNoWithinIsToldThatItIsNarrowed(t *testing.T) {
	bug := known.Bug(t, "narrowed-watch-is-not-told")
	if Narrowed(&pb.WatchRequest{Prefix: "kv/a/", AfterRevision: 7}, "kv/") == nil {
		bug.Errorf("a watch of kv/ is resumed for kv/a/ alone")
	}
}
