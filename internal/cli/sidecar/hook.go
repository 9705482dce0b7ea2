package sidecar

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// retryEvery is how soon a stop hook that has failed is run again.
const retryEvery = 200 * time.Millisecond

// A subject is what a hook is run for. The token is zero if there is no lease.
type subject struct {
	Shard string
	Token uint64
}

// shell gives the hook a process group of its own, which is killed when ctx ends.
func (s subject) shell(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c"}, args...)...)
	if cmd.Env = append(os.Environ(), "TENURE_SHARD="+s.Shard); s.Token != 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("TENURE_TOKEN=", s.Token))
	}
	// A file and not a pipe, or we would wait for any daemon that the hook leaves running.
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return killGroup(cmd.Process.Pid) }
	return cmd
}

func killGroup(group int) error { return syscall.Kill(-group, syscall.SIGKILL) }

func (s subject) run(ctx context.Context, hook string, patience time.Duration) error {
	if hook == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := s.shell(ctx, hook).Run(); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// runGated starts a shell that waits, and lets it run the hook only if admit accepts its process group.
func (s subject) runGated(ctx context.Context, hook string, admit func(group int) error) error {
	cmd := s.shell(ctx, `read -r _ && exec /bin/sh -c "$0"`, hook)
	gate, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	if err = admit(cmd.Process.Pid); err == nil {
		_, err = fmt.Fprintln(gate)
	}
	gate.Close()
	return cmp.Or(err, cmd.Wait())
}

// number runs a hook that prints one.
func (s subject) number(ctx context.Context, hook string) (uint64, error) {
	cmd := s.shell(ctx, hook)
	cmd.Stdout, cmd.WaitDelay = nil, 100*time.Millisecond
	out, err := cmd.Output()
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(strings.TrimSpace(string(out)), 10, 64)
}

// insist runs the stop hook until it succeeds, or ctx ends. There is nothing harder to fall back on, so
// an attempt that is only slow gets twice as long the next time.
func (s subject) insist(ctx context.Context, log *slog.Logger, stop string, patience time.Duration) error {
	for {
		began := time.Now()
		err := s.run(ctx, stop, patience)
		if err == nil {
			return nil
		}
		patience = max(patience, 2*time.Since(began))
		log.Error("the stop hook failed, and the database may still be leading", "shard", s.Shard, "error", err)
		if err := pause(ctx, retryEvery); err != nil {
			return err
		}
	}
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
