//go:build linux && acceptance

package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
)

// applicationHost is where the test's own connections come from. It can reach a node that is cut off.
const applicationHost = "127.255.0.1"

var storm = flag.Duration("storm", 20*time.Second, "for how long PostgreSQL's nodes are crashed")

// A database is three nodes of examples/postgres, and an application that tries to write to each of them.
type database struct {
	*cluster
	dir   string
	env   []string // Added to each node's.
	nodes []*postgres

	mu     sync.Mutex
	writes []write // Those that were acknowledged.
}

type postgres struct {
	*process
	name, address string
	// Each node runs as a group of its own, by which the firewall knows its packets.
	group uint32
	// ipc is a process in whose IPC namespace the node is started, if not in ours.
	ipc *process
}

type write struct {
	id         int64
	node       *postgres
	token      uint64 // Of the promotion that it was made under.
	replicated bool
	acked      time.Time
}

// tenurePostgres builds the example once, beside the test's own program.
var tenurePostgres = sync.OnceValue(func() string {
	path := filepath.Join(filepath.Dir(must(os.Executable())), "tenure-postgres")
	if output, err := exec.Command("go", "build", "-C", root, "-o", path, "./examples/postgres").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build examples/postgres: %v: %s", err, output))
	}
	return path
})

func (c *cluster) database(env ...string) *database {
	d := c.newDatabase("pg", 101, env...)
	d.startAll()
	return d
}

// newDatabase names its nodes with a prefix, gives them three hosts of the subnet, and starts none.
func (c *cluster) newDatabase(prefix string, host int, env ...string) *database {
	d := &database{cluster: c, env: env, dir: must(os.MkdirTemp("", "tenure-postgres-"))}
	c.t.Cleanup(func() {
		os.RemoveAll(d.dir)
		for _, n := range d.nodes {
			os.Remove(d.witness(n))
			n.freeMemory()
		}
	})
	for i := range 3 {
		d.nodes = append(d.nodes, &postgres{name: fmt.Sprint(prefix, i+1), address: fmt.Sprintf("%s%d:15432", c.subnet, host+i), group: 30_000 + rand.N[uint32](30_000)})
	}
	first := d.path(d.nodes[0], "")
	succeeding(c.t, "sh", "-c", `cp "$1" "$0/tenure" && cp "$2" "$0" && mkdir "$3" && chown -R postgres "$0"`, d.dir, must(os.Executable()), tenurePostgres(), first)
	start(c.t, d.script(d.nodes[0], "init")).succeeds()
	d.requirePassword(d.nodes[0])
	for _, n := range d.nodes[1:] {
		succeeding(c.t, "cp", "-a", first, d.path(n, ""))
	}
	return d
}

func (d *database) startAll() {
	for _, n := range d.nodes {
		d.start(n)
	}
}

// sessions lets the application in freely, and the nodes by their password.
const sessions = "host all all " + applicationHost + "/32 trust\nhost all all 127.0.0.0/8 scram-sha-256\n"

// requirePassword does as README.md says.
func (d *database) requirePassword(n *postgres) {
	succeeding(d.t, "setpriv", "--reuid=postgres", "sh", "-ec", `cd "$0"; umask 077
		echo "alter role postgres password 'secret'" | /usr/lib/postgresql/15/bin/postgres --single -D data -c synchronous_commit=local postgres
		echo '*:*:*:postgres:secret' >../pgpass
		echo "$1"host replication all 127.0.0.0/8 scram-sha-256 >data/pg_hba.conf`, d.path(n, ""), sessions)
}

func (d *database) script(n *postgres, args ...string) *exec.Cmd {
	var peers []string
	for _, other := range d.others(n) {
		peers = append(peers, other.address)
	}
	cmd := exec.Command(filepath.Join(d.dir, "tenure-postgres"), args...)
	cmd.Env = []string{
		asTenure + "=1", "PATH=" + d.dir + ":/usr/bin:/bin", "TENURE_TTL=8s", "PROMOTE_TIME=10s", "PGPASSFILE=" + d.dir + "/pgpass",
		"TENURE_SERVERS=" + strings.Join(addresses(d.servers[:3]), ","),
		"NODE=" + n.name, "NODE_DIR=" + filepath.Join(d.dir, n.name), "ADDRESS=" + n.address, "PEERS=" + strings.Join(peers, ","),
	}
	cmd.Env = append(cmd.Env, d.env...)
	uid := must(strconv.Atoi(must(user.Lookup("postgres")).Uid))
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: n.group}}
	if n.ipc != nil {
		cmd.Path, cmd.SysProcAttr = must(exec.LookPath("nsenter")), &syscall.SysProcAttr{}
		cmd.Args = append([]string{"nsenter", "--ipc", fmt.Sprint("--target=", n.ipc.cmd.Process.Pid), fmt.Sprint("--setuid=", uid), fmt.Sprint("--setgid=", n.group)}, cmd.Args...)
	}
	return cmd
}

