package spec

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

// A state is all that callers can find out, as of one revision.
type state struct {
	revision   uint64
	forgotten  uint64 // The last registration or drain of any node that has been.
	nodes      map[string]node
	leases     map[string]held    // By shard.
	successors map[string]string  // By shard.
	leftBy     map[string]string  // By shard: the drained node that released it without standing for it.
	movedAt    map[string]uint64  // By shard: its last move, or when it came into use.
	unfit      map[candidacy]bool // It has every candidacy.
	values     map[key]value
	bans       bans // Replaced, and never changed.

	rebalancing rebalancing
	upkeep
	advice
	keyspace *keyspace // Replaced, and never changed.

	// The candidacies that ended with an incarnation or an orderly stop, and have not begun again. States share it, so it is never modified.
	cutShort []candidacy
}

// A process is one incarnation of a node.
type process struct {
	name        string
	incarnation uint64
}

type node struct {
	incarnation   uint64
	since         uint64 // Its first, since it was last forgotten.
	address, zone string
	drained       bool
	drainedAt     uint64
	deregistered  bool
	unconfirmed   bool          // Its candidacies are an earlier incarnation's.
	patience      time.Duration // Two of its heartbeats, less what clocks may drift.
	lastStand     uint64
	lastAcquire   uint64 // The highest id of an acquire or accept of this incarnation that has won or renewed a lease.
}

type held struct {
	token    uint64
	by       process
	ttl      time.Duration
	address  string
	revoked  bool
	askedBy  uint64 // The highest request id that has won or renewed it.
	deserted bool   // A candidate has withdrawn while its holder was drained.

	revokedAt uint64
}

type candidacy struct{ shard, node string }

type key struct{ shard, name string }

type value struct {
	bytes    string
	revision uint64
}

func emptyState(revision uint64) state {
	return state{revision, 0, map[string]node{}, map[string]held{}, map[string]string{}, map[string]string{}, map[string]uint64{}, map[candidacy]bool{}, map[key]value{}, bans{}, rebalancing{}, upkeep{}, advice{}, emptyKeyspace(), nil}
}

func (s *state) clone() state {
	return state{s.revision, s.forgotten, maps.Clone(s.nodes), maps.Clone(s.leases), maps.Clone(s.successors), maps.Clone(s.leftBy), maps.Clone(s.movedAt), maps.Clone(s.unfit), maps.Clone(s.values), s.bans, s.rebalancing, s.upkeep.clone(), s.advice, s.keyspace, s.cutShort}
}

func actor(call *pb.Call) process {
	name, incarnation := call.Actor()
	return process{name, incarnation}
}

func (s *state) current(p process) bool {
	n, registered := s.nodes[p.name]
	return registered && n.incarnation == p.incarnation && !n.deregistered
}

// hasLedSince reports whether a process may use a lease that it already had at a revision. One that had nothing may have been leaving.
func (s *state) hasLedSince(p process, revision uint64) bool {
	for _, l := range s.leases {
		if l.usableBy(p) && l.token <= revision {
			return true
		}
	}
	return false
}

func (s *state) holds(p process, shard string, token uint64) bool {
	l, leased := s.leases[shard]
	return leased && l.token == token && l.usableBy(p)
}

func (l held) usableBy(p process) bool { return l.by == p && !l.revoked }

// tellsWon reports whether an answer has the token of each lease that the accept has won, unless that has been revoked or an acquire
// has renewed it, and no other.
func (s *state) tellsWon(p process, r *pb.AcceptRequest, a *pb.Answer) bool {
	return slices.EqualFunc(r.Shards, a.GetAccept().GetTokens(), func(shard string, token uint64) bool {
		if l := s.leases[shard]; l.usableBy(p) && l.askedBy == r.RequestId {
			return token == l.token
		}
		return token == 0
	})
}

// fence returns why a claim on a lease is refused, or zero.
func (s *state) fence(p process, shard string, token uint64) pb.Reason {
	switch {
	case !s.current(p):
		return pb.Reason_STALE_INCARNATION
	case !s.holds(p, shard, token):
		return pb.Reason_STALE_TOKEN
	}
	return 0
}

