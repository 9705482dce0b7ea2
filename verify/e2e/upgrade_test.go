//go:build linux

package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

const thisBuild = "" // The test program.

// roll restarts each of the servers with a build, and hands it the leadership.
func (c *cluster) roll(build string, servers ...*member) {
	c.t.Helper()
	for _, m := range servers {
		m.signal(syscall.SIGTERM)
		m.succeeds()
		m.build = build
		m.start()
		c.settles(c.servers...)
		c.tenure("cluster", "transfer", m.name).succeeds()
	}
}

func buildNext(t *testing.T, program ...string) {
	if out, err := exec.Command("../next/build", program...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheEditsOfTheNextBuildStillApply(t *testing.T) { buildNext(t) }

// The nodes and the operator stay on this build throughout. workloads/fleet/rolling-upgrade.yaml does the same at full size.
func TestARollingUpgradeAcrossAChangeOfFormat(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a second program")
	}
	if _, err := os.Stat("../../bin/tools/buf"); err != nil {
		t.Skip("it needs `make tools`")
	}
	c := newCluster(t)
	nextBuild := filepath.Join(c.dir, "tenure-next")
	buildNext(t, nextBuild)
	c.founded().settles(c.servers...)
	s1, s2, s3 := c.servers[0], c.servers[1], c.servers[2]
	var writers []func()
	for i := range 8 {
		_, lease := c.holder(fmt.Sprint("n", i), 4*time.Second)
		writers = append(writers, c.keepWriting(lease))
	}
	node, lease := c.holder("n", time.Minute)
	put := func(key string) (value []byte) {
		value = bytes.Repeat([]byte(key), 100)
		_, err := lease.Put(t.Context(), key, value)
		check(t, err)
		return value
	}
	putTwice := func() reply {
		return curl{t: t}.ask(c, "meta/put", object{"shard": "n", "token": lease.Token(), "node": "n", "incarnation": node.Incarnation(), "key": "twice", "value": []byte("ab"), "twice": true})
	}
	needingNext := func() error {
		ctx := metadata.AppendToOutgoingContext(t.Context(), pb.VersionHeader, fmt.Sprint(wire.Version+1))
		_, err := c.operator().Leases.Get(ctx, &pb.GetLeaseRequest{Shard: "n"})
		return err
	}
	ours := wire.Build().Versions()
	old, later := fmt.Sprint("version ", wire.Version), fmt.Sprint("version ", wire.Version+1)

	// Until the switch, whatever the next build writes, this one can read: entries, a directory and a snapshot.
	earlier := filepath.Join(c.dir, "earlier")
	c.tenure("backup", earlier).succeeds()
	c.roll(nextBuild, s1, s2)
	c.tenure("cluster", "status").succeeds(old+"; "+later+" is known to 2 of the 3", `versions \d+ to \d+: s1 s2`, ours+": s3")
	c.tenure("cluster", "upgrade").fails("s3 knows only " + ours)
	c.roll(nextBuild, s3)
	c.tenure("cluster", "upgrade", "--dry-run").succeeds("stays at " + old)
	equal(t, pb.RefusalOf(needingNext()).GetReason(), pb.Reason_UNSUPPORTED)
	putTwice().refused(409, "UNSUPPORTED")
	before := put("before")
	c.tenure("backup", filepath.Join(c.dir, "unread")).fails("the backup is at " + later)
	start(t, exec.Command(nextBuild, "restore", earlier, "--old-servers-stopped", "--data-dir", filepath.Join(c.dir, "restored"))).succeeds()
	between := filepath.Join(c.dir, "between")
	start(t, exec.Command(nextBuild, "backup", between, "--servers", s1.address())).succeeds()
	start(t, exec.Command(nextBuild, "restore", between, "--old-servers-stopped", "--data-dir", between+".restored")).succeeds()
	s3.build = thisBuild
	s3.wipe()
	c.settles(c.servers...)
	c.roll(thisBuild, s1, s2, s3)
	c.tenure("meta", "get", "n", "before").succeeds("^" + string(before) + "$")

	c.roll(nextBuild, s3, s2, s1)
	c.tenure("cluster", "status").succeeds("every server knows " + later)
	c.tenure("cluster", "upgrade").succeeds("is at " + later)
	c.tenure("cluster", "upgrade").succeeds("already")
	check(t, needingNext())
	putTwice().ok()
	c.tenure("meta", "get", "n", "twice").succeeds("^abab$")
	after := put("after")
	backup := filepath.Join(c.dir, "backup")
	start(t, exec.Command(nextBuild, "backup", backup, "--servers", s1.address())).succeeds()
	checksummed := func(value []byte) bool {
		return bytes.Contains(must(os.ReadFile(backup)), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(value)), value...))
	}
	if checksummed(before) || !checksummed(after) {
		t.Error("the formats have not changed at the switch")
	}

	// From then on this build is kept out, and does no harm by trying.
	c.tenure("restore", backup, "--old-servers-stopped", "--data-dir", filepath.Join(c.dir, "refused")).fails("the backup is at " + later)
	c.settles(c.servers...)
	s2.signal(syscall.SIGTERM)
	s2.succeeds()
	launch(t, nil, s2.cmd.Args[1:]...).fails(fmt.Sprint("is in format ", wire.Version+1))
	check(t, os.Remove(filepath.Join(s2.dir, fmt.Sprint("tenure-format-", wire.Version+1)))) // As if it had crashed before marking it.
	launch(t, nil, s2.cmd.Args[1:]...).fails("the cluster is at " + later)
	config := c.status().Config
	s2.start()
	c.settles(c.servers...)
	equal(t, c.status().Config, config)
	s3.build = thisBuild
	s3.wipe()
	eventually(t, "the old spare to be noticed", func() bool {
		return strings.Contains(c.tenure("cluster", "status").succeeds().stdout.String(), "the spare at its address knows "+ours)
	})
	s3.kill()
	s3.build = nextBuild
	s3.start()
	c.settles(c.servers...)
	c.tenure("cluster", "transfer", s3.name).succeeds()
	c.tenure("meta", "get", "n", "before").succeeds("^" + string(before) + "$")
	c.tenure("meta", "get", "n", "after").succeeds("^" + string(after) + "$")
	c.tenure("cluster", "add", c.spares(1)[0].address()).fails("knows " + ours + ", and the cluster is at " + later)
	start(t, exec.Command(nextBuild, "restore", earlier, "--old-servers-stopped", "--data-dir", filepath.Join(c.dir, "forward"))).succeeds()
	for _, verify := range writers {
		verify()
	}
}
