package api

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
	"tenure/internal/server/host"
)

// idleServer has a host with no replica, so what is put in its inbox stays there.
func idleServer() *server {
	h := &host.Server{Options: host.Options{Log: slog.New(slog.DiscardHandler)}, Clock: host.NewClock()}
	h.Callers = callers.NewLedger(callers.Limits{Cores: 1, Connections: 8, Bytes: 1 << 40})
	h.Inbox.Open()
	return newFrontend(h).server
}

// newConn has a ledger to itself, in which it has all the room that there is.
func newConn() *callers.Conn {
	return enter(callers.NewLedger(callers.Limits{Cores: 1 << 10, Connections: 1, Bytes: 1 << 40}))
}

func enter(ledger *callers.Ledger) *callers.Conn {
	conn, _ := net.Pipe()
	return ledger.Enter(conn)
}

// delivered takes all that the stream has to send.
func delivered(t *testing.T, c *stream) (answers []*pb.Answer) {
	for {
		d, err := c.Next()
		if err != nil {
			t.Fatal(err)
		} else if d == nil {
			return answers
		}
		answers = append(answers, d.(*pb.Delivery).Answers...)
	}
}

// A gRPC stream whose caller does not read is stuck in a send, and cannot be ended when the certificate does.
func TestAStreamTakesOnlyWhatItsCertificateAllows(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for caller, want := range map[certs.Caller]pb.Reason{
		{Role: certs.Node, Name: "n", Expires: later}:                        pb.Reason_REASON_UNSPECIFIED,
		{Role: certs.Node, Name: "other", Expires: later}:                    pb.Reason_FORBIDDEN,
		{Role: certs.Reader, Name: "n", Expires: later}:                      pb.Reason_FORBIDDEN,
		{Role: certs.Node, Name: "n", Expires: time.Now().Add(-time.Second)}: pb.Reason_UNAUTHENTICATED,
	} {
		s := idleServer()
		c := s.openStream(newConn(), &caller, func() {}, func() {})
		if err := c.Receive(wire.Encode(&pb.Calls{Calls: []*pb.Call{{Id: 7, Request: &pb.Call_Put{Put: &pb.PutRequest{Node: "n"}}}}})); err != nil {
			t.Fatal(err)
		}
		var got []pb.Reason
		s.host.Inbox.Drain(0, 0, func(_ pb.Class, taken []hosting.Arrival) { got = append(got, make([]pb.Reason, len(taken))...) })
		for _, answer := range delivered(t, c) {
			got = append(got, answer.GetRefusal().GetReason())
		}
		if c.Close(); len(got) != 1 || got[0] != want {
			t.Errorf("the put of %v, who expires at %v, met %v; want %v", caller, caller.Expires, got, want)
		}
	}
}

func TestAStreamThatIsBehindLosesLargeReadsAndNothingElse(t *testing.T) {
	reads := uint64(4 * policy.UnsentBytes / pb.MaxValueBytes)
	c, value := idleServer().openStream(newConn(), nil, func() {}, nil), make([]byte, pb.MaxValueBytes)
	kind := pb.CallOf(&pb.GetMetaRequest{}).Kind()
	for id := range reads {
		c.session.push(replica.Reply{Kind: kind, Answer: &pb.Answer{Id: id, Response: &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: value}}}})
	}
	c.session.push(replica.Reply{Answer: &pb.Answer{Id: reads}})
	answers := delivered(t, c)
	if len(answers) != int(reads)+1 || answers[0].GetGetMeta() == nil || answers[reads].GetRefusal() != nil {
		t.Fatalf("there are %d answers, or the first or last is refused", len(answers))
	}
	for id, a := range answers[:reads] {
		if a.Id != uint64(id) || a.GetGetMeta() == nil && a.GetRefusal().GetReason() != pb.Reason_OVERLOADED {
			t.Errorf("answer %d has id %d, and refusal %v", id, a.Id, a.GetRefusal())
		}
	}
}

func TestAStreamThatIsNeverReadIsEnded(t *testing.T) {
	c, reply := idleServer().openStream(newConn(), nil, func() {}, nil), replica.Reply{Answer: &pb.Answer{}}
	fit := policy.UnsentBytes / reply.Size()
	for range 2 * fit {
		c.session.push(reply)
	}
	kept := c.session.unsent.Len()
	if _, err := c.Next(); err == nil || kept > fit+1 {
		t.Errorf("it keeps %d answers, and says %v", kept, err)
	}
}

func TestAStreamIsToldWhenTheSameLeaderIsElectedAgain(t *testing.T) {
	s := idleServer()
	c := s.openStream(newConn(), nil, func() {}, nil)
	for _, term := range []uint64{2, 3} {
		s.sessions.show(&pb.View{Server: 1, Leader: 1, Term: term, Serving: true})
		if d, err := c.Next(); d == nil || d.(*pb.Delivery).View.GetTerm() != term {
			t.Errorf("in term %d the stream delivers %v, %v", term, d, err)
		}
	}
}

func TestAFrameOfTooManyCallsIsNotTakenIn(t *testing.T) {
	for calls, want := range map[int]int{maxCallsInFrame: maxCallsInFrame, maxCallsInFrame + 1: 0} {
		s := idleServer()
		c := s.openStream(newConn(), nil, func() {}, nil)
		err := c.Receive(wire.Encode(&pb.Calls{Calls: slices.Repeat([]*pb.Call{{}}, calls)}))
		taken := len(delivered(t, c)) // Those beyond its share.
		for s.host.Inbox.Drain(0, 0, func(_ pb.Class, some []hosting.Arrival) { taken += len(some) }) {
		}
		if taken != want || (err == nil) != (want > 0) {
			t.Errorf("%d of %d calls were taken in, with %v", taken, calls, err)
		}
	}
}

type fakeConnection chan struct{}

func (fakeConnection) Account() *callers.Conn { return newConn() }
func (fakeConnection) Wake()                  {}
func (fakeConnection) Flush()                 {}
func (l fakeConnection) HangUp()              { close(l) }

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	s, hungUp := idleServer(), make(fakeConnection)
	s.Certs = &certs.Store{}
	cert := &x509.Certificate{Subject: pkix.Name{CommonName: "n", OrganizationalUnit: []string{"node"}}, NotAfter: time.Now().Add(time.Second)}
	cert.URIs = []*url.URL{{Scheme: "tenure", Host: "prefix", Path: "/kv/"}}
	proof := credentials.TLSInfo{State: tls.ConnectionState{HandshakeComplete: true, PeerCertificates: []*x509.Certificate{cert}}}
	session, err := s.openPolled(hungUp, proof)
	if err != nil {
		t.Fatal(err)
	}
	select {
	case <-hungUp:
		session.Close()
	case <-time.After(20 * time.Second):
		t.Fatal("the connection outlived its certificate")
	}
	for _, proof := range []credentials.AuthInfo{proof, nil} {
		if _, err := s.openPolled(hungUp, proof); err == nil || s.sessions.count() > 0 {
			t.Errorf("a connection was opened with %v", proof)
		}
	}
}
