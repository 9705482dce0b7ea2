package requests

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
)

const (
	// A question waits for the answer to the one before, but on a slow network for no longer than this.
	questionOverlap = 2 * time.Millisecond
	// A follower lags if it takes longer than this to get to a confirmed index, or to read its store.
	maxLag = 250 * time.Millisecond
)

// A follower looks up reads itself (Raft thesis, section 6.4). It asks the leader one question for all that it has gathered, so
// the leader's cost follows the servers and not the readers.
//
//	gathered ──question──▶ asked ──index──▶ confirmed ──applied or stored──▶ answered
//
// A read that it cannot answer goes the way of any other call: one of a caller that was told of history which it lacks, which is
// for the leader to judge, and any while it lags. journal/serving/follower-reads.md has the other ways.
type reads struct {
	gathered []*Call
	asked    []question // Oldest first.
	numbered uint64
	askedAt  mono.Instant

	// The reads of the state in memory, and of the store, which may be much further behind. Oldest first.
	confirmed [sources][]confirmation
	inStore   []confirmation // Those that it has been given.
}

type question struct {
	number uint64
	calls  []*Call // All arrived before it was asked.
}

type confirmation struct {
	index uint64
	stamp []byte // The leader's.
	at    mono.Instant
	calls []*Call
}

type source int

const (
	inMemory source = iota
	inStore
	sources
)

func sourceOf(c *Call) source {
	if c.Kind.Is(pb.NeedsStore) {
		return inStore
	}
	return inMemory
}

// mayLookUp is false for a server whose disk has yet to be verified. It hears nothing of the log, and its history may be lost.
func (t *Table) mayLookUp(c *Call) bool {
	return c.Kind.Is(pb.AnyServer) && !c.forLeader && t.life.Member() && t.role.Leader != raft.None && !t.lags(sourceOf(c))
}

func (t *Table) lags(s source) bool {
	waiting := t.reads.confirmed[s]
	return len(waiting) > 0 && t.env.Since(waiting[0].at) > maxLag || s == inStore && t.state.Stalled() > maxLag
}

func (t *Table) gather(c *Call) { t.reads.gathered = append(t.reads.gathered, c) }

// FlushReads comes after all that a flush applies.
func (t *Table) FlushReads() {
	t.lookUpReached(inMemory, t.state.Applied.Index)
	t.lookUpReached(inStore, t.state.StoredIndex())
	t.ask()
}

// ask sends the question as a call of this server's own. So it finds the next leader, or is refused, as any other would be.
func (t *Table) ask() {
	r := &t.reads
	if len(r.gathered) == 0 || len(r.asked) > 0 && t.env.Since(r.askedAt) < questionOverlap {
		return
	}
	r.numbered++
	r.asked = append(r.asked, question{r.numbered, r.gathered})
	r.gathered = nil
	r.askedAt = t.env.Now
	call := &pb.Call{Request: &pb.Call_Confirm{Confirm: &pb.ConfirmRequest{}}}
	t.admit(&Call{Call: call, id: r.numbered, from: Origin{itself: true}}, t.env.Now)
}

// takeIndex takes the answer to a question. An index also serves the reads of earlier ones, which may have been lost.
func (t *Table) takeIndex(number uint64, a *pb.Answer) {
	r := &t.reads
	if refusal := a.GetRefusal(); refusal != nil {
		t.refuseAsked(number, refusal)
		return
	}
	var calls [sources][]*Call
	for len(r.asked) > 0 && r.asked[0].number <= number {
		for _, c := range queue.Shift(&r.asked).calls {
			calls[sourceOf(c)] = append(calls[sourceOf(c)], c)
		}
	}
	for s := range sources {
		if len(calls[s]) > 0 {
			r.confirmed[s] = append(r.confirmed[s], confirmation{a.ReadIndex, a.Stamp, t.env.Now, calls[s]})
		}
	}
}

func (t *Table) refuseAsked(number uint64, refusal *pb.Refusal) {
	r := &t.reads
	if i := slices.IndexFunc(r.asked, func(q question) bool { return q.number == number }); i >= 0 {
		calls := r.asked[i].calls
		r.asked = slices.Delete(r.asked, i, i+1)
		for _, c := range calls {
			t.Refuse(c, refusal)
		}
	}
}

// lookUpReached goes by the leader's stamp too. If the others have been put back in time, our index is one of another history.
func (t *Table) lookUpReached(s source, reached uint64) {
	r := &t.reads
	for waiting := &r.confirmed[s]; len(*waiting) > 0 && (*waiting)[0].index <= reached && t.state.Includes((*waiting)[0].stamp); {
		batch := queue.Shift(waiting)
		for _, c := range batch.calls {
			t.lookUp(c)
		}
		if s == inStore {
			r.inStore = append(r.inStore, batch)
		}
	}
}

func (t *Table) lookUp(c *Call) {
	switch {
	case c.Answered():
	case t.state.Lacks(c.Call):
		t.leaveToLeader(c)
	case c.Kind.Is(pb.NeedsStore):
		t.Query(c)
	default:
		t.Answer(c, t.state.LookUp(c.Call))
	}
}

func (t *Table) leaveToLeader(c *Call) {
	c.forLeader = true
	t.route(c)
}

// hurry is for a call that has waited for a leader. After a long election we may well lag, and a read has no time left to find that out.
func (t *Table) hurry(c *Call) {
	if c.Kind.Is(pb.AnyServer) && !c.Unary && t.env.Since(c.Arrived) > maxLag {
		c.forLeader = true
	}
}

// tickReads gives up on the reads that we have kept waiting. A confirmation stays until it is reached, to show that we lag.
func (t *Table) tickReads() {
	r := &t.reads
	for _, batches := range [][]confirmation{r.confirmed[inMemory], r.confirmed[inStore], r.inStore} {
		for i := 0; i < len(batches) && t.env.Since(batches[i].at) > maxLag; i++ {
			for _, c := range batches[i].calls {
				if !c.Answered() && !c.forLeader {
					t.leaveToLeader(c)
				}
			}
			batches[i].calls = nil
		}
	}
	for len(r.inStore) > 0 && r.inStore[0].calls == nil {
		queue.Shift(&r.inStore)
	}
}

// forgetConfirmations is for a change of leader. We might never come to have the last one's history, and would seem to lag for good.
// The reads that we have asked about begin again too, so that each is judged by how long it has waited.
func (t *Table) forgetConfirmations() {
	for _, q := range t.reads.asked {
		t.parked = append(t.parked, q.calls...)
	}
	t.reads.asked = nil
	for s, batches := range t.reads.confirmed {
		for _, batch := range batches {
			t.parked = append(t.parked, batch.calls...)
		}
		t.reads.confirmed[s] = nil
	}
}
