//go:build linux && acceptance

package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func (d *database) isRefused(n *postgres, reason string) {
	d.t.Helper()
	n.prints("this node is a stranger.*" + reason)
	if n.exitCode() == 0 {
		d.t.Errorf("%s was refused, and has not failed", n.name)
	}
}

func TestAcceptancePostgresRefusesASecondDatabase(t *testing.T) {
	first := newCluster(t).founded().database()
	stop := first.application()
	first.primaryAfter(0)
	second := first.newDatabase("other", 111)
	directories := second.directories()

	t.Log("it does not follow the first")
	second.start(second.nodes[0])
	second.isRefused(second.nodes[0], "belongs to database")

	t.Log("nor take its shard while the first is switched off")
	stop()
	for _, n := range first.nodes {
		first.crash(n)
	}
	for _, n := range second.nodes {
		second.start(n)
		second.isRefused(n, "belongs to database")
	}
	equal(t, second.directories(), directories)

	t.Log("with a shard of its own, it runs beside the first")
	second.env = []string{"SHARD=postgres2"}
	second.startAll()
	first.startAll()
	second.whole()
	first.allAgree()
}

func TestAcceptancePostgresRefusesAFourthNode(t *testing.T) {
	d := newCluster(t).founded().database()
	stop := d.application()
	primary := d.primaryAfter(0).node
	stop()
	standbys := d.others(primary)
	fourth := &postgres{name: "pg4", address: d.subnet + "104:15432", group: 60_001}
	flags := []string{"--peers", standbys[0].address + "," + standbys[1].address}

	t.Log("on an empty directory")
	succeeding(t, "install", "-d", "-o", "postgres", d.path(fourth, ""))
	d.start(fourth, flags...)
	d.isRefused(fourth, "the members of shard postgres are")

	t.Log("on a copy of a standby's, even with a shard of its own")
	d.crash(standbys[0])
	succeeding(t, "cp", "-aT", d.path(standbys[0], ""), d.path(fourth, ""))
	d.start(fourth, flags...)
	d.isRefused(fourth, "the members of shard postgres are")
	d.start(fourth, append(flags, "--shard", "postgres2")...)
	d.isRefused(fourth, "it belongs to shard postgres")

	t.Log("and without its charter, where it waits for a peer to agree, and acknowledges nothing")
	check(t, os.Remove(d.path(fourth, "charter")))
	d.start(fourth, append(flags, "--shard", "postgres2")...)
	fourth.prints("waiting to be admitted.*is a stranger")
	eventually(t, "its server to start", func() bool { return fourth.startedAt() != nil })
	equal(t, fourth.column("select count(*) from pg_settings where name = 'primary_conninfo' and setting <> ''"), []int64{0})

	t.Log("but it can take a dead member's place")
	for _, n := range []*postgres{primary, standbys[1], fourth} {
		d.crash(n)
	}
	succeeding(t, "find", d.path(fourth, ""), "-mindepth", "1", "-delete")
	check(t, os.Remove(d.path(primary, "charter")))
	check(t, os.Remove(d.path(standbys[1], "charter")))
	d.nodes[slices.Index(d.nodes, standbys[0])] = fourth
	d.env = []string{"SHARD=postgres2"}
	d.startAll()
	d.allAgree()
}

// To register under a name ends whoever had it.
func TestAcceptancePostgresLeavesANameToTheNodeThatHasIt(t *testing.T) {
	first := newCluster(t).founded().database()
	first.whole()
	second := first.newDatabase("pg", 111, "SHARD=postgres2")
	second.startAll()
	for _, n := range second.nodes {
		n.prints(fmt.Sprintf("the name %s is in use", n.name))
	}
	first.whole()
}
