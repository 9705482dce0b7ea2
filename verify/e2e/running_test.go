//go:build linux

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// replica starts a node with short leases that stands for the shards, and does not wait for them to be led.
func (c *cluster) replica(name, zone string, shards ...string) *client.Node {
	c.t.Helper()
	node := c.join(client.Config{Name: name, Zone: zone, TTL: 2 * time.Second, OnLease: func(lease *client.Lease) {
		select {
		case <-lease.Yield():
			lease.Release(context.Background())
		case <-lease.Context().Done():
		}
	}})
	var candidacies []client.Candidacy
	for _, shard := range shards {
		candidacies = append(candidacies, client.Candidacy{Shard: shard})
	}
	check(c.t, node.Stand(within(c.t, patience), candidacies...))
	return node
}

func (c *cluster) lease(shard string) *pb.Lease {
	c.t.Helper()
	return result(c.tenure("lease", "get", shard, "--json"), &pb.Lease{})
}

// passesTo waits for the shard to have that holder, or none.
func (c *cluster) passesTo(shard, holder string) (token uint64) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("%s to be held by %q", shard, holder), func() bool {
		l := c.lease(shard)
		token = l.Token
		return l.Holder == holder
	})
	return token
}

// restartAll stops the servers in good order, so that they have only their stores to go by, and no log to replay.
func (c *cluster) restartAll() {
	for _, m := range c.servers {
		m.signal(syscall.SIGTERM)
	}
	for _, m := range c.servers {
		m.succeeds()
	}
	for _, m := range c.servers {
		m.start()
	}
	c.settles(c.servers...)
}

func TestAPausedShardWaitsForItsLastHolder(t *testing.T) {
	c := newCluster(t).steady().founded()
	primary := c.replica("primary", "", "kv/1", "kv/alone", "web/1")
	first := c.passesTo("kv/1", "primary")
	c.passesTo("kv/alone", "primary")
	c.passesTo("web/1", "primary")
	c.replica("standby", "", "kv/1", "web/1")

	c.tenure("lease", "pause", "vk/", "--for=1m").fails("NOT_FOUND", "vk/")
	c.tenure("lease", "pause", "kv/", "--for=1ms").fails("INVALID")
	c.tenure("lease", "resume", "kv/").fails("no pause")
	equal(t, len(c.status().Pauses), 0)
	c.tenure("lease", "pause", "kv/", "--for=10m").succeeds("paused for 10m0s")
	c.tenure("cluster", "status").succeeds(`paused for \w+: shards that start with kv/`)
	c.tenure("node", "drain", "primary", "--no-wait").succeeds("2 of them stranded")
	c.tenure("node", "drain", "primary", "--undo").succeeds()

	primary.Drop()
	c.passesTo("web/1", "standby")
	c.passesTo("kv/1", "")
	c.tenure("cluster", "transfer").succeeds()
	c.restartAll()
	c.replica("newcomer", "", "kv/alone", "kv/new")
	c.passesTo("kv/new", "newcomer") // It has had no holder to wait for.
	c.tenure("lease", "get", "kv/1").succeeds(`kv/1 +\(vacant\)`, "last holder was primary", `"kv/" is paused for another .*primary`)
	c.tenure("lease", "list", "--unled").succeeds(`\nkv/1 +primary .*paused`, `\nkv/alone +primary .*paused`)

	primary = c.replica("primary", "", "kv/1", "kv/alone")
	equal(t, c.passesTo("kv/1", "primary") > first, true)
	c.passesTo("kv/alone", "primary")
	c.tenure("lease", "move", "kv/alone", "newcomer").succeeds(`kv/alone +newcomer `)

	primary.Drop()
	c.passesTo("kv/1", "")
	c.tenure("lease", "resume", "kv/").succeeds()
	c.passesTo("kv/1", "standby")
}

