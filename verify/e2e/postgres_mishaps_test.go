//go:build linux && acceptance

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"
)

// idle is a whole database with no application, whose rows come from commit.
func idle(t *testing.T, env ...string) (d *database, primary *postgres) {
	d = newCluster(t).founded().database(env...)
	return d, d.settled()
}

// settled waits until the database is whole and open, and no node is in doubt.
func (d *database) settled() (primary *postgres) {
	d.t.Helper()
	d.whole()
	primary = d.commit(d.nodes...)
	eventually(d.t, "every node to have caught up", func() bool {
		return !slices.ContainsFunc(d.nodes, func(n *postgres) bool { return d.has(n, "doubt") })
	})
	return primary
}

// commit waits until one of the nodes has committed a row for an application.
func (d *database) commit(nodes ...*postgres) (at *postgres) {
	d.t.Helper()
	eventually(d.t, "a commit", func() bool {
		return slices.ContainsFunc(nodes, func(n *postgres) bool {
			ctx := within(d.t, patience/6)
			conn, err := n.connectApplication(ctx)
			if err != nil {
				return false
			}
			defer conn.Close(ctx)
			w := write{id: rowIDs.Add(1), node: n, replicated: true}
			if _, err := conn.Exec(ctx, fmt.Sprintf("create table if not exists writes (id bigint primary key); insert into writes values (%d)", w.id)); err != nil {
				return false
			}
			at, d.writes = n, append(d.writes, w)
			return true
		})
	})
	return at
}

var rowIDs atomic.Int64

func (d *database) shell(n *postgres, script string) {
	d.t.Helper()
	succeeding(d.t, "sh", "-ec", `cd "$0"; `+script, d.path(n, ""))
}

func (d *database) appendSettings(settings string) {
	for _, n := range d.nodes {
		d.shell(n, fmt.Sprintf("echo %q >>data/postgresql.conf", settings))
	}
}

func (n *postgres) leads() bool { return len(n.column("select 1 where not pg_is_in_recovery()")) == 1 }

// The copy goes back into the same directory, as a snapshot does. witness_test.go has the other ways.
func TestAcceptancePostgresDoesNotCountAnOldCopy(t *testing.T) {
	d, primary := idle(t)
	copied, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(copied)
	d.shell(copied, "cp -a data old")
	d.start(copied)
	d.settled()
	d.crash(behind)
	d.commit(primary)
	d.crash(primary)
	d.crash(copied)
	d.shell(copied, "find data -mindepth 1 -delete; cp -a old/. data")
	d.start(copied)
	d.start(behind)
	eventually(t, "the two to give up, or to choose a primary", func() bool {
		return copied.leads() || behind.leads() || strings.Contains(copied.stderr.String()+behind.stderr.String(), "the third node has not promised")
	})
	d.start(primary)
	d.allAgree()
}

// standbysAloneLoseNothing starts the two, and the primary only when they have given up or chosen one of themselves.
func (d *database) standbysAloneLoseNothing(primary *postgres) {
	d.t.Helper()
	a, b := d.others(primary)[0], d.others(primary)[1]
	d.start(a)
	d.start(b)
	eventually(d.t, "the two to give up, or to choose a primary", func() bool {
		return a.leads() || b.leads() || strings.Contains(a.stderr.String()+b.stderr.String(), "the third node has not promised")
	})
	d.start(primary)
	d.allAgree()
}

// A standby outlives the process that stamps its data, and goes on acknowledging.
func TestAcceptancePostgresDoesNotCountACopyThatHasTheLastStamp(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	copied, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	copied.signal(syscall.SIGSTOP)
	d.shell(copied, "until cp -a data old; do rm -r old; done") // A file may go while it is copied.
	d.commit(primary)
	d.crash(primary)
	d.crash(copied)
	d.shell(copied, "find data -mindepth 1 -delete; cp -a old/. data")
	d.standbysAloneLoseNothing(primary)
}

func TestAcceptancePostgresDoesNotTakeDamageForTheEndOfTheWAL(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	damaged, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	at := primary.column("select (pg_logical_emit_message(true, 'ballast', repeat('x', 40000)) - '0/0')::bigint")[0] - 20000
	segment := fmt.Sprintf("data/pg_wal/%08X%016X", primary.column(currentTimeline)[0], at>>24)
	d.commit(primary)
	d.crash(primary)
	d.crash(damaged)
	d.shell(damaged, fmt.Sprintf("printf damage | dd of=%s bs=1 seek=%d conv=notrunc,nocreat", segment, at%(1<<24)))
	d.standbysAloneLoseNothing(primary)
}

// The last records go as if they had never been written, and no stamp has been made since before them.
func TestAcceptancePostgresKnowsHowMuchWALItHasAcknowledged(t *testing.T) {
	for name, test := range map[string]struct{ ofThePrimary, shutDown bool }{
		"a standby":                 {},
		"the primary":               {ofThePrimary: true},
		"a standby that shuts down": {shutDown: true},
		"a primary that shuts down": {ofThePrimary: true, shutDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, primary := idle(t, "TENURE_TTL=4s")
			short, whole, behind := d.others(primary)[0], primary, d.others(primary)[1]
			if test.ofThePrimary {
				short, whole = whole, short
			}
			d.crash(behind)
			short.signal(syscall.SIGSTOP)
			d.run(primary, "checkpoint") // So that none is due, whose record would be missed.
			loseTheRest := primary.walEraser()
			d.commit(primary)
			if test.shutDown { // At once, and so with no restartpoint. It tries to remove its memory.
				check(t, syscall.Kill(int(short.column(postmasterID)[0]), syscall.SIGQUIT))
				eventually(t, "it to shut down", func() bool { return !d.has(short, "data/postmaster.pid") })
			}
			d.crash(short)
			d.crash(whole)
			d.shell(short, loseTheRest)
			d.standbysAloneLoseNothing(whole)
		})
	}
}

// walEraser is a script that leaves a node as if it had never had the WAL that this primary writes next.
func (n *postgres) walEraser() string {
	at := n.column("select (pg_current_wal_insert_lsn() - '0/0')::bigint")[0]
	segment := fmt.Sprintf("data/pg_wal/%08X%016X", n.column(currentTimeline)[0], at>>24)
	return fmt.Sprintf("truncate -s %d %s; truncate -s 16M %[2]s", at%(1<<24), segment)
}

// With one node in doubt and one down, there would be no primary.
func TestAcceptancePostgresDoesNotDoubtAServerThatHasShutDownUnwatched(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	unwatched := d.others(primary)[0]
	unwatched.signal(syscall.SIGSTOP)
	check(t, syscall.Kill(int(unwatched.column(postmasterID)[0]), syscall.SIGINT))
	eventually(t, "it to shut down", func() bool { return !d.has(unwatched, "data/postmaster.pid") })
	d.crash(unwatched)
	d.crash(primary)
	d.start(unwatched)
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}

