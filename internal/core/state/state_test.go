package state

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// mapStore is a Writer in memory.
type mapStore map[string]string

func (r mapStore) Set(key, value []byte) { r[string(key)] = string(value) }
func (r mapStore) Delete(key []byte)     { delete(r, string(key)) }

func (r mapStore) Get(key []byte) ([]byte, bool, error) {
	value, found := r[string(key)]
	return []byte(value), found, nil
}

func (r mapStore) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), []byte(r[key])) {
			break
		}
	}
	return nil
}

// A server applies entries and stores each at once. The node n1 holds the shard "a".
type server struct {
	*Memory
	t      testing.TB
	disk   mapStore
	storer *Storer
	log    []*raftpb.Entry

	incarnation, token uint64
}

func voters(ids ...uint64) (servers []*pb.Server) {
	for _, id := range ids {
		servers = append(servers, &pb.Server{Id: id, Role: pb.Voter})
	}
	return servers
}

func founded(t testing.TB) mapStore {
	disk := mapStore{}
	must(t, Found(disk, &pb.Configuration{ClusterId: "ours", Number: 1, Version: wire.Version, Servers: voters(1, 2, 3)}))
	return disk
}

func newServer(t testing.TB) *server {
	s := &server{t: t, disk: founded(t)}
	s.restart()
	s.register()
	s.token = s.acquire("a")
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *server) restart() {
	var err error
	s.Memory, err = Load(s.disk)
	must(s.t, err)
	s.storer = NewStorer()
}

// commit applies an entry, and returns the table's answers and then the store's.
func (s *server) commit(kind raftpb.EntryType, data proto.Message) []*pb.Answer {
	e := &raftpb.Entry{Index: new(s.Applied.Index + 1), Term: new(uint64(2)), Type: &kind, Data: wire.Encode(data)}
	answers, err := s.Apply(0, e, true)
	must(s.t, err)
	written, err := s.storer.Store(s.disk, s.TakeUpdate())
	must(s.t, err)
	s.log = append(s.log, e)
	return append(slices.DeleteFunc(answers, func(a *pb.Answer) bool { return a == nil }), written...)
}

func (s *server) do(calls ...*pb.Call) []*pb.Answer {
	batch := &wire.Batch{Rules: wire.Rules}
	for _, c := range calls {
		batch.Commands = append(batch.Commands, &wire.Command{Kind: &wire.Command_Call{Call: c}})
	}
	return s.commit(raftpb.EntryNormal, batch)
}

func (s *server) register() {
	s.incarnation = s.do(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n1", Address: "here", IfNoneSince: new(uint64(math.MaxUint64))}}})[0].GetRegister().Incarnation
}

func (s *server) acquire(shard string) (token uint64) {
	acquire := &pb.AcquireRequest{Shard: shard, Node: "n1", Incarnation: s.incarnation, Ttl: durationpb.New(pb.MinTTL)}
	return s.do(&pb.Call{Request: &pb.Call_Acquire{Acquire: acquire}})[0].GetAcquire().Token
}

func (s *server) release() {
	s.do(&pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{Shard: "a", Token: s.token, Node: "n1", Incarnation: s.incarnation}}})
}

// put makes a write under n1's lease, with the rest of the fields from the given request.
func (s *server) put(key, value string, r *pb.PutRequest) *pb.Call {
	r.Shard, r.Token, r.Node, r.Incarnation, r.Key, r.Value = "a", s.token, "n1", s.incarnation, key, []byte(value)
	return &pb.Call{Request: &pb.Call_Put{Put: r}}
}

func (s *server) query(c *pb.Call) *pb.Answer {
	answer, err := Query(s.disk, c)
	must(s.t, err)
	return answer
}

func getMetaCall(key string) *pb.Call {
	return &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "a", Key: key}}}
}

// expect makes the writes in one entry, and compares their outcomes and then the value of "k".
func (s *server) expect(want string, writes ...*pb.Call) {
	s.t.Helper()
	var got []string
	for _, a := range s.do(writes...) {
		if a.GetRefusal() != nil {
			got = append(got, a.GetRefusal().Reason.String())
		} else {
			got = append(got, fmt.Sprint(a.GetWrite().Revision))
		}
	}
	if got := strings.Join(append(got, "k="+string(s.query(getMetaCall("k")).GetGetMeta().GetValue())), " "); got != want {
		s.t.Errorf("got %q, want %q", got, want)
	}
}