func (d *database) others(n *postgres) []*postgres {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(other *postgres) bool { return other == n })
}

func (d *database) start(n *postgres, flags ...string) {
	n.process = start(d.t, d.script(n, append([]string{"run"}, flags...)...))
	d.t.Cleanup(func() {
		d.crash(n)
		if log, _ := os.ReadFile(d.path(n, "postgres.log")); d.t.Failed() {
			d.t.Logf("the end of %s's postgres.log:\n%s", n.name, log[max(0, len(log)-4096):])
		}
	})
}

func (d *database) path(n *postgres, name string) string { return filepath.Join(d.dir, n.name, name) }

// witness is the file in memory that vouches for a node's data.
func (d *database) witness(n *postgres) string {
	return fmt.Sprintf("/dev/shm/tenure-postgres-%.16x", sha256.Sum256([]byte(d.path(n, ""))))
}

// freeMemory removes the System V segments that a node's killed servers have left.
func (n *postgres) freeMemory() {
	for _, id := range n.segments() {
		unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
}

// segments are those of the node's that nothing has attached.
func (n *postgres) segments() (ids []int) {
	for line := range strings.Lines(string(must(os.ReadFile("/proc/sysvipc/shm")))) {
		const id, attached, group = 1, 6, 8
		if fields := strings.Fields(line); fields[group] == fmt.Sprint(n.group) && fields[attached] == "0" {
			ids = append(ids, must(strconv.Atoi(fields[id])))
		}
	}
	return ids
}

// crash kills every process of a node. They are those that work in its directory.
func (d *database) crash(n *postgres) { killAllIn(d.t, filepath.Join(d.dir, n.name)) }

// cutOff leaves a node able to talk only to itself and to the application. Every connection but the
// application's comes from 127.0.0.1. Connections are remembered because a socket that has been closed
// belongs to no group, and goes on sending.
func (d *database) cutOff(n *postgres) (mend func()) {
	table, host := fmt.Sprint("ip tenure", n.group), strings.Split(n.address, ":")[0]
	succeeding(d.t, "nft", fmt.Sprintf(`table %[1]s { set cut { typeof tcp sport . ip daddr; flags dynamic; };
		chain out { type filter hook output priority 0;
		tcp sport . ip daddr @cut drop;
		meta skgid %[2]d ip daddr 127.0.0.0/8 ip daddr != { %[3]s, %[4]s, 127.0.0.1 } add @cut { tcp sport . ip daddr } drop;
		meta skgid %[2]d accept;
		ip daddr %[3]s ip saddr != %[4]s drop; }; }`, table, n.group, host, applicationHost))
	mend = sync.OnceFunc(func() { check(d.t, exec.Command("nft", "delete table "+table).Run()) })
	d.t.Cleanup(mend)
	return mend
}

// connect is for the administrator, who also looks at a primary that keeps applications out.
func (n *postgres) connect(ctx context.Context) (*pgx.Conn, error) {
	return n.dial(ctx, "&session_preload_libraries=&local_preload_libraries=&post_auth_delay=0")
}

func (n *postgres) connectApplication(ctx context.Context) (*pgx.Conn, error) { return n.dial(ctx, "") }

func (n *postgres) dial(ctx context.Context, options string) (*pgx.Conn, error) {
	config := must(pgx.ParseConfig("postgres://postgres@" + n.address + "?sslmode=disable" + options))
	config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(applicationHost)}}).DialContext
	return pgx.ConnectConfig(ctx, config)
}

// keepWriting inserts rows at one node whenever it will take them. A write that is not replicated waits
// for no standby, so nothing but the node's demotion can refuse it.
func (d *database) keepWriting(ctx context.Context, n *postgres, replicated bool) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		conn, err := n.connectApplication(ctx)
		if err != nil {
			continue
		}
		if !replicated {
			conn.Exec(ctx, "set synchronous_commit = local") // If this fails, the connection is closed.
		}
		for ; ctx.Err() == nil && !conn.IsClosed(); time.Sleep(2 * time.Millisecond) {
			w := write{id: rand.Int64(), node: n, replicated: replicated}
			err = conn.QueryRow(ctx, "insert into writes values ($1) returning current_setting('tenure.token')::bigint", w.id).Scan(&w.token)
			if w.acked = time.Now(); err != nil {
				time.Sleep(10 * time.Millisecond)
				continue
			}
			d.mu.Lock()
			d.writes = append(d.writes, w)
			d.mu.Unlock()
		}
		conn.Close(ctx)
	}
}

// primaryAfter waits until a primary with a later token has committed a good many rows.
func (d *database) primaryAfter(token uint64) (last write) {
	d.t.Helper()
	rows := 0
	defer func() {
		d.t.Logf("%d commits under a token after %d, the last at %s", rows, token, last.acked.Format(time.StampMilli))
	}() // Which tells a slow disk from a stall.
	eventually(d.t, fmt.Sprint("commits under a token after ", token), func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		rows = 0
		for _, w := range d.writes {
			if w.replicated && w.token > token {
				rows, last = rows+1, w
			}
		}
		return rows >= 200
	})
	return last
}