func TestAPauseEndsByItselfAndCoversShardsThatWereVacant(t *testing.T) {
	c := newCluster(t).steady().founded()
	primary := c.replica("primary", "", "kv/1")
	c.passesTo("kv/1", "primary")
	primary.Drop()
	c.passesTo("kv/1", "")
	c.tenure("lease", "pause", "kv/", "--for=1h").succeeds()
	eventually(t, "the pause to be counted down", func() bool { return c.status().Pauses[0].Left.AsDuration() < time.Hour-2*time.Second })
	c.restartAll()
	equal(t, c.status().Pauses[0].Left.AsDuration() < time.Hour, true)

	began := time.Now()
	c.tenure("lease", "pause", "kv/", "--for=4s").succeeds()
	c.replica("standby", "", "kv/1")
	c.tenure("cluster", "transfer").succeeds()
	c.passesTo("kv/1", "standby")
	if took := time.Since(began); took < 4*time.Second {
		t.Errorf("the standby had the shard after %v", took)
	}
	equal(t, len(c.status().Pauses), 0)
}

func TestAForgottenNodePagesNoMore(t *testing.T) {
	c := newCluster(t).steady().founded()
	gone := c.replica("gone", "east", "old/1")
	before := c.passesTo("old/1", "gone")
	c.tenure("node", "forget", "goen").fails("NOT_FOUND", "goen")
	c.tenure("node", "forget", "gone", "--timeout=1s").fails("stop it first")
	equal(t, c.lease("old/1").Token, before)

	gone.Drop()
	c.tenure("node", "forget", "gone", "--timeout=20s").succeeds("forgot gone")
	c.tenure("cluster", "status").succeeds("0 nodes, 0 leases, 0 unled shards")
	c.restartAll()
	c.tenure("node", "list").succeeds(`^NODE[^\n]*\n$`)
	c.replica("gone", "east", "old/1")
	equal(t, c.passesTo("old/1", "gone") > before, true)
}

func TestARetiredShardIsGrantedNoMoreAndLosesItsMetadata(t *testing.T) {
	c := newCluster(t).steady().founded()
	node, parent := c.holder("kv/1", 2*time.Second)
	neighbour := must(node.Acquire(t.Context(), "kv/10"))
	must(neighbour.Put(t.Context(), "k", []byte("stays")))
	for i := range 9 { // More than one call deletes.
		must(parent.Put(t.Context(), fmt.Sprint("big/", i), make([]byte, pb.MaxValueBytes)))
	}
	c.replica("stale", "", "kv/1", "kv/2")

	c.tenure("lease", "retire", "kv/1").fails("HELD", "--force")
	c.tenure("lease", "retire", "--force", "kv/1", "kv/typo").fails("NOT_FOUND", "kv/typo")
	c.tenure("lease", "retire", "--undo", "kv/1").fails("not retired")
	stillHeld(t, parent)
	c.tenure("lease", "retire", "--force", "kv/1").succeeds("retired 1 shard, and deleted 1?[09] keys")
	c.tenure("lease", "retire", "kv/1").succeeds("deleted 0 keys")

	c.restartAll()
	c.replica("restarted", "", "kv/1", "kv/3")
	c.passesTo("kv/3", "restarted")
	c.tenure("lease", "get", "kv/1").succeeds(`kv/1 +\(retired\)`, `\nrestarted +live`, "Retired: ")
	c.tenure("lease", "list", "--prefix=kv/1").succeeds(`^SHARD[^\n]*\n(kv/10 [^\n]*\n)?$`)
	c.tenure("cluster", "status").succeeds(" 0 unled shards")
	c.tenure("meta", "get", "kv/1", "big/8").fails("NOT_FOUND")
	c.tenure("meta", "get", "kv/10", "k").succeeds("stays")
	_, err := node.Acquire(within(t, patience), "kv/1")
	matches(t, fmt.Sprint(err), "has been retired")

	c.tenure("lease", "retire", "--undo", "kv/1").succeeds()
	eventually(t, "the name to return with a higher token", func() bool { return c.lease("kv/1").Token > uint64(parent.Token()) })
}

