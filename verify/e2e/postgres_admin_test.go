//go:build linux && acceptance

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (n *postgres) host() string { return strings.Split(n.address, ":")[0] }

func (n *postgres) answers(path string) bool {
	response, err := (&http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + n.host() + ":18008" + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// admin runs a command as on an administrator's machine, which knows only where Tenure is.
func (d *database) admin(args ...string) *process {
	cmd := exec.Command(filepath.Join(d.dir, "tenure-postgres"), args...)
	cmd.Env = []string{"TENURE_SERVERS=" + strings.Join(addresses(d.servers), ","), "PGPASSWORD=secret"}
	return start(d.t, cmd)
}

// statusSays waits until the status matches each pattern.
func (d *database) statusSays(patterns ...string) {
	d.t.Helper()
	eventually(d.t, fmt.Sprintf("the status to say %q", patterns), func() bool {
		time.Sleep(300 * time.Millisecond)
		status := d.admin("status")
		status.exitCode()
		return !slices.ContainsFunc(patterns, func(p string) bool { return !regexp.MustCompile(p).MatchString(status.stdout.String()) })
	})
}

func (d *database) healthy() { d.statusSays("commits are going through", "(?s) replica .* replica ") }

func TestAcceptancePostgresReportsAndSwitchesOver(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	old := d.primaryAfter(0).node
	next, third := d.others(old)[0], d.others(old)[1]
	roles := func(primary *postgres) {
		d.healthy()
		for _, n := range d.nodes {
			equal(t, []bool{n.answers("/primary"), n.answers("/replica")}, []bool{n == primary, n != primary})
		}
	}
	roles(old)
	d.admin("status", "--json").succeeds(`"committing":true`, `"holder":"`+old.name)
	metrics := succeeding(t, "bash", "-o", "pipefail", "-c", `curl -sf --noproxy '*' "$0" | tee /dev/stderr | promtool check metrics`, old.host()+":18008/metrics")
	matches(t, metrics, `tenure_postgres_committing{shard="postgres",node="`+old.name+`"} 1`)
	for _, name := range regexp.MustCompile(`tenure_postgres_\w+`).FindAllString(string(must(os.ReadFile(root+"/deploy/postgres/alerts.yml"))), -1) {
		matches(t, metrics, name+"{")
	}
	succeeding(t, "promtool", "test", "rules", "deploy/postgres/alerts_test.yml")

	d.admin("switchover", next.name).succeeds(next.name + " has taken over from " + old.name)
	roles(next)
	d.run(third, "select pg_wal_replay_pause()")
	d.statusSays(third.name+": replay is paused", third.name+`.* kB +[1-9]\d+ kB`)
	d.crash(third)
	d.admin("switchover", third.name).fails("there is no replica " + third.name)

	t.Log("the password is changed, and the nodes have not been told")
	d.run(next, "alter role postgres password 'new'")
	d.statusSays("commits are going through", "PGPASSFILE must let")
	d.admin("switchover").fails("cannot log in")
	d.run(next, "alter role postgres password 'secret'")

	t.Log("with no standby it commits nothing, says why, and has nobody to give way to")
	d.crash(old)
	d.statusSays("NOT GOING THROUGH: a commit needs a standby", "a commit has waited", "unreachable")
	d.admin("status").fails("commits are not going through")
	d.start(old)
	d.start(third)
	roles(next)
	stop()
	d.allAgree()

	for _, m := range d.servers {
		m.kill()
	}
	eventually(t, "the primary to be taken out of service", func() bool { return !next.answers("/primary") })
	status := start(t, d.script(next, "status"))
	status.fails()
	matches(t, status.stdout.String(), "no node may lead while Tenure does not answer", old.name)
}

func TestAcceptancePostgresChangesSettingsByARollingRestart(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	primary := d.primaryAfter(0).node
	restart := func(nodes ...*postgres) {
		for _, n := range nodes {
			d.stop(n)
			d.start(n)
			d.healthy()
		}
	}
	set := func(setting string, nodes ...*postgres) {
		for _, n := range nodes {
			d.do(n, fmt.Sprintf("echo '%s' >>data/postgresql.conf", setting))
		}
	}
	allHave := func(connections int64) {
		for _, n := range d.nodes {
			eventually(t, fmt.Sprint(n.name, " to allow ", connections), func() bool {
				return slices.Equal(n.column("select current_setting('max_connections')::int"), []int64{connections})
			})
		}
	}

	set("max_connections = 50", d.nodes...)
	d.statusSays("(?s)(max_connections.*){3}")
	restart(append(d.others(primary), primary)...)
	allHave(50)
	d.healthy()
	if status := d.admin("status").succeeds().stdout.String(); strings.Contains(status, "max_connections") {
		t.Errorf("a restart is still pending:\n%s", status)
	}

	t.Log("a node that alone has more is promoted, and its standbys follow all the same")
	set("max_connections = 70", primary)
	restart(primary)
	d.admin("switchover", primary.name).succeeds()
	allHave(70)

	t.Log("a mistake is shown before the restart, and explained after it")
	standby := d.others(primary)[0]
	set("work_mem = lots", standby)
	d.statusSays(standby.name + `: .*postgresql.conf:\d+: work_mem`)
	d.stop(standby)
	d.start(standby)
	d.statusSays("commits are going through", standby.name+`: there is a mistake in the settings.*"work_mem": "lots"`)
	d.do(standby, "sed -i /lots/d data/postgresql.conf")
	stop()
	d.allAgree()
}

func TestAcceptancePostgresRefusesMistakenFlags(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	n := d.others(d.primaryAfter(0).node)[0]
	stop()
	start(t, d.script(n, "run")).fails("is running in this directory")
	d.stop(n)
	for flag, complaint := range map[string]string{
		"--ttl=100ms":                "--ttl must be from",
		"--peers=a:1":                "the two other addresses",
		"--peers=a,b":                "is not a HOST:PORT",
		"--peers=a:1,b:1":            "the members of shard postgres are",
		"--shard=postgress":          "it belongs to shard postgres,",
		"--dir=" + d.path(n, "data"): "is PostgreSQL's own directory",
		"--dir=/nowhere":             "no such file",
		"--bin=/usr/bin":             "as --bin",
		"--discovery=nonsense":       "nonsense",
		"--certs=/nowhere":           "/nowhere",
	} {
		start(t, d.script(n, "run", flag)).fails(complaint)
	}
	directories := d.directories()
	d.start(n)
	d.allAgree()
	equal(t, d.directories(), directories)
}

func TestAcceptancePostgresGivesWayToAPairThatCanCommit(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=3s")
	stop := d.application()
	first := d.primaryAfter(0)
	a, b := d.others(first.node)[0], d.others(first.node)[1]
	table := fmt.Sprint("ip tenure", first.node.group)
	succeeding(t, "nft", fmt.Sprintf(`table %s { chain out { type filter hook output priority 0;
		meta skgid %d ip daddr { %s, %s } drop; meta skgid { %d, %d } ip daddr %s drop; }; }`,
		table, first.node.group, a.host(), b.host(), a.group, b.group, first.node.host()))
	t.Cleanup(func() { check(t, exec.Command("nft", "delete table "+table).Run()) })
	second := d.primaryAfter(first.token)
	first.node.prints("giving way")
	stop()
	d.noRowIsLost(second.node.rows())
}

// Without a promise from the standby that is held up, nobody is promoted. Nothing here would ever let it go on.
func TestAcceptancePostgresFailsOverPastReaders(t *testing.T) {
	for name, holdUp := range map[string]func(d *database, primary, standby *postgres){
		"paused": func(d *database, _, standby *postgres) { d.run(standby, "select pg_wal_replay_pause()") },
		"delayed": func(d *database, _, standby *postgres) {
			d.run(standby, "alter system set recovery_min_apply_delay = '1h'", "select pg_reload_conf()")
			eventually(d.t, "a delay", func() bool {
				return len(standby.column("select pid from pg_stat_activity where wait_event = 'RecoveryApplyDelay'")) > 0
			})
		},
		"reading": func(d *database, primary, standby *postgres) {
			d.run(standby, "alter system set max_standby_streaming_delay = -1", "select pg_reload_conf()")
			d.run(primary, "create table r as select generate_series(1, 1000) i")
			eventually(d.t, "the table", func() bool { return len(standby.column("select 1 from r")) > 0 })
			reader := must(standby.connect(d.t.Context()))
			d.t.Cleanup(func() { reader.Close(context.Background()) })
			must(reader.Exec(d.t.Context(), "begin isolation level repeatable read; select from r"))
			d.run(primary, "delete from r", "vacuum r")
			eventually(d.t, "a conflict", func() bool {
				return len(standby.column("select pid from pg_stat_activity where backend_type = 'startup' and wait_event ~ 'Conflict|relation'")) > 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newCluster(t).founded().database("TENURE_TTL=4s", "PROMOTE_TIME=1h") // Or its timeout would restart a holder.
			stop := d.application()
			first := d.primaryAfter(0)
			holdUp(d, first.node, d.others(first.node)[0])
			d.crash(first.node)
			second := d.primaryAfter(first.token)
			stop()
			d.noRowIsLost(second.node.rows())
		})
	}
}

func TestAcceptancePostgresFailsOverFromAFrozenServer(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=3s")
	stop := d.application()
	first := d.primaryAfter(0)
	for _, pid := range first.node.column(postmasterID + " union select pid from pg_stat_activity where pid <> pg_backend_pid()") {
		syscall.Kill(int(pid), syscall.SIGSTOP)
	}
	second := d.primaryAfter(first.token)
	first.node.prints("has not answered for 3s")
	d.whole()

	t.Log("and from one whose sessions work, but which takes no more")
	check(t, syscall.Kill(int(second.node.column(postmasterID)[0]), syscall.SIGSTOP))
	d.primaryAfter(second.token)
	second.node.prints("has not answered for 9s")
	stop()
	d.allAgree()
}

func TestAcceptancePostgresFollowsAfterEveryServerWasReplaced(t *testing.T) {
	c := newCluster(t).founded()
	list := filepath.Join(must(os.MkdirTemp("", "tenure-postgres-list-")), "servers")
	t.Cleanup(func() { os.RemoveAll(filepath.Dir(list)) })
	check(t, os.Chmod(filepath.Dir(list), 0o755))
	d := c.database("TENURE_DISCOVERY=file:" + list)
	stop := d.application()
	first := d.primaryAfter(0)
	off, other := d.others(first.node)[0], d.others(first.node)[1]
	d.crash(off)
	old, fresh := c.servers[:3], c.spares(3)
	c.reshape(addresses(fresh)).succeeds()
	for _, m := range old {
		m.kill()
	}
	check(t, os.WriteFile(list, []byte(strings.Join(addresses(fresh), "\n")), 0o644))
	d.admin("switchover").succeeds(other.name + " has taken over")
	d.start(off)
	stop()
	d.allAgree()
}

// The URL and the unit are taken from what an administrator is given.
func TestAcceptancePostgresHasAURLThatOutlivesAMachine(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	primary := d.primaryAfter(0).node
	stop()
	options := regexp.MustCompile(`postgresql://pg1,pg2,pg3/app(\?\S+)`).FindStringSubmatch(string(must(os.ReadFile(root + "/docs/operate/postgres.md"))))[1]
	url := fmt.Sprintf("postgresql://postgres:secret@%s,%s,%s/postgres%s", primary.address, d.others(primary)[0].address, d.others(primary)[1].address, options)
	kept := start(t, exec.Command("psql", url, "-c", "select pg_sleep(3600)"))
	eventually(t, "the query", func() bool {
		return len(primary.column("select pid from pg_stat_activity where wait_event = 'PgSleep'")) > 0
	})

	table := fmt.Sprint("ip tenure", primary.group)
	succeeding(t, "nft", fmt.Sprintf("table %s { chain in { type filter hook input priority 0; ip daddr %[2]s drop; ip saddr %[2]s drop; }; }", table, primary.host()))
	t.Cleanup(func() { check(t, exec.Command("nft", "delete table "+table).Run()) })
	d.crash(primary)
	kept.fails("timed out")
	eventually(t, "a commit", func() bool {
		return start(t, exec.Command("psql", url, "-c", "insert into writes values (0)")).exitCode() == 0
	})

	unit := filepath.Join(t.TempDir(), "tenure-postgres.service")
	text := strings.ReplaceAll(string(must(os.ReadFile(root+"/deploy/postgres/tenure-postgres.service"))), "/usr/local/bin/tenure-postgres", tenurePostgres())
	check(t, os.WriteFile(unit, []byte(text), 0o644))
	equal(t, succeeding(t, "systemd-analyze", "verify", unit), "")
}

// The node that is alone takes the lease and gives it up every few seconds, and each token is news to the other.
func TestAcceptancePostgresFinishesASlowStartWhileTokensComeAndGo(t *testing.T) {
	d := newCluster(t).founded().database(followedBy(t, "pg_controldata", "! test -e slow || sleep 6"), "TENURE_TTL=4s")
	d.application()
	first := d.primaryAfter(0)
	slow, alone := d.others(first.node)[0], d.others(first.node)[1]
	d.crash(slow)
	d.crash(first.node)
	alone.prints("no other node that could vouch")
	d.do(slow, "touch slow")
	d.start(slow)
	d.primaryAfter(first.token)
}

// hold would otherwise keep every lease that comes to that node, primary or not, until the promotion's time was up.
func TestAcceptancePostgresDoesNotWaitOutAnInterruptedPromotion(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s", "PROMOTE_TIME=1h")
	stop := d.application()
	first := d.primaryAfter(0)
	next := d.others(first.node)[0]
	start(t, d.asOwner(next, "exec flock -o lock sh -c 'touch held; echo locked; while test -e held; do sleep 0.1; done'")).prints("locked")
	d.tenure("lease", "move", "postgres", next.name).succeeds()
	first.node.prints("not leading")
	time.Sleep(time.Second) // Its promote hook waits for the lock.
	for _, m := range d.servers {
		m.freeze()
	}
	next.prints("stepping down")
	for _, m := range d.servers {
		m.thaw()
	}
	d.do(next, "rm held")
	d.healthy()
	d.admin("switchover", next.name).succeeds()
	d.healthy()
	d.admin("switchover").succeeds()
	stop()
	d.allAgree()
}
