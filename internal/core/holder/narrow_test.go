package holder

import (
	"maps"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
)

// A narrowLink brings the answers of some servers. Their sessions share it evenly, and each keeps its order.
type narrowLink struct {
	servers []string
	mbits   int
	brought map[*link]int // The bytes of each session's next answer.
}

func (n *narrowLink) carryForAMillisecond(w *world, value *pb.Answer_GetMeta) {
	busy := slices.DeleteFunc(slices.Clone(w.links), func(l *link) bool { return len(l.pending) == 0 || !slices.Contains(n.servers, l.Address) })
	for _, l := range busy {
		call := l.pending[0]
		answer := w.reflex("", w.view(l.Address), call)
		if answer == nil {
			n.brought[l] += n.mbits * 125 / len(busy)
			if n.brought[l] < pb.MaxValueBytes {
				w.node.Receiving(w.now, l.Session)
				continue
			}
			answer = &pb.Answer{Response: value}
		}
		answer.Id = call.Id
		l.pending = l.pending[1:]
		n.brought[l] = 0
		w.node.Delivered(w.now, l.Session, &pb.Delivery{Answers: []*pb.Answer{answer}})
	}
}

// read has some callers read the largest value for ten seconds, and counts the answers that come in time. The node's lease must last.
func (n *narrowLink) read(t interface{ Errorf(string, ...any) }, w *world, readers int) (served int) {
	w.hold("a", 7)
	n.brought = map[*link]int{}
	for _, server := range n.servers {
		w.states[server] = holding
	}
	value := &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: make([]byte, pb.MaxValueBytes)}}
	open := make([]*Op, readers)
	for range 10_000 {
		for i, op := range open {
			if op == nil || op.Done() {
				open[i] = get("big")
				w.node.Submit(w.now, open[i])
			} else if w.node.WaitsInVain(w.now, op.Started) {
				w.node.Abandon(w.now, op, ErrNoAnswer)
			}
			if op != nil && op.Done() && op.Err == nil {
				served++
			}
		}
		w.advance(time.Millisecond)
		n.carryForAMillisecond(w, value)
		for _, server := range w.config.Servers {
			if !slices.Contains(n.servers, server.Name) {
				w.answer(server.Name, "get big", &pb.Answer{Response: value})
			}
		}
		if _, held := w.node.leases.Held(w.now, "a"); !held {
			t.Errorf("with %d readers at %d Mbit/s the lease lapsed at %s", readers, n.mbits, w.show(w.now))
			break
		}
	}
	return served
}

func TestANodesOwnReadsOnANarrowLinkCostItNoLease(t *testing.T) {
	for _, c := range []struct{ mbits, readers int }{{20, 3}, {20, 8}, {100, 8}, {100, 32}} {
		for seed := range uint64(5) {
			own := narrowLink{servers: []string{"s1", "s2", "s3"}, mbits: c.mbits}
			served := own.read(t, warmedUp(t, seed, Config{TTL: time.Second}), c.readers)
			if possible := 10 * c.mbits / 8; served < possible/3 {
				t.Errorf("%+v, seed %d: %d reads of a possible %d were served", c, seed, served, possible)
			}
		}
	}
}

func TestANodesOwnReadsOnAVeryNarrowLinkCostItNoLease(t *testing.T) {
	own := narrowLink{servers: []string{"s1", "s2", "s3"}, mbits: 2}
	own.read(t, warmedUp(t, 1, Config{TTL: time.Second}), 3)
}

func TestLargeReadsLeaveAServerWhoseLinkIsNarrow(t *testing.T) {
	w := warmedUp(t, 1, Config{TTL: time.Second})
	its := narrowLink{servers: []string{w.follower()}, mbits: 20}
	if served := its.read(t, w, 8); served < 1000 {
		t.Errorf("only %d reads were served", served)
	}
}

func TestALargeReadThatTricklesKeepsNoWriteFromAnotherServer(t *testing.T) {
	w := warmedUp(t, 1, Config{TTL: time.Second})
	w.hold("a", 7)
	bad := narrowLink{servers: []string{w.follower()}, mbits: 2, brought: map[*link]int{}}
	w.states[bad.servers[0]] = holding
	w.node.Submit(w.now, get("big"))
	w.advance(time.Millisecond)
	write := put("k", 8)
	w.node.Submit(w.now, write)
	for range 1500 {
		bad.carryForAMillisecond(w, &pb.Answer_GetMeta{})
		w.advance(time.Millisecond)
		for _, server := range w.config.Servers {
			if server.Name != bad.servers[0] {
				w.answer(server.Name, "put", &pb.Answer{})
			}
		}
	}
	if len(bad.brought) == 0 || !write.Done() || write.Err != nil {
		t.Errorf("after 1.5 s, %d sessions have trickled, and the write is %+v", len(bad.brought), write)
	}
}

func TestSeveralLargeReadsKeepNoWriteFromAnotherServer(t *testing.T) {
	w := warmedUp(t, 1, Config{TTL: 10 * time.Second})
	w.hold("a", 7)
	bad := narrowLink{servers: []string{w.follower()}, mbits: 20, brought: map[*link]int{}}
	w.states[bad.servers[0]] = holding
	for range 6 {
		w.node.Submit(w.now, get("big"))
	}
	w.advance(time.Millisecond)
	write := put("k", 8)
	w.node.Submit(w.now, write)
	for range 2000 {
		bad.carryForAMillisecond(w, &pb.Answer_GetMeta{})
		w.advance(time.Millisecond)
		for _, server := range w.config.Servers {
			if server.Name != bad.servers[0] {
				w.answer(server.Name, "get big", &pb.Answer{Response: &pb.Answer_GetMeta{}})
				w.answer(server.Name, "put", &pb.Answer{})
			}
		}
	}
	if len(bad.brought) == 0 {
		t.Fatal("no read went by the narrow link")
	}
	if !write.Done() || write.Err != nil {
		t.Errorf("after 2 s the write is done: %v, with the error %v", write.Done(), write.Err)
	}
}

// No write is answered, so a heartbeat that joined them would wait behind megabytes.
func TestNoHeartbeatFollowsLargeWrites(t *testing.T) {
	for seed := range uint64(10) {
		w := warmedUp(t, seed, Config{TTL: time.Second})
		w.hold("a", 7)
		bytes, beats := map[SessionID]int{}, 0
		w.tap = func(out *Effects) {
			for _, send := range out.Sends {
				for _, call := range send.Calls.Calls {
					bytes[send.Session] += len(call.GetPut().GetValue())
					if call.GetHeartbeat() == nil {
						continue
					}
					if beats++; bytes[send.Session] > 0 {
						t.Fatalf("seed %d: a heartbeat follows %d bytes", seed, bytes[send.Session])
					}
				}
			}
		}
		for range 100 {
			w.node.Submit(w.now, put("k", 256<<10))
		}
		if w.advance(2 * time.Second); beats < 5 || !slices.Contains(slices.Collect(maps.Values(bytes)), calls.MaxOpenBytes) {
			t.Errorf("seed %d: %d heartbeats were sent, and these bytes: %v", seed, beats, bytes)
		}
	}
}

func TestALargeNoticeThatTricklesMovesNoRenewals(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	before, _ := w.node.routing.Carriers()
	for range 10 {
		w.node.Receiving(w.now, before.Session)
		w.advance(10 * time.Millisecond)
	}
	if after, _ := w.node.routing.Carriers(); after != before {
		t.Errorf("renewals have moved from %v to %v", before, after)
	}
}
