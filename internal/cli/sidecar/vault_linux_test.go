package sidecar

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"tenure/internal/core/mono"
)

// The test runs itself again as the watchdog. That starts a process with copies of all of its files, as a hook has until its exec, and dies.
func TestAFuseBlowsThoughAHookIsFrozenBeforeItsExec(t *testing.T) {
	if pid, err := strconv.Atoi(os.Getenv("TIED")); err == nil {
		if _, _, err := os.Pipe(); err != nil { // This starts the poller.
			t.Fatal(err)
		}
		openVault()
		f, err := newFuse()
		if err != nil || f.set([]int{pid}, nil, mono.Never) != nil {
			t.Fatal("there is no fuse:", err)
		}
		files := []uintptr{0}
		for fd := 3; fd < 100; fd++ {
			if syscall.Fstat(fd, new(syscall.Stat_t)) == nil {
				files = append(files, uintptr(fd))
			}
		}
		if _, err := syscall.ForkExec("/bin/sh", []string{"sh", "-c", "read -r _"}, &syscall.ProcAttr{Files: files}); err != nil {
			t.Fatal(err)
		}
		return
	}
	server := instanceOf(startToy(t).Process.Pid)
	input, thaw, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer closeAll(input, thaw)
	watchdog := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	watchdog.Env = append(os.Environ(), fmt.Sprint("TIED=", server.pid), "GORACE=atexit_sleep_ms=0")
	watchdog.Stdin = input
	if output, err := watchdog.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if server.awaitEnd(ctx); server.runs() {
		t.Error("the database has outlived the watchdog")
	}
}
