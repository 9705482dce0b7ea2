package sidecar

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"tenure/internal/network/gate"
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
	server := s.healthServer()
	go server.Serve(gate.New(listener))
	return func() { server.Close() }, nil
}

// callerKey is that of the *gate.Conn in a request's context.
type callerKey struct{}

// healthServer has no ServeMux, which would redirect some paths. A proxy takes that for a pass. Any method will do, since HAProxy's default
// is OPTIONS.
func (s *sidecar) healthServer() *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Context().Value(callerKey{}).(*gate.Conn).Spoke("")
			w.Header().Set("Cache-Control", "no-store")
			role, shard, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
			if err := s.hasRole(role, shard); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			} else {
				fmt.Fprintln(w, role)
			}
		}),
		ConnContext:                  func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, callerKey{}, c) },
		DisableGeneralOptionsHandler: true,
		MaxHeaderBytes:               maxRecord,
		ReadTimeout:                  callTime, WriteTimeout: longestCommit, IdleTimeout: longestCommit,
	}
}

func (s *sidecar) hasRole(role, shard string) error {
	switch k := s.keeperOf(shard); {
	case role != "primary" && role != "replica", shard == "":
		return errors.New("ask for /primary/SHARD or /replica/SHARD")
	case k == nil:
		return errors.New("the node has no replica of that shard")
	case role == "primary":
		return k.isPrimary()
	default:
		return k.isReplica()
	}
}
