package client

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// A machine that wakes finds the boot clock ahead, and the monotonic one where it was. So does a process that is started
// in a time namespace. The offsets of a running one cannot be changed, so the lease's deadline is handed across.
func TestALeaseRunsOutWhileTheMachineIsSuspended(t *testing.T) {
	const variable = "DEADLINE_BEFORE_THE_SUSPEND"
	var deadline Instant
	if _, err := fmt.Sscan(os.Getenv(variable), (*int64)(&deadline)); err == nil {
		n, _ := newBareNode(time.Second)
		n.changeLease(LeaseEvent{Change: Granted, Shard: "a", Token: 1, Awaited: true, Deadline: deadline})
		l := n.grants[1].current
		fmt.Printf("held: %t, time left: %t\n", l.Held(), l.Remaining() > 0)
		return
	}
	wake(t, fmt.Sprint(variable, "=", int64(Now().Add(time.Hour))), "held: true, time left: true", "held: false, time left: false")
}

func TestARoutersTableAgesWhileTheMachineIsSuspended(t *testing.T) {
	const variable = "HEARD_BEFORE_THE_SUSPEND"
	var heard int64
	if _, err := fmt.Sscan(os.Getenv(variable), &heard); err == nil {
		r := &Router{heard: time.Unix(0, heard)}
		fmt.Printf("old: %t\n", r.Age() > time.Hour)
		return
	}
	heard = sleeplessNow().UnixNano()
	wake(t, fmt.Sprint(variable, "=", heard), "old: false", "old: true")
}

// wake runs the test again with a variable, after no sleep and after two hours of it, and checks what it says.
func wake(t *testing.T, variable, atOnce, later string) {
	namespace := []string{"--user", "--map-root-user", "--time", "--fork"}
	if exec.Command("unshare", append(namespace, "true")...).Run() != nil {
		t.Skip("this needs user and time namespaces")
	}
	for asleep, want := range map[string]string{"0": atOnce, "7200": later} {
		woken := exec.Command("unshare", append(namespace, "--boottime", asleep, os.Args[0], "-test.run", t.Name())...)
		woken.Env = append(os.Environ(), variable)
		if said, err := woken.CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
			t.Errorf("after %s s asleep, it says %q (%v)", asleep, said, err)
		}
	}
}
