//go:build linux && acceptance

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tenure/verify/known"
)

const (
	insertPosition = "select (pg_current_wal_insert_lsn() - '0/0')::bigint"
	lastCheckpoint = "select (checkpoint_lsn - '0/0')::bigint from pg_control_checkpoint()"

	asPostgres = "setpriv --reuid=postgres " + postgresBin
	resetWAL   = "rm -f data/postmaster.pid data/standby.signal; " + asPostgres + "/pg_resetwal -f data"
)

// walSpoiler is a script that damages the record at a place in this primary's timeline.
func (n *postgres) walSpoiler(at int64) string {
	return fmt.Sprintf("printf %%064d 7 | dd of=data/pg_wal/%08X%016X bs=1 seek=%d conv=notrunc,nocreat", n.column(currentTimeline)[0], at>>24, at%(1<<24))
}

func (d *database) cutPower(nodes ...*postgres) {
	for _, n := range nodes {
		d.crash(n)
		check(d.t, os.Remove(d.witness(n)))
		n.freeMemory()
	}
}

// The pages of a delete that never commits have been written, and the WAL that names them cannot be read.
func TestAcceptancePostgresKeepsNoPageThatIsAheadOfItsWAL(t *testing.T) {
	for name, test := range map[string]struct{ erased, powerCut bool }{
		"a record is damaged":                          {},
		"the rest is erased":                           {erased: true},
		"the rest is erased, and all three lose power": {erased: true, powerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=4s")
			d.appendSettings("shared_buffers = 1MB")
			d.startAll()
			old := d.settled()
			d.run(old, "create table kept as select generate_series(1, 50000) i", "vacuum analyze kept", "checkpoint")
			d.commit(old)
			hba := must(os.ReadFile(d.path(old, "data/pg_hba.conf")))
			d.refuseStandbys(old)
			harm := old.walSpoiler(old.column(insertPosition)[0] + 20000)
			if test.erased {
				harm = old.walEraser()
			}
			d.run(old, "begin", "delete from kept")
			down := []*postgres{old}
			if test.powerCut {
				down = append(d.others(old), old)
				d.cutPower(down...)
			}
			d.crash(old)
			d.shell(old, harm)
			check(t, os.WriteFile(d.path(old, "data/pg_hba.conf"), hba, 0o600))
			for _, n := range down {
				d.start(n)
			}
			d.settled()
			d.allAgree()
			for _, n := range d.nodes {
				equal(t, n.column("select count(*) from kept where xmax = 0"), []int64{50000})
			}
		})
	}
}

// Were the witness wrong about that, every primary that crashed would read its tables, or none would.
func TestAcceptancePostgresKnowsHowMuchWALItHasFlushed(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=15s")
	d.diverge(primary)
	const flushed = "select (pg_current_wal_flush_lsn() - '0/0')::bigint"
	eventually(t, "the witness to know of WAL that no standby has", func() bool {
		var witness struct{ Flushed, Acknowledged int64 }
		return json.Unmarshal(must(os.ReadFile(d.witness(primary))), &witness) == nil &&
			witness.Flushed > witness.Acknowledged && slices.Equal(primary.column(flushed), []int64{witness.Flushed})
	})
}

// The other two are in doubt, so they need its promise before it can clone either.
func TestAcceptancePostgresComesBackFromAPowerCutThatDamagesACheckpoint(t *testing.T) {
	for name, which := range map[string]int{"a standby's": 0, "the primary's": 2} {
		t.Run(name, func(t *testing.T) {
			d, primary := idle(t, "TENURE_TTL=4s")
			nodes := append(d.others(primary), primary)
			damaged := nodes[which]
			d.run(primary, "checkpoint")
			d.commit(primary)
			d.allAgree()
			d.run(damaged, "checkpoint")
			harm := primary.walSpoiler(damaged.column(lastCheckpoint)[0])
			d.commit(primary)
			d.cutPower(nodes...)
			d.shell(damaged, harm)
			d.startAll()
			d.commit(d.nodes...)
			d.allAgree()
		})
	}
}

func TestAcceptancePostgresClonesDataOnWhichNoServerRuns(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	broken := d.others(primary)[0]
	d.crash(broken)
	d.shell(broken, "echo damaged >data/pg_logical/replorigin_checkpoint")
	d.commit(primary)
	d.start(broken)
	broken.prints("its server keeps ending")
	d.allAgree()
}

