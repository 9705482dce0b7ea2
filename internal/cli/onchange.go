package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// A changeHook runs --on-change beside the publisher, so that the files never wait for it. It has one run at a time, for the latest list.
// No run is cut short: whatever it had started could outlive it, and publish an old list after the next run's.
type changeHook struct {
	command string
	program *program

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
	command := h.program.shell(ctx, h.command)
	command.Env = append(os.Environ(), "TENURE_SERVERS="+strings.Join(addresses, ","))
	return command.Run()
}

// shell leaves our standard output to us.
func (p *program) shell(ctx context.Context, text string) *exec.Cmd {
	command := exec.CommandContext(ctx, "sh", "-c", text)
	command.Stdout = p.stderr
	command.Stderr = p.stderr
	return command
}