// column runs a query at a node. It returns nil if that fails.
func (n *postgres) column(query string) []int64 {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	conn, err := n.connect(ctx)
	if err != nil {
		return nil
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, query)
	values, _ := pgx.CollectRows(rows, pgx.RowTo[int64])
	return values
}

// whole waits until a primary has two standbys.
func (d *database) whole() {
	d.t.Helper()
	eventually(d.t, "two standbys to stream", func() bool {
		return slices.ContainsFunc(d.nodes, func(n *postgres) bool {
			return len(n.column("select pid from pg_stat_replication where state = 'streaming' and sync_state = 'quorum'")) == 2
		})
	})
}

// application starts writing to every node.
func (d *database) application() (stop func()) {
	d.whole()
	ctx, cancel := context.WithCancel(d.t.Context())
	var writers sync.WaitGroup
	for _, n := range d.nodes {
		n.column("create table writes (id bigint primary key)")
		writers.Go(func() { d.keepWriting(ctx, n, true) })
		writers.Go(func() { d.keepWriting(ctx, n, false) })
	}
	d.t.Cleanup(writers.Wait)
	return func() { cancel(); writers.Wait() }
}

// crashAheadOfOneStandby leaves the primary's last second of commits on only one of the standbys.
func (d *database) crashAheadOfOneStandby(primary *postgres) (ahead, behind *postgres) {
	ahead, behind = d.others(primary)[0], d.others(primary)[1]
	receiver := int(behind.column("select pid from pg_stat_wal_receiver")[0])
	check(d.t, syscall.Kill(receiver, syscall.SIGSTOP))
	time.Sleep(time.Second)
	d.crash(primary)
	check(d.t, syscall.Kill(receiver, syscall.SIGKILL)) // With it goes all that it had not read.
	return ahead, behind
}

// Tenure chooses the furthest of those that answer, and here that is not far enough.
func TestAcceptancePostgresWaitsForTheStandbyThatHasTheCommits(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	first := d.primaryAfter(0)
	ahead, behind := d.crashAheadOfOneStandby(first.node)
	d.crash(ahead)
	eventually(t, "the only node left to be chosen", func() bool {
		return result(d.tenure("lease", "get", "postgres", "--json"), &pb.Lease{}).Holder == behind.name
	})
	time.Sleep(3 * time.Second) // Long enough for it to be promoted, if it were going to be.
	d.start(ahead)
	second := d.primaryAfter(first.token)
	stop()
	d.noRowIsLost(second.node.rows())
}

func TestAcceptancePostgresDemotesAStandbyThatIsPromotedByHand(t *testing.T) {
	d := newCluster(t).founded().database()
	d.whole()
	i := slices.IndexFunc(d.nodes, func(n *postgres) bool { return len(n.column("select pid from pg_stat_wal_receiver")) == 1 })
	standby := d.nodes[i]
	const startedAt = "select (extract(epoch from pg_postmaster_start_time()) * 1000)::bigint where pg_is_in_recovery()"
	before := standby.column(startedAt)
	time.Sleep(2 * time.Second)
	equal(t, standby.column(startedAt), before) // Being demoted all the time has not disturbed it.

	standby.column("select pg_promote(false)::int")
	eventually(t, "it to be restarted as a standby", func() bool {
		after := standby.column(startedAt)
		return len(after) == 1 && after[0] > before[0]
	})
	d.whole()
}

// run has a node carry out some statements, one by one.
func (d *database) run(n *postgres, statements ...string) {
	d.t.Helper()
	ctx := within(d.t, patience)
	conn, err := n.connect(ctx)
	check(d.t, err)
	defer conn.Close(ctx)
	for _, statement := range statements {
		_, err := conn.Exec(ctx, statement)
		check(d.t, err)
	}
}

// diverge leaves a primary with rows that no standby has, for as long as it runs.
func (d *database) diverge(primary *postgres) {
	d.refuseStandbys(primary)
	d.run(primary, "set synchronous_commit = local", "insert into writes select generate_series(-5000, -1)", "checkpoint")
}

func (d *database) refuseStandbys(n *postgres) {
	check(d.t, os.WriteFile(d.path(n, "data/pg_hba.conf"), []byte(sessions), 0o600))
	d.run(n, "select pg_reload_conf()")
	for refused := 0; refused < 5; time.Sleep(100 * time.Millisecond) { // The reload is not waited for.
		refused++
		if len(n.column("select pg_terminate_backend(pid)::int from pg_stat_replication")) > 0 {
			refused = 0
		}
	}
}

// allAgree waits until the three nodes have the same rows, and checks that every committed row is among them.
func (d *database) allAgree() {
	d.t.Helper()
	d.whole()
	var rows []int64
	eventually(d.t, "the nodes to have the same rows", func() bool {
		rows = d.nodes[0].rows()
		return rows != nil && slices.Equal(d.nodes[1].rows(), rows) && slices.Equal(d.nodes[2].rows(), rows)
	})
	d.noRowIsLost(rows)
}

