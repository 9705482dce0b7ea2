package tenurev1

// The rate of rebalancing, in moves a second. Each is a failover of a database, so the default is gentle: it gives a third
// of 120,000 shards back in seven minutes. A move costs the leader a dozen messages, so the limit is about half the work
// of a fleet's renewals.
const (
	DefaultRebalanceRate = 100
	MaxRebalanceRate     = 2000
)

func (r *RebalanceRequest) validate() *Refusal {
	if RebalanceRequest_Mode_name[int32(r.GetMode())] == "" {
		return Refuse(Reason_INVALID, "the mode must be ONCE, AUTOMATIC or OFF")
	}
	return atMost("moves a second", int(r.GetRate()), MaxRebalanceRate)
}

// Even reports whether the leases are where rebalancing would have them.
func (b *Balance) Even() bool { return b.GetUneven() == 0 && b.GetOutranked() == 0 }
