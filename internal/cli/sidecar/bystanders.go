package sidecar

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	wrappers = regexp.MustCompile(`^(sudo|doas|su|runuser|time|timeout|tini|catatonit|(dumb|docker)-init)$`)
	shells   = regexp.MustCompile(`^((a|ba|da|k|z)?sh|busybox)$`)
	// childWaits are the kernel's functions in which a shell waits for a child.
	childWaits = regexp.MustCompile(`^(do_wait|kernel_wait4)\b|sigsuspend`)
)

// isBystander is true of a process that the pids hook has found by accident. To leave out a database could make two leaders, and a
// database can have any command line. So the process must also be seen to be none: by its program, or if that is a shell, by what it is doing.
func (db database) isBystander(pid string) bool {
	line, program := readProc(pid, "cmdline"), programOf(pid)
	holds := slices.Contains(strings.Fields(strings.ReplaceAll(line, "\x00", " ")), "hold")
	if pid == strconv.Itoa(os.Getpid()) || holds && program == programOf("self") || line == strings.Join(db.shell(db.Pids).Args, "\x00")+"\x00" {
		return true
	}
	accident := strings.Contains(line, db.Pids) || holds && strings.Contains(db.Pids, "grep") && isAncestor(pid)
	return accident && (wrappers.MatchString(program) || shells.MatchString(program) && db.onlyWaits(pid))
}

// onlyWaits reports whether a shell is waiting for its children, and has started nothing since tenure hold but a reader of our log.
// A script that serves is running, reading, or waiting for some later command.
func (db database) onlyWaits(shell string) bool {
	switches := func() string {
		_, counts, _ := strings.Cut(readProc(shell, "status"), "voluntary_ctxt_switches")
		return counts
	}
	before := switches()
	children := slices.DeleteFunc(strings.Fields(readProc(shell, "task/"+shell+"/children")), readsOurLog) // The oldest is first.
	if len(children) == 0 || !childWaits.MatchString(readProc(shell, "wchan")) || switches() != before {
		return false
	}
	last := children[len(children)-1]
	return isAncestor(last) || db.isBystander(last)
}

func readsOurLog(pid string) bool {
	input := procLink(pid, "fd/0")
	return strings.HasPrefix(input, "pipe:") && (input == procLink("self", "fd/1") || input == procLink("self", "fd/2"))
}

// programOf falls back on the name of a process of another user's, whose program cannot be read.
func programOf(pid string) string {
	return filepath.Base(cmp.Or(strings.TrimSuffix(procLink(pid, "exe"), " (deleted)"), strings.TrimSpace(readProc(pid, "comm"))))
}

func isAncestor(pid string) bool {
	for p := os.Getppid(); p != 0; p = parentOf(p) {
		if strconv.Itoa(p) == pid {
			return true
		}
	}
	return false
}

func readProc(pid, file string) string {
	text, _ := os.ReadFile("/proc/" + pid + "/" + file) // What cannot be read excuses nothing.
	return string(text)
}

func procLink(pid, link string) string {
	target, _ := os.Readlink("/proc/" + pid + "/" + link) // Nor does this.
	return target
}
