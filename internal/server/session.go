package server

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/mailbox"
)

const (
	// A delivery ends after this much. With one more answer of the largest size it is within a message.
	maxDeliveryBytes = 1 << 20
	// Idle sessions are told of a new view this many to the millisecond: 4,000 in about 15 ms. Told
	// all at once, they would queue ahead of the answers to calls that were held through the election.
	// News of anything but where to send calls is no hurry, and takes a quarter of a second.
	urgentViewsAtOnce, viewsAtOnce = 256, 16
)

// A sessionTable has the callers who wait for replies. A unary call is a session of one answer.
type sessionTable struct {
	mu     sync.RWMutex
	byID   map[uint64]*session
	lastID uint64
	view   atomic.Pointer[pb.View]
	credit atomic.Pointer[pb.Credit]
}

type session struct {
	id   uint64
	wake func() // Says that there is something to take. It never blocks.

	unsent     mailbox.Box[replica.Reply] // Weighed in bytes.
	overflowed atomic.Pointer[pb.Refusal] // Once it is set the session must end.
}

func (all *sessionTable) open(wake func()) *session {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lastID++
	if all.byID == nil {
		all.byID = map[uint64]*session{}
	}
	s := &session{id: all.lastID, wake: wake}
	all.byID[s.id] = s
	return s
}

func (all *sessionTable) close(s *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byID, s.id)
}

func (all *sessionTable) count() int {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return len(all.byID)
}

func (all *sessionTable) deliver(replies []replica.Reply) {
	if len(replies) == 0 {
		return
	}
	all.mu.RLock()
	defer all.mu.RUnlock()
	for _, reply := range replies {
		if s := all.byID[reply.Session]; s != nil {
			s.push(reply)
		}
	}
}

// show makes a view the current one, if it is news.
func (all *sessionTable) show(v *pb.View) {
	news := replica.NewsIn(v, all.view.Load())
	if news == replica.NoNews {
		return
	}
	atOnce := viewsAtOnce
	if news == replica.UrgentNews {
		atOnce = urgentViewsAtOnce
	}
	all.view.Store(v)
	go func() {
		all.mu.RLock()
		open := slices.Collect(maps.Values(all.byID))
		all.mu.RUnlock()
		for some := range slices.Chunk(open, atOnce) {
			for _, s := range some {
				s.wake()
			}
			time.Sleep(time.Millisecond)
			if news == replica.RoutineNews && all.view.Load() != v {
				return // A newer view is being shown to all.
			}
		}
	}()
}

func (s *session) push(reply replica.Reply) {
	defer s.wake()
	unsent := s.unsent.Weight()
	if refusal := policy.Unread(unsent); refusal != nil {
		s.overflowed.Store(refusal)
		return
	}
	reply.Answer = policy.AtOutbox(reply.Kind, reply.Answer, unsent)
	s.unsent.Add(reply, reply.Size())
}

// take fills a delivery. It refuses if replies have been dropped because the caller does not read.
func (s *session) take(d *pb.Delivery) *pb.Refusal {
	if refusal := s.overflowed.Load(); refusal != nil {
		return refusal
	}
	var few [8]replica.Reply // Most deliveries need no more, and so allocate nothing here.
	replies, more := s.unsent.Take(few[:0], maxDeliveryBytes)
	for _, reply := range replies {
		if reply.Answer != nil {
			d.Answers = append(d.Answers, reply.Answer)
		} else {
			d.Notices = append(d.Notices, reply.Notice)
		}
	}
	if more {
		s.wake()
	}
	return nil
}
