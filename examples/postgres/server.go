//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file starts and stops the server without pg_ctl, which looks only ten times a second, and takes a
// server for stopped when its postmaster is dead and its backends are not.

var errNotRunning = errors.New("PostgreSQL is not running")

// optionsFD is a descriptor of optionsFile that we give the server, and that each of its processes inherits.
const optionsFD = 99

// serves reports whether a process is one of this node's PostgreSQL. A process id from a file proves nothing, and the
// working directory is not enough, since the data may be renamed under a server that goes on answering.
func (n *node) serves(pid int) bool {
	cwd, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
	options, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, optionsFD))
	if cwd != filepath.Join(n.Dir, dataDir) && strings.TrimSuffix(options, " (deleted)") != filepath.Join(n.Dir, optionsFile) {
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
func (n *node) processes() ([]int, error) { return processesWhere(n.serves) }

func processesWhere(matches func(pid int) bool) (pids []int, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && matches(pid) {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// start runs the server, unless one that we started is running. It only ever starts as a standby: nothing but promote makes a primary.
func (n *node) start(ctx context.Context) error {
	if aliasIn(n.commandLine()) != "" {
		return nil
	}
	return n.restart(ctx, "")
}

// restart runs a new standby in a role. With none, it has the saved one if that is to follow, and otherwise is sealed.
func (n *node) restart(ctx context.Context, r role) error {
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
	if err := n.attest(ctx); err != nil {
		return err
	}
	if err := n.examine(h); err != nil {
		return err
	}
	if mayLead() { // The data is a primary's, whose last rows may be on no other disk.
		if err := saveGate(slowGate); err != nil {
			return err
		}
	}
	// Even a follower starts sealed, so that it acknowledges nothing before the witness knows of its memory.
	saved := savedRole()
	if err := cmp.Or(r, sealed).save(); err != nil {
		return err
	}
	if err := replace(standbyFile, nil); err != nil {
		return err
	}
	n.restrictModes(context.WithoutCancel(ctx))
	raised, err := n.raisedLimits(context.WithoutCancel(ctx)) // Or a node that is slow would never start while holders come and go.
	if err != nil {
		return err
	}
	if err := n.trySuspects(context.WithoutCancel(ctx), raised); err != nil {
		return err
	}
	if err := n.launch(ctx, newAlias(), raised...); err != nil || r != "" || !saved.outlastsRestart() {
		return err
	}
	return n.assume(saved)
}

// closeLatch keeps anything else from starting the server, such as pg_ctl or the system's own unit. A primary's data
// would come back as a second primary, and a copy of a standby's would acknowledge as the original does.
//
// PostgreSQL does not start unless it can write its command line to latchFile, which is made a link to optionsFD.
// No base backup has that file, so one that is restored somewhere else starts as any other would.
func closeLatch() error {
	target := fmt.Sprint("/proc/self/fd/", optionsFD)
	if present, _ := os.Readlink(latchFile); present == target {
		return nil
	}
	return errors.Join(os.RemoveAll(latchFile), os.Symlink(target, latchFile), syncPath(dataDir))
}

// launch is for a server that has no process left.
func (n *node) launch(ctx context.Context, standbys alias, options ...string) error {
	if err := errors.Join(n.note(), closeLatch()); err != nil {
		return err
	}
	// Its process is dead, but PostgreSQL would believe the file if the id had been reused or not yet reaped.
	if err := os.RemoveAll("data/postmaster.pid"); err != nil {
		return err
	}
	log, err := os.OpenFile("postgres.log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	host, port, err := net.SplitHostPort(n.Address)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "parent", "--dir", n.Dir, "--bin", n.Bin, "--", "-D", dataDir, "-h", cmp.Or(strings.Join(ipsOf(host), ","), host), "-p", port)
	cmd.Args = slices.Concat(cmd.Args, options, loggedCancels)
	cmd.Args = append(cmd.Args, standbys.option(), outlivingMemory,
		"--dynamic_shared_memory_type=posix",  // filter.go would keep System V's from ever being freed.
		"--primary_slot_name=",                // See role,
		"--wal_retrieve_retry_interval=200ms", // for both.
		"--recovery_min_apply_delay=0",        // A seal would wait for it.
		"--restart_after_crash=off")           // Or a primary would show the commits that had been waiting, with the gate open.
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := n.forgetMemory(); err != nil {
		return err
	}
	freeStrayMemory()
	if err := cmd.Start(); err != nil {
		return err
	}
	starting, exited := context.WithCancelCause(context.WithoutCancel(ctx)) // Or the next caller might start another.
	go func() { exited(fmt.Errorf("PostgreSQL did not start (%v); see postgres.log", cmd.Wait())) }()
	err = until(starting, func() (bool, error) {
		_, named := namedMemory()
		return named && n.running(), nil
	})
	if began := time.Now(); err == nil {
		context.AfterFunc(starting, func() { n.countLife(time.Since(began)) })
	}
	return errors.Join(err, n.note())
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

// haltWithin is a fast shutdown, and then a kill. The first may wait for ever: for the archive, for a standby that is lost, or for a
// commit that needs one, since a server that is shutting down lets none in. It is not left so when ctx ends, as it could not seal.
func (n *node) haltWithin(ctx context.Context, limit time.Duration) error {
	while, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if n.halt(while, fast) == nil {
		return nil
	}
	return n.halt(ctx, killed)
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
		postmaster, running := n.postmaster()
		listed := running && slices.Contains(pids, postmaster)
		if how == fast && listed {
			if err := n.interrupt(ctx, postmaster); err != nil {
				return err
			}
			if err := until(ctx, func() (bool, error) { return !n.serves(postmaster), nil }); err != nil {
				return err
			}
			continue
		}
		if listed { // It goes last: see waiters.go.
			pids = append(slices.DeleteFunc(pids, func(pid int) bool { return pid == postmaster }), postmaster)
		}
		for _, pid := range pids {
			if err := syscall.Kill(pid, syscall.SIGKILL); err != nil && err != syscall.ESRCH {
				return fmt.Errorf("kill process %d: %w", pid, err)
			}
			doomed[pid] = true
		}
	}
}

// awaitDeath returns when the primary's postmaster has died. The kernel says so, and nothing is polled.
func awaitDeath(pid int) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, -1); err != unix.EINTR {
			return errors.Join(errNotRunning, err)
		}
	}
}

func (n *node) tool(ctx context.Context, name string, args ...string) error {
	_, err := n.output(ctx, name, args...)
	return err
}

// output runs one of PostgreSQL's programs.
func (n *node) output(ctx context.Context, name string, args ...string) ([]byte, error) {
	return complete(ctx, filepath.Join(n.Bin, name), args...)
}

// complete runs a program. It dies with us, since it would go on without the lock.
func complete(ctx context.Context, path string, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, path, args...)
	cmd.Env = append(os.Environ(), "LANGUAGE=C") // We read what it prints.
	cmd.Stderr = &complaints
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	printed, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", filepath.Base(path), err, bytes.TrimSpace(complaints.Bytes()))
	}
	return bytes.TrimSpace(printed), err
}
