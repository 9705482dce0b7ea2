package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/verify/sim/world"
)

// A Tally says what some runs have covered.
type Tally struct {
	Runs      int
	Simulated time.Duration
	Answers   int
	Grants    int
	// Disks rolled back, and the runs in which that broke a promise in the one way that is excused.
	Rollbacks, Excused int
	// Changes that have ended. Those done include the repairs and the full swaps.
	Done, Repairs, Swaps, Cancelled int
	// Healed counts the repairs that began by replacing a dead voter with a named spare.
	Healed int
	// Shapes counts those done by their number of voters, before and after.
	Shapes [pb.MaxVoters + 1][pb.MaxVoters + 1]int
	// Evicted counts the dead nodes that were.
	Evicted int
	// Confirmed counts the digests that matched kept candidacies.
	Confirmed int
	// Met counts how often each fault struck in each phase.
	Met map[string][world.Phases]int
	// Overloads counts the refusals for load, by their message.
	Overloads map[string]int
	// Checked counts the final answers that the spec has checked, by the name of the request.
	Checked map[string]int
	// Slowest is the longest that a cluster took to serve after a majority was healed.
	Slowest time.Duration
}

func (t *Tally) met(fault string, phase world.Phase) { t.addMet(fault, phase, 1) }

func (t *Tally) addMet(fault string, phase world.Phase, times int) {
	if t.Met == nil {
		t.Met = map[string][world.Phases]int{}
	}
	row := t.Met[fault]
	row[phase] += times
	t.Met[fault] = row
}

func (r *run) count() {
	t := &r.tally
	t.Simulated, t.Grants = r.Now(), r.Grants()
	t.Overloads = r.Overloads
	t.Checked = r.Checked
	t.Evicted = r.Spec().Evicted
	t.Confirmed = r.Spec().Confirmed
	for _, c := range r.Changes() {
		if c.Phase == pb.Change_CANCELLED {
			t.Cancelled++
		}
		if c.Phase != pb.Change_DONE {
			continue
		}
		t.Done++
		t.Shapes[len(c.From)][len(c.To)]++
		if len(c.Spares) > 0 {
			t.Healed++
		}
		if c.Repair {
			t.Repairs++
		}
		if !slices.ContainsFunc(c.From, func(s *pb.Server) bool { return slices.Contains(world.Names(c.To), s.Name) }) {
			t.Swaps++
		}
	}
}

func (t *Tally) add(o Tally) {
	t.Runs, t.Simulated, t.Answers, t.Grants = t.Runs+o.Runs, t.Simulated+o.Simulated, t.Answers+o.Answers, t.Grants+o.Grants
	t.Done, t.Repairs, t.Swaps, t.Cancelled = t.Done+o.Done, t.Repairs+o.Repairs, t.Swaps+o.Swaps, t.Cancelled+o.Cancelled
	t.Healed += o.Healed
	t.Excused += o.Excused
	t.Evicted += o.Evicted
	t.Confirmed += o.Confirmed
	t.Rollbacks, t.Slowest = t.Rollbacks+o.Rollbacks, max(t.Slowest, o.Slowest)
	for from := range o.Shapes {
		for to, n := range o.Shapes[from] {
			t.Shapes[from][to] += n
		}
	}
	t.Overloads = addCounts(t.Overloads, o.Overloads)
	t.Checked = addCounts(t.Checked, o.Checked)
	for fault, row := range o.Met {
		for phase, n := range row {
			t.addMet(fault, world.Phase(phase), n)
		}
	}
}

func addCounts(sum, more map[string]int) map[string]int {
	if sum == nil {
		sum = map[string]int{}
	}
	for name, n := range more {
		sum[name] += n
	}
	return sum
}

// Print writes the tally as tables.
func (t *Tally) Print(out io.Writer) {
	table, holes := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight), 0
	fmt.Fprint(table, "fault \\ phase\t")
	for phase := range world.Phases {
		fmt.Fprint(table, phase, "\t")
	}
	for _, f := range faults {
		fmt.Fprint(table, "\n", f.name, "\t")
		for _, n := range t.Met[f.name] {
			if fmt.Fprint(table, n, "\t"); n == 0 {
				holes++
			}
		}
	}
	fmt.Fprint(table, "\n\nvoters from \\ to\t")
	for to := pb.MinVoters; to <= pb.MaxVoters; to++ {
		fmt.Fprint(table, to, "\t")
	}
	for from := pb.MinVoters; from <= pb.MaxVoters; from++ {
		fmt.Fprint(table, "\n", from, "\t")
		for _, n := range t.Shapes[from][pb.MinVoters:] {
			fmt.Fprint(table, n, "\t")
		}
	}
	fmt.Fprint(table, "\n\n")
	for _, name := range slices.Sorted(maps.Keys(t.Checked)) {
		fmt.Fprintf(table, "%d\t answered: %s\n", t.Checked[name], name)
	}
	for _, message := range backpressure.Messages {
		fmt.Fprintf(table, "%d\t refused: %s\n", t.Overloads[message], message)
	}
	fmt.Fprintln(table)
	table.Flush()
	fmt.Fprintf(out, "%d seeds, %v simulated; %d pairs of fault and phase never met\n", t.Runs, t.Simulated.Round(time.Second), holes)
	fmt.Fprintf(out, "%d reshapes done (%d full swaps, %d repairs, %d of them by named spares) and %d cancelled\n", t.Done, t.Swaps, t.Repairs, t.Healed, t.Cancelled)
	fmt.Fprintf(out, "%d disks rolled back; in %d runs that did harm while every other holder was away\n", t.Rollbacks, t.Excused)
	fmt.Fprintf(out, "%d leases granted, %d answers judged; service at most %v after healing\n", t.Grants, t.Answers, t.Slowest.Round(time.Millisecond))
}