// gives reports whether the call may have this answer in this state, without changing it.
func (s *state) gives(call *pb.Call, a *pb.Answer) bool {
	p, reason := actor(call), a.GetRefusal().GetReason()
	switch r := call.Request.(type) {
	case *pb.Call_Heartbeat:
		got := a.GetHeartbeat()
		rightOnesStale := slices.Equal(got.GetStale(), s.staleTokens(p, decided(r.Heartbeat, got)))
		return s.renews(p, a, rightOnesStale) && (!got.GetKept() || s.keeps(p, got.Withheld))
	case *pb.Call_Renew:
		return s.renews(p, a, a.GetRenew() != nil && slices.Equal(a.GetRenew().Stale, s.staleShards(p, r.Renew.Leases)))
	case *pb.Call_Acquire:
		return s.answersAcquire(p, r.Acquire, a)
	case *pb.Call_Release:
		return reason != 0 && reason == s.fence(p, r.Release.Shard, r.Release.Token)
	case *pb.Call_Leave:
		return s.renews(p, a, a.GetLeave() != nil)
	case *pb.Call_Rebalance:
		return call.Kind().Is(pb.ReadOnly) && s.answersDryRun(r.Rebalance, a)
	case *pb.Call_Bid, *pb.Call_Confirm:
		return reason == 0
	case *pb.Call_Move: // The leader may find the node silent.
		_, registered := s.nodes[r.Move.Node]
		return reason == pb.Reason_INVALID && registered
	case *pb.Call_Revoke:
		if l, leased := s.leases[r.Revoke.Shard]; leased && l.token == r.Revoke.Token {
			return reason == 0 && l.revoked
		}
		return reason == pb.Reason_STALE_TOKEN
	case *pb.Call_Quorum:
		return s.answersQuorum(p, r.Quorum, reason)
	case *pb.Call_Check:
		if l := s.leases[r.Check.Shard]; r.Check.Token != 0 && l.token == r.Check.Token && !l.revoked {
			return reason == 0
		}
		return reason == pb.Reason_STALE_TOKEN
	case *pb.Call_GetLease:
		return proto.Equal(withoutExplanation(a.GetLease()), s.describe(r.GetLease.Shard))
	case *pb.Call_GetMeta:
		if v, found := s.values[key{r.GetMeta.Shard, r.GetMeta.Key}]; found {
			return string(a.GetGetMeta().GetValue()) == v.bytes && a.GetGetMeta().GetRevision() == v.revision
		}
		return reason == pb.Reason_NOT_FOUND
	case *pb.Call_ListLeases:
		return proto.Equal(a.GetListLeases(), s.listLeases(r.ListLeases))
	case *pb.Call_ListMeta:
		return proto.Equal(a.GetListMeta(), s.listMeta(r.ListMeta))
	case *pb.Call_Retire: // A kept candidacy shows that a name is right too.
		want := s.triesRetire(r.Retire)
		return r.Retire.DryRun && (reason != 0 || proto.Equal(a.GetRetire(), s.wouldErase(r.Retire))) &&
			(reason == want || want == pb.Reason_NOT_FOUND && !r.Retire.Undo && (reason == 0 || reason == pb.Reason_HELD))
	case *pb.Call_FindLeases:
		return s.finds(r.FindLeases, a)
	case *pb.Call_Failovers:
		return a.GetFailovers() != nil
	case *pb.Call_Bans:
		return s.bans.areListed(a.GetBans())
	case *pb.Call_ListNodes:
		return proto.Equal(withoutLiveness(a.GetListNodes()), s.listNodes(r.ListNodes))
	case *pb.Call_Status:
		status := a.GetStatus()
		return status.GetRevision() == s.revision && int(status.Nodes) == len(s.nodes) && int(status.Leases) == len(s.leases) && s.rebalancing.isShown(status.Rebalancing) &&
			s.upkeep.isShown(status.Pauses) && s.advice.isShown(status.Policies)
	}
	return call.Kind().Is(pb.AboutCluster) // The servers are not in this model.
}

