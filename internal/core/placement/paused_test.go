package placement

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

// pausedAndVacant is a fleet in which n1 has fallen silent and lost "a" during a pause.
func pausedAndVacant(t *testing.T) *fleet {
	f := held(t)
	f.apply(pb.CallOf(&pb.PauseRequest{Prefix: "a", Duration: durationpb.New(time.Hour)}))
	f.silent = []string{"n1"}
	f.run(2 * time.Second)
	f.release("a")
	f.run(2 * time.Second)
	f.expect()
	if f.chooser.resting.len() > 0 || f.chooser.walks.len() > 0 || f.chooser.paused.vacancies.len() != 1 {
		t.Fatal("the vacancy does not sleep")
	}
	return f
}

func TestAPausedVacancyWakesForItsLastHolder(t *testing.T) {
	f := pausedAndVacant(t)
	f.silent = nil
	f.run(gatherTime + 4*tick)
	f.expect("n1 canvass a")
}

func TestAPausedVacancyWakesWhenItsOwnPauseEnds(t *testing.T) {
	f := pausedAndVacant(t)
	f.apply(pb.CallOf(&pb.PauseRequest{Prefix: "b", Duration: durationpb.New(time.Hour)}))
	f.apply(pb.CallOf(&pb.ResumeRequest{Prefix: "b"}))
	f.run(time.Second)
	f.expect()
	f.apply(pb.CallOf(&pb.ResumeRequest{Prefix: "a"}))
	f.run(gatherTime + 4*tick)
	f.expect("n2 canvass a", "n3 canvass a")
}

func TestARetiredShardIsOfferedToNobodyUntilThatIsUndone(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, KeepMetadata: true}))
	f.release("a")
	f.run(time.Second)
	f.expect()
	if unled := f.chooser.Progress(f.now).Unled; unled != 0 {
		t.Errorf("%d shards count as unled", unled)
	}
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true}))
	f.run(gatherTime + 4*tick)
	f.expect("n1 canvass a", "n2 canvass a", "n3 canvass a")
}

func TestADrainDoesNotWaitForARetiredShard(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, KeepMetadata: true}))
	f.release("a")
	f.apply(pb.CallOf(&pb.DrainRequest{Node: "n2"}))
	if vacant := f.chooser.Unsettled(f.office.NodeNamed("n2")); vacant != 0 {
		t.Errorf("the drain waits for %d shards", vacant)
	}
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true}))
	if vacant := f.chooser.Unsettled(f.office.NodeNamed("n2")); vacant != 1 {
		t.Errorf("once the retirement is undone, the drain waits for %d shards", vacant)
	}
}
