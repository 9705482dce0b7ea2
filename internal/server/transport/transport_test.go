package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
	"tenure/verify/bubble"
)

// patience is for things that take milliseconds on a machine with nothing else to do.
const patience = 10 * time.Second

// An end is one server's links, with a channel for each thing that they report.
type end struct {
	*Links
	address   string
	own       atomic.Pointer[pb.Description]
	delivered chan *wire.Envelope
	dropped   chan uint64
	closed    chan uint64
	strangers chan *pb.Description
	dialers   chan *pb.Description
}

const maxStrangers = 256

func startEnd(t testing.TB, id uint64, cluster string, store *certs.Store) *end {
	listener := listen(t)
	e := &end{
		address:   listener.Addr().String(),
		delivered: make(chan *wire.Envelope),
		dropped:   make(chan uint64, 1),
		closed:    make(chan uint64, 1),
		strangers: make(chan *pb.Description, 1),
		dialers:   make(chan *pb.Description, 1),
	}
	e.become(id, cluster)
	e.Links = Start(Options{
		Listener: listener,
		Callers:  callers.NewLedger(callers.Limits{Cores: 1, Connections: maxStrangers, Bytes: 1 << 30}),
		Certs:    store,
		Log:      slog.New(slog.DiscardHandler),
		Describe: e.own.Load,
		Deliver: func(envelope *wire.Envelope, _ bool) {
			select {
			case e.delivered <- envelope:
			case <-t.Context().Done():
			}
		},
		Dropped:    func(id uint64) { offer(e.dropped, id) },
		Closed:     func(id uint64) { offer(e.closed, id) },
		Stranger:   func(_ uint64, _ string, found *pb.Description) { offer(e.strangers, found) },
		Introduced: func(dialer *pb.Description) { offer(e.dialers, dialer) },
		Snapshot:   func(_ uint64, conn net.Conn) { io.Copy(conn, conn) },
	})
	t.Cleanup(e.Close)
	return e
}

func (e *end) become(id uint64, cluster string) {
	e.own.Store(&pb.Description{Server: &pb.Server{Id: id}, Configuration: &pb.Configuration{ClusterId: cluster}})
}

// keepSending sends heartbeats that carry the time until the test ends.
func (e *end) keepSending(t *testing.T, to uint64, address string) {
	go func() {
		for t.Context().Err() == nil {
			e.Send(to, address, wire.Control, &wire.Envelope{Boot: uint64(time.Now().UnixNano())})
			time.Sleep(20 * time.Millisecond)
		}
	}()
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func offer[T any](to chan<- T, v T) {
	select {
	case to <- v:
	default:
	}
}

func await[T any](t testing.TB, from <-chan T, what string) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatalf("gave up waiting for %s", what)
	}
	return v
}

func never[T any](t *testing.T, from <-chan T, within time.Duration, what string) {
	t.Helper()
	select {
	case v := <-from:
		t.Fatalf("%s: %v", what, v)
	case <-time.After(within):
	}
}

// issuer returns a function that issues certificates from a new authority.
func issuer(t testing.TB) func(certs.Role) *certs.Store {
	authority, err := certs.NewAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return func(role certs.Role) *certs.Store {
		dir := t.TempDir()
		issued := authority.Issue(dir, certs.Request{Role: role, Name: "x"})
		store, err := certs.Load(dir)
		if err := errors.Join(issued, err); err != nil {
			t.Fatal(err)
		}
		return store
	}
}

func TestEnvelopesArriveInOrderFromTheFirst(t *testing.T) {
	t.Parallel()
	for _, store := range []*certs.Store{nil, issuer(t)(certs.Server)} {
		a, b := startEnd(t, 1, "c", store), startEnd(t, 2, "c", store)
		for i := range 1000 {
			a.Send(2, b.address, wire.Entries, &wire.Envelope{Config: uint64(i), Raft: raftOf(i * 10)})
		}
		for i := range 1000 {
			if got := await(t, b.delivered, "an envelope"); got.Config != uint64(i) || len(got.Raft[0].Context) != i*10 {
				t.Fatalf("envelope %d arrived in place %d, with %d bytes", got.Config, i, len(got.Raft[0].Context))
			}
		}
	}
}

