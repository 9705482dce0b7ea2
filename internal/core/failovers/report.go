package failovers

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tenure/api/tenure/v1"
)

// Totals count shards, since the server started.
type Totals struct {
	Ended [pb.Failover_HANDED_OVER + 1]uint64 // By cause.
	// The failovers that are over, by how long the shard was vacant: under 1 ms, under 2, under 4, and so on. The last has no bound.
	Vacant    [18]uint64
	VacantFor time.Duration // All of those together.
}

func (t *Totals) add(milliseconds uint32) {
	t.Vacant[min(bits.Len32(milliseconds), len(t.Vacant)-1)]++
	t.VacantFor += time.Duration(milliseconds) * time.Millisecond
}

func (h *History) Totals() Totals { return h.totals }

// Since is the date of the first command that was applied, or nil. Failovers after it may have been overwritten.
func (h *History) Since() *timestamppb.Timestamp { return timestamp(h.since) }

// timestamp returns nil for a command from a log that had no dates.
func timestamp(unixMilli int64) *timestamppb.Timestamp {
	if unixMilli == 0 {
		return nil
	}
	return &timestamppb.Timestamp{Seconds: unixMilli / 1000, Nanos: int32(unixMilli%1000) * 1e6}
}

func milliseconds(n uint32) *durationpb.Duration {
	return durationpb.New(time.Duration(n) * time.Millisecond)
}

// Losses returns the latest failures or handovers, one for each node and moment, the newest first.
func (h *History) Losses(handovers bool, limit int, nameOf func(node int32) string) (all []*pb.Failover) {
	ref := h.journals[failed].last
	if handovers {
		ref = h.journals[planned].last
	}
	for ; len(all) < limit && h.loss(ref) != nil; ref -= 2 {
		l, j := h.loss(ref), &h.journals[ref.journal()]
		f := l.describe(l.Shard)
		if l.counted > 0 && l.firstLine >= j.lines.oldest() {
			line := j.lines.at(l.firstLine)
			f = h.describeGrant(l, line.Shard, &line.grant, nameOf)
			h.explain(f, j, l.firstLine)
		}
		f.Shards = l.shards
		f.LedAgain = l.ledAgain
		if l.ledAgain > 0 {
			f.Vacant = milliseconds(l.slowest)
		}
		all = append(all, f)
	}
	return all
}

func (l *loss) describe(shard string) *pb.Failover {
	f := &pb.Failover{At: timestamp(l.at), Cause: l.Cause, From: l.Name, Zone: l.Zone, Shard: shard, Shards: 1}
	if l.Waited > 0 {
		f.Waited = durationpb.New(l.Waited)
	}
	return f
}

func (h *History) describeGrant(l *loss, shard string, g *grant, nameOf func(node int32) string) *pb.Failover {
	f := l.describe(shard)
	f.LedAgain = 1
	f.Vacant = milliseconds(g.vacant)
	if at, forgotten := h.forgottenAt[g.to]; !forgotten || at < l.at+int64(g.vacant) {
		f.To = nameOf(g.to)
	}
	return f
}

// Open returns the failover of a vacant shard that has the Ref, or nil.
func (h *History) Open(shard string, ref Ref) *pb.Failover {
	if l := h.loss(ref); l != nil {
		return l.describe(shard)
	}
	return nil
}

// Of returns a shard's failovers and handovers that are over, the newest first. It takes under a millisecond.
func (h *History) Of(shard string, limit int, nameOf func(node int32) string) (all []*pb.Failover) {
	hash := maphash.String(h.seed, shard)
	for i := range h.journals {
		j, most := &h.journals[i], len(all)+limit
		search(&j.tags, uint32(hash), func(number int) bool {
			g := j.grants.at(number)
			if l := h.loss(g.loss); l != nil && g.check == uint32(hash>>32) {
				f := h.describeGrant(l, shard, g, nameOf)
				if line := j.lineOf(l, shard); line >= 0 {
					h.explain(f, j, line)
				}
				all = append(all, f)
			}
			return len(all) < most
		})
	}
	slices.SortStableFunc(all, func(a, b *pb.Failover) int {
		return cmp.Or(cmp.Compare(b.At.GetSeconds(), a.At.GetSeconds()), cmp.Compare(b.At.GetNanos(), a.At.GetNanos()))
	})
	return all[:min(len(all), limit)]
}

// LostBy reports whether the loss is that node's, or has been overwritten.
func (h *History) LostBy(ref Ref, node string) bool {
	l := h.loss(ref)
	return l == nil || l.Name == node
}
