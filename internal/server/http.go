package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/netutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// Half of reservedFiles. HTTP is for scripts and people; a fleet uses sessions.
const maxHTTPConnections = reservedFiles / 2

func (s *server) startHTTP(listener net.Listener) (stop func()) {
	mux := http.NewServeMux()
	for _, service := range s.services() {
		noun := strings.TrimSuffix(strings.TrimPrefix(service.desc.ServiceName, "tenure.v1."), "Service")
		for _, method := range service.desc.Methods {
			mux.Handle("POST "+strings.ToLower("/v1/"+noun+"/"+method.MethodName), s.jsonCall(service.impl, method))
		}
	}
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		s.writeRefusal(w, r, pb.Refuse(pb.Reason_NOT_FOUND, "there is no call %s %q; calls are POST /v1/NOUN/VERB", r.Method, r.URL.Path))
	})
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if d := s.description(); !s.ready() {
			http.Error(w, fmt.Sprintf("not ready: stage %v, leader %q", d.Stage, d.Leader), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	s.handleObservers(mux)
	h := &http.Server{
		// A browser that has a certificate for the status page would show it for any other site's form too.
		Handler:  http.NewCrossOriginProtection().Handler(mux),
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug), MaxHeaderBytes: 16 << 10,
		ReadHeaderTimeout: handshakeTimeout, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 30 * time.Second,
	}
	listener = netutil.LimitListener(listener, maxHTTPConnections)
	if s.Certs != nil {
		listener = tls.NewListener(listener, s.Certs.ServerConfig())
	}
	go h.Serve(listener)
	return func() { h.Close() }
}

// jsonCall serves a gRPC method as JSON. It goes through the same handler, so the two cannot differ.
func (s *server) jsonCall(impl any, method grpc.MethodDesc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		decode := func(request any) error {
			body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, pb.MaxMessageBytes))
			if err == nil && len(body) > 0 {
				err = protojson.Unmarshal(body, request.(proto.Message))
			}
			return err
		}
		response, err := method.Handler(impl, callContext(r), decode, nil)
		switch refusal := pb.RefusalOf(err); {
		case refusal != nil:
			s.writeRefusal(w, r, refusal)
		case err != nil:
			s.writeRefusal(w, r, pb.Refuse(pb.Reason_INVALID, "the body is not this call's request: %s", strings.ToValidUTF8(err.Error(), "?")))
		default:
			writeJSON(w, http.StatusOK, response.(proto.Message))
		}
	}
}

// callContext says of an HTTP request what gRPC would say of a call.
func callContext(r *http.Request) context.Context {
	p, ctx := &grpcpeer.Peer{}, r.Context()
	if address, err := net.ResolveTCPAddr("tcp", r.RemoteAddr); err == nil {
		p.Addr = address
	}
	if r.TLS != nil {
		p.AuthInfo = credentials.TLSInfo{State: *r.TLS}
	}
	if cluster := r.Header.Get(pb.ClusterHeader); cluster != "" {
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(pb.ClusterHeader, cluster))
	}
	return grpcpeer.NewContext(ctx, p)
}

func (s *server) writeRefusal(w http.ResponseWriter, r *http.Request, refusal *pb.Refusal) {
	status := refusal.Reason.HTTPStatus()
	for _, server := range s.status.Load().View.Configuration.GetServers() {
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
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n'))
}
