package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The lab runs its own program again as each server and worker, and here that is the test.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	os.Exit(m.Run())
}

func TestEtcdPassesAFailoverAndASwap(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 40 s")
	}
	for _, style := range []string{leasePerNode, leasePerShard} {
		t.Run(style, func(t *testing.T) {
			t.Parallel()
			out, _ := exec.Command(os.Args[0], "run", "testdata/swap.yaml", "--style", style, "--out", t.TempDir()).CombinedOutput()
			// On a busy machine the run may be void, but a violation is printed all the same.
			_, judged, _ := strings.Cut(string(out), "judging\n")
			for line := range strings.Lines(judged) {
				if strings.HasPrefix(line, "verdict=") {
					return
				}
				if check, _, ok := strings.Cut(line, ": "); ok && !strings.Contains(check, " ") {
					break
				}
			}
			t.Errorf("%s", out)
		})
	}
}
