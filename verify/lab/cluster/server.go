package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/disk"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const (
	measureEvery = 100 * time.Millisecond
	// A thread that is blocked on a stalled disk cannot stop, and does nothing either.
	stopPatience = time.Second
)

// A Server is one name, address and disk, and the processes that run there one after another.
type Server struct {
	system.Server
	cluster *Cluster
	seat    int // Guarded, like the next two, by cluster.seating.
	seated  bool
	joined  bool // It has been seen to be a member.

	starting sync.Mutex
	next     bool       // Guarded by starting.
	diskMu   sync.Mutex // Copying takes seconds, and must not hold up a signal.
	disk     *disk.Disk
	syncs    disk.Syncs

	mu           sync.Mutex
	life         *life // The latest, or nil.
	cuts, stalls int
	offSlices    int          // The throttles that are between two slices.
	powerOn      func() error // Set while its packets vanish.
}

// A life is one process.
type life struct {
	*process.Process        // Nil if the server is elsewhere.
	end              func() // Stops watching it.
	killed           bool
	pauses           int
	over             chan struct{} // Closed when it has ended, and that has been noted.
}

func (s *Server) elsewhere() bool { return s.cluster.elsewhere(s.Name) }

func (s *Server) note(now history.Condition) {
	if s.elsewhere() {
		return
	}
	s.cluster.rig.Note(history.ServerChange{At: s.cluster.rig.Now(), Server: s.Name, Now: now})
}

func (s *Server) logPath() string { return filepath.Join(s.cluster.cfg.Logs, s.Name+".log") }

func (s *Server) withDisk(f func() error) error {
	if s.elsewhere() {
		return nil
	}
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	return f()
}

// Span is the server's place in the network.
func (s *Server) Span() network.Span {
	return network.Span{First: s.Address.Addr(), Last: s.Address.Addr()}
}

// Started reports whether the server has ever run.
func (s *Server) Started() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.life != nil
}

// Running reports whether the server has a process that has not been told to end.
func (s *Server) Running() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running()
}

func (s *Server) running() bool {
	return s.life != nil && !s.life.killed && (s.elsewhere() || s.life.Running())
}

// Sound reports whether the server is running, and not paused, cut or stalled.
func (s *Server) Sound() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running() && s.life.pauses == 0 && s.cuts == 0 && s.stalls == 0
}

// Install chooses the build for the server's next start.
func (s *Server) Install(build string) {
	s.starting.Lock()
	defer s.starting.Unlock()
	if build == workload.BuildFirst || build == workload.BuildNext {
		s.next = build == workload.BuildNext
	}
}

// Start starts the server, unless it is running, on a disk that is kept, empty or a copy.
func (s *Server) Start(onDisk string) error {
	s.starting.Lock()
	defer s.starting.Unlock()
	s.mu.Lock()
	running, last := s.running(), s.life
	s.mu.Unlock()
	if running {
		return nil
	}
	if last != nil {
		<-last.over
	}
	if s.elsewhere() {
		return s.expect()
	}
	var err error
	switch onDisk {
	case workload.DiskEmpty:
		err = s.withDisk(s.disk.Empty)
	case workload.DiskCopy:
		err = s.withDisk(s.disk.Restore)
	}
	if err == nil {
		err = s.spawn(onDisk != workload.DiskKept)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", s.Name, err)
	}
	return nil
}

func (s *Server) restorePower() error {
	powerOn := s.powerOn
	if powerOn == nil {
		return nil
	}
	s.powerOn = nil
	return powerOn()
}

// expect takes it that the server's own machine is starting it.
func (s *Server) expect() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, ended := context.WithCancel(context.Background())
	s.life = &life{end: ended, over: make(chan struct{})}
	close(s.life.over) // Its own machine waits for it to end.
	return errors.Join(s.restorePower(), s.cluster.watcher.Observe(ctx, s.Name, s.Address.String()))
}

func (s *Server) spawn(newcomer bool) error {
	rig := s.cluster.rig
	place := s.Server
	place.RunsNext = s.next
	cmd, err1 := rig.System.Command(place)
	log, err2 := os.OpenFile(s.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	output, input, err3 := os.Pipe()
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	defer input.Close()
	go s.listen(output, log)
	cores := s.cluster.seat(s)
	cmd.Stdout, cmd.Stderr, cmd.Env = input, input, append(cmd.Environ(), "GOMAXPROCS="+strconv.Itoa(len(cores)))

	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.restorePower(); err != nil {
		return err
	}
	var prepare []func() error
	if rig.Plan.Does(workload.SlowSync) { // Otherwise syncs are spared the trip through the lab.
		prepare = append(prepare, s.syncs.Intercept)
	}
	p, err := process.Start(cmd, cores, prepare...)
	if err != nil {
		return err
	}
	rig.Note(history.ServerChange{At: rig.Now(), Server: s.Name, Now: history.Started, Newcomer: newcomer})
	ctx, ended := context.WithCancel(context.Background())
	s.life = &life{Process: p, end: ended, over: make(chan struct{})}
	go s.measure(ctx, p)
	go s.gauge(ctx)
	go s.noteTreatment(ctx, p, cores)
	go s.mourn(s.life)
	return s.cluster.watcher.Watch(ctx, s.Name, s.Address.String())
}

func (s *Server) listen(output, log *os.File) {
	defer output.Close()
	defer log.Close()
	for lines := bufio.NewReader(io.TeeReader(output, log)); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		s.cluster.watcher.Hear(s.Name, line)
	}
}

