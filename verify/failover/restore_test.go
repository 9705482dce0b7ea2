//go:build linux

package main

import (
	"os/exec"
	"strings"
	"testing"

	"tenure/verify/known"
)

// It needs root, and the packages of `make failover`.
func TestPatroniLosesNoRowInARestore(t *testing.T) {
	bug := known.ByHand(t, "restore-promotes-by-an-old-copy")
	t.Chdir("../..")
	output, err := exec.Command("go", "run", "./verify/failover", "patroni-restore").CombinedOutput()
	if strings.Contains(string(output), "is lost") {
		bug.Errorf("%s", output)
	} else if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
