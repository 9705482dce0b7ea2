package api

import (
	"log/slog"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
	"tenure/verify/bubble"
)

func renewals(n int, of *pb.RenewRequest_Held) *pb.RenewRequest {
	return &pb.RenewRequest{Node: "n", Leases: slices.Repeat([]*pb.RenewRequest_Held{of}, n)}
}

func frameOf(calls ...*pb.Call) []byte { return wire.Encode(&pb.Calls{Calls: calls}) }

func streamOf(conn *callers.Conn, role certs.Role) *stream {
	return idleServer().openStream(conn, &certs.Caller{Role: role, Name: "n", Expires: time.Now().Add(time.Hour)}, func() {}, func() {})
}

func allocations(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.Mallocs - before.Mallocs
}

func TestAMessageOfTooManyElementsIsRefusedUndecoded(t *testing.T) {
	request := renewals(1<<20, &pb.RenewRequest_Held{})
	unary, inSession, asJSON := wire.Encode(request), frameOf(pb.CallOf(request)), []byte(`{"leases":[`+strings.Repeat("{},", 1<<20)+`{}]}`)
	group := protowire.AppendTag(protowire.AppendTag(nil, 99, protowire.StartGroupType), 99, protowire.EndGroupType)
	overGRPC := func(b []byte) error {
		p := &parcel{conn: newConn(), message: new(pb.RenewRequest)}
		if err := (grpcCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(b)}, p); p.refusal == nil {
			return err
		}
		return p.refusal
	}
	for port, receive := range map[string]func() error{
		"a session":            func() error { return streamOf(newConn(), certs.Node).Receive(inSession) },
		"gRPC":                 func() error { return overGRPC(unary) },
		"gRPC, behind a group": func() error { return overGRPC(append(group, unary...)) },
		"JSON":                 func() error { return decodeJSON(newConn(), asJSON, new(pb.RenewRequest)) },
	} {
		var err error
		if made := allocations(func() { err = receive() }); err != errTooManyFields || made > 10_000 {
			t.Errorf("%s: it cost %d allocations, and ended with %v", port, made, err)
		}
	}
}

func TestTheLargestRenewalIsDecodedOnlyForANode(t *testing.T) {
	call := pb.CallOf(renewals(pb.MaxRenewals, &pb.RenewRequest_Held{Shard: "s", Token: 1}))
	call.Id = 7
	message := frameOf(call)
	node, reader := streamOf(newConn(), certs.Node), streamOf(newConn(), certs.Reader)
	if err := node.Receive(message); err != nil || len(delivered(t, node)) > 0 {
		t.Errorf("a node's was refused (%v)", err)
	}
	made := allocations(func() { _ = reader.Receive(message) })
	answers := delivered(t, reader)
	if made > 10_000 || len(answers) != 1 || answers[0].Id != 7 || answers[0].GetRefusal().GetReason() != pb.Reason_FORBIDDEN {
		t.Errorf("a reader's cost %d allocations, and was answered with %v", made, answers)
	}
}

func TestOneCallerCannotHaveAllOfAClassOpen(t *testing.T) {
	s, ledger := idleServer(), callers.NewLedger(callers.Limits{Cores: 1, Connections: 1000, Bytes: 1 << 30})
	refused := func(node string, writes int) int {
		c := s.openStream(enter(ledger), nil, func() {}, nil)
		_ = c.Receive(frameOf(slices.Repeat([]*pb.Call{pb.CallOf(&pb.PutRequest{Node: node})}, writes)...))
		return len(delivered(t, c))
	}
	taken := 0
	for range 40 {
		taken += 1000 - refused("flood", 1000)
	}
	if taken != policy.Open[pb.Metadata]/8 || refused("honest", pb.WriteWindow) > 0 {
		t.Errorf("%d of the flood's writes were taken, or another node's were not", taken)
	}
}

func TestUnsentAnswersAreHeldInTheLedgerUntilTakenOrDropped(t *testing.T) {
	ledger := callers.NewLedger(callers.Limits{Cores: 1, Connections: 1, Bytes: 1 << 30})
	c := streamOf(enter(ledger), certs.Reader)
	idle := ledger.Totals().HeldBytes
	for _, letGo := range []func(){func() { delivered(t, c) }, c.Close} {
		_ = c.Receive(frameOf(slices.Repeat([]*pb.Call{pb.CallOf(&pb.PutRequest{})}, 1000)...))
		held := ledger.Totals().HeldBytes - idle
		if letGo(); held < 1_000_000 || ledger.Totals().HeldBytes != idle {
			t.Errorf("it held %d bytes, and then %d", held, ledger.Totals().HeldBytes-idle)
		}
	}
}

func TestASessionKeepsNoMemoryForAnswersThatItHasSent(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	frame := frameOf(slices.Repeat([]*pb.Call{pb.CallOf(&pb.PutRequest{})}, 30_000)...)
	var streams []*stream
	before := live()
	for range 8 {
		c := streamOf(newConn(), certs.Reader)
		_ = c.Receive(frame)
		delivered(t, c)
		streams = append(streams, c)
	}
	if each := (live() - before) / len(streams); each > 500_000 {
		t.Errorf("each keeps %d bytes that the ledger knows nothing of", each)
	}
	runtime.KeepAlive(streams)
}

