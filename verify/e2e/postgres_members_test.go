//go:build linux && acceptance

package e2e

import (
	"fmt"
	"os"
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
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

	t.Log("but it can take a dead member's place, as README.md says")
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

func TestAcceptancePostgresComesBackFromAPowerCutAtNewAddresses(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=4s")
	d.cutPower(append(d.others(primary), primary)...)
	for i, n := range d.nodes {
		check(t, os.Remove(d.path(n, "charter")))
		n.address = fmt.Sprintf("%s%d:15432", d.subnet, 111+i)
	}
	d.env = append(d.env, "SHARD=moved")
	d.startAll()
	d.allAgree()
}

func TestAcceptancePostgresIsFoundedAfterANodeHasBeenForgotten(t *testing.T) {
	c := newCluster(t).founded()
	nodes := pb.NewNodeServiceClient(c.operator().Conn)
	gone := must(nodes.Register(t.Context(), &pb.RegisterRequest{Node: "gone", RequestId: 1}))
	must(nodes.Deregister(t.Context(), &pb.DeregisterRequest{Node: "gone", Incarnation: gone.Incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}))
	eventually(t, "the node to be forgotten", func() bool { return c.tenure("node", "forget", "gone").exitCode() == 0 })
	c.database().settled()
}

func TestAcceptancePostgresPutsBackACharterThatWasDeleted(t *testing.T) {
	d, _ := idle(t, "TENURE_TTL=4s")
	d.tenure("lease", "retire", "postgres", "--force").succeeds()
	d.tenure("lease", "retire", "postgres", "--undo").succeeds()
	eventually(t, "the charter to be back", func() bool { return d.tenure("meta", "get", "postgres", "charter").exitCode() == 0 })
	primary := d.settled()
	restarted := d.others(primary)[0]
	d.crash(restarted)
	d.start(restarted)
	d.settled()
	d.crash(primary)
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}
