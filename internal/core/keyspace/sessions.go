package keyspace

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// etcd's calls have no request ids, so its callers cannot tell what became of a write that met an election. Here the server
// that takes the call has a session (Raft thesis, section 6.3), and sends the write again until it has the answer.

// Each start of a server opens one. With more than this, the one that has gone longest unused is dropped.
const maxSessions = 64

func (s *Storer) openSession(serial uint64) (id uint64) {
	var open []*wire.KeyspaceSession
	s.scan([]byte(sessionPrefix), PrefixEnd([]byte(sessionPrefix)), func(key, value []byte) bool {
		session := &wire.KeyspaceSession{}
		s.decode(key, value, session)
		open = append(open, session)
		return true
	})
	if len(open) >= maxSessions {
		idlest := slices.MinFunc(open, func(a, b *wire.KeyspaceSession) int { return cmp.Compare(a.UsedAt, b.UsedAt) })
		s.settle(idlest, idlest.Next)
		s.to.Delete(numbered(sessionPrefix, idlest.Id))
	}
	s.to.Set(numbered(sessionPrefix, serial), wire.Encode(&wire.KeyspaceSession{Id: serial, UsedAt: serial}))
	return serial
}

// once gives every copy of a request the outcome of the first. Failures are kept too, or a late copy could succeed after
// its caller was told that it had failed.
func (s *Storer) once(req *pb.KeyspaceRequest, serial uint64, do func() *pb.KeyspaceResponse) *pb.KeyspaceResponse {
	session, key := &wire.KeyspaceSession{}, numbered(receiptPrefix, req.Session, req.Sequence)
	if !s.get(numbered(sessionPrefix, req.Session), session) || req.Sequence < session.Floor {
		return &pb.KeyspaceResponse{Failure: pb.KeyspaceResponse_SESSION_GONE, Revision: s.head.Revision}
	}
	if receipt := (&pb.KeyspaceResponse{}); req.Sequence < session.Next && s.get(key, receipt) {
		return receipt
	}
	response := do()
	s.to.Set(key, wire.Encode(response))
	s.settle(session, min(req.SettledBelow, req.Sequence))
	session.Next = max(session.Next, req.Sequence+1)
	session.UsedAt = serial
	s.to.Set(numbered(sessionPrefix, req.Session), wire.Encode(session))
	return response
}

// settle drops the receipts below an id.
func (s *Storer) settle(session *wire.KeyspaceSession, below uint64) {
	const few = 4096 // A store takes longer over a range than over so many keys.
	if below > session.Floor && below-session.Floor > few {
		s.deleteRange(numbered(receiptPrefix, session.Id, session.Floor), numbered(receiptPrefix, session.Id, below))
		session.Floor = below
	}
	for ; session.Floor < below; session.Floor++ {
		s.to.Delete(numbered(receiptPrefix, session.Id, session.Floor))
	}
}