func (s *state) renews(p process, a *pb.Answer, rightOnesStale bool) bool {
	if !s.current(p) {
		return a.GetRefusal().GetReason() == pb.Reason_STALE_INCARNATION
	}
	return a.GetRefusal() == nil && rightOnesStale
}

// keeps reports whether a heartbeat may keep all leases but those that it withholds.
func (s *state) keeps(p process, withheld []uint64) bool {
	for _, l := range s.leases {
		if l.by.name == p.name && l.revoked && !slices.Contains(withheld, l.token) {
			return false
		}
	}
	return true
}

func without(tokens, others []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(tokens), func(token uint64) bool { return slices.Contains(others, token) })
}

// decided returns the tokens that a heartbeat named, and that its answer says are either renewed or stale.
func decided(r *pb.HeartbeatRequest, got *pb.HeartbeatResponse) []uint64 {
	return without(r.Tokens, without(got.GetWithheld(), got.GetStale()))
}

// heartbeat returns the whole response that the state gives, if it withholds what got does.
func (s *state) heartbeat(p process, r *pb.HeartbeatRequest, got *pb.HeartbeatResponse) *pb.HeartbeatResponse {
	response := &pb.HeartbeatResponse{Stale: s.staleTokens(p, decided(r, got)), Kept: r.KeepAll && s.keeps(p, got.Withheld), Withheld: got.Withheld}
	for shard, l := range s.leases {
		if !l.usableBy(p) {
			continue
		}
		if r.KeepAll {
			response.TokenSum += l.token
		}
		if r.Complete != nil && r.Complete.First <= l.token && l.token <= r.Complete.Last && !slices.Contains(r.Tokens, l.token) {
			response.Orphans = append(response.Orphans, &pb.HeartbeatResponse_Orphan{Shard: shard, Token: l.token})
		}
	}
	if r.IfTokenSum != nil && *r.IfTokenSum != response.TokenSum {
		response.Kept = false
	}
	slices.SortFunc(response.Orphans, func(a, b *pb.HeartbeatResponse_Orphan) int { return cmp.Compare(a.Token, b.Token) })
	return response
}

func (s *state) staleTokens(p process, tokens []uint64) []uint64 {
	stale := slices.Clone(tokens)
	for shard := range s.leases {
		stale = slices.DeleteFunc(stale, func(token uint64) bool { return s.holds(p, shard, token) })
	}
	return stale
}

func (s *state) staleShards(p process, leases []*pb.RenewRequest_Held) (stale []string) {
	for _, l := range leases {
		if !s.holds(p, l.Shard, l.Token) {
			stale = append(stale, l.Shard)
		}
	}
	return stale
}

func (s *state) answersAcquire(p process, r *pb.AcquireRequest, a *pb.Answer) bool {
	l, leased := s.leases[r.Shard]
	reason := a.GetRefusal().GetReason()
	if !s.current(p) {
		return reason == pb.Reason_STALE_INCARNATION
	}
	switch reason {
	case 0:
		return s.holds(p, r.Shard, a.GetAcquire().GetToken()) && l.ttl == r.Ttl.AsDuration()
	case pb.Reason_INVALID:
		return l.usableBy(p) && l.ttl != r.Ttl.AsDuration() || !leased && s.retired[r.Shard] != 0
	case pb.Reason_HELD:
		return leased && l.by != p && !l.revoked
	case pb.Reason_TOO_OLD:
		return r.RequestId != 0 && r.RequestId <= s.nodes[p.name].lastAcquire
	case pb.Reason_RESERVED:
		return s.nodes[p.name].drained || s.hasCandidates(r.Shard) || l.revoked || !leased && (s.paused(r.Shard) || s.quorums[r.Shard].copies > 0)
	}
	return false
}

func (s *state) hasCandidates(shard string) bool {
	for c := range s.unfit {
		if c.shard == shard {
			return true
		}
	}
	return false
}

func (s *state) inUse(shard string) bool {
	_, leased := s.leases[shard]
	return leased || s.hasCandidates(shard) || s.leftBy[shard] != "" || s.pinned[shard] != "" || s.quorums[shard].copies > 0 || s.orphaned[shard]
}

