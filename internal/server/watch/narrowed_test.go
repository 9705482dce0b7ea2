package watch

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

// The watch names no prefix, and its certificate now gives kv/.
func TestANarrowedWatchResumesOnlyIfItSaysThatItHadThatPrefix(t *testing.T) {
	for _, c := range []struct {
		after  uint64
		within *string
		want   pb.Reason
	}{
		{after: 0},
		{after: 7, within: new("kv/")},
		{after: 7, within: new("pg/"), want: pb.Reason_REVISION_GONE},
		{after: 7, within: new(""), want: pb.Reason_REVISION_GONE},
		{after: 7, want: pb.Reason_FORBIDDEN},
	} {
		r := &pb.WatchRequest{Prefix: "kv/", AfterRevision: c.after, Within: c.within}
		if refusal := Narrowed(r, ""); refusal.GetReason() != c.want || r.GetWithin() != "kv/" {
			t.Errorf("%+v gives %v, within %q", c, refusal, r.GetWithin())
		}
	}
	if refusal := Narrowed(&pb.WatchRequest{Prefix: "kv/", AfterRevision: 7}, "kv/"); refusal != nil {
		t.Errorf("a watch that names its prefix is not resumed: %v", refusal)
	}
}
