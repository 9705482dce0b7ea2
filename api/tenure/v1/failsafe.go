package tenurev1

import (
	"cmp"
	"iter"
)

func (r *RegisterRequest) validateBerth() *Refusal {
	if (r.GetBerth() == 0) != (r.GetPeerAddress() == "") {
		return Refuse(Reason_INVALID, "the failsafe needs both a berth and a peer address")
	}
	return ValidLine("peer address", r.GetPeerAddress())
}

func (r *SponsorRequest) validate() *Refusal {
	if len(r.GetTokens()) != len(r.GetListedAt()) {
		return Refuse(Reason_INVALID, "the call has %d tokens and %d revisions; it needs a revision for each", len(r.Tokens), len(r.ListedAt))
	}
	return cmp.Or(ValidName("node", r.GetNode()), atMost("tokens", len(r.GetTokens()), MaxShards))
}

func (r *RetractRequest) validate() *Refusal {
	if holders := len(r.GetHolders()); len(r.GetRounds()) != holders || len(r.GetAgeUs()) != holders {
		return Refuse(Reason_INVALID, "the call has %d holders, %d rounds and %d ages; it needs as many of each", holders, len(r.Rounds), len(r.AgeUs))
	}
	return cmp.Or(ValidName("node", r.GetNode()), atMost("holders", len(r.GetHolders()), MaxShards))
}

// Whole reports whether the parts fit together.
func (l *SponsorLists) Whole() bool {
	members := 0
	for _, size := range l.GetSizes() {
		members += int(size)
	}
	for _, place := range l.GetMembers() {
		if int(place) >= len(l.Sponsors) {
			return false
		}
	}
	return len(l.GetListedAt()) == len(l.GetTokens()) && len(l.GetSizes()) == len(l.GetTokens()) && members == len(l.GetMembers())
}

// Each yields every lease's place in Tokens, and its sponsors' places in Sponsors. The lists must be Whole.
func (l *SponsorLists) Each() iter.Seq2[int, []uint32] {
	return func(yield func(int, []uint32) bool) {
		rest := l.GetMembers()
		for i, size := range l.GetSizes() {
			if !yield(i, rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}
