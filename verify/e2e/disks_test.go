//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/storage/datadir"
)

// The leader's disk forgets in each of the ways that a disk can, and it is started as it always is.
func TestAServerWhoseDiskForgotVotesAgainWithNoOperator(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(dir, earlier string) error{
		"wiped": func(dir, _ string) error { return os.RemoveAll(dir) },
		"restored from a copy": func(dir, earlier string) error {
			return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(earlier)))
		},
		"corrupt": func(dir, _ string) error {
			return filepath.WalkDir(filepath.Join(dir, "data", "log"), func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				return os.WriteFile(path, bytes.Repeat([]byte("rot"), 1000), 0o600)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).founded()
			c.settles(c.servers...)
			m, earlier := c.servers[0], filepath.Join(c.dir, "earlier")
			old := m.describe().Server.Id
			m.kill()
			check(t, os.CopyFS(earlier, os.DirFS(m.dir)))
			m.start()
			_, lease := c.holder("n", 10*time.Second)
			verify := c.keepWriting(lease)
			c.tenure("cluster", "transfer", m.name).succeeds()
			stillHeld(t, lease)

			m.kill()
			check(t, forget(m.dir, earlier))
			m.start()
			c.settles(c.servers...)
			verify()
			if m.describe().Server.Id == old {
				t.Fatal("it votes under its old id")
			}
			c.tenure("cluster", "history").succeeds(`done .* s1 s2 s3 -> s1 s2 s3 \(a repair\)`)
		})
	}
}

// One follower is away, so no write can commit without the one whose disk then fills.
func TestAFullDiskStopsItsServerAndAcknowledgesNothing(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	node, lease := c.holder("n", time.Minute)
	leader, others := c.roles()
	away, full := others[0], others[1]
	away.kill()
	stillHeld(t, lease)

	check(t, unix.Prlimit(full.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	curl{t: t}.post(leader, "meta/put", object{"shard": "n", "token": lease.Token(), "node": "n", "incarnation": node.Incarnation(), "key": "k"}).hinted()
	full.fails("file too large")

	// With room again it carries on from its own data.
	full.start()
	away.start()
	c.settles(c.servers...)
	stillHeld(t, lease)
	equal(t, c.status().Config, uint64(1))
}

func TestADirectoryOfAnUnknownFormatIsRefused(t *testing.T) {
	m := newCluster(t).spares(1)[0]
	m.kill()
	format := func(version int) string { return filepath.Join(m.dir, fmt.Sprint("tenure-format-", version)) }
	check(t, os.Rename(format(datadir.Format), format(wire.Version+1)))
	launch(t, nil, m.cmd.Args[1:]...).fails("format")
}

// rot flips a bit in the first of a stopped server's values that is filled with the mark, and reports whether it is still there.
func (m *member) rot(mark byte) (remains func() bool) {
	sound := bytes.Repeat([]byte{mark}, 1000)
	rotten := slices.Concat(sound[:500], []byte{mark ^ 1}, sound[501:])
	find := func(text []byte) (path string, data []byte) {
		for _, path := range must(filepath.Glob(filepath.Join(m.dir, "data", "state", "*.blob"))) {
			if data, _ := os.ReadFile(path); bytes.Contains(data, text) {
				return path, data
			}
		}
		return "", nil
	}
	path, data := find(sound)
	check(m.t, os.WriteFile(path, bytes.Replace(data, sound, rotten, 1), 0o600))
	return func() bool { path, _ := find(rotten); return path != "" }
}

// The follower is the newcomer's first choice for a snapshot, and its vote is needed for the swap.
func TestRotInAFollowersStateCostsNeitherASwapNorItsID(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a scrub")
	}
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	_, lease := c.holder("n", time.Minute)
	for _, mark := range []byte("abc") {
		must(lease.Put(within(t, patience), string(mark), bytes.Repeat([]byte{mark}, 100_000)))
	}
	leader, others := c.roles()
	rotten, dead := others[0], others[1]
	id, applied := rotten.describe().Server.Id, leader.describe().AppliedIndex
	eventually(t, "the follower to have the values", func() bool { return rotten.describe().AppliedIndex >= applied })
	rotten.signal(syscall.SIGTERM)
	rotten.succeeds()
	remains := rotten.rot('b')
	rotten.start()
	c.settles(c.servers...)

	dead.kill()
	newcomer := c.spares(1)[0]
	c.tenure("cluster", "replace", dead.name, newcomer.address()).succeeds()
	c.settles(leader, rotten, newcomer)
	rotten.prints("state is damaged")
	rotten.prints("installing a snapshot")
	eventually(t, "the rot to be gone", func() bool { return !remains() })
	c.settles(leader, rotten, newcomer)
	equal(t, rotten.describe().Server.Id, id)
	stillHeld(t, lease)
}

func TestARenewedServerCertificateKeepsItsHosts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for _, step := range []struct{ command, holder, want string }{
		{"init --hosts t1.internal,10.0.0.1", "server", "[t1.internal 10.0.0.1]"},
		{"issue server s1", "server-s1", "[t1.internal 10.0.0.1]"},
		{"issue server s1 --hosts t2.internal", "server-s1", "[t2.internal]"},
		{"issue server s1", "server-s1", "[t2.internal]"},
	} {
		launch(t, nil, append(strings.Fields("certs "+step.command), "--dir", dir)...).succeeds()
		equal(t, fmt.Sprint(must(certs.Inspect(filepath.Join(dir, step.holder))).Hosts), step.want)
	}
}

