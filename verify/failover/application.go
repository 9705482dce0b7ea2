//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// writeEvery is the pause between a writer's attempts, and so the benchmark's resolution.
const writeEvery = 5 * time.Millisecond

// An application inserts rows through HAProxy. It has one connection and no timeouts, and connects again after any error.
type application struct {
	database *database
	stop     func()

	mu      sync.Mutex
	commits []commit
}

type commit struct {
	id                   int64
	node                 *node
	serverStarted, acked time.Time
}

// serve starts the nodes and HAProxy, and returns once an application is committing.
func (d *database) serve(ctx context.Context, sys system, ballastMB int) (*application, error) {
	for _, n := range d.nodes {
		if err := sys.start(n); err != nil {
			return nil, err
		}
	}
	var primary int
	err := inOrder(d.startProxy, func() error {
		return eventually(ctx, "a primary with two standbys", func() bool {
			primary = slices.IndexFunc(d.nodes, func(n *node) bool { return n.hasTwoStandbys(ctx) })
			return primary >= 0
		})
	}, func() error { return d.nodes[primary].createTables(ctx, ballastMB) })
	if err != nil {
		return nil, err
	}
	writing, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	a := &application{database: d, stop: func() { cancel(); writer.Wait() }}
	writer.Go(func() { a.keepWriting(writing) })
	if _, err := a.firstCommit(ctx, time.Time{}, func(commit) bool { return true }); err != nil {
		a.stop()
		return nil, err
	}
	return a, nil
}

// startProxy uses the configuration that we give to administrators, with other addresses.
func (d *database) startProxy() error {
	text, err := os.ReadFile("deploy/postgres/haproxy.cfg")
	if err != nil {
		return err
	}
	changes := []string{"bind :", "bind " + d.proxy + ":", "port 8008", "port 18008"}
	for i, n := range d.nodes {
		changes = append(changes, fmt.Sprintf("pg%d:5432", i+1), n.address())
	}
	path := filepath.Join(d.site.dir, d.name+".cfg")
	if err := os.WriteFile(path, []byte(strings.NewReplacer(changes...).Replace(string(text))), 0o644); err != nil {
		return err
	}
	return d.site.spawn(d.name+"-haproxy", d.site.dir, "/usr/sbin/haproxy", "-f", path)
}

func (n *node) createTables(ctx context.Context, ballastMB int) error {
	statements := []string{"create table writes (id bigint primary key)", "create table ballast (filler text)"}
	for range ballastMB {
		statements = append(statements, "insert into ballast select repeat('x', 980) from generate_series(1, 1024)")
	}
	return n.execute(ctx, append(statements, "vacuum ballast", "checkpoint")...)
}

func (a *application) keepWriting(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(writeEvery) {
		conn, err := connect(ctx, a.database.proxy+":5000")
		if err != nil {
			continue
		}
		for a.write(ctx, conn) == nil {
			time.Sleep(writeEvery)
		}
		conn.Close(ctx)
	}
}

func (a *application) write(ctx context.Context, conn *pgx.Conn) error {
	c := commit{id: rand.Int64()}
	var host string
	const insert = "insert into writes values ($1) returning pg_postmaster_start_time(), host(inet_server_addr())"
	if err := conn.QueryRow(ctx, insert, c.id).Scan(&c.serverStarted, &host); err != nil {
		return err
	}
	c.node = a.database.nodes[slices.IndexFunc(a.database.nodes, func(n *node) bool { return n.host == host })]
	a.mu.Lock()
	defer a.mu.Unlock()
	c.acked = time.Now()
	a.commits = append(a.commits, c)
	return nil
}

// since is the commits that were acknowledged after a time.
func (a *application) since(t time.Time) []commit {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, _ := slices.BinarySearchFunc(a.commits, t, func(c commit, t time.Time) int { return c.acked.Compare(t) })
	return a.commits[first:]
}

func (a *application) primary() *node {
	commits := a.since(time.Time{})
	return commits[len(commits)-1].node
}

// longestGap is the longest wait for a commit, from a time until now.
func (a *application) longestGap(from time.Time) (longest time.Duration) {
	for _, c := range a.since(from) {
		longest, from = max(longest, c.acked.Sub(from)), c.acked
	}
	return max(longest, time.Since(from))
}

// firstCommit waits for one that counts, and says when it was acknowledged.
func (a *application) firstCommit(ctx context.Context, after time.Time, counts func(commit) bool) (acked time.Time, err error) {
	err = eventually(ctx, "a commit", func() bool {
		commits := a.since(after)
		i := slices.IndexFunc(commits, counts)
		if i >= 0 {
			acked = commits[i].acked
		}
		return i >= 0
	})
	return acked, err
}

func (a *application) noRowIsLost(ctx context.Context) error {
	commits := a.since(time.Time{})
	rows, err := a.primary().column(ctx, "select id from writes order by id")
	if err != nil {
		return err
	}
	for _, c := range commits {
		if _, found := slices.BinarySearch(rows, c.id); !found {
			return fmt.Errorf("a row that %s committed at %v is lost", c.node.name, c.acked)
		}
	}
	return nil
}

func connect(ctx context.Context, address string) (*pgx.Conn, error) {
	return pgx.Connect(ctx, "postgres://postgres@"+address+"?sslmode=disable")
}

func (n *node) execute(ctx context.Context, statements ...string) error {
	conn, err := connect(ctx, n.address())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) column(ctx context.Context, query string) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	conn, err := connect(ctx, n.address())
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, query) // CollectRows has the error.
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}

// hasTwoStandbys is false of a primary that has yet to wait for one.
func (n *node) hasTwoStandbys(ctx context.Context) bool {
	pids, _ := n.column(ctx, `select pid from pg_stat_replication where state = 'streaming' and replay_lsn is not null
		and exists (select from pg_stat_replication where sync_state in ('sync', 'quorum'))`)
	return len(pids) == 2
}
