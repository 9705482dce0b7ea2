package server

import (
	"fmt"
	"net/http"

	pb "tenure/api/tenure/v1"
)

func (s *server) handleProbes(mux *http.ServeMux) {
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !s.ready() {
			http.Error(w, fmt.Sprintf("not ready until it keeps up with a leader: stage %v", s.status.Load().Description.Stage), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
}

// onlyProbesForStrangers lets a caller that has no certificate, such as a kubelet, make one probe and nothing else. It is never
// greeted, so the ledger takes it for a handshake that goes on, and it can cost no more than one.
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
