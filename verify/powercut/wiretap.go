package powercut

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
)

// The first byte of a frame between servers gives its kind; see transport/message.go.
const envelopeFrame = 3

// Looking at a disk takes milliseconds, so acknowledgements are sampled, about this often for each process.
// Every vote is checked.
const sampleEvery = 400 * time.Millisecond

// A wiretap remembers what servers have said to each other, to hold them to it.
type wiretap struct {
	mu      sync.Mutex
	leaders map[uint64]*process // By term.
	votes   map[ballot]uint64
	entries map[position]uint32  // Checksums.
	seen    map[[2]uint64]uint64 // The index that one id has told another that it is known to have stored.
}

func newWiretap() wiretap {
	return wiretap{leaders: map[uint64]*process{}, votes: map[ballot]uint64{}, entries: map[position]uint32{}, seen: map[[2]uint64]uint64{}}
}

type ballot struct{ voter, term uint64 }

type position struct{ index, term uint64 }

// speech is how far one process has got in talking to the others.
type speech struct {
	spoke, answered atomic.Bool
	sampledAt       atomic.Int64
}

// tap reads the envelopes that leave for a Raft port.
func (r *run) tap(from, to *endpoint, port string) func([]byte) {
	if port != raftPort {
		return nil
	}
	var unread []byte
	return func(sent []byte) {
		unread = append(unread, sent...)
		for {
			payload, rest, _ := frame.Cut(unread, frame.MaxPayload)
			if len(payload) == 0 {
				return
			}
			unread = rest
			if e := new(wire.Envelope); payload[0] == envelopeFrame && proto.Unmarshal(payload[1:], e) == nil {
				r.overhear(from.process, to.process, e)
			}
		}
	}
}

func (r *run) overhear(from, to *process, e *wire.Envelope) {
	if len(e.Raft) > 0 || e.Gossip.GetStage() == pb.Description_MEMBER {
		r.takesPart(from, e.From)
	}
	from.spoke.Store(true)
	if to.spoke.Load() {
		to.answered.Store(true)
	}
	if g := e.Gossip; g != nil {
		r.wiretap.mu.Lock()
		r.seen[[2]uint64{e.From, e.To}] = g.Yours.GetIndex()
		r.wiretap.mu.Unlock()
	}
	for _, sent := range e.Raft {
		r.overhearRaft(from, sent.Message())
	}
}

// takesPart requires that a server has first shown its disk to another or to a sync marker, and that the disk deserved to pass.
func (r *run) takesPart(p *process, id uint64) {
	_, markerVouches := p.mayBeSure.Load(id)
	switch {
	case p.volume.forgetful == id, p.volume.mustWait.Load() == id:
		r.violate(diskChecked, "%s takes part as %x, on a disk that has forgotten", p, id)
	case !p.answered.Load() && !markerVouches:
		r.violate(diskChecked, "%s takes part before any other server has answered it", p)
	}
}

func (r *run) overhearRaft(from *process, m *raftpb.Message) {
	c := claim{id: m.GetFrom(), term: m.GetTerm()}
	switch kind := m.GetType(); {
	case m.GetReject():
	case kind == raftpb.MsgVote:
		c.vote = m.GetFrom()
		r.voted(from, c)
	case kind == raftpb.MsgVoteResp:
		c.vote = m.GetTo()
		r.voted(from, c)
	case kind == raftpb.MsgAppResp && m.GetIndex() > 0 && from.sampleIsDue():
		c.index = m.GetIndex()
		r.count(AcknowledgementsChecked)
		r.checkClaim(from, c)
	case kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat:
		r.led(from, m)
	}
}

func (s *speech) sampleIsDue() bool {
	last, now := s.sampledAt.Load(), time.Now().UnixNano()
	return time.Duration(now-last) > sampleEvery && s.sampledAt.CompareAndSwap(last, now)
}

func (r *run) voted(p *process, c claim) {
	r.wiretap.mu.Lock()
	earlier, repeated := r.votes[ballot{c.id, c.term}]
	r.votes[ballot{c.id, c.term}] = c.vote
	r.wiretap.mu.Unlock()
	switch {
	case !repeated:
		r.count(VotesChecked)
		r.checkClaim(p, c)
	case earlier != c.vote:
		r.violate(oneLeader, "%s votes for %x in term %d, having voted for %x", p, c.vote, c.term, earlier)
	}
}

// led holds a term to one process: a server that won it again after a restart would be a second leader.
func (r *run) led(p *process, m *raftpb.Message) {
	r.wiretap.mu.Lock()
	defer r.wiretap.mu.Unlock()
	if first := r.leaders[m.GetTerm()]; first == nil {
		r.leaders[m.GetTerm()] = p
		r.count(Leaders)
	} else if first != p {
		r.violate(oneLeader, "%s leads term %d, as %s did", p, m.GetTerm(), first)
	}
	for _, e := range m.Entries {
		at, sum := position{e.GetIndex(), e.GetTerm()}, crc32.ChecksumIEEE(e.Data)
		if first, sent := r.entries[at]; sent && first != sum {
			r.violate(oneValue, "%s sends a second entry %d of term %d", p, at.index, at.term)
		}
		r.entries[at] = sum
	}
}

// knowsOf reports whether one server has told another that it has seen it store more than so many entries.
func (w *wiretap) knowsOf(observer, id, entries uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen[[2]uint64{observer, id}] > entries
}

// forgetHighWater drops what was said before now, perhaps by a process that has since died without saving it.
func (w *wiretap) forgetHighWater() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.seen)
}
