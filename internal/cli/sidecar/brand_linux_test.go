package sidecar

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// Each process of the relay begins a session, starts the next and ends, so a listing seldom has one that is still there to be looked at.
// They all have one pipe, whose end says that the last has gone.
func TestNoProcessOutrunsItsBrand(t *testing.T) {
	const relay = `[ -d "$1" ] && { setsid sh -c "$0" "$0" "$1" & }` // It ends with its directory, if not before.
	for name, indelible := range map[string]bool{"ordinary": false, "indelible": true} {
		t.Run(name, func(t *testing.T) {
			if err := checkIndelible(); err != nil {
				t.Skip(err)
			}
			alive, theirs, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer alive.Close()
			stranger := exec.Command("sleep", "600")
			stranger.SysProcAttr = &syscall.SysProcAttr{}
			if _, err := startBranded(stranger, indelible); err != nil {
				t.Fatal(err)
			}
			dir := t.TempDir()
			first := exec.Command("sh", "-c", "read _; "+relay, relay, dir)
			first.SysProcAttr, first.Stdout = &syscall.SysProcAttr{}, theirs
			begin, _ := first.StdinPipe() // If that has failed, so does the start.
			value, err := startBranded(first, indelible)
			if err != nil {
				t.Fatal(err)
			}
			theirs.Close()
			b := brandOf(first.Process.Pid, value)
			defer b.close()
			begin.Close()
			_ = first.Wait()

			// A slow sweep may take long to catch it. What matters is that it does not return sooner.
			ending := time.AfterFunc(time.Second, func() { os.Remove(dir) })
			b.killAll()
			ending.Stop()
			_ = alive.SetReadDeadline(time.Now().Add(patience))
			if _, err := io.ReadAll(alive); err != nil {
				t.Errorf("the relay goes on: %v", err)
			}
			_ = stranger.Process.Signal(syscall.SIGTERM)
			if err := stranger.Wait(); err == nil || err.Error() != "signal: terminated" {
				t.Errorf("a process with another brand ended with %v", err)
			}
		})
	}
}