func (s *Server) measure(ctx context.Context, p *process.Process) {
	clock.Every(ctx, measureEvery, func() bool {
		if u, err := p.Usage(); err == nil {
			s.cluster.rig.Note(history.Usage{At: s.cluster.rig.Now(), Process: s.Name, CPU: u.CPU, Kernel: u.Kernel, Memory: u.Memory})
		}
		return true
	})
}

func (s *Server) mourn(l *life) {
	defer close(l.over)
	defer l.end()
	state, rig := l.Wait(), s.cluster.rig
	s.cluster.unseat(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	change := history.ServerChange{At: rig.Now(), Server: s.Name, Now: history.Killed, Detail: state.String()}
	if !l.killed {
		change.Now = history.Exited
		rig.Say("%s ended unasked, with %v; see %s", s.Name, state, s.logPath())
	}
	if rig.Note(change); l.pauses > 0 {
		l.pauses = 0
		s.note(history.Resumed)
	}
}

// Kill kills the server in one of the workload's ways. Once wait returns, it has exited.
func (s *Server) Kill(how string) (wait func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.life
	if l == nil {
		return func() {}, nil
	}
	if s.running() {
		l.killed = true
		s.note(history.Stopping)
	}
	if how == workload.Power && s.powerOn == nil {
		s.powerOn, err = s.cluster.cfg.Firewall.Drop([]network.Span{s.Span()}, []network.Span{network.Everywhere}, false)
	}
	if s.elsewhere() {
		l.end()
		return func() {}, err
	}
	var grace time.Duration
	if how == workload.Term {
		grace = process.Grace
		l.Terminate()
	} else {
		l.Signal(syscall.SIGKILL)
	}
	time.AfterFunc(grace, func() {
		if l.Running() {
			// If this fails, so does the Free that ends the stall, and that is reported.
			_ = s.withDisk(func() error { return s.disk.Thawed(func() error { <-l.Exited(); return nil }) })
		}
	})
	return func() { <-l.over }, err
}

// Pause stops the server's process, if it has one, until resume is called.
func (s *Server) Pause() (resume func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.running() {
		return func() {}
	}
	l := s.life
	if l.pauses++; l.pauses == 1 {
		s.note(history.Paused)
		s.stopOrContinue()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if l.pauses--; l.pauses == 0 {
			s.stopOrContinue()
			s.note(history.Resumed)
		}
	}
}

// stopOrContinue lets the process run unless some fault holds it, so that the end of a pause does not
// undo a throttle, nor a throttle's next slice a pause.
func (s *Server) stopOrContinue() {
	switch {
	case s.life == nil, s.elsewhere():
	case s.life.pauses > 0 || s.offSlices > 0:
		s.life.Signal(syscall.SIGSTOP)
	default:
		s.life.Signal(syscall.SIGCONT)
	}
}

// Throttle lets the server run only for so long in each period, until lift is called. It outlasts a
// restart.
func (s *Server) Throttle(run, period time.Duration) (lift func()) {
	ctx, stop := context.WithCancel(context.Background())
	rig := s.cluster.rig
	var slicing sync.WaitGroup
	slicing.Go(func() {
		for ctx.Err() == nil {
			s.addOffSlices(+1)
			rig.Sleep(ctx, rig.Now()+period-run)
			s.addOffSlices(-1)
			rig.Sleep(ctx, rig.Now()+run)
		}
	})
	return func() {
		stop()
		slicing.Wait()
	}
}

func (s *Server) addOffSlices(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offSlices += n
	s.stopOrContinue()
}

// SlowSyncs adds delay to each of the server's syncs, until lift is called. It outlasts a restart.
func (s *Server) SlowSyncs(delay time.Duration) (lift func()) {
	if s.elsewhere() {
		return func() {}
	}
	end := s.syncs.Slow(delay)
	return func() { s.cluster.rig.Remark("%d syncs of %s were each delayed by %v.", end(), s.Name, delay) }
}

// CopyDisk pauses the server, copies its data directory, and resumes it.
func (s *Server) CopyDisk() error {
	defer s.Pause()()
	s.mu.Lock()
	l := s.life
	s.mu.Unlock()
	if l != nil {
		l.AwaitStopped(stopPatience)
	}
	return s.withDisk(s.disk.Copy)
}

// Stall blocks writes to the server's disk until free is called.
func (s *Server) Stall() (free func() error, err error) {
	s.count(&s.stalls, +1, history.Stalled)
	return func() error {
		defer s.count(&s.stalls, -1, history.Freed)
		return s.withDisk(s.disk.Free)
	}, s.withDisk(s.disk.Stall)
}

// Cut counts the server as cut, until mend is called. Dropping its packets is up to the caller.
func (s *Server) Cut() (mend func()) {
	s.count(&s.cuts, +1, history.Cut)
	return func() { s.count(&s.cuts, -1, history.Mended) }
}

func (s *Server) count(faults *int, by int, now history.Condition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*faults += by
	s.note(now)
}

// Slow caps and delays what the server receives from other servers, until lift is called.
func (s *Server) Slow(mbitS float64, delay time.Duration) (lift func()) {
	return s.cluster.shaper.Slow(s.Address.Addr(), mbitS, delay)
}