// These are the steps of docs/operate/fleet.md.
func TestAShardIsSplitByTheRecipe(t *testing.T) {
	c := newCluster(t).steady().founded()
	node, parent := c.holder("kv/1", time.Minute)
	put(t, parent, "schema", "v7")
	c.replica("stale", "", "kv/1")
	c.tenure("lease", "retire", "--keep-metadata", "kv/1").succeeds("granted no more")
	put(t, parent, "schema", "v8")
	check(t, parent.Release(t.Context()))

	child := must(node.Acquire(within(t, patience), "kv/1a"))
	equal(t, child.Token() > parent.Token(), true)
	put(t, child, "schema", c.tenure("meta", "get", "kv/1", "schema").succeeds().stdout.String())
	c.tenure("lease", "retire", "kv/1").succeeds("deleted 1 key ")
	c.tenure("meta", "get", "kv/1a", "schema").succeeds("^v8$")
	c.tenure("lease", "failovers", "kv/1").succeeds(`^ENDED.*\n.*\(vacant\).*\n$`)
}

func TestABackupRemembersWhatWasRetired(t *testing.T) {
	c := newCluster(t).steady().founded()
	_, lease := c.holder("kv/1", 2*time.Second)
	must(lease.Put(t.Context(), "k", nil))
	check(t, lease.Release(t.Context()))
	c.tenure("lease", "retire", "kv/1").succeeds()
	file := filepath.Join(t.TempDir(), "backup")
	c.tenure("backup", file).succeeds()
	equal(t, restoredFrom(t, file).lease("kv/1").Retired, true)
}

func TestAnOperatorIsToldWhatBecameOfAShard(t *testing.T) {
	c := newCluster(t).steady().founded()
	a := c.replica("a", "east", "x", "y", "only-a")
	for _, shard := range []string{"x", "y", "only-a"} {
		c.passesTo(shard, "a")
	}
	c.replica("b", "west", "x", "y")
	c.tenure("lease", "move", "y", "b").succeeds()
	c.tenure("lease", "list", "--node=a").succeeds(`^SHARD.*\nonly-a +a .*\nx +a .*\n$`)
	c.tenure("lease", "list", "--node=c").fails("NOT_FOUND")
	c.tenure("lease", "list", "--unled").succeeds(`^SHARD.*\n$`)
	_, acquired := c.holder("acquired", time.Minute)
	check(t, acquired.Release(t.Context()))

	a.Drop()
	c.passesTo("x", "b")
	c.passesTo("only-a", "")
	c.tenure("cluster", "transfer").succeeds()
	c.tenure("lease", "get", "only-a").succeeds(`last holder was a, until 20.*stopped renewing`, "Unled: every candidate is silent")
	c.tenure("lease", "get", "acquired").succeeds(`last holder was acquired, .*released`)
	c.tenure("lease", "get", "onyl-a").succeeds("Unknown: .*Check the name")
	c.tenure("lease", "get", "onyl-a", "--must-exist").fails("check its name")
	c.tenure("lease", "get", "acquired", "--must-exist").succeeds()
	equal(t, []bool{c.lease("onyl-a").Unknown, c.lease("acquired").Unknown}, []bool{true, false})
	c.tenure("lease", "list", "--unled").succeeds(`^SHARD.*\nonly-a +a +20\S+ +every candidate is silent.*\n$`)
	c.tenure("lease", "failovers").succeeds(`\n20\S+ +expired +a +east +\S+ +[12] +1 +2s +\d`)
	c.tenure("lease", "failovers", "x").succeeds(`^ENDED.*\n20\S+ +expired +a +b +2s +\d.*\n$`)
	c.tenure("lease", "failovers", "y").succeeds(`\n20\S+ +handed_over +a +b `)
	c.tenure("lease", "failovers", "--planned").succeeds(`^ENDED.*\n20\S+ +handed_over +a +east +y +1 +1 .*\n$`)
	c.tenure("lease", "failovers", "only-a").succeeds(`expired +a +\(vacant\)`)
	c.tenure("lease", "failovers", "z").fails("NOT_FOUND")
	eventually(t, "the new leader to count the nodes", func() bool { return c.status().Fleet.GetSilent() == 1 })
	c.tenure("cluster", "status").succeeds("1 silent node: a\n")
}

