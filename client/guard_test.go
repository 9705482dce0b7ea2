package client_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tenure/client"
)

// A tokenDisk is a TokenStore whose syncs can fail, and whose power can be cut.
type tokenDisk struct {
	written, synced uint64
	fault           error
}

func (d *tokenDisk) Load() (uint64, error) { return d.written, nil }
func (d *tokenDisk) cutPower()             { d.written = d.synced }

func (d *tokenDisk) Save(token uint64) error {
	d.written = token
	if d.fault == nil {
		d.synced = token
	}
	return d.fault
}

func guardOn(t *testing.T, store client.TokenStore) *client.Guard {
	guard, err := client.NewGuard(store)
	check(t, err)
	return guard
}

func forbidden(t *testing.T) func() error {
	return func() error {
		t.Error("a write ran that should have been refused")
		return nil
	}
}

func TestGuardLetsNoWriteLandAfterOneWithAHigherToken(t *testing.T) {
	var (
		guard   = guardOn(t, &tokenDisk{})
		writers sync.WaitGroup
		mu      sync.Mutex
		landed  uint64
	)
	for range 8 {
		writers.Go(func() {
			for token := range uint64(20_000) {
				guard.Do(token, func() error {
					mu.Lock()
					defer mu.Unlock()
					if token < landed || token == 0 {
						t.Errorf("token %d landed after %d", token, landed)
					}
					landed = token
					return nil
				})
			}
		})
	}
	writers.Wait()
	if landed != 19_999 {
		t.Errorf("the last write had token %d", landed)
	}
}

// Raises that overlap take their turns in any order, whatever order they were checked in.
func TestOverlappingRaisesNeverLowerTheToken(t *testing.T) {
	const rivals = 8
	guard := guardOn(t, &risingDisk{t: t})
	for round := range uint64(5_000) {
		var raises sync.WaitGroup
		first := round*rivals + 1
		// They begin under a write, so that they gather at the lock.
		check(t, guard.Do(first, func() error {
			for i := range uint64(rivals) {
				raises.Go(func() { _ = guard.Raise(first + rivals - i) }) // A higher one may have come first.
			}
			return nil
		}))
		raises.Wait()
		if t.Failed() {
			return
		}
	}
}

// Those that wait for a save are all checked before any has its turn, so each must be checked again.
func TestRaisesThatWaitedForOneSaveNeverLowerTheToken(t *testing.T) {
	const rivals = 8
	disk := &busyDisk{risingDisk: risingDisk{t: t}}
	guard := guardOn(t, disk)
	for round := range 50 {
		var raises sync.WaitGroup
		first := round*(rivals+1) + 1
		disk.meanwhile = func() {
			for _, i := range rand.Perm(rivals) {
				raises.Go(func() { _ = guard.Raise(uint64(first + 1 + i)) }) // A higher one may have come first.
			}
			time.Sleep(5 * time.Millisecond) // For them to reach the lock.
		}
		check(t, guard.Raise(uint64(first)))
		raises.Wait()
	}
}

// A busyDisk has something happen during its next save.
type busyDisk struct {
	risingDisk
	meanwhile func()
}

func (d *busyDisk) Save(token uint64) error {
	if happen := d.meanwhile; happen != nil {
		d.meanwhile = nil
		happen()
	}
	return d.risingDisk.Save(token)
}

// A risingDisk holds a Guard to its side of the contract of a TokenStore.
type risingDisk struct {
	tokenDisk
	t *testing.T
}

func (d *risingDisk) Save(token uint64) error {
	if token < d.written {
		d.t.Errorf("token %d is saved after %d", token, d.written)
	}
	return d.tokenDisk.Save(token)
}

func TestARaiseWithNoWriteOutlivesTheStorage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	guard, err := client.OpenGuard(path)
	check(t, err)
	check(t, guard.Do(7, func() error { return nil }))
	check(t, guard.Raise(9))
	check(t, guard.Close())

	guard, err = client.OpenGuard(path)
	check(t, err)
	wantError(t, guard.Do(7, forbidden(t)), client.ErrStaleToken)
	wantError(t, guard.Raise(8), client.ErrStaleToken)
	check(t, guard.Do(9, func() error { return nil }))
}

func TestNothingHappensUnderATokenUntilItIsSaved(t *testing.T) {
	disk := &tokenDisk{}
	guard := guardOn(t, disk)
	check(t, guard.Raise(7))
	disk.fault = errors.New("the sync failed")
	wantError(t, guard.Raise(9), disk.fault)
	wantError(t, guard.Do(9, forbidden(t)), disk.fault)
	wantError(t, guard.Do(7, forbidden(t)), client.ErrStaleToken)

	// The next process reads a token that was written and never synced.
	disk.fault = nil
	check(t, guardOn(t, disk).Raise(9))
	disk.cutPower()
	wantError(t, guardOn(t, disk).Do(7, forbidden(t)), client.ErrStaleToken)
}

func TestAGuardThatCannotRememberRefuses(t *testing.T) {
	if new(client.Guard).Do(7, forbidden(t)) == nil {
		t.Error("the zero Guard accepted a token")
	}
	path := filepath.Join(t.TempDir(), "token")
	if _, err := client.OpenGuard(filepath.Join(path, "token")); err == nil {
		t.Error("a Guard was opened in a directory that is not there")
	}
	for _, damaged := range []string{"", "12", "\x00\x00\n"} {
		check(t, os.WriteFile(path, []byte(damaged), 0o644))
		if _, err := client.OpenGuard(path); err == nil {
			t.Errorf("%q was taken for a token", damaged)
		}
	}
}

