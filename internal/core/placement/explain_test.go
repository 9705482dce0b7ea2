package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func (f *fleet) explains(states, trouble string) {
	f.t.Helper()
	l := f.chooser.Explain(f.now, "a")
	var got []pb.Lease_Candidate_State
	for _, c := range l.Candidates {
		got = append(got, c.State)
	}
	if fmt.Sprint(got) != states || !strings.Contains(l.Trouble, trouble) || (trouble == "") != (l.Trouble == "") {
		f.t.Fatalf("the candidates are %v and the trouble is %q, want %s and %q", got, l.Trouble, states, trouble)
	}
}

func TestAVacancyIsExplainedAtEachStage(t *testing.T) {
	newFleet(t).explains("[]", "no node stands")
	f := canvassed(t)
	f.explains("[ASKED ASKED ASKED]", "being asked")
	f.bid("a", 1, 3, 2)
	f.explains("[READY INVITED READY]", "invited")
	for _, node := range []string{"n2", "n3", "n1"} {
		f.decline(node, "a")
	}
	f.explains("[READY READY READY]", "declined")
	f.run(5 * time.Second)
	if l := f.chooser.Explain(f.now, "a"); !strings.Contains(l.Trouble, "do not answer") || l.VacantFor.AsDuration() != 5*time.Second+gatherTime {
		t.Errorf("a shard that is ignored is explained as %v", l)
	}
	f.stand(&pb.Candidacy{Shard: "a", Unfit: true}, "n1")
	f.silent = []string{"n2", "n3"}
	f.run(2 * time.Second)
	f.explains("[UNFIT SILENT SILENT]", "every candidate is")
	if got := slices.Collect(f.chooser.Vacancies); len(got) != 1 {
		t.Errorf("the vacancies are %v", got)
	}
}

func TestAHolderThatCannotLeadIsExplained(t *testing.T) {
	f := held(t)
	f.explains("[READY READY READY]", "")
	f.silent = []string{"n1"}
	f.run(2 * time.Second)
	f.explains("[SILENT READY READY]", "n1 has fallen silent, and the lease runs out in 58.6s")
	f.apply(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n1"}}})
	f.explains("[READY READY]", "the process of n1 that was granted it has ended")
}