// ipcNamespace is a process that has one of its own, with that setting of kernel.shm_rmid_forced.
func ipcNamespace(t *testing.T, forced int) *process {
	p := start(t, exec.Command("unshare", "--ipc", "sh", "-ec", fmt.Sprintf("echo %d >/proc/sys/kernel/shm_rmid_forced; echo ready >&2; exec sleep infinity", forced)))
	p.prints("ready")
	return p
}

// The witness is left, and the memory that knew of the last commit is not.
func TestAcceptancePostgresIsInDoubtWhenTheKernelHasTakenItsMemory(t *testing.T) {
	for name, forced := range map[string]int{"in a new IPC namespace": 0, "under shm_rmid_forced": 1} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=4s")
			for _, n := range d.nodes {
				n.ipc = ipcNamespace(t, forced)
			}
			d.startAll()
			primary := d.settled()
			short, behind := d.others(primary)[0], d.others(primary)[1]
			d.crash(behind)
			short.signal(syscall.SIGSTOP)
			d.run(primary, "checkpoint") // So that none is due, whose record would be missed.
			loseTheRest := primary.walEraser()
			d.commit(primary)
			check(t, syscall.Kill(int(short.column(postmasterID)[0]), syscall.SIGKILL)) // Before any child, so that it removes nothing itself.
			d.crash(short)
			d.crash(primary)
			d.shell(short, loseTheRest)
			if forced == 0 {
				short.ipc = ipcNamespace(t, forced)
			}
			d.standbysAloneLoseNothing(primary)
		})
	}
}

// The standby is as it was before the commit, witness and all, and knows of no memory that it should miss.
func TestAcceptancePostgresDoesNotCountAnImageFromBeforeTheLastMark(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	resumed, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	resumed.signal(syscall.SIGSTOP)
	d.run(primary, "checkpoint")                   // So that none is due, whose record would be missed.
	d.run(resumed, "select pg_wal_replay_pause()") // It acknowledges all the same.
	loseTheRest := primary.walEraser()
	d.commit(primary)
	committed := primary.column("select (pg_current_wal_flush_lsn() - '0/0')::bigint")[0]
	eventually(t, "the mark to pass the commit", func() bool {
		get := d.tenure("meta", "get", "postgres", "committed")
		var mark struct{ End int64 }
		return get.exitCode() == 0 && json.Unmarshal([]byte(get.stdout.String()), &mark) == nil && mark.End >= committed
	})
	d.crash(resumed)
	d.crash(primary)
	resumed.freeMemory()
	d.shell(resumed, loseTheRest)
	d.shell(resumed, `setpriv --reuid=postgres sed -i 's/"memory":{[^}]*}/"memory":{}/' `+d.witness(resumed))
	d.standbysAloneLoseNothing(primary)
}

// The same, but the primary is lost the moment that the commit is confirmed. Its tenure-postgres is frozen, so that nothing
// which runs once a second can mark the commit by chance.
func TestAcceptancePostgresDoesNotCountAnImageFromJustBeforeACommit(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	resumed, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	resumed.signal(syscall.SIGSTOP)
	primary.signal(syscall.SIGSTOP)
	d.run(primary, "checkpoint") // So that none is due, whose record would be missed.
	loseTheRest := primary.walEraser()
	d.commit(primary)
	d.crash(primary)
	d.crash(resumed)
	resumed.freeMemory()
	d.shell(resumed, loseTheRest)
	d.shell(resumed, `setpriv --reuid=postgres sed -i 's/"memory":{[^}]*}/"memory":{}/' `+d.witness(resumed))
	d.standbysAloneLoseNothing(primary)
}

// Tenure stops for far less than the lease, and reads go on all the while.
func TestAcceptancePostgresCommitsWaitForTenureOnlyWhileAStandbyIsMissing(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=60s")
	for _, m := range d.servers[:3] {
		m.freeze()
	}
	d.commit(primary)
	d.crash(d.others(primary)[0])
	session := must(primary.connectApplication(t.Context()))
	defer session.Close(t.Context())
	send(session, insertOnce)
	time.Sleep(time.Second) // Long enough for it to be shown, if it were going to be.
	const shown = "select count(*) from writes where id = -1"
	equal(t, primary.column(shown), []int64{0})
	for _, m := range d.servers[:3] {
		m.thaw()
	}
	eventually(t, "the commit", func() bool { return slices.Equal(primary.column(shown), []int64{1}) })
}

// The only standby has acknowledged the whole pages of a record that never ends. Were they marked, the two would wait for the third.
func TestAcceptancePostgresMarksNoTornRecord(t *testing.T) {
	d, first := idle(t, "TENURE_TTL=4s")
	ahead, behind := d.others(first)[0], d.others(first)[1]
	first.signal(syscall.SIGSTOP) // Or its next probe would flush the rest.
	d.crash(behind)
	session := must(first.connect(t.Context()))
	defer session.Close(t.Context())
	must(session.Begin(t.Context())) // So would the end of the transaction.
	var end int64
	check(t, session.QueryRow(t.Context(), "select (pg_logical_emit_message(false, 'ballast', repeat('x', 2 << 20)) - '0/0')::bigint").Scan(&end))
	eventually(t, "the pages to reach "+ahead.name, func() bool {
		return len(ahead.column(fmt.Sprint("select 1 where pg_last_wal_receive_lsn() - '0/0' >= ", end-end%8192))) == 1
	})
	time.Sleep(300 * time.Millisecond) // Long enough for them to be marked, if they were going to be.
	d.crash(first)
	d.start(behind)
	d.noRowIsLost(d.commit(ahead, behind).rows())
}

// A commit keeps its locks while it waits for the stand-in, which must not need them.
func TestAcceptancePostgresRewritesItsCatalogsWithAStandbyDown(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s")
	d.crash(d.others(primary)[0])
	d.commit(primary)
	d.run(primary, "vacuum full pg_authid")
	session := must(primary.connect(t.Context()))
	defer session.Close(t.Context())
	_, err := session.Exec(within(t, 4*patience), "vacuum full") // It syncs some hundreds of files. A deadlock would never end.
	check(t, err)
}

// hold keeps the lease through another server, so nothing would end a reign that could not commit.
func TestAcceptancePostgresCommitsThoughItIsCutOffFromTenuresLeader(t *testing.T) {
	d := newCluster(t).steady().founded().database("TENURE_TTL=60s")
	primary := d.settled()
	d.crash(d.others(primary)[0])
	leader, _ := d.roles()
	table := fmt.Sprint("ip tenure", primary.group)
	succeeding(t, "nft", fmt.Sprintf("table %s { chain out { type filter hook output priority 0; meta skgid %d ip daddr %s drop; }; }", table, primary.group, leader.host))
	defer func() { check(t, exec.Command("nft", "delete table "+table).Run()) }()
	for range 3 {
		d.commit(primary)
	}
}

