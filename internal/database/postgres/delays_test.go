//go:build linux && acceptance

package postgres

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tenure/client"
)

func TestAcceptanceAStandbyThatIsSlowToReplayIsNotKilledInItsPromotion(t *testing.T) {
	a, b, c := trio(t)
	b.exec("select pg_wal_replay_pause()")
	b.await("pg_get_wal_replay_pause_state() = 'paused'")
	c.position(true)
	a.exec("insert into t values (1)")
	a.crash()
	b.check(b.server.beginSeal())
	b.await("not exists (select from pg_stat_wal_receiver)")
	var recovery int
	b.check(b.pool.QueryRow(b.ctx, "select pid from pg_stat_activity where backend_type = 'startup'").Scan(&recovery))
	b.check(syscall.Kill(recovery, syscall.SIGSTOP))
	b.write("data/"+b.server.seal(), "") // Recovery leaves that as soon as its receiver has gone, however much it has yet to replay.
	postmaster, p := b.server.postmaster(), b.promotion(2, twoOfThree)
	ctx, cancel := context.WithTimeout(b.ctx, 4*time.Second)
	defer cancel()
	if err := b.Promote(ctx, p); err == nil {
		t.Fatal("it was promoted before it had replayed its WAL")
	}
	b.check(syscall.Kill(recovery, syscall.SIGCONT))
	b.promote(3, c)
	if c.awaitRows("1"); b.server.postmaster() != postmaster {
		t.Error("it has been restarted, so a quorum would not count it")
	}
}

func TestAcceptanceAnArchiveThatHangsForEveryFileStopsNoPromotion(t *testing.T) {
	hung := t.TempDir() + "/hung"
	a, b, c := trio(t, archived(t, fmt.Sprintf("while [ -e ''%s'' ]; do sleep 0.1; done;", hung))...)
	a.exec("insert into t values (1)")
	a.check(os.WriteFile(hung, nil, 0o600))
	a.crash()
	b, c = furthestFirst(b, c)
	b.promote(2, c)
	c.awaitRows("1")
}

func TestAcceptanceAPromotionPassesOverATimelineThatOnlyTheArchiveHas(t *testing.T) {
	a, b, c := trio(t, archived(t, "")...)
	a.exec("insert into t values (1)")
	a.demote()
	c.position(true)
	b.check(b.Promote(b.ctx, b.promotion(2, client.Quorum{})))
	b.await("exists (select from pg_ls_archive_statusdir() where name = '00000003.history.done')")
	b.crash()
	a.promote(3, c)
	c.awaitRows("1")
	if h, err := a.server.history(4); err != nil || strings.Contains(string(h), "token 2") || !a.server.has("pg_wal/00000003.history") {
		t.Errorf("the history of timeline 4 is %q and %v, or the standbys cannot fetch that of 3", h, err)
	}
}

func TestAcceptanceAStandbyIsCopiedThoughAnotherHasTheLastSlot(t *testing.T) {
	a, _, c := trio(t, "max_replication_slots = 1")
	c.crash()
	c.run("rm", "-r", "data")
	c.rebuild(a)
}