// With the third server dead, there is no majority to admit the damaged one under a new id.
func TestADamagedStateDoesNotCostABareMajority(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(m *member){
		"met by a read": func(m *member) { m.rot('b') },
		"met by a start": func(m *member) {
			for _, table := range must(filepath.Glob(filepath.Join(m.dir, "data", "state", "*.sst"))) {
				check(m.t, os.Remove(table))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).steady().founded()
			c.settles(c.servers...)
			_, lease := c.holder("n", time.Minute)
			for _, mark := range []byte("abc") {
				must(lease.Put(within(t, patience), string(mark), bytes.Repeat([]byte{mark}, 100_000)))
			}
			damaged, others := c.roles()
			id := damaged.describe().Server.Id
			damaged.signal(syscall.SIGTERM)
			damaged.succeeds()
			damage(damaged)
			c.status() // Another leads by now.
			leader, _ := c.roles()
			others[1-slices.Index(others, leader)].kill()
			damaged.start()
			stillHeld(t, lease)

			eventually(t, "the damaged server to give the right value", func() bool {
				c.tenure("cluster", "transfer", damaged.name).exitCode()
				meta := pb.NewMetaServiceClient(must(c.operator().Conn.Server(damaged.address())))
				got, _ := meta.Get(within(t, patience), &pb.GetMetaRequest{Shard: "n", Key: "b"})
				return bytes.Equal(got.GetValue(), bytes.Repeat([]byte("b"), 100_000)) && strings.Contains(damaged.stderr.String(), "state is damaged")
			})
			equal(t, damaged.describe().Server.Id, id)
			stillHeld(t, lease)
		})
	}
}

// unreadable puts a file in the place of each that matches, of which every read gives EIO.
func (m *member) unreadable(pattern string) (mend func()) {
	paths := must(filepath.Glob(filepath.Join(m.dir, "data", pattern)))
	kept := m.t.TempDir()
	for _, path := range paths {
		check(m.t, os.Rename(path, filepath.Join(kept, filepath.Base(path))))
		check(m.t, os.Symlink("/proc/self/mem", path))
	}
	return func() {
		for _, path := range paths {
			check(m.t, os.Rename(filepath.Join(kept, filepath.Base(path)), path))
		}
	}
}

func TestAServerThatCannotReadItsLogRejoinsOnlyIfAMajorityHasItsData(t *testing.T) {
	t.Parallel()
	for part, pattern := range map[string]string{"log": "log/MANIFEST-*", "identity": "identity"} {
		t.Run(part, func(t *testing.T) {
			c := newCluster(t).steady().founded()
			c.settles(c.servers...)
			damaged, other := c.servers[0], c.servers[1]
			id := damaged.describe().Server.Id
			damaged.kill()
			other.kill()
			mend := damaged.unreadable(pattern)
			damaged.launch()
			equal(t, damaged.exitCode(), 1)
			mend()
			damaged.start()
			equal(t, damaged.describe().Server.Id, id)

			other.start()
			c.settles(c.servers...)
			damaged.kill()
			damaged.unreadable(pattern)
			damaged.start()
			c.settles(c.servers...)
			if damaged.describe().Server.Id == id {
				t.Error("it has kept its id")
			}
		})
	}
}
