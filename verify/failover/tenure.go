//go:build linux

package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tenure/verify/rig"
)

// tenure is examples/postgres.
type tenure struct {
	*site
	ttl time.Duration
}

func (t *tenure) program() string { return filepath.Join(t.dir, "tenure") }
func (t *tenure) sidecar() string { return filepath.Join(t.dir, "tenure-postgres") }
func (t *tenure) servers() []string {
	return []string{t.server(1).Address(), t.server(2).Address(), t.server(3).Address()}
}

func (t *tenure) found(ctx context.Context) error {
	for path, source := range map[string]string{t.program(): "./cmd/tenure", t.sidecar(): "./examples/postgres"} {
		if err := rig.Run(exec.CommandContext(ctx, "go", "build", "-o", path, source)); err != nil {
			return err
		}
	}
	for i := range t.servers() {
		if err := t.serve(ctx, i+1); err != nil {
			return err
		}
	}
	if err := t.run(ctx, rig.Init(t.program(), t.servers()).Args...); err != nil {
		return err
	}
	return t.run(ctx, "sh", "-c", "tenure-postgres init --dir pg1 && cp -a pg1/. pg2 && cp -a pg1/. pg3")
}

func (t *tenure) start(n *node) error {
	peers := t.others(n)
	return t.spawn(n.name, n.dir, t.sidecar(), "run", "--dir", n.dir, "--node", n.name, "--address", n.address(),
		"--peers", peers[0].address()+","+peers[1].address(), "--servers", strings.Join(t.servers(), ","), "--ttl", t.ttl.String())
}

func (t *tenure) switchOver(ctx context.Context, _, to *node) error {
	return t.run(ctx, t.program(), "lease", "move", "postgres", to.name, "--servers", strings.Join(t.servers(), ","))
}

// ready has nothing to wait for: either standby will do.
func (t *tenure) ready(_ context.Context, primary *node) *node {
	return t.nodes[(slices.Index(t.nodes, primary)+1)%len(t.nodes)]
}
