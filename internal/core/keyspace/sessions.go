package keyspace

import (
	"cmp"
	"maps"
	"math"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// etcd's calls have no request ids, so its callers cannot tell what became of a write that met an election. Here the server
// that takes the call has a session (Raft thesis, section 6.3), and sends the write again until it has the answer.

// Each start of a server opens one. With more than this, the one that has gone longest unused is dropped.
const maxSessions = 64

type session struct {
	*wire.KeyspaceSession
	receipts map[uint64]*pb.KeyspaceResponse // By sequence. None is ever changed.
	used     bool                            // In this batch.
}

func newSession(record *wire.KeyspaceSession) *session {
	return &session{KeyspaceSession: record, receipts: map[uint64]*pb.KeyspaceResponse{}}
}

func (b *Batch) openSession(serial uint64) (id uint64) {
	if len(b.sessions) >= maxSessions {
		idlest := slices.MinFunc(slices.Collect(maps.Values(b.sessions)), func(a, b *session) int { return cmp.Compare(a.UsedAt, b.UsedAt) })
		b.closeSession(idlest)
	}
	b.sessions[serial] = newSession(&wire.KeyspaceSession{Id: serial})
	b.use(b.sessions[serial], serial)
	return serial
}

func (b *Batch) closeSession(s *session) {
	b.settle(s, math.MaxUint64)
	b.used = slices.DeleteFunc(b.used, func(used *session) bool { return used == s })
	b.to.Delete(numbered(sessionPrefix, s.Id))
	delete(b.sessions, s.Id)
}

func (b *Batch) use(s *session, serial uint64) {
	s.UsedAt = serial
	if !s.used {
		s.used = true
		b.used = append(b.used, s)
	}
}

// once gives every copy of a request the outcome of the first. Failures are kept too, or a late copy could succeed after
// its caller was told that it had failed.
func (b *Batch) once(req *pb.KeyspaceRequest, serial uint64, do func() *pb.KeyspaceResponse) *pb.KeyspaceResponse {
	s := b.sessions[req.Session]
	if s == nil || req.Sequence < s.Floor {
		return &pb.KeyspaceResponse{Failure: pb.KeyspaceResponse_SESSION_GONE, Revision: b.revision}
	}
	if receipt := s.receipts[req.Sequence]; receipt != nil {
		return receipt
	}
	response := do()
	s.receipts[req.Sequence] = response
	b.set(numbered(receiptPrefix, s.Id, req.Sequence), response)
	b.settle(s, min(req.SettledBelow, req.Sequence))
	b.use(s, serial)
	return response
}

// settle drops the receipts below a sequence, which may be any way ahead.
func (b *Batch) settle(s *session, below uint64) {
	drop := func(sequence uint64) {
		if sequence < below && s.receipts[sequence] != nil {
			delete(s.receipts, sequence)
			b.to.Delete(numbered(receiptPrefix, s.Id, sequence))
		}
	}
	if below > s.Floor && below-s.Floor > uint64(len(s.receipts)) {
		for _, sequence := range slices.Sorted(maps.Keys(s.receipts)) {
			drop(sequence)
		}
		s.Floor = below
	}
	for ; s.Floor < below; s.Floor++ {
		drop(s.Floor)
	}
}
