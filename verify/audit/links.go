package main

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// authority is where the cluster's certificates are kept.
func (c *cluster) authority() string { return filepath.Join(c.dir, "data", "certs") }

// issue makes a certificate, and returns the configuration that presents it.
func issue(authority, role, name string) *tls.Config {
	shards := "--all-shards"
	if name == aheadIntruder {
		shards = "--prefix=" + aheadPrefix
	}
	run(*program, "certs", "issue", role, name, "--dir", authority, shards)
	config, err := client.LoadTLS(filepath.Join(authority, role+"-"+name))
	must(err)
	return config
}

// Links are one caller's connections, which all present one certificate. They are made on first use.
type links struct {
	tls   *tls.Config
	web   *http.Transport  // It follows no redirect, so each copy is recorded with the server that answered it.
	heard func(*pb.Notice) // Optional. It must not block.

	linking  sync.Mutex
	conns    map[*server]*grpc.ClientConn
	sessions map[*server]*session
}

func newLinks(config *tls.Config) *links {
	web := &http.Transport{MaxIdleConnsPerHost: 64, TLSClientConfig: config.Clone()}
	web.TLSClientConfig.NextProtos = []string{"http/1.1"}
	return &links{tls: config, web: web, conns: map[*server]*grpc.ClientConn{}, sessions: map[*server]*session{}}
}

func (l *links) conn(to *server) *grpc.ClientConn {
	l.linking.Lock()
	defer l.linking.Unlock()
	if l.conns[to] == nil {
		redial := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond}
		conn, err := grpc.NewClient(to.Address(), grpc.WithTransportCredentials(credentials.NewTLS(l.tls)), grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: patience}),
			grpc.WithIdleTimeout(2*patience)) // Or it would dial a server that is gone for ever.
		must(err)
		l.conns[to] = conn
	}
	return l.conns[to]
}
