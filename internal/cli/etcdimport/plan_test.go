package etcdimport

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

func key(name, value string, created, lease int64) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: []byte(name), Value: []byte(value), CreateRevision: created, Lease: lease}
}

func names(keys []*mvccpb.KeyValue) (all []string) {
	for _, kv := range keys {
		all = append(all, string(kv.Key))
	}
	return all
}

func TestAPlanKeepsTheOrderOfCreationAndNamesWhatItWouldOverwrite(t *testing.T) {
	const etcds, tenures = 7, 8 // Leases.
	p := NewPlan(Source{TTLs: map[int64]int64{etcds: 30}, Keys: []*mvccpb.KeyValue{
		key("changed", "new", 5, etcds), key("leader", "a", 4, etcds), key("missing", "", 3, 0), key("same", "x", 2, etcds),
	}}, []*mvccpb.KeyValue{
		key("changed", "old", 1, etcds), key("extra", "", 2, 0), key("leader", "a", 3, tenures), key("same", "x", 4, etcds),
	})
	var order []string
	for _, step := range p.Steps {
		order = append(order, string(step.Key()))
	}
	if want := []string{"extra", "missing", "leader", "changed"}; !slices.Equal(order, want) {
		t.Errorf("the steps are %v, want %v", order, want)
	}
	if got, want := names(p.Overwritten()), []string{"extra", "leader", "changed"}; !slices.Equal(got, want) {
		t.Errorf("it overwrites %v, want %v", got, want)
	}
	if got := names(p.InUse()); !slices.Equal(got, []string{"leader"}) {
		t.Errorf("%v are in use, want the leader's", got)
	}
	if got, want := p.Tally(), (Tally{Created: 1, Replaced: 2, Deleted: 1, Unchanged: 1, Leases: 1, LongestTTL: 30}); got != want {
		t.Errorf("the tally is %+v, want %+v", got, want)
	}
}

func TestAPrefixEndsAtTheNextThatIsNoLonger(t *testing.T) {
	for prefix, want := range map[string]string{"/a/": "/a/ /a0", "a\xff": "a\xff b", "\xff": "\xff \x00", "": "\x00 \x00"} {
		request := under([]byte(prefix))
		if got := fmt.Sprintf("%s %s", request.Key, request.RangeEnd); got != want {
			t.Errorf("%q is the range %q, want %q", prefix, got, want)
		}
	}
}
