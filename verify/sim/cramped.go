package sim

import (
	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// In these runs the servers' quotas and disks differ, and keep changing, so that one copy of a put finds room and the
// next does not. An operator purges. The spec requires that a refused put never takes effect, and the ledger that the states agree.

func (r *run) drawCramping() {
	r.repeat(pick(r, 30*ms, 200*ms), r.cramp)
	r.repeat(300*ms, r.purge)
}

func (r *run) cramp() {
	if r.over {
		for _, s := range r.Servers {
			s.Space = nil
		}
		return
	}
	const reserve = 1 << 20
	pick(r, r.Servers...).Space = &pb.Space{
		Quota:     pick[int64](r, 0, 1<<20, 1<<20, 1+r.Rand.Int64N(8000)),
		DiskBytes: 1 << 30, ReserveBytes: reserve, FreeBytes: pick[int64](r, 1<<30, 1<<30, reserve+1000, 0),
	}
}

func (r *run) purge() {
	if r.over {
		return
	}
	request := &pb.PurgeRequest{Shard: r.anyShard(), Key: r.deletableKey()}
	if r.Chance(0.5) {
		request.Key, request.Prefix = world.Deletable, true
	}
	r.ask(pb.CallOf(request), func(*pb.Answer) {})
}
