package server

import (
	"context"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
)

// knownBans are the newest that a server has applied or been told of. They travel with gossip as well as in the log, because a
// server that is catching up, or has no state yet, still relays its callers' calls. It is safe for concurrent use.
type knownBans struct {
	mu      sync.RWMutex
	cluster string
	list    bans.List
	applied uint64          // The revision of this server's state. A list that is no newer, and is not in that state, is old or of a lost history.
	behind  map[uint64]bool // The servers whose last gossip named an older list.
}

func (k *knownBans) covers(c *pb.Certificate) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.list.Covers(c)
}

// learn reports whether another server's list is news.
func (k *knownBans) learn(cluster string, list bans.List) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if cluster != k.cluster || list.GetRevision() <= max(k.list.GetRevision(), k.applied) {
		return false
	}
	k.list, k.behind = list, map[uint64]bool{}
	return true
}

// apply is learn, for the list in this server's own state, which has reached a revision. A server that becomes a spare keeps
// its list until it is in another cluster.
func (k *knownBans) apply(cluster string, list bans.List, revision uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.applied = revision
	told := k.list.GetRevision()
	if cluster == "" || cluster == k.cluster && (told > revision || told == list.GetRevision()) {
		return false
	}
	k.cluster, k.list, k.behind = cluster, list, map[uint64]bool{}
	return true
}

// hear takes an envelope of gossip, and returns the list that it brings, if any.
func (k *knownBans) hear(e *wire.Envelope) *wire.Bans {
	k.mu.Lock()
	defer k.mu.Unlock()
	if e.ClusterId != k.cluster {
		return nil
	}
	if e.BansRevision < k.list.GetRevision() {
		k.behind[e.From] = true
	}
	return e.Bans
}

// tell adds to an envelope of gossip.
func (k *knownBans) tell(e *wire.Envelope) {
	k.mu.Lock()
	defer k.mu.Unlock()
	e.BansRevision = k.list.GetRevision()
	if k.behind[e.To] {
		e.Bans = k.list.Bans
		delete(k.behind, e.To)
	}
}

// enforce puts another server's list in force, if it is news.
func (s *server) enforce(cluster string, list bans.List) { s.expelIf(s.bans.learn(cluster, list)) }

// expelIf closes the connections that a new list bans. None slips through: each shows the ledger its certificate before
// that is checked against the list, and the list changes before the ledger is searched.
func (s *server) expelIf(changed bool) {
	if changed {
		go s.callers.Expel(s.bans.covers)
	}
}

func (s *server) hearOfBans(e *wire.Envelope) {
	if told := s.bans.hear(e); told != nil {
		s.enforce(e.ClusterId, bans.List{Bans: told})
	}
}

func (s clusterService) Ban(ctx context.Context, r *pb.BanRequest) (*pb.BanResponse, error) {
	if bansAServer(r) {
		if err := s.vetServerBan(ctx, r); err != nil {
			return nil, err
		}
	}
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Ban{Ban: r}}, empty[pb.BanResponse])
}

func (s clusterService) Bans(ctx context.Context, r *pb.BansRequest) (*pb.BansResponse, error) {
	return unary(ctx, s.server, &pb.Call{Request: &pb.Call_Bans{Bans: r}}, (*pb.Answer).GetBans)
}

func (s clusterService) Seen(ctx context.Context, r *pb.SeenRequest) (*pb.SeenResponse, error) {
	if _, err := s.require(ctx, certs.Caller.MayOperate); err != nil {
		return nil, err
	}
	return &pb.SeenResponse{Seen: s.callers.Seen(certs.Role(r.Role), r.Name), Unscoped: s.callers.Unscoped()}, nil
}

// refuseCertificate is what every port asks of a certificate that the handshake has verified.
func (s *server) refuseCertificate(caller certs.Caller) *pb.Refusal {
	switch {
	case time.Now().After(caller.Expires):
		return errExpired
	case s.bans.covers(caller.Certificate):
		return bans.Refusal(caller.Certificate)
	case caller.Unscoped && wire.RulesAt(s.status.Load().View.Configuration.VersionInForce()) >= wire.RulesOf10: // Not in mid-upgrade.
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "the certificate of %v does not say which shards or keys it is for; "+
			"issue it with the alternative name URI:tenure://prefix/PREFIX, or URI:%s", caller, certs.AllShardsURI)
	}
	return nil
}
