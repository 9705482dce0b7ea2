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
	"tenure/internal/database"
	"tenure/internal/network/certs"
	"tenure/verify/known"
	"tenure/verify/rig"
)

// These are what an administrator or an application does to a server behind the driver's back.

func (r *replica) wait(commands ...command) int {
	copies, _ := redis.Int(r.do(append(commands, command{"WAIT", 1, 1000})...)) // It is zero for a write that is refused.
	return copies
}

// withStranger is a trio whose users are in a file, and whose primary has a replica that is no member.
func withStranger(t *testing.T) (a, b, c, stranger *replica) {
	t.Parallel()
	users := t.TempDir() + "/users"
	a, b, c, stranger = newReplica(t, "a"), newReplica(t, "b"), newReplica(t, "c"), newReplica(t, "d")
	listed, err := redis.Strings(a.do(command{"ACL", "LIST"}))
	a.must(errors.Join(err, os.WriteFile(users, []byte(listed[0]+"\n"), 0o600)))
	a.restart("aclfile " + users)
	a.lead(5, b, c)
	stranger.run("CONFIG", "SET", "masterauth", password)
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	stranger.run("REPLICAOF", a.host, 16379)
	a.write("first", 3)
	a.must(a.SetQuorum(a.ctx(), twoOfThree))
	return a, b, c, stranger
}

func TestACheckUndoesAnACLLoad(t *testing.T) {
	a, b, c, _ := withStranger(t)
	a.run("ACL", "LOAD")
	a.must(a.Check(a.ctx()))
	a.write("second", 2)
	if !b.has("second") || !c.has("second") {
		t.Fatal("the standbys have not been let in again")
	}
	b.position(true)
	c.position(true)
	a.confirmsNothing()
}

func TestAStrangerConfirmsNothingJustAfterAnACLLoad(t *testing.T) {
	a, b, c, _ := withStranger(t)
	bug := known.Sometimes(t, "redis-acl-load")
	b.position(true)
	c.position(true)
	a.run("ACL", "LOAD")
	if a.wait(command{"SET", "second", "x"}) > 0 {
		bug.Errorf("a write is confirmed that no member but the primary has")
	}
}

func TestAMachineThatHasBeenReplacedConfirmsNothing(t *testing.T) {
	a, b, _ := trio(t)
	successor := newReplica(t, "c")
	successor.must(successor.Follow(a.ctx(), a.holder(5)))
	a.must(a.Check(a.ctx()))
	a.write("second", 2)
	b.position(true)
	successor.position(true)
	a.confirmsNothing()
}

func TestAStandbyDoesNotConfirmACommandThatItCannotRun(t *testing.T) {
	t.Parallel()
	a, b := newReplica(t, "a", "databases 32"), newReplica(t, "b", "crash-log-enabled no")
	a.lead(5, b)
	a.write("first", 1)
	if a.wait(command{"SELECT", 20}, command{"SET", "first", "of another database"}) > 0 {
		t.Fatal("the write is confirmed")
	}
}

func TestWaitInATransactionConfirmsNothingWithoutAStandby(t *testing.T) {
	a, b, c := trio(t)
	bug := known.Sometimes(t, "redis-retry-confirms-a-lost-write")
	for _, standby := range []*replica{b, c} {
		standby.process.Signal(syscall.SIGSTOP)
		standby.process.AwaitStopped(time.Minute)
	}
	replies, err := redis.Values(a.do(command{"MULTI"}, command{"SET", "second", "x"}, command{"WAIT", 1, 1000}, command{"EXEC"}))
	if a.must(err); replies[1] != int64(0) {
		bug.Errorf("WAIT has counted %v frozen standbys", replies[1])
	}
}

func TestAStandbyGetsItsLoginOverTLS(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	authority, err := certs.NewAuthority(dir)
	if err == nil {
		err = authority.Issue(dir+"/own", certs.Request{Role: certs.Server, Name: "a"})
	}
	if err != nil {
		t.Fatal(err)
	}
	settings := fmt.Sprintf("tls-port 16380\ntls-replication yes\ntls-ca-cert-file %s/ca.crt\ntls-cert-file %[1]s/tls.crt\ntls-key-file %[1]s/tls.key", dir+"/own")
	a, b := newReplica(t, "a", settings), newReplica(t, "b", settings)
	a.must(a.Promote(a.ctx(), database.Promotion{Token: 5, Held: func() error { return nil }}))
	holder := a.holder(5)
	holder.Address = a.host + ":16380"
	b.must(b.Follow(b.ctx(), holder))
	a.write("first", 1)
}