// There is more than the kernel will hold, and the receiver takes none of it until all has been written.
func TestAWriteWaitsForNoReceiverAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	const envelopes, bytes = 500, 50_000
	for _, store := range []*certs.Store{nil, issuer(t)(certs.Server)} {
		a, b := startEnd(t, 1, "c", store), startEnd(t, 2, "c", store)
		a.Write(2, b.address, wire.Entries, &wire.Envelope{})
		await(t, b.delivered, "the link")
		for _, queued := range []int{envelopes, 3} {
			for i := 1; i < envelopes; i++ {
				transmit := a.Write
				if i%queued == 0 {
					transmit = a.Send
				}
				transmit(2, b.address, wire.Entries, &wire.Envelope{Config: uint64(i), Raft: raftOf(bytes)})
			}
			for i := 1; i < envelopes; i++ {
				if got := await(t, b.delivered, "an envelope"); got.Config != uint64(i) {
					t.Fatalf("envelope %d arrived in place %d", got.Config, i)
				}
			}
		}
	}
}

func TestOnlyTheServerThatWasMeantHears(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		id      uint64
		cluster string
		hears   bool
	}{
		"a member":        {2, "c", true},
		"a spare":         {2, "", true},
		"a wiped server":  {3, "", false},
		"another member":  {3, "c", false},
		"another cluster": {2, "d", false},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startEnd(t, 1, "c", nil), startEnd(t, c.id, c.cluster, nil)
			a.keepSending(t, 2, b.address)
			if c.hears {
				await(t, b.delivered, "an envelope")
				return
			}
			for range 2 {
				if found := identityOf(await(t, a.strangers, "word of a stranger")); found != (identity{c.cluster, c.id}) {
					t.Fatalf("found %v", found)
				}
			}
			never(t, b.delivered, 10*time.Millisecond, "a stranger was given an envelope")
		})
	}
}

func TestAServerThatTakesANewIdBecomesAStranger(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	a.Send(2, b.address, wire.Control, &wire.Envelope{})
	await(t, b.delivered, "an envelope")
	b.become(3, "c")
	a.keepSending(t, 2, b.address)
	await(t, a.strangers, "word of a stranger")
	if dialer := identityOf(await(t, b.dialers, "an introduction")); dialer != (identity{"c", 1}) {
		t.Errorf("%v was introduced", dialer)
	}
}

func TestADeathIsReportedAndAGoodbyeIsNot(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	a.Send(2, b.address, wire.Control, &wire.Envelope{})
	await(t, b.delivered, "an envelope")

	a.mu.Lock()
	for _, k := range a.outgoing {
		k.queue.usedAt = time.Now().Add(-idleAfter)
	}
	a.mu.Unlock()
	never(t, b.closed, 2*maxSilence, "an idle link's end was taken for a death")
	a.mu.Lock()
	left := len(a.outgoing)
	a.mu.Unlock()
	if left != 0 {
		t.Fatal("the idle link was kept")
	}

	a.Send(2, b.address, wire.Control, &wire.Envelope{})
	await(t, b.delivered, "an envelope on a new link")
	a.Close()
	if id := await(t, b.closed, "word of the death"); id != 1 {
		t.Fatalf("%d was reported dead", id)
	}
}

func TestWhatCannotBeSentIsReported(t *testing.T) {
	t.Parallel()
	a, gone := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	gone.Close()
	a.Send(2, gone.address, wire.Entries, &wire.Envelope{})
	await(t, a.dropped, "word of a drop for want of a connection")

	b := startEnd(t, 3, "c", nil)
	a.Send(3, b.address, wire.Entries, &wire.Envelope{Raft: raftOf(MaxEnvelopeBytes)})
	a.Send(3, b.address, wire.Entries, &wire.Envelope{Config: 7})
	await(t, a.dropped, "word of a drop for size")
	if got := await(t, b.delivered, "the envelope behind it"); got.Config != 7 {
		t.Fatal("an envelope over the limit was delivered")
	}
}

