package problems

import (
	"github.com/dustin/go-humanize/english"

	pb "tenure/api/tenure/v1"
)

const AwaitsOldNodes = "nothing is granted until every old node with the failsafe is stopped, and you have run `tenure cluster lift-embargo --old-nodes-stopped`"

// OfFailsafe returns a sentence for each thing that waits for an operator's word.
func OfFailsafe(f *pb.Failsafe) (problems []string) {
	if f.GetAwaitsOldNodes() {
		problems = append(problems, AwaitsOldNodes)
	}
	if f.GetStuck() > 0 {
		problems = append(problems, "no sponsor can end the lease of "+shards(f.Stuck, f.SomeStuck)+"; see `tenure lease list --unled`")
	}
	return problems
}

// Exposure counts the shards that an outage would stop. They are no problem, since the failsafe is each node's choice.
// It is empty if no node has had that.
func Exposure(f *pb.Failsafe) string {
	switch {
	case f == nil:
		return ""
	case f.Counting:
		return "the leader has yet to count the shards that an outage of Tenure would stop"
	}
	return "an outage of Tenure would stop " + shards(f.Exposed, f.SomeExposed) + ", and the failsafe covers " + shards(f.Covered, nil)
}

func shards(count uint32, some []*pb.Failsafe_Shard) string {
	text := english.Plural(int(count), "shard", "")
	if len(some) > 0 {
		text += " (" + some[0].Shard + ": " + some[0].Why + ")"
	}
	return text
}
