//go:build linux && acceptance

package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"tenure/verify/known"
)

const unsafeRow = 1 << 40

// writeAlone leaves the primary with a row that no standby has. The standbys do not stream again under this token.
func (d *database) writeAlone(primary *postgres) {
	d.shell(primary, "cp -p data/pg_hba.conf logins")
	d.refuseStandbys(primary)
	d.run(primary, "set synchronous_commit = local", fmt.Sprintf("insert into writes values (%d)", unsafeRow))
}

func showsUnsafeRow(t *testing.T, session *pgx.Conn) bool {
	return session.QueryRow(within(t, patience), "select from writes where id = $1", unsafeRow).Scan() == nil
}

func (n *postgres) showsUnsafeRow(t *testing.T) bool {
	session, err := n.connectApplication(within(t, patience))
	if err != nil {
		return false
	}
	defer session.Close(t.Context())
	return showsUnsafeRow(t, session)
}

func TestAcceptancePostgresShowsNoLostRowAtAFormerPrimary(t *testing.T) {
	d, primary := idle(t)
	d.writeAlone(primary)
	for _, n := range append(d.others(primary), primary) {
		d.crash(n)
	}
	d.start(primary)
	eventually(t, "it to run as a standby", func() bool { return slices.Contains(primary.rows(), unsafeRow) })
	shown := primary.showsUnsafeRow(t)
	d.crash(primary)
	for _, n := range d.others(primary) {
		d.start(n)
	}
	d.commit(d.others(primary)...)
	d.start(primary)
	d.allAgree()
	if kept := slices.Contains(primary.rows(), unsafeRow); shown || kept {
		t.Errorf("the row was shown: %v, and is kept: %v", shown, kept)
	}
	eventually(t, "it to let applications in", func() bool {
		session, err := primary.connectApplication(within(t, patience))
		return err == nil && session.Close(t.Context()) == nil
	})
}

// The former primary stays behind its gate for as long as it hears of no successor, and the URL names it first.
func TestAcceptancePostgresURLPassesOverAFormerPrimary(t *testing.T) { passOverAFormerPrimary(t) }

// It starts over a hundred processes at once, which would starve the tests beside it.
func TestAcceptancePostgresURLPassesOverAFormerPrimaryInAStorm(t *testing.T) {
	bug := known.ByHand(t, "pg-slow-gate-fills-up")
	connect := passOverAFormerPrimary(t)
	var storm errgroup.Group
	for range 150 {
		storm.Go(func() error {
			if out, err := connect(); err != nil && strings.Contains(string(out), "too many clients") {
				return errors.New(string(out))
			}
			return nil
		})
		time.Sleep(15 * time.Millisecond)
	}
	if err := storm.Wait(); err != nil {
		bug.Errorf("%v", err)
	}
}

func passOverAFormerPrimary(t *testing.T) (connect func() ([]byte, error)) {
	d, primary := idle(t)
	for _, m := range d.servers[:3] {
		m.kill()
	}
	d.crash(primary)
	d.start(primary)
	eventually(t, "it to start as a standby", func() bool { return primary.startedAt() != nil })
	url := fmt.Sprintf("postgresql://postgres:secret@%s,%s/postgres?connect_timeout=2", primary.address, d.others(primary)[0].address)
	connect = func() ([]byte, error) {
		return exec.CommandContext(within(t, patience), postgresBin+"/psql", "-X", url, "-c", "select").CombinedOutput()
	}
	eventually(t, "psql to reach the next host", func() bool { _, err := connect(); return err == nil })
	return connect
}

func TestAcceptancePostgresFailsOverThoughItsOwnRolePassesTheGate(t *testing.T) {
	d, primary := idle(t)
	d.run(primary, "alter role postgres set session_preload_libraries from current", "alter role postgres set local_preload_libraries from current")
	d.commit(primary)
	d.allAgree()
	d.crash(primary)
	d.commit(d.others(primary)...)
}

// A primary is promoted again, and a standby streams its old row, but nothing of the new reign. For all that the standby
// knows, the third node has reigned in between, and would outrank it.
func TestAcceptancePostgresShowsNoOldRowBeforeARecordOfTheReign(t *testing.T) {
	d, primary := idle(t)
	standby := d.others(primary)[0]
	d.crash(d.others(primary)[1])
	var reader *pgx.Conn
	eventually(t, "the standby to let a reader in", func() bool {
		reader, _ = standby.connectApplication(t.Context())
		return reader != nil
	})
	defer reader.Close(t.Context())
	d.writeAlone(primary)
	d.run(primary, "select pg_switch_wal()", "checkpoint")
	next := primary.column("select floor((pg_current_wal_lsn() - '0/0') / 2^24)::int")[0]
	d.run(primary, "select pg_switch_wal()", "checkpoint")
	timeline := primary.column(currentTimeline)[0]
	check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGKILL))
	eventually(t, "it to be promoted again", func() bool {
		now := primary.column(currentTimeline)
		return len(now) == 1 && now[0] > timeline
	})
	d.shell(primary, fmt.Sprintf("chmod 0 data/pg_wal/*%08X; cp logins data/pg_hba.conf", next))
	d.run(primary, "select pg_reload_conf()")
	eventually(t, "the standby to replay the row", func() bool { return slices.Contains(standby.rows(), unsafeRow) })
	if old, fresh := showsUnsafeRow(t, reader), standby.showsUnsafeRow(t); old || fresh {
		t.Errorf("the row is shown to an old session: %v, and to a new one: %v", old, fresh)
	}
	d.shell(primary, fmt.Sprintf("chmod 600 data/pg_wal/*%08X", next))
	eventually(t, "the standby to show the row", func() bool { return standby.showsUnsafeRow(t) })
}