// waitingForTenure leaves a commit on the primary and its only standby, and Tenure frozen for far less than the lease.
func waitingForTenure(t *testing.T) (d *database, primary, standby *postgres, thaw func()) {
	d, primary = idle(t, "TENURE_TTL=60s")
	d.crash(d.others(primary)[0])
	standby = d.others(primary)[1]
	d.commit(primary)
	d.run(primary, "checkpoint") // So that a shutdown has little to sync.
	before := len(primary.stderr.String())
	for _, m := range d.servers[:3] {
		m.freeze()
	}
	session := must(primary.connectApplication(t.Context()))
	t.Cleanup(func() { session.Close(t.Context()) })
	send(session, insertOnce)
	eventually(t, "the standby to have the row", standby.showsOnce)
	eventually(t, "the stand-in to fail", func() bool { return strings.Contains(primary.stderr.String()[before:], "will try again") })
	return d, primary, standby, func() {
		for _, m := range d.servers[:3] {
			m.thaw()
		}
	}
}

func (n *postgres) showsOnce() bool { return len(n.column("select id from writes where id = -1")) == 1 }

// The primary does not hear that the standby's connection has ended. What was acknowledged on it, and again on the next, is on two nodes.
func TestAcceptancePostgresCountsAStandbyThatReconnectsOnce(t *testing.T) {
	_, primary, standby, thaw := waitingForTenure(t)
	var old []int64
	written := primary.column("select (pg_current_wal_flush_lsn() - '0/0')::bigint")[0]
	acknowledging := fmt.Sprint("select client_port from pg_stat_replication where state = 'streaming' and flush_lsn - '0/0' >= ", written)
	eventually(t, "the acknowledgement", func() bool {
		old = primary.column(acknowledging + " order by backend_start desc limit 1")
		return len(old) == 1
	})
	table := fmt.Sprint("ip tenure", primary.group)
	succeeding(t, "nft", fmt.Sprintf("table %s { chain out { type filter hook output priority 0; tcp sport %d ip daddr %s drop; }; }",
		table, old[0], strings.Split(primary.address, ":")[0]))
	defer func() { check(t, exec.Command("nft", "delete table "+table).Run()) }()
	check(t, syscall.Kill(int(standby.column("select pid from pg_stat_wal_receiver")[0]), syscall.SIGTERM))
	eventually(t, "the same on a new connection", func() bool { return len(primary.column(fmt.Sprint(acknowledging, " and client_port <> ", old[0]))) > 0 })
	time.Sleep(300 * time.Millisecond) // Long enough for it to be shown, if it were going to be.
	if primary.showsOnce() {
		t.Error("one standby has confirmed a commit that is not under the mark")
	}
	thaw()
	eventually(t, "the commit", primary.showsOnce)
}

// A commit that waits may have locked what a login needs. Here it is pg_hba.conf that lets no stand-in in again.
func TestAcceptancePostgresStandsInAgainWithoutLoggingIn(t *testing.T) {
	d, primary, _, thaw := waitingForTenure(t)
	check(t, os.WriteFile(d.path(primary, "data/pg_hba.conf"), []byte(sessions), 0o600))
	d.run(primary, "select pg_reload_conf()")
	thaw()
	eventually(t, "the commit", primary.showsOnce)
}

// The stand-in must outlast the sessions, whose commits the shutdown waits for, and then must not be waited for itself.
func TestAcceptancePostgresShutsDownCleanlyWithAStandbyDown(t *testing.T) {
	d, primary, _, thaw := waitingForTenure(t)
	check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGINT))
	logs := func(line string) func() bool {
		return func() bool { return strings.Contains(string(must(os.ReadFile(d.path(primary, "postgres.log")))), line) }
	}
	eventually(t, "the sessions to be ended", logs("aborting any active transactions"))
	thaw()
	eventually(t, "a clean shutdown", logs("database system is shut down"))
}

// Each start makes a segment, and no server may remove one.
func TestAcceptancePostgresLeavesNoMemoryBehind(t *testing.T) {
	d, primary := idle(t)
	n := d.others(primary)[0]
	d.shell(n, "cp data/pg_hba.conf .; echo nonsense >data/pg_hba.conf")
	check(t, syscall.Kill(int(n.column(postmasterID)[0]), syscall.SIGINT))
	eventually(t, "three starts to fail", func() bool {
		return strings.Count(string(must(os.ReadFile(d.path(n, "postgres.log")))), "could not load pg_hba.conf") >= 3
	})
	d.shell(n, "cp pg_hba.conf data")
	d.settled()
	n.signal(syscall.SIGTERM)
	n.succeeds()
	equal(t, len(n.segments()), 0)
}

// The clone cannot be stamped, as on a full disk, so the node is left with the data that it had.
func TestAcceptancePostgresKnowsWhatItHasAcknowledgedAfterACloneHasFailed(t *testing.T) {
	d, primary := idle(t, slowed(t, "pg_basebackup"), "TENURE_TTL=4s")
	short, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	d.run(primary, "checkpoint") // So that none is due, whose record would be missed.
	loseTheRest := primary.walEraser()
	d.commit(primary)
	committed := primary.column("select (pg_current_wal_flush_lsn() - '0/0')::bigint")[0]
	eventually(t, "the witness to know of the commit", func() bool {
		var witness struct{ Acknowledged int64 }
		return json.Unmarshal(must(os.ReadFile(d.witness(short))), &witness) == nil && witness.Acknowledged >= committed
	})
	d.shell(short, "touch slow rewinding") // As when tenure-postgres dies at the end of a rewind.
	eventually(t, "the copy to be made", func() bool { return d.has(short, "copied") })
	hba := must(os.ReadFile(d.path(primary, "data/pg_hba.conf")))
	d.refuseStandbys(primary)
	d.shell(short, "rm spare/tenure.stamp; mkdir spare/tenure.stamp; rm rewinding slow")
	short.prints("tenure.stamp: is a directory")
	d.crash(short)
	d.crash(primary)
	check(t, os.WriteFile(d.path(primary, "data/pg_hba.conf"), hba, 0o600))
	d.shell(short, loseTheRest)
	d.standbysAloneLoseNothing(primary)
}

// The standbys have acknowledged the whole pages of a record that never ends, and the next reign writes less than that.
func TestAcceptancePostgresDoesNotTakeATornRecordForLostWAL(t *testing.T) {
	d, first := idle(t, "TENURE_TTL=4s")
	first.signal(syscall.SIGSTOP) // Or its next probe would flush the rest.
	end := first.column("select (pg_logical_emit_message(false, 'ballast', repeat('x', 2 << 20)) - '0/0')::bigint")[0]
	for _, n := range d.others(first) {
		eventually(t, "the pages to reach "+n.name, func() bool {
			return len(n.column(fmt.Sprint("select 1 where pg_last_wal_receive_lsn() - '0/0' >= ", end-end%8192))) == 1
		})
	}
	d.crash(first)
	second := d.commit(d.others(first)...)
	check(t, syscall.Kill(int(second.column(postmasterID)[0]), syscall.SIGKILL))
	d.noRowIsLost(d.commit(d.others(first)...).rows()) // With one in doubt, there would be no primary.
}