func TestARepeatedWriteGetsTheFirstOutcome(t *testing.T) {
	s := newServer(t)
	first, second := s.put("k", "first", &pb.PutRequest{RequestId: 2}), s.put("k", "second", &pb.PutRequest{RequestId: 1})
	s.expect("4 5 4 k=second", first, second, first)
	s.restart()
	s.expect("4 k=second", first)
	s.release()
	s.expect("4 STALE_TOKEN k=second", first, s.put("k", "third", &pb.PutRequest{RequestId: 3}))
}

func TestAWriteWithNoRequestIDIsNotRemembered(t *testing.T) {
	s := newServer(t)
	first := s.put("k", "first", &pb.PutRequest{})
	s.expect("4 5 6 k=first", first, s.put("k", "second", &pb.PutRequest{}), first)
}

func TestACopyThatIsTooOldToCheckIsRefused(t *testing.T) {
	s := newServer(t)
	numbered := func(id uint64) *pb.Call { return s.put("k", fmt.Sprint(id), &pb.PutRequest{RequestId: id}) }
	for id := range uint64(pb.WriteWindow + 1) {
		s.do(numbered(id + 1))
	}
	s.restart()
	s.expect("TOO_OLD 5 k=1025", numbered(1), numbered(2))

	// The node can settle its requests sooner, but never the one that says so.
	settling := s.put("k", "settled", &pb.PutRequest{RequestId: 2000, SettledBelow: 9999})
	s.expect("1031 TOO_OLD TOO_OLD 1031 k=settled", settling, numbered(1025), numbered(1999), settling)
	if size := len(s.disk[receiptsPrefix+"n1"]); size > 16 {
		t.Errorf("one receipt takes %d bytes", size)
	}
}

func TestANewIncarnationStartsItsRequestIDsAgain(t *testing.T) {
	s := newServer(t)
	old := s.put("k", "old", &pb.PutRequest{RequestId: 1})
	s.do(old)
	s.release()
	s.register()
	s.token = s.acquire("a")
	s.expect("8 STALE_INCARNATION k=new", s.put("k", "new", &pb.PutRequest{RequestId: 1}), old)
}

// Its receipts go with it, so the fence alone must keep out a copy.
func TestAWriteOfAForgottenNodeDoesNotTakeEffectAgain(t *testing.T) {
	s := newServer(t)
	old := s.put("k", "old", &pb.PutRequest{RequestId: 1})
	s.expect("4 k=old", old)
	s.release()
	s.commit(raftpb.EntryNormal, &wire.Batch{Rules: wire.Rules, Commands: []*wire.Command{
		{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{Node: "n1", Incarnation: s.incarnation}}},
		{Kind: &wire.Command_Evict{Evict: &wire.Evict{Nodes: []string{"n1"}, Forget: true}}},
	}})
	if _, kept := s.disk[receiptsPrefix+"n1"]; kept {
		t.Fatal("the node has not been forgotten")
	}
	s.expect("STALE_INCARNATION k=old", old)

	s.register()
	s.token = s.acquire("a")
	again := s.put("k", "new", &pb.PutRequest{RequestId: 1})
	s.expect("STALE_INCARNATION 12 STALE_INCARNATION k=new", old, again, old)
	s.restart()
	s.expect("STALE_INCARNATION 12 k=new", old, again)
}

func TestCompareAndSet(t *testing.T) {
	s := newServer(t)
	at := func(revision uint64, value string) *pb.Call {
		return s.put("k", value, &pb.PutRequest{IfRevision: &revision})
	}
	s.expect("4 CONFLICT 6 CONFLICT k=c", at(0, "a"), at(0, "b"), at(4, "c"), at(4, "d"))

	// A copy of a write that conflicted must not succeed once its condition has come true.
	create := s.put("k", "late", &pb.PutRequest{IfRevision: new(uint64(0)), RequestId: 1})
	remove := func(revision uint64) *pb.Call {
		return &pb.Call{Request: &pb.Call_Delete{Delete: &pb.DeleteRequest{
			Shard: "a", Token: s.token, Node: "n1", Incarnation: s.incarnation, Key: "k", IfRevision: &revision,
		}}}
	}
	s.expect("CONFLICT CONFLICT 10 CONFLICT 12 k=", create, remove(4), remove(6), create, remove(0))
}

// A meter counts the bytes that are read.
type meter struct {
	mapStore
	read int
}

func (m *meter) Get(key []byte) ([]byte, bool, error) {
	m.read += len(m.mapStore[string(key)])
	return m.mapStore.Get(key)
}

