package campaign

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"tenure/verify/history"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/workload"
)

// A Tally is what a campaign has done so far, by its records and not by its intentions.
type Tally struct {
	Faults, Reshapes, Cancelled, Refused int
	// Slowdowns are those of the faults that made servers slow.
	Slowdowns int
	// pairs counts the faults on one server by the phase of a reshape that they met.
	pairs map[pair]int
}

type pair struct{ fault, phase string }

// Add counts one run.
func (t *Tally) Add(w *workload.Workload, steps []history.Step) {
	if t.pairs == nil {
		t.pairs = map[pair]int{}
	}
	for _, step := range steps {
		switch e := w.Timeline[step.Event]; {
		case e.Do == workload.Reconfigure && step.Stage == history.Done:
			t.Reshapes++
		case step.Stage == history.Cancelled:
			t.Cancelled++
		case step.Stage == history.Declined:
			t.Refused++
		case step.Stage == history.Fired:
			t.addFault(w, e, step.During)
		}
	}
}

func (t *Tally) addFault(w *workload.Workload, e *workload.Event, phase string) {
	fault := cmp.Or(e.How, string(e.Do))
	start := slices.IndexFunc(w.Timeline, func(s *workload.Event) bool { return s.Do == workload.Start && s.After == e.ID })
	switch {
	case !slices.Contains(ServerFaults, fault), e.Do == workload.Kill && start < 0: // That only clears old servers away.
		return
	case e.Do == workload.Kill && w.Timeline[start].Disk != workload.DiskKept:
		fault = w.Timeline[start].Disk
	}
	t.Faults++
	if isSlowness(fault) {
		t.Slowdowns++ // These last through whole reshapes, and so have no phase.
	} else if _, nodes := w.NodesNamed(e.Target[0]); !nodes && len(e.Target) == 1 {
		t.pairs[pair{fault, phase}]++
	}
}

// Print writes the table of faults by phase, and how many pairs never occurred.
func (t *Tally) Print(out io.Writer, faults []string) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	phases := append([]string{""}, conductor.Phases...)
	fmt.Fprint(table, "fault on one server\t")
	for _, phase := range phases {
		fmt.Fprint(table, cmp.Or(phase, "no reshape"), "\t")
	}
	holes := 0
	faults = slices.DeleteFunc(slices.Clone(faults), isSlowness)
	for _, fault := range faults {
		fmt.Fprint(table, "\n", fault, "\t")
		for _, phase := range phases {
			p := pair{fault, phase}
			if fmt.Fprint(table, t.pairs[p], "\t"); t.pairs[p] == 0 {
				holes++
			}
		}
	}
	fmt.Fprintln(table)
	table.Flush()
	if holes > 0 {
		fmt.Fprintf(out, "%d of these %d pairs never occurred.\n", holes, len(faults)*len(phases))
	}
}
