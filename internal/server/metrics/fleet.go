package metrics

import (
	"cmp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/failovers"
)

// failovers are counted by every server as it applies the log, so a change of leader resets nothing.
func (s scrape) failovers(t failovers.Totals) {
	for cause := pb.Failover_EXPIRED; int(cause) < len(t.Ended); cause++ {
		s.counter("leases_ended_total", "Leases that have ended. Every server counts them all.", t.Ended[cause], "cause", strings.ToLower(cause.String()))
	}
	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range t.Vacant {
		count += n
		if i < len(t.Vacant)-1 {
			buckets[float64(int(1)<<i)/1000] = count
		}
	}
	const help = "Time from the end of a lease to the shard's next grant, handovers aside. Every server counts them all."
	s <- prometheus.MustNewConstHistogram(describe("failover_vacant_seconds", help, nil), count, t.VacantFor.Seconds(), buckets)
}

func (s scrape) fleet(c *pb.StatusResponse) {
	s.gauge("paused_prefixes", "Pauses in force. Their shards do not fail over.", float64(len(c.Pauses)))
	s.gauge("at_risk_shards", "Shards that are led, and that one more failure would stop.", float64(c.Risks.GetShards()))
	s.gauge("degraded_shards", "Shards that are led, and have a standby in a bad condition.", float64(c.Risks.GetDegraded()))
	for condition, count := range map[string]uint32{"down": c.Risks.GetDown(), "needs_rebuild": c.Risks.GetNeedsRebuild(), "behind": c.Risks.GetBehind()} {
		s.gauge("bad_standbys", "Standbys of led shards that are in a bad condition.", float64(count), "condition", condition)
	}
	f := cmp.Or(c.Failsafe, &pb.Failsafe{Exposed: uint32(c.Leases)})
	s.gauge("failsafe_covered_shards", "Shards that would be led through an outage of the cluster.", float64(f.Covered))
	s.gauge("failsafe_exposed_shards", "Shards that an outage of the cluster would stop.", float64(f.Exposed))
	s.gauge("failsafe_stuck_shards", "Shards whose leases have run out, and cannot end because no sponsor has retracted.", float64(f.Stuck))
	for _, z := range c.Fleet.GetZones() {
		s.gauge("zone_nodes", "Registered nodes, by the zone that they name.", float64(z.Nodes), "zone", z.Name)
		s.gauge("zone_silent_nodes", "Nodes that the leader has not heard from lately, or whose answers come too late.", float64(z.Silent), "zone", z.Name)
		s.gauge("zone_drained_nodes", "Nodes that are drained.", float64(z.Drained), "zone", z.Name)
		s.gauge("zone_leases", "Leases, by the zone of their holder.", float64(z.Leases), "zone", z.Name)
	}
}