func TestConditionsDoNotReadALargeValueAgainAndAgain(t *testing.T) {
	s := newServer(t)
	s.do(s.put("k", strings.Repeat("v", pb.MaxValueBytes), &pb.PutRequest{}))
	conflicts := &Update{Head: &wire.Head{}}
	for range 100 {
		conflicts.Writes = append(conflicts.Writes, Write{Call: s.put("k", "", &pb.PutRequest{IfRevision: new(uint64(1))})})
	}
	for storer, values := range map[*Storer]int{s.storer: 0, NewStorer(): 1} { // The second is after a restart.
		disk := &meter{mapStore: s.disk}
		_, err := storer.Store(disk, conflicts)
		if must(t, err); disk.read/pb.MaxValueBytes != values {
			t.Errorf("they have read %d bytes, and should have read the value %d times", disk.read, values)
		}
	}
}

func TestConditionsFollowAKeyThroughValuesOfEverySize(t *testing.T) {
	s := newServer(t)
	rng, revision, last := rand.New(rand.NewPCG(1, 2)), uint64(0), uint64(0)
	for range 2000 {
		if rng.IntN(10) == 0 {
			s.restart()
		}
		condition := []*uint64{nil, new(revision), new(last), new(uint64(0))}[rng.IntN(4)]
		write := s.put("k", strings.Repeat("v", largeValue-rng.IntN(2)), &pb.PutRequest{IfRevision: condition})
		if rng.IntN(3) == 0 {
			write = pb.CallOf(&pb.DeleteRequest{Shard: "a", Token: s.token, Node: "n1", Incarnation: s.incarnation, Key: "k", IfRevision: condition})
		}
		answer := s.do(write)[0]
		if holds := condition == nil || *condition == revision; holds != (answer.GetWrite() != nil) {
			t.Fatalf("the key is at %d and the condition holds: %v, but the answer is %v", revision, holds, answer)
		} else if !holds {
			continue
		}
		last = revision
		if revision = 0; write.GetPut() != nil {
			revision = answer.GetWrite().Revision
		}
	}
}

// pagesOfMeta lists the shard "a" to its end.
func (s *server) pagesOfMeta(request *pb.ListMetaRequest) (pages [][]string) {
	for request.Shard = "a"; pages == nil || request.After != ""; {
		page := s.query(&pb.Call{Request: &pb.Call_ListMeta{ListMeta: request}}).GetListMeta()
		var keys []string
		for _, item := range page.Items {
			keys = append(keys, item.Key)
		}
		pages, request.After = append(pages, keys), page.Next
	}
	return pages
}

func TestMetadataComesInPages(t *testing.T) {
	s := newServer(t)
	for _, key := range []string{"\x00", "x", "x\x00", "xy", "x\U0010ffff", "z"} {
		s.do(s.put(key, "", &pb.PutRequest{}))
	}
	neighbour := s.put("x", "", &pb.PutRequest{})
	neighbour.GetPut().Shard, neighbour.GetPut().Token = "ax", s.acquire("ax")
	s.do(neighbour)
	for request, want := range map[*pb.ListMetaRequest]string{
		{Limit: 4}:                 `[["\x00" "x" "x\x00" "xy"] ["x\U0010ffff" "z"]]`,
		{Prefix: "x", Limit: 2}:    `[["x" "x\x00"] ["xy" "x\U0010ffff"]]`,
		{Prefix: "x", After: "x"}:  `[["x\x00" "xy" "x\U0010ffff"]]`,
		{Prefix: "x", After: "yy"}: `[[]]`,
	} {
		if got := fmt.Sprintf("%q", s.pagesOfMeta(request)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAPageOfLargeValuesFitsInAMessage(t *testing.T) {
	s := newServer(t)
	for _, key := range []string{"1", "2", "3"} {
		s.do(s.put(key, strings.Repeat("v", maxPageBytes*2/3), &pb.PutRequest{}))
	}
	if got := fmt.Sprint(s.pagesOfMeta(&pb.ListMetaRequest{})); got != "[[1 2] [3]]" {
		t.Errorf("the pages are %s", got)
	}
}

func TestLeasesComeInPagesWithoutTheForgottenOnes(t *testing.T) {
	s := newServer(t)
	for _, shard := range []string{"b", "c", "d"} {
		s.acquire(shard)
	}
	s.release()
	page, err := ListLeases(s.disk, &pb.ListLeasesRequest{Limit: 2})
	if err != nil || len(page.Leases) != 2 || page.Leases[0].Shard != "b" || page.Leases[0].Address != "here" || page.Next != "c" {
		t.Fatalf("the first page is %v (%v)", page, err)
	}
	if page, err = ListLeases(s.disk, &pb.ListLeasesRequest{After: page.Next, Limit: 1}); err != nil || len(page.Leases) != 1 || page.Next != "" {
		t.Errorf("the last page is %v (%v)", page, err)
	}
}

// eventful has been through every kind of command.
func eventful(t testing.TB) *server {
	s := newServer(t)
	command := func(cmd *wire.Command) { s.commit(raftpb.EntryNormal, &wire.Batch{Commands: []*wire.Command{cmd}}) }
	n2 := s.do(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n2", RequestId: 7}}})[0].GetRegister().Incarnation
	s.do(&pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{
		Node: "n2", Incarnation: n2, RequestId: 1, Candidacies: []*pb.Candidacy{{Shard: "a", Priority: 3}, {Shard: "c", Unfit: true}},
	}}})
	s.do(&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Shard: "a", Node: "n2"}}})
	s.do(s.put("k", "v", &pb.PutRequest{RequestId: 1}))
	expiring := s.acquire("b")
	command(&wire.Command{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{Node: "n1", Incarnation: s.incarnation, RemainingNs: 5, AsOf: expiring}}})
	command(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Tokens: []uint64{expiring}}}})
	s.do(&pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: "n1"}}})
	command(&wire.Command{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: "n1"}}})
	begin := s.Members.Step(wire.Step_BEGIN)
	begin.To = voters(1, 2, 4)
	s.commit(raftpb.EntryConfChangeV2, ConfChange(begin))
	s.commit(raftpb.EntryConfChangeV2, ConfChange(s.Members.Step(wire.Step_ENTER)))
	command(&wire.Command{Kind: &wire.Command_Step{Step: s.Members.Step(wire.Step_BARRIER)}})
	s.do(s.put("k", "again", &pb.PutRequest{RequestId: 1}))
	s.release()
	return s
}

