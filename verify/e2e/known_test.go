//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tenure/verify/known"
)

func TestFullSizeWorkloadsKeepTheirLimits(t *testing.T) {
	bug := known.ByHand(t, "full-size-waits")
	if os.Getuid() != 0 || runtime.NumCPU() < 32 {
		t.Skip("it needs root, and 32 quiet cores")
	}
	passing := []string{"squeeze.yaml", "storm-many-shards.yaml", "three-regions.yaml", "fleet/lossy-leader.yaml", "fleet/throttled-leader-lost.yaml"}
	failing := []string{"region-paused.yaml", "fleet/slow-syncs.yaml", "fleet/slow-follower-leader-lost.yaml", "machines/slow-servers.yaml", "large-restart.yaml --tls"}
	for _, workload := range slices.Concat(passing, failing) {
		lab := exec.Command("bin/tenure-lab", strings.Fields("run workloads/"+workload+" --style riding --sample 100")...)
		lab.Dir = "../.."
		out, err := lab.CombinedOutput()
		switch {
		case err == nil:
		case lab.ProcessState.ExitCode() == 2:
			t.Logf("%s has no verdict:\n%s", workload, out)
		case slices.Contains(failing, workload) && (strings.Contains(string(out), "limit: wait_max_ms") || strings.Contains(string(out), "limit: renew_p999_ms")):
			bug.Errorf("%s:\n%s", workload, out)
		default:
			t.Errorf("%s: %v\n%s", workload, err, out)
		}
	}
}

func TestLeasesOutliveLinksThatAreTooNarrowForAFailover(t *testing.T) {
	bug := known.ByHand(t, "full-links-lose-leases")
	if os.Getuid() != 0 || runtime.NumCPU() < 32 {
		t.Skip("it needs root, and 32 quiet cores")
	}
	lab := exec.Command("bin/tenure-lab", "run", "workloads/bench/narrow-large-fleet.yaml", "--style", "riding", "--sample", "100", "--tls", "--packets", "55000")
	lab.Dir = "../.."
	switch out, err := lab.CombinedOutput(); {
	case !strings.Contains(string(out), " lost_leases="), !strings.Contains(string(out), "dark: kill"):
		t.Errorf("%v\n%s", err, out)
	case !strings.Contains(string(out), " lost_leases=0 "):
		bug.Errorf("%s", out)
	}
}
