package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
	"tenure/internal/server/host"
)

func (s *server) startHTTP(listener net.Listener) (stop func()) {
	mux := http.NewServeMux()
	for _, service := range s.services() {
		noun := strings.TrimSuffix(strings.TrimPrefix(service.desc.ServiceName, "tenure.v1."), "Service")
		for _, method := range service.desc.Methods {
			mux.Handle("POST "+strings.ToLower("/v1/"+noun+"/"+method.MethodName), s.jsonCall(service.impl, method, methodRights["/"+service.desc.ServiceName+"/"+method.MethodName]))
		}
	}
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		s.writeRefusal(w, r, pb.Refuse(pb.Reason_NOT_FOUND, "there is no call %s %q; calls are POST /v1/NOUN/VERB", r.Method, r.URL.Path))
	})
	s.handleProbes(mux)
	s.handleObservers(mux)
	h := &http.Server{
		// A browser that has a certificate for the status page would show it for any other site's form too.
		Handler:  s.onlyProbesForStrangers(metered(http.NewCrossOriginProtection().Handler(s.againstRebinding(listener.Addr(), mux)))),
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: callers.HandshakeTimeout, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 30 * time.Second,
	}
	listener = curtListener{s.callers.Listen(listener)}
	if s.Certs != nil {
		listener = tls.NewListener(listener, s.Certs.ServerConfigForProbes())
	}
	go h.Serve(listener)
	return func() { h.Close() }
}

type curtListener struct{ net.Listener }

func (l curtListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &curtConn{Conn: conn}, nil
}

// A curtConn closes a connection whose read has timed out. Otherwise net/http would take half a line for a whole one, and answer 400. That tells the
// caller not to try again, although it may only have been paused.
type curtConn struct {
	net.Conn
	interrupted atomic.Bool // The deadline was past when it was set, which is how net/http ends a read of its own.
}

func (c *curtConn) SetReadDeadline(t time.Time) error {
	c.interrupted.Store(!t.IsZero() && t.Before(time.Now()))
	return c.Conn.SetReadDeadline(t)
}

func (c *curtConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.interrupted.Load() {
		c.Close()
	}
	return n, err
}

// againstRebinding guards a server that listens on loopback in plain text against DNS rebinding. A web site can point its own name at loopback, and a
// browser then lets the site's pages call this server. The browser still sends the site's name as the Host, so an unknown Host is refused.
func (s *server) againstRebinding(at net.Addr, next http.Handler) http.Handler {
	if address, _ := netip.ParseAddrPort(at.String()); s.Certs != nil || !address.Addr().IsLoopback() {
		return next
	}
	own := (&url.URL{Host: s.host.Self.HttpAddress}).Hostname()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked := (&url.URL{Host: r.Host}).Hostname()
		ours := asked == "" || strings.EqualFold(asked, own) || strings.EqualFold(asked, "localhost") || net.ParseIP(asked) != nil
		if !ours && worthGuarding(r) {
			s.writeRefusal(w, r, s.refused(pb.Refuse(pb.Reason_FORBIDDEN, "a server in plain text does not answer to %.255q, which a web page could have chosen; ask %s", asked, s.host.Self.HttpAddress)))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// worthGuarding is false for a POST with no Origin, which no browser sends, and for the probes, which reveal nothing secret.
func worthGuarding(r *http.Request) bool {
	probe := slices.Contains([]string{"/livez", "/readyz", "/health", "/version"}, r.URL.Path)
	return r.Header.Get("Origin") != "" || r.Method != http.MethodPost && !probe
}

// costOf charges a call or a probe as one request, and anything else as a whole page.
func costOf(r *http.Request) time.Duration {
	if strings.HasPrefix(r.URL.Path, "/v1/") || strings.HasPrefix(r.URL.Path, "/v3") || r.URL.Path == "/livez" || r.URL.Path == "/readyz" {
		return backpressure.RequestCost
	}
	return backpressure.PageCost
}

// metered charges each request to its caller.
func metered(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn := callers.At(localAddress(r))
		conn.Greet(certs.Proven(r.TLS))
		if conn.Pay(costOf(r)) == nil {
			next.ServeHTTP(holdingWriter{w, conn}, r)
		}
	}
}

func localAddress(r *http.Request) net.Addr {
	return r.Context().Value(http.LocalAddrContextKey).(net.Addr)
}

// A holdingWriter counts an answer among its caller's held bytes, until the kernel has taken it.
type holdingWriter struct {
	http.ResponseWriter
	conn *callers.Conn
}

func (w holdingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w holdingWriter) Write(b []byte) (int, error) {
	w.conn.Hold(len(b))
	defer w.conn.Hold(-len(b))
	return w.ResponseWriter.Write(b)
}

// A holdingReader counts a request's body among its caller's held bytes, as it arrives.
type holdingReader struct {
	io.Reader
	conn *callers.Conn
	held int
}

func (r *holdingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.held += n
	r.conn.Hold(n)
	return n, err
}

var errNoBody = errors.New("the body has not all come")

func readJSON(conn *callers.Conn, body io.Reader, into proto.Message) error {
	holding := &holdingReader{Reader: body, conn: conn}
	text, err := io.ReadAll(holding)
	defer conn.Hold(-holding.held)
	if err != nil && !errors.As(err, new(*http.MaxBytesError)) {
		return errNoBody
	}
	if err != nil || len(text) == 0 {
		return err
	}
	return conn.InTurn(func() error { return decodeJSON(conn, text, into) })
}

// jsonCall serves a gRPC method as JSON. It goes through the same handler, so the two cannot differ.
func (s *server) jsonCall(impl any, method grpc.MethodDesc, right pb.Right) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := context.WithValue(callContext(r), answerHeader{}, w.Header())
		decode := func(request any) error {
			if err := s.requireRight(ctx, right); err != nil {
				return err
			}
			return readJSON(connOf(ctx), http.MaxBytesReader(w, r.Body, pb.MaxMessageBytes), request.(proto.Message))
		}
		response, err := method.Handler(impl, ctx, decode, nil)
		if cluster := s.host.Status.Load().View.GetConfiguration().GetClusterId(); cluster != "" {
			w.Header().Set(pb.AnsweredByHeader, cluster)
		}
		switch refusal := pb.RefusalOf(err); {
		case refusal != nil:
			s.writeRefusal(w, r, refusal)
		case errors.Is(err, errNoBody):
			panic(http.ErrAbortHandler) // It closes the connection. INVALID is final, and the caller may only have been paused.
		case err != nil:
			s.writeRefusal(w, r, pb.Refuse(pb.Reason_INVALID, "the body is not this call's request: %.1000s", strings.ToValidUTF8(err.Error(), "?")))
		case right == pb.ByAnyone && proto.Size(response.(proto.Message)) > host.LargeAnswer:
			s.writeLargeRead(w, r, response.(proto.Message))
		default:
			writeJSON(w, http.StatusOK, response.(proto.Message))
		}
	}
}

