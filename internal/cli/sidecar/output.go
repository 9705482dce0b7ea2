package sidecar

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"time"
)

const (
	// The log queues 4,096 records, so what hooks have printed takes at most 16 MiB.
	maxRecord = 4 << 10
	// A pipe that is still open this long after its hook has exited is held by something that the hook left running.
	lingerTime = 20 * time.Millisecond
)

// start starts a hook, and returns where its result will arrive.
//
// A hook is never given our own output, on which it could block, fail, or die of SIGPIPE. It prints to a pipe
// that is emptied by the very process that waits for it, into a log that drops what it cannot write.
func (h Host) start(cmd *exec.Cmd, name string) (<-chan error, error) {
	ours, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.Stderr = theirs
	if cmd.Stdout == nil {
		cmd.Stdout = theirs
	}
	if err := cmd.Start(); err != nil {
		ours.Close()
		return nil, err
	}
	read := make(chan error, 1)
	go func() { read <- Log(ours, name, h.Log) }()
	exited := make(chan error, 1)
	go func() {
		err := cmd.Wait()
		_ = ours.SetReadDeadline(time.Now().Add(lingerTime)) // A pipe can always have one.
		if errors.Is(<-read, os.ErrDeadlineExceeded) {
			if err := h.bequeath(ours, name); err != nil {
				h.Log.Error("nothing reads the output of what a hook has left running", "hook", name, "error", err)
			}
		}
		ours.Close()
		exited <- err
	}()
	return exited, nil
}

// bequeath hands a hook's pipe to a scribe, which is a process that logs what comes through the pipe for as long as that has writers. A
// database that a hook has started may print to it for months, and must neither block when we are frozen nor die when we exit.
func (h Host) bequeath(pipe *os.File, name string) error {
	cmd := h.command(Scribe)
	cmd.Args = append(cmd.Args, "--", name)
	cmd.Stdin = pipe
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start a scribe: %w", err)
	}
	go cmd.Wait()
	return nil
}

// scribe returns a pipe that a scribe reads from the start.
func (h Host) scribe(name string) (*os.File, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	if err := h.bequeath(r, name); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Log logs what a hook prints, a line at a time, until its output ends. A hook may write one line in several pieces.
func Log(output io.Reader, hook string, log *slog.Logger) error {
	for lines := bufio.NewReaderSize(output, maxRecord); ; {
		line, err := lines.ReadSlice('\n')
		if text := strings.TrimRight(string(line), "\r\n"); text != "" {
			log.Info("output", "hook", hook, "text", text)
		}
		switch err {
		case nil, bufio.ErrBufferFull:
		case io.EOF:
			return nil
		default:
			return err
		}
	}
}
