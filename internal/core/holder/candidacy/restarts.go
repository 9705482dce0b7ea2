package candidacy

import (
	"maps"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A reading is of one run of a replica. A restart ends the run, and voids whatever has been read of it and not yet sent. Nothing of the next
// run is sent until the cluster has heard of the restart, since it would pass for a reading of the run before.

// A restart is what the cluster has yet to hear, or has heard, of one replica's restarts.
type restart struct {
	report  *calls.Op // The latest, until it has been answered.
	refused bool      // The cluster has refused that one.
	toldBy  uint64    // The revision of the answer. An earlier invitation may rest on data that is gone.
}

// Restarted ends the runs of some replicas, and returns the Op that tells the cluster.
func (c *Candidate) Restarted(now mono.Instant, shards []string) *calls.Op {
	op := c.unsentReport(shards)
	if op == nil {
		op = c.Change(nil, nil)
		op.Call.GetStand().Restarted = shards
		c.Stand(now, op)
	}
	ended := make(map[string]bool, len(shards))
	for _, shard := range shards {
		ended[shard] = true
		c.restarts[shard] = restart{report: op, toldBy: c.restarts[shard].toldBy}
		c.spoil(shard)
	}
	void := func(shard string) bool { return ended[shard] }
	c.bids.drop(void)
	c.probed.drop(void)
	c.invitations.drop(void)
	c.dropOffers(void)
	for _, shard := range shards {
		c.takeBackLast(shard)
	}
	return op
}

// unsentReport returns a report of all the shards that has yet to leave, if there is one. No limit refuses a report, so those of a
// replica that keeps crashing in an outage would otherwise pile up.
func (c *Candidate) unsentReport(shards []string) *calls.Op {
	var op *calls.Op
	for _, shard := range shards {
		report := c.restarts[shard].report
		if report == nil || report.Copies > 0 || op != nil && report != op {
			return nil
		}
		op = report
	}
	return op
}

// restarting reports whether the cluster has yet to hear of the replica's present run.
func (c *Candidate) restarting(shard string) bool {
	r := c.restarts[shard]
	return r.report != nil || r.refused
}

// reported takes a Stand that has finished, for the restarts that it tells of.
func (c *Candidate) reported(op *calls.Op) {
	for _, shard := range op.Call.GetStand().Restarted {
		if c.restarts[shard].report == op {
			c.restarts[shard] = restart{refused: op.Err != nil, toldBy: op.Answer.GetRevision()}
			c.sendWaitingLast(shard)
		}
	}
	for _, shard := range op.Call.GetStand().Withdrawn {
		if op.Err == nil && !c.restarting(shard) {
			delete(c.restarts, shard)
		}
	}
}

// ReportAgain repeats the reports that were refused, for the shards that the cluster has asked about since. A name that it has no use
// for, which may have been the cause, is thus left out.
func (c *Candidate) ReportAgain(now mono.Instant) {
	if len(c.unheard) == 0 {
		return
	}
	for shards := range slices.Chunk(slices.Sorted(maps.Keys(c.unheard)), pb.MaxShards) {
		c.Restarted(now, shards)
	}
	clear(c.unheard)
}
