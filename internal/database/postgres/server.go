package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/process/procstat"
)

// A server is PostgreSQL as its files and processes show it. None of this needs SQL, which a standby may refuse until it has more WAL.
type server struct {
	node, dir, startCommand string
	log                     *slog.Logger
	lastSeen                atomic.Int64 // A postmaster's id.

	mu       sync.Mutex // It guards the files that we write, and the fields below.
	starting bool
	failure  error // That of the last start.

	reading  chan struct{} // It is full while the WAL is read, and guards the bookmark.
	bookmark bookmark
}

func newServer(node, dir, startCommand string, log *slog.Logger) (*server, error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("the driver for PostgreSQL needs Linux")
	}
	if !filepath.IsAbs(dir) {
		return nil, errors.New("the URL needs data-dir=DIR, the absolute path of PostgreSQL's data directory")
	}
	if info, err := os.Stat(dir); err == nil && !isOurs(info) {
		return nil, fmt.Errorf("run tenure hold as the user who owns %s, since it writes files there that PostgreSQL must read", dir)
	}
	return &server{node: node, dir: filepath.Clean(dir), startCommand: startCommand, log: log, reading: make(chan struct{}, 1)}, nil
}

func isOurs(file os.FileInfo) bool { return int(file.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() }

func (s *server) path(name string) string { return filepath.Join(s.dir, name) }

func (s *server) has(name string) bool {
	_, err := os.Lstat(s.path(name))
	return err == nil
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b) // No file is the same as none.
	return err == nil && os.SameFile(first, second)
}

// owns reports whether a process is one of the server's. An id from a file proves nothing after a reboot. It opens no file, since we may
// have none to spare.
func (s *server) owns(pid int) bool {
	if !sameFile(fmt.Sprintf("/proc/%d/cwd", pid), s.dir) {
		return false
	}
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)) // It may have ended.
	return slices.Contains([]string{"postgres", "postmaster"}, filepath.Base(strings.TrimSuffix(program, " (deleted)")))
}

func (s *server) lockFile() string {
	text, _ := os.ReadFile(s.path("postmaster.pid")) // There is none after a shutdown.
	return string(text)
}

// postmaster returns the id of the server's main process, or zero if there is none. One that has been seen is not lost with its lock file.
func (s *server) postmaster() int {
	if pid := int(s.lastSeen.Load()); pid != 0 && s.owns(pid) {
		return pid
	}
	line, _, _ := strings.Cut(s.lockFile(), "\n")
	pid, err := strconv.Atoi(line)
	if err != nil || !s.owns(pid) {
		pid = 0
	}
	s.lastSeen.Store(int64(pid))
	return pid
}

