package world

import (
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
)

// A Backup is the state that a restored cluster is founded on.
type Backup struct{ seeded *store }

// Backup takes one, as `tenure backup` and `tenure restore` do between them. The server must be up.
func (s *Server) Backup(hadSponsors bool) Backup {
	from, seeded := s.host.store, &store{}
	err := state.ScanOutliving(from, func(key, record []byte) bool {
		seeded.Set(key, record)
		return true
	})
	state.Seed(seeded, must(state.Head(from)).Revision, s.w.Replica.Wall.Add(s.w.now).Unix())
	if err == nil && hadSponsors {
		err = state.SeedSponsors(seeded)
	}
	return Backup{must(seeded, err)}
}

// Restore switches every server off for good, and founds another cluster on a backup at the same addresses. The caller must have ended
// every node. The ledger begins again, but tokens must still rise. The spec knows only clusters that began empty, so it is dismissed.
func (w *World) Restore(b Backup) {
	w.Logf("", "the cluster is restored")
	first := &pb.Configuration{ClusterId: fmt.Sprint("restored-", w.machines), Number: 1, Version: w.Config().Version}
	old := w.Servers
	for _, s := range old {
		s.PowerOff()
	}
	w.Servers, w.Ledger = nil, newLedger(w)
	w.DismissSpec()
	clear(w.live)
	for _, s := range old {
		founder := w.Server(s.Name).Status().Description.Server
		founder.Role = pb.Voter
		first.Servers = append(first.Servers, founder)
	}
	w.Ledger.found(first)
	for _, s := range w.Servers {
		if refusal := s.host.replica.Reserve(first); refusal != nil {
			panic(refusal)
		}
		s.host.flush()
		founded := b.seeded.clone()
		founded.applied = must(state.Head(must(founded, state.Found(founded, first)))).Applied
		s.host.install(founded, false)
	}
}

// DismissSpec ends the checking of answers, for a history that the spec cannot follow. No call may be open at a server.
func (w *World) DismissSpec() { w.follower = follower{} }

// HasSpec reports whether answers are checked.
func (w *World) HasSpec() bool { return w.spec != nil }
