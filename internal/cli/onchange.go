package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// hookPatience is how long the first run of --on-change may take. It doubles after each that is killed, so one that is only slow ends in time.
const hookPatience = time.Minute

var errHookKilled = errors.New("it was killed")

// A changeHook runs --on-change beside the publisher, so that the files never wait for it. It has one run at a time, for the latest list.
type changeHook struct {
	command  string
	program  *program
	patience time.Duration // With none, a run has no limit, and keeps the terminal.

	due     *pb.StatusResponse // The files have this list, and no run has succeeded for it.
	running *pb.StatusResponse // That of the run under way,
	ended   chan error         // which ends here.
}

func (h *changeHook) startIfDue(ctx context.Context) {
	if h.due == nil || h.running != nil {
		return
	}
	h.running, h.ended = h.due, make(chan error, 1)
	go func() { h.ended <- h.run(ctx, operator.Addresses(h.running.Servers)) }()
}

// finish takes what has come from ended.
func (h *changeHook) finish(err error) error {
	status := h.running
	h.running = nil
	if err != nil {
		return fmt.Errorf("--on-change: %w", err)
	}
	if h.due == status {
		h.due = nil
	}
	return h.program.print(status, fmt.Sprintf("published configuration %d: %s", status.Config, strings.Join(operator.Addresses(status.Servers), " ")))
}

func (h *changeHook) run(ctx context.Context, addresses []string) error {
	if h.command == "" {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	command := exec.CommandContext(ctx, "sh", "-c", h.command)
	command.Env = append(os.Environ(), "TENURE_SERVERS="+strings.Join(addresses, ","))
	command.Stdout = h.program.stderr
	command.Stderr = h.program.stderr
	if h.patience == 0 {
		return command.Run()
	}
	late := fmt.Errorf("%w after %v", errHookKilled, h.patience)
	defer time.AfterFunc(h.patience, func() { cancel(late) }).Stop()
	group, spare, err := mortalGroup()
	if err != nil {
		return err
	}
	defer spare()
	// What it has started is killed too, or that could publish an old list after the next run's.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	command.Cancel = func() error { return syscall.Kill(-group, syscall.SIGKILL) }
	err = command.Run()
	if err != nil && ctx.Err() != nil {
		h.patience *= 2
		return context.Cause(ctx)
	}
	return err
}

// mortalGroup begins a process group that is killed when we die, however that comes about, unless it has been spared.
func mortalGroup() (group int, spare func(), _ error) {
	leader := exec.Command("sh", "-c", "trap '' HUP; read line || kill -9 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := leader.StdinPipe(); err != nil {
		return 0, nil, err
	}
	if err := leader.Start(); err != nil {
		return 0, nil, err
	}
	return leader.Process.Pid, func() {
		_ = leader.Process.Kill() // It may have died with its group.
		_ = leader.Wait()         // Only this closes its input.
	}, nil
}
