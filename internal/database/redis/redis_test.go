//go:build linux

package redis

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"tenure/client"
	"tenure/internal/core/succession"
	"tenure/internal/database"
	"tenure/verify/known"
	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

const password = `se"cr et`

var twoOfThree = client.Quorum{Members: []string{"a", "b", "c"}, Copies: 2}

// A replica is a real server with its driver. Whichever redis-server is first on the PATH is used, and it may be Valkey's.
type replica struct {
	database.Database
	t               *testing.T
	name, host, dir string
	settings        []string
	process         *process.Process
}

func newReplica(t *testing.T, name string, settings ...string) *replica {
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skip("redis-server is not installed")
	}
	r := &replica{t: t, name: name, host: rig.Subnet() + "1", dir: t.TempDir(), settings: settings}
	r.Database = r.open(password)
	t.Cleanup(func() {
		r.kill()
		if log, _ := os.ReadFile(r.dir + "/log"); t.Failed() {
			t.Logf("%s logged:\n%s", name, log)
		}
	})
	r.start()
	return r
}

func (r *replica) open(password string) database.Database {
	u := &url.URL{Scheme: "redis", Host: r.address(), User: url.UserPassword("", password)}
	db, err := Open(database.Config{URL: u, Node: r.name, Shard: "orders", Log: slog.New(slog.DiscardHandler), Guard: database.Terms{Node: r.name, Shard: "orders"}})
	r.must(err)
	r.t.Cleanup(db.Close)
	return db
}

func (r *replica) address() string { return r.host + ":16379" }

func (r *replica) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatalf("%s: %v", r.name, err)
	}
}

func (r *replica) ctx() context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *replica) await(what string, happened func() bool) {
	r.t.Helper()
	for ctx := r.ctx(); !happened(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			r.t.Fatalf("%s: gave up waiting for %s", r.name, what)
		}
	}
}

func (r *replica) conf(more ...string) string {
	return fmt.Sprintf("bind %s\nport 16379\ndir %s\nlogfile log\nrequirepass %q\nsave ''\nappendonly yes\n"+
		"appendfsync always\nrepl-diskless-sync-delay 0\nreplicaof 127.0.0.1 0\n%s\n", r.host, r.dir, password, strings.Join(append(r.settings, more...), "\n"))
}

func (r *replica) start(more ...string) {
	cmd := exec.Command("redis-server", "-")
	cmd.Stdin = strings.NewReader(r.conf(more...))
	var err error
	r.process, err = rig.Start(cmd, nil, nil)
	r.must(err)
	r.await("its start", func() bool { return r.shows("loading:0") })
}

// kill takes a child that rewrites the file too, which could otherwise write in the directory while that is being deleted.
func (r *replica) kill() {
	if r.process.Running() {
		_ = syscall.Kill(-r.process.Pid(), syscall.SIGKILL) // It may have just ended.
	}
	r.process.Wait()
}

// restart first lets a standby that has taken a full copy write that to its disk.
func (r *replica) restart(more ...string) {
	r.await("its file", func() bool { return r.shows("aof_rewrite_in_progress:0") && r.shows("aof_rewrite_scheduled:0") })
	r.kill()
	r.start(more...)
}

// do sends commands as an application does, and returns the last reply.
func (r *replica) do(commands ...command) (any, error) {
	conn, err := redis.Dial("tcp", r.address(), redis.DialPassword(password))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return (&visit{conn: conn}).do(commands...)
}

func (r *replica) run(c ...any) {
	r.t.Helper()
	_, err := r.do(c)
	r.must(err)
}

func (r *replica) shows(text string) bool {
	info, _ := redis.String(r.do(command{"INFO", "everything"}))
	return strings.Contains(info, "\n"+text)
}

// write returns once so many standbys have the key.
func (r *replica) write(key string, standbys int) {
	r.t.Helper()
	r.await("a write", func() bool {
		copies, _ := redis.Int(r.do(command{"SET", key, "x"}, command{"WAIT", standbys, 1000}))
		return copies >= standbys
	})
}

func (r *replica) has(key string) bool {
	found, err := redis.Bool(r.do(command{"EXISTS", key}))
	r.must(err)
	return found
}

func (r *replica) position(vacant bool) client.Position {
	r.t.Helper()
	position, err := r.Position(r.ctx(), vacant)
	r.must(err)
	return position
}

func (r *replica) promote(token uint64, offered client.Position) error {
	return r.Promote(r.ctx(), database.Promotion{Token: token, Offered: offered, Quorum: twoOfThree, Held: func() error { return nil }})
}

func (r *replica) holder(token uint64) database.Holder {
	return database.Holder{Route: client.Route{Node: r.name, Address: r.address(), Token: token}}
}