func TestAReceiverThatFallsBehindKeepsItsLinkAndBoundsTheQueue(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	cable := layCable(t, b.address, 0)
	a.Send(2, cable.address, wire.Entries, &wire.Envelope{})
	await(t, b.delivered, "an envelope")

	megabyte := raftOf(1 << 20)
	for i := range 1000 {
		a.Send(2, cable.address, wire.Entries, &wire.Envelope{Config: uint64(i), Raft: megabyte})
	}
	time.Sleep(2 * maxSilence)
	for i := range maxQueuedBytes>>20 - 1 {
		if got := await(t, b.delivered, "an envelope"); got.Config != uint64(i) {
			t.Fatalf("envelope %d arrived in place %d", got.Config, i)
		}
	}
	await(t, a.dropped, "word of the drops")
	if n := cable.connections.Load(); n != 1 {
		t.Fatalf("the link was dialled %d times", n)
	}
}

func TestASilentLinkIsReplacedAndItsBacklogDropped(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	cable := layCable(t, b.address, 0)
	a.keepSending(t, 2, cable.address)
	await(t, b.delivered, "an envelope")

	cable.cut.Store(true)
	for over := time.After(3 * time.Second); cable.cut.Load(); {
		select {
		case <-b.delivered:
		case <-over:
			cable.cut.Store(false)
		}
	}
	healed := time.Now()
	sent := time.Unix(0, int64(await(t, b.delivered, "an envelope after the cut").Boot))
	if age := healed.Sub(sent); age > 2*staleAfter {
		t.Fatalf("an envelope from %v before the healing was delivered", age)
	}
}

// A burst would go in large packets, and where those are lost it would hold up all the gossip behind it.
func TestANewControlConnectionBeginsWithNoBacklog(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	cable := layCable(t, b.address, timing.Gossip) // The greeting takes two of these.
	for range 100 {
		a.Send(2, cable.address, wire.Control, &wire.Envelope{Raft: raftOf(100)})
	}
	a.keepSending(t, 2, cable.address)
	if first := await(t, b.delivered, "an envelope"); first.Raft != nil {
		t.Fatal("what was queued during the dial has been written all at once")
	}
}

// startBehindAQueue starts links whose every dial takes so long, and returns what reaches the other end. It is for a synctest bubble.
func startBehindAQueue(t *testing.T, dialTakes, pulsesApart time.Duration) (*Links, <-chan *wire.Envelope) {
	delivered := make(chan *wire.Envelope, 16)
	start := func(id uint64, dial func(context.Context, string) (net.Conn, error)) *Links {
		own := &pb.Description{Server: &pb.Server{Id: id}}
		return newLinks(Options{
			Dial:     dial,
			Log:      slog.New(slog.DiscardHandler),
			Describe: func() *pb.Description { return own },
			Deliver:  func(e *wire.Envelope, _ bool) { delivered <- e },
			Dropped:  func(uint64) {},
			Closed:   func(uint64) {},
		})
	}
	far := start(2, nil)
	near := start(1, func(ctx context.Context, _ string) (net.Conn, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(dialTakes):
		}
		ours, theirs := net.Pipe()
		far.running.Go(func() {
			if conn, g, err := far.welcome(theirs); err == nil {
				far.running.Go(func() { // The real pulses go by a timer that is outside the bubble.
					for writeOne(conn, pulseFrame, nil) == nil {
						time.Sleep(pulsesApart)
					}
				})
				far.receive(conn, g)
			}
		})
		return ours, nil
	})
	t.Cleanup(func() {
		near.stop()
		near.running.Wait()
		far.running.Wait()
	})
	return near, delivered
}

// Four round trips through a queue that a server's catching up has filled.
const slowDial = 700 * time.Millisecond

// Nothing sends a relayed call or its answer again, so its node would wait until the relay gave up.
func TestCallsAndAnswersOutwaitASlowDial(t *testing.T) {
	for lane := wire.Relay; lane <= wire.Bulk; lane++ {
		bubble.Test(t, func(t *testing.T) {
			links, delivered := startBehindAQueue(t, slowDial, pulseEvery)
			links.Send(2, "far", lane, &wire.Envelope{})
			await(t, delivered, "the envelope that caused the dial")
		})
	}
}