func TestAFileHasOneGuardInAProcess(t *testing.T) {
	dir := t.TempDir()
	first, err := client.OpenGuard(filepath.Join(dir, "token"))
	check(t, err)
	defer first.Close()
	check(t, first.Raise(5))
	check(t, os.Symlink("token", filepath.Join(dir, "link")))
	for token, name := range map[uint64]string{9: "token", 12: "link"} {
		second, err := client.OpenGuard(filepath.Join(dir, name))
		check(t, err)
		_ = second.Raise(token) // The other may have come first.
		wantError(t, first.Do(token-1, forbidden(t)), client.ErrStaleToken)
	}
}

// As when the storage is restarted, and the old process is still draining its connections.
func TestAFileHasOneGuardOnAMachine(t *testing.T) {
	const variable = "GUARD_TO_OPEN"
	if path := os.Getenv(variable); path != "" {
		guard, err := client.OpenGuard(path)
		check(t, err)
		check(t, guard.Raise(9))
		return
	}
	path := filepath.Join(t.TempDir(), "token")
	another := func() (string, error) {
		cmd := exec.Command(os.Args[0], "-test.run", t.Name())
		cmd.Env = append(os.Environ(), variable+"="+path)
		said, err := cmd.CombinedOutput()
		return string(said), err
	}
	old, err := client.OpenGuard(path)
	check(t, err)
	check(t, old.Raise(5))
	if said, _ := another(); !strings.Contains(said, client.ErrGuardInUse.Error()) {
		t.Fatalf("another process said %q", said)
	}

	check(t, old.Close())
	_, err = another()
	check(t, err)
	if old.Do(5, forbidden(t)) == nil {
		t.Error("a closed Guard accepted a token")
	}
	next, err := client.OpenGuard(path) // The other process did not close it.
	check(t, err)
	defer next.Close()
	wantError(t, next.Do(7, forbidden(t)), client.ErrStaleToken)
}

// The shard's directory is swapped for another while its Guard is open, as when a replica is rebuilt.
func TestAGuardThatHasBeenDisplacedLowersNoToken(t *testing.T) {
	for name, displace := range map[string]func(dir string) error{
		"renamed":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"removed":   os.RemoveAll,
		"lock gone": func(dir string) error { return os.Remove(filepath.Join(dir, "token.lock")) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "shard")
			open := func() *client.Guard {
				check(t, os.MkdirAll(dir, 0o755))
				guard, err := client.OpenGuard(filepath.Join(dir, "token"))
				check(t, err)
				t.Cleanup(func() { guard.Close() })
				return guard
			}
			old := open()
			check(t, old.Raise(5))
			check(t, displace(dir))
			next := open()
			check(t, next.Raise(9))
			if old.Do(7, forbidden(t)) == nil {
				t.Error("the old Guard took a new token")
			}
			check(t, next.Close())
			wantError(t, open().Do(8, forbidden(t)), client.ErrStaleToken)
		})
	}
}

func TestAGuardIsNotGivenOutUnderANameThatItDoesNotSaveTo(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "shard")
	check(t, os.Mkdir(dir, 0o755))
	old, err := client.OpenGuard(filepath.Join(dir, "token"))
	check(t, err)
	check(t, old.Raise(5))
	check(t, os.Rename(dir, dir+".moved"))
	_, err = client.OpenGuard(filepath.Join(dir+".moved", "token"))
	wantError(t, err, client.ErrGuardInUse)

	check(t, old.Close())
	moved, err := client.OpenGuard(filepath.Join(dir+".moved", "token"))
	check(t, err)
	defer moved.Close()
	wantError(t, moved.Raise(4), client.ErrStaleToken)
}

func TestAGuardTakesNoTokenOnceALinkThatItWasOpenedByLeadsElsewhere(t *testing.T) {
	for _, opened := range [][]string{{"current"}, {"v1", "current"}} {
		root := t.TempDir()
		at := func(names ...string) string { return filepath.Join(root, filepath.Join(names...)) }
		for _, version := range []string{"v1", "v2"} {
			check(t, os.Mkdir(at(version), 0o755))
			check(t, os.WriteFile(at(version, "token"), []byte("5\n"), 0o644))
		}
		check(t, os.Symlink("v1", at("current")))
		var guard *client.Guard
		for _, dir := range opened {
			var err error
			guard, err = client.OpenGuard(at(dir, "token"))
			check(t, err)
		}
		check(t, guard.Raise(6))
		check(t, errors.Join(os.Remove(at("current")), os.Symlink("v2", at("current"))))
		if guard.Raise(7) == nil {
			t.Errorf("opened by %v, it took a token that the next process will not see", opened)
		}
		check(t, guard.Close())
	}
}

func TestAGuardsPathLeadsWhereTheKernelWouldGo(t *testing.T) {
	root := t.TempDir()
	check(t, errors.Join(os.MkdirAll(root+"/srv/bin", 0o755), os.Symlink("srv/bin", root+"/link")))
	guard, err := client.OpenGuard(root + "/link/../token")
	check(t, err)
	defer guard.Close()
	check(t, guard.Raise(9))
	_, err = os.Stat(root + "/srv/token")
	check(t, err)
	check(t, errors.Join(os.MkdirAll(root+"/new/bin", 0o755), os.Remove(root+"/link"), os.Symlink("new/bin", root+"/link")))
	if guard.Raise(10) == nil {
		t.Error("it took a token that the next process will not see")
	}
}

func TestAGuardOutlastsTheDirectoryThatItWasOpenedFrom(t *testing.T) {
	root := t.TempDir()
	check(t, os.Mkdir(root+"/release", 0o755))
	t.Chdir(root + "/release")
	guard, err := client.OpenGuard("./../token")
	check(t, err)
	defer guard.Close()
	check(t, os.Remove(root+"/release"))
	check(t, guard.Raise(7))
}