func (r *replica) lead(token uint64, standbys ...*replica) {
	r.t.Helper()
	r.must(r.promote(token, r.position(true)))
	for _, standby := range standbys {
		standby.must(standby.Follow(r.ctx(), r.holder(token)))
	}
}

// trio is led by the first, under the token 5.
func trio(t *testing.T, settings ...string) (a, b, c *replica) {
	t.Parallel()
	a, b, c = newReplica(t, "a", settings...), newReplica(t, "b", settings...), newReplica(t, "c", settings...)
	a.lead(5, b, c)
	a.write("first", 2)
	return a, b, c
}

func ahead(t *testing.T, first, second *replica) {
	t.Helper()
	p, q := first.position(true), second.position(true)
	if p.Epoch < q.Epoch || p.Epoch == q.Epoch && p.Offset <= q.Offset {
		t.Fatalf("%s is at %v, which should be ahead of %s at %v", first.name, p, second.name, q)
	}
}

func TestTheStandbyThatConfirmedIsAheadAndTheOtherNeedsNoFullCopy(t *testing.T) {
	a, b, c := trio(t)
	c.position(true) // It stops receiving.
	a.write("second", 1)
	a.kill()
	ahead(t, b, c)
	b.lead(6, c)
	if b.write("third", 1); !c.has("second") || !b.shows("sync_full:0") || c.position(false).Epoch != 6 {
		t.Fatal("c should have gone on from where it was")
	}
}

func TestAPrimaryThatCrashedWithItsConfirmingStandbyIsAheadOfTheThird(t *testing.T) {
	a, b, c := trio(t)
	c.position(true)
	a.write("second", 1)
	b.restart()
	a.restart()
	ahead(t, a, b)
	ahead(t, a, c)
}

// winner returns the replica that the servers' rule would choose, if all had answered after a restart.
func winner(replicas ...*replica) string {
	v := succession.Vacancy{Record: &succession.Record{Kind: succession.Paired, Quorum: succession.Quorum(twoOfThree)}, Ceiling: 5}
	for _, r := range replicas {
		p := r.position(true)
		reading := succession.Reading{Kind: succession.Paired, Position: succession.Position{Epoch: p.Epoch, Offset: p.Offset}}
		v.Offers = append(v.Offers, succession.Offer{Node: r.name, Reading: reading, Unsure: p.Unsure, Restarted: true})
	}
	for i, r := range replicas {
		if v.Choose().Wins(i) {
			return r.name
		}
	}
	return ""
}

func TestAStandbyThatCrashedKeepsOutOneThatLacksItsWrite(t *testing.T) {
	a, b, c := trio(t)
	c.position(true)
	a.write("second", 1)
	b.restart()
	if a.restart(); winner(c, b, a) != "a" {
		t.Fatal("the primary has its disk, and is not chosen")
	}
	a.kill()
	a.dir = t.TempDir()
	if a.start(); !b.has("second") || winner(c, b, a) != "" {
		t.Fatalf("the write is only on b, and %q is chosen", winner(c, b, a))
	}
}

func TestAStandbyThatCrashedWinsByItsMark(t *testing.T) {
	a, b, c := trio(t)
	c.position(true)
	a.position(false)
	a.write("second", 1)
	b.restart()
	a.kill()
	a.dir = t.TempDir()
	if a.start(); winner(c, b, a) != "b" {
		t.Fatalf("%q is chosen", winner(c, b, a))
	}
}

// confirmsNothing gives replicas longer than the second after which they try again.
func (r *replica) confirmsNothing() {
	r.t.Helper()
	r.run("CONFIG", "SET", "min-replicas-to-write", 0)
	if copies, err := redis.Int(r.do(command{"SET", "unconfirmed", "x"}, command{"WAIT", 1, 1500})); copies != 0 || err != nil {
		r.t.Fatalf("WAIT counted %d replicas: %v", copies, err)
	}
}

func TestOnlyAMemberConfirmsAWrite(t *testing.T) {
	a, b, c := trio(t)
	b.position(true) // Both members stop receiving.
	c.position(true)
	byHand, d := newReplica(t, "e"), newReplica(t, "d")
	byHand.run("CONFIG", "SET", "masterauth", password)
	byHand.run("REPLICAOF", a.host, 16379)
	if err := d.Follow(d.ctx(), a.holder(5)); err == nil || !strings.Contains(err.Error(), "members") {
		t.Fatalf("a stranger that was told to follow gave %v", err)
	}
	a.confirmsNothing()
	a.must(a.SetQuorum(a.ctx(), client.Quorum{Members: []string{"a", "b", "d"}, Copies: 2}))
	if a.write("second", 1); !d.has("second") {
		t.Fatal("the new member lacks the write")
	}
}