func TestACheckPutsTheQuorumsSettingsBack(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a")
	a.lead(5)
	a.run("CONFIG", "SET", "appendfsync", "no", "min-replicas-to-write", 0)
	a.must(a.Check(a.ctx()))
	config, err := redis.StringMap(a.do(command{"CONFIG", "GET", "appendfsync", "min-replicas-to-write"}))
	if config["appendfsync"] != "always" || config["min-replicas-to-write"] != "1" {
		t.Fatal(config, err)
	}
}

func TestAFormerPrimaryDoesNotKeepAQuorumThatWasRemoved(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a")
	a.lead(5)
	a.must(a.Demote(a.ctx()))
	a.must(a.Promote(a.ctx(), database.Promotion{Token: 6, Held: func() error { return nil }}))
	a.run("SET", "key", "x")
}

func TestAPrimaryStartsAsAReplicaAfterAConfigRewrite(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a")
	start := func() {
		a.kill()
		var err error
		a.process, err = rig.Start(exec.Command("redis-server", a.dir+"/conf"), nil, nil)
		a.must(err)
		a.await("its start", func() bool { return a.shows("loading:0") })
	}
	a.must(os.WriteFile(a.dir+"/conf", []byte(a.conf()), 0o600))
	start()
	a.lead(5)
	a.run("CONFIG", "REWRITE")
	a.must(a.Check(a.ctx()))
	if start(); !a.shows("role:slave") {
		t.Fatal("it has restarted as a master")
	}
}

func TestAStandbyThatWasPromotedByHandGivesNoPositionUntilItHasFollowed(t *testing.T) {
	a, b, c := trio(t)
	c.run("REPLICAOF", "NO", "ONE")
	c.run("SET", "own", strings.Repeat("x", 1000))
	a.write("second", 1)
	for _, step := range []func(){func() {}, func() { c.must(c.Demote(c.ctx())) }, func() { c.restart() }} {
		step()
		if position, err := c.open(password).Position(c.ctx(), true); !errors.Is(err, database.ErrForked) {
			t.Fatalf("it is at %v, and the sound standby at %v: %v", position, b.position(false), err)
		}
	}
	c.must(c.Follow(c.ctx(), a.holder(5)))
	if c.position(false); c.has("own") || !c.has("second") {
		t.Fatal("it has kept its fork")
	}
}

func TestAStandbysOwnWritesDoNotCountThoughNobodySawItAsAMaster(t *testing.T) {
	a, b, c := trio(t)
	_, err := c.do(command{"REPLICAOF", "NO", "ONE"}, command{"SET", "own", strings.Repeat("x", 1000)}, nowhere)
	c.must(err)
	a.write("second", 1)
	ahead(t, b, c)
}

