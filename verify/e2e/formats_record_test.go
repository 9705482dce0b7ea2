//go:build linux

package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

var (
	recordedFormat  = flag.Int("formats.number", 0, "the format that TestRecordAFormat records")
	recordedProgram = flag.String("formats.program", "", "the program that writes it")
)

// testdata/formats/record runs this. It speaks JSON, which every release has understood.
func TestRecordAFormat(t *testing.T) {
	format, program := *recordedFormat, *recordedProgram
	if program == "" {
		t.Skip("it is run only to record a format")
	}
	c := clusterOfFormat(t, format)
	for i := 1; i <= 3; i++ {
		m := &member{cluster: c, name: fmt.Sprint("s", i), host: fmt.Sprint(c.subnet, i), build: program}
		m.dir = filepath.Join(c.dir, m.name)
		c.servers = append(c.servers, m)
		m.start()
	}
	old := func(args ...string) {
		start(t, exec.Command(program, append(args, "--servers", strings.Join(addresses(c.servers), ","))...)).succeeds()
	}
	old(append([]string{"cluster", "init"}, addresses(c.servers)...)...)
	s1, s2, s3 := c.servers[0], c.servers[1], c.servers[2]

	leases := c.recordLeases()
	c.recordMetadata(leases, "early")
	s3.wipe() // Its state then comes from a snapshot, and the configurations have a history.
	eventually(t, "s3 to be repaired", func() bool { return c.status().Config > 1 })
	c.settles(c.servers...)
	s1.signal(syscall.SIGTERM) // Its store then has the first writes, and only its log the rest.
	s1.succeeds()
	s1.start()
	c.settles(c.servers...)
	c.recordMetadata(leases, "late")
	c.call("lease/release", leases["left"])
	c.call("lease/release", leases["split"])
	if format >= formatWithEtcd {
		old("lease", "retire", "split", "--keep-metadata")
		old("lease", "pause", "orders/", "--for", "1h")
		lease := c.callEtcd("lease/grant", object{"TTL": 600})["ID"]
		for i := range 30 {
			c.callEtcd("kv/put", object{"key": fmt.Appendf(nil, "/e/%d", i%10), "value": fmt.Append(nil, i)})
		}
		c.callEtcd("kv/put", object{"key": []byte("/leased"), "value": []byte("v"), "lease": lease})
		c.recordChoices(format, program)
	}

	old("backup", filepath.Join(c.dir, "backup"))
	for file, lines := range map[string][]string{"backed-up.txt": c.backedUp(), "stored.txt": c.stored()} {
		check(t, os.WriteFile(filepath.Join(c.dir, file), []byte(strings.Join(lines, "\n")), 0o600))
	}
	revision := c.status().Revision
	for _, m := range c.servers {
		eventually(t, m.name+" to have it all", func() bool { return m.describe().Revision >= revision })
	}
	s1.kill()
	s2.kill()
	s3.signal(syscall.SIGTERM) // Its store then has everything.
	s3.succeeds()
	start(t, exec.Command("tar", "-czSf", archiveOf(format), "--owner=0", "--group=0", "-C", c.dir, "s1", "s2", "s3", "backup", "backed-up.txt", "stored.txt")).succeeds()
}

// recordLeases returns what a write under each shard's lease must say.
func (c *cluster) recordLeases() map[string]object {
	register := func(name string) object {
		request := object{"node": name, "address": name + ":5432", "zone": "zone-" + name, "heartbeat_interval": "20s"}
		return object{"node": name, "incarnation": c.call("node/register", request)["incarnation"]}
	}
	holders, leases := []object{register("db-1"), register("db-ü")}, map[string]object{}
	for i, shard := range shardsWithMetadata {
		lease := merged(holders[i%2], object{"shard": shard})
		leases[shard] = merged(lease, object{"token": c.call("lease/acquire", merged(lease, object{"ttl": "60s"}))["token"]})
	}
	c.call("node/stand", merged(register("db-drained"), object{"request_id": "1", "candidacies": []object{{"shard": "orders/1", "priority": 3}, {"shard": "üsers/1"}}}))
	c.call("node/drain", object{"node": "db-drained"})
	return leases
}

func merged(a, b object) object {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return both
}

func (c *cluster) recordMetadata(leases map[string]object, word string) {
	for _, shard := range shardsWithMetadata {
		put := func(key string, value []byte) {
			c.call("meta/put", merged(leases[shard], object{"key": key, "value": value}))
		}
		put("overwritten", []byte(word))
		put(word+"/é", []byte(shard))
		put(word+"/empty", nil)
		put(word+"/large", bytes.Repeat([]byte(word), 5000))
		put("deleted", []byte(word))
		c.call("meta/delete", merged(leases[shard], object{"key": "deleted"}))
	}
}

// recordChoices leaves shards vacant that a replica must not be given, for a reason that only the servers remember.
func (c *cluster) recordChoices(format int, program string) {
	awaitPromotion := func(s *positioned) *positioned {
		s.prints("msg=leading")
		return s
	}
	leader := func(node, shard string, position int, flags ...string) *positioned {
		return awaitPromotion(c.startPositioned(program, node, shard, position, flags...))
	}
	awaitVacancy := func(s *positioned) {
		eventually(c.t, s.shard+" to be vacant", func() bool { return s.explain()["holder"] == nil })
	}

	// A holder dies at a known position, under a max_lag.
	bounded := leader("bounded-a", "bounded", 1000, "--max-lag", "100")
	eventually(c.t, "the position to be known", func() bool { return bounded.explain()["known_position"] == "1000" })
	bounded.kill()
	awaitVacancy(bounded)
	if format < formatWithFloors {
		return
	}

	// A holder stops in order, and leaves a floor.
	floored := leader("floored-a", "floored", 1000)
	floored.signal(syscall.SIGTERM)
	floored.succeeds()
	awaitVacancy(floored)
	behind := c.startPositioned(program, "floored-b", "floored", 5)
	neverLead(behind)
	behind.kill()

	// A holder dies ahead of its successor, and is doubted. A pause keeps the shard for the successor once that has died too.
	former := leader("forked-a", "forked", 1000)
	successor, standby := c.startPositioned(program, "forked-b", "forked", 900), c.startPositioned(program, "forked-c", "forked", 899)
	former.kill()
	awaitPromotion(successor)
	c.call("lease/pause", object{"prefix": "forked", "duration": "3600s"})
	standby.kill()
	successor.kill()
	awaitVacancy(successor)
}
