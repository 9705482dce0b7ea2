//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
)

// httpAddress is where the node whose PostgreSQL is at an address reports. Nothing there changes anything.
func httpAddress(address string, offset int) string {
	host, port, _ := net.SplitHostPort(address) // It is a member's, and so has been checked.
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}

// serveHTTP answers until it is stopped. Any method will do, since load balancers ask with GET, HEAD and OPTIONS.
func (r *reporter) serveHTTP() (stop func(), err error) {
	listener, err := net.Listen("tcp", httpAddress(r.node.Address, r.node.HTTPOffset))
	if err != nil {
		return nil, fmt.Errorf("serve HTTP, at the port of --address plus --http-offset: %w", err)
	}
	mux := http.NewServeMux()
	// It does not ask PostgreSQL, so a busy primary is not taken out of service.
	mux.HandleFunc("/primary", func(w http.ResponseWriter, _ *http.Request) { verdict(w, r.isPrimary()) })
	mux.HandleFunc("/replica", func(w http.ResponseWriter, request *http.Request) {
		self := r.report(request.Context(), false)
		verdict(w, self.Role == isReplica && self.Whole)
	})
	mux.HandleFunc("/status", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(r.report(request.Context(), true)) // The client has gone.
	})
	mux.HandleFunc("/metrics", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		r.report(request.Context(), true).writeMetrics(w)
	})
	server := &http.Server{Handler: mux, ReadTimeout: answerTime, WriteTimeout: patience, IdleTimeout: 10 * patience}
	go server.Serve(listener)
	return func() { _ = server.Close() }, nil
}

func verdict(w http.ResponseWriter, yes bool) {
	if !yes {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (r report) writeMetrics(w io.Writer) {
	one := map[bool]uint64{true: 1}
	for _, m := range []struct {
		name, help string
		value      uint64
	}{
		{"primary", "1 if this node leads.", one[r.Role == isPrimary]},
		{"committing", "1 if it leads, and has just made a commit that a standby acknowledged.", one[r.Committing]},
		{"replica", "1 if it streams from the primary, and could take over.", one[r.Role == isReplica && r.Whole]},
		{"token", "The token of the latest reign in its WAL. It rises at each failover.", r.Token},
		{"wal_received_bytes", "Where its WAL ends.", uint64(r.Received)},
		{"wal_replayed_bytes", "How much of that a query sees.", uint64(r.Replayed)},
		{"pending_restart", "Settings that have been changed, and wait for a restart.", uint64(len(r.PendingRestart))},
		{"setting_mistakes", "Settings that would keep it from starting, or could lose rows.", uint64(len(r.Mistakes))},
	} {
		fmt.Fprintf(w, "# HELP tenure_postgres_%[1]s %[2]s\n# TYPE tenure_postgres_%[1]s gauge\ntenure_postgres_%[1]s{shard=%[3]q,node=%[4]q} %[5]d\n",
			m.name, m.help, r.Shard, r.Node, m.value)
	}
}

// survey has a report for each address, if only that it is unreachable.
func survey(ctx context.Context, addresses []string, offset int) []report {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	reports := make([]report, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			if err := reports[i].fetch(ctx, address, offset); err != nil {
				reports[i] = report{Address: address, Role: unreachable, Trouble: err.Error()}
			}
		})
	}
	asking.Wait()
	return reports
}

// direct uses no proxy that the environment may name.
var direct = http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (r *report) fetch(ctx context.Context, address string, offset int) error {
	request, err := http.NewRequestWithContext(ctx, "GET", "http://"+httpAddress(address, offset)+"/status", nil)
	if err != nil {
		return err
	}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(r) != nil || r.Address != address {
		return fmt.Errorf("something else answers at %s: is --http-offset the node's?", request.URL.Host)
	}
	return nil
}
