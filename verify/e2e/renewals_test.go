//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tenure/internal/network/certs"
)

// halfRenew replaces a node's certificate, and not its key.
func (c *cluster) halfRenew(dir, node string) {
	fresh := c.issue(certs.Request{Role: certs.Node, Name: node})
	check(c.t, os.WriteFile(filepath.Join(dir, certs.CertFile), must(os.ReadFile(filepath.Join(fresh, certs.CertFile))), 0o600))
}

// This watchdog starts only after the harm, and so has never seen whole files.
func TestAWatchdogReleasesThoughTheCertificateIsHalfReplaced(t *testing.T) {
	c := newCluster(t).secured().founded()
	dir := c.issue(certs.Request{Role: certs.Node, Name: "a"})
	a := c.holding("a", 0, "--ttl=60s", "--certs", dir, "--position", "cat position")
	c.halfRenew(dir, "a")
	check(t, os.WriteFile(filepath.Join(c.dir, "position"), []byte("1"), 0o600))
	a.prints("msg=leading")
	b := c.holding("b", 1, "--certs", c.issue(certs.Request{Role: certs.Node, Name: "b"}))
	a.kill()
	b.prints("msg=leading")
}

func TestAnExitWatcherReleasesThoughTheCertificateIsHalfReplaced(t *testing.T) {
	c := newCluster(t).secured().founded()
	db := c.embedder()
	db.freeze()
	reads := must(syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC))
	defer syscall.Close(reads)
	must(syscall.InotifyAddWatch(reads, filepath.Join(db.dir, certs.KeyFile), syscall.IN_CLOSE_NOWRITE))
	eventually(t, "the coroner to read the files", func() bool {
		n, _ := syscall.Read(reads, make([]byte, 1024))
		return n > 0
	})
	c.halfRenew(db.dir, "a")
	db.crash()
	db.prints("its leases have been released")
}