func (n *postgres) rows() []int64 { return n.column("select id from writes order by id") }

// directories tells each node's data from a clone, which is made beside it.
func (d *database) directories() (inodes []uint64) {
	for _, n := range d.nodes {
		inodes = append(inodes, must(os.Stat(d.path(n, "data"))).Sys().(*syscall.Stat_t).Ino)
	}
	return inodes
}

func (n *postgres) startedAt() []int64 {
	return n.column("select (extract(epoch from pg_postmaster_start_time()) * 1e6)::bigint")
}

func TestAcceptancePostgresRewindsAKilledPrimaryAndDisturbsNoStandby(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	first := d.primaryAfter(0)
	standbys := d.others(first.node)
	started := slices.Concat(standbys[0].startedAt(), standbys[1].startedAt())
	directories := d.directories()
	d.diverge(first.node)

	// A backend that is busy does not notice that its postmaster has died, and could go on writing.
	busy := must(first.node.connect(t.Context()))
	defer busy.Close(t.Context())
	backend := int(busy.PgConn().PID())
	check(t, syscall.Kill(backend, syscall.SIGSTOP))
	postmaster := first.node.column(postmasterID)[0]
	check(t, syscall.Kill(int(postmaster), syscall.SIGKILL))

	d.primaryAfter(first.token)
	if _, err := os.Readlink(fmt.Sprintf("/proc/%d/cwd", backend)); err == nil {
		t.Error("a backend of the old primary has outlived its reign")
	}
	first.node.prints(`(?s)stepping down.*the monitor hook.*msg=rewinding`)
	stop()
	d.allAgree()
	equal(t, d.directories(), directories)
	equal(t, slices.Concat(standbys[0].startedAt(), standbys[1].startedAt()), started)
	d.noReignsOverlap(func(write) bool { return true })
}

// A process that waits for a disk outlasts SIGKILL. So does one whose tracer has asked to see it exit.
func TestAcceptancePostgresFailsOverPastAProcessThatWillNotDie(t *testing.T) {
	d := newCluster(t).founded().database()
	d.application()
	first := d.primaryAfter(0)
	stuck := int(first.node.column("select pid from pg_stat_activity where backend_type = 'walwriter'")[0])
	seized, over := make(chan syscall.Errno), make(chan struct{})
	defer close(over)
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with us, and lets its tracee go.
		_, _, errno := syscall.Syscall6(syscall.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(stuck), 0, unix.PTRACE_O_TRACEEXIT, 0, 0)
		seized <- errno
		<-over
		syscall.PtraceDetach(stuck)
	}()
	if errno := <-seized; errno != 0 {
		t.Fatal(errno)
	}
	check(t, syscall.Kill(stuck, syscall.SIGKILL))
	check(t, syscall.Kill(int(first.node.column(postmasterID)[0]), syscall.SIGKILL))
	d.primaryAfter(first.token)
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/cwd", stuck))
	check(t, err) // It is still there.
}

const postmasterID = `select split_part(pg_read_file('postmaster.pid'), E'\n', 1)::int`

const currentTimeline = "select ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"

// promoteAlone moves the shard to a standby that the others then try to follow, and cannot.
func (d *database) promoteAlone(primary *postgres) (lonely *postgres, token uint64) {
	lonely = d.others(primary)[0]
	d.refuseStandbys(lonely)
	d.tenure("lease", "move", "postgres", lonely.name).succeeds()
	token = result(d.tenure("lease", "get", "postgres", "--json"), &pb.Lease{}).Token
	for _, n := range d.others(lonely) {
		n.prints(fmt.Sprintf(`msg=following .* token=%d\b`, token))
	}
	return lonely, token
}

// Two nodes that are promoted without hearing of each other take the same timeline, at the same place.
func TestAcceptancePostgresTellsApartTwoReignsOnOneTimeline(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	first := d.primaryAfter(0)
	lonely, token := d.promoteAlone(first.node)
	d.diverge(lonely)
	reused := lonely.column(currentTimeline)
	for _, n := range d.others(lonely) {
		// They get as far as to hear of the timeline, which is the first thing that a standby fetches.
		name := fmt.Sprintf("data/pg_wal/%08X.history", reused[0])
		succeeding(t, "cp", "-a", d.path(lonely, name), d.path(n, name))
	}

	d.crash(lonely)
	next := d.primaryAfter(token)
	equal(t, next.node.column(currentTimeline), reused)
	d.start(lonely)
	stop()
	d.allAgree()
}

