package spec

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

const (
	wholePause  = "a pause lasts its time"
	rightHolder = "a paused shard goes to its last holder, and a retired one to nobody"
)

// upkeep is what operators have paused and retired.
type upkeep struct {
	pauses    map[string]pause // By prefix.
	changedAt uint64           // Those.
	pinned    map[string]string
	retired   map[string]uint64
	undoneAt  uint64
	erased    map[string]bool // Retired shards of which keys have been deleted.
	begun     map[string]begun
}

// A begun is the deletion of a retired shard that has the latest date, as it was first carried out.
type begun struct {
	date, revision uint64
	forced         bool
	last           uint64 // The latest of its date, and the shard's token, revocation and last move at the time.
}

type pause struct {
	revision uint64
	until    time.Duration
}

func (u upkeep) clone() upkeep {
	return upkeep{maps.Clone(u.pauses), u.changedAt, maps.Clone(u.pinned), maps.Clone(u.retired), u.undoneAt, maps.Clone(u.erased), maps.Clone(u.begun)}
}

// with spares the states of most runs the maps.
func with[V any](m map[string]V, key string, value V) map[string]V {
	if m == nil {
		m = map[string]V{}
	}
	m[key] = value
	return m
}

// A succession is the end of a lease, and the shard's next holder if it has had one.
type succession struct{ from, to string }

func since(date *uint64, revision uint64) bool { return date != nil && revision > *date }

func (s *state) paused(shard string) bool {
	for prefix := range s.pauses {
		if strings.HasPrefix(shard, prefix) {
			return true
		}
	}
	return false
}

// noteEnd takes a lease that is about to end.
func (s *Spec) noteEnd(shard string, led bool) {
	st := s.latest()
	holder := st.leases[shard].by.name
	s.successions = with(s.successions, shard, append(s.successions[shard], succession{from: holder}))
	if !st.paused(shard) {
		delete(st.pinned, shard)
	} else if led {
		st.pinned = with(st.pinned, shard, holder)
	}
}

// noteGrant takes a shard that is about to be granted.
func (s *Spec) noteGrant(shard, node string) {
	st := s.latest()
	if last := st.pinned[shard]; st.retired[shard] != 0 || last != "" && st.paused(shard) && last != node && st.successors[shard] != node {
		s.violate(rightHolder, "%s won %s in the state %#v", node, shard, *st)
	}
	if !st.paused(shard) {
		delete(st.pinned, shard)
	}
	if all := s.successions[shard]; len(all) > 0 {
		all[len(all)-1].to = node
	}
}

func (s *Spec) pause(at time.Duration, r *pb.PauseRequest) outcome {
	st := s.latest()
	switch {
	case !since(r.IfNoneSince, st.changedAt):
		length := r.Duration.AsDuration()
		st.pauses = with(st.pauses, r.Prefix, pause{st.revision, at + length - length/50}) // A clock may be fast.
		st.changedAt = st.revision
		return s.carriedOut(r)
	case since(r.IfNoneSince, st.pauses[r.Prefix].revision) && st.pauses[r.Prefix].revision == s.doneAt(r):
		return outcome{allows: succeeded}
	}
	return refusedAs(pb.Reason_TOO_OLD)
}