func TestAcceptancePostgresClonesACopyFromTheMiddleOfARewind(t *testing.T) {
	d, first := idle(t, slowed(t, "pg_rewind"), "TENURE_TTL=4s")
	d.diverge(first)
	d.crash(first)
	d.commit(d.others(first)...)
	d.shell(first, "touch slow")
	d.start(first)
	eventually(t, "pg_rewind to have changed the data", func() bool { return d.has(first, "copied") })
	d.crash(first)
	// All that is left is what a copy of data/ has. pg_rewind empties each file that it will fetch, and had not yet fetched this one.
	d.shell(first, "rm -r slow rewinding spare; truncate -s 0 data/postgresql.conf")
	d.start(first)
	d.allAgree()
}

func TestAcceptancePostgresUndoesARewindOfWALOnAnotherDisk(t *testing.T) {
	d, first := idle(t, slowed(t, "pg_rewind"), "TENURE_TTL=4s")
	d.diverge(first)
	d.crash(first)
	d.commit(d.others(first)...)
	d.shell(first, `mv data/pg_wal wal; ln -s "$PWD/wal" data/pg_wal; touch slow`)
	d.start(first)
	eventually(t, "pg_rewind to have changed the data", func() bool { return d.has(first, "copied") })
	d.crash(first)
	d.shell(first, "rm slow copied")
	d.start(first)
	first.prints("(?s)undoing a rewind.*msg=rewinding")
	eventually(t, "it to be rewound again", func() bool { return d.has(first, "copied") })
	d.allAgree()
}

func TestAcceptancePostgresTakesNoSettingThatWouldStopAFailoverOrLeakMemory(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=4s")
	for _, n := range d.nodes {
		d.shell(n, `printf 'recovery_min_apply_delay = 1h\ndynamic_shared_memory_type = sysv\n' >>data/postgresql.conf`)
	}
	d.startAll()
	primary := d.settled()
	equal(t, primary.column("select 1 where current_setting('dynamic_shared_memory_type') = 'posix'"), []int64{1})
	d.crash(primary)
	d.commit(d.others(primary)...)
}

func TestAcceptancePostgresComesBackFromAPowerCut(t *testing.T) {
	d, _ := idle(t)
	powerCut := func() {
		for _, n := range d.nodes {
			d.crash(n)
			os.Remove(d.witness(n))
		}
	}
	t.Log("by itself, if all three do")
	powerCut()
	d.startAll()
	primary := d.settled()
	d.allAgree()

	t.Log("and with two, on the operator's word")
	powerCut()
	for _, n := range d.others(primary) {
		d.start(n)
		eventually(t, "it to be in doubt", func() bool { return d.has(n, "doubt") })
		check(t, os.Remove(d.path(n, "doubt")))
	}
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}

func TestAcceptancePostgresStopsAServerWhoseDataIsRenamed(t *testing.T) {
	d, primary := idle(t)
	for _, n := range []*postgres{d.others(primary)[0], primary} {
		postmaster := n.column(postmasterID)[0]
		d.shell(n, "mkdir aside; mv data aside")
		n.prints("(?s)msg=cloning.*msg=following")
		if _, err := os.Readlink(fmt.Sprintf("/proc/%d/cwd", postmaster)); err == nil {
			t.Fatalf("%s has been cloned, and its old server runs on", n.name)
		}
		d.settled()
	}
	d.allAgree()
}

// Whatever it shows may be on its disk alone, and would be taken for committed.
func TestAcceptancePostgresShowsNothingUntilAStandbyHasTheReign(t *testing.T) {
	d, primary := idle(t)
	next := d.others(primary)[0]
	reader := must(next.connectApplication(t.Context()))
	defer reader.Close(t.Context())
	d.run(primary, "create role own login", "alter role own set local_preload_libraries = ''")
	eventually(t, "the role to reach the standby", func() bool { return len(next.column("select 1 from pg_db_role_setting")) == 1 })
	hba := must(os.ReadFile(d.path(next, "data/pg_hba.conf")))
	lonely, _ := d.promoteAlone(primary)
	equal(t, lonely.leads(), true)
	if _, err := reader.Exec(t.Context(), "select from writes"); err == nil {
		t.Error("a session from before the promotion can read")
	}
	_, err := lonely.connectApplication(t.Context())
	matches(t, fmt.Sprint(err), "this primary is waiting for a standby")
	_, err = lonely.dial(t.Context(), "&user=own&dbname=postgres")
	matches(t, fmt.Sprint(err), "this primary is waiting for a standby")

	check(t, os.WriteFile(d.path(lonely, "data/pg_hba.conf"), hba, 0o600))
	d.run(lonely, "select pg_reload_conf()")
	d.commit(d.nodes...)
}

const (
	insertOnce = "insert into writes values (-1) on conflict do nothing"
	waitingFor = "select pid from pg_stat_activity where wait_event = '%s'"
)

// A commit waits for a standby, and many retries wait for that. If its wait is ended, it shows them its row.
func TestAcceptancePostgresConfirmsNoWaitingCommitAsItsReignEnds(t *testing.T) {
	for name, end := range map[string]func(d *database, n *postgres, postmaster int){
		"it is demoted": func(d *database, n *postgres, _ int) {
			d.tenure("lease", "move", "postgres", d.others(n)[0].name, "--no-wait").succeeds()
		},
		"its postmaster is killed": func(_ *database, _ *postgres, postmaster int) { syscall.Kill(postmaster, syscall.SIGKILL) },
		"hold is killed":           func(_ *database, n *postgres, _ int) { n.signalBelow(syscall.SIGKILL, "tenure hold") },
		"it is stopped by hand":    func(_ *database, _ *postgres, postmaster int) { syscall.Kill(postmaster, syscall.SIGINT) },
		"its parent is killed": func(d *database, n *postgres, _ int) {
			if !n.signalBelow(syscall.SIGKILL, d.dir+"/tenure-postgres parent") {
				d.t.Fatal("it has none")
			}
		},
		"all but its parent are frozen": func(d *database, n *postgres, postmaster int) {
			liftDeadline(d.t, postmaster) // So that it can answer until a fuse ends it.
			d.freezeAllButTheParent(n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, primary := idle(t)
			var sessions []*pgx.Conn
			for range 80 {
				sessions = append(sessions, must(primary.connectApplication(t.Context())))
				defer sessions[len(sessions)-1].Close(t.Context())
			}
			retries, first := sessions[:79], sessions[79:] // The postmaster signals the newest first.
			d.refuseStandbys(primary)
			sendAll := func(sessions []*pgx.Conn, waitEvent string) {
				for _, session := range sessions {
					send(session, insertOnce)
				}
				eventually(t, "them to wait for "+waitEvent, func() bool {
					return len(primary.column(fmt.Sprintf(waitingFor+" and query like 'insert%%'", waitEvent))) == len(sessions)
				})
			}
			sendAll(first, "SyncRep")
			sendAll(retries, "transactionid")
			end(d, primary, int(primary.column(postmasterID)[0]))
			confirmed := 0
			for _, session := range retries {
				session.PgConn().Conn().SetReadDeadline(time.Now().Add(patience))
				message, _ := session.PgConn().Frontend().Receive() // As a rule, the connection has been closed.
				if _, complete := message.(*pgproto3.CommandComplete); complete {
					confirmed++
				}
			}
			if confirmed > 0 {
				t.Errorf("%d retries have confirmed a row that no standby has", confirmed)
			}
		})
	}
}