func TestRunningAFleetInJSON(t *testing.T) {
	c := newCluster(t).steady().founded()
	web := curl{t, nil}
	leader, _ := c.roles()
	incarnation := web.post(leader, "node/register", object{"node": "n"}).ok()["incarnation"]
	acquire := object{"shard": "kv/1", "node": "n", "incarnation": incarnation, "ttl": "60s"}
	web.post(leader, "lease/acquire", acquire).ok()
	equal(t, len(web.post(leader, "lease/find", object{"node": "n"}).ok()["leases"].([]any)), 1)
	web.post(leader, "lease/find", object{}).refused(http.StatusBadRequest, "INVALID")
	web.post(leader, "lease/find", object{"unled": true, "after": "999/1"}).refused(http.StatusConflict, "CONFLICT")
	web.post(leader, "lease/pause", object{"prefix": "vk/", "duration": "60s"}).refused(http.StatusNotFound, "NOT_FOUND")
	web.post(leader, "lease/pause", object{"prefix": "kv/"}).refused(http.StatusBadRequest, "INVALID")
	web.post(leader, "lease/pause", object{"prefix": "kv/", "duration": "60s"}).ok()
	web.post(leader, "lease/retire", object{"shards": []string{"kv/1"}}).refused(http.StatusConflict, "HELD")

	web.post(leader, "node/deregister", object{"node": "n", "incarnation": incarnation, "release_all": true}).ok()
	equal(t, web.post(leader, "lease/failovers", object{"shard": "kv/1"}).ok()["failovers"].([]any)[0].(map[string]any)["cause"], "DEREGISTERED")
	acquire["node"] = "other"
	acquire["incarnation"] = web.post(leader, "node/register", object{"node": "other"}).ok()["incarnation"]
	web.post(leader, "lease/acquire", acquire).refused(http.StatusConflict, "RESERVED")
	web.post(leader, "lease/resume", object{"prefix": "kv/"}).ok()
	web.post(leader, "lease/retire", object{"shards": []string{"kv/1", "kv/2"}}).refused(http.StatusNotFound, "NOT_FOUND")
	web.post(leader, "lease/retire", object{"shards": []string{"kv/1"}}).refused(http.StatusBadRequest, "INVALID")
	now := func() any { return web.post(leader, "cluster/status", object{}).ok()["revision"] }
	equal(t, web.post(leader, "lease/retire", object{"shards": []string{"kv/1"}, "if_none_since": now()}).ok()["done"], 1.0)
	web.post(leader, "lease/acquire", acquire).refused(http.StatusBadRequest, "INVALID")
	web.post(leader, "node/forget", object{"node": "n"}).refused(http.StatusBadRequest, "INVALID")
	web.post(leader, "node/forget", object{"node": "n", "if_none_since": now()}).ok()
	web.post(leader, "node/forget", object{"node": "n", "if_none_since": now()}).refused(http.StatusNotFound, "NOT_FOUND")
}

func TestATeamIsToldOnlyOfItsOwnPausesAndFailovers(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	node := c.replica("n", "", "kv/1", "billing/1")
	c.passesTo("kv/1", "n")
	c.passesTo("billing/1", "n")
	for _, prefix := range []string{"k", "kv/1", "billing/"} {
		c.tenure("lease", "pause", prefix, "--for=1h").succeeds()
	}
	node.Drop()
	c.passesTo("kv/1", "")
	c.passesTo("billing/1", "")

	team := "--certs=" + c.issue(certs.Request{Role: certs.Reader, Name: "kv", Prefixes: []string{"kv/"}})
	status := result(c.tenure("cluster", "status", "--json", team), &pb.StatusResponse{})
	equal(t, []any{len(status.Pauses), status.Pauses[0].Prefix, status.Pauses[1].Prefix, status.Fleet == nil}, []any{2, "k", "kv/1", true})
	c.tenure("lease", "list", "--unled", team).succeeds(`^SHARD.*\nkv/1 .*\n$`)
	c.tenure("lease", "list", "--node=n", team).fails("NOT_FOUND")
	c.tenure("lease", "failovers", "kv/1", team).succeeds(`expired +n `)
	c.tenure("lease", "failovers", "billing/1", team).fails("FORBIDDEN")
	c.tenure("lease", "failovers", team).fails("FORBIDDEN")
	c.tenure("lease", "pause", "kv/", "--for=1m", team).fails("FORBIDDEN")
}