// A standby streams a new timeline from the start of a segment, into a file that hides the old timeline's.
func TestAcceptancePostgresSurvivesACrashWhileStandbysChangeTimeline(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	first := d.primaryAfter(0)
	lonely, token := d.promoteAlone(first.node)
	timeline := lonely.column(currentTimeline)[0]
	for _, n := range d.others(lonely) {
		d.crash(n)
		succeeding(t, "sh", "-ec", `cd "$0"; cp -a "$1.history" "$2"
			segment=$(ls "$1"???????????????? | head -n 1); cp -a "$segment" "$2"
			truncate -s 8K "$2/$segment"; truncate -s 16M "$2/$segment"`,
			d.path(lonely, "data/pg_wal"), fmt.Sprintf("%08X", timeline), d.path(n, "data/pg_wal"))
	}
	d.crash(lonely)
	for _, n := range d.others(lonely) {
		d.start(n)
	}
	next := d.primaryAfter(token)
	stop()
	d.noRowIsLost(next.node.rows())
}

func TestAcceptancePostgresDoesNotWaitForASuccessorThatCannotStart(t *testing.T) {
	d := newCluster(t).founded().database("PROMOTE_TIME=1h")
	d.application()
	first := d.primaryAfter(0)
	mute := d.others(first.node)[0]
	d.crash(mute)
	succeeding(t, "sh", "-c", `echo 'hot_standby = off' >>"$0"`, d.path(mute, "data/postgresql.conf"))
	d.start(mute)
	mute.prints("msg=standing")
	d.tenure("lease", "move", "postgres", mute.name, "--accept-loss", "--no-wait").succeeds()
	d.primaryAfter(first.token)
}

func TestAcceptancePostgresClonesAStandbyThatCannotFollow(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	primary := d.primaryAfter(0).node
	stop()
	standby := d.others(primary)[0]
	for _, mishap := range []struct {
		reason string
		befall func()
	}{
		{"there is none", func() { succeeding(t, "find", d.path(standby, ""), "-mindepth", "1", "-delete") }},
		{"a rewind did not finish", func() { succeeding(t, "touch", d.path(standby, "rewinding")) }},
		{"no longer has the WAL", func() { d.dropWAL(primary) }},
	} {
		d.crash(standby)
		mishap.befall()
		d.start(standby)
		standby.prints("(?s)msg=cloning.*" + mishap.reason + ".*msg=following")
		d.allAgree()
	}
}

// slowed has a program wait, once it has made its copy, for as long as the node has a file called slow. It fails if
// the node then has one called cut.
func slowed(t *testing.T, program string) (env string) {
	bin := must(os.MkdirTemp("", "tenure-postgres-bin-"))
	t.Cleanup(func() { os.RemoveAll(bin) })
	succeeding(t, "sh", "-ec", `cd "$0"; chmod 755 .; ln -s "$1"/* .; rm "$3"; echo "$2" >"$3"; chmod 755 "$3"`, bin, postgresBin,
		"#!/bin/sh -e\n"+postgresBin+"/"+program+` "$@"; touch copied; while test -e slow; do sleep 0.05; done; test ! -e cut`, program)
	return "PGBIN=" + bin
}

const postgresBin = "/usr/lib/postgresql/15/bin"

func (d *database) has(n *postgres, name string) bool {
	_, err := os.Stat(d.path(n, name))
	return err == nil
}

