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
		n, _ := newDesk(time.Second)
		n.changeLease(LeaseEvent{Change: Granted, Shard: "a", Token: 1, Awaited: true, Deadline: deadline})
		l := n.grants[1].current
		fmt.Printf("held: %t, time left: %t\n", l.Held(), l.Remaining() > 0)
		return
	}

	namespace := []string{"--user", "--map-root-user", "--time", "--fork"}
	if exec.Command("unshare", append(namespace, "true")...).Run() != nil {
		t.Skip("this needs user and time namespaces")
	}
	for asleep, want := range map[string]string{"0": "held: true, time left: true", "7200": "held: false, time left: false"} {
		woken := exec.Command("unshare", append(namespace, "--boottime", asleep, os.Args[0], "-test.run", t.Name())...)
		woken.Env = append(os.Environ(), fmt.Sprint(variable, "=", int64(Now().Add(time.Hour))))
		if said, err := woken.CombinedOutput(); err != nil || !strings.Contains(string(said), want) {
			t.Errorf("after %s s asleep, a lease of an hour says %q (%v)", asleep, said, err)
		}
	}
}
