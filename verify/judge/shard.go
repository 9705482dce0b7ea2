package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tenure/verify/history"
)

// Linearizability is judged shard by shard, against the model in model.go, in one of two ways.
//
// Porcupine searches for an order. That is exponential in the requests that are open at once, and its
// memory is quadratic in their number, so it is given the many quiet shards. For a busy one, and to
// explain any that Porcupine rejects, an order is deduced instead (tenures.go, keys.go): no two grants
// share a token and no two writes a value, which leaves nothing to guess. The deduction ends either in
// a few requests that contradict each other, or in an order. That order is then replayed through the
// model, so a mistake in the deduction cannot pass a bad history.
const (
	maxSearchSteps = 256
	searchTimeout  = 100 * time.Millisecond
)

func (r *run) checkShard(id int32) []Violation {
	s, v := r.newShard(id)
	if v == nil && (len(s.steps) > maxSearchSteps || s.search(searchTimeout) != porcupine.Ok) {
		v = s.deduce()
	}
	if v == nil {
		return nil
	}
	return []Violation{*v}
}

// A shard is one shard's history, as steps of the model.
type shard struct {
	id    int32
	steps []*step
	// tenures are the grants that anybody saw, in order of token.
	tenures []*tenure
	// initial is the value that each key in use starts with. Steps number keys by their place here.
	initial []history.Value
}

// A step is what one request says happened, at some moment from earliest to latest.
type step struct {
	action           action
	token            uint64
	key              int
	value            history.Value
	earliest, latest history.Time
	op               *history.Op
	// place is its position in the deduced order.
	place place
}

// newShard turns requests into steps. It leaves out those that constrain nothing: a request with an
// unknown outcome can always be taken to have had no effect, unless somebody saw the effect.
func (r *run) newShard(id int32) (*shard, *Violation) {
	s, ops := &shard{id: id}, r.shards[id]
	checksReads := r.KeepsMetadata(id)
	seen := map[history.Value]bool{}
	var doubtful []*history.Op
	for _, op := range ops {
		switch {
		case op.Kind.Reads() && op.Outcome == history.OK:
			seen[op.Value] = true
		case op.Kind == history.Acquire && isDoubtful(op):
			doubtful = append(doubtful, op)
		}
	}

	keys := map[int32]int{}
	add := func(a action, op *history.Op, latest history.Time) {
		st := &step{action: a, token: op.Token, value: op.Value, earliest: op.Sent - r.slack, latest: latest, op: op}
		if a == write || a == read {
			if _, ok := keys[op.Key]; !ok {
				keys[op.Key] = len(s.initial)
				s.initial = append(s.initial, r.initialValue(id, op.Key))
			}
			st.key = keys[op.Key]
		}
		s.steps = append(s.steps, st)
	}
	for _, op := range ops {
		if op.Kind == history.Write && op.Outcome != history.OK && op.InDoubt() && seen[op.Value] {
			add(write, op, history.Never)
		}
		switch a := actionOf(op); {
		case a == none, a == read && !checksReads:
		case a == findHeld && slices.ContainsFunc(doubtful, func(d *history.Op) bool { return d.Sent-r.slack <= op.Ended }):
			// It may have met a grant that nobody else saw.
		default:
			add(a, op, op.Ended)
		}
	}
	return s, s.addGrants(doubtful, r.slack)
}

// isDoubtful reports whether an acquire may have led to a grant of which it was not told.
func isDoubtful(op *history.Op) bool { return op.InDoubt() || op.Attempt > op.Sent }

// mayHaveWon reports whether that grant may have had the token. An acquire that ended with a token had no further
// effect, so it led to none higher.
func mayHaveWon(doubtful *history.Op, token uint64) bool {
	return doubtful.Outcome != history.OK || doubtful.InDoubt() || doubtful.Token > token
}

func (r *run) initialValue(shard, key int32) history.Value {
	if int(key) < r.setup.Keys {
		return history.Preloaded(shard, key)
	}
	return history.Absent
}

func actionOf(op *history.Op) action {
	switch {
	case op.Outcome == history.Stale:
		return findStale
	case op.Outcome == history.Held:
		return findHeld
	case op.Outcome != history.OK:
		return none
	case op.Kind.Reads():
		return read
	case op.Kind == history.Write:
		return write
	case op.Kind == history.Release:
		return release
	case op.Kind == history.Lookup && op.Token == 0:
		return findVacant
	}
	return findLive
}

// addGrants adds a step for each token that was seen live. The grant came after its holder first
// asked for it, and an acquire that succeeds is then only one more request that finds it live.
func (s *shard) addGrants(doubtful []*history.Op, slack time.Duration) *Violation {
	byToken := map[uint64]*tenure{}
	for _, st := range s.steps {
		if !st.action.needsLiveToken() {
			continue
		}
		t := byToken[st.token]
		if t == nil {
			t = &tenure{token: st.token, began: noDeadline, ended: noDeadline}
			byToken[st.token] = t
			s.tenures = append(s.tenures, t)
		} else if first := t.live[0].op; holderOf(first) != holderOf(st.op) {
			return new(violation(TokenOrder, []*history.Op{first, st.op}, "token %d of shard %d served two nodes", st.token, s.id))
		}
		t.live = append(t.live, st)
	}
	slices.SortFunc(s.tenures, func(a, b *tenure) int { return cmp.Compare(a.token, b.token) })

	// A token that was never seen live is rightly refused at any time.
	s.steps = slices.DeleteFunc(s.steps, func(st *step) bool { return st.action == findStale && byToken[st.token] == nil })
	for _, t := range s.tenures {
		asked := t.firstAsked(doubtful)
		if asked == nil {
			return new(violation(Linearizability, []*history.Op{t.live[0].op},
				"token %d of shard %d was live, but its holder never asked for it", t.token, s.id))
		}
		t.grant = &step{action: grant, token: t.token, earliest: asked.Sent - slack, latest: history.Never, op: asked}
		s.steps = append(s.steps, t.grant)
	}
	return nil
}

func holderOf(op *history.Op) int32 {
	if op.Kind == history.Lookup {
		return op.Holder
	}
	return op.Node
}

// deduce finds an order and proves it, or returns a contradiction.
func (s *shard) deduce() *Violation {
	registers, v := s.registers()
	if v != nil {
		return v
	}
	if v := s.placeTenures(); v != nil {
		return v
	}
	for _, versions := range registers {
		if v := s.placeVersions(versions); v != nil {
			return v
		}
	}
	slices.SortFunc(s.steps, func(a, b *step) int { return a.place.compare(b.place) })
	if st := s.replay(); st != nil {
		return new(violation(Undecided, []*history.Op{st.op}, "the order deduced for shard %d does not replay", s.id))
	}
	return nil
}
