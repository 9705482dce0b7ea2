//go:build linux && acceptance

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// asOwner runs a script in a node's directory, with PostgreSQL's programs at hand.
func (d *database) asOwner(n *postgres, script string) *exec.Cmd {
	cmd := d.script(n)
	cmd.Path, cmd.Args, cmd.Dir = "/bin/sh", []string{"sh", "-ec", "PATH=" + postgresBin + ":$PATH; " + script}, d.path(n, "")
	return cmd
}

func (d *database) do(n *postgres, script string) {
	d.t.Helper()
	start(d.t, d.asOwner(n, script)).succeeds()
}

func (d *database) stop(n *postgres) {
	n.signal(syscall.SIGTERM)
	n.succeeds()
}

func (d *database) wipe(n *postgres) {
	d.crash(n)
	d.do(n, "find . -mindepth 1 -delete")
}

func (d *database) adopt(n *postgres, says ...string) {
	d.t.Helper()
	start(d.t, d.script(n, "adopt", "--yes")).succeeds(append(says, "Adopted")...)
}

// kept is the directories that a node has set aside.
func (d *database) kept(n *postgres) []string { return must(filepath.Glob(d.path(n, "kept-*"))) }

// commitsAgain waits for all three to agree, and for a commit.
func (d *database) commitsAgain() {
	d.t.Helper()
	d.allAgree()
	if !slices.ContainsFunc(d.nodes, func(n *postgres) bool { return n.column("insert into writes values (0) returning id") != nil }) {
		d.t.Fatal("nothing commits")
	}
}

// Two nodes have a commit. One is lost, and the other is put back from before it.
func TestAcceptancePostgresCountsNothingFromAnOldCopyOfANode(t *testing.T) {
	for name, copying := range map[string]struct{ restore, evidence string }{
		"files": {"find . -mindepth 1 -delete; cp -a ../old/. .", "put there from a copy"},
		// The directory stays the one that it was, as when a whole disk is rolled back.
		"snapshot": {"find . -mindepth 1 ! -path ./data -delete; cp -a ../old/. .", "it once had as far as"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().database("TENURE_TTL=4s")
			stop := d.application()
			first := d.primaryAfter(0)
			restored, behind := d.others(first.node)[0], d.others(first.node)[1]
			d.crash(behind)
			d.crash(restored)
			d.do(restored, "cp -a . ../old")
			d.start(restored)
			before := len(first.node.rows())
			eventually(t, "more commits", func() bool { return len(restored.rows()) > before+2000 })
			d.crash(first.node)
			d.crash(restored)
			d.do(restored, copying.restore)
			d.start(restored)
			d.start(behind)
			restored.prints("counts for nothing.*" + copying.evidence)
			behind.prints("no other node that could vouch")

			d.start(first.node)
			d.primaryAfter(first.token)
			restored.prints("caught up")
			stop()
			d.allAgree()

			t.Log("and then it counts again")
			d.crash(first.node)
			eventually(t, "a commit", func() bool {
				return slices.ContainsFunc(d.others(first.node), func(n *postgres) bool { return n.column("delete from writes returning id") != nil })
			})
		})
	}
}

// A standby acknowledges what it has received, whether or not it replays it.
func TestAcceptancePostgresNoticesASnapshotOfAStandbyWhoseReplayIsPaused(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	d.application()
	primary := d.primaryAfter(0).node
	restored, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	d.run(restored, "select pg_wal_replay_pause()")
	time.Sleep(time.Second)
	d.do(restored, "cp -a data/pg_wal ../old")
	copied := primary.column("select (pg_current_wal_lsn() - '0/0')::bigint")[0]
	eventually(t, "its mark to pass the copy", func() bool {
		var ledger struct {
			Marks map[string]struct{ End int64 }
		}
		item := result(d.tenure("meta", "get", "postgres", "charter", "--json"), &pb.GetMetaResponse{})
		check(t, json.Unmarshal(item.Value, &ledger))
		return ledger.Marks[restored.address].End > copied
	})
	d.crash(primary)
	d.crash(restored)
	d.do(restored, "rm -r data/pg_wal; mv ../old data/pg_wal")
	d.start(restored)
	d.start(behind)
	restored.prints("counts for nothing.*it once had as far as")
}

// It is what PostgreSQL's own hint about wraparound says to do. The node then has more WAL than any other, and not the same.
func TestAcceptancePostgresClonesAStandbyThatHasBeenWrittenTo(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	written, other := d.others(first.node)[0], d.others(first.node)[1]
	d.stop(written)
	d.do(written, "rm data/standby.signal; echo 'create table alone as select generate_series(1, 200000)' | postgres --single -D data postgres")
	before := len(first.node.rows())
	eventually(t, "more commits", func() bool { return len(other.rows()) > before+100 })
	d.crash(first.node)
	d.start(written)
	written.prints("something has written to it")
	d.start(first.node)
	d.primaryAfter(first.token)
	stop()
	d.allAgree()
}

