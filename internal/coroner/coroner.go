// Package coroner proves that a process is dead, so that its leases need not be waited out.
//
// A process starts its coroner, `tenure coroner`, as a child, and hands it three open files:
//
//	standard input   what to do after the death, as lines of JSON; the last whole one counts
//	3                a pidfd that the process has opened on itself
//	4                the reading end of the lifeline, a pipe whose other end all its later children inherit
//
// A wrong proof makes two holders, so there is one rule (Await): the pidfd says that every thread has exited,
// and the lifeline says that no child lives on. Neither is enough alone. A pipe can be closed by a process that
// lives, and a child can outlive its parent. A process that is frozen, traced, swapped out or cut off does neither.
//
// Nothing has a name or is stored: no path, inode, process id or boot id. So there is nothing to copy to another
// machine, delete, reuse or find again, and a coroner can only ever speak of the process that started it.
package coroner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// Command is the argument on which the tenure program is a coroner.
const Command = "coroner"

// The descriptors that a coroner is started with.
const processFD, lifelineFD = 3, 4

// A Coroner is the watched process's end of one.
type Coroner struct {
	input  io.WriteCloser
	exited chan error
}

// Start starts a coroner for this process. It is killed when ctx ends.
func Start(ctx context.Context, program string) (*Coroner, error) {
	self, err := openSelf()
	if err != nil {
		return nil, fmt.Errorf("open a pidfd: %w", err)
	}
	defer self.Close()
	line, err := lifeline()
	if err != nil {
		return nil, fmt.Errorf("make the lifeline: %w", err)
	}
	cmd := exec.CommandContext(ctx, program, Command)
	cmd.Stderr = os.Stderr
	cmd.ExtraFiles = []*os.File{self, line}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // What kills our group must miss it.
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	c := &Coroner{input: input, exited: make(chan error, 1)}
	go func() { c.exited <- cmd.Wait() }()
	return c, nil
}

// Tell replaces the coroner's instructions.
func (c *Coroner) Tell(instructions any) {
	_ = json.NewEncoder(c.input).Encode(instructions) // If it has ended, Exited says how.
}

// Exited delivers, once, how the coroner ended.
func (c *Coroner) Exited() <-chan error { return c.exited }

// Await is the coroner's own end. It returns the last instructions once the process that started it is proven dead.
func Await[T any](input io.Reader) (last T, err error) {
	if err := closeStrays(); err != nil {
		return last, fmt.Errorf("close inherited files: %w", err)
	}
	last, err = readLast[T](input)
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

func readLast[T any](input io.Reader) (last T, err error) {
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
		last = next
	}
}