func TestAnyNodeFollowsWhileThereIsNoQuorum(t *testing.T) {
	t.Parallel()
	a, d := newReplica(t, "a"), newReplica(t, "d")
	a.lead(5)
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	d.must(d.Follow(d.ctx(), a.holder(5)))
	a.write("first", 1)
	a.must(a.SetQuorum(a.ctx(), twoOfThree))
	a.confirmsNothing()
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	a.write("second", 1) // Nothing has told d to follow again.
}

func TestAPrimaryThatIsNotDurableIsBehindARunningStandbyAfterARestart(t *testing.T) {
	a, b, _ := trio(t)
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	a.run("CONFIG", "SET", "appendfsync", "everysec")
	a.must(a.Check(a.ctx()))
	a.write("second", 2)
	a.restart()
	ahead(t, b, a)
}

func TestAPrimaryOnAnOldDiskIsBehindItsStandbys(t *testing.T) {
	a, b, _ := trio(t)
	old := t.TempDir()
	a.must(os.CopyFS(old, os.DirFS(a.dir)))
	a.must(a.Check(a.ctx()))
	a.write("second", 2)
	offered := a.position(false)
	a.kill()
	a.dir = old
	a.start()
	ahead(t, b, a)
	if err := a.promote(6, offered); !errors.Is(err, database.ErrBehind) || !a.shows("role:slave") {
		t.Fatalf("its promotion at the position that it had before gave %v", err)
	}
}

func TestAPrimaryOnAnImageOfItsLastMarkIsBehindItsStandbys(t *testing.T) {
	a, b, c := trio(t)
	bug := known.Bug(t, "redis-image-of-the-last-mark")
	old := t.TempDir()
	a.must(os.CopyFS(old, os.DirFS(a.dir)))
	a.write("second", 2)
	a.kill()
	a.dir = old
	if a.start(); winner(a, b, c) == "a" && !a.has("second") {
		bug.Errorf("it is chosen without a write that both standbys have")
	}
}

func TestAFinalPositionIsReachedByAllAfterARestart(t *testing.T) {
	a, b, c := trio(t)
	a.must(a.Demote(a.ctx()))
	final := a.position(false)
	if _, err := a.do(command{"SET", "late", "x"}); !isRefusal(err, "READONLY") {
		t.Fatalf("a write after the demotion gave %v", err)
	}
	for _, r := range []*replica{b, c, a} {
		r.await("the final position", func() bool { return r.position(false) == final })
	}
	for _, r := range []*replica{a, b, c} {
		if r.restart(); r.position(true) != final {
			t.Fatalf("%s is at %v, and was at %v", r.name, r.position(true), final)
		}
	}
}

func TestAFormerPrimaryFollowsWithoutAFullCopyAndMayLeadAgainUnderItsToken(t *testing.T) {
	a, b, c := trio(t)
	a.must(a.Demote(a.ctx()))
	before := a.position(false)
	a.lead(5, b, c)
	a.write("second", 2)
	a.must(a.Demote(a.ctx()))
	final := a.position(false)
	if final.Offset <= before.Offset {
		t.Fatalf("it went from %v to %v", before, final)
	}
	b.await("the final position", func() bool { return b.position(false) == final })
	if b.lead(6, a, c); !b.shows("sync_full:0") {
		t.Fatal("a planned move cost a full copy")
	}
}

func TestAPrimaryThatRestartsAsAnEmptyMasterDoesNotEmptyItsStandbys(t *testing.T) {
	a, b, _ := trio(t)
	a.kill()
	a.dir = t.TempDir()
	a.start("replicaof no one")
	a.await("both standbys to be turned away", func() bool { return a.shows("errorstat_WRONGPASS") || a.shows("connected_slaves:2") })
	if !b.has("first") || !a.shows("connected_slaves:0") {
		t.Fatal("a standby has copied the empty master")
	}
	if a.Check(a.ctx()) == nil {
		t.Fatal("it passes its check")
	}
}

func TestAStaleMasterGainsNothingByItsDemotion(t *testing.T) {
	a, b, _ := trio(t)
	a.restart("replicaof no one")
	a.must(a.Demote(a.ctx()))
	if p := a.position(true); p.Offset/tickSpan != b.position(true).Offset/tickSpan || !a.shows("role:slave") {
		t.Fatalf("it is at %v, and its standby at %v", p, b.position(true))
	}
}

func TestAFullCopyThatIsCutOffLeavesThePositionAsItWas(t *testing.T) {
	a, b, c := trio(t, "repl-backlog-size 16kb")
	before := c.position(true)
	for i := range 50 {
		a.run("SET", i, strings.Repeat("x", 10_000))
	}
	a.run("CONFIG", "SET", "rdb-key-save-delay", 1_000_000)
	a.write("second", 1)
	ctx, cancel := context.WithCancel(c.ctx())
	followed := make(chan error)
	go func() { followed <- c.Follow(ctx, a.holder(5)) }()
	c.await("the copy to begin", func() bool { return c.shows("master_sync_in_progress:1") })
	a.run("CLIENT", "KILL", "TYPE", "replica")
	a.kill()
	cancel()
	<-followed
	if after := c.position(true); after != before || !c.has("first") {
		t.Fatalf("it was at %v, and is at %v", before, after)
	}
	ahead(t, b, c)
}

