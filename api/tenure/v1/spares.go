package tenurev1

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// The limits and defaults of a SetSparesRequest.
const (
	MaxSpares      = 16
	MinHealingTime = time.Second
	MaxHealingTime = 30 * 24 * time.Hour

	// DefaultDeadAfter outlasts most reboots.
	DefaultDeadAfter = 5 * time.Minute
	// DefaultAtMostEvery gives an operator time to look before a fault that kills servers has used up a second spare.
	DefaultAtMostEvery = 30 * time.Minute
)

// Ready counts the spares that are.
func (h *Healing) Ready() (ready int) {
	for _, spare := range h.GetSpares() {
		if spare.Ready {
			ready++
		}
	}
	return ready
}

func (r *SetSparesRequest) validate() *Refusal {
	if sets := len(r.GetSpares()) > 0 || r.GetDeadAfter() != nil || r.GetAtMostEvery() != nil; sets == r.GetOff() {
		return Refuse(Reason_INVALID, "give spares or times, or else turn healing off")
	}
	if refusal := atMost("spares", len(r.Spares), MaxSpares); refusal != nil {
		return refusal
	}
	for _, address := range r.Spares {
		if ValidName("spare", address) != nil {
			return Refuse(Reason_INVALID, "%.255q is not a spare's address", address)
		}
	}
	return cmp.Or(validHealingTime("time after which a voter is dead", r.DeadAfter), validHealingTime("time between replacements", r.AtMostEvery))
}

func validHealingTime(what string, d *durationpb.Duration) *Refusal {
	if d == nil {
		return nil
	}
	return within(what, d, MinHealingTime, MaxHealingTime)
}
