package sidecar

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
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
		db := replica{host: quietHost(), named: new(named), Hooks: Hooks{CheckTime: patience, Pids: "pgrep db"}}
		pids, err := db.sift(fmt.Sprint(os.Getppid(), server.Process.Pid))
		for began := time.Now(); want == "" && err != nil && time.Since(began) < 30*time.Second; time.Sleep(time.Millisecond) { // The shell may have yet to wait.
			pids, err = db.sift(fmt.Sprint(os.Getppid(), server.Process.Pid))
		}
		if !strings.Contains(fmt.Sprint(err), want) || want == "" && !slices.Equal(pids, []int{server.Process.Pid}) {
			t.Fatalf("the parent is %d, and the fuse is given %v: %v", os.Getppid(), pids, err)
		}
		db.Pids = "cat db.pids"
		if pids, err := db.sift(fmt.Sprint(os.Getppid(), server.Process.Pid)); err == nil {
			t.Fatalf("a hook that is no search names the parent, and the fuse is given %v", pids)
		}
		return
	}
	// By its name this database is no shell.
	program := t.TempDir() + "/db"
	if err := exec.Command("cp", "/bin/sh", program).Run(); err != nil {
		t.Fatal(err)
	}
	master := []string{program, "-c", `sleep 600 & "$@"; code=$?; kill $!; exit $code`, "db"}
	const serve = `mkfifo "$0"; "$@" 3>"$0" & read request <"$0"; wait $!`
	for _, test := range []struct {
		parent        []string
		last, refusal string
	}{
		{parent: []string{"sh", "-c", `"$@"; exit`, "sh"}, last: "hold"},
		{parent: []string{"sh", "-c", `"$@"; exit`, "sh"}, refusal: "which has started tenure hold"},
		{parent: master, last: "hold", refusal: "which has started tenure hold"},
		{parent: []string{"sh", "-c", `"$@" & wait $!`, "sh"}, last: "pgrep db"},
		{parent: []string{"bash", "-c", `set -o pipefail; "$@" | cat`, "sh"}, last: "hold"},
		{parent: []string{"bash", "-c", `set -o pipefail; "$@" | cat | cat`, "sh"}, last: "hold"},
		// These scripts are databases.
		{parent: []string{"sh", "-c", `"$@" & while kill -0 $!; do sleep 0.1; done; wait $!`, "sh"}, last: "hold", refusal: "which has started tenure hold"},
		{parent: []string{"sh", "-c", serve, t.TempDir() + "/requests"}, last: "pgrep db", refusal: "which has started tenure hold"},
		{parent: []string{"timeout", "600"}, last: "hold"},
		{parent: []string{"flock", t.TempDir()}, last: "pgrep db"},
		{parent: []string{program, "-c", `"$@"; exit`, "db"}, last: "pgrep db"},
		{parent: []string{program, "-c", serve, t.TempDir() + "/requests"}, last: "pgrep db", refusal: "which has started tenure hold"},
		{parent: master, last: "pgrep db", refusal: "which has started tenure hold"},
		{parent: []string{"flock", t.TempDir()}, refusal: "which has started tenure hold"},
	} {
		args := append(test.parent, os.Args[0], "-test.run=^"+t.Name()+"$", test.last)
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Env = append(os.Environ(), "WANT_REFUSAL="+test.refusal, "GORACE=atexit_sleep_ms=0")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %v: %q", args, err, output)
		}
	}
}

// Of another user's process only the name can be seen. Each parent here is root's, and gives itself one.
func TestAnotherUsersLauncherIsKnownByItsName(t *testing.T) {
	const asNobody = "setpriv --reuid 65534 --regid 65534 --clear-groups "
	if err := exec.Command("sh", "-c", asNobody+"true").Run(); err != nil {
		t.Skip("this needs root:", err)
	}
	self, err := os.Open("/proc/self/exe") // Its folder is closed to others.
	if err != nil {
		t.Fatal(err)
	}
	defer self.Close()
	for name, refusal := range map[string]string{"tmux: server": "", "flock": "", "db": "would not kill", "db: tmux": "would not kill"} {
		cmd := exec.Command("sh", "-c", `printf %s "$0" >/proc/$$/comm; `+asNobody+`/proc/self/fd/3 "$@"; exit`, name, "-test.run=^TestNoAncestorIsTiedToTheFuse$", "pgrep db")
		cmd.Env = append(os.Environ(), "WANT_REFUSAL="+refusal, "GORACE=atexit_sleep_ms=0")
		cmd.ExtraFiles = []*os.File{self}
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %q", name, err, output)
		}
	}
}

// The test runs itself again at the head of a pipeline, whose last shell leaves its id in a pipe. That shell may be applying what others write there.
func TestAShellThatReadsTheLogIsTied(t *testing.T) {
	if file, again := os.LookupEnv("READER_ID"); again {
		reader, err := os.ReadFile(file)
		db := replica{host: quietHost(), named: new(named), Hooks: Hooks{CheckTime: patience, Pids: "pgrep db"}}
		if err != nil || !strings.Contains(readProc(string(reader), "cmdline"), db.Pids) || db.isBystander(string(reader)) {
			t.Fatalf("process %s is not tied: %v", reader, err)
		}
		return
	}
	for _, filter := range []string{"", "| cat"} {
		script := `set -o pipefail; mkfifo "$READER_ID"; "$@" ` + filter + ` | { printf $BASHPID >"$READER_ID"; while read -r line; do echo "$line"; done; }`
		cmd := exec.Command("bash", "-c", script, "pgrep db", os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "READER_ID="+t.TempDir()+"/id", "GORACE=atexit_sleep_ms=0")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%q: %v: %q", filter, err, output)
		}
	}
}
