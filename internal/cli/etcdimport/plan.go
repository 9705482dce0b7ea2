// Package etcdimport copies the keys under a prefix from one server of etcd's API to another, with their leases.
//
// It reads both sides, makes a [Plan], and only then writes, so a conflict is refused with nothing done. Each write is
// conditional on what was read, so a client that is already using the destination is never overwritten unseen.
//
// A lease keeps its id and starts its full ttl again, so it does not end before its holder, who last renewed it at the
// source before the copy, expects. Nothing renews it afterwards. Revisions are the destination's own.
package etcdimport

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A Source is the keys under a prefix at one revision, and the ttl in seconds that each of their leases was granted.
type Source struct {
	Revision int64
	Keys     []*mvccpb.KeyValue
	TTLs     map[int64]int64
}

// A Step makes one key of the destination like the source's. Either side is nil if it lacks the key.
type Step struct{ From, Over *mvccpb.KeyValue }

// Key is the one that it changes.
func (s Step) Key() []byte { return cmp.Or(s.From, s.Over).Key }

// A Plan is what would make the destination equal to the source.
type Plan struct {
	// Steps are in the order in which the keys were created, which is the order of a lock's waiters. Deletions come first.
	Steps []Step
	// Same is how many keys are there already.
	Same int
	ttls map[int64]int64
}

// NewPlan compares the source with the destination's keys under the same prefix.
func NewPlan(source Source, destination []*mvccpb.KeyValue) *Plan {
	p := &Plan{ttls: source.TTLs}
	there := map[string]*mvccpb.KeyValue{}
	for _, kv := range destination {
		there[string(kv.Key)] = kv
	}
	for _, kv := range source.Keys {
		if over := there[string(kv.Key)]; same(kv, over) {
			p.Same++
		} else {
			p.Steps = append(p.Steps, Step{From: kv, Over: over})
		}
		delete(there, string(kv.Key))
	}
	for _, extra := range there {
		p.Steps = append(p.Steps, Step{Over: extra})
	}
	slices.SortFunc(p.Steps, func(a, b Step) int {
		return cmp.Or(cmp.Compare(a.From.GetCreateRevision(), b.From.GetCreateRevision()), bytes.Compare(a.Key(), b.Key()))
	})
	return p
}

func same(from, over *mvccpb.KeyValue) bool {
	return over != nil && over.Lease == from.Lease && bytes.Equal(over.Value, from.Value)
}

// Overwritten returns the destination's keys that the plan would replace or delete.
func (p *Plan) Overwritten() (keys []*mvccpb.KeyValue) {
	for _, step := range p.Steps {
		if step.Over != nil {
			keys = append(keys, step.Over)
		}
	}
	return keys
}

// InUse returns those of them that are on a lease which is not the source's. A client of the destination made that
// lease and relies on its keys: to replace a leader's key would let a second leader in.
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
	// LongestTTL is in seconds. After that, a key is on a lease only if a client has renewed it or put it there.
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
		default:
			t.Replaced++
		}
	}
	return t
}
