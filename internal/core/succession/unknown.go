package succession

import "slices"

// The rule relies on what holders have told the record. This file says whom a shard waits for where they have told it too little:
// before its first holder, and after a restore or a loss of history (lines 11 and 12).

// unknownTo returns the obstacle that remains to an offer which all that the record knows would let win.
func (v *Vacancy) unknownTo(o *Offer) (Obstacle, string) {
	for _, q := range v.Declared {
		if node := v.missingFrom(q, o); node != "" {
			return Absent, node
		}
	}
	if v.Quorum.Set() {
		return NoObstacle, ""
	}
	for i := 0; v.Restored && i < len(v.Marks); i++ {
		if v.offerOf(v.Marks[i].Node) == nil {
			return Absent, v.Marks[i].Node
		}
	}
	for i := range v.Offers {
		// With no quorum to keep, it takes the node's word that it is unsure. Most such replicas are only standbys from before the first reign.
		if other := &v.Offers[i]; other.Role != Unfit && v.tokenless(other) && other.Unsure > 0 {
			return Tokenless, other.Node
		}
	}
	return NoObstacle, ""
}

// missingFrom returns a member that has yet to vouch for an offer, if a declared quorum needs one. Nobody has kept track of the members'
// restarts, so all are needed. But if a shard is known never to have been led, n-k+1 empty members show that no write has been confirmed.
func (v *Vacancy) missingFrom(q Quorum, o *Offer) (missing string) {
	votes := 0
	for _, member := range q.Members {
		if voter := v.offerOf(member); voter != nil && v.vouches(voter, o) {
			votes++
		} else if missing == "" {
			missing = member
		}
	}
	empty := !slices.ContainsFunc(v.Offers, func(o Offer) bool { return !o.utmost().IsZero() })
	if v.Fresh && !v.HistoryLost && empty && votes >= q.Needs() {
		return ""
	}
	return missing
}

func (v *Vacancy) offerOf(node string) *Offer {
	if i := slices.IndexFunc(v.Offers, func(o Offer) bool { return o.Node == node }); i >= 0 {
		return &v.Offers[i]
	}
	return nil
}

// offersDiffer reports whether two replicas have offered different offsets. An empty one has no history to disagree with.
func (v *Vacancy) offersDiffer() bool {
	var seen uint64
	for i := range v.Offers {
		if offset := v.Offers[i].Offset; offset != 0 && seen != 0 && offset != seen {
			return true
		} else if offset != 0 {
			seen = offset
		}
	}
	return false
}
