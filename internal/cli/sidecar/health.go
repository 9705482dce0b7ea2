package sidecar

import (
	"fmt"
	"net"
	"net/http"
)

// serveHealth answers proxies and probes, with 200 only while the database has the role that they ask about.
func (s *sidecar) serveHealth() (enough func(), _ error) {
	if s.options.HealthAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", s.options.HealthAddress)
	if err != nil {
		return func() {}, fmt.Errorf("--health-listen: %w", err)
	}
	mux := http.NewServeMux()
	for role, check := range map[string]func(*keeper) error{"primary": (*keeper).isPrimary, "replica": (*keeper).isReplica} {
		mux.HandleFunc("/"+role+"/{shard...}", func(w http.ResponseWriter, r *http.Request) { // HAProxy's default method is OPTIONS.
			w.Header().Set("Cache-Control", "no-store")
			if k := s.keeperOf(r.PathValue("shard")); k == nil {
				http.Error(w, "the node has no replica of that shard", http.StatusServiceUnavailable)
			} else if err := check(k); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			} else {
				fmt.Fprintln(w, role)
			}
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: callTime, WriteTimeout: longestCommit, IdleTimeout: longestCommit}
	go server.Serve(listener)
	return func() { server.Close() }, nil
}
