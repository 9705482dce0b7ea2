package procstat

import (
	"os/exec"
	"sync/atomic"
	"testing"
	"time"
)

// The kernel shows another state for the moment in which a zombie is reaped.
func TestAProcessThatHasEndedDoesNotRunAgainWhileItIsReaped(t *testing.T) {
	for began := time.Now(); time.Since(began) < time.Second; {
		cmd := exec.Command("true")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		pid := cmd.Process.Pid
		for Runs(pid, 0) {
		}
		var reaped atomic.Bool
		go func() {
			_ = cmd.Wait() // Only its end matters.
			reaped.Store(true)
		}()
		for !reaped.Load() {
			if stat, err := Read(pid); err == nil && stat.State == "X" {
				t.Fatal("it runs again, in the state", stat.State)
			}
		}
	}
}
