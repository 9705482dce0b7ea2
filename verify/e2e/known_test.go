//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"tenure/verify/known"
)

func TestFullSizeWorkloadsKeepTheirLimits(t *testing.T) {
	bug := known.ByHand(t, "full-size-waits")
	if os.Getuid() != 0 || runtime.NumCPU() < 32 {
		t.Skip("it needs root, and 32 quiet cores")
	}
	for _, workload := range []string{"squeeze.yaml", "storm-many-shards.yaml", "region-paused.yaml", "fleet/lossy-leader.yaml",
		"fleet/throttled-leader-lost.yaml", "fleet/slow-syncs.yaml", "fleet/slow-follower-leader-lost.yaml", "machines/slow-servers.yaml"} {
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

// runOnNarrowLinks returns what the lab said of the large fleet on links of 55,000 packets a second.
func runOnNarrowLinks(t *testing.T, flags ...string) (string, error) {
	if os.Getuid() != 0 || runtime.NumCPU() < 32 {
		t.Skip("it needs root, and 32 quiet cores")
	}
	lab := exec.Command("bin/tenure-lab", "run", "workloads/bench/narrow-large-fleet.yaml", "--style", "riding", "--sample", "100", "--tls", "--packets", "55000")
	lab.Args = append(lab.Args, flags...)
	lab.Dir = "../.."
	out, err := lab.CombinedOutput()
	return string(out), err
}

func TestALargeFleetStartsOnNarrowLinks(t *testing.T) {
	bug := known.ByHand(t, "first-start-stalls")
	switch out, err := runOnNarrowLinks(t); {
	case !strings.Contains(out, "nodes joined"):
		t.Errorf("%v\n%s", err, out)
	case !strings.Contains(out, "dark: kill"):
		bug.Errorf("%s", out)
	}
}

func TestLeasesOutliveLinksThatAreTooNarrowForAFailover(t *testing.T) {
	bug := known.ByHand(t, "full-links-lose-leases")
	switch out, err := runOnNarrowLinks(t, "--narrow-late"); {
	case !strings.Contains(out, " lost_leases="), !strings.Contains(out, "dark: kill"):
		t.Errorf("%v\n%s", err, out)
	case !strings.Contains(out, " lost_leases=0 "):
		bug.Errorf("%s", out)
	}
}

// passesLimit runs a workload in the lab, and reports to the bug if it fails on that limit.
func passesLimit(t *testing.T, bug *known.Mark, cores int, limit, workload string, flags ...string) {
	if os.Getuid() != 0 || runtime.NumCPU() < cores {
		t.Skipf("it needs root, and %d quiet cores", cores)
	}
	lab := exec.Command("bin/tenure-lab", append([]string{"run", "workloads/" + workload, "--style", "riding"}, flags...)...)
	lab.Dir = "../.."
	switch out, err := lab.CombinedOutput(); {
	case err == nil:
	case lab.ProcessState.ExitCode() == 2:
		t.Logf("it has no verdict:\n%s", out)
	case strings.Contains(string(out), limit):
		bug.Errorf("%s", out)
	default:
		t.Errorf("%v\n%s", err, out)
	}
}

func TestTheLargeFleetRestartsInTime(t *testing.T) {
	passesLimit(t, known.ByHand(t, "slow-at-full-size"), 32, "unled_max_s", "large-restart.yaml", "--sample", "100", "--tls")
}

func TestCallsAreAnsweredInTimeWhenTheLeadersRegionFreezes(t *testing.T) {
	passesLimit(t, known.ByHand(t, "lost-region-waits"), 32, "wait_max_ms", "region-paused.yaml")
}

func TestAnOrderlyStopIsQuickWithManyCandidates(t *testing.T) {
	passesLimit(t, known.ByHand(t, "orderly-stop-with-many-candidates"), 6, "wait_max_ms", "bench/many-candidates.yaml", "--sample", "10", "--positions", "epochs")
}
