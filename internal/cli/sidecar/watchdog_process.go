package sidecar

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/network/certs"
)

// One watchdog process serves all of a node's leases, with a watch (watchdog.go) for each. The keeper begins a watch by sending three
// descriptors over the control socket: a socket for the watch's orders, the promoter's second report, and the promoter's lifeline.
// A driver has no promoter, and so only the first. The message's one byte is their number.
// In the other direction the process sends a byte twice a second, to show that it runs.
const filesPerWatch = 3

// A watchdog that has been silent for this many times checkEvery is frozen.
const maxSilences = 10

// Watch is the watchdog's process. It returns once the control socket has ended and every watch is over.
func Watch(host Host, controlFile *os.File) error {
	control, err := asSocket(controlFile)
	if err != nil {
		return fmt.Errorf("the watchdog's socket: %w", err)
	}
	defer control.Close()
	openVault()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	shared := newWatchShares(ctx, host)
	go func() {
		for err := error(nil); err == nil; time.Sleep(checkEvery) {
			_, err = control.Write([]byte{0})
		}
	}()
	var watches sync.WaitGroup
	defer watches.Wait()
	for files, open := receiveFiles(control); open; files, open = receiveFiles(control) {
		watches.Go(func() {
			if files == nil {
				host.Log.Error("the watchdog has too many open files for another lease")
				return
			}
			socket, report, lifeline := files[0], files[1], files[2]
			defer closeAll(lifeline, socket) // The watch closes the report, whose end it would otherwise take for the promoter's death.
			if err := shared.watch(socket, report, socket); err != nil {
				host.Log.Error("the watchdog has failed", "error", err)
			}
		})
	}
	return nil
}

// watchShares is what the watches of one process have in common.
type watchShares struct {
	ctx    context.Context
	host   Host
	alarms sync.Map // Its keys are of type *alarm.

	mu    sync.Mutex
	certs *certs.Store
}

// An alarm rings once the lease's clock has reached a time. Go's timers would not do, since they stand still while the machine is suspended.
type alarm struct {
	at   atomic.Int64
	rung event
}

func newWatchShares(ctx context.Context, host Host) *watchShares {
	s := &watchShares{ctx: ctx, host: host}
	repeat(ctx, lookEvery, func(context.Context) {
		now := client.Now()
		for key := range s.alarms.Range {
			if a := key.(*alarm); now >= client.Instant(a.at.Load()) {
				s.alarms.Delete(a)
				close(a.rung)
			}
		}
	})
	return s
}

func (s *watchShares) setAlarm(at client.Instant) (_ *alarm, cancel func()) {
	a := &alarm{rung: make(event)}
	a.at.Store(int64(at))
	s.alarms.Store(a, nil)
	return a, func() { s.alarms.Delete(a) }
}

// followCerts keeps the last whole set of certificates in memory, since their directory may be half replaced just when they are needed. If
// it has none, the directory is read at that time.
func (s *watchShares) followCerts(keepers *certs.Copy) *tls.Config {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.certs == nil && keepers != nil {
		if store, err := keepers.Open(); err == nil { // They may have just expired.
			s.certs = store
			go store.Follow(s.ctx)
		}
	}
	if s.certs == nil {
		return nil
	}
	return s.certs.ClientConfig()
}

// A watchdogProcess is the keepers' end of Watch. The process is started for the first lease, and again if it has ended.
type watchdogProcess struct {
	host Host
	mark string

	mu      sync.Mutex
	control *net.UnixConn
	exited  event
}

// beginWatch returns the socket of a new watch, which ends only once the watch can run no more hooks.
func (w *watchdogProcess) beginWatch(files []*os.File) (*net.UnixConn, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.control == nil || w.exited.happened() {
		if err := w.start(); err != nil {
			return nil, err
		}
	}
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	fds := []int{int(theirs.Fd())}
	for _, file := range files {
		fds = append(fds, int(file.Fd()))
	}
	if _, _, err := w.control.WriteMsgUnix([]byte{byte(len(fds))}, syscall.UnixRights(fds...), nil); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return ours, nil
}

func (w *watchdogProcess) start() error {
	control, theirs, err := socketPair()
	if err != nil {
		return err
	}
	defer theirs.Close()
	cmd := w.host.command(Watchdog)
	cmd.Args = append(cmd.Args, w.mark)
	cmd.ExtraFiles = []*os.File{theirs}
	if err := cmd.Start(); err != nil {
		return errors.Join(err, control.Close())
	}
	exited := make(event)
	w.control, w.exited = control, exited
	// Silence is counted in our own rounds, since a deadline would also pass if we ourselves were frozen.
	var silences atomic.Int32
	enough := repeat(context.Background(), checkEvery, func(context.Context) {
		if silences.Add(1) == maxSilences {
			w.host.Log.Error("killing the watchdog: it is frozen, and would stop databases at some later time of its own")
			_ = cmd.Process.Kill() // It may have ended.
		}
	})
	go func() {
		for signs, err := make([]byte, maxSilences), error(nil); err == nil; silences.Store(0) {
			_, err = control.Read(signs)
		}
	}()
	go func() {
		_ = cmd.Wait() // It says for itself what went wrong.
		enough()
		control.Close()
		close(exited)
	}()
	return nil
}

// close is for when every watch is over. It returns once the process has ended.
func (w *watchdogProcess) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.control != nil {
		_ = w.control.CloseWrite() // It may have ended.
		<-w.exited
	}
}

// socketPair returns two sockets that no hook inherits. One that did would hide our death from the watchdog.
func socketPair() (ours *net.UnixConn, theirs *os.File, err error) {
	syscall.ForkLock.RLock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(ends[0])
		syscall.CloseOnExec(ends[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	theirs = os.NewFile(uintptr(ends[1]), "socket")
	if ours, err = asSocket(os.NewFile(uintptr(ends[0]), "socket")); err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return ours, theirs, nil
}

// asSocket closes the file.
func asSocket(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	socket, ok := conn.(*net.UnixConn)
	if err == nil && !ok {
		err = errors.Join(syscall.ENOTSOCK, conn.Close())
	}
	return socket, err
}

// receiveFiles returns those of the next message, with nil for any that was not sent. It returns none if this process has no room for all.
func receiveFiles(control *net.UnixConn) (files []*os.File, open bool) {
	const bytesPerFile = 4
	count, rights := make([]byte, 1), make([]byte, syscall.CmsgSpace(filesPerWatch*bytesPerFile))
	n, size, _, _, err := control.ReadMsgUnix(count, rights)
	if err != nil || n == 0 {
		return nil, false
	}
	messages, _ := syscall.ParseSocketControlMessage(rights[:size]) // The kernel has written them.
	for _, message := range messages {
		fds, _ := syscall.ParseUnixRights(&message) // The keeper sends nothing else.
		for _, fd := range fds {
			_ = syscall.SetNonblock(fd, true) // Without this, each watch would keep a thread waiting.
			files = append(files, os.NewFile(uintptr(fd), "watch"))
		}
	}
	if len(files) != int(count[0]) {
		closeAll(files...)
		return nil, true
	}
	return append(files, nil, nil)[:filesPerWatch], true
}

func closeAll(files ...*os.File) {
	for _, file := range files {
		file.Close()
	}
}
