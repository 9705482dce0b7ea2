//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// This file starts and stops the server without pg_ctl, which looks only ten times a second, and takes a
// server for stopped when its postmaster is dead and its backends are not.

var errNotRunning = errors.New("PostgreSQL is not running")

// serves reports whether a process is one of this node's PostgreSQL. A process id from a file proves nothing.
func (n *node) serves(pid int) bool {
	if cwd, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); cwd != filepath.Join(n.Dir, dataDir) {
		return false
	}
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(name) == "postgres\n"
}

func (n *node) postmaster() (pid int, running bool) {
	text, _ := os.ReadFile("data/postmaster.pid") // There is none after a clean shutdown.
	line, _, _ := bytes.Cut(text, []byte("\n"))
	pid, err := strconv.Atoi(string(line))
	return pid, err == nil && n.serves(pid)
}

func (n *node) running() bool {
	_, running := n.postmaster()
	return running
}

// processes are the postmaster and its children, which can outlive it.
func (n *node) processes() (pids []int, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && n.serves(pid) {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// start runs the server, unless it is running. It only ever starts as a standby: nothing but promote makes a primary.
//
// The role that it had is not taken up again unless the caller says so. That reign may be over, and the disk may
// have been put back to before the node promised as much.
func (n *node) start(ctx context.Context, r role) error {
	if n.running() {
		return nil
	}
	// Every holder wants it started, and holders may come and go more quickly than that can be done.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	// What is left of a primary goes first, since demote takes standbyFile for proof that there is none.
	if err := n.halt(ctx, killed); err != nil {
		return err
	}
	h, err := loadHistory()
	if err != nil {
		return err
	}
	if err := removeShadows(h); err != nil {
		return err
	}
	if err := errors.Join(n.configure(), r.save()); err != nil {
		return err
	}
	if err := swapIn(standbyFile, nil); err != nil {
		return err
	}
	raised, err := n.raisedLimits(ctx)
	if err != nil {
		return err
	}
	return n.launch(ctx, raised...)
}

// launch runs the server on its files as they are.
func (n *node) launch(ctx context.Context, options ...string) error {
	// Its process is dead, but PostgreSQL would believe the file if the id had been reused or not yet reaped.
	if err := os.RemoveAll("data/postmaster.pid"); err != nil {
		return err
	}
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(filepath.Join(n.Bin, "postgres"), append(n.serverOptions(), options...)...)
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	cmd.ExtraFiles = append(make([]*os.File, optionsFD-3), null) // They begin at 3.
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	starting, exited := context.WithCancelCause(context.WithoutCancel(ctx)) // Or the next caller might start another.
	go func() {
		ending := cmd.Wait()
		exited(errors.Join(fmt.Errorf("PostgreSQL did not start (%v)", ending), lastWords()))
	}()
	return until(starting, func() (bool, error) { return n.running(), nil })
}

var fatalLine = regexp.MustCompile(`(?m)^(.*LOG: .*\n)?.*(FATAL|PANIC): .*(\n.*(DETAIL|HINT): .*)*`)

// lastWords is why a server that has just ended did so, if its log says. The line before often has the particulars.
func lastWords() error {
	log, err := os.Open(logFile)
	if err != nil {
		return err
	}
	defer log.Close()
	_, _ = log.Seek(-2048, io.SeekEnd) // A shorter one is read from its start.
	tail, err := io.ReadAll(log)
	if lines := fatalLine.FindAll(tail, -1); len(lines) > 0 {
		return fmt.Errorf("%s ends: %s", logFile, lines[len(lines)-1])
	}
	return err
}

// checkOurs fails unless the data, if there is any, is for us to start and stop. A server that something else has
// started on it may be in service.
func (n *node) checkOurs(ctx context.Context) error {
	version, err := n.tool(ctx, "postgres", "--version")
	if err != nil {
		return fmt.Errorf("give the directory of PostgreSQL's programs as --bin: %w", err)
	}
	data, _ := os.Lstat(dataDir)
	major, _ := os.ReadFile("data/PG_VERSION")
	switch major = bytes.TrimSpace(major); {
	case data == nil:
		return nil
	case !data.IsDir():
		return fmt.Errorf("%s must be a directory, and not a link", filepath.Join(n.Dir, dataDir))
	case len(major) > 0 && !bytes.Contains(version, fmt.Appendf(nil, ") %s.", major)):
		return fmt.Errorf("the data is of PostgreSQL %s, and --bin has %s", major, version)
	case n.running() && !exists(serverFile):
		return errors.New("PostgreSQL is running in this directory: stop it, and whatever starts it")
	}
	return nil
}

func (n *node) serverOptions() []string {
	return []string{"-D", dataDir, "--config_file=" + filepath.Join(n.Dir, serverFile)}
}

// assume saves a role, and has the server take it up.
func (n *node) assume(r role) error {
	if err := r.save(); err != nil {
		return err
	}
	return n.reload()
}

// reload also wakes recovery, if that is waiting for WAL.
func (n *node) reload() error {
	pid, running := n.postmaster()
	if !running {
		return errNotRunning
	}
	return syscall.Kill(pid, syscall.SIGHUP)
}

// A shutdown is a way to end the server.
type shutdown int

const (
	// fast writes a checkpoint and sends the standbys all the WAL, so that it can follow them without a rewind.
	fast shutdown = iota
	// killed is a crash. It ends even a process that is frozen.
	killed
)

// halt returns when the server has no process left.
func (n *node) halt(ctx context.Context, how shutdown) error {
	if err := n.silence(ctx, how, always); err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		pids, err := n.processes()
		return len(pids) == 0, err
	})
}

func always() bool { return true }

// silence returns when each of the server's processes has ended or been sent SIGKILL. One that is stuck on a
// disk may take for ever to die, but it never runs again, and so a failover need not wait.
//
// It gives up as soon as wanted is false. That is asked after the processes have been listed, so it never
// hits a server that was started since.
func (n *node) silence(ctx context.Context, how shutdown, wanted func() bool) error {
	for doomed := map[int]bool{}; ; {
		pids, err := n.processes()
		pids = slices.DeleteFunc(pids, func(pid int) bool { return doomed[pid] })
		if err != nil || len(pids) == 0 || !wanted() {
			return err
		}
		if postmaster, running := n.postmaster(); how == fast && running && slices.Contains(pids, postmaster) {
			_ = syscall.Kill(postmaster, syscall.SIGINT) // It may have just ended.
			if err := until(ctx, func() (bool, error) { return !n.serves(postmaster), nil }); err != nil {
				return err
			}
			continue
		}
		for _, pid := range pids {
			if err := syscall.Kill(pid, syscall.SIGKILL); err != nil && err != syscall.ESRCH {
				return fmt.Errorf("kill process %d: %w", pid, err)
			}
			doomed[pid] = true
		}
	}
}

// tool runs one of PostgreSQL's programs. It dies with us, since it would go on without the lock.
func (n *node) tool(ctx context.Context, name string, args ...string) (output []byte, err error) {
	cmd := exec.CommandContext(ctx, filepath.Join(n.Bin, name), args...)
	cmd.Env = append(os.Environ(), "LANGUAGE=C") // Some of what they print is parsed.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	if output, err = cmd.Output(); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(complaints.Bytes()))
	}
	return bytes.TrimSpace(output), nil
}
