package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/frame"
	"tenure/internal/server/callers"
	"tenure/internal/server/sessions"
	"tenure/internal/storage/disk/disktest"
)

func (r *rig) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	disktest.Must(r.t, err)
	return listener
}

// A port that stopped accepting would answer too, but only once they had timed out, and with none pushed out.
func TestIdleConnectionsCannotSilenceTheHTTPPort(t *testing.T) {
	const room = 32
	r := newRig(t)
	r.callers = callers.NewLedger(callers.Limits{Cores: 1, Connections: room, Bytes: 1 << 30})
	listener := r.listen()
	defer r.startHTTP(listener)()
	for range 3 * room {
		idle, err := net.Dial("tcp", listener.Addr().String())
		disktest.Must(t, err)
		defer idle.Close()
	}
	response, err := (&http.Client{Timeout: patience}).Get("http://" + listener.Addr().String() + "/livez")
	disktest.Must(t, err)
	response.Body.Close()
	if totals := r.callers.Totals(); response.StatusCode != http.StatusOK || totals.Evictions < 2*room {
		t.Errorf("the probe got %s, and the ledger has %+v", response.Status, totals)
	}
}

func TestAPageFromAnotherSiteCannotCallAServerInPlainText(t *testing.T) {
	r := newRig(t)
	listener := r.listen()
	defer r.startHTTP(listener)()
	for host, want := range map[string]int{"rebound.example:7402": http.StatusForbidden, "localhost:7402": http.StatusOK, "[::1]:7402": http.StatusOK} {
		request, _ := http.NewRequest(http.MethodPost, "http://"+listener.Addr().String()+"/v1/cluster/describe", nil)
		request.Host = host
		request.Header.Set("Origin", "http://"+host)
		response, err := http.DefaultClient.Do(request)
		disktest.Must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a page from %s got %s", host, response.Status)
		}
	}
}

// A browser sends no Origin with a GET to what it takes for the page's own site.
func TestAPageFromAnotherSiteCannotReadAServerInPlainText(t *testing.T) {
	r := newRig(t)
	listener := r.listen()
	defer r.startHTTP(listener)()
	for path, want := range map[string]int{"/metrics": http.StatusForbidden, "/debug/pprof/heap": http.StatusForbidden, "/": http.StatusForbidden, "/livez": http.StatusOK} {
		request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		request.Host = "rebound.example:7402"
		response, err := http.DefaultClient.Do(request)
		disktest.Must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%s got %s", path, response.Status)
		}
	}
}

// dialRig connects to the gRPC port of a new server.
func dialRig(t *testing.T) (context.Context, *grpc.ClientConn) {
	r := newRig(t)
	listener := r.listen()
	t.Cleanup(r.startGRPC(listener, r.poller))
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	disktest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx, conn
}

func TestAMessageThatIsNotDecodedIsRefusedAsInvalid(t *testing.T) {
	ctx, conn := dialRig(t)
	for fault, encoded := range map[string]string{
		"too many fields": strings.Repeat("\xf8\x07\x01", pb.MaxFields+1),
		"cut short":       "\x0a\x05a",
		"not UTF-8":       "\x0a\x01\xff",
	} {
		for _, method := range []string{pb.NodeService_Stand_FullMethodName, pb.LeaseService_Watch_FullMethodName, "/tenure.v1.SessionService/" + pb.SessionService_ServiceDesc.Streams[0].StreamName} {
			request := new(pb.StatusRequest)
			request.ProtoReflect().SetUnknown([]byte(encoded))
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
			disktest.Must(t, err)
			for err = stream.SendMsg(request); err == nil; {
				err = stream.RecvMsg(new(pb.Delivery))
			}
			if status.Code(err) != codes.InvalidArgument || pb.RefusalOf(err).GetReason() != pb.Reason_INVALID {
				t.Errorf("%s, %s: %v", method, fault, err)
			}
		}
	}
}

func TestAGRPCCallCannotBringMegabytesOfHeaders(t *testing.T) {
	ctx, conn := dialRig(t)
	for _, c := range []struct {
		bytes int
		want  codes.Code
	}{{1 << 10, codes.OK}, {1 << 20, codes.Internal}} {
		_, err := pb.NewClusterServiceClient(conn).Describe(metadata.AppendToOutgoingContext(ctx, "x", strings.Repeat("x", c.bytes)), &pb.DescribeRequest{})
		if status.Code(err) != c.want {
			t.Errorf("with %d bytes of headers: %v", c.bytes, err)
		}
	}
}

// Each is far within the bounds of one connection.
func TestUnfinishedRequestsAreBoundedOverAllConnections(t *testing.T) {
	const room, each = 4 << 20, 1 << 20
	r := newRig(t)
	r.callers = callers.NewLedger(callers.Limits{Cores: 1, Connections: 1000, Bytes: room})
	poller, err := sessions.Start(r.openPolled, r.host.Rouse)
	disktest.Must(t, err)
	defer poller.Close()
	json, framed := r.listen(), r.listen()
	defer r.startHTTP(json)()
	defer r.startGRPC(framed, poller)()
	whole := new(strings.Builder)
	disktest.Must(t, frame.Write(whole, make([]byte, each+1)))
	for port, request := range map[net.Listener]string{
		json:   "POST /v1/meta/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2000000\r\n\r\n" + strings.Repeat(" ", each),
		framed: pb.SessionPreface + whole.String()[:each],
	} {
		before := r.callers.Totals().Evictions
		for range 12 {
			conn, err := net.Dial("tcp", port.Addr().String())
			disktest.Must(t, err)
			defer conn.Close()
			_, _ = io.WriteString(conn, request) // It may be the one to make way.
		}
		for began := time.Now(); r.callers.Totals().Evictions < before+6; time.Sleep(time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatalf("of %.20q the ledger has %+v", request, r.callers.Totals())
			}
		}
	}
}

func TestARequestThatStallsInTheMiddleOfALineIsNotRefusedAsInvalid(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	listener := r.listen()
	defer r.startHTTP(listener)()
	stalled := map[string]net.Conn{"POST /v1/lea": nil, "POST /v1/lease/get HTTP/1.1\r\nHo": nil}
	for head := range stalled {
		conn, err := net.Dial("tcp", listener.Addr().String())
		disktest.Must(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, head)
		disktest.Must(t, err)
		stalled[head] = conn
	}
	for head, conn := range stalled {
		disktest.Must(t, conn.SetReadDeadline(time.Now().Add(callers.HandshakeTimeout+patience)))
		if answer, err := io.ReadAll(conn); len(answer) > 0 || err != nil {
			t.Errorf("%q is answered with %q (%v)", head, answer, err)
		}
	}
}