// What a node acknowledged after its copy was made would be on the primary alone, once the copy was in place.
func TestAcceptancePostgresAcknowledgesNothingWhileItIsCloned(t *testing.T) {
	d := newCluster(t).founded().database(slowed(t, "pg_basebackup"), "TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	cloned, third := d.others(first.node)[0], d.others(first.node)[1]
	d.crash(third)
	// As when tenure-postgres dies at the end of a rewind.
	succeeding(t, "touch", d.path(cloned, "slow"), d.path(cloned, "rewinding"))
	eventually(t, "the copy to be made", func() bool { return d.has(cloned, "copied") })
	time.Sleep(time.Second)
	d.refuseStandbys(first.node)
	check(t, os.Remove(d.path(cloned, "slow")))
	eventually(t, "the copy to be put in place", func() bool { return !d.has(cloned, "rewinding") })
	d.crash(first.node)
	d.start(third)
	second := d.primaryAfter(first.token)
	stop()
	d.noRowIsLost(second.node.rows())
}

// A standby that has not heard of a reign goes on streaming from the old primary's address, and is given the new timeline.
func TestAcceptancePostgresFailsOverToAStandbyThatHeardLate(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	other, late := d.others(first.node)[0], d.others(first.node)[1]
	late.signal(syscall.SIGSTOP) // Its hold and its server run on.
	last := first
	for _, n := range []*postgres{other, first.node} { // The old primary relays one reign, and then has one of its own.
		d.tenure("lease", "move", "postgres", n.name).succeeds()
		last = d.primaryAfter(last.token)
		eventually(t, "the late standby to have a row of that reign", func() bool { return slices.Contains(late.rows(), last.id) })
	}
	directories := d.directories()
	d.crash(last.node)
	late.signal(syscall.SIGCONT)
	next := d.primaryAfter(last.token)
	stop()
	d.noRowIsLost(next.node.rows())
	equal(t, d.directories(), directories)
}

// pg_rewind would succeed, and the node would wait for ever for WAL to make it whole.
func TestAcceptancePostgresClonesAnOldPrimaryThatIsTooLateToRewind(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=4s")
	stop := d.application()
	first := d.primaryAfter(0)
	d.diverge(first.node)
	d.crash(first.node)
	second := d.primaryAfter(first.token)
	stop()
	d.dropWAL(second.node)
	d.start(first.node)
	d.allAgree()
}

// dropWAL has a primary remove all the WAL that it has now.
func (d *database) dropWAL(primary *postgres) {
	d.run(primary, "alter system set wal_keep_size = 0", "select pg_reload_conf()")
	oldest := "select ('x' || min(right(name, 8)))::bit(32)::int from pg_ls_waldir() where length(name) = 24"
	needed := primary.column("select ((pg_current_wal_lsn() - '0/0') / 2^24)::int")[0]
	eventually(d.t, "the WAL to be removed", func() bool {
		d.run(primary, "select pg_switch_wal()", "checkpoint")
		return primary.column(oldest)[0] > needed
	})
	d.run(primary, "alter system reset wal_keep_size", "select pg_reload_conf()")
}

// The setting is overridden under a primary, and then before a promotion.
func TestAcceptancePostgresCommitsNothingAloneWhateverIsSet(t *testing.T) {
	d, first := idle(t)
	override := []string{"alter system set synchronous_standby_names = ''", "alter system set restart_after_crash = on", "select pg_reload_conf()"}
	d.commitsNothingAlone(first, override...)
	for _, n := range d.others(first) {
		d.run(n, override...)
	}
	d.tenure("lease", "move", "postgres", d.others(first)[0].name).succeeds()
	second := d.settled()
	d.commitsNothingAlone(second)

	t.Log("nor does a primary recover from a crash in place, after which it would show the commits that were waiting")
	postmaster := second.column(postmasterID)[0]
	check(t, syscall.Kill(int(second.column("select pid from pg_stat_activity where backend_type = 'walwriter'")[0]), syscall.SIGKILL))
	eventually(t, "its postmaster to end", func() bool {
		_, err := os.Readlink(fmt.Sprintf("/proc/%d/cwd", postmaster))
		return err != nil
	})
	d.allAgree()
}

// commitsNothingAlone has a primary run some statements while its standbys are frozen, and then sees a commit wait for them.
func (d *database) commitsNothingAlone(primary *postgres, statements ...string) {
	d.t.Helper()
	for _, n := range d.others(primary) {
		receiver := int(n.column("select pid from pg_stat_wal_receiver")[0])
		check(d.t, syscall.Kill(receiver, syscall.SIGSTOP))
		defer syscall.Kill(receiver, syscall.SIGCONT)
	}
	d.run(primary, statements...)
	ctx := within(d.t, time.Second)
	conn, err := primary.connect(d.t.Context())
	check(d.t, err)
	defer conn.Close(ctx)
	for ctx.Err() == nil { // The reload is not waited for.
		if _, err := conn.Exec(ctx, "insert into writes values ($1)", -rowIDs.Add(1)); err == nil {
			d.t.Fatalf("%s has committed a row that no standby has", primary.name)
		}
	}
}

// Nobody has told the standbys that the reign is over. Were it promoted by hand and still to count them, they would acknowledge.
func TestAcceptancePostgresRestartsAnOldPrimarySealed(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	primary := d.primaryAfter(0).node
	stop()
	for _, m := range d.servers[:3] {
		m.kill()
	}
	d.crash(primary)
	d.start(primary)
	eventually(t, "it to start as a standby", func() bool { return primary.startedAt() != nil })
	counted := primary.column(`select hashtext(substring(current_setting('synchronous_standby_names') from '^ANY 2 \((\w+), \1_mark\)$'))`)
	equal(t, len(counted), 1)
	for _, n := range d.others(primary) {
		equal(t, n.column(fmt.Sprintf(`select (hashtext(substring(lower(current_setting('primary_conninfo')) from 'application_name=(\w+)')) = %d)::int`, counted[0])), []int64{0})
	}
	equal(t, primary.column("select (current_setting('tenure.token', true) is null)::int"), []int64{1})
}

// A node that has been given another Tenure may hold the same token as we do.
func TestAcceptancePostgresCountsNoPromiseThatWasMadeToAnother(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	first := d.primaryAfter(0)
	stop()
	holder, peer := d.others(first.node)[0], d.others(first.node)[1]
	first.node.signal(syscall.SIGSTOP) // So neither seals.
	peer.signal(syscall.SIGSTOP)
	d.tenure("lease", "move", "postgres", holder.name, "--no-wait").succeeds()
	var token uint64
	eventually(t, "the target to be granted the shard", func() bool {
		lease := result(d.tenure("lease", "get", "postgres", "--json"), &pb.Lease{})
		token = lease.Token
		return lease.Holder == holder.name
	})
	check(t, os.WriteFile(d.path(peer, "promise"), fmt.Appendf(nil, `{"token": %d, "to": %q}`, token, peer.address), 0o600))
	time.Sleep(2 * time.Second) // Long enough for it to be promoted, if it were going to be.
	equal(t, holder.column("select pg_is_in_recovery()::int"), []int64{1})
	first.node.signal(syscall.SIGCONT)
	peer.signal(syscall.SIGCONT)
	d.allAgree()
}

// Faults come faster than failovers, rewinds and clones can finish.
func TestAcceptancePostgresThroughAStormOfCrashes(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=2s")
	stop := d.application()
	d.primaryAfter(0)
	for began := time.Now(); time.Since(began) < *storm; time.Sleep(rand.N(700 * time.Millisecond)) {
		for _, n := range d.nodes { // A record of 2 MB, which the fault may tear.
			go n.column("select 0 from pg_logical_emit_message(false, 'ballast', repeat('x', 2 << 20))")
		}
		time.Sleep(rand.N(30 * time.Millisecond))
		n := d.nodes[rand.N(len(d.nodes))]
		switch rand.N(4) {
		case 0:
			d.crash(n)
			d.start(n)
		case 1:
			d.tenure("lease", "move", "postgres", n.name, "--no-wait").exitCode()
		default:
			for _, pid := range n.column(postmasterID) {
				syscall.Kill(int(pid), syscall.SIGKILL)
			}
		}
	}
	d.whole()
	lease := result(d.tenure("lease", "get", "postgres", "--json"), &pb.Lease{})
	d.primaryAfter(max(lease.Token, 1) - 1)
	stop()
	d.allAgree()
	d.noReignsOverlap(func(w write) bool { return w.replicated })
}

// Nodes hear late, are interrupted in whatever they are doing, and lose their disks.
func TestAcceptancePostgresThroughAStormOfLateNews(t *testing.T) {
	d := newCluster(t).founded().database("TENURE_TTL=2s")
	stop := d.application()
	d.primaryAfter(0)
	anyNode := func() *postgres { return d.nodes[rand.N(len(d.nodes))] }
	for began := time.Now(); time.Since(began) < *storm; {
		late := anyNode()
		if rand.N(4) == 0 {
			d.whole() // With two nodes not whole, there is rightly no primary.
			d.crash(late)
			succeeding(t, "find", d.path(late, ""), "-mindepth", "1", "-delete")
			d.start(late)
			time.Sleep(rand.N(time.Second))
		}
		late.signal(syscall.SIGSTOP)
		for range 1 + rand.N(3) {
			n := d.others(late)[rand.N(2)]
			if rand.N(2) == 0 {
				d.tenure("lease", "move", "postgres", n.name, "--no-wait").exitCode()
			} else {
				d.crash(n)
				d.start(n)
			}
			time.Sleep(rand.N(1500 * time.Millisecond))
		}
		if rand.N(2) == 0 {
			late.signal(syscall.SIGCONT)
		} else { // Its server runs on.
			late.signal(syscall.SIGKILL)
			d.start(late)
		}
		time.Sleep(rand.N(time.Second))
	}
	d.whole()
	lease := result(d.tenure("lease", "get", "postgres", "--json"), &pb.Lease{})
	d.primaryAfter(max(lease.Token, 1) - 1)
	stop()
	d.allAgree()
	d.noReignsOverlap(func(w write) bool { return w.replicated })
}

func TestAcceptancePostgres(t *testing.T) {
	c := newCluster(t)
	c.env = []string{lingerFor + "=2s"} // So that the phases of the reshape are spread over a failover.
	d := c.founded().database()
	stop := d.application()
	first := d.primaryAfter(0)

	t.Log("every Tenure server is being replaced; one standby falls behind, and the primary's machine dies")
	old, fresh := c.servers[:3], c.spares(3)
	reshape := c.reshape(addresses(fresh))
	reshape.prints("catching up")
	fresh[0].freeze() // This holds the reshape back for the second failover, however long the first takes.
	ahead, _ := d.crashAheadOfOneStandby(first.node)
	second := d.primaryAfter(first.token)
	equal(t, second.node.name, ahead.name)
	d.start(first.node)
	d.whole()

	t.Log("the next primary is cut off from all but the application")
	if c.status().Change == nil {
		t.Error("the reshape is over too soon")
	}
	fresh[0].thaw()
	mend := d.cutOff(second.node)
	third := d.primaryAfter(second.token)
	reshape.succeeds()
	mend()
	d.whole()
	for _, m := range old {
		m.kill()
	}

	t.Log("the third primary's hold, watchdog and postmaster are all frozen, and the kernel and its parent are kept from ending it, so nothing demotes it, and its sessions go on")
	session := must(third.node.connect(t.Context()))
	defer session.Close(t.Context())
	postmaster := int(third.node.column(postmasterID)[0])
	check(t, syscall.Kill(postmaster, syscall.SIGSTOP))
	frozenAt := time.Now()
	third.node.signalBelow(syscall.SIGSTOP, "tenure watchdog")
	third.node.signalBelow(syscall.SIGSTOP, "tenure hold")
	third.node.signal(syscall.SIGSTOP)
	_, free := third.node.jamFuse()
	defer free()
	liftDeadline(t, postmaster)
	fourth := d.primaryAfter(third.token)
	check(t, session.QueryRow(within(t, patience), "select where not pg_is_in_recovery()").Scan())
	check(t, syscall.Kill(postmaster, syscall.SIGCONT))
	third.node.signalBelow(syscall.SIGCONT, "tenure")
	third.node.signal(syscall.SIGCONT)
	d.whole()

	t.Log("an operator moves the shard")
	c.tenure("lease", "move", "postgres", third.node.name).succeeds()
	equal(t, d.primaryAfter(fourth.token).node.name, third.node.name)
	stop()
	d.noRowIsLost(third.node.rows())
	// A primary that nothing demotes can still take writes that ask for no standby. README.md says so.
	d.noReignsOverlap(func(w write) bool { return w.replicated || w.token != third.token || w.acked.Before(frozenAt) })
}

// jamFuse holds open the pipes whose closing has the kernel signal a primary's processes, and says which those are.
func (n *postgres) jamFuse() (tied []int, free func()) {
	var pipes []int
	for pid, command := range descendants(n.cmd.Process.Pid) {
		if !strings.HasPrefix(command, "tenure watchdog") && !strings.HasSuffix(command, "/tenure-postgres monitor ") {
			continue
		}
		process := must(unix.PidfdOpen(pid, 0))
		defer unix.Close(process)
		for _, entry := range must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))) {
			fd, err := unix.PidfdGetfd(process, must(strconv.Atoi(entry.Name())), 0)
			if err != nil {
				continue // It has been closed.
			}
			if owner, _ := unix.FcntlInt(uintptr(fd), unix.F_GETOWN, 0); owner > 0 {
				tied, pipes = append(tied, owner), append(pipes, fd)
			} else {
				unix.Close(fd)
			}
		}
	}
	return tied, sync.OnceFunc(func() {
		for _, fd := range pipes {
			unix.Close(fd)
		}
	})
}

