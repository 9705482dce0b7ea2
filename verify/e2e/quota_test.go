//go:build linux

package e2e

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const mib = 1 << 20

var (
	smallDisk = flag.Int64("disk-mib", 64, "the size of each file system in the tests of small disks")
	onExt4    = flag.Bool("ext4", false, "make them ext4 on loop devices, and not tmpfs")
)

func mountSmall(dir string) error {
	if *onExt4 {
		script := `truncate -s "$1"M "$0.img" && mkfs.ext4 -q -b 4096 -m 0 "$0.img" && mount -o loop "$0.img" "$0"`
		return exec.Command("sh", "-c", script, dir, fmt.Sprint(*smallDisk)).Run()
	}
	return unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm", *smallDisk))
}

// diskSize is less than was asked for, if the file system keeps some for itself.
func (c *cluster) diskSize() int64 { return c.servers[0].describe().Space.DiskBytes }

// onSmallDisks founds a cluster whose servers each have a file system of their own, with room for a fourth.
func (c *cluster) onSmallDisks() *cluster {
	for i := range 4 {
		dir := filepath.Join(c.dir, fmt.Sprint("s", i+1))
		check(c.t, os.Mkdir(dir, 0o700))
		if err := mountSmall(dir); errors.Is(err, syscall.EPERM) {
			c.t.Skip("it takes root, or `unshare -Urm`, to mount a file system")
		} else {
			check(c.t, err)
		}
		c.t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	}
	return c.steady().founded()
}

func (m *member) free() int64 {
	var fs unix.Statfs_t
	check(m.t, unix.Statfs(m.dir, &fs))
	return int64(fs.Bavail) * fs.Bsize
}

// watchDisks returns a function that says the least that any of the first three disks has had free since it was last called.
func (c *cluster) watchDisks() (least func() int64) {
	var low atomic.Int64
	low.Store(*smallDisk * mib)
	founders := []string{c.servers[0].dir, c.servers[1].dir, c.servers[2].dir}
	go func() {
		for ; c.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			for _, dir := range founders {
				if fs := new(unix.Statfs_t); unix.Statfs(dir, fs) == nil {
					low.Store(min(low.Load(), int64(fs.Bavail)*fs.Bsize))
				}
			}
		}
	}()
	return func() int64 { return low.Swap(*smallDisk * mib) }
}

// putMany puts values as fast as it can until so many bytes are written or it has no more room, and returns how many were.
func putMany(t *testing.T, lease *client.Lease, valueBytes, total int64, key func(n int64) string) int64 {
	value := make([]byte, valueBytes)
	var next, written atomic.Int64
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for written.Load() < total && !t.Failed() {
				switch _, err := lease.Put(t.Context(), key(next.Add(1)), value); {
				case err == nil:
					written.Add(valueBytes)
				case errors.Is(err, client.ErrQuotaExceeded):
					return
				case !errors.Is(err, client.ErrOverloaded):
					t.Errorf("a put: %v", err)
				}
			}
		})
	}
	writers.Wait()
	return written.Load()
}

func newKeys(n int64) string { return fmt.Sprint("junk/", n) }

// leasesGoOn requires that a lease has lasted, and that another can be had.
func (c *cluster) leasesGoOn(lease *client.Lease, newcomer string) {
	c.t.Helper()
	c.holder(newcomer, time.Minute)
	if !lease.Held() {
		c.t.Fatalf("the lease was lost: %v", lease.Err())
	}
}

func (c *cluster) restartAll() {
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.start()
	}
}

func TestTheLeastQuotaStopsPutsUntilAnOperatorDeletes(t *testing.T) {
	c := newCluster(t).steady()
	c.env = append(c.env, "TENURE_QUOTA=4MiB")
	c.spares(1)
	c.env = append(c.env, "TENURE_QUOTA=1GiB")
	c.spares(2)
	c.init(addresses(c.servers)...).succeeds()
	c.settles(c.servers...)
	c.tenure("cluster", "transfer", "s2").succeeds()
	node, lease := c.holder("n", time.Minute)
	const value = 64 << 10
	equal(t, putMany(t, lease, value, 64*mib, newKeys), int64(4*mib))

	put := object{"shard": "n", "token": lease.Token(), "node": "n", "incarnation": node.Incarnation(), "key": "k"}
	refused := curl{t: t}.ask(c, "meta/put", put)
	equal(t, fmt.Sprint(refused.status, " ", refused.body["reason"]), "507 QUOTA_EXCEEDED")
	c.leasesGoOn(lease, "other")
	c.tenure("cluster", "status").succeeds(`4.0 MiB of state, of a quota of 4.0 MiB, which is s1's`, `puts are refused`, `most metadata: n \(4.0 MiB\)`)
	c.tenure("health").succeeds(`(?s)^degraded.*puts are refused`)

	c.env = append(c.env, "TENURE_QUOTA=2MiB")
	c.tenure("cluster", "add", c.spares(1)[0].address()).fails("has a quota of 2.0 MiB, and the state takes 4.0 MiB")

	c.tenure("meta", "delete", "n").fails("one of KEY")
	c.tenure("meta", "delete", "n", "--prefix=junk/1").succeeds()
	c.tenure("meta", "get", "n", "junk/12").fails("NOT_FOUND")
	c.tenure("meta", "get", "n", "junk/2").succeeds()
	stillHeld(t, lease)

	// A shard that is retired takes its share with it.
	putMany(t, lease, value, 64*mib, newKeys)
	check(t, node.Close(t.Context()))
	c.tenure("lease", "retire", "n").succeeds()
	_, lease = c.holder("m", time.Minute)
	equal(t, putMany(t, lease, value, 64*mib, newKeys), int64(4*mib))
}

func TestOneNodeCannotFillSmallDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes each disk over four times")
	}
	c := newCluster(t).onSmallDisks()
	size, least := c.diskSize(), c.watchDisks()
	_, lease := c.holder("n", 20*time.Second)
	began := time.Now()
	report := func(what string) {
		t.Logf("%s, by %.1f s: at least %d of %d MiB stayed free", what, time.Since(began).Seconds(), least()/mib, size/mib)
	}

	// Only the log and the garbage grow, by twice the disk.
	if written := putMany(t, lease, pb.MaxValueBytes, 2*size, func(int64) string { return "junk/hot" }); written < 2*size {
		t.Errorf("overwrites of one key were refused after %d bytes", written)
	}
	report("one key")
	const value = 16 << 10
	overwrite := func(total int64) { // Of keys that take most of the quota, in no order.
		if written := putMany(t, lease, value, total, func(int64) string { return newKeys(rand.Int64N(size / 10 / value)) }); written < total {
			t.Errorf("overwrites of many keys were refused after %d bytes", written)
		}
	}
	overwrite(size)
	report("many keys")
	_, followers := c.roles()
	followers[0].kill()
	overwrite(size / 2)
	followers[0].start()
	followers[0].prints("installing a snapshot")
	c.settles(c.servers...)
	report("a snapshot beside a state")
	putMany(t, lease, value, size, newKeys)
	if q := c.status().Quota; q.Bytes != size/8 || q.Used.Bytes < q.Bytes || q.Used.Bytes > q.Bytes+2*value {
		t.Errorf("puts were refused at %v", q)
	}
	report("new keys")
	c.leasesGoOn(lease, "other")

	// There is still room for a snapshot, and for a start.
	c.tenure("cluster", "add", c.spares(1)[0].address()).succeeds()
	c.restartAll()
	c.settles(c.servers...)
	report("a snapshot and a restart")
	c.tenure("meta", "delete", "n", "--all").succeeds()
	stillHeld(t, lease)
}

// fill has something else take all but so much of the server's disk.
func (m *member) fill(leave int64) {
	f := must(os.OpenFile(filepath.Join(m.dir, "something-else"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer f.Close()
	for block := make([]byte, 64<<10); m.free() > leave; {
		if _, err := f.Write(block); err != nil {
			return
		}
	}
}

func TestPutsStopShortOfTheReserveOnDisksThatSomethingElseUses(t *testing.T) {
	c := newCluster(t).onSmallDisks()
	size, least := c.diskSize(), c.watchDisks()
	_, lease := c.holder("n", 20*time.Second)
	putMany(t, lease, 64<<10, size/10, newKeys)
	for _, m := range c.servers {
		m.fill(size/8 + size/32)
	}
	more := func(n int64) string { return fmt.Sprint("more/", n) }
	putMany(t, lease, 64<<10, size, more)
	eventually(t, "puts to be refused", func() bool {
		for _, m := range c.servers {
			m.fill(size / 10) // Again and again, as they give back what they can.
		}
		return c.status().Quota.DisksFull
	})
	if _, err := lease.Put(t.Context(), "k", nil); !errors.Is(err, client.ErrQuotaExceeded) {
		t.Errorf("a put: %v", err)
	}
	c.tenure("cluster", "status").succeeds(`the disk of s\d has .* free, which is less than its reserve`, `puts are refused`)
	c.leasesGoOn(lease, "other")
	t.Logf("at least %d of %d MiB stayed free", least()/mib, size/mib)

	// The room that is deleted comes back to the disk, though nothing is being written.
	c.tenure("meta", "delete", "n", "--all").succeeds()
	eventually(t, "puts to be taken again", func() bool { return !c.status().Quota.DisksFull })
	stillHeld(t, lease)
}

func TestServersWhoseDisksWereFilledSayWhyAndStartAgain(t *testing.T) {
	c := newCluster(t).onSmallDisks()
	_, lease := c.holder("n", time.Minute)
	putMany(t, lease, 16<<10, 4*mib, newKeys)
	overflow := func() {
		for _, m := range c.servers {
			for m.Running() {
				m.fill(0)
			}
			m.fails("the disk is full", "make room")
		}
	}
	overflow()

	// The ballast is enough for one start, with nothing deleted.
	c.restartAll()
	c.settles(c.servers...)
	c.leasesGoOn(lease, "other")

	overflow()
	for _, m := range c.servers {
		m.fill(0)
		launch(t, c.env, m.cmd.Args[1:]...).fails("the disk is full", "make room")
		check(t, os.Remove(filepath.Join(m.dir, "something-else")))
	}
	c.restartAll()
	c.settles(c.servers...)
	equal(t, c.status().Config, uint64(1)) // Nobody's data was taken for damaged.
	c.tenure("meta", "get", "n", "junk/100").succeeds()
	stillHeld(t, lease)
}