// Nothing that a client or an administrator does to a commit that waits may show its row. It ends once a standby is back.
func TestAcceptancePostgresConfirmsNoCommitThatWasCancelled(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s")                                 // It gives way after three.
	d.run(primary, "create role \"app\n\" login in role pg_write_all_data") // Its name is in the backend's title.
	d.run(primary, "alter system set log_min_messages = panic", "alter system set log_destination = syslog")
	admitting := must(os.ReadFile(d.path(primary, "data/pg_hba.conf")))
	d.refuseStandbys(primary)
	answers := make(chan error, 3)
	for row, end := range []func(*pgx.Conn){
		func(c *pgx.Conn) { check(t, c.PgConn().CancelRequest(t.Context())) },
		func(c *pgx.Conn) { d.run(primary, fmt.Sprintf("select pg_terminate_backend(%d)", c.PgConn().PID())) },
		func(c *pgx.Conn) {
			for range 20 { // A signal interrupts whatever holds it.
				d.run(primary, fmt.Sprintf("select pg_cancel_backend(%d)", c.PgConn().PID()))
			}
		},
	} {
		insert := fmt.Sprintf("insert into writes values (%d) on conflict do nothing", -1-row)
		first, retry := must(primary.dial(t.Context(), "&user=app%0A&dbname=postgres")), must(primary.connectApplication(t.Context()))
		defer first.Close(t.Context())
		defer retry.PgConn().Conn().Close()
		send(first, insert)
		eventually(t, "the commit to wait", func() bool {
			return slices.Contains(primary.column(fmt.Sprintf(waitingFor, "SyncRep")), int64(first.PgConn().PID()))
		})
		end(first)
		go func() {
			_, err := retry.Exec(t.Context(), insert)
			answers <- err
		}()
	}
	select {
	case err := <-answers:
		t.Fatalf("a retry has been answered about a row that no standby has: %v", err)
	case <-time.After(2 * time.Second):
	}
	equal(t, primary.column("select count(*) from writes where id between -3 and -1"), []int64{0})

	check(t, os.WriteFile(d.path(primary, "data/pg_hba.conf"), admitting, 0o600))
	d.run(primary, "select pg_reload_conf()")
	eventually(t, "the retries to be answered", func() bool { return len(answers) == 3 })
	check(t, errors.Join(<-answers, <-answers, <-answers))
}

// Either setting would let a cancel end a commit's wait unseen. Whether each way of changing it is refused does not matter.
func TestAcceptancePostgresConfirmsNoCancelledCommitWhateverASuperuserSets(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s") // It gives way after three.
	d.run(primary, "create role quiet login superuser", "create role untitled login superuser",
		`insert into pg_db_role_setting values (0, 'quiet'::regrole, '{log_min_messages=panic}'), (0, 'untitled'::regrole, '{update_process_title=off}')`)
	d.refuseStandbys(primary)
	for row, way := range []struct{ user, statement string }{
		{"quiet", "select"}, {"untitled", "select"},
		{"postgres", "set log_min_messages = error"}, {"postgres", "set update_process_title = off"},
	} {
		session := must(primary.dial(t.Context(), "&dbname=postgres&user="+way.user))
		defer session.Close(t.Context())
		session.Exec(t.Context(), way.statement)
		send(session, fmt.Sprintf("insert into writes values (%d)", -1-row))
		eventually(t, "the commit to wait", func() bool {
			return slices.Contains(primary.column(fmt.Sprintf(waitingFor, "SyncRep")), int64(session.PgConn().PID()))
		})
		d.run(primary, fmt.Sprintf("select pg_cancel_backend(%d)", session.PgConn().PID()))
	}
	time.Sleep(time.Second) // Long enough for them to be shown, if they were going to be.
	equal(t, primary.column("select id from writes where id < 0 union all select 0"), []int64{0})
}