func TestAcceptancePostgresLetsNothingElseStartTheServer(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	tryByHand := func(n *postgres) {
		for _, command := range []string{"start -o '-p 15433 -k . -h \"\"'", "restart"} {
			start(t, d.asOwner(n, "rm -f data/postmaster.pid; pg_ctl -D data -l by-hand.log "+command)).fails()
		}
		matches(t, string(must(os.ReadFile(d.path(n, "by-hand.log")))), `could not create file "postmaster.opts"`)
	}
	d.crash(first.node)
	tryByHand(first.node)
	d.do(first.node, "echo 'max_connections = 100' >data/postgresql.conf") // As from a template.
	tryByHand(first.node)
	second := d.primaryAfter(first.token)
	d.start(first.node)
	d.whole()
	d.stop(second.node)
	tryByHand(second.node)
	d.start(second.node)
	stop()
	d.allAgree()
}

func TestAcceptancePostgresAdoptsAnExistingDatabase(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	for _, n := range d.nodes {
		d.wipe(n)
	}
	owner := d.nodes[1]
	d.do(owner, `initdb -D data; pg_ctl -D data -l old.log -o "-k $PWD -h ''" start
		psql -h $PWD -c "alter role postgres password 'secret'" -c "alter system set synchronous_standby_names = 'old'" \
			-c "create table writes (id bigint primary key)" -c "insert into writes values (7)"`)
	t.Cleanup(func() { d.crash(owner) })
	start(t, d.script(owner, "adopt", "--yes")).fails("PostgreSQL is running")
	d.do(owner, "pg_ctl -D data stop; cp -a data before")

	start(t, d.script(owner, "adopt")).fails("give --yes")
	d.do(owner, "diff -r data before; echo 'hot_standby = off' >>data/postgresql.conf")
	start(t, d.script(owner, "adopt", "--yes")).fails("set hot_standby = on")
	d.do(owner, "cp before/postgresql.conf data; diff -r data before")
	d.do(owner, "echo 'local all all trust' >data/pg_hba.conf")
	start(t, d.script(owner, "adopt", "--yes")).fails("pg_hba.conf and PGPASSFILE must let")
	d.do(owner, fmt.Sprintf("echo '%s' >data/pg_hba.conf", sessions))
	start(t, d.script(owner, "adopt", "--yes")).fails("pg_hba.conf must let postgres replicate")
	d.do(owner, "echo 'host replication all 127.0.0.0/8 scram-sha-256' >>data/pg_hba.conf")
	d.adopt(owner)

	d.startAll()
	stop := d.application()
	first := d.primaryAfter(0)
	d.diverge(first.node) // It has no checksums, and is rewound all the same.
	d.crash(first.node)
	second := d.primaryAfter(first.token)
	d.start(first.node)
	first.node.prints("msg=rewinding")
	stop()
	d.allAgree()
	equal(t, second.node.column("select id from writes where id = 7"), []int64{7})
}

func TestAcceptancePostgresAdoptsTheOnlyNodeLeft(t *testing.T) {
	for name, befall := range map[string]func(*database, *postgres){
		"two machines are lost":          (*database).wipe,
		"the primary is lost mid-rewind": func(d *database, n *postgres) { d.crash(n); d.do(n, "touch rewinding") },
	} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().database("TENURE_TTL=4s")
			stop := d.application()
			first := d.primaryAfter(0)
			left, other := d.others(first.node)[0], d.others(first.node)[1]
			befall(d, other)
			before := len(first.node.rows())
			eventually(t, "more commits", func() bool { return len(left.rows()) > before+500 })
			d.wipe(first.node)
			stop()
			d.start(other)
			left.prints("run tenure-postgres adopt")
			start(t, d.script(left, "adopt", "--yes")).fails("stop it first")
			d.stop(left)
			d.adopt(left, first.node.address+" was last recorded.*no commit that this node lacks")
			d.start(left)
			d.start(first.node)
			d.commitsAgain()
		})
	}
}

// The operator chooses a node that is behind. The others have the only copy of the rest.
func TestAcceptancePostgresSaysWhatAnAdoptionLosesAndKeepsIt(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	stale := d.others(first.node)[0]
	d.crash(stale)
	before := len(first.node.rows())
	eventually(t, "more commits", func() bool { return len(first.node.rows()) > before+2000 })
	stop()
	asked := start(t, d.script(stale, "adopt"))
	asked.fails("give --yes")
	matches(t, asked.stdout.String(), first.node.address+` answers: \d+ bytes of its WAL are LOST`)
	start(t, d.script(stale, "adopt", "--yes")).fails("is a primary: stop it first")
	for _, n := range d.others(stale) {
		d.crash(n)
	}
	d.adopt(stale, `last recorded.* \d+ bytes of its WAL are LOST`)

	t.Log("the other two are a majority, and no longer lead, however slowly they take in the news")
	for _, n := range d.others(stale) {
		slow := start(t, d.asOwner(n, "exec flock lock sh -c 'echo locked; sleep 5'"))
		slow.prints("locked")
		d.start(n)
		n.prints("counts for nothing.*another node has been adopted")
		if strings.Contains(n.stderr.String(), "starting afresh") {
			t.Errorf("%s has interrupted its own admission", n.name)
		}
	}
	d.start(stale)
	all := d.writes
	d.writes = nil
	d.commitsAgain()
	if len(stale.rows()) > before+1000 {
		t.Error("the data is not the adopted node's")
	}

	t.Log("the operator thinks better of it")
	d.writes = all
	for _, n := range d.nodes {
		d.stop(n)
	}
	d.do(first.node, "rm -r data; mv kept-* data")
	d.adopt(first.node)
	d.startAll()
	d.commitsAgain()
}