func TestTheEpochOutlastsFlushingAndEviction(t *testing.T) {
	a, b, c := trio(t)
	c.position(true)
	a.run("FLUSHALL")
	a.run("CONFIG", "SET", "maxmemory-policy", "allkeys-random")
	a.write("second", 1)
	a.run("CONFIG", "SET", "maxmemory", 1)
	a.await("the eviction", func() bool { return !b.has("second") })
	a.must(a.Check(a.ctx()))
	ahead(t, b, c)
}

func TestThePrimaryPutsItsMarkBackWhenFunctionsAreFlushed(t *testing.T) {
	a, b, c := trio(t)
	c.position(true)
	a.run("FUNCTION", "FLUSH")
	a.must(a.Check(a.ctx()))
	a.write("second", 1)
	ahead(t, b, c)
}

func TestAFullServerWithNoStandbyIsPromotedAndKeepsItsLimits(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a", "maxmemory 1")
	a.lead(5)
	a.must(a.Check(a.ctx()))
	if p := a.position(false); p.Epoch != 5 {
		t.Fatalf("it is at %v", p)
	}
	for _, refusal := range []string{"OOM", "NOREPLICAS"} {
		if _, err := a.do(command{"SET", "key", "x"}); !isRefusal(err, refusal) {
			t.Fatalf("a write gave %v, and not %s", err, refusal)
		}
		a.run("CONFIG", "SET", "maxmemory", 0)
	}
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	a.write("key", 0)
}

func TestDataFromBeforeTenureWinsAndIsNeverReplaced(t *testing.T) {
	t.Parallel()
	old, standby, empty := newReplica(t, "a", "replicaof no one"), newReplica(t, "b"), newReplica(t, "c", "replicaof no one")
	standby.run("CONFIG", "SET", "masterauth", password)
	standby.run("REPLICAOF", old.host, 16379)
	old.write("first", 1)
	old.must(errors.Join(old.Demote(old.ctx()), empty.Demote(old.ctx())))
	standby.await("the mark", func() bool { return standby.position(false).Offset >= tickSpan })
	ahead(t, old, standby)
	ahead(t, standby, empty)
	empty.lead(5)
	if err := old.Follow(old.ctx(), empty.holder(5)); !errors.Is(err, database.ErrNeedsRebuild) || !old.has("first") {
		t.Fatalf("following an empty holder gave %v", err)
	}
	old.lead(6, standby, empty)
	old.write("second", 2)
}

func TestAnUnsuitableServerIsRefusedWithTheCure(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a")
	a.must(database.Examine(a.ctx(), a, database.Terms{Node: "a", Shard: "orders"}, twoOfThree))
	for _, c := range []struct{ name, bad, good string }{
		{"appendfsync", "everysec", "always"}, {"no-appendfsync-on-rewrite", "yes", "no"},
		{"replica-read-only", "no", "yes"}, {"replica-serve-stale-data", "no", "yes"},
	} {
		a.run("CONFIG", "SET", c.name, c.bad)
		if err := database.Examine(a.ctx(), a, database.Terms{Node: "a", Shard: "orders"}, twoOfThree); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), c.name+" "+c.good) {
			t.Errorf("%s %s gave %v", c.name, c.bad, err)
		}
		a.run("CONFIG", "SET", c.name, c.good)
	}
	for _, wrong := range []string{"", "hunter2"} {
		if err := database.Examine(a.ctx(), a.open(wrong), database.Terms{Node: "a", Shard: "orders"}, twoOfThree); !errors.Is(err, database.ErrUnsuitable) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("the password %q gave %v", wrong, err)
		}
	}
}

func TestAServerThatHangsIsNotDemotedButCanBeKilled(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a")
	a.lead(5)
	_, err := a.Processes(a.ctx())
	a.must(err)
	a.process.Signal(syscall.SIGSTOP)
	a.process.AwaitStopped(time.Minute)
	for _, db := range []database.Database{a, a.open(password)} { // The second has yet to log in.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		err := db.Demote(ctx)
		if cancel(); err == nil {
			t.Fatal("it was demoted")
		}
	}
	if pids, err := a.Processes(a.ctx()); len(pids) != 1 || pids[0] != a.process.Pid() {
		t.Fatalf("its processes are %v: %v", pids, err)
	}
	a.kill()
	a.must(a.Demote(a.ctx()))
}
