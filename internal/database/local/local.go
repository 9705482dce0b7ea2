// Package local has what is shared by the drivers whose database is one process on their own machine, reached by a socket.
package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tenure/internal/database"
	"tenure/internal/process/procstat"
)

// Dial connects to a server, and refuses one on another machine, whose process id would name an unrelated process here.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if far, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && !far.IP.IsLoopback() && !far.IP.Equal(conn.LocalAddr().(*net.TCPAddr).IP) {
		conn.Close()
		return nil, fmt.Errorf("%w: %s is on another machine, where it could not be killed", database.ErrUnsuitable, address)
	}
	return conn, nil
}

// A Process is the process that the server was last seen to be. Its start time is kept too, since ids are used again.
type Process struct {
	seen atomic.Pointer[procfs.ProcStat]
}

// running returns the server's process unless that is shown to have ended.
func (p *Process) running() []int {
	if seen := p.seen.Load(); seen != nil && procstat.Runs(seen.PID, seen.Starttime) {
		return []int{seen.PID}
	}
	return nil
}

// Find returns the server's process id. It calls ask only once in each run of the server, so a server that hangs can still be killed. The
// process's name must contain one of the words.
func (p *Process) Find(ask func() (int, error), words ...string) ([]int, error) {
	if pids := p.running(); pids != nil {
		return pids, nil
	}
	pid, err := ask()
	if err != nil {
		return nil, err
	}
	found, err := procstat.Read(pid)
	if errors.Is(err, procstat.ErrEnded) {
		return nil, fmt.Errorf("it is process %d, which has ended or is in a container; tenure hold must see the same processes", pid)
	} else if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(words, func(word string) bool { return strings.Contains(found.Comm, word) }) {
		return nil, fmt.Errorf("%w: it says that it is process %d, and here that is %s; if it is in a container, "+
			"run tenure hold in the same namespace of processes", database.ErrUnsuitable, pid, found.Comm)
	}
	p.seen.Store(&found)
	return []int{pid}, nil
}

// Demote calls try until that works, or the server is seen not to run. A server that is starting will soon answer, and one that is ending
// needs no demotion.
func (p *Process) Demote(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if (errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ENOENT)) && p.running() == nil {
			return nil
		}
		if err == nil || errors.Is(err, database.ErrUnsuitable) || Pause(ctx, began) != nil {
			return err
		}
	}
}

// Pause comes between two tries of something. It adds about a fifth to the time that has passed since the first, and at most a second.
func Pause(ctx context.Context, began time.Time) error {
	select {
	case <-time.After(min(5*time.Millisecond+time.Since(began)/5, time.Second)):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
