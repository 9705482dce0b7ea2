//go:build linux

package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// tenure is examples/postgres.
type tenure struct {
	*site
	ttl time.Duration
}

func (t *tenure) program() string   { return filepath.Join(t.dir, "tenure") }
func (t *tenure) sidecar() string   { return filepath.Join(t.dir, "tenure-postgres") }
func (t *tenure) servers() []string { return t.coordinators(17400) }

func (t *tenure) found(ctx context.Context) error {
	for path, source := range map[string]string{t.program(): "./cmd/tenure", t.sidecar(): "./examples/postgres"} {
		if err := complete(exec.CommandContext(ctx, "go", "build", "-o", path, source)); err != nil {
			return err
		}
	}
	for i, address := range t.servers() {
		name := fmt.Sprint("s", i+1)
		if err := t.spawn(name, t.dir, t.program(), "serve", "--name", name, "--data-dir", name, "--listen", address); err != nil {
			return err
		}
	}
	if err := t.run(ctx, append([]string{t.program(), "cluster", "init", "--timeout=30s"}, t.servers()...)...); err != nil {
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