func TestEveryLaneIsDialledAsSoonAsAServerIsReached(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		links, delivered := startBehindAQueue(t, slowDial, pulseEvery)
		links.Send(2, "far", wire.Control, &wire.Envelope{})
		time.Sleep(2*slowDial + timing.Pulse)
		for lane := wire.Entries; lane <= wire.Bulk; lane++ {
			sent := time.Now()
			links.Send(2, "far", lane, &wire.Envelope{})
			await(t, delivered, "a lane's first envelope")
			if took := time.Since(sent); took > timing.Pulse {
				t.Errorf("the first envelope of lane %d took %v", lane, took)
			}
		}
	})
}

// Between two servers that never run together, a greeting takes four turns and a pulse two.
func TestALinkOutlastsThePausesThatItExpects(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const turn = 1500 * time.Millisecond
		links, delivered := startBehindAQueue(t, 4*turn, 2*turn)
		links.ExpectPauses(turn)
		links.Send(2, "far", wire.Control, &wire.Envelope{})
		time.Sleep(5 * turn)
		for range 10 {
			burst := cap(delivered) + 4 // The far end is then stuck.
			for range burst {
				links.Send(2, "far", wire.Control, &wire.Envelope{})
			}
			time.Sleep(2 * turn)
			for range burst {
				await(t, delivered, "what was sent during a pause")
			}
		}
	})
}

func TestASlowLinkConnectsAndStaysUp(t *testing.T) {
	t.Parallel()
	store := issuer(t)(certs.Server)
	a, b := startEnd(t, 1, "c", store), startEnd(t, 2, "c", store)
	cable := layCable(t, b.address, 300*time.Millisecond) // A greeting takes three times overtakeAfter.
	a.keepSending(t, 2, cable.address)
	await(t, b.delivered, "an envelope")
	control := func() net.Conn {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.controls[1]
	}
	receiveFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
			await(t, b.delivered, "an envelope")
		}
	}
	first := control()
	receiveFor(5 * maxSilence) // The other lanes open meanwhile, and need no dial when they come to be used.
	dials := cable.connections.Load()
	for lane := wire.Entries; lane <= wire.Bulk; lane++ {
		a.Send(2, cable.address, lane, &wire.Envelope{})
	}
	receiveFor(2 * maxSilence)
	if n := cable.connections.Load() - dials; n != 0 || control() != first {
		t.Fatalf("the links were dialled %d more times, and the Control lane went from %v to %v", n, first.RemoteAddr(), control().RemoteAddr())
	}
	never(t, b.closed, time.Millisecond, "a dial that was overtaken was taken for a death")
}

func TestOnlyServersOfThisVersionAreWelcomed(t *testing.T) {
	t.Parallel()
	issue := issuer(t)
	b := startEnd(t, 2, "c", issue(certs.Server))
	outsider := issuer(t)(certs.Server).ClientConfig()
	outsider.VerifyConnection = nil
	for name, c := range map[string]struct {
		config  *tls.Config
		version uint32
		welcome bool
	}{
		"a server":            {issue(certs.Server).ClientConfig(), wire.Version, true},
		"a later version":     {issue(certs.Server).ClientConfig(), wire.Version + 1, false},
		"an operator":         {issue(certs.Operator).ClientConfig(), wire.Version, false},
		"another authority's": {outsider, wire.Version, false},
		"no certificate":      {&tls.Config{InsecureSkipVerify: true}, wire.Version, false},
	} {
		conn, err := tls.Dial("tcp", b.address, c.config)
		if err != nil {
			t.Fatal(err)
		}
		greet(conn, &wire.Greeting{Version: c.version, ClusterId: "c", From: 1, To: 2})
		_, _, err = (&decoder{from: conn, limit: 1}).next()
		if pulsed := err == nil; pulsed != c.welcome {
			t.Errorf("%s: the first pulse: %v", name, err)
		}
		conn.Close()
	}
}

func TestSilentConnectionsCannotKeepAServerOut(t *testing.T) {
	t.Parallel()
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	silent := make([]net.Conn, maxStrangers+1)
	for i := range silent {
		var err error
		if silent[i], err = net.Dial("tcp", b.address); err != nil {
			t.Fatal(err)
		}
		defer silent[i].Close()
	}
	silent[0].SetDeadline(time.Now().Add(callers.HandshakeTimeout / 2))
	if _, err := silent[0].Read(make([]byte, 1)); err != io.EOF {
		t.Fatalf("the oldest was not pushed out: %v", err)
	}
	a.keepSending(t, 2, b.address)
	await(t, b.delivered, "an envelope")
}

