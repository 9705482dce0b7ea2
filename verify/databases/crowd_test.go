//go:build linux

package main

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tenure/verify/known"
)

// It runs the program that `make build` has left.
func TestHundredsOfDatabasesSettleOnTwoCores(t *testing.T) {
	bug := known.ByHand(t, "starved-hold")
	if _, err := exec.LookPath("redis-server"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root, and redis-server")
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < min(2, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	cmd := exec.CommandContext(t.Context(), "taskset", "-c", strings.Join(cores, ","), "go", "run", "./verify/databases", "crowd", "redis", "--shards", "300")
	cmd.Dir = "../.."
	switch printed, err := cmd.CombinedOutput(); {
	case err != nil && strings.Contains(string(printed), "gave up waiting"):
		bug.Errorf("%s", printed)
	case err != nil:
		t.Fatalf("%v: %s", err, printed)
	}
}
