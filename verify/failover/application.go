//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// writeEvery is the pause between a writer's attempts.
const writeEvery = 5 * time.Millisecond

// An application tries to insert rows at every node, all the time.
type application struct {
	stop func()

	mu      sync.Mutex
	commits []commit
}

type commit struct {
	id                   int64
	node                 *node
	serverStarted, acked time.Time
}

// startApplication returns once it is committing.
func startApplication(ctx context.Context, nodes []*node) (*application, error) {
	var primary int
	err := eventually(ctx, "a primary", func() bool {
		primary = slices.IndexFunc(nodes, func(n *node) bool { return n.hasTwoStandbys(ctx) })
		return primary >= 0
	})
	if err != nil {
		return nil, err
	}
	if err := nodes[primary].createTable(ctx); err != nil {
		return nil, err
	}
	writing, cancel := context.WithCancel(ctx)
	var writers sync.WaitGroup
	a := &application{stop: func() { cancel(); writers.Wait() }}
	for _, n := range nodes {
		writers.Go(func() { a.keepWriting(writing, n) })
	}
	if _, err := a.firstCommit(ctx, time.Time{}, func(commit) bool { return true }); err != nil {
		a.stop()
		return nil, err
	}
	return a, nil
}

func (n *node) createTable(ctx context.Context) error {
	conn, err := n.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range []string{"create table writes (id bigint primary key)", "checkpoint"} {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (a *application) keepWriting(ctx context.Context, n *node) {
	for ; ctx.Err() == nil; time.Sleep(writeEvery) {
		conn, err := n.connect(ctx)
		if err != nil {
			continue
		}
		for ; ctx.Err() == nil && !conn.IsClosed(); time.Sleep(writeEvery) {
			c := commit{id: rand.Int64(), node: n}
			if conn.QueryRow(ctx, "insert into writes values ($1) returning pg_postmaster_start_time()", c.id).Scan(&c.serverStarted) != nil {
				continue
			}
			a.mu.Lock()
			c.acked = time.Now()
			a.commits = append(a.commits, c)
			a.mu.Unlock()
		}
		conn.Close(ctx)
	}
}

func (a *application) committed() []commit {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.commits
}

func (a *application) primary() *node {
	commits := a.committed()
	return commits[len(commits)-1].node
}

// firstCommit waits for one that counts, and says when it was acknowledged.
func (a *application) firstCommit(ctx context.Context, after time.Time, counts func(commit) bool) (acked time.Time, err error) {
	err = eventually(ctx, "a commit", func() bool {
		for _, c := range a.committed() {
			if c.acked.After(after) && counts(c) {
				acked = c.acked
				return true
			}
		}
		return false
	})
	return acked, err
}

func (a *application) noRowIsLost(ctx context.Context) error { return a.isWholeAt(ctx, a.primary()) }

func (a *application) isWholeAt(ctx context.Context, n *node) error {
	commits := a.committed()
	rows, err := n.column(ctx, "select id from writes order by id")
	if err != nil {
		return err
	}
	for _, c := range commits {
		mayBeLost := c.node != n && c.node.asynchronous
		if _, found := slices.BinarySearch(rows, c.id); !found && !mayBeLost {
			return fmt.Errorf("a row that %s committed at %v is lost", c.node.name, c.acked)
		}
	}
	return nil
}

func (n *node) connect(ctx context.Context) (*pgx.Conn, error) {
	return pgx.Connect(ctx, "postgres://postgres@"+n.address()+"?sslmode=disable")
}

func (n *node) column(ctx context.Context, query string) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := n.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, query) // CollectRows has the error.
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}

// hasTwoStandbys is false of a primary that has yet to wait for one.
func (n *node) hasTwoStandbys(ctx context.Context) bool {
	query := "select pid from pg_stat_replication where state = 'streaming' and replay_lsn is not null"
	if !n.asynchronous {
		query += " and exists (select from pg_stat_replication where sync_state in ('sync', 'quorum'))"
	}
	pids, _ := n.column(ctx, query)
	return len(pids) == 2
}