func TestASnapshotConnectionCarriesOnlyItsOwnBytes(t *testing.T) {
	t.Parallel()
	store := issuer(t)(certs.Server)
	a, b := startEnd(t, 1, "c", store), startEnd(t, 2, "c", store)
	if _, err := a.DialSnapshot(t.Context(), 3, b.address); err == nil {
		t.Fatal("a stranger offered its snapshot")
	}
	ctx, cancel := context.WithCancel(t.Context())
	conn, err := a.DialSnapshot(ctx, 2, b.address)
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte("echo"))
	if got, err := io.ReadAll(io.LimitReader(conn, 4)); string(got) != "echo" {
		t.Fatalf("read %q, %v", got, err)
	}
}

// FuzzDecoders tries its input as a stream, and as the message in a sound frame, which the checksum
// would otherwise keep the fuzzer from ever reaching.
func FuzzDecoders(f *testing.F) {
	framed := func(k kind, m proto.Message) []byte {
		var stream bytes.Buffer
		writeOne(&stream, k, m)
		return stream.Bytes()
	}
	seed := &wire.Envelope{From: 1, Gossip: &wire.Gossip{Removed: true}}
	message, _ := proto.Marshal(seed)
	f.Add(message)
	f.Add(framed(envelopeFrame, seed))
	l := &Links{opts: Options{Deliver: func(*wire.Envelope, bool) {}}}
	f.Fuzz(func(t *testing.T, input []byte) {
		opaque := new(wire.Welcome)
		opaque.ProtoReflect().SetUnknown(input)
		for k := greetingFrame; k <= goodbyeFrame; k++ {
			sound := framed(k, opaque)
			if got, message, err := (&decoder{from: bytes.NewReader(sound), limit: MaxEnvelopeBytes}).next(); got != k || !bytes.Equal(message, input) {
				t.Fatalf("a frame of kind %d came back as kind %d with %x: %v", k, got, message, err)
			}
			for _, stream := range [][]byte{input, sound} {
				readOpening(bytes.NewReader(stream), greetingFrame, new(wire.Greeting))
				readOpening(bytes.NewReader(stream), welcomeFrame, new(wire.Welcome))
				l.deliver(&decoder{from: bytes.NewReader(stream), limit: maxGreetingBytes})
			}
		}
	})
}

// BenchmarkRoundTrip is the share of a ReadIndex batch that the links take.
func BenchmarkRoundTrip(b *testing.B) {
	for name, store := range map[string]*certs.Store{"plain": nil, "tls": issuer(b)(certs.Server)} {
		b.Run(name, func(b *testing.B) {
			leader, follower := startEnd(b, 1, "c", store), startEnd(b, 2, "c", store)
			heartbeat := &wire.Envelope{ClusterId: "c", From: 1, To: 2, Raft: raftOf(40)}
			b.ReportAllocs()
			for b.Loop() {
				leader.Send(2, follower.address, wire.Control, heartbeat)
				follower.Send(1, leader.address, wire.Control, <-follower.delivered)
				<-leader.delivered
			}
		})
	}
}

// The receiver's loop takes nothing here, as in a long turn.
func TestPulsesWaitForNoLoopAndEndWithTheServer(t *testing.T) {
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	a.keepSending(t, 2, b.address)
	pulsed := func() (came bool) {
		time.Sleep(2 * timing.Pulse)
		a.TakePulses(func(id uint64) { came = id == 2 })
		return came
	}
	for seen, began := 0, time.Now(); seen < 5; {
		if pulsed() {
			seen++
		}
		if time.Since(began) > patience {
			t.Fatalf("only %d pulses came", seen)
		}
	}
	b.become(3, "c")
	for began := time.Now(); pulsed(); {
		if time.Since(began) > patience {
			t.Fatal("a server that has gone still pulses")
		}
	}
}

func raftOf(bytes int) []*wire.Raft { return []*wire.Raft{{Context: make([]byte, bytes)}} }