func TestLargeReadsAreFewAndArePaidForEvenIfNeverSent(t *testing.T) {
	ledger := callers.NewLedger(callers.Limits{Cores: 1, Connections: 1000, Bytes: 1 << 30})
	conn, read := enter(ledger), pb.CallOf(&pb.GetMetaRequest{})
	c := streamOf(conn, certs.Reader)
	_ = c.Receive(frameOf(slices.Repeat([]*pb.Call{read}, 1000)...))
	if window := c.credit().GetWindow(); window < 128 || window >= 256 {
		t.Errorf("after its refusals the session has a window of %d", window)
	}
	taken, value := 1000-len(delivered(t, c)), &pb.GetMetaResponse{Value: make([]byte, pb.MaxValueBytes)}
	for range 100 * taken { // So that no slowness of this machine could pay the debt.
		c.session.push(replica.Reply{Kind: read.Kind(), Answer: &pb.Answer{Response: &pb.Answer_GetMeta{GetMeta: value}}})
	}
	if taken != 256 || !conn.InDebt() {
		t.Errorf("%d reads were taken, or they cost nothing", taken)
	}
}

func TestVeryManyCandidaciesHoldUpNoHeartbeat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := streamOf(newConn(), certs.Node)
		stand := frameOf(pb.CallOf(&pb.StandRequest{Node: "n", Withdrawn: slices.Repeat([]string{"s"}, pb.MaxShards)}))
		for range 24 {
			_ = c.Receive(stand)
			time.Sleep(2 * time.Millisecond)
		}
		if refused := delivered(t, c); len(refused) > 0 || c.session.tab.Conn().InDebt() {
			t.Fatalf("%d of 24 were refused, or the session would be left unread", len(refused))
		}
	})
}

func TestLargeAnswersAreBoundedOverAllSessions(t *testing.T) {
	ledger := callers.NewLedger(callers.Limits{Cores: 1, Connections: 1000, Bytes: 1 << 40})
	kind := pb.CallOf(&pb.GetMetaRequest{}).Kind()
	answer := func(c *stream, value []byte) {
		c.session.push(replica.Reply{Kind: kind, Answer: &pb.Answer{Response: &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: value}}}})
	}
	large, prompt := make([]byte, pb.MaxValueBytes), streamOf(enter(ledger), certs.Reader)
	served := func(value []byte) bool {
		answer(prompt, value)
		return delivered(t, prompt)[0].GetRefusal() == nil
	}
	var stuck []*stream
	stall := func(sessions int) {
		for range sessions {
			c := streamOf(enter(ledger), certs.Reader)
			stuck = append(stuck, c)
			for range 10 {
				answer(c, large)
			}
		}
	}
	if stall(20); !served(large) {
		t.Error("twenty sessions that do not read have shut out one that does")
	}
	if stall(200); ledger.Totals().HeldBytes > 140<<20 || !served(nil) {
		t.Errorf("they hold %d MB, or a small read was refused", ledger.Totals().HeldBytes>>20)
	}
	for _, c := range stuck {
		c.Close()
	}
	if left := prompt.session.tab.Conn().AllUnsent(); left != 0 {
		t.Errorf("%d bytes outlast their sessions", left)
	}
}

func TestARefusalIsSmallAndIsWeighedWhole(t *testing.T) {
	c := streamOf(newConn(), certs.Node)
	_ = c.Receive(frameOf(pb.CallOf(&pb.PutRequest{Node: strings.Repeat("x", 1<<20)})))
	if size := delivered(t, c)[0].SizeVT(); size > 1<<10 {
		t.Errorf("the refusal of a long name has %d bytes", size)
	}
	if size := (replica.Reply{Answer: pb.Refuse(pb.Reason_NOT_FOUND, "%q", make([]byte, pb.MaxKeyBytes)).Answer()}).Size(); size < 4*pb.MaxKeyBytes {
		t.Errorf("one that quotes a key of control codes is taken for %d bytes", size)
	}
}

func TestAnOperatorsChangeInASessionIsLogged(t *testing.T) {
	var log strings.Builder
	c := streamOf(newConn(), certs.Operator)
	c.Log = slog.New(slog.NewTextHandler(&log, nil))
	_ = c.Receive(frameOf(pb.CallOf(&pb.DrainRequest{Node: "db-1"}), pb.CallOf(&pb.GetLeaseRequest{Shard: "read"}),
		pb.CallOf(&pb.RevokeRequest{Shard: "orders", Token: 1}), pb.CallOf(&pb.MoveRequest{Shard: "users", Node: "db-2"})))
	if !regexp.MustCompile(`^.*operator n.*db-1.*\n.*operator n.*orders.*\n.*operator n.*users.*\n$`).MatchString(log.String()) {
		t.Errorf("the log has %q", log.String())
	}
}