// writeLargeRead writes a large answer, or a refusal if the server is too busy encoding others. That is safe because a read can be repeated.
func (s *server) writeLargeRead(w http.ResponseWriter, r *http.Request, response proto.Message) {
	conn := callers.At(localAddress(r))
	sent := sending(conn, response)
	defer sent()
	ctx, cancel := context.WithTimeout(r.Context(), timing.HeldBack)
	defer cancel()
	var body []byte
	var err error
	if conn.Encode(ctx, func() { body, err = encodeJSON(response) }) {
		writeEncoded(w, http.StatusOK, body, err)
	} else {
		s.writeRefusal(w, r, s.refused(policy.Overdue()))
	}
}

// callContext gives an HTTP request the peer and the headers that a gRPC call has in its context, so that one handler serves both.
func callContext(r *http.Request) context.Context {
	p, ctx := &grpcpeer.Peer{LocalAddr: localAddress(r)}, r.Context()
	if r.TLS != nil {
		p.AuthInfo = credentials.TLSInfo{State: *r.TLS}
	}
	headers := metadata.MD{}
	for _, name := range []string{pb.ClusterHeader, pb.StampHeader, pb.AnyServerHeader, pb.VersionHeader} {
		if value := r.Header.Get(name); value != "" {
			headers.Set(name, value)
		}
	}
	ctx = metadata.NewIncomingContext(ctx, headers)
	return grpcpeer.NewContext(ctx, p)
}

func (s *server) writeRefusal(w http.ResponseWriter, r *http.Request, refusal *pb.Refusal) {
	status := refusal.Reason.HTTPStatus()
	for _, server := range s.host.Status.Load().View.Configuration.GetServers() {
		if server.Address == refusal.Leader {
			scheme := "http://"
			if s.Certs != nil {
				scheme = "https://"
			}
			status = http.StatusTemporaryRedirect
			w.Header().Set("Location", scheme+server.HttpAddress+r.URL.Path)
		}
	}
	// On a redirect the header would ask the caller to wait before following it.
	if refusal.RetryAfter != nil && status != http.StatusTemporaryRedirect {
		w.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(refusal.RetryAfter.AsDuration().Seconds()))))
	}
	writeJSON(w, status, refusal)
}

func writeJSON(w http.ResponseWriter, status int, m proto.Message) {
	body, err := encodeJSON(m)
	writeEncoded(w, status, body, err)
}

func encodeJSON(m proto.Message) ([]byte, error) {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	return append(body, '\n'), err
}

func writeEncoded(w http.ResponseWriter, status int, body []byte, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
