package system

import (
	"fmt"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/plan"
)

// A Rig is what the parts of the lab within one process share.
type Rig struct {
	System System
	Plan   *plan.Plan
	clock.Clock
	*history.Journal
	// Say tells the user what is going on.
	Say func(format string, args ...any)
}

// Remark puts a sentence in the report.
func (r *Rig) Remark(format string, args ...any) {
	r.Say(format, args...)
	r.Note(history.Remark{Text: fmt.Sprintf(format, args...)})
}

// Spoil puts a sentence in the report that says why the run was not carried out as written. Such a run
// does not pass.
func (r *Rig) Spoil(format string, args ...any) {
	r.Say(format, args...)
	r.Note(history.Remark{Text: fmt.Sprintf(format, args...), Fatal: true})
}