func TestAcceptancePostgresRefusesAnotherVersion(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	bin := d.path(d.nodes[0], "")
	check(t, os.WriteFile(bin+"/postgres", []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 16.15'\n"), 0o755))
	for _, command := range []string{"init", "run"} {
		start(t, d.script(d.nodes[0], command, "--bin", bin)).fails(`16.15. Only with PostgreSQL 15`)
	}
}

// It is back before its lease has ended, has the most WAL, and can get no promise.
func TestAcceptancePostgresDoesNotWaitForAHolderThatIsCutOffFromItsPeers(t *testing.T) {
	cutOffFromItsPeers(t, "drop", "15s")
}

func TestAcceptancePostgresDoesNotWaitForAHolderThatAFirewallRejects(t *testing.T) {
	cutOffFromItsPeers(t, "reject with tcp reset", "6s")
}

func cutOffFromItsPeers(t *testing.T, verdict, ttl string) {
	d, primary := idle(t, "TENURE_TTL="+ttl, "PROMOTE_TIME=1h")
	table, host := fmt.Sprint("ip tenure", primary.group), strings.Split(primary.address, ":")[0]
	d.diverge(primary)
	d.crash(primary)
	succeeding(t, "nft", fmt.Sprintf(`table %[1]s { chain out { type filter hook output priority 0;
		meta skgid %[2]d tcp dport 15432 ip daddr != %[3]s %[5]s;
		meta skgid != %[2]d tcp dport 15432 ip daddr %[3]s ip saddr != %[4]s %[5]s; }; }`, table, primary.group, host, applicationHost, verdict))
	defer func() { check(t, exec.Command("nft", "delete table "+table).Run()) }()
	d.start(primary)
	primary.prints("msg=standing")
	eventually(t, "it to give the shard up, unless it was too late to win it", func() bool {
		return strings.Contains(primary.stderr.String(), "stepping down") || slices.ContainsFunc(d.others(primary), (*postgres).leads)
	})
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}

func TestAcceptancePostgresEndsAPrimaryWithNoProcessOfOurs(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	// Where the server's parent is spared, only a fuse can end the server.
	for _, round := range []struct {
		signal    syscall.Signal
		parentToo bool
	}{{syscall.SIGSTOP, true}, {syscall.SIGKILL, false}, {syscall.SIGKILL, true}} {
		signal := round.signal
		t.Log("tenure-postgres, its hooks, hold and the watchdog are all sent: ", round)
		postmaster := int(primary.column(postmasterID)[0])
		liftDeadline(t, postmaster)
		var ours []int
		for pid, command := range descendants(primary.cmd.Process.Pid) {
			if strings.HasPrefix(strings.TrimPrefix(command, d.dir+"/"), "tenure") && (round.parentToo || !strings.Contains(command, "tenure-postgres parent")) {
				ours = append(ours, pid)
			}
		}
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, signal} {
			for _, pid := range append(ours, primary.cmd.Process.Pid) {
				syscall.Kill(pid, signal)
			}
		}
		d.commit(d.others(primary)...)
		if primary.leads() {
			t.Fatal("it answers beside its successor")
		}
		// Its silence may be only that of a frozen parent.
		eventually(t, "the postmaster to die", func() bool { return !statusHas(postmaster, "VmSize") })

		t.Log("nor can pg_ctl start it")
		d.crash(primary)
		host, port, _ := net.SplitHostPort(primary.address)
		d.shell(primary, fmt.Sprintf(`rm -f data/postmaster.pid; ! setpriv --reuid=postgres %s/pg_ctl -D data -l by-hand.log -o '-h %s -p %s' start
			grep 'postmaster.opts' by-hand.log`, postgresBin, host, port))
		d.start(primary)
		primary = d.settled()
	}
}

// send does not wait for an answer.
func send(session *pgx.Conn, query string) {
	session.PgConn().Frontend().Send(&pgproto3.Query{String: query})
	session.PgConn().Frontend().Flush() // If it has been closed, there is no answer.
}

// readsStale asks a session for the last row, lets it go on, and reports whether it says as a primary that there is none.
func (d *database) readsStale(session *pgx.Conn, release func()) bool {
	send(session, fmt.Sprintf("select where not pg_is_in_recovery() and not exists (select from writes where id = %d)", d.writes[len(d.writes)-1].id))
	release()
	session.PgConn().Conn().SetReadDeadline(time.Now().Add(patience / 6))
	for {
		message, err := session.PgConn().Frontend().Receive()
		if _, isRow := message.(*pgproto3.DataRow); isRow || err != nil {
			return isRow
		}
	}
}

// trap freezes a process as a debugger does, which no signal undoes. Nor does any thaw a cgroup.
func trap(t *testing.T, pid int, options uintptr) error {
	trapped := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with us, and lets its tracee go.
		if _, _, errno := syscall.Syscall6(syscall.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(pid), 0, options, 0, 0); errno != 0 {
			trapped <- errno
			return
		}
		trapped <- unix.PtraceInterrupt(pid)
		<-t.Context().Done()
	}()
	return <-trapped
}

func TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary(t *testing.T) {
	for _, how := range []string{"by a signal", "by a debugger"} {
		t.Run(how, func(t *testing.T) {
			d, primary := idle(t, "TENURE_TTL=4s")
			d.shell(primary, "mkfifo -m 666 pipe")
			postmaster := int(primary.column(postmasterID)[0])
			var sessions [3]*pgx.Conn
			for i := range sessions {
				sessions[i] = must(primary.connectApplication(t.Context()))
				defer sessions[i].Close(t.Context())
			}
			awake, frozen, busy := sessions[0], sessions[1], sessions[2]
			send(busy, "select where pg_read_file('../pipe') is null")
			check(t, syscall.Kill(int(frozen.PgConn().PID()), syscall.SIGSTOP))
			if how == "by a signal" { // As a rule, hold has not yet heard of the sessions.
				check(t, syscall.Kill(postmaster, syscall.SIGSTOP))
			} else {
				eventually(t, "hold to know of the sessions", func() bool {
					tied, free := primary.jamFuse()
					free()
					return slices.Contains(tied, int(busy.PgConn().PID()))
				})
				check(t, trap(t, postmaster, 0))
			}
			d.freezeOurs(primary)
			d.commit(d.others(primary)...)
			d.noneReadsStale(primary, awake, frozen, busy)
		})
	}
}

// freezeOurs stops tenure-postgres, hold, the watchdog and the hooks, and leaves PostgreSQL running.
func (d *database) freezeOurs(n *postgres) {
	d.freezeAllButTheParent(n)
	n.signalBelow(syscall.SIGSTOP, d.dir+"/tenure-postgres parent")
}

// freezeAllButTheParent leaves a server that still answers.
func (d *database) freezeAllButTheParent(n *postgres) {
	n.signal(syscall.SIGSTOP)
	for pid, command := range descendants(n.cmd.Process.Pid) {
		if strings.HasPrefix(strings.TrimPrefix(command, d.dir+"/"), "tenure") && !strings.Contains(command, "tenure-postgres parent") {
			syscall.Kill(pid, syscall.SIGSTOP) // It may have ended.
		}
	}
}

// The sessions begin after hold's last look. The ttl is long, so that they do before the fuse blows.
func TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatNoSignalThaws(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s")
	d.shell(primary, "mkfifo -m 666 pipe")
	postmaster := int(primary.column(postmasterID)[0])
	d.freezeAllButTheParent(primary)
	var sessions [3]*pgx.Conn
	for i := range sessions {
		sessions[i] = must(primary.connectApplication(t.Context()))
		defer sessions[i].Close(t.Context())
	}
	awake, frozen, busy := sessions[0], sessions[1], sessions[2]
	send(busy, "select where pg_read_file('../pipe') is null")
	check(t, syscall.Kill(int(frozen.PgConn().PID()), syscall.SIGSTOP))
	check(t, trap(t, postmaster, 0))
	d.freezeOurs(primary)
	d.commit(d.others(primary)...)
	d.noneReadsStale(primary, awake, frozen, busy)
}

// The session begins after hold's last look, and the debugger has asked to see the postmaster exit.
func TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatCannotDie(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s")
	postmaster := int(primary.column(postmasterID)[0])
	d.freezeAllButTheParent(primary)
	session := must(primary.connectApplication(t.Context()))
	defer session.Close(t.Context())
	check(t, trap(t, postmaster, unix.PTRACE_O_TRACEEXIT))
	d.commit(d.others(primary)...)
	if d.readsStale(session, func() {}) {
		t.Error("the old primary answers as one, and lacks a row that its successor has committed")
	}
}

