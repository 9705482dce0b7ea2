package tenurev1

import "cmp"

// MaxRebalanceRate is in moves a second. Each costs the leader about twice what a holder's own handover does.
const MaxRebalanceRate = 50_000

// Each yields the single releases that the request stands for. Each is good only until the next.
func (r *ReleaseManyRequest) Each(yield func(*ReleaseRequest) bool) {
	one := &ReleaseRequest{Node: r.GetNode(), Incarnation: r.GetIncarnation(), Why: r.GetWhy()}
	for i, shard := range r.GetShards() {
		one.Shard, one.Token = shard, r.Tokens[i]
		if !yield(one) {
			return
		}
	}
}

func (r *ReleaseManyRequest) validate() *Refusal {
	if len(r.GetShards()) != len(r.GetTokens()) {
		return Refuse(Reason_INVALID, "the release has %d shards and %d tokens; it needs a token for each", len(r.Shards), len(r.Tokens))
	}
	return cmp.Or(ValidName("node", r.GetNode()), validShards(r.GetShards(), itself, MaxShards))
}

func (r *DrainRequest) validate() *Refusal {
	switch {
	case r.GetZone() == "":
		return ValidName("node", r.GetNode())
	case r.Node != "":
		return Refuse(Reason_INVALID, "a drain is of a node or of a zone, and this names both")
	}
	return ValidLine("zone", r.Zone)
}

func (r *RebalanceRequest) validate() *Refusal {
	switch mode := r.GetMode(); {
	case mode < RebalanceRequest_DRY_RUN || mode > RebalanceRequest_STOP:
		return Refuse(Reason_INVALID, "the mode must be DRY_RUN, ONCE, AUTOMATIC or STOP")
	case mode == RebalanceRequest_STOP && (r.Rate != 0 || r.PreferZone != ""):
		return Refuse(Reason_INVALID, "to stop rebalancing takes no rate and no zone")
	}
	return cmp.Or(atMost("moves a second", int(r.Rate), MaxRebalanceRate), ValidLine("zone", r.PreferZone))
}

// Even reports whether rebalancing has nothing left to do, and nothing that it has failed to do.
func (b *Balance) Even() bool {
	return b.GetUneven() == 0 && b.GetOutranked() == 0 && b.GetStuck() == 0
}
