//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tenure/client"
	"tenure/verify/known"
)

const smallDisk, junkBytes = 128 << 20, 64 << 10

// onSmallDisks founds a cluster whose servers each have a file system of their own.
func (c *cluster) onSmallDisks() *cluster {
	for i := range 3 {
		dir := filepath.Join(c.dir, fmt.Sprint("s", i+1))
		check(c.t, os.Mkdir(dir, 0o700))
		if err := unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", smallDisk)); errors.Is(err, syscall.EPERM) {
			c.t.Skip("it takes root, or `unshare -Urm`, to mount a file system")
		} else {
			check(c.t, err)
		}
		c.t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	}
	return c.steady().founded()
}

// fillUp puts new keys as fast as it can until it is told that there is no room, and returns how many it tried.
func fillUp(t *testing.T, lease *client.Lease) int64 {
	var tried atomic.Int64
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			for value, key := make([]byte, junkBytes), tried.Add(1); !t.Failed(); {
				switch _, err := lease.Put(t.Context(), fmt.Sprint(key), value); {
				case errors.Is(err, client.ErrQuotaExceeded):
					return
				case err == nil:
					key = tried.Add(1)
				case !errors.Is(err, client.ErrOverloaded):
					t.Errorf("put %d: %v", key, err)
				}
			}
		})
	}
	writers.Wait()
	return tried.Load()
}

func TestOneNodeCannotFillTheDisks(t *testing.T) {
	c := newCluster(t).onSmallDisks()
	node, lease := c.holder("n", time.Minute)
	keys := fillUp(t, lease)
	if t.Failed() || keys*junkBytes < smallDisk/8 {
		t.Fatalf("only %d bytes were written", keys*junkBytes)
	}
	eventually(t, "a put in JSON to be refused", func() bool {
		keys++
		put := object{"shard": "n", "token": lease.Token(), "node": "n", "incarnation": node.Incarnation(), "key": fmt.Sprint(keys), "value": make([]byte, junkBytes)}
		refused := curl{t: t}.ask(c, "meta/put", put)
		return refused.status == 507 && refused.body["reason"] == "QUOTA_EXCEEDED"
	})

	// Restarts, grants and deletes go on, and what is deleted makes room.
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.start()
	}
	c.settles(c.servers...)
	c.holder("other", time.Minute)
	for key := range keys + 1 {
		_, err := lease.Delete(t.Context(), fmt.Sprint(key))
		check(t, err)
	}
	eventually(t, "puts to be taken again", func() bool {
		_, err := lease.Put(t.Context(), "again", nil)
		return err == nil
	})
}

func TestAServerOutlastsSomethingElseFillingItsDisk(t *testing.T) {
	bug := known.Bug(t, "full-disks")
	c := newCluster(t).onSmallDisks()
	c.settles(c.servers...)
	_, followers := c.roles()
	m := followers[0]
	id := m.describe().Server.Id
	_, lease := c.holder("a", time.Minute)
	junk := filepath.Join(m.dir, "junk")
	if err := os.WriteFile(junk, make([]byte, smallDisk), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk has not been filled: %v", err)
	}
	for began := time.Now(); m.Running() && time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
		_, err := lease.Put(within(t, patience), "k", make([]byte, 8<<10))
		check(t, err)
	}
	check(t, os.Remove(junk))
	if !m.Running() {
		m.fails("no space left")
		bug.Errorf("the server has stopped")
		m.start()
	}
	c.settles(c.servers...)
	equal(t, m.describe().Server.Id, id)
	stillHeld(t, lease)
}