func (d *database) noneReadsStale(n *postgres, awake, frozen, busy *pgx.Conn) {
	if d.readsStale(awake, func() {}) {
		d.t.Error("a session that was idle has read stale rows")
	}
	if d.readsStale(frozen, func() { syscall.Kill(int(frozen.PgConn().PID()), syscall.SIGCONT) }) {
		d.t.Error("a session that was frozen has read stale rows")
	}
	if d.readsStale(busy, func() { d.shell(n, ": <>pipe") }) {
		d.t.Error("a session that was busy has read stale rows")
	}
	for _, session := range []*pgx.Conn{awake, frozen, busy} { // Their silence may be only that of the server's parent, which is frozen.
		eventually(d.t, "the session to die", func() bool { return !statusHas(int(session.PgConn().PID()), "VmSize") })
	}
}

func TestAcceptancePostgresFollowsNoOutsider(t *testing.T) {
	d, primary := idle(t)
	outsider := must(net.Listen("tcp", d.subnet+"104:0"))
	defer outsider.Close()
	var visited atomic.Bool
	go func() {
		if conn, err := outsider.Accept(); err == nil {
			visited.Store(true)
			conn.Close()
		}
	}()
	hold := d.tenure("hold", "postgres", "--fenced", "--no-position", "--node", "outsider", "--address", outsider.Addr().String(), "--promote", "true", "--demote", "true", "--stop", "true")
	hold.prints("standing")
	// It has no position, so the move must accept a loss. The holder is kept from releasing until that is logged, or a standby might come first.
	primary.signalBelow(syscall.SIGSTOP, "tenure hold")
	d.tenure("lease", "revoke", "postgres", "--no-wait").succeeds()
	d.tenure("lease", "move", "postgres", "outsider", "--accept-loss", "--no-wait").succeeds()
	primary.signalBelow(syscall.SIGCONT, "tenure hold")
	hold.prints("msg=leading")
	for _, n := range d.nodes {
		eventually(t, n.name+" to hear of it", func() bool {
			return visited.Load() || strings.Contains(n.stderr.String(), "the holder is not a member")
		})
	}
	eventually(t, "the former primary to run again", func() bool { return len(primary.column("select 1 where pg_is_in_recovery()")) == 1 })
	d.tenure("lease", "move", "postgres", primary.name).succeeds()
	d.commit(d.nodes...)
	if visited.Load() {
		t.Error("a member has connected to it")
	}
}

func TestAcceptancePostgresFindsTenureByDiscovery(t *testing.T) {
	c := newCluster(t).founded()
	d := c.newDatabase("pg", 101)
	check(t, os.WriteFile(d.dir+"/servers", []byte(strings.Join(addresses(c.servers[:3]), "\n")), 0o644))
	d.env = []string{"TENURE_SERVERS=" + c.subnet + "99:7400", "TENURE_DISCOVERY=file:" + d.dir + "/servers"}
	d.startAll()
	d.whole()
}

func TestAcceptancePostgresURLPassesOverALostMachine(t *testing.T) {
	d, primary := idle(t)
	options := regexp.MustCompile("postgresql://pg1,pg2,pg3/app([^`]*)").FindSubmatch(must(os.ReadFile(root + "/examples/postgres/README.md")))[1]
	matches(t, string(options), "tcp_user_timeout=", "keepalives_idle=", "keepalives_interval=") // For a connection that is kept.
	silent := must(net.Listen("tcp", d.subnet+"104:0"))
	defer silent.Close()
	url := fmt.Sprintf("postgresql://postgres:secret@%s,%s/postgres%s", silent.Addr(), primary.address, options)
	eventually(t, "psql to find the primary", func() bool {
		return exec.CommandContext(within(t, patience), postgresBin+"/psql", "-X", url, "-c", "select").Run() == nil
	})
}

// The second promotion renames the first one's segment to .partial.
func TestAcceptancePostgresWithAnArchiveTakesBackAStandbyThatMissedTwoReigns(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	d.appendSettings("archive_mode = on")
	d.appendSettings("archive_command = 'true'")
	d.startAll()
	primary := d.settled()
	other, away := d.others(primary)[0], d.others(primary)[1]
	d.crash(away)
	d.commit(primary)
	for range 2 {
		check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGKILL))
		if d.commit(primary, other) == other {
			primary, other = other, primary
		}
	}
	d.start(away)
	d.allAgree()
}

func TestAcceptancePostgresFailsOverInTheMiddleOfARewind(t *testing.T) {
	d, first := idle(t, slowed(t, "pg_rewind"), "TENURE_TTL=4s")
	d.diverge(first)
	d.crash(first)
	second := d.commit(d.others(first)...)
	d.shell(first, "touch slow")
	d.start(first)
	eventually(t, "pg_rewind to have changed the data", func() bool { return d.has(first, "copied") })
	d.commit(second)
	d.crash(second)
	d.shell(first, "touch cut; rm slow")
	d.noRowIsLost(d.commit(d.others(second)...).rows())
}

func TestAcceptancePostgresDeposesAPrimaryThatCannotCommit(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	d.refuseStandbys(primary)
	eventually(t, "it to give way", func() bool { return !primary.leads() })
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}

func TestAcceptancePostgresLowersALimit(t *testing.T) {
	d, _ := idle(t)
	d.appendSettings("max_connections = 50")
	for _, n := range d.nodes {
		d.crash(n)
	}
	d.startAll()
	equal(t, d.settled().column("select current_setting('max_connections')::int"), []int64{50})
	d.allAgree()
}

// As after a limit has been lowered, when one node still runs with the old one.
func TestAcceptancePostgresFollowsAPrimaryThatHasAHigherLimit(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	next := d.others(primary)[0]
	d.shell(next, "echo max_connections = 120 >>data/postgresql.conf")
	d.crash(next)
	d.start(next)
	next.prints("msg=standing") // Its server may stream before it can be given the shard.
	d.settled()
	d.tenure("lease", "move", "postgres", next.name).succeeds()
	d.commit(next)
	d.allAgree()
}

// The new primary's own probe is waiting for a standby when it has to restart.
func TestAcceptancePostgresLowersALimitWithNoStandby(t *testing.T) {
	d, primary := idle(t, slowed(t, "pg_controldata"), "TENURE_TTL=15s", "PROMOTE_TIME=1h")
	next := d.others(primary)[0]
	d.appendSettings("max_connections = 50")
	d.crash(next)
	d.start(next)
	next.prints("msg=standing") // Its server may stream before it can be given the shard.
	d.settled()
	d.refuseStandbys(next)
	d.shell(next, "touch slow")
	d.tenure("lease", "move", "postgres", next.name, "--no-wait").succeeds()
	eventually(t, "a commit to wait", func() bool { return len(next.column(fmt.Sprintf(waitingFor, "SyncRep"))) > 0 })
	d.shell(next, "rm slow")
	eventually(t, "it to lead with the lower limit", func() bool {
		return slices.Equal(next.column("select current_setting('max_connections')::int where not pg_is_in_recovery()"), []int64{50})
	})
	d.shell(next, "echo 'host replication all 127.0.0.0/8 scram-sha-256' >>data/pg_hba.conf")
	d.run(next, "select pg_reload_conf()")
	d.commit(next)
	d.allAgree()
}

