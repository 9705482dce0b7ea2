package sidecar

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"
	"time"

	"tenure/client"
)

const (
	// A lease that is still held has DemoteTime left before Stop is due, and that is longer than this.
	feedEvery = 100 * time.Millisecond
	// MinHookTime is the least DemoteTime or StopTime.
	MinHookTime = 2 * feedEvery
	// The watchdog polls the lease's clock, because timers stand still while the machine is suspended.
	watchEvery = 10 * time.Millisecond
)

// A charge is the first line of JSON on the watchdog's input. Orders follow.
type charge struct {
	subject
	Stop     string
	StopTime time.Duration
	StopAt   client.Instant
}

type order struct {
	// StopAt, if set, is a later time for the stop hook.
	StopAt client.Instant
	// Promoting, if set, is the process group of the promote hook, or zero once that has ended.
	Promoting *int
	// Dismissed means that the database does not lead.
	Dismissed bool
}

// Watch is the watchdog's process. Unless it is dismissed first, it stops the database when its time
// comes or its input ends.
func Watch(input io.Reader, ready io.Writer, log *slog.Logger) error {
	var c charge
	lines := json.NewDecoder(input)
	if err := lines.Decode(&c); err != nil {
		return fmt.Errorf("read the watchdog's charge: %w", err)
	}
	orders := make(chan order)
	go func() {
		defer close(orders)
		for o := (order{}); lines.Decode(&o) == nil; o = (order{}) {
			orders <- o
		}
	}()
	fmt.Fprintln(ready)
	promoting := 0
	for open, tick := true, time.Tick(watchEvery); open && client.Now() < c.StopAt; {
		var o order
		select {
		case o, open = <-orders:
		case <-tick:
		}
		if o.Dismissed {
			return nil
		}
		if c.StopAt = max(c.StopAt, o.StopAt); o.Promoting != nil {
			promoting = *o.Promoting
		}
	}
	if promoting != 0 {
		_ = killGroup(promoting) // It may have ended.
	}
	log.Error("stopping the database: tenure hold has died, or has not demoted it in time", "shard", c.Shard, "token", c.Token)
	return c.insist(context.Background(), log, c.Stop, c.StopTime)
}

// A watchdog is the other end of Watch.
type watchdog struct {
	input    *os.File
	process  *os.Process
	patience time.Duration
	exited   chan struct{}
}

// startWatchdog returns once the watchdog is watching, and keeps it told of the lease's deadline.
func (k *keeper) startWatchdog(s subject, lease *client.Lease) (*watchdog, error) {
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd, ready := k.Watchdog(), make(readiness, 1)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = theirs, ready, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A signal to our group, such as Ctrl-Z, must miss it.
	if err := cmd.Start(); err != nil {
		ours.Close()
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	dog := &watchdog{input: ours, process: cmd.Process, patience: k.StopTime, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // It says for itself what went wrong.
		ours.Close()
		close(dog.exited)
	}()
	// The clock is read first, so a pause between the two readings makes the time early, never late.
	stopAt := func() client.Instant { return client.Now().Add(lease.Remaining() - k.StopTime) }
	err = dog.tell(charge{s, k.Stop, k.StopTime, stopAt()})
	go func() {
		for err := err; err == nil; err = dog.tell(order{StopAt: stopAt()}) {
			time.Sleep(feedEvery)
		}
		// One that does not read is frozen, and would stop the database at some later time of its own.
		_ = dog.process.Kill()
	}()
	select {
	case <-ready:
		return dog, nil
	case <-dog.exited:
		return nil, errWatchdog
	case <-lease.Context().Done():
		dog.dismiss()
		return nil, lease.Err()
	}
}

// readiness hears that something was written.
type readiness chan struct{}

func (r readiness) Write(p []byte) (int, error) {
	select {
	case r <- struct{}{}:
	default:
	}
	return len(p), nil
}

// tell writes a line at once, so that lines from several goroutines do not mix. It never waits for long.
func (w *watchdog) tell(message any) error {
	_ = w.input.SetWriteDeadline(time.Now().Add(feedEvery))
	return json.NewEncoder(w.input).Encode(message)
}

// dismiss waits for a stop hook that the watchdog may be running, lest it hit the next promotion.
func (w *watchdog) dismiss() {
	_ = w.tell(order{Dismissed: true}) // If this fails, it has ended or is killed below.
	select {
	case <-w.exited:
	case <-time.After(w.patience):
		_ = w.process.Kill()
		<-w.exited
	}
}
