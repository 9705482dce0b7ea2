package sidecar

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"syscall"

	"tenure/client"
	"tenure/internal/database"
)

// hooks is the database as shell commands reach it. Each value is for one call.
type hooks struct {
	db replica
	// place is the hook's place in the queue.
	place place
	// promoter is only for Promote.
	promoter *promoter
}

// Hooks have no settings that could be checked or changed, and keep no connection.

func (hooks) Observe(context.Context, client.Quorum) (database.Observation, error) {
	return database.Observation{}, errors.ErrUnsupported
}
func (hooks) PrepareRebuild(context.Context, database.Holder) ([]string, error) { return nil, nil }
func (hooks) SetQuorum(context.Context, client.Quorum) error                    { return nil }
func (hooks) Close()                                                            {}

func (h hooks) Processes(ctx context.Context) ([]int, error) {
	printed, err := h.output(ctx, "pids", h.db.Pids)
	if err != nil {
		return nil, err
	}
	return h.db.sift(printed)
}

func (h hooks) Position(ctx context.Context, vacant bool) (client.Position, error) {
	var env []string
	if vacant {
		env = []string{"TENURE_VACANT=1"}
	}
	printed, err := h.output(ctx, "position", h.db.Position, env...)
	if err != nil {
		return client.Position{}, err
	}
	return parsePosition(printed)
}

// printedPosition matches one number or two, as psql, mysql and redis-cli print them.
var printedPosition = regexp.MustCompile(`^\x{FEFF}?\s*(?:(\d+)(?:\s*\|\s*|\s+))?(\d+)\s*$`)

func parsePosition(printed string) (position client.Position, err error) {
	numbers := printedPosition.FindStringSubmatch(printed)
	if numbers == nil {
		return position, fmt.Errorf("it must print EPOCH OFFSET, or one number, in decimal and with nothing else, and has printed %.60q", printed)
	}
	position.Bare = numbers[1] == ""
	if position.Offset, err = strconv.ParseUint(numbers[2], 10, 64); err == nil && !position.Bare {
		position.Epoch, err = strconv.ParseUint(numbers[1], 10, 64)
	}
	if err != nil {
		return client.Position{}, fmt.Errorf("it has printed %.60q, and no number can be above %d", printed, uint64(math.MaxUint64))
	}
	return position, nil
}

func (h hooks) Promote(ctx context.Context, p database.Promotion) error {
	order := promoteOrder{replica: h.db}
	if h.db.hasPosition() {
		order.Env = []string{fmt.Sprint("TENURE_OFFERED_EPOCH=", p.Offered.Epoch), fmt.Sprint("TENURE_OFFERED_OFFSET=", p.Offered.Offset)}
	}
	return h.promoter.run(ctx, order)
}

func (h hooks) Check(ctx context.Context) error {
	return h.db.run(ctx, "check", h.db.shell(h.db.Check), h.place, killHook)
}

func (h hooks) Demote(ctx context.Context) error { return h.runMarked(ctx, "demote", h.db.Demote) }

// needsRebuild is the exit code by which the follow hook says that the standby can never follow. It is EX_DATAERR, which neither the shell
// nor a database's client gives by accident.
const needsRebuild = 65

// Follow ignores its context, and is killed only if it is late. A hook that is killed may have handed on work that would undo a later
// promotion.
func (h hooks) Follow(_ context.Context, holder database.Holder) error {
	ctx, cancel := withPatience(context.Background(), h.db.CheckTime)
	defer cancel()
	err := h.runMarked(ctx, "follow", h.db.Follow, holderEnv(holder)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == needsRebuild {
		return database.ErrNeedsRebuild
	}
	return err
}

func holderEnv(h database.Holder) []string {
	return []string{"TENURE_HOLDER=" + h.Node, "TENURE_HOLDER_ADDRESS=" + h.Address, fmt.Sprint("TENURE_TOKEN=", h.Token)}
}

// runMarked runs a hook that would stop a primary from leading. Any part of it that survives being killed is then tracked as a stray.
func (h hooks) runMarked(ctx context.Context, name, hook string, env ...string) error {
	cmd := h.db.shell(`/bin/sh -c "$1"; exit`, env...) // This shell keeps the mark in its command line, even if the hook execs.
	cmd.Args = append(cmd.Args, h.db.mark(demoter), hook)
	return h.db.run(ctx, name, cmd, h.place, h.db.demotions.abandon)
}

// pipeSize is what a pipe holds on Linux, and so the ids of 8,000 processes.
const pipeSize = 16 * maxRecord

// output returns what a hook has printed by the time that it ends, which must fit in a pipe. It does not wait for the pipe to close, since
// a process that the hook has left may hold it open. Nor does it set a deadline for that, which would also pass if we ourselves were
// frozen.
func (h hooks) output(ctx context.Context, name, hook string, env ...string) (string, error) {
	ours, theirs, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer ours.Close()
	defer theirs.Close()
	cmd := h.db.shell(hook, env...)
	cmd.Stdout = theirs
	if err := h.db.run(ctx, name, cmd, h.place, killHook); err != nil {
		return "", err
	}
	pipe, err := ours.SyscallConn()
	if err != nil {
		return "", err
	}
	printed, n := make([]byte, pipeSize), 0
	err = pipe.Control(func(fd uintptr) { n, _ = syscall.Read(int(fd), printed) }) // It does not block, and fails if there is nothing.
	if n == len(printed) {
		return "", fmt.Errorf("it has printed %d bytes or more", n)
	}
	return string(printed[:max(n, 0)]), err
}

// shell gives the hook a session of its own, where no terminal can signal it, stop it or be asked for a password.
// The hook ignores SIGHUP, which a service manager may send to every process for a reload.
func (db replica) shell(hook string, env ...string) *exec.Cmd {
	cmd := exec.Command("/bin/sh", "-c", "trap '' HUP; "+hook)
	cmd.Env = append(os.Environ(), "TENURE_SHARD="+db.Shard)
	if db.Token != 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("TENURE_TOKEN=", db.Token))
	}
	cmd.Env = append(cmd.Env, env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// run returns as soon as ctx ends. It does not wait for the hook to die, which one that is stuck on a disk,
// or has become another user's, may never do.
//
// In the watchdog, a watch that has been dismissed ends here, as if its process had been killed. The keeper then finds the hook as a stray.
func (db replica) run(ctx context.Context, name string, cmd *exec.Cmd, place place, kill func(pid int)) error {
	defer place()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	select {
	case <-db.ousted:
		runtime.Goexit()
	default:
	}
	exited, err := db.host.start(cmd, db.Shard+" "+name)
	if err != nil {
		return err
	}
	running, ended := context.WithCancel(ctx)
	defer ended()
	go place.keepWhileBusy(running, cmd.Process.Pid)
	select {
	case err := <-exited:
		return err
	case <-db.ousted:
		runtime.Goexit()
	case <-ctx.Done():
		kill(cmd.Process.Pid)
	}
	return context.Cause(ctx)
}

// killHook kills a hook's process group, and those of its descendants that have left it. The group is only
// stopped at first, because orphans could not be told from other processes.
func killHook(pid int) {
	_ = syscall.Kill(-pid, syscall.SIGSTOP) // It may have ended.
	killDescendants(pid)
	_ = syscall.Kill(-pid, syscall.SIGKILL)
}
