package state

import (
	"fmt"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func (s *server) keysOf(shard string) (count int) {
	for key := range s.disk {
		if strings.HasPrefix(key, string(appendMetaKey(nil, shard, ""))) {
			count++
		}
	}
	return count
}

// retire does as a server's handler and its caller would, and returns how many keys each page had.
func (s *server) retire(shards ...string) (pages []int) {
	s.do(pb.CallOf(&pb.RetireRequest{Shards: shards}))
	for after := ""; len(shards) > 0; {
		page := s.query(pb.CallOf(&pb.RetireRequest{Shards: shards, After: after, DryRun: true})).GetRetire()
		erase := &pb.RetireRequest{Shards: shards, Erase: page.Erase}
		s.do(pb.CallOf(erase))
		pages = append(pages, erase.Erased())
		shards, after = shards[page.Done:], page.Next
	}
	return pages
}

func TestMetadataIsErasedAPageAtATime(t *testing.T) {
	s := newServer(t)
	s.release()
	fill := func(shard string, keys, size int) {
		for i := range keys {
			s.disk.Set(appendMetaKey(nil, shard, fmt.Sprint(i)), make([]byte, 8+size))
		}
	}
	fill("a", pb.MaxErased+10, 0)
	fill("aa", 3, 0)
	fill("b", pb.MaxErased-10, 0)
	fill("c", 6, pb.MaxValueBytes)
	pages := s.retire("a", "b", "c")
	if got := fmt.Sprint(pages, s.keysOf("a"), s.keysOf("aa"), s.keysOf("b"), s.keysOf("c")); got != "[4096 4096 4 2] 0 3 0 0" {
		t.Errorf("the pages, and the keys that are left of each shard: %s", got)
	}
}

func TestAnErasedLargeValueIsAbsentToACondition(t *testing.T) {
	s := newServer(t)
	s.do(s.put("k", strings.Repeat("x", largeValue), &pb.PutRequest{}))
	s.release()
	s.retire("a")
	s.do(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true}))
	s.token = s.acquire("a")
	if refusal := s.do(s.put("k", "", &pb.PutRequest{IfRevision: new(uint64(0))}))[0].GetRefusal(); refusal != nil {
		t.Error(refusal)
	}
}

func TestALateRetireSparesANameThatHasReturned(t *testing.T) {
	s := newServer(t)
	s.release()
	retire := pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Erase: []*pb.Keys{{Keys: []string{"k"}}}, IfNoneSince: new(s.Leases.Revision())})
	s.do(retire)
	s.restart()
	if !s.Leases.Retired("a") {
		t.Error("a restart has undone the retirement")
	}
	s.do(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true}))
	s.token = s.acquire("a")
	s.do(s.put("k", "new", &pb.PutRequest{}))
	s.release()
	s.restart()
	if reason := s.do(retire)[0].GetRefusal().GetReason(); reason != pb.Reason_TOO_OLD || s.keysOf("a") != 1 {
		t.Errorf("the late copy is answered %v, and leaves %d keys", reason, s.keysOf("a"))
	}
}

func TestADryRunKnowsAShardByAnyTrace(t *testing.T) {
	s := newServer(t)
	s.disk.Set(appendMetaKey(nil, "only-keys", "k"), make([]byte, 8))
	s.do(pb.CallOf(&pb.RetireRequest{Shards: []string{"retired"}}))
	for shard, want := range map[string]pb.Reason{"a": pb.Reason_HELD, "only-keys": 0, "retired": 0, "only": pb.Reason_NOT_FOUND} {
		if got := s.query(pb.CallOf(&pb.RetireRequest{Shards: []string{shard}, DryRun: true})).GetRefusal().GetReason(); got != want {
			t.Errorf("%s: %v, want %v", shard, got, want)
		}
	}
}

func TestAShardDoesNotComeBackWithHalfOfItsKeys(t *testing.T) {
	s := newServer(t)
	s.do(s.put("j", "", &pb.PutRequest{}), s.put("k", "", &pb.PutRequest{}))
	s.release()
	for _, step := range []struct {
		erase []string
		want  pb.Reason
	}{{nil, 0}, {[]string{"j"}, pb.Reason_CONFLICT}, {nil, pb.Reason_CONFLICT}, {[]string{"k"}, 0}} {
		s.answers(&pb.RetireRequest{Shards: []string{"a"}, Erase: []*pb.Keys{{Keys: step.erase}}}, 0)
		if a := s.query(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true, DryRun: true})); a.GetRefusal().GetReason() != step.want {
			t.Errorf("with %d keys of 2 left, an undo is told {%v}", s.keysOf("a"), a)
		}
	}
}

func TestTheCheckOfARetirementTakesOneReadHoweverLargeTheShard(t *testing.T) {
	s := newServer(t)
	s.release()
	for i := range 2 * pb.MaxErased {
		s.disk.Set(appendMetaKey(nil, "a", fmt.Sprint(i)), make([]byte, 8))
	}
	a := s.query(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, DryRun: true, IfNoneSince: new(s.Leases.Revision())}))
	if a.GetRefusal() != nil || a.GetRetire().Next != "" {
		t.Errorf("it is answered {%v}", a)
	}
}
