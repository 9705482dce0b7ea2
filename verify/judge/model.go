package judge

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tenure/verify/history"
)

// An action is a kind of step in the life of one shard.
type action uint8

const (
	none action = iota
	grant
	findLive // An acquire, renewal or lookup found the token live.
	write
	release
	findStale
	findVacant
	findHeld
	read
)

func (a action) needsLiveToken() bool { return a == findLive || a == write || a == release }

// A state is the model: one shard, served by a single machine that does one thing at a time.
type state struct {
	token  uint64 // The last one granted.
	live   bool
	values []history.Value
}

// apply takes one step, and reports whether the model allows it. Expiry is invisible and may come at
// any moment, so it is taken just before a step that needs it. Whether it came too soon is a question
// of time, not of order: see checkHolders.
func (s *state) apply(st *step) bool {
	if st.action.needsLiveToken() && !(s.live && s.token == st.token) {
		return false
	}
	switch st.action {
	case grant:
		rises := st.token > s.token
		s.token, s.live = st.token, true
		return rises
	case write:
		s.values[st.key] = st.value
	case release, findVacant:
		s.live = false
	case findStale:
		s.live = s.live && s.token != st.token
		return st.token <= s.token // Nobody can send a token before it is granted.
	case findHeld:
		return s.live
	case read:
		return s.values[st.key] == st.value
	}
	return true
}

// search has Porcupine look for an order in which the model allows every step.
func (s *shard) search(timeout time.Duration) porcupine.CheckResult {
	ops := make([]porcupine.Operation, len(s.steps))
	for i, st := range s.steps {
		ops[i] = porcupine.Operation{Input: st, Call: int64(st.earliest), Return: int64(st.latest)}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return &state{values: s.initial} },
		Step: func(before, input, _ any) (bool, any) {
			after, st := *before.(*state), input.(*step)
			if st.action == write {
				after.values = slices.Clone(after.values)
			}
			return after.apply(st), &after
		},
		Equal: func(a, b any) bool {
			x, y := a.(*state), b.(*state)
			return x.token == y.token && x.live == y.live && slices.Equal(x.values, y.values)
		},
	}, ops, timeout)
}

// replay returns the first step that is out of place, or nil if the steps as they stand are a
// linearization: the model allows each, and none comes after one that began when it was already over.
func (s *shard) replay() *step {
	model, now := state{values: slices.Clone(s.initial)}, always
	for _, st := range s.steps {
		now = max(now, st.earliest)
		if now > st.latest || !model.apply(st) {
			return st
		}
	}
	return nil
}
