package metrics

import pb "tenure/api/tenure/v1"

// upkeep reports on upgrades and healing.
func (s scrape) upkeep(c *pb.StatusResponse) {
	newest, _ := c.NewestVersion()
	s.gauge("cluster_version", "The version that the cluster is at.", float64(c.Version))
	s.gauge("newest_version", "The newest version that any member's build knows.", float64(newest))
	if c.Healing == nil {
		return
	}
	s.gauge("spares_named", "Spares that an operator has named, and that have not been used. Absent while healing is off.", float64(len(c.Healing.Spares)))
	s.gauge("spares_ready", "Those of them that could take a dead voter's place now.", float64(c.Healing.Ready()))
	s.gauge("healing_rest_seconds", "For how much longer no dead voter will be replaced, because one lately was.", c.Healing.RestsFor.AsDuration().Seconds())
}
