// Package etcdimport copies the keys under a prefix from one server of etcd's API to Tenure, with their leases.
//
// It reads both sides, makes a [Plan], and only then writes, so a conflict is refused with nothing done. Each write is
// conditional on what was read, so a client that is already using the destination is never overwritten unseen. It has
// succeeded when it reads the destination again, and a new plan has nothing to do.
//
// A lease keeps its id. It is kept alive throughout, and last of all starts its full ttl again, so it does not end before
// its holder, who may have renewed it at the source meanwhile, expects. Revisions are the destination's own, but none is lower than at the source.
package etcdimport

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A Source is the keys under a prefix at one revision, and the ttl in seconds that each of their leases was granted.
type Source struct {
	Prefix   []byte
	Revision int64
	Keys     []*mvccpb.KeyValue
	TTLs     map[int64]int64
}

// A Step makes one key of the destination like the source's. Either side is nil if it lacks the key.
type Step struct {
	From, Over *mvccpb.KeyValue
	// Anew says that the key is out of its place in the order of creation, and so is deleted first.
	Anew bool
}

// Key is the one that it changes.
func (s Step) Key() []byte { return cmp.Or(s.From, s.Over).Key }

// renumbers reports whether it changes nothing but the key's revisions.
func (s Step) renumbers() bool {
	return s.From != nil && s.Over != nil && s.Over.Lease == s.From.Lease && bytes.Equal(s.Over.Value, s.From.Value)
}

// requeues reports whether it moves a key that is on a lease, and so may be a place in a lock's queue.
func (s Step) requeues() bool { return s.Anew && s.Over.Lease != 0 }

// overwrites reports whether a client of the destination could lose anything by it.
func (s Step) overwrites() bool { return s.Over != nil && (!s.renumbers() || s.requeues()) }

// compare is the order of creation at the source. Keys that one transaction created there stay in the destination's.
func (s Step) compare(t Step) int {
	there := func(s Step) int64 { return cmp.Or(s.Over.GetCreateRevision(), math.MaxInt64) }
	return cmp.Or(cmp.Compare(s.From.GetCreateRevision(), t.From.GetCreateRevision()), cmp.Compare(there(s), there(t)), bytes.Compare(s.Key(), t.Key()))
}

// follows reports whether the destination has the key in its place, given the one before it. That is zero for the first.
func (s Step) follows(before Step) bool {
	if s.Over == nil || s.Over.CreateRevision < s.From.CreateRevision {
		return false
	}
	return s.Over.CreateRevision > before.Over.GetCreateRevision() || s.From.CreateRevision == before.From.GetCreateRevision()
}

// A Plan is what would make the destination equal to the source.
type Plan struct {
	// Steps are in the order in which the keys were created, which is the order of a lock's waiters. Deletions come first.
	Steps []Step
	// Same is how many keys need none.
	Same int
	// Revived are the source's keys that it would create, though a client may have deleted them since an earlier import.
	Revived []*mvccpb.KeyValue
	ttls    map[int64]int64
}

// NewPlan compares the source with the destination's keys under the same prefix.
func NewPlan(source Source, destination []*mvccpb.KeyValue) *Plan {
	p := &Plan{ttls: source.TTLs}
	var before Step
	inPlace := true // A key is created after all that are there. So once one is out of place, so are the rest.
	for _, step := range pair(source.Keys, destination) {
		if step.From != nil {
			inPlace = inPlace && step.follows(before)
			step.Anew = !inPlace && step.Over != nil
			before = step
		}
		if step.renumbers() && !step.Anew && step.Over.ModRevision >= step.From.ModRevision {
			p.Same++
		} else {
			p.Steps = append(p.Steps, step)
		}
	}
	return p
}

// pair returns a step for every key of either side, in order.
func pair(source, destination []*mvccpb.KeyValue) []Step {
	steps := map[string]Step{}
	for _, kv := range destination {
		steps[string(kv.Key)] = Step{Over: kv}
	}
	for _, kv := range source {
		steps[string(kv.Key)] = Step{From: kv, Over: steps[string(kv.Key)].Over}
	}
	return slices.SortedFunc(maps.Values(steps), Step.compare)
}

// Overwritten returns the destination's keys that the plan would replace, delete, or move in a queue.
func (p *Plan) Overwritten() (keys []*mvccpb.KeyValue) {
	for _, step := range p.Steps {
		if step.overwrites() {
			keys = append(keys, step.Over)
		}
	}
	return keys
}

// InUse returns those of them that are on a lease which is not the source's. A client of the destination may have made that
// lease and rely on its keys: to replace a leader's key would let a second leader in.
func (p *Plan) InUse() []*mvccpb.KeyValue {
	return slices.DeleteFunc(p.Overwritten(), func(kv *mvccpb.KeyValue) bool { return kv.Lease == 0 || p.ttls[kv.Lease] > 0 })
}

// A Tally counts what a plan does.
type Tally struct {
	Created   int `json:"created"`
	Replaced  int `json:"replaced"`
	Deleted   int `json:"deleted"`
	Unchanged int `json:"unchanged"`
	Leases    int `json:"leases"`
	// LongestTTL is in seconds.
	LongestTTL int64 `json:"longest_ttl"`
}

// Tally counts the steps by kind, and the source's leases.
func (p *Plan) Tally() Tally {
	t := Tally{Unchanged: p.Same, Leases: len(p.ttls)}
	for _, ttl := range p.ttls {
		t.LongestTTL = max(t.LongestTTL, ttl)
	}
	for _, step := range p.Steps {
		switch {
		case step.Over == nil:
			t.Created++
		case step.From == nil:
			t.Deleted++
		case !step.overwrites():
			t.Unchanged++
		default:
			t.Replaced++
		}
	}
	return t
}
