// Package exitwatch proves that a process is dead, so that its leases need not be waited out.
//
// A process starts its exit watcher, which is usually its own program run again, as a child. It hands it these open files:
//
//	standard input   what to do after the death, as lines of JSON; the last whole one counts
//	3                a pidfd that the process has opened on itself
//	4                the reading end of the lifeline, a pipe whose other end all its later children inherit
//	5                a pipe on which the exit watcher says that it is ready
//
// A wrong proof makes two holders, so there is one rule (Await): the pidfd says that every thread has exited,
// and the lifeline says that no child lives on. Neither is enough alone. A pipe can be closed by a process that
// lives, and a child can outlive its parent. A process that is frozen, traced, swapped out or cut off does neither.
//
// Nothing has a name or is stored: no path, inode, process id or boot id. So there is nothing to copy to another
// machine, delete, reuse or find again, and an exit watcher can only ever speak of the process that started it.
package exitwatch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
)

// argument makes a program an exit watcher. One that does not know it is likely to refuse it.
const argument = "--tenure-coroner"

// The descriptors that an exit watcher is started with.
const processFD, lifelineFD, readyFD = 3, 4, 5

// An exit watcher is ready within milliseconds, or seconds if hundreds start together. What takes longer than this is not one.
const startTimeout = 30 * time.Second

// IsOne reports whether a process with this command line is an exit watcher, and so should call Await.
func IsOne(args []string) bool { return len(args) == 2 && args[1] == argument }

// A Watcher is the watched process's handle on its exit watcher.
type Watcher struct {
	process *os.Process
	input   io.WriteCloser
	exited  chan error
}

// Start returns once an exit watcher is watching this process. It runs the named program, or by default this one.
func Start(ctx context.Context, program string) (*Watcher, error) {
	cmd, err := command(program)
	if err != nil {
		return nil, err
	}
	self, err := openSelf()
	if err != nil {
		return nil, fmt.Errorf("open a pidfd, which needs Linux 5.3: %w", err)
	}
	defer self.Close()
	line, err := lifeline()
	if err != nil {
		return nil, fmt.Errorf("make the lifeline: %w", err)
	}
	ready, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer ready.Close()
	cmd.Stderr = os.Stderr
	cmd.ExtraFiles = []*os.File{self, line, theirs}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // What kills our group must miss it.
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	theirs.Close()
	if err != nil {
		return nil, err
	}
	c := &Watcher{process: cmd.Process, input: input, exited: make(chan error, 1)}
	go func() { c.exited <- cmd.Wait() }()
	if err := awaitReady(ctx, ready); err != nil {
		c.Kill()
		return nil, fmt.Errorf("%s did not become one: %w", cmd.Path, err)
	}
	return c, nil
}

func command(program string) (*exec.Cmd, error) {
	if program != "" {
		return exec.Command(program, argument), nil
	}
	if !isGoProgram() {
		return nil, errors.New("this may not be a Go program, which could safely be run again; name another, such as tenure")
	}
	// The very file that is running, even after an upgrade has put another at its path.
	return &exec.Cmd{Path: "/proc/self/exe", Args: []string{"tenure", argument}}, nil
}

// isGoProgram is false of a library in another language's program, whose main would run whatever its arguments.
func isGoProgram() bool {
	build, known := debug.ReadBuildInfo()
	return known && slices.ContainsFunc(build.Settings, func(s debug.BuildSetting) bool {
		return s.Key == "-buildmode" && (s.Value == "exe" || s.Value == "pie")
	})
}

func awaitReady(ctx context.Context, ready *os.File) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { ready.Close() })()
	_, err := ready.Read(make([]byte, 1))
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Kill ends the exit watcher, which then proves nothing.
func (c *Watcher) Kill() { _ = c.process.Kill() } // It may have ended.

// Tell replaces the exit watcher's instructions.
func (c *Watcher) Tell(instructions any) {
	_ = json.NewEncoder(c.input).Encode(instructions) // If it has ended, Exited says how.
}

// Exited delivers, once, how the exit watcher ended.
func (c *Watcher) Exited() <-chan error { return c.exited }

// Await is what the exit watcher itself runs. It returns the last instructions once the process that started it is proven dead. It shows
// each set of instructions to prepare as it comes.
func Await[T any](input io.Reader, prepare func(T)) (last T, err error) {
	if err := closeStrays(); err != nil {
		return last, fmt.Errorf("close inherited files: %w", err)
	}
	if _, err := syscall.Write(readyFD, []byte{'\n'}); err != nil {
		return last, fmt.Errorf("say that it is ready: %w", err)
	}
	last, err = readLast(input, prepare)
	if err != nil {
		return last, fmt.Errorf("read the instructions: %w", err)
	}
	if err := awaitExit(processFD); err != nil {
		return last, fmt.Errorf("wait for the process: %w", err)
	}
	if err := awaitHangup(lifelineFD); err != nil {
		return last, fmt.Errorf("wait for the process's children: %w", err)
	}
	return last, nil
}

func readLast[T any](input io.Reader, prepare func(T)) (last T, err error) {
	lines := json.NewDecoder(input)
	lines.DisallowUnknownFields() // A newer client may have set a condition that we would not keep.
	for told := false; ; told = true {
		var next T
		err := lines.Decode(&next)
		if told && (err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF)) {
			return last, nil
		}
		if err != nil {
			return last, err
		}
		prepare(next)
		last = next
	}
}