// Its WAL is the longest, and lacks the last commit.
func TestAcceptancePostgresPromotesNoPrimaryWhoseWALWasReset(t *testing.T) {
	for name, statements := range map[string][]string{
		"it has the reset's record": {"reindex table writes"},
		"that has been recycled":    {"reindex table writes", "select pg_switch_wal()", "checkpoint", "select pg_switch_wal()"},
	} {
		t.Run(name, func(t *testing.T) {
			d, reset := idle(t, "TENURE_TTL=4s")
			d.run(reset, "checkpoint")
			d.commit(reset)
			eventually(t, "a mark", func() bool { return d.tenure("meta", "get", "postgres", "committed").exitCode() == 0 })
			sound, late := d.others(reset)[0], d.others(reset)[1]
			for _, n := range []*postgres{sound, late, reset} {
				d.crash(n)
			}
			d.shell(reset, fmt.Sprintf("%s; echo '%s' | %s/postgres --single -D data -c synchronous_commit=local -c wal_keep_size=0 postgres",
				resetWAL, strings.Join(statements, "\n"), asPostgres))
			d.start(reset)
			eventually(t, "it to run, or to refuse", func() bool {
				return reset.startedAt() != nil || strings.Contains(reset.stderr.String(), "has reset its WAL")
			})
			d.start(sound)
			d.start(late)
			d.commit(d.nodes...)
			d.allAgree()
		})
	}
}

// One standby lacks the last commit and the other has lost its disk, so only the primary has it.
func TestAcceptancePostgresTakesNoNewFileForDamage(t *testing.T) {
	const mayPrepare, besidePrepared = "transactions may be prepared", "a transaction is prepared"
	for name, statement := range map[string]string{
		"an index": "create index on big (x)", "a rewritten table": "cluster big using big_pkey",
		mayPrepare: "create index on big (x)", besidePrepared: "create index on big (x)",
	} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().newDatabase("pg", 101)
			condemned := t.Errorf
			if name == besidePrepared {
				condemned = known.Bug(t, "pg-suspect-cannot-be-cleared").Errorf
			}
			if name == mayPrepare || name == besidePrepared {
				d.appendSettings("max_prepared_transactions = 1")
			}
			d.startAll()
			primary := d.settled()
			lost, behind := d.others(primary)[0], d.others(primary)[1]
			d.run(primary, "create table big (x int primary key)", "insert into big select generate_series(1, 20000)", "vacuum freeze analyze")
			switch name {
			case mayPrepare:
				d.run(primary, "begin; create table other (); prepare transaction 'p'", "commit prepared 'p'")
			case besidePrepared:
				d.run(primary, "begin; create table other (); prepare transaction 'p'")
			}
			d.crash(behind)
			d.commit(primary)
			d.crash(lost)
			d.run(primary, "checkpoint")
			unflushed := primary.walEraser()
			session := must(primary.connect(t.Context()))
			defer session.Close(t.Context())
			must(session.Exec(t.Context(), "begin; "+statement))
			d.cutPower(primary)
			d.shell(primary, unflushed)
			d.shell(lost, "rm -r data")
			d.startAll()
			eventually(t, "it to run, or to refuse", func() bool { return primary.startedAt() != nil || d.has(primary, "data/damaged") })
			if d.has(primary, "data/damaged") {
				condemned("it is condemned, though no table has a page that is ahead")
				return
			}
			primary.prints("ahead of the WAL")
			eventually(t, "the other to run", func() bool { return behind.startedAt() != nil })
			d.shell(primary, "rm doubt")
			d.shell(behind, "rm -f doubt")
			d.commit(d.nodes...)
			d.allAgree()
		})
	}
}

// The page is stamped with a place beyond any WAL. Shared catalogs are in another tablespace, and some have no number in pg_class.
func TestAcceptancePostgresBlanksNoFileThatIsInUse(t *testing.T) {
	for _, table := range []string{"pg_auth_members", "pg_proc"} {
		t.Run(table, func(t *testing.T) {
			d, primary := idle(t)
			number := primary.column("select pg_relation_filenode('" + table + "')::bigint")[0]
			d.run(primary, "checkpoint")
			d.cutPower(append([]*postgres{primary}, d.others(primary)...)...)
			d.shell(primary, fmt.Sprintf(`printf 7777 | dd conv=notrunc,nocreat of="$(ls data/global/%[1]d data/base/5/%[1]d)"`, number))
			d.start(primary)
			primary.prints("they are blanked|records that it no longer has")
			if strings.Contains(primary.stderr.String(), "they are blanked") {
				t.Error("the catalog is blanked")
			}
		})
	}
}
