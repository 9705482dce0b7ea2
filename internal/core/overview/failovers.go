package overview

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

const (
	// The nodes of a rack were last heard from within a heartbeat of each other, and their loss is one event.
	together = 2 * time.Second
	// All of Harrowgate's shards, in about 10 MB. Beyond it the oldest failovers are forgotten, and a single one
	// that is larger is timed by its first shards alone.
	maxFollowed = 1 << 17
)

// Bounds are those of the buckets in Totals: from a proof of death to the longest ttl.
var Bounds = [...]float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 8, 10, 11, 12, 15, 30, 65}

// Totals count the shards that have been led again after a loss, by how many seconds that took.
type Totals struct {
	Buckets [len(Bounds) + 1]uint64
	Sum     time.Duration
}

// Failovers follows each lost lease until its shard is granted again. It goes by name, since a shard that has
// no candidates leaves the table while it is vacant.
type Failovers struct {
	Totals Totals

	recent   []*failover // The oldest first.
	followed int         // The sum of their len(followed).
	vacant   map[string]vacancy
}

type failover struct {
	cause       pb.Failover_Cause
	began       mono.Instant
	wall        time.Time
	vacantAfter time.Duration
	first       string
	nodes       map[string]bool
	followed    []string

	shards, ledAgain int
	took             time.Duration
}

type vacancy struct {
	failover  *failover
	token     lease.Token
	renewedAt mono.Instant
}

// Changed takes note of applied commands.
func (fs *Failovers) Changed(now mono.Instant, wall time.Time, changes lease.Changes) {
	for _, loss := range changes.Losses {
		fs.follow(fs.failoverFor(now, wall, loss), loss)
	}
	if len(fs.vacant) == 0 {
		return
	}
	for _, change := range changes.Holders {
		// The same commands may have granted the very lease that was lost.
		if v, found := fs.vacant[change.Shard]; found && lease.Token(change.Token) > v.token {
			delete(fs.vacant, change.Shard)
			fs.ledAgain(v.failover, now.Sub(v.renewedAt))
		}
	}
}

func (fs *Failovers) failoverFor(now mono.Instant, wall time.Time, loss lease.Loss) *failover {
	for _, f := range slices.Backward(fs.recent) {
		if f.cause == loss.Cause && now.Sub(f.began) < together {
			return f
		}
	}
	if len(fs.recent) == examples {
		fs.forgetOldest()
	}
	f := &failover{cause: loss.Cause, began: now, wall: wall, vacantAfter: now.Sub(loss.RenewedAt), first: loss.Node, nodes: map[string]bool{}}
	fs.recent = append(fs.recent, f)
	return f
}

func (fs *Failovers) follow(f *failover, loss lease.Loss) {
	f.shards++
	f.nodes[loss.Node] = true
	for fs.followed == maxFollowed && fs.recent[0] != f {
		fs.forgetOldest()
	}
	if fs.followed < maxFollowed {
		fs.followed++
		f.followed = append(f.followed, loss.Shard)
		fs.vacant[loss.Shard] = vacancy{f, loss.Token, loss.RenewedAt}
	}
}

func (fs *Failovers) forgetOldest() {
	f := fs.recent[0]
	fs.recent = slices.Delete(fs.recent, 0, 1)
	fs.followed -= len(f.followed)
	for _, shard := range f.followed {
		if fs.vacant[shard].failover == f {
			delete(fs.vacant, shard)
		}
	}
}

func (fs *Failovers) ledAgain(f *failover, took time.Duration) {
	f.ledAgain++
	f.took = max(f.took, took)
	bucket, _ := slices.BinarySearch(Bounds[:], took.Seconds())
	fs.Totals.Buckets[bucket]++
	fs.Totals.Sum += took
}

func (fs *Failovers) describe() (all []*pb.Failover) {
	for _, f := range slices.Backward(fs.recent) {
		all = append(all, &pb.Failover{
			Cause: f.cause, Time: timestamppb.New(f.wall), VacantAfter: durationpb.New(f.vacantAfter),
			Node: f.first, Nodes: uint32(len(f.nodes)), Shards: uint32(f.shards), LedAgain: uint32(f.ledAgain), Took: durationpb.New(f.took),
		})
	}
	return all
}
