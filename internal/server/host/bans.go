package host

import (
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/wire"
)

// knownBans has the newest list of bans that a server has applied or been told of. The list travels with gossip as well as in the log, because a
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

// learn adopts another server's list if it is newer, and reports whether it did.
func (k *knownBans) learn(cluster string, list bans.List) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if cluster != k.cluster || list.GetRevision() <= max(k.list.GetRevision(), k.applied) {
		return false
	}
	k.list, k.behind = list, map[uint64]bool{}
	return true
}

// apply adopts the list in this server's own state, which has reached the given revision, and reports whether that changed anything. A server that
// becomes a spare keeps its list until it joins another cluster.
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

// tell puts the revision of our list in outgoing gossip. It adds the list itself if the receiver last named an older one.
func (k *knownBans) tell(e *wire.Envelope) {
	k.mu.Lock()
	defer k.mu.Unlock()
	e.BansRevision = k.list.GetRevision()
	if k.behind[e.To] {
		e.Bans = k.list.Bans
		delete(k.behind, e.To)
	}
}

// EnforceBans puts another server's list in force, if it is news.
func (s *Server) EnforceBans(cluster string, list bans.List) { s.expelIf(s.bans.learn(cluster, list)) }

// expelIf closes the connections that the list bans, if the list has changed. No connection can slip through. Each gives the ledger its certificate
// before that is checked against the list, and the list changes before the ledger is searched.
func (s *Server) expelIf(changed bool) {
	if changed {
		go s.Callers.Expel(s.bans.covers)
	}
}

func (s *Server) hearOfBans(e *wire.Envelope) {
	if told := s.bans.hear(e); told != nil {
		s.EnforceBans(e.ClusterId, bans.List{Bans: told})
	}
}

// Banned reports whether the newest list of bans that this server knows covers a certificate.
func (s *Server) Banned(c *pb.Certificate) bool { return s.bans.covers(c) }
