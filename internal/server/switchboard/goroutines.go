//go:build !linux || goroutines

package switchboard

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

const (
	// Frames are announced at most this often, so that the server's loop is woken once for all that came
	// together. A batch with a write in it costs every server a sync, so a fleet's come half as often.
	announceEvery = time.Millisecond
	fleetFrames   = 4 // In one batch.

	// The readers are swamped when no probe has lately been read briskly.
	probeEvery, briskProbe, swampedAfter = 20 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond

	// A node's messages are a few dozen bytes. A large one gets a buffer of its own.
	bufferBytes = 2 << 10
	// A line whose caller has read nothing of ours for this long is closed.
	sendTimeout = 30 * time.Second
)

// pollers give each line a goroutine to read it, and leave the polling to the runtime.
type pollers struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	frames  atomic.Int64 // Received and not yet announced.
	arrived mailbox.Bell
	swamped atomic.Bool
	writers
}

func startPollers(passed func()) (*pollers, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a pipe: %w", err)
	}
	ps := &pollers{arrived: mailbox.NewBell()}
	ps.ctx, ps.cancel = context.WithCancel(context.Background())
	ps.running.Go(func() { ps.announce(passed) })
	ps.running.Go(func() { ps.probe(in, out) })
	ps.startWriters()
	return ps, nil
}

func (ps *pollers) stop() {
	ps.cancel()
	ps.running.Wait()
}

// announce calls passed at once for a lone frame, and at a steady pace for a stream of them.
func (ps *pollers) announce(passed func()) {
	for {
		select {
		case <-ps.arrived:
		case <-ps.ctx.Done():
			return
		}
		frames := ps.frames.Swap(0)
		passed()
		if frames < fleetFrames {
			time.Sleep(announceEvery)
		} else {
			time.Sleep(2 * announceEvery)
		}
	}
}

// probe times a byte through a pipe. Its reader is woken as a line's is, behind every line that was
// ready before it, so the time is that of a pass over them.
func (ps *pollers) probe(in, out *os.File) {
	defer in.Close()
	defer out.Close()
	var behind time.Duration
	for ps.ctx.Err() == nil {
		due := time.Now().Add(probeEvery)
		time.AfterFunc(probeEvery, func() { _, _ = in.Write([]byte{0}) })
		_, _ = out.Read(make([]byte, 1))
		if late := time.Since(due); late < briskProbe {
			behind = 0
		} else {
			behind += min(late, swampedAfter) // Any more may only mean that the process was paused.
		}
		ps.swamped.Store(behind > swampedAfter)
	}
}

type line struct {
	pollers *pollers
	conn    net.Conn
	session Session
	sending
	hangUp context.CancelFunc
}

func (l *line) HangUp()       { l.hangUp() }
func (l *line) Swamped() bool { return l.pollers.swamped.Load() }

func (ps *pollers) adopt(s *socket, conn net.Conn, open func(Line) (Session, error)) (err error) {
	ctx, hangUp := context.WithCancel(ps.ctx)
	l := &line{pollers: ps, conn: conn, hangUp: hangUp}
	l.prepareWriting(s)
	l.session, err = open(l)
	if err != nil {
		hangUp()
		return err
	}
	context.AfterFunc(ctx, func() {
		s.Close()
		l.Wake()
		l.session.Close()
	})
	l.startWriting(ctx)
	go l.read()
	return nil
}

func (l *line) read() {
	defer l.HangUp()
	in := bufio.NewReaderSize(l.conn, bufferBytes)
	buf := make([]byte, 0, bufferBytes)
	idle := deadline{set: l.conn.SetReadDeadline, timeout: idleTimeout}
	for {
		idle.extend()
		payload, err := frame.ReadAtMost(in, buf, pb.MaxMessageBytes)
		if err != nil {
			return
		}
		if err := l.session.Receive(payload); err != nil {
			return
		}
		if l.pollers.frames.Add(1) == 1 {
			l.pollers.arrived.Ring()
		}
	}
}

// A deadline is moved only now and then, which saves moving a timer for each message.
type deadline struct {
	set     func(time.Time) error
	timeout time.Duration
	setAt   time.Time
}

func (d *deadline) extend() {
	if slack := d.timeout / 4; time.Since(d.setAt) > slack {
		d.setAt = time.Now()
		_ = d.set(d.setAt.Add(d.timeout + slack)) // If the connection has failed, its next use will say so.
	}
}
