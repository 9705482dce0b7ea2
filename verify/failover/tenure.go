//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// tenure is tenure-postgres, and the Tenure that it uses. The nodes are told of the first three servers, and of a file that lists the present ones.
type tenure struct {
	*site
	ttl time.Duration
	// serveFlags, if it is set, gives more flags for a server.
	serveFlags func(i int) []string

	mu     sync.Mutex
	voters []int
	made   int // Servers, ever.
}

func (t *tenure) found(ctx context.Context, d *database) error {
	return inOrder(
		func() error { return t.foundTenure(ctx) },
		func() error { return t.initialize(ctx, d) },
	)
}

func (t *tenure) foundTenure(ctx context.Context) error {
	if err := t.install(ctx); err != nil {
		return err
	}
	return t.reshape(ctx, "init", nil, 3)
}

func (t *tenure) install(ctx context.Context) error {
	if err := t.run(ctx, "mkdir", "servers"); err != nil {
		return err
	}
	for _, program := range []string{"tenure", "tenure-postgres"} {
		text, err := os.ReadFile("bin/" + program)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(t.dir, program), text, 0o755); err != nil {
			return err
		}
	}
	t.env = []string{"TENURE_SERVERS=" + strings.Join(serverAddresses([]int{1, 2, 3}), ","), "TENURE_DISCOVERY=file:" + t.dir + "/servers/list"}
	return nil
}

func serverAddresses(servers []int) (addresses []string) {
	for _, i := range servers {
		addresses = append(addresses, fmt.Sprintf("127.0.%d.%d:17400", 1+i/250, 1+i%250))
	}
	return addresses
}

func (t *tenure) serverDir(i int) string { return fmt.Sprintf("%s/servers/s%d", t.dir, i) }

func (t *tenure) startServer(i int) error {
	name := fmt.Sprint("s", i)
	args := []string{t.dir + "/tenure", "serve", "--name", name, "--data-dir", "data", "--listen", serverAddresses([]int{i})[0]}
	if t.serveFlags != nil {
		args = append(args, t.serveFlags(i)...)
	}
	return t.spawn(name, t.serverDir(i), args...)
}

func (t *tenure) currentVoters() []int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.voters)
}

// reshape keeps some voters, adds new ones, and destroys the rest.
func (t *tenure) reshape(ctx context.Context, verb string, kept []int, added int) error {
	old, next := t.currentVoters(), slices.Clone(kept)
	for range added {
		t.made++
		next = append(next, t.made)
		if err := t.run(ctx, "mkdir", t.serverDir(t.made)); err != nil {
			return err
		}
		if err := t.startServer(t.made); err != nil {
			return err
		}
	}
	err := eventually(ctx, "the new servers to listen", func() bool {
		return !slices.ContainsFunc(serverAddresses(next[len(kept):]), func(address string) bool {
			conn, err := net.Dial("tcp", address)
			return err != nil || conn.Close() != nil
		})
	})
	if err != nil {
		return err
	}
	if err := t.run(ctx, append([]string{t.dir + "/tenure", "cluster", verb, "--timeout=60s"}, serverAddresses(next)...)...); err != nil {
		return err
	}
	if err := t.run(ctx, "sh", "-c", `echo "$0" >servers/next && mv servers/next servers/list`, strings.Join(serverAddresses(next), "\n")); err != nil {
		return err
	}
	t.mu.Lock()
	t.voters = next
	t.mu.Unlock()
	for _, i := range old {
		if !slices.Contains(next, i) {
			killAllIn(t.serverDir(i))
			if err := os.RemoveAll(t.serverDir(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// initialize makes a new database on the first node. The others start empty.
func (t *tenure) initialize(ctx context.Context, d *database) error {
	return inOrder(
		func() error { return t.run(ctx, t.nodeCommand(d.nodes[0], "init")...) },
		func() error { return t.run(ctx, t.nodeCommand(d.nodes[0], "adopt", "--yes", "--shard", d.name)...) },
	)
}

func (t *tenure) nodeCommand(n *node, args ...string) []string {
	peers := n.others()
	return append([]string{t.dir + "/tenure-postgres", "--dir", n.dir, "--node", n.name, "--address", n.address(),
		"--peers", peers[0].address() + "," + peers[1].address()}, args...)
}

func (t *tenure) start(n *node) error {
	return t.spawn(n.name, n.dir, t.nodeCommand(n, "run", "--shard", n.database.name, "--ttl", t.ttl.String())...)
}

func (t *tenure) switchOver(ctx context.Context, from, to *node) error {
	return t.run(ctx, t.dir+"/tenure-postgres", "switchover", "--shard", from.database.name, to.name)
}

// A report is what `tenure-postgres status` says of a node.
type report struct {
	Role           string
	Token          uint64
	Whole          bool
	PendingRestart []string `json:"pending_restart"`
}

// healthy names the primary only if commits are going through and both of the others could take over.
func (t *tenure) healthy(ctx context.Context, d *database) (primary *node, reports []report) {
	var status struct{ Nodes []report }
	text, err := t.command(ctx, t.dir, []string{t.dir + "/tenure-postgres", "status", "--json", "--shard", d.name}).Output()
	if err != nil || json.Unmarshal(text, &status) != nil {
		return nil, nil
	}
	for i, r := range status.Nodes {
		if r.Role == "primary" {
			primary = d.nodes[i]
		} else if r.Role != "replica" || !r.Whole {
			return nil, nil
		}
	}
	return primary, status.Nodes
}

// ready takes the standbys in turn, since either will do.
func (t *tenure) ready(ctx context.Context, primary *node) *node {
	if now, _ := t.healthy(ctx, primary.database); now == nil {
		return nil
	}
	nodes := primary.database.nodes
	return nodes[(slices.Index(nodes, primary)+1)%len(nodes)]
}