func TestRestartsAndBatchingLeaveNoTrace(t *testing.T) {
	s := eventful(t)
	for size := range len(s.log) {
		disk := founded(t)
		for entries := range slices.Chunk(s.log, size+1) {
			must(t, Replay(disk, entries))
		}
		if !maps.Equal(disk, s.disk) {
			t.Fatalf("with a restart every %d entries the disk is\n%q\nand with none\n%q", size+1, disk, s.disk)
		}
	}
	if s.restart(); s.Members.Change().GetPhase() != pb.Change_HANDING_OVER || len(membership.Deciders(s.Members.Config())) != 2 {
		t.Errorf("the membership came back as %v", s.Members)
	}
}

func TestADamagedStateDoesNotLoad(t *testing.T) {
	for _, key := range []string{string(HeadKey), string(membershipKey), nodePrefix + "n2"} {
		disk := eventful(t).disk
		disk[key] = "\xff"
		_, garbled := Load(disk)
		delete(disk, key)
		if _, missing := Load(disk); !errors.Is(garbled, ErrCorrupt) || !errors.Is(missing, ErrCorrupt) {
			t.Errorf("record %q garbled: %v; missing: %v", key, garbled, missing)
		}
	}
}

// Whatever a record holds, reading it gives a state or ErrCorrupt.
func FuzzRecord(f *testing.F) {
	s := eventful(f)
	for key, value := range s.disk {
		f.Add(key, value)
		f.Add(key, value[:len(value)/2])
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		disk := maps.Clone(s.disk)
		disk[key] = value
		_, loadErr := Load(disk)
		_, getErr := Query(disk, getMetaCall("k"))
		_, listErr := Query(disk, &pb.Call{Request: &pb.Call_ListMeta{ListMeta: &pb.ListMetaRequest{Shard: "a"}}})
		_, leasesErr := ListLeases(disk, &pb.ListLeasesRequest{})
		write := Write{Call: s.put("k", "v", &pb.PutRequest{RequestId: 2, IfRevision: new(uint64(1))}), Revision: 99}
		_, storeErr := NewStorer().Store(disk, &Update{Head: &wire.Head{}, Writes: []Write{write}})
		for _, err := range []error{loadErr, getErr, listErr, leasesErr, storeErr} {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
		}
	})
}

// Whatever an entry holds, it gives ErrCorrupt or a state that loads. A panic would come at every replay.
func FuzzEntry(f *testing.F) {
	s := eventful(f)
	for _, e := range s.log {
		f.Add(e.GetType() == raftpb.EntryConfChangeV2, e.Data)
	}
	f.Add(false, wire.Encode(&wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: "nobody"}}}}}))
	f.Add(false, wire.Encode(&wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_Call{Call: getMetaCall("k")}}}}))
	f.Fuzz(func(t *testing.T, configures bool, data []byte) {
		disk, e := maps.Clone(s.disk), &raftpb.Entry{Index: new(s.Applied.Index + 1), Data: data}
		if configures {
			e.Type = raftpb.EntryConfChangeV2.Enum()
		}
		if err := Replay(disk, []*raftpb.Entry{e}); !errors.Is(err, ErrCorrupt) {
			must(t, err)
		}
		_, err := Load(disk)
		must(t, err)
	})
}
