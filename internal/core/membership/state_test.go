package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/tracker"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// server makes the one with that id, named and addressed after it. Three zones take turns.
func server(id uint64) *pb.Server {
	name := fmt.Sprint("s", id)
	return &pb.Server{Id: id, Name: name, Address: name, RaftAddress: name, Zone: string("cab"[id%3]), Role: pb.Voter}
}

func servers(ids ...uint64) (all []*pb.Server) {
	for _, id := range ids {
		all = append(all, server(id))
	}
	return all
}

func founded(ids ...uint64) State {
	return Founded(&pb.Configuration{ClusterId: "ours", Number: 1, Version: wire.Version, Servers: servers(ids...)})
}

func (s State) stepTo(kind wire.Step_Kind, to ...uint64) *wire.Step {
	step := s.Step(kind)
	step.To = servers(to...)
	return step
}

func (s State) after(step *wire.Step) State {
	next, ok := s.Apply(step)
	if !ok {
		panic(fmt.Sprintf("%v does not apply", step))
	}
	return next
}

// reshaped returns the states that a whole change goes through, from s to its end.
func (s State) reshaped(to ...uint64) []State {
	states := []State{s, s.after(s.stepTo(wire.Step_BEGIN, to...))}
	for _, kind := range []wire.Step_Kind{wire.Step_ENTER, wire.Step_BARRIER, wire.Step_LEAVE, wire.Step_BARRIER} {
		s = states[len(states)-1]
		states = append(states, s.after(s.Step(kind)))
	}
	return states
}

// The places of the states in what reshaped returns.
const (
	settled = iota
	catchingUp
	joint
	handingOver
	leaving
	done
)

func (s State) repairing(to ...uint64) State {
	step := s.stepTo(wire.Step_BEGIN, to...)
	step.Repair = true
	return s.after(step)
}

func (s State) summary() string {
	var sets []string
	for _, set := range Deciders(s.Config()) {
		sets = append(sets, fmt.Sprint(ids(set)))
	}
	return fmt.Sprintf("%d %v: %s decide, of %v", s.Config().Number, s.LastChange().GetPhase(), strings.Join(sets, " and "), ids(s.Involved()))
}

func TestAChangeGoesThroughBothMajorities(t *testing.T) {
	want := []string{
		"1 PHASE_UNSPECIFIED: [1 2 3] decide, of [1 2 3]",
		"2 CATCHING_UP: [1 2 3] decide, of [1 2 3 4 5]",
		"3 JOINT: [1 2 3] and [3 4 5] decide, of [1 2 3 4 5]",
		"3 HANDING_OVER: [1 2 3] and [3 4 5] decide, of [1 2 3 4 5]",
		"4 LEAVING: [3 4 5] decide, of [3 4 5 1 2]",
		"4 DONE: [3 4 5] decide, of [3 4 5]",
	}
	// Looked at only afterwards, so a step that modified the state before it would show.
	for i, s := range founded(1, 2, 3).reshaped(3, 4, 5) {
		if got := s.summary(); got != want[i] {
			t.Errorf("got  %s\nwant %s", got, want[i])
		}
	}
}

func TestEachPhaseTakesOnlyItsOwnSteps(t *testing.T) {
	want := []string{"[BEGIN]", "[RETARGET CANCEL ENTER]", "[BARRIER]", "[LEAVE]", "[BARRIER]", "[BEGIN]"}
	for i, s := range founded(1, 2, 3).reshaped(3, 4, 5) {
		var taken []wire.Step_Kind
		for kind := range wire.Step_Kind(len(wire.Step_Kind_name)) {
			if _, ok := s.Apply(s.stepTo(kind, 6, 7, 8)); ok {
				taken = append(taken, kind)
			}
		}
		if fmt.Sprint(taken) != want[i] {
			t.Errorf("%s takes %v, want %s", s.summary(), taken, want[i])
		}
	}
}

func TestAStepMadeForAnotherStateDoesNothing(t *testing.T) {
	states := founded(1, 2, 3).reshaped(3, 4, 5)
	states = append(states, states[done].reshaped(1, 2, 3)[catchingUp:]...)
	for i, made := range states {
		for j, s := range states {
			for kind := range wire.Step_Kind(len(wire.Step_Kind_name)) {
				if next, ok := s.Apply(made.stepTo(kind, 6, 7, 8)); i != j && (ok || next != s) {
					t.Errorf("%v made for %s applies to %s", kind, made.summary(), s.summary())
				}
			}
		}
	}
}