func TestAcceptancePostgresFailsOverThoughTheStandbyThatIsAheadIsDrained(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	ahead, behind := d.others(primary)[0], d.others(primary)[1]
	d.tenure("node", "drain", ahead.name).succeeds()
	receiver := int(behind.column("select pid from pg_stat_wal_receiver")[0])
	check(t, syscall.Kill(receiver, syscall.SIGSTOP))
	d.commit(primary)
	d.crash(primary)
	check(t, syscall.Kill(receiver, syscall.SIGKILL))
	d.noRowIsLost(d.commit(ahead, behind).rows())
}

func TestAcceptancePostgresSealsWhateverApplicationsHaveSet(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101, "PROMOTE_TIME=1h")
	d.appendSettings("max_standby_streaming_delay = -1")
	d.startAll()
	primary := d.settled()
	d.allAgree()
	paused, read := d.others(primary)[0], d.others(primary)[1]
	d.run(paused, "select pg_wal_replay_pause()")
	reader := must(read.connect(t.Context()))
	defer reader.Close(t.Context())
	must(reader.Exec(t.Context(), "begin; select from writes"))
	d.run(primary, "alter table writes add note text", "alter role all set default_transaction_isolation = serializable")
	d.crash(primary)
	d.commit(paused, read)
}

// It is what PostgreSQL's own hint about wraparound says to do. The node then has more WAL than any other, and not the same.
func TestAcceptancePostgresClonesAStandbyThatHasBeenWrittenTo(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	written := d.others(primary)[0]
	written.signal(syscall.SIGTERM)
	written.exitCode()
	d.shell(written, "rm data/standby.signal; echo 'create table alone as select generate_series(1, 20000)' | setpriv --reuid=postgres "+
		postgresBin+"/postgres --single -D data -c synchronous_commit=local postgres")
	d.commit(primary)
	d.crash(primary)
	d.start(written)
	written.prints("something has written to it")
	d.start(primary)
	d.allAgree()
}

// reignsBeginWhereTimelinesDo compares what the nodes took for the end of their WAL with what PostgreSQL did.
func (d *database) reignsBeginWhereTimelinesDo(primary *postgres) {
	files := must(filepath.Glob(d.path(primary, "data/pg_wal/*.history")))
	history := string(must(os.ReadFile(slices.Max(files))))
	reigns := regexp.MustCompile(`from (\d+)\s+\d+\t(\w+)/(\w+)`).FindAllStringSubmatch(history, -1)
	equal(d.t, len(reigns), strings.Count(history, "# reign"))
	for _, r := range reigns {
		equal(d.t, must(strconv.ParseUint(r[1], 10, 64)), must(strconv.ParseUint(r[2], 16, 32))<<32+must(strconv.ParseUint(r[3], 16, 32)))
	}
}

// A server that restarts from such a checkpoint accepts no connection until it is sent more WAL, or is promoted.
func TestAcceptancePostgresSealsWithNoServerThatAnswers(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s", "PROMOTE_TIME=1m")
	batch := must(primary.connect(t.Context()))
	defer batch.Close(t.Context())
	must(batch.Exec(t.Context(), "begin; create table batch (i int);"+strings.Repeat("savepoint s; insert into batch values (1); release s;", 70)))
	d.run(primary, "checkpoint")
	d.commit(primary)
	d.allAgree()
	for _, n := range d.others(primary) {
		d.run(n, "checkpoint")
	}
	d.run(primary, "select pg_switch_wal()", "select pg_logical_emit_message(true, 'ballast', repeat('x', 100000))")
	d.commit(primary)
	for _, n := range d.nodes {
		d.crash(n)
	}
	d.startAll()
	d.nodes[0].prints("to seal without it")
	d.reignsBeginWhereTimelinesDo(d.commit(d.nodes...))
	d.allAgree()
}

// The standbys keep the lock, and every login waits for it.
func TestAcceptancePostgresFailsOverWhileACatalogIsLocked(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s", "PROMOTE_TIME=1m")
	maintenance, bystander := must(primary.connect(t.Context())), must(primary.connect(t.Context()))
	defer maintenance.Close(t.Context())
	defer bystander.Close(t.Context())
	var readers []*pgx.Conn
	for _, n := range d.others(primary) {
		reader := must(n.connect(t.Context()))
		defer reader.Close(t.Context())
		readers = append(readers, reader)
	}
	isLocked := func(reader *pgx.Conn) bool {
		return reader.QueryRow(t.Context(), "select from pg_locks where relation = 1260 and mode = 'AccessExclusiveLock'").Scan() == nil
	}
	flush := func() { must(bystander.Exec(t.Context(), "select pg_switch_wal()")) }
	for _, reader := range readers {
		isLocked(reader) // With their caches filled, these need not read pg_authid.
	}
	flush()
	must(maintenance.Exec(t.Context(), "begin; lock table pg_authid"))
	flush()
	eventually(t, "the lock to reach the standbys", func() bool { return isLocked(readers[0]) && isLocked(readers[1]) })
	d.crash(primary)
	eventually(t, "a standby to be promoted", func() bool {
		return slices.ContainsFunc(d.others(primary), func(n *postgres) bool { return !d.has(n, "data/standby.signal") })
	})
	next := d.commit(d.others(primary)...)
	d.reignsBeginWhereTimelinesDo(next)
	d.noRowIsLost(next.rows())
}

func TestAcceptancePostgresLowersALimitThoughItsArchiveHangs(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s", "PROMOTE_TIME=1h")
	next := d.others(primary)[0]
	d.appendSettings("max_connections = 50")
	d.appendSettings("archive_mode = on")
	d.appendSettings("archive_command = 'while [ -e ../hang ]; do sleep 0.1; done'")
	d.crash(next)
	d.start(next)
	next.prints("msg=standing") // Its server may stream before it can be given the shard.
	d.settled()
	d.shell(next, "touch hang")
	defer d.shell(next, "rm hang")
	d.tenure("lease", "move", "postgres", next.name, "--no-wait").succeeds()
	eventually(t, "it to lead with the lower limit", func() bool {
		return slices.Equal(next.column("select current_setting('max_connections')::int where not pg_is_in_recovery()"), []int64{50})
	})
	d.commit(next)
}

// A standby that archives too waits for that as it shuts down.
func TestAcceptancePostgresRewindsThoughItsArchiveHangs(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=4s")
	d.appendSettings("archive_mode = always")
	d.appendSettings("archive_command = 'while [ -e ../hang ]; do sleep 0.1; done'")
	d.startAll()
	first := d.settled()
	d.shell(first, "touch hang")
	d.run(first, "select pg_switch_wal()")
	d.diverge(first)
	d.crash(first)
	d.commit(d.others(first)...)
	d.start(first)
	first.prints("msg=rewinding")
	eventually(t, "its server to have been stopped", func() bool { return d.has(first, "spare") })
	d.allAgree()
}
