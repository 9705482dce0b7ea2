package sidecar

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

var (
	wrappers = regexp.MustCompile(`^(sudo|doas|su|runuser|time|timeout|flock|tmux|screen|tini(-static)?|catatonit|(dumb|docker|podman)-init)$`)
	shells   = regexp.MustCompile(`^((a|ba|da|fi|m?k|z)?sh(93|-static)?|busybox)$`)
	// childWaits are the kernel's functions in which a shell waits for a child.
	childWaits = regexp.MustCompile(`^(do_wait|kernel_wait4)\b|sigsuspend`)
)

// isBystander reports whether the pids hook has named a process by accident, such as the shell that started `tenure hold`. Leaving out a
// real database could make two primaries, and a database can have any command line. So a process is left out only if its program, or what
// it is doing, shows that it is no database.
func (db replica) isBystander(pid string) bool {
	line, program := readProc(pid, "cmdline"), programOf(pid)
	holds := slices.Contains(strings.Fields(strings.ReplaceAll(line, "\x00", " ")), "hold")
	if pid == strconv.Itoa(os.Getpid()) || holds && program == programOf("self") || line == strings.Join(db.shell(db.Pids).Args, "\x00")+"\x00" {
		return true
	}
	accident := strings.Contains(line, db.Pids) || holds && strings.Contains(db.Pids, "grep") && isAncestor(pid)
	if !accident || wrappers.MatchString(program) {
		return accident
	}
	if !shells.MatchString(program) {
		// Any other thread may serve, and any other child may be a worker that it would start again.
		children, waits := awaited(pid)
		return waits && strings.Contains(readProc(pid, "status"), "\nThreads:\t1\n") && len(children) == 1 && db.leadsToHold(children[0])
	}
	// The database runs as our user. We cannot see what another user's shell is doing.
	if isAnothers(pid) {
		return true
	}
	// A script that serves is running, reading, or waiting for some later command.
	children, waits := awaited(pid)
	return waits && db.leadsToHold(children[len(children)-1])
}

func (db replica) leadsToHold(child string) bool { return isAncestor(child) || db.isBystander(child) }

// awaited returns a process's children, oldest first and without the readers of our log, and whether it is asleep until one of them ends.
func awaited(pid string) (children []string, waits bool) {
	switches := func() string {
		_, counts, _ := strings.Cut(readProc(pid, "status"), "voluntary_ctxt_switches")
		return counts
	}
	before := switches()
	children = withoutLogReaders(childrenOf(pid))
	return children, len(children) > 0 && childWaits.MatchString(readProc(pid, "wchan")) && switches() == before
}

func childrenOf(pid string) []string { return strings.Fields(readProc(pid, "task/"+pid+"/children")) }

// withoutLogReaders follows our log down a pipeline, whose commands must be given in order.
func withoutLogReaders(pids []string) (others []string) {
	log := []string{procLink("self", "fd/1"), procLink("self", "fd/2")}
	for _, pid := range pids {
		if input := procLink(pid, "fd/0"); strings.HasPrefix(input, "pipe:") && slices.Contains(log, input) {
			log = append(log, procLink(pid, "fd/1"))
		} else {
			others = append(others, pid)
		}
	}
	return others
}

func isAnothers(pid string) bool {
	id, err := strconv.Atoi(pid)
	return err == nil && syscall.Kill(id, 0) == syscall.EPERM
}

// programOf falls back on the name of a process of another user's, whose program cannot be read. A role may follow that, as in "tmux: server".
func programOf(pid string) string {
	name, _, _ := strings.Cut(strings.TrimSpace(readProc(pid, "comm")), ": ")
	return filepath.Base(cmp.Or(strings.TrimSuffix(procLink(pid, "exe"), " (deleted)"), name))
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
	text, _ := os.ReadFile("/proc/" + pid + "/" + file) // If the file cannot be read, it gives no reason to leave the process out.
	return string(text)
}

func procLink(pid, link string) string {
	target, _ := os.Readlink("/proc/" + pid + "/" + link) // Nor does a link that cannot be read.
	return target
}