func (s *Spec) resume(r *pb.ResumeRequest) outcome {
	st := s.latest()
	_, paused := st.pauses[r.Prefix]
	switch late := since(r.IfNoneSince, st.changedAt); {
	case late && (paused || !s.mayBeCopy(r)):
		return refusedAs(pb.Reason_TOO_OLD)
	case late:
		return outcome{allows: succeeded}
	case !paused:
		st.changedAt = st.revision
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	delete(st.pauses, r.Prefix)
	st.changedAt = st.revision
	return s.carriedOut(r)
}

func (s *Spec) countPauses(at time.Duration, m *wire.Pauses) {
	for _, counted := range m.GetPauses() {
		p := s.latest().pauses[counted.Prefix]
		if p.revision != counted.Revision {
			continue
		}
		if at+time.Duration(counted.RemainingNs) < p.until {
			s.violate(wholePause, "{%v} was committed at %v, and the pause lasts until %v", counted, at, p.until)
		}
		if counted.RemainingNs == 0 {
			delete(s.latest().pauses, counted.Prefix)
		}
	}
}

// Paused reports whether any pause is in force, as last committed.
func (s *Spec) Paused() bool { return len(s.latest().pauses) > 0 }

func (s *Spec) pin(m *wire.Pin) {
	st := s.latest()
	for _, named := range m.GetShards() {
		shard := named.Name
		_, leased := st.leases[shard]
		_, known := st.nodes[named.Node]
		if m.AsOf != st.changedAt || !known || leased || !st.inUse(shard) || st.pinned[shard] != "" || st.retired[shard] != 0 || !st.paused(shard) {
			continue
		}
		if all := s.successions[shard]; len(all) == 0 || all[len(all)-1].from != named.Node {
			s.violate(rightHolder, "{%v} names another node than the last holder, after %v", named, all)
		}
		st.pinned = with(st.pinned, shard, named.Node)
	}
}

// forget takes the table's word for whether the node is heard from.
func (s *Spec) forget(r *pb.ForgetRequest) outcome {
	st := s.latest()
	n, known := st.nodes[r.Node]
	switch late := since(r.IfNoneSince, n.incarnation) || since(r.IfNoneSince, st.lastWordOn(r.Node)); {
	case !known && s.doneAt(r) != 0:
		return outcome{allows: succeeded}
	case !known:
		return refusedAs(pb.Reason_NOT_FOUND)
	case late && s.table.NodeNamed(r.Node) == nil:
		s.violate(rightEviction, "{%v} forgot a node that has registered, or been the subject of an order, since", r)
	case late:
		return refusedAs(pb.Reason_TOO_OLD)
	case s.table.NodeNamed(r.Node) == nil:
		s.evict(&wire.Evict{Nodes: []string{r.Node}, Forget: true})
		return s.carriedOut(r)
	}
	held := st.heldBy(r.Node) > 0
	return outcome{allows: func(a *pb.Answer) bool {
		reason := a.GetRefusal().GetReason()
		return reason == pb.Reason_RESERVED && !n.deregistered || reason == pb.Reason_HELD && held
	}}
}

func (s *Spec) retire(r *pb.RetireRequest) outcome {
	st := s.latest()
	switch {
	case r.Undo:
		return s.unretire(r)
	case since(r.IfNoneSince, st.undoneAt):
		return refusedAs(pb.Reason_TOO_OLD)
	case !r.KeepMetadata && slices.ContainsFunc(r.Shards, func(shard string) bool { return st.leases[shard].token != 0 }):
		return refusedAs(pb.Reason_HELD)
	case !r.KeepMetadata && slices.ContainsFunc(r.Shards, func(shard string) bool {
		return st.retired[shard] == 0 && (st.inUse(shard) && since(r.IfNoneSince, st.movedAt[shard]) || since(r.IfNoneSince, st.pausedAt(shard)))
	}):
		return refusedAs(pb.Reason_TOO_OLD)
	}
	for _, shard := range r.Shards {
		if st.retired[shard] == 0 && !r.KeepMetadata && st.writtenSince(shard, r.IfNoneSince) {
			s.violate(RightAnswer, "{%v} retired %s, which has been written to since", r, shard)
		}
		if deletes(r) && (r.IfNoneSince == nil || st.keptSince(shard, r.IfNoneSince)) {
			s.violate(RightAnswer, "{%v} has no date, or the metadata of %s has been kept since", r, shard)
		}
		st.retired = with(st.retired, shard, st.revision)
		b := begun{r.GetIfNoneSince(), st.revision, r.BeforeDeleting, max(r.GetIfNoneSince(), st.leases[shard].token, st.leases[shard].revokedAt, st.movedAt[shard])}
		if was, ok := st.begun[shard]; !deletes(r) {
			delete(st.begun, shard)
		} else if !ok || b.date > was.date {
			st.begun = with(st.begun, shard, b)
		}
		delete(st.successors, shard)
		delete(st.leftBy, shard)
	}
	for i, of := range r.Erase {
		for _, name := range of.Keys {
			delete(st.values, key{r.Shards[i], name})
			st.erased = with(st.erased, r.Shards[i], true)
		}
	}
	return outcome{true, succeeded}
}

// deletes reports whether a retirement is a deletion, or the first step of one.
func deletes(r *pb.RetireRequest) bool {
	return r != nil && !r.Undo && (!r.KeepMetadata || r.BeforeDeleting)
}

func (s *state) keptSince(shard string, date *uint64) bool {
	_, deleting := s.begun[shard]
	return !deleting && since(date, s.retired[shard])
}

// wouldErase is the answer to a dry run that is not refused. No run has more keys than one call deletes.
func (s *state) wouldErase(r *pb.RetireRequest) *pb.RetireResponse {
	page := &pb.RetireResponse{}
	for _, shard := range r.Shards {
		if s.retired[shard] == 0 || r.Undo || r.KeepMetadata {
			break
		}
		of := &pb.Keys{}
		for _, item := range s.listMeta(&pb.ListMetaRequest{Shard: shard}).Items {
			of.Keys = append(of.Keys, item.Key)
		}
		page.Erase = append(page.Erase, of)
		page.Done++
	}
	return page
}

func (s *Spec) unretire(r *pb.RetireRequest) outcome {
	st := s.latest()
	if since(r.IfNoneSince, st.undoneAt) && s.mayBeCopy(r) && !slices.ContainsFunc(r.Shards, func(shard string) bool { return st.retired[shard] != 0 }) {
		return outcome{allows: succeeded}
	}
	for _, shard := range r.Shards {
		if st.retired[shard] == 0 {
			return refusedAs(pb.Reason_NOT_FOUND)
		} else if since(r.IfNoneSince, st.retired[shard]) {
			return refusedAs(pb.Reason_TOO_OLD)
		}
	}
	maps.DeleteFunc(st.retired, func(shard string, _ uint64) bool { return slices.Contains(r.Shards, shard) })
	maps.DeleteFunc(st.erased, func(shard string, _ bool) bool { return slices.Contains(r.Shards, shard) })
	maps.DeleteFunc(st.begun, func(shard string, _ begun) bool { return slices.Contains(r.Shards, shard) })
	st.undoneAt = st.revision
	return s.carriedOut(r)
}

// Elected takes the winner of a new term, by the revision of the state that its replica started from.
func (s *Spec) Elected(startedAt uint64) { s.leaderStarts = append(s.leaderStarts, startedAt) }

// mayKeepOut reports whether a leader may refuse a retirement so without logging it: for a shard that is held, or has
// been used since its date. A leader that has started since then cannot tell that one has not. No run has more shards than it remembers.
// Once a deletion of that date or a later one has begun, only what came before counts, and only if that is forced. It refuses every undated deletion.
func (s *Spec) mayKeepOut(st *state, w Window, reason pb.Reason) bool {
	r := w.call.GetRetire()
	if date := w.call.Date(); date == nil || *date > st.revision {
		return reason == pb.Reason_INVALID && (w.call.GetForget() != nil || deletes(r) && (date != nil || !r.DryRun))
	}
	if !deletes(r) {
		return false
	}
	unsure := since(r.IfNoneSince, slices.Max(s.leaderStarts[w.leader:]))
	for _, shard := range r.Shards {
		usedBy := func(revision uint64) bool {
			return slices.ContainsFunc(s.changes, func(c *pb.WatchResponse_Change) bool {
				return c.Lease.Shard == shard && c.Revision <= revision && since(r.IfNoneSince, c.Revision)
			})
		}
		switch b, ok := st.begun[shard]; {
		case reason == pb.Reason_TOO_OLD && (st.keptSince(shard, r.IfNoneSince) || unsure):
			return true
		case r.BeforeDeleting:
		case ok && *r.IfNoneSince <= b.date:
			outdated := b.forced && (since(r.IfNoneSince, b.last) || usedBy(b.revision))
			if reason == pb.Reason_TOO_OLD && outdated || reason == pb.Reason_HELD && unsure && st.leases[shard].token != 0 {
				return true
			}
		case st.leases[shard].token != 0:
			return reason == pb.Reason_HELD
		case reason != pb.Reason_TOO_OLD:
		case since(r.IfNoneSince, st.movedAt[shard]), usedBy(st.revision):
			return true
		}
	}
	return false
}

// triesRetire returns why a dry run is refused, or zero.
func (s *state) triesRetire(r *pb.RetireRequest) pb.Reason {
	for _, shard := range r.Shards {
		retired := s.retired[shard] != 0
		switch {
		case r.Undo && !retired:
			return pb.Reason_NOT_FOUND
		case !r.Undo && !r.KeepMetadata && s.leases[shard].token != 0:
			return pb.Reason_HELD
		case !retired && !r.KeepMetadata && s.writtenSince(shard, r.IfNoneSince):
			return pb.Reason_TOO_OLD
		case !retired && !s.inUse(shard) && len(s.listMeta(&pb.ListMetaRequest{Shard: shard}).Items) == 0:
			return pb.Reason_NOT_FOUND
		}
	}
	halfErased := func(shard string) bool {
		return s.erased[shard] && len(s.listMeta(&pb.ListMetaRequest{Shard: shard}).Items) > 0
	}
	if r.Undo && slices.ContainsFunc(r.Shards, halfErased) {
		return pb.Reason_CONFLICT
	}
	return 0
}

func (s *state) writtenSince(shard string, date *uint64) bool {
	for k, v := range s.values {
		if k.shard == shard && since(date, v.revision) {
			return true
		}
	}
	return false
}

// finds takes a first page. The leader may count more shards as unled than are vacant.
func (s *state) finds(r *pb.FindLeasesRequest, a *pb.Answer) bool {
	if _, known := s.nodes[r.Node]; !r.Unled && !known {
		return a.GetRefusal().GetReason() == pb.Reason_NOT_FOUND
	}
	page, found := a.GetFindLeases(), 0
	leases := s.listLeases(&pb.ListLeasesRequest{Prefix: r.Prefix}).Leases
	stranded, kept := map[string]bool{}, map[string]bool{}
	for _, got := range page.GetLeases() { // No list has a vacant shard that nobody stands for, but a pause may keep one for its last holder, or its candidates have died.
		stranded[got.Shard] = s.stranded(got)
		kept[got.Shard] = got.HolderExpected && s.mayBeKeptFor(got.Shard, got.LastHolder)
		awaited := kept[got.Shard] || stranded[got.Shard]
		if strings.HasPrefix(got.Shard, r.Prefix) && !slices.ContainsFunc(leases, func(l *pb.Lease) bool { return l.Shard == got.Shard }) && awaited {
			leases = append(leases, &pb.Lease{Shard: got.Shard})
		}
	}
	for _, l := range leases {
		wanted := l.Holder == r.Node && (!r.Unled || s.hasCandidates(l.Shard))
		listed := slices.ContainsFunc(page.GetLeases(), func(got *pb.Lease) bool { return proto.Equal(withoutExplanation(got), l) })
		if listed && (wanted || r.Unled && (l.Token != 0 || kept[l.Shard] || stranded[l.Shard])) {
			found++
		} else if wanted && page.GetNext() == "" {
			return false
		}
	}
	return page != nil && found == len(page.Leases)
}

// mayBeKeptFor takes a vacant shard. If that fell vacant before its pause, only the leader may know who held it.
func (s *state) mayBeKeptFor(shard, node string) bool {
	_, known := s.nodes[node]
	return known && s.paused(shard) && s.retired[shard] == 0 && (s.pinned[shard] == "" || s.pinned[shard] == node)
}

// remembers reports whether each of a shard's failovers has happened, as often as it is told. A leader may have missed any.
func (s *Spec) remembers(r *pb.FailoversRequest, a *pb.Answer) bool {
	if r == nil || r.Shard == "" {
		return true
	}
	left := slices.Clone(s.successions[r.Shard])
	for _, f := range slices.Backward(a.GetFailovers().GetFailovers()) {
		i := slices.Index(left, succession{f.From, f.To})
		if f.To == "" { // It has not been led again, or that node has been forgotten.
			i = slices.IndexFunc(left, func(was succession) bool { return was.from == f.From })
		}
		if i < 0 {
			return false
		}
		if f.To != "" {
			left = slices.Delete(left, i, i+1)
		}
	}
	return true
}

func (u upkeep) isShown(pauses []*pb.Pause) bool {
	return slices.EqualFunc(slices.Sorted(maps.Keys(u.pauses)), pauses, func(prefix string, p *pb.Pause) bool { return prefix == p.Prefix })
}