func (s *state) describe(shard string) *pb.Lease {
	l, leased := s.leases[shard]
	described := &pb.Lease{Shard: shard, Holder: l.by.name, Token: l.token, Address: l.address, Successor: s.successors[shard], Revoked: l.revoked, Retired: s.retired[shard] != 0}
	if leased {
		described.Ttl = durationpb.New(l.ttl)
	}
	return described
}

func (s *state) heldBy(name string) (leases uint32) {
	for _, l := range s.leases {
		if l.by.name == name {
			leases++
		}
	}
	return leases
}

type listRequest interface {
	GetPrefix() string
	GetAfter() string
	GetLimit() uint32
}

// page returns the names that a list has, and its cursor.
func page(names []string, r listRequest) (listed []string, next string) {
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name <= r.GetAfter() || !strings.HasPrefix(name, r.GetPrefix()) })
	if limit := int(cmp.Or(r.GetLimit(), pb.MaxPage)); len(names) > limit {
		return names[:limit], names[limit-1]
	}
	return names, ""
}

func (s *state) listLeases(r *pb.ListLeasesRequest) *pb.ListLeasesResponse {
	shards := slices.AppendSeq(slices.Collect(maps.Keys(s.leases)), maps.Keys(s.leftBy))
	shards = slices.AppendSeq(shards, maps.Keys(s.orphaned))
	for c := range s.unfit {
		shards = append(shards, c.shard)
	}
	for shard, q := range s.quorums {
		if q.copies > 0 {
			shards = append(shards, shard)
		}
	}
	shards = slices.DeleteFunc(slices.AppendSeq(shards, maps.Keys(s.pinned)), func(shard string) bool { return s.retired[shard] != 0 && s.leases[shard].token == 0 })
	shards, next := page(shards, r)
	list := &pb.ListLeasesResponse{Next: next}
	for _, shard := range shards {
		list.Leases = append(list.Leases, s.describe(shard))
	}
	return list
}

func (s *state) listMeta(r *pb.ListMetaRequest) *pb.ListMetaResponse {
	var names []string
	for k := range s.values {
		if k.shard == r.Shard {
			names = append(names, k.name)
		}
	}
	names, next := page(names, r)
	list := &pb.ListMetaResponse{Next: next}
	for _, name := range names {
		v := s.values[key{r.Shard, name}]
		list.Items = append(list.Items, &pb.ListMetaResponse_Item{Key: name, Value: []byte(v.bytes), Revision: v.revision})
	}
	return list
}

func (s *state) listNodes(r *pb.ListNodesRequest) *pb.ListNodesResponse {
	names, next := page(slices.Collect(maps.Keys(s.nodes)), r)
	list := &pb.ListNodesResponse{Next: next}
	for _, name := range names {
		n := s.nodes[name]
		listed := &pb.ListNodesResponse_Node{Name: name, Incarnation: n.incarnation, Address: n.address, Zone: n.zone, Drained: n.drained, Leases: s.heldBy(name)}
		for c := range s.unfit {
			if c.node == name && !n.unconfirmed {
				listed.Candidacies++
			}
		}
		list.Nodes = append(list.Nodes, listed)
	}
	return list
}

// withoutExplanation leaves out the leader's opinion of a shard.
func withoutExplanation(l *pb.Lease) *pb.Lease {
	if l = proto.CloneOf(l); l != nil {
		l.Candidates, l.Stopped, l.WhyUnled, l.MaxLag, l.KnownPosition = nil, nil, "", nil, 0
		l.KnownEpoch, l.Quorum, l.WhyAtRisk, l.WhyDegraded = 0, nil, "", ""
		l.LastHolder, l.Failover, l.Unknown = "", nil, false
		l.Promoting, l.HolderExpected, l.RestoredAgo = false, false, nil
	}
	return l
}

// withoutLiveness leaves out the leader's opinion.
func withoutLiveness(list *pb.ListNodesResponse) *pb.ListNodesResponse {
	list = proto.CloneOf(list)
	for _, n := range list.GetNodes() {
		n.Live = false
	}
	return list
}
