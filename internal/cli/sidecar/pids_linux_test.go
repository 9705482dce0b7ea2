package sidecar

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tenure/verify/known"
)

// The test runs itself again under each parent. The hook names the parent and a database.
func TestNoAncestorIsTiedToTheFuse(t *testing.T) {
	if want, again := os.LookupEnv("WANT_REFUSAL"); again {
		server := exec.Command("sleep", "600")
		if err := server.Start(); err != nil {
			t.Fatal(err)
		}
		defer server.Wait()
		defer server.Process.Kill()
		db := database{host: quietHost(), Hooks: Hooks{Pids: "a search"}}
		pids, err := db.sift(fmt.Sprint(os.Getppid(), server.Process.Pid))
		if !strings.Contains(fmt.Sprint(err), want) || want == "" && !slices.Equal(pids, []int{server.Process.Pid}) {
			t.Fatalf("the parent is %d, and the fuse is given %v: %v", os.Getppid(), pids, err)
		}
		return
	}
	for _, test := range []struct {
		parent        []string
		last, refusal string
	}{
		{parent: []string{"sh", "-c", `"$@"; exit`, "sh"}},
		{parent: []string{"flock", t.TempDir()}, last: "hold", refusal: "which has started tenure hold"},
		{parent: []string{"timeout", "600"}},
		{parent: []string{"flock", t.TempDir()}, last: "a search", refusal: "which has started tenure hold"},
		{parent: []string{"flock", t.TempDir()}, refusal: "which has started tenure hold"},
	} {
		args := append(test.parent, os.Args[0], "-test.run=^"+t.Name()+"$", test.last)
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Env = append(os.Environ(), "WANT_REFUSAL="+test.refusal, "GORACE=atexit_sleep_ms=0")
		fail := t.Errorf
		if test.last == "a search" {
			fail = known.Bug(t, "database-passes-for-a-launcher").Errorf
		}
		if output, err := cmd.CombinedOutput(); err != nil {
			fail("%v: %v: %q", args, err, output)
		}
	}
}