// processes returns all that work in the data directory.
func (s *server) processes() (pids []int, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && s.owns(pid) {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
}

// killAll reports whether the server has been shown to have no process left. It stops them all first: a commit that saw its postmaster
// die would give up its wait for a standby, and show its rows to the other sessions.
func (s *server) killAll() (gone bool) {
	pids, err := s.processes()
	signalAll(pids, syscall.SIGSTOP)
	signalAll(pids, syscall.SIGKILL)
	return len(pids) == 0 && err == nil
}

// isStandby reports whether a running server is a standby. One that is still starting counts as one if it has standby.signal.
func (s *server) isStandby() bool {
	c, err := s.control()
	return err == nil && s.has("standby.signal") && (c.State.wasStandbys() || c.State == inCrashRecovery ||
		!strings.Contains(s.lockFile(), "\nready") && !strings.Contains(s.lockFile(), "\nstopping"))
}

func (s *server) isPrimary() bool { return s.postmaster() != 0 && !s.isStandby() }

// stop begins with a fast shutdown, which sends the standbys all the WAL, so that the server can follow them with no rewind.
// That may wait for ever, as for an archive or a standby that is lost. So it has three quarters of the time, and then becomes a crash.
// It returns once no process is left but those of a standby that has been started since.
func (s *server) stop(ctx context.Context, postmaster int) error {
	orderly, cancel := mostOf(ctx)
	defer cancel()
	if postmaster != 0 {
		s.beginShutdown(orderly, postmaster)
		if until(orderly, func() (bool, error) { return !s.owns(postmaster), nil }) != nil {
			s.log.Warn("PostgreSQL is killed, since it has not shut down in time; run CHECKPOINT before planned work, or raise --demote-time")
		}
	}
	return until(ctx, func() (bool, error) {
		successor := s.postmaster()
		return successor != 0 && successor != postmaster && s.isStandby() || s.killAll(), nil
	})
}

// beginShutdown holds the sessions still until the postmaster has told them all to end. Each that is told gives up its wait for a standby
// and shows its rows, and another that still ran could confirm a retry which had found them.
func (s *server) beginShutdown(ctx context.Context, postmaster int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", postmaster)) // It may have ended.
	var children []int
	for _, child := range strings.Fields(string(text)) {
		if pid, err := strconv.Atoi(child); err == nil {
			children = append(children, pid)
		}
	}
	signalAll(children, syscall.SIGSTOP)
	signalAll([]int{postmaster}, syscall.SIGINT)
	err := until(ctx, func() (bool, error) { // It notes that it is stopping, sends the signals, and only then sleeps.
		stopping := strings.Contains(s.lockFile(), "\nstopping")
		stat, err := procstat.Read(postmaster)
		return stopping && stat.State == "S" || errors.Is(err, procstat.ErrEnded), nil
	})
	if err == nil { // Otherwise they are about to be killed.
		signalAll(children, syscall.SIGCONT)
	}
}

// pin makes the server's next start a standby's, by writing standby.signal. PostgreSQL reads that file only at a start, and removes it in a
// promotion.
func (s *server) pin() error {
	if err := os.WriteFile(s.path("standby.signal"), nil, 0o600); err != nil {
		return err
	}
	return s.sync()
}

func (s *server) sync() error {
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// start does nothing to a server that runs, and does not wait for one that does not. Without a command it leaves the start to a
// service manager. It returns why the last start failed. The server starts sealed, since nobody knows yet what its data can follow.
func (s *server) start(prepare func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.postmaster() != 0 {
		return nil
	}
	if _, err := s.control(); err != nil {
		return err
	}
	if s.starting {
		return s.failure
	}
	if err := prepare(); err != nil {
		return err
	}
	if err := errors.Join(s.pin(), s.forgetUnreachedTimelines(), s.removeReceipts(), s.writeSeal()); err != nil || s.startCommand == "" {
		return err
	}
	// What is left of the last server would keep the next from starting. One that was killed as it began has left an empty file.
	if s.postmaster() == 0 && s.killAll() && s.lockFile() == "" {
		_ = os.Remove(s.path("postmaster.pid")) // As a rule there is none.
	}
	s.starting = true
	go s.runStartCommand()
	return nil
}

// isStarting reports whether the start command still runs, and the server has yet to take sessions.
func (s *server) isStarting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.starting && s.failure == nil && !s.isReady()
}

// isReady reports whether the server takes sessions. A crash leaves a lock file that says so.
func (s *server) isReady() bool {
	return s.postmaster() != 0 && strings.Contains(s.lockFile(), "\nready")
}

// awaitStart returns once no start is under way that could yet bring the server up.
func (s *server) awaitStart(ctx context.Context) error {
	return until(ctx, func() (bool, error) {
		s.mu.Lock()
		starting := s.starting
		s.mu.Unlock()
		return !starting || s.isReady() || s.isStarved(), nil
	})
}

func (s *server) runStartCommand() {
	s.log.Info("starting PostgreSQL as a standby")
	cmd := exec.Command("/bin/sh", "-c", s.startCommand)
	cmd.Env = append(os.Environ(), "PGDATA="+s.dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.WaitDelay = time.Second // The server may have inherited its output.
	printed, err := cmd.CombinedOutput()
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		s.mu.Lock()
		s.failure = fmt.Errorf("PostgreSQL did not start: %w: %s", err, bytes.TrimSpace(printed))
		s.mu.Unlock()
		time.Sleep(time.Second) // Callers are told meanwhile.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starting, s.failure = false, nil
}
