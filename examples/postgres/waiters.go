//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
)

// A commit that is waiting for a standby is hidden from other sessions. But its backend gives up the wait if it is sent SIGTERM, or
// sees that the postmaster has died, and then shows the row. A retry in another session would take that for committed, though it is on
// one disk. So a reign must end in such a way that no session can answer once any has given up. SIGKILL and SIGQUIT end no wait.
// Where cancels.go can read the server's memory, none gives up at all.

// interrupt begins a fast shutdown, in which the postmaster sends its backends SIGTERM one by one. A primary's are held still until it
// has sent them all, since one that has the signal reads no further row. If we fail meanwhile, they are left for the stop hook.
func (n *node) interrupt(ctx context.Context, postmaster int) error {
	signal := func(s syscall.Signal, pids ...int) {
		for _, pid := range pids {
			_ = syscall.Kill(pid, s) // It may have just ended.
		}
	}
	if !mayLead() {
		signal(syscall.SIGINT, postmaster)
		return nil
	}
	signal(syscall.SIGSTOP, postmaster) // Before the list is made, so that it starts no other.
	pids, err := n.processes()
	if err != nil {
		return err
	}
	signal(syscall.SIGSTOP, pids...)
	signal(syscall.SIGINT, postmaster)
	signal(syscall.SIGCONT, postmaster)
	if err := until(ctx, func() (bool, error) { return hasHandled(postmaster, syscall.SIGINT) || !n.serves(postmaster), nil }); err != nil {
		return err
	}
	signal(syscall.SIGCONT, pids...)
	return nil
}

var signalsOfASleeper = regexp.MustCompile(`(?s)\nState:\tS.*\nShdPnd:\t(\w+)\nSigBlk:\t(\w+)\n`)

// hasHandled reports whether a process has gone back to sleep with a signal neither pending nor blocked, as it is during its handler.
func hasHandled(pid int, s syscall.Signal) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It may have ended.
	m := signalsOfASleeper.FindStringSubmatch(string(status))
	if m == nil {
		return false
	}
	pending, _ := strconv.ParseUint(m[1], 16, 64) // They are digits.
	blocked, _ := strconv.ParseUint(m[2], 16, 64)
	return (pending|blocked)&(1<<(s-1)) == 0
}
