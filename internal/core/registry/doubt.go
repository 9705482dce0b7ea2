package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A lease that resumes after a lapse is a new reign. Where history has been lost, another holder may have led meanwhile, so that
// resumption must be stopped just as a grant is.

// doubted has the prefixes whose lapsed leases this leader has revoked, since a loss was last accepted.
type doubted struct {
	since    uint64
	prefixes []pb.Prefixes
}

// RevokeLapsed is called at a sign of lost history in which the shards of some prefixes may have been granted. It proposes to revoke
// those of their leases whose holders are not being heard. A whole fleet may give that sign, so it looks only once for the same prefixes.
func (o *LeaderState) RevokeLapsed(now mono.Instant, shards pb.Prefixes) {
	if since := o.LossAcceptedAt(); since != o.doubted.since {
		o.doubted = doubted{since: since}
	}
	if !slices.ContainsFunc(o.doubted.prefixes, func(p pb.Prefixes) bool { return p.Include(shards) }) {
		o.doubted.prefixes = append(o.doubted.prefixes, shards)
		o.revokeUnheard(now, shards)
	}
}

// revokeUnheard takes each node that is silent, or that this leader has yet to hear.
func (o *LeaderState) revokeUnheard(now mono.Instant, shards pb.Prefixes) {
	for _, n := range o.Nodes() {
		if n.HeardAt() > o.tookOfficeAt && o.Live(now, n) {
			continue
		}
		var tokens []uint64
		for _, id := range n.Held {
			if s := o.Shard(id); s.HeldBy(n) && !o.Ends(s.Token) && shards.Cover(s.Name) {
				tokens = append(tokens, uint64(s.Token))
			}
		}
		slices.Sort(tokens)
		for some := range slices.Chunk(tokens, pb.MaxShards) {
			o.Propose(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: n.Name, Tokens: some}}})
		}
	}
}
