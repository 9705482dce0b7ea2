//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"tenure/verify/known"
)

// Each runs while the other is frozen, for longer than their links bear a silence.
func TestServersThatAreFrozenInTurnElect(t *testing.T) {
	bug := known.ByHand(t, "frozen-in-turn")
	c := newCluster(t).founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	running, frozen := others[0], others[1]
	frozen.freeze()
	leader.kill()
	for range 40 {
		time.Sleep(1500 * time.Millisecond)
		if name := running.describe().Leader; name != "" && name != leader.name {
			return
		}
		running.freeze()
		frozen.thaw()
		running, frozen = frozen, running
	}
	frozen.thaw()
	bug.Errorf("neither has come to lead in a minute")
}

func TestFullSizeWorkloadsKeepTheirLimits(t *testing.T) {
	bug := known.ByHand(t, "full-size-waits")
	if os.Getuid() != 0 || runtime.NumCPU() < 32 {
		t.Skip("it needs root, and 32 quiet cores")
	}
	for _, workload := range []string{"squeeze.yaml", "storm-many-shards.yaml", "fleet/lossy-leader.yaml"} {
		lab := exec.Command("bin/tenure-lab", "run", "workloads/"+workload, "--style", "riding", "--sample", "100")
		lab.Dir = "../.."
		out, err := lab.CombinedOutput()
		switch {
		case err == nil:
		case lab.ProcessState.ExitCode() == 2:
			t.Logf("%s has no verdict:\n%s", workload, out)
		case strings.Contains(string(out), "wait_max_ms"), strings.Contains(string(out), "renew_p999_ms"):
			bug.Errorf("%s:\n%s", workload, out)
		default:
			t.Errorf("%s: %v\n%s", workload, err, out)
		}
	}
}