// Tenure is restored from a backup that was made while the adopted node was alone. Since then the other two have led without it.
func TestAcceptancePostgresDoesNotLeadAloneOnTheWordOfAnOldLedger(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=4s")
	adopted := d.nodes[0]
	d.adopt(adopted)
	ledger := func() []byte {
		return result(d.tenure("meta", "get", "postgres", "charter", "--json"), &pb.GetMetaResponse{}).Value
	}
	old := ledger()
	d.startAll()
	stop := d.application()
	first := d.primaryAfter(0)
	d.healthy()
	eventually(t, "the others to be let lead", func() bool { return strings.Contains(string(ledger()), "marks") })
	d.crash(adopted)
	d.primaryAfter(first.token)
	stop()
	for _, n := range d.others(adopted) {
		d.stop(n)
	}
	putBack := func(ledger []byte) {
		restorer := d.join(client.Config{Name: "restorer", TTL: time.Minute})
		eventually(t, "the ledger to be put back", func() bool {
			lease, err := restorer.Acquire(within(t, patience), "postgres")
			if err == nil {
				_, err = lease.Put(within(t, patience), "charter", ledger)
			}
			return err == nil
		})
		check(t, restorer.Close(within(t, patience)))
		d.start(adopted)
	}
	putBack(old)
	adopted.prints("no other node that could vouch")

	t.Log("and then from one that is older than the adoption")
	d.stop(adopted)
	putBack(regexp.MustCompile(`"adopted":"\d+`).ReplaceAll(old, []byte(`"adopted":"2001`)))
	d.statusSays(adopted.name+" .* waiting", "the last adoption is not in Tenure")
}

func TestAcceptancePostgresAdoptsARestoreToAPointInTime(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	primary := d.primaryAfter(0).node
	stop()
	d.do(primary, "pg_basebackup -d postgresql://"+primary.address+" -D ../backup -c fast")
	d.run(primary, "drop table writes")
	for _, n := range d.nodes {
		d.stop(n)
	}
	restored := d.nodes[0]
	d.do(restored, `rm -r data; cd ../backup; touch recovery.signal
		echo "restore_command = 'false'
		recovery_target = 'immediate'
		recovery_target_action = 'promote'" >>postgresql.auto.conf
		pg_ctl -D . -l ../restore.log -o "-k $PWD -h ''" start; while test -e recovery.signal; do sleep 0.1; done; pg_ctl -D . stop`)
	d.do(restored, "mv ../backup data")
	d.adopt(restored, "cannot be compared")
	d.startAll()
	d.commitsAgain()
	for _, n := range d.others(restored) {
		equal(t, len(d.kept(n)), 1)
	}
}

func TestAcceptancePostgresAdoptsOneOfThreeDatabases(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	for _, n := range d.nodes {
		d.wipe(n)
		start(t, d.script(n, "init")).succeeds()
		d.requirePassword(n)
		d.start(n)
	}
	chosen := d.nodes[2]
	chosen.prints("Run tenure-postgres adopt")
	d.stop(chosen)
	d.adopt(chosen, d.nodes[0].address+" answers: ALL that it has is lost")
	d.start(chosen)
	d.application()
	d.primaryAfter(0)
	for _, n := range d.others(chosen) {
		equal(t, len(d.kept(n)), 1)
	}
}

// The new Tenure's tokens are below those that the nodes have promised.
func TestAcceptancePostgresIsAdoptedIntoANewTenure(t *testing.T) {
	c := newCluster(t).founded()
	for i := range 100 {
		c.holder(fmt.Sprint("n", i), time.Minute)
	}
	d := c.database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	stop()
	d.allAgree()
	directories := d.directories()
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.wipe()
	}
	c.tenure(append([]string{"cluster", "init"}, addresses(c.servers)...)...).succeeds()
	first.node.prints("not leading")
	d.stop(first.node)
	d.adopt(first.node, strings.Repeat("answers: it has no commit that this node lacks.*\n.*", 2))
	d.start(first.node) // The other two have run all along.
	stop = d.application()
	second := d.primaryAfter(first.token)
	equal(t, d.directories(), directories)

	for _, n := range d.others(second.node) {
		n.prints("caught up")
	}
	eventually(t, "the others to be let lead", func() bool {
		return !strings.Contains(c.tenure("meta", "get", "postgres", "charter").succeeds().stdout.String(), "sole")
	})
	d.crash(second.node)
	third := d.primaryAfter(second.token)
	stop()
	d.noRowIsLost(third.node.rows())
}
