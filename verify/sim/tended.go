package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// In a tended run an operator pauses prefixes, forgets nodes and retires shards all through the turmoil. Only shards that no holder wants
// are retired, since the judge takes the others' keys to be for ever.

const (
	resumes      = "a pause ends by itself"
	longestPause = 4 * time.Second
)

func (r *run) startTending() {
	r.repeat(pick(r, 30*ms, 100*ms, 400*ms), func() {
		if r.over {
			return
		}
		call := r.tend()
		r.sendAnywhere(call)
		if r.Chance(0.2) { // A late copy.
			r.After(r.between(0, time.Second), func() {
				if !r.over {
					r.sendAnywhere(call)
				}
			})
		}
	})
}

func (r *run) tend() *pb.Call {
	since := pick(r, nil, new(r.anyToken().Token), new(r.Spec().Revision()), new(r.Spec().Revision()))
	switch dice := r.Rand.IntN(100); {
	case dice < 15:
		return pb.CallOf(&pb.PauseRequest{Prefix: r.pausable(), Duration: durationpb.New(r.between(time.Second, longestPause)), IfNoneSince: since})
	case dice < 25:
		return pb.CallOf(&pb.ResumeRequest{Prefix: r.pausable(), IfNoneSince: since})
	case dice < 40:
		return pb.CallOf(&pb.ForgetRequest{Node: r.anyNode(), IfNoneSince: since})
	case dice < 75:
		retire := &pb.RetireRequest{Undo: r.Chance(0.6), DryRun: r.Chance(0.2), IfNoneSince: since}
		retire.Shards = shuffled(r, ownShards)[:pick(r, 1, 1, 2)]
		retire.KeepMetadata = !retire.Undo && r.Chance(0.3)
		retire.BeforeDeleting = retire.KeepMetadata && r.Chance(0.3)
		if !retire.Undo && !retire.KeepMetadata && !retire.DryRun {
			retire.Erase = []*pb.Keys{{Keys: []string{r.deletableKey(), r.deletableKey()}}}
		}
		return pb.CallOf(retire)
	case dice < 88:
		node := pick(r, "", r.anyNode())
		return pb.CallOf(&pb.FindLeasesRequest{Prefix: r.prefix(), Unled: node == "", Node: node, Limit: r.limit()})
	}
	return pb.CallOf(&pb.FailoversRequest{Shard: pick(r, "", r.anyShard(), r.anyShard()), Limit: r.limit()})
}

func (r *run) pausable() string { return pick(r, r.prefix(), r.anyShard()) }

// requireResumption allows for the second that a restart adds to a pause, and for a call that was still on its way.
func (r *run) requireResumption() {
	r.require(resumes, longestPause+time.Second+world.Promptly, func() bool { return !r.Spec().Paused() })
}
