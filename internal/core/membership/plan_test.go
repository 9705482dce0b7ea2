package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

func among(ids ...uint64) func(uint64) bool {
	return func(id uint64) bool { return slices.Contains(ids, id) }
}

func sighted(id uint64, stage pb.Description_Stage, cluster string) Sighting {
	return Sighting{Address: server(id).Address, Found: &pb.Description{Server: server(id), Stage: stage, Build: wire.Build(), Configuration: &pb.Configuration{ClusterId: cluster}}}
}

func member(id uint64) Sighting { return sighted(id, pb.Description_MEMBER, "ours") }
func spare(id uint64) Sighting  { return sighted(id, pb.Description_SPARE, "") }
func silent(id uint64) Sighting { return Sighting{Address: server(id).Address} }

func withAside(seen Sighting, cluster string) Sighting {
	seen.Found.Asides = []*pb.Aside{{ClusterId: cluster}}
	return seen
}

func TestPlan(t *testing.T) {
	states := founded(1, 2, 3).reshaped(1, 2, 4)
	repair := states[settled].repairing(1, 2, 4)
	alias, namesake := spare(4), spare(4)
	alias.Address, namesake.Found.Server.Name = "another name for s4", "s1"
	capitals := spare(4)
	capitals.Found.Server.Name = "S3"
	type seen = []Sighting
	for _, c := range []struct {
		name     string
		state    State
		seen     seen
		ifConfig uint64
		want     string
	}{
		{"a swap", states[settled], seen{member(1), member(2), spare(4)}, 1, "BEGIN"},
		{"the voters that there are", states[settled], seen{member(3), member(2), member(1)}, 0, "change 0 is DONE"},
		{"a member that is down", states[settled], seen{member(1), silent(3), spare(4)}, 0, "BEGIN"},
		{"a newcomer that is down", states[settled], seen{member(1), member(2), silent(4)}, 0, "INVALID: no server answers"},
		{"no majority up", states[settled], seen{member(1), silent(2), silent(3), spare(4)}, 0, "INVALID: only 2 of the 4"},
		{"one server twice", states[settled], seen{member(1), spare(4), alias}, 0, "INVALID: server s4 is named twice"},
		{"one name twice", states[settled], seen{member(1), member(2), namesake}, 0, "INVALID: s1 at s1 and s1 at s4"},
		{"a member's name in capitals", states[settled], seen{member(1), member(2), capitals}, 0, "INVALID: the name of S3 at s4 differs only in case"},
		{"no id", states[settled], seen{member(1), member(2), spare(0)}, 0, "INVALID: what answers at s0"},
		{"another cluster's", states[settled], seen{member(1), member(2), sighted(4, pb.Description_MEMBER, "theirs")}, 0, "INVALID: s4 belongs to another"},
		{"a spare with another cluster's data aside", states[settled], seen{member(1), member(2), withAside(spare(4), "theirs")}, 0, "INVALID: s4 has set aside"},
		{"a spare with this cluster's data aside", states[settled], seen{member(1), member(2), withAside(spare(4), "ours")}, 0, "BEGIN"},
		{"a removed server that has not heard", states[done], seen{member(1), member(2), member(3)}, 0, "INVALID: s3 was removed"},
		{"a spare from the same image as a removed server", states[done], seen{member(1), member(2), spare(3)}, 0, "INVALID: s3 has the id of"},
		{"a cancelled learner that has not heard", states[settled], seen{member(1), member(2), member(4)}, 0, "OVERLOADED"},
		{"a stale if-config", states[done], seen{member(1), member(2), spare(5)}, 1, "CONFLICT"},
		{"a stale if-config with a voter that has been removed since", states[done], seen{member(1), member(3), spare(5)}, 3, "CONFLICT"},
		{"a stale if-config with one that has been switched off too", states[done], seen{member(1), silent(3), spare(5)}, 3, "CONFLICT"},
		{"a second change", states[catchingUp], seen{member(1), member(2), spare(5)}, 0, "CHANGE_IN_FLIGHT"},
		{"a second change at the last moment", states[leaving], seen{member(1), member(2), spare(5)}, 0, "CHANGE_IN_FLIGHT"},
		{"a retry", states[joint], seen{member(4), member(1), member(2)}, 1, "change 2 is JOINT"},
		{"a retry after the end", states[done], seen{member(1), member(2), member(4)}, 1, "change 2 is DONE"},
		{"a repair that is catching up", repair, seen{member(1), member(2), spare(5)}, 0, "BEGIN"},
		{"a repair that is joint", repair.after(repair.Step(wire.Step_ENTER)), seen{member(1), member(2), spare(5)}, 0, "OVERLOADED"},
	} {
		answer, step, refusal := c.state.Plan(&pb.ReshapeRequest{IfConfig: c.ifConfig}, c.seen, among(1))
		got := fmt.Sprintf("change %d is %v", answer.GetChange().GetId(), answer.GetChange().GetPhase())
		if refusal != nil {
			got = refusal.Error()
		} else if step != nil {
			got = step.Kind.String()
			c.state.after(step)
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestADryRunSaysWhatMayFail(t *testing.T) {
	seen := []Sighting{member(1), member(2), spare(4), spare(6), spare(8), spare(9)}
	answer, step, refusal := founded(1, 2, 3).Plan(&pb.ReshapeRequest{DryRun: true}, seen, among(1, 2))
	if step != nil || refusal != nil {
		t.Fatalf("got %v and %v", step, refusal)
	}
	var got []string
	for _, tolerance := range []*pb.ReshapeResponse_Tolerance{answer.Before, answer.During, answer.After} {
		got = append(got, fmt.Sprint(tolerance.Servers, tolerance.Zones))
	}
	// s3, in zone c, is down.
	if want := []string{"0 [c]", "0 [c]", "2 [a b c]"}; !slices.Equal(got, want) || len(answer.Warnings) != 1 {
		t.Errorf("it tolerates %q, want %q, with a warning of the even number: %q", got, want, answer.Warnings)
	}
}

func TestNext(t *testing.T) {
	const now = mono.Instant(time.Hour)
	steady, recent, down := Health{}, Health{KeepingUpSince: now.Add(-ProbationTime + 1)}, Health{KeepingUpSince: mono.Never}
	wiped := Health{KeepingUpSince: mono.Never, Spare: server(9)}
	states := founded(1, 2, 3).reshaped(2, 3, 4)
	for _, c := range []struct {
		name   string
		phase  int
		leader uint64
		health map[uint64]Health // Steady if absent.
		want   string
	}{
		{"a dead server is never removed unasked", settled, 1, map[uint64]Health{3: down}, "nothing"},
		{"a wiped one is repaired", settled, 1, map[uint64]Health{3: wiped}, "BEGIN [1 2 9]"},
		{"one spare cannot stand in for two", settled, 1, map[uint64]Health{2: wiped, 3: wiped}, "nothing"},
		{"the newcomer has settled", catchingUp, 1, map[uint64]Health{4: steady, 3: recent}, "ENTER []"},
		{"it has only just caught up", catchingUp, 1, map[uint64]Health{4: recent}, "nothing"},
		{"it has been wiped", catchingUp, 1, map[uint64]Health{4: wiped}, "RETARGET [2 3 9]"},
		{"a minority of each set is down", catchingUp, 1, map[uint64]Health{3: down}, "ENTER []"},
		{"a majority is", catchingUp, 1, map[uint64]Health{2: down, 3: down}, "nothing"},
		{"a majority of the old set alone is", catchingUp, 2, map[uint64]Health{1: down, 3: down}, "nothing"},
		{"a repair waits for a change that is joint", joint, 1, map[uint64]Health{4: wiped}, "BARRIER []"},
		{"the leader is leaving", handingOver, 1, nil, "hand over"},
		{"the leader is staying", handingOver, 2, nil, "LEAVE []"},
		{"the leave has been applied", leaving, 2, nil, "BARRIER []"},
	} {
		step, handOver := states[c.phase].Next(now, c.leader, func(id uint64) Health { return c.health[id] })
		got := "nothing"
		if handOver {
			got = "hand over"
		} else if step != nil {
			got = fmt.Sprint(step.Kind, ids(step.To))
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestARepairGivesWayToAVoterThatIsBack(t *testing.T) {
	s := founded(1, 2, 3)
	standIn := server(9)
	standIn.Address = server(3).Address
	health := map[uint64]Health{3: {KeepingUpSince: mono.Never, Spare: standIn}}
	next := func() *wire.Step {
		step, _ := s.Next(mono.Instant(holdUpTime/2), 1, func(id uint64) Health { return health[id] })
		return step
	}
	s = s.after(next())
	if step := next(); step.GetKind() != wire.Step_ENTER {
		t.Fatalf("while the voter is silent, the next step is {%v}", step)
	}
	health[3] = Health{KeepingUpSince: mono.Never, Live: true}
	if step := next(); step.GetKind() != wire.Step_CANCEL {
		t.Errorf("once it is heard, the next step is {%v}", step)
	}
}

func TestVotersThatHaveJustDiedDoNotCountAsUp(t *testing.T) {
	seen := []Sighting{member(1), silent(2), silent(3)}
	_, step, refusal := founded(1, 2, 3, 4, 5).Plan(&pb.ReshapeRequest{}, seen, among(1, 2, 3, 4, 5))
	if step != nil || !strings.Contains(refusal.GetMessage(), "no majority") {
		t.Errorf("got %v and %v, want a refusal: the leader still takes s2 and s3 for live, but they did not answer", step, refusal)
	}
}

func TestADryRunDoesNotCountOnAVoterThatAnswersButTakesNoPart(t *testing.T) {
	seen := []Sighting{member(1), member(2), member(3)}
	answer, _, refusal := founded(1, 2, 3, 4, 5).Plan(&pb.ReshapeRequest{DryRun: true}, seen, among(1, 2, 4, 5))
	if refusal != nil || answer.After.Servers != 0 || len(answer.Warnings) != 1 {
		t.Errorf("got %v and %v, want that none may fail afterwards, and a warning", answer, refusal)
	}
}