func TestAnotherShardsServerIsNotTouched(t *testing.T) {
	a, b, _ := trio(t)
	asCarts := func(r *replica) database.Database {
		u := &url.URL{Scheme: "redis", Host: r.address(), User: url.UserPassword("", password)}
		db, err := Open(database.Config{URL: u, Node: r.name, Shard: "carts", Log: slog.New(slog.DiscardHandler), Guard: database.Terms{Node: r.name, Shard: "carts"}})
		r.must(err)
		t.Cleanup(db.Close)
		return db
	}
	_, unreadPrimary := asCarts(a).Position(a.ctx(), false)
	_, unreadStandby := asCarts(b).Position(a.ctx(), true)
	_, unprepared := asCarts(b).PrepareRebuild(a.ctx(), a.holder(9))
	for i, err := range []error{
		unreadPrimary, unreadStandby, unprepared, asCarts(a).Demote(a.ctx()), asCarts(b).Follow(a.ctx(), a.holder(9)),
		asCarts(b).Promote(a.ctx(), database.Promotion{Token: 9, Held: func() error { return nil }}),
	} {
		if !errors.Is(err, database.ErrOtherShard) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
	a.write("second", 2)
}

func TestAStandbyFromBeforeTenureFollowsOnlyItsOwnPrimary(t *testing.T) {
	t.Parallel()
	old, standby, empty := newReplica(t, "a", "replicaof no one"), newReplica(t, "b"), newReplica(t, "c")
	standby.run("CONFIG", "SET", "masterauth", password)
	standby.run("REPLICAOF", old.host, 16379)
	old.write("first", 1)
	old.must(old.Demote(old.ctx()))
	standby.await("the mark", func() bool { return standby.position(false).Offset >= tickSpan })
	empty.lead(5)
	if err := standby.Follow(old.ctx(), empty.holder(5)); !errors.Is(err, database.ErrForeign) || !standby.has("first") {
		t.Fatalf("following an empty holder gave %v", err)
	}
}

func TestAStandbyThatHearsNothingDoesNotFollow(t *testing.T) {
	a, b, _ := trio(t, "repl-ping-replica-period 1")
	a.process.Signal(syscall.SIGSTOP)
	b.await("the silence to show", func() bool {
		ctx, cancel := context.WithTimeout(b.ctx(), time.Second)
		defer cancel()
		err := b.Follow(ctx, a.holder(5))
		if err != nil && b.shows("master_link_status:up") {
			return false // It was only slow.
		}
		return err != nil
	})
	if log, _ := os.ReadFile(b.dir + "/log"); strings.Contains(string(log), "MASTER timeout") {
		t.Fatal("only Redis itself has noticed")
	}
}

func TestAnIdlePrimaryKeepsItsLastMark(t *testing.T) {
	a, _, _ := trio(t, "repl-ping-replica-period 3600")
	if first, second := a.position(false), a.position(false); first != second {
		t.Fatalf("it went from %v to %v with no write", first, second)
	}
}

func TestAScriptMakesAPrimaryBusyAndNotIll(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a", "busy-reply-threshold 1")
	a.lead(5)
	go a.do(command{"EVAL", "while true do end", 0})
	var err error
	a.await("the script", func() bool { err = a.Check(a.ctx()); return err != nil })
	if !errors.Is(err, database.ErrBusy) {
		t.Fatal(err)
	}
}

func TestAServerThatSavesItsOnlyCopyIsSeenToDoSo(t *testing.T) {
	t.Parallel()
	a := newReplica(t, "a", "appendonly no", "save 3600 1", "rdb-key-save-delay 10000")
	a.must(a.Promote(a.ctx(), database.Promotion{Token: 5, Held: func() error { return nil }}))
	a.run("EVAL", "for i = 1, 20000 do redis.call('SET', i, redis.sha1hex(i):rep(25) .. math.random()) end", 0)
	saves := func() bool {
		ctx, cancel := context.WithTimeout(a.ctx(), 100*time.Millisecond)
		defer cancel()
		return a.Database.(database.Saver).IsSaving(ctx)
	}
	if saves() {
		t.Fatal("it is seen to save at rest")
	}
	a.process.Signal(syscall.SIGTERM)
	a.await("the save", saves)
}

func TestARepeatedWriteThatChangesNothingIsNotConfirmedWithoutAStandby(t *testing.T) {
	a, b, c := trio(t)
	if a.shows("redis_version:7.0") {
		t.Skip("WAIT covers other connections' writes before version 7.2")
	}
	bug := known.Bug(t, "redis-retry-confirms-a-lost-write")
	b.process.Signal(syscall.SIGSTOP)
	c.process.Signal(syscall.SIGSTOP)
	b.process.AwaitStopped(time.Minute)
	c.process.AwaitStopped(time.Minute)
	if a.wait(command{"SADD", "paid", 1}) > 0 {
		t.Fatal("a frozen standby has confirmed a write")
	}
	if a.wait(command{"SADD", "paid", 1}) > 0 {
		bug.Errorf("the second try is confirmed, and no standby has the write")
	}
}

func TestAStandbyThatCrashesJustAfterAFullCopyKeepsOutOneThatLacksItsWrite(t *testing.T) {
	a, b, c := trio(t)
	bug := known.Sometimes(t, "redis-standby-confirms-from-memory") // It has not shown on Valkey 9.
	c.position(true)
	b.kill()
	b.dir = t.TempDir()
	b.start()
	b.run("CONFIG", "SET", "rdb-key-save-delay", 60_000_000) // Its first append-only file takes a minute.
	b.must(b.Follow(b.ctx(), a.holder(5)))
	a.write("second", 1)
	for _, r := range []*replica{a, b} {
		r.kill()
	}
	a.dir = t.TempDir()
	a.start()
	if b.start(); winner(c, b, a) == "c" {
		bug.Errorf("c is chosen without a confirmed write, though only one disk is lost")
	}
}