func TestVotersThatWouldPanicRaftNeverApply(t *testing.T) {
	s := founded(1, 2, 3)
	for _, to := range [][]uint64{nil, {1, 2}, {1, 2, 2}, {0, 1, 2}, {1, 2, 1<<64 - 1}, {1, 2, 3, 4, 5, 6, 7, 8}} {
		if _, ok := s.Apply(s.stepTo(wire.Step_BEGIN, to...)); ok {
			t.Errorf("a change to %v began", to)
		}
	}
}

func TestAnOperatorsChangeTakesThePlaceOfARepair(t *testing.T) {
	s := founded(1, 2, 3).repairing(1, 2, 4)
	s = s.after(s.stepTo(wire.Step_BEGIN, 1, 2, 5))
	if got := s.summary(); s.Changes[0].Phase != pb.Change_CANCELLED || got != "3 CATCHING_UP: [1 2 3] decide, of [1 2 3 5]" {
		t.Errorf("the repair is %v, and the state %s", s.Changes[0].Phase, got)
	}
}

func TestAServerIsRemovedOnlyAfterTheLastBarrier(t *testing.T) {
	states := founded(1, 2, 3).reshaped(3, 4, 5)
	for i, s := range states {
		if s.Removed(1, 1) != (i == done) {
			t.Errorf("in %s, s1 is removed: %t", s.summary(), s.Removed(1, 1))
		}
	}
	if states[settled].Removed(4, 2) {
		t.Error("a server that lags takes a newcomer for a removed server")
	}
}

func TestHistoryIsBounded(t *testing.T) {
	s := founded(1, 2, 3)
	for id := range uint64(2 * historyLength) {
		s = s.reshaped(1, 2, 4+id)[done]
	}
	if len(s.Changes) != historyLength || len(s.Configurations) != historyLength || s.Config().Number != 1+6*historyLength {
		t.Errorf("%d changes and %d configurations, up to number %d", len(s.Changes), len(s.Configurations), s.Config().Number)
	}
}

// A server that applies each change must count the same votes as one that starts from the result.
func TestRaftAgreesWithEveryConfiguration(t *testing.T) {
	learning := founded(1, 2, 3).reshaped(1, 4, 5)[:joint]
	last := learning[catchingUp]
	for _, states := range [][]State{
		founded(1, 2, 3).reshaped(4, 5, 6),
		founded(1, 2, 3).reshaped(1, 2, 3, 4, 5, 6, 7),
		founded(1, 2, 3, 4, 5).reshaped(2, 3, 4),
		slices.Concat(learning, []State{last.after(last.Step(wire.Step_CANCEL))}),
		slices.Concat(learning, []State{last.after(last.stepTo(wire.Step_RETARGET, 6, 7, 5))}),
	} {
		raft := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
		var err error
		raft.Tracker.Config, raft.Tracker.Progress, err = confchange.Restore(raft, ConfState(states[0].Config()))
		for i, s := range states[1:] {
			if from := states[i].Config(); from != s.Config() {
				err = cmp.Or(err, applyChanges(&raft, from, s.Config()))
			}
			if err := cmp.Or(err, raft.Tracker.ConfState().Equivalent(ConfState(s.Config()))); err != nil {
				t.Fatalf("at %s: %v", s.summary(), err)
			}
		}
	}
}

// applyChanges does what RawNode.ApplyConfChange does.
func applyChanges(raft *confchange.Changer, from, to *pb.Configuration) (err error) {
	for _, change := range ConfChanges(from, to) {
		var config tracker.Config
		var progress tracker.ProgressMap
		if autoLeave, enter := change.EnterJoint(); change.LeaveJoint() {
			config, progress, err = raft.LeaveJoint()
		} else if enter {
			config, progress, err = raft.EnterJoint(autoLeave, change.Changes...)
		} else {
			config, progress, err = raft.Simple(change.Changes...)
		}
		if err != nil {
			return err
		}
		raft.Tracker.Config, raft.Tracker.Progress = config, progress
	}
	return nil
}