// liftDeadline lets a server answer for ever.
func liftDeadline(t *testing.T, postmaster int) {
	const deadlineFD = 97
	f := must(os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", postmaster, deadlineFD), os.O_WRONLY, 0))
	defer f.Close()
	check(t, binary.Write(f, binary.NativeEndian, int64(math.MaxInt64)))
}

func (d *database) noRowIsLost(rows []int64) {
	committed := 0
	for _, w := range d.writes {
		if _, found := slices.BinarySearch(rows, w.id); w.replicated && !found {
			d.t.Fatalf("a row that %s committed under token %d is lost", w.node.name, w.token)
		} else if w.replicated {
			committed++
		}
	}
	d.t.Logf("all %d committed rows are there", committed)
}

// noReignsOverlap checks that, of the writes that count, each token's last was acknowledged before any
// under a later token was.
func (d *database) noReignsOverlap(counts func(write) bool) {
	writes := slices.DeleteFunc(slices.Clone(d.writes), func(w write) bool { return !counts(w) })
	slices.SortFunc(writes, func(a, b write) int { return a.acked.Compare(b.acked) })
	for i, w := range writes[1:] {
		switch last := writes[i]; {
		case w.token < last.token, w.token == last.token && w.node != last.node:
			d.t.Fatalf("%s took a write under token %d after %s took one under %d", w.node.name, w.token, last.node.name, last.token)
		case w.token > last.token:
			d.t.Logf("%s to %s: %v without a write", last.node.name, w.node.name, w.acked.Sub(last.acked).Round(10*time.Millisecond))
		}
	}
}

func TestAcceptancePostgresByOneCommand(t *testing.T) {
	t.Parallel()
	cmd := exec.Command(root + "/examples/postgres/run.sh")
	cmd.Env = append(os.Environ(), fmt.Sprint("PORT=", 10_000+rand.N(20_000)))
	// So that the script's own builds are quick. From a cold cache, these can take longer than a test's patience.
	tenurePostgres()
	check(t, exec.Command("go", "build", "-C", root, "-o", os.DevNull, "./cmd/tenure").Run())
	p := start(t, cmd)
	defer func() { p.signal(syscall.SIGTERM); p.exitCode() }()
	// Before its nodes stand it links two programs, and makes and copies a database, which may take long on a crowded disk.
	for deadline := time.Now().Add(4 * patience); !strings.Contains(p.stderr.String(), "msg=standing") && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	p.prints("An unplanned one")
	// Do as it says.
	hints := regexp.MustCompile(`(?m)^  (export|psql) .*`).FindAllString(p.stdout.String(), -1)
	matches(t, succeeding(t, "bash", "-ec", strings.Join(hints, "\n")+"\ntenure lease get postgres"), `INSERT 0 1`, `postgres +pg\d`)
}
