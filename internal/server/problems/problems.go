// Package problems says what in a cluster's status needs attention. Both `tenure health` and the alerts go by it, so neither can
// call a cluster healthy that the other does not.
package problems

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	pb "tenure/api/tenure/v1"
)

// In returns a sentence for each problem, or nil if all is well and any one server may be stopped.
func In(s *pb.StatusResponse) (problems []string) {
	if barred := s.LostHistory.GetBarred(); barred > 0 {
		problems = append(problems, "history is lost, which bars "+english.Plural(int(barred), "node", ""))
	} else if s.LostHistory != nil {
		problems = append(problems, "history is lost")
	}
	for _, address := range s.OtherHistories {
		problems = append(problems, "the server at "+address+" has history that the cluster has lost")
	}
	if s.DisksFull {
		problems = append(problems, DisksFull)
	}
	for _, progress := range s.Progress {
		switch {
		case !progress.Live && !progress.Deaf:
			problems = append(problems, progress.Name+" is not heard from")
		case !progress.Ready:
			problems = append(problems, progress.Name+" cannot be counted on: "+progress.Reason)
		}
	}
	problems = append(problems, s.Warnings...)
	if s.Tolerates == 0 {
		problems = append(problems, "one more failure would stop the cluster")
	}
	if s.Change != nil {
		problems = append(problems, "a reshape is in flight: "+s.Change.Describe())
	}
	if s.Unled > 0 {
		problem := "it has " + english.Plural(int(s.Unled), "unled shard", "")
		if len(s.SomeUnled) > 0 {
			problem += " (" + s.SomeUnled[0].Shard + ": " + s.SomeUnled[0].Why + ")"
		}
		problems = append(problems, problem)
	}
	if s.Risks == nil && s.Leases > 0 {
		problems = append(problems, "the leader is new, and has yet to count the shards that are at risk")
	}
	return slices.Concat(problems, OfFailsafe(s.Failsafe), Among(s.Risks))
}

// Among returns a sentence for the shards that one more failure would stop, and one for those that lack a standby.
func Among(r *pb.Risks) (problems []string) {
	add := func(count uint32, some []*pb.Risks_Shard, format, flag string) {
		problem := fmt.Sprintf(format, english.Plural(int(count), "shard", ""))
		if len(some) > 0 {
			problem += " (" + some[0].Shard + ": " + some[0].Why + ")"
		}
		if count > 0 {
			problems = append(problems, problem+"; see `tenure lease list "+flag+"`")
		}
	}
	add(r.GetShards(), r.GetSome(), "one more failure would stop %s", "--at-risk")
	add(r.GetDegraded(), r.GetSomeDegraded(), "a standby is down or behind in %s", "--degraded")
	return problems
}

const DisksFull = "puts are refused, since no majority has room on its disks"
