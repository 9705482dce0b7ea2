//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// transaction is pgbench's own, except that its row of history says which it is: the nth of a client in a run.
const transaction = `\set n :n + 1
\set aid random(1, 100000 * :scale)
\set bid random(1, :scale)
\set tid random(1, 10 * :scale)
\set delta random(-5000, 5000)
begin;
update pgbench_accounts set abalance = abalance + :delta where aid = :aid;
select abalance from pgbench_accounts where aid = :aid;
update pgbench_tellers set tbalance = tbalance + :delta where tid = :tid;
update pgbench_branches set bbalance = bbalance + :delta where bid = :bid;
insert into pgbench_history values (:tid, :bid, :aid, :delta, now(), ((:run::bigint << 8) + :client_id << 24) + :n);
end;
`

// A pgbench is run again whenever it ends, which it does when it loses its connections.
type pgbench struct {
	database             *database
	scale, clients, rate int
	acknowledged         []int64 // As in the rows of history.
}

// create makes a database that knows nothing of Tenure, and stops it.
func (b *pgbench) create(ctx context.Context, n *node) error {
	return b.database.site.run(ctx, "sh", "-ec", `cd "$0"; PATH=$1:$PATH; echo "$3" >../transaction.sql
		initdb -D data; echo 'host all,replication all 127.0.0.0/8 trust' >>data/pg_hba.conf
		pg_ctl -D data -l before.log -o "-k $PWD -h ''" start; pgbench -h $PWD -i -s $2; pg_ctl -D data stop`,
		n.dir, postgresBin, fmt.Sprint(b.scale), transaction)
}

// run lets the last pgbench finish, so that its log is whole.
func (b *pgbench) run(ctx context.Context) error {
	s := b.database.site
	for run := int64(1); ctx.Err() == nil; run++ {
		running, cancel := context.WithTimeout(context.Background(), patience)
		_ = s.run(running, "sh", "-c", fmt.Sprintf("exec %s/pgbench -h %s -p 5000 -n -f transaction.sql -s %d -c %d -R %d -T 10 -D n=0 -D run=%d -l",
			postgresBin, b.database.proxy, b.scale, b.clients, b.rate, run)) // It fails with each failover.
		hung := running.Err()
		cancel()
		if hung != nil {
			return fmt.Errorf("pgbench has hung: %w", hung)
		}
		if err := b.readLog(run); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

// readLog has a line for each transaction that pgbench saw commit, which begins with the client's number.
func (b *pgbench) readLog(run int64) error {
	logs, _ := filepath.Glob(b.database.site.dir + "/pgbench_log.*") // The pattern is well formed.
	for _, log := range logs {
		text, err := os.ReadFile(log)
		if err != nil {
			return err
		}
		done := map[int64]int64{}
		for line := range strings.Lines(string(text)) {
			fields := strings.Fields(line)
			if strings.Contains(line, "failed") {
				return fmt.Errorf("pgbench has logged %q", line)
			}
			client, err := strconv.ParseInt(fields[0], 10, 64)
			if err != nil {
				return err
			}
			done[client]++
			b.acknowledged = append(b.acknowledged, (run<<8+client)<<24+done[client])
		}
		if err := os.Remove(log); err != nil {
			return err
		}
	}
	return nil
}

// check is of one node, once that has replayed everything.
func (b *pgbench) check(ctx context.Context, n *node) error {
	rows, err := n.column(ctx, "select filler::bigint from pgbench_history order by 1")
	if err != nil {
		return err
	}
	for _, id := range b.acknowledged {
		if _, found := slices.BinarySearch(rows, id); !found {
			return fmt.Errorf("%s lacks transaction %d of client %d in run %d of pgbench", n.name, id&(1<<24-1), id>>24&255, id>>32)
		}
	}
	sums, err := n.column(ctx, `select sum(delta) from pgbench_history union select sum(abalance) from pgbench_accounts
		union select sum(tbalance) from pgbench_tellers union select sum(bbalance) from pgbench_branches`)
	if err == nil && len(sums) != 1 {
		return fmt.Errorf("the books of %s do not balance: %v", n.name, sums)
	}
	return err
}
