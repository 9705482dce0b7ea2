//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Each archive in testdata/formats has what an old program wrote: the directories s1 to s3, a backup, and its answers. formats_record_test.go
// makes them. Never record a format anew to make this pass.

// The first formats that have these.
const (
	formatWithEtcd   = 8 // And pauses, retirements and max_lag.
	formatWithFloors = 9 // And doubts.
)

func archiveOf(format int) string { return fmt.Sprintf("testdata/formats/%d.tar.gz", format) }

// clusterOfFormat has the addresses that the format's directories have recorded, and waits while another run of the tests uses those.
func clusterOfFormat(t *testing.T, format int) *cluster {
	c := newCluster(t)
	c.subnet, c.etcd = fmt.Sprintf("127.251.%d.", format), format >= formatWithEtcd
	for ; t.Context().Err() == nil; time.Sleep(time.Second) {
		if lock, err := net.Listen("tcp", c.subnet+"100:17400"); err == nil {
			t.Cleanup(func() { lock.Close() })
			break
		}
	}
	return c
}

func (c *cluster) call(name string, request object) object {
	c.t.Helper()
	return curl{t: c.t}.ask(c, name, request).ok()
}

func (c *cluster) callEtcd(name string, request object) (answer object) {
	c.t.Helper()
	eventually(c.t, "etcd's "+name, func() bool {
		response := must(http.Post("http://"+c.servers[0].etcdAddress()+"/v3/"+name, "application/json", bytes.NewReader(must(json.Marshal(request)))))
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK && json.NewDecoder(response.Body).Decode(&answer) == nil
	})
	return answer
}

// linesOf has a line for each item of a list, with the fields named.
func linesOf(kind string, list any, fields ...string) (lines []string) {
	items, _ := list.([]any)
	for _, item := range items {
		line := kind
		for _, field := range fields {
			line += fmt.Sprintf(" %s=%v", field, item.(map[string]any)[field])
		}
		lines = append(lines, line)
	}
	return lines
}

var shardsWithMetadata = []string{"orders/1", "orders/2", "üsers/1", "left", "split"}

// backedUp describes what a backup keeps.
func (c *cluster) backedUp() (lines []string) {
	for _, shard := range shardsWithMetadata {
		lines = append(lines, linesOf("meta "+shard, c.call("meta/list", object{"shard": shard})["items"], "key", "revision", "value")...)
	}
	lines = append(lines, fmt.Sprint("retired ", c.call("lease/get", object{"shard": "split"})["retired"]))
	if c.etcd {
		kvs := c.callEtcd("kv/range", object{"key": []byte("/"), "range_end": []byte("0")})["kvs"]
		lines = append(lines, linesOf("etcd", kvs, "key", "value", "create_revision", "mod_revision", "version", "lease")...)
	}
	return lines
}

// stored describes the rest.
func (c *cluster) stored() []string {
	status := c.call("cluster/status", object{})
	held := linesOf("lease", c.call("lease/list", object{})["leases"], "shard", "holder", "token", "ttl", "address")
	return slices.Concat(
		[]string{fmt.Sprint("cluster ", status["cluster_id"])},
		linesOf("server", status["servers"], "name", "id", "address", "zone"),
		linesOf("pause", status["pauses"], "prefix"),
		slices.DeleteFunc(held, func(line string) bool { return strings.Contains(line, "holder=<nil>") }),
		linesOf("node", c.call("node/list", object{"prefix": "db-"})["nodes"], "name", "incarnation", "address", "zone", "drained", "leases", "candidacies"),
	)
}

func sameLines(t *testing.T, when, file string, got []string) {
	t.Helper()
	want := strings.Split(string(must(os.ReadFile(file))), "\n")
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			t.Fatalf("%s, line %d differs from %s:\n got %.200q\nwant %.200q", when, i+1, filepath.Base(file), got[min(i, len(got)):min(i+1, len(got))], want[min(i, len(want)):min(i+1, len(want))])
		}
	}
}

func TestWhatEachFormatStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for format := 5; format <= wire.Oldest; format++ {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			c := clusterOfFormat(t, format)
			start(t, exec.Command("tar", "-xzf", archiveOf(format), "--no-same-owner", "-C", c.dir)).succeeds()
			backedUp, stored := filepath.Join(c.dir, "backed-up.txt"), filepath.Join(c.dir, "stored.txt")
			recovered := filepath.Join(c.dir, "recovered")
			for _, name := range []string{"s1", "s2", "s3"} {
				c.tenure("vouch", "--data-dir", filepath.Join(c.dir, name)).succeeds()
			}
			c.tenure("recover", recovered, "--data-dir", filepath.Join(c.dir, "s1"), "--old-servers-stopped").succeeds()
			c.settles(c.spares(3)...)
			equal(t, c.status().Version, uint32(wire.Oldest))
			for _, m := range c.servers {
				c.tenure("cluster", "transfer", m.name).succeeds()
				sameLines(t, "led by "+m.name, backedUp, c.backedUp())
				sameLines(t, "led by "+m.name, stored, c.stored())
			}
			laggards := c.startLaggards(format)
			neverLead(laggards...)
			c.tenure("cluster", "upgrade").succeeds()
			c.roll(thisBuild, c.servers...)
			sameLines(t, "upgraded", backedUp, c.backedUp())
			var forked []*positioned
			if format >= formatWithFloors {
				c.startPositioned(thisBuild, "forked-c", "forked", 950)
				forked = append(forked, c.startPositioned(thisBuild, "forked-a", "forked", 1000))
				c.call("lease/resume", object{"prefix": "forked"})
			}
			neverLead(slices.Concat(laggards, forked)...)
			for _, s := range laggards {
				s.reaches(1000)
				eventually(t, s.node+" to lead", s.leads)
			}

			for _, file := range []string{filepath.Join(c.dir, "backup"), recovered} {
				fresh := anotherCluster(t)
				fresh.etcd = c.etcd
				sameLines(t, "restored from "+filepath.Base(file), backedUp, fresh.restored(file).backedUp())
			}
		})
	}
}

// The formats are opened side by side, with the same names. Were their databases taken for one, the later hold would decline its shard.
func TestHoldsOfTwoTestsDoNotMeet(t *testing.T) {
	t.Parallel()
	lead := func(t *testing.T) {
		s := anotherCluster(t).founded().startPositioned(thisBuild, "twin", "twin", 1)
		eventually(t, "the twin to lead", s.leads)
	}
	lead(t)
	t.Run("beside the first", lead)
}

// A positioned node is a `tenure hold` whose database is only a position in a file.
type positioned struct {
	*process
	cluster     *cluster
	node, shard string
}

func (c *cluster) startPositioned(program, node, shard string, position int, flags ...string) *positioned {
	s := &positioned{cluster: c, node: node, shard: shard}
	s.reaches(position)
	args := append([]string{
		"hold", shard, "--node", node, "--servers", strings.Join(addresses(c.servers), ","), "--position", "cat " + s.file(), "--fenced",
		"--promote", "true", "--demote", "true", "--stop", "true", "--ttl", "6s",
	}, flags...)
	if program == thisBuild {
		s.process = launch(c.t, nil, args...)
	} else {
		s.process = start(c.t, exec.Command(program, args...))
	}
	eventually(c.t, node+" to stand", func() bool {
		return slices.Contains(linesOf("", s.explain()["candidates"], "node", "live"), " node="+node+" live=true")
	})
	return s
}

func (s *positioned) file() string { return filepath.Join(s.cluster.dir, s.node+".position") }

func (s *positioned) reaches(position int) {
	check(s.cluster.t, os.WriteFile(s.file()+".next", fmt.Append(nil, position), 0o600))
	check(s.cluster.t, os.Rename(s.file()+".next", s.file()))
}

func (s *positioned) explain() object {
	return s.cluster.call("lease/get", object{"shard": s.shard, "explain": true})
}

func (s *positioned) leads() bool { return s.explain()["holder"] == s.node }

// startLaggards brings back nodes of the shards that recordChoices has left vacant. Only what was stored keeps them from leading.
func (c *cluster) startLaggards(format int) (laggards []*positioned) {
	if format >= formatWithEtcd {
		laggards = append(laggards, c.startPositioned(thisBuild, "bounded-b", "bounded", 5, "--max-lag", "100"))
	}
	if format >= formatWithFloors {
		laggards = append(laggards, c.startPositioned(thisBuild, "floored-b", "floored", 5))
	}
	return laggards
}

// neverLead watches for longer than a shard waits for a better replica.
func neverLead(nodes ...*positioned) {
	for began := time.Now(); len(nodes) > 0 && time.Since(began) < timing.ReplicaWait+2*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, s := range nodes {
			if s.leads() {
				s.t.Fatalf("%s leads, and lacks writes", s.node)
			}
		}
	}
}
