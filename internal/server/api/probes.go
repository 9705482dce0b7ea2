package api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	pb "tenure/api/tenure/v1"
	"tenure/internal/server/callers"
)

func alive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") }

func (s *server) handleProbes(mux *http.ServeMux) {
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, r *http.Request) {
		if s.holdsBack() {
			w.Header().Set(holdsBackHeader, "yes")
		}
		alive(w, r)
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !s.ready() {
			http.Error(w, fmt.Sprintf("not ready until it keeps up with a leader: stage %v", s.host.Status.Load().Description.Stage), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
}

// onlyProbesForStrangers lets a caller that has no certificate, such as a kubelet, make one probe and nothing else. The ledger is never told that such
// a connection's handshake has ended, so the connection stays within the limits on handshakes.
func (s *server) onlyProbesForStrangers(next http.Handler) http.HandlerFunc {
	probes := http.NewServeMux()
	s.handleProbes(probes)
	probes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.writeRefusal(w, r, s.refused(pb.Refuse(pb.Reason_UNAUTHENTICATED, "no certificate was presented, and only /livez and /readyz need none")))
	})
	return func(w http.ResponseWriter, r *http.Request) {
		if s.Certs == nil || len(r.TLS.PeerCertificates) > 0 {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		probes.ServeHTTP(w, r)
	}
}

// StandIn answers on the HTTP port that the server is alive, and refuses everything else.
func (s *server) StandIn(listener net.Listener) (stop func()) {
	listener = s.callers.Listen(listener)
	if s.Certs != nil {
		listener = tls.NewListener(listener, s.Certs.ServerConfigForProbes())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", alive)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "1")
		writeJSON(w, http.StatusServiceUnavailable, pb.Refuse(pb.Reason_NOT_LEADER, "this server is replacing a damaged state; ask another").After(policy.RetryHint()))
	})
	h := &http.Server{
		Handler: mux, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		MaxHeaderBytes: maxHeaderBytes, ReadTimeout: callers.HandshakeTimeout, WriteTimeout: callers.HandshakeTimeout,
	}
	h.SetKeepAlivesEnabled(false)
	go h.Serve(listener)
	return func() { listener.Close(); h.Close() }
}
