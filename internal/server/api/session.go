package api

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
	"tenure/internal/server/host"
)

const (
	// A delivery takes no more replies once it has this many bytes. Even with one more answer of the largest size, it fits in a message.
	maxDeliveryBytes = 1 << 20
	// In memory a small reply is half a dozen objects full of pointers, and the collector allows as much garbage again for those.
	replyOverhead = 768
	// An empty outbox keeps room for at most this many replies, which is 10 KB. The ledger does not count that memory.
	idleOutbox = 128
	// The loop writes up to this many replies itself, which takes as long as a few turns. For more, it is worth waking the writers.
	fewReplies = 24
	// Idle sessions are told of an urgent view, such as a new leader, in groups with a millisecond or two between: 4,000 in about 25 ms. If all were
	// told at once, they would queue ahead of the answers to calls that were held through the election. Other views are not urgent, and take a second
	// or two to reach everybody. A node that sends heartbeats gets the view with its next answer.
	urgentViewsAtOnce, viewsAtOnce = 256, 4
)

// A sessionTable has the callers who wait for replies. A unary call is a session of one answer.
type sessionTable struct {
	mu     sync.RWMutex
	byID   map[uint64]*session
	lastID uint64
	view   atomic.Pointer[pb.View]
	found  []*session // Only the loop touches it.
}

type session struct {
	id    uint64
	tab   callers.Tab
	wake  func() // It tells the connection that there is something to take, and never blocks.
	write func() // It is like wake, but takes and writes the replies itself. It may be nil.

	unsent     mailbox.Box[replica.Reply] // Weighed in bytes.
	overflowed atomic.Pointer[pb.Refusal] // Once it is set the session must end.

	// A session that goes over its caller's share has this narrower window, until that instant. See backpressure.Policy.ShareWindow.
	window      atomic.Uint32
	narrowUntil atomic.Int64
}

func (all *sessionTable) open(conn *callers.Conn, wake func()) *session {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lastID++
	if all.byID == nil {
		all.byID = map[uint64]*session{}
	}
	s := &session{id: all.lastID, wake: wake, tab: conn.NewTab()}
	all.byID[s.id] = s
	return s
}

// find returns nil for a session that has closed.
func (all *sessionTable) find(id uint64) *session {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.byID[id]
}

func (all *sessionTable) close(s *session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byID, s.id)
	s.tab.Close()
}

// submit charges a call to its caller, and queues it for the loop or refuses it.
func (s *server) submit(from *session, r replica.Request) *pb.Refusal {
	kind, conn := r.Call.Kind(), from.tab.Conn()
	if refusal := policy.AtShare(kind.Class, conn.Open(kind.Class)); refusal != nil {
		if kind.Class == pb.Metadata {
			from.window.Store(policy.ShareWindow(kind))
			from.narrowUntil.Store(int64(r.Arrived.Add(backpressure.NarrowFor)))
		}
		return refusal
	}
	if r.Unary {
		if refusal := policy.AtUnaryRead(kind, conn.Unsent()); refusal != nil {
			return refusal
		}
	}
	r.Session = from.id
	if refusal := s.host.Inbox.Put(conn.Caller(), r); refusal != nil {
		return refusal
	}
	from.tab.Add(kind, 1, 0)
	conn.Spend(backpressure.CostOf(kind))
	return nil
}

func (all *sessionTable) count() int {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return len(all.byID)
}

// deliver puts each reply in its session's outbox, and wakes the session. Only the loop calls it. If the loop has time to spare and the replies are
// few, it writes them itself.
func (all *sessionTable) deliver(replies []replica.Reply, spareTime bool) {
	if len(replies) == 0 {
		return
	}
	to := all.addressees(replies)
	defer clear(to)
	for _, s := range to {
		if s != nil {
			s.tab.Conn().Open(pb.Renewals) // This only prefetches the accounts. Few are in the CPU's cache, and in so short a loop their misses overlap.
		}
	}
	for i, s := range to {
		if s != nil {
			s.add(replies[i])
		}
	}
	for _, s := range slices.Compact(to) {
		switch {
		case s == nil:
		case spareTime && s.write != nil && len(replies) <= fewReplies:
			s.write()
		default:
			s.wake()
		}
	}
}

// addressees returns the session of each reply, or nil, in memory that the next call uses again.
func (all *sessionTable) addressees(replies []replica.Reply) []*session {
	all.mu.RLock()
	defer all.mu.RUnlock()
	all.found = all.found[:0]
	for i := range replies {
		all.found = append(all.found, all.byID[replies[i].Session])
	}
	return all.found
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
	s.add(reply)
	s.wake()
}

func (s *session) add(reply replica.Reply) {
	if reply.Kind.Is(pb.LargeAnswer) { // The caller pays for the read, whether or not the answer is ever sent.
		s.tab.Conn().Spend(time.Duration(reply.Size()) * backpressure.ByteCost)
	}
	unsent := s.unsent.Weight()
	if refusal := policy.Unread(unsent); refusal != nil {
		s.overflowed.Store(refusal)
		return
	}
	reply.Answer = policy.AtOutbox(reply.Kind, reply.Answer, unsent)
	size := reply.Size()
	if size > host.LargeAnswer && reply.Kind.Is(pb.LargeAnswer) {
		reply.Answer = policy.AtOutbox(reply.Kind, reply.Answer, unsent+policy.Crowding(s.tab.Conn().AllUnsent()))
		size = reply.Size()
	}
	if size > host.LargeAnswer {
		s.tab.Large(size)
	}
	// This closes the call. A notice, or the refusal of a call that was never open, has a kind that weighs nothing.
	s.tab.Add(reply.Kind, -1, size+replyOverhead)
	s.unsent.Add(reply, size)
}

// sending counts the response to a unary call among its caller's unsent ones, if it is large. Call sent when it has gone.
func sending(conn *callers.Conn, response proto.Message) (sent func()) {
	if size := proto.Size(response); size > host.LargeAnswer {
		return conn.Sending(size)
	}
	return func() {}
}

// take fills a delivery. It refuses if replies have been dropped because the caller does not read.
func (s *session) take(d *pb.Delivery) *pb.Refusal {
	if refusal := s.overflowed.Load(); refusal != nil {
		return refusal
	}
	var few [8]replica.Reply // Most deliveries need no more, and so allocate nothing here.
	replies, more := s.unsent.Take(few[:0], maxDeliveryBytes)
	size := 0
	for _, reply := range replies {
		bytes := reply.Size()
		size += bytes + replyOverhead
		if bytes > host.LargeAnswer {
			s.tab.Large(-bytes)
		}
		if reply.Answer != nil {
			d.Answers = append(d.Answers, reply.Answer)
		} else {
			d.Notices = append(d.Notices, reply.Notice)
		}
	}
	s.tab.Add(pb.Kind{}, 0, -size)
	if more {
		s.wake()
	} else if len(replies) > 0 {
		s.unsent.Shrink(idleOutbox)
	}
	return nil
}
