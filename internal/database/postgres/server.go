package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"tenure/internal/process/plainfile"
)

// A server is PostgreSQL as its files and processes show it. None of this needs SQL, which a standby may refuse until it has more WAL.
type server struct {
	node, dir, startCommand string
	log                     *slog.Logger

	mu       sync.Mutex // It guards the files that we write, and the fields below.
	starting bool
	failure  error // That of the last start.
}

var errNoData = errors.New("the data directory is missing or empty")

func newServer(node, dir, startCommand string, log *slog.Logger) (*server, error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("the driver for PostgreSQL needs Linux")
	}
	if !filepath.IsAbs(dir) {
		return nil, errors.New("the URL needs data-dir=DIR, the absolute path of PostgreSQL's data directory")
	}
	if info, err := os.Stat(dir); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, fmt.Errorf("run tenure hold as the user who owns %s, since it writes files there that PostgreSQL must read", dir)
	}
	return &server{node: node, dir: filepath.Clean(dir), startCommand: startCommand, log: log}, nil
}

func (s *server) path(name string) string { return filepath.Join(s.dir, name) }

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b) // No file is the same as none.
	return err == nil && os.SameFile(first, second)
}

// owns reports whether a process is one of the server's. An id from a file proves nothing after a reboot.
func (s *server) owns(pid int) bool {
	if !sameFile(fmt.Sprintf("/proc/%d/cwd", pid), s.dir) {
		return false
	}
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // It may have ended.
	return string(name) == "postgres\n" || string(name) == "postmaster\n"
}

func (s *server) lockFile() string {
	text, _ := os.ReadFile(s.path("postmaster.pid")) // There is none after a shutdown.
	return string(text)
}

// postmaster returns the id of the server's main process, or zero if there is none.
func (s *server) postmaster() int {
	line, _, _ := strings.Cut(s.lockFile(), "\n")
	if pid, err := strconv.Atoi(line); err == nil && s.owns(pid) {
		return pid
	}
	return 0
}

// family has the postmaster and as many of its children as tenure hold takes, since one that is busy outlives it for a while.
func (s *server) family() ([]int, error) {
	postmaster := s.postmaster()
	if postmaster == 0 {
		return nil, fmt.Errorf("no server runs in %s", s.dir)
	}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", postmaster)) // It may have ended.
	pids := []int{postmaster}
	for _, child := range strings.Fields(string(children)) {
		if pid, err := strconv.Atoi(child); err == nil && len(pids) < 128 {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// killAll returns how many processes the server had left.
func (s *server) killAll() (found int) {
	entries, _ := os.ReadDir("/proc") // Linux has it.
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && s.owns(pid) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may have ended.
			found++
		}
	}
	return found
}

// A control is the start of global/pg_control, which is the same in every version.
type control struct {
	System           uint64
	Version, Catalog uint32
	State, _         uint32
	Time, Checkpoint uint64
}

func (s *server) control() (c control, err error) {
	text, err := os.ReadFile(s.path("global/pg_control"))
	if errors.Is(err, fs.ErrNotExist) {
		return c, errNoData
	} else if err == nil {
		_, err = binary.Decode(text, binary.NativeEndian, &c)
	}
	return c, err
}

// isStandby reports whether a running server is a standby. One that is still starting counts as one if it has standby.signal.
func (s *server) isStandby() bool {
	const shutDownInRecovery, inCrashRecovery, inArchiveRecovery = 2, 4, 5
	if _, err := os.Stat(s.path("standby.signal")); err != nil {
		return false
	}
	c, err := s.control()
	return err == nil && (slices.Contains([]uint32{shutDownInRecovery, inCrashRecovery, inArchiveRecovery}, c.State) ||
		!strings.Contains(s.lockFile(), "\nready") && !strings.Contains(s.lockFile(), "\nstopping"))
}

// stopUnlessStandby begins with a fast shutdown, which sends the standbys all the WAL, so that the server can follow them with no rewind.
// That may wait for ever, as for an archive or a standby that is lost. So it has three quarters of the time, and then becomes a crash.
func (s *server) stopUnlessStandby(ctx context.Context) error {
	pid := s.postmaster()
	if pid != 0 && s.isStandby() {
		return nil
	}
	if pid != 0 && syscall.Kill(pid, syscall.SIGINT) == nil {
		orderly := ctx
		if deadline, ok := ctx.Deadline(); ok {
			var cancel context.CancelFunc
			orderly, cancel = context.WithTimeout(ctx, time.Until(deadline)*3/4)
			defer cancel()
		}
		if until(orderly, func() (bool, error) { return !s.owns(pid), nil }) != nil {
			s.log.Warn("PostgreSQL is killed, since it has not shut down in time; run CHECKPOINT before planned work, or raise --demote-time")
		}
	}
	return s.kill(ctx)
}

// kill returns once no process is left but those of a standby that has been started since.
func (s *server) kill(ctx context.Context) error {
	return until(ctx, func() (bool, error) { return s.postmaster() != 0 && s.isStandby() || s.killAll() == 0, nil })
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
// service manager. It returns why the last start failed.
func (s *server) start() error {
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
	if err := errors.Join(s.pin(), s.forgetUnreachedTimelines()); err != nil || s.startCommand == "" {
		return err
	}
	// What is left of the last server would keep the next from starting. One that was killed as it began has left an empty file.
	if s.killAll() == 0 && s.lockFile() == "" {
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
	return s.starting && s.failure == nil && !strings.Contains(s.lockFile(), "\nready")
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

// settings are values by name, of the server or of a connection.
type settings map[string]string

// assignments are in a form that both postgresql.conf and libpq take.
func (s settings) assignments() (all []string) {
	escaped := strings.NewReplacer(`\`, `\\`, `'`, `\'`)
	for _, name := range slices.Sorted(maps.Keys(s)) {
		all = append(all, name+"='"+escaped.Replace(s[name])+"'")
	}
	return all
}

// configure does what ALTER SYSTEM and a reload would.
func (s *server) configure(wanted settings) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	path := s.path("postgresql.auto.conf")
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var ours, others []string
	for line := range strings.Lines(string(old)) {
		name, _, _ := strings.Cut(line, "=")
		if _, found := wanted[strings.ToLower(strings.TrimSpace(name))]; found {
			ours = append(ours, strings.TrimSpace(line))
		} else {
			others = append(others, strings.TrimSpace(line))
		}
	}
	if !slices.Equal(ours, wanted.assignments()) {
		text := strings.Join(append(others, wanted.assignments()...), "\n") + "\n"
		if err := errors.Join(plainfile.Write(path, []byte(text), 0o600), s.sync()); err != nil {
			return err
		}
	}
	if pid := s.postmaster(); pid != 0 {
		return syscall.Kill(pid, syscall.SIGHUP)
	}
	return nil
}

// receiveFrom gives a standby its settings. With no conninfo it receives from nobody.
func (s *server) receiveFrom(conninfo string) error {
	// PostgreSQL would wait 5 s before it tried again, and commits may be waiting for it.
	return s.configure(settings{"primary_conninfo": conninfo, "synchronous_standby_names": nobody, "wal_retrieve_retry_interval": "200ms", "tenure.node": s.node})
}

// isBlank reports whether the data is missing, or is a copy of another node's. It goes by the node's name that receiveFrom stores: a copy
// or a rewind brings the holder's name, and an empty primary_conninfo.
func (s *server) isBlank() bool {
	if _, err := s.control(); err != nil {
		return errors.Is(err, errNoData)
	}
	text, _ := os.ReadFile(s.path("postgresql.auto.conf")) // It then shows nothing.
	has := func(line string) bool { return strings.Contains("\n"+string(text), "\n"+line) }
	return has("primary_conninfo=''") && has("tenure.node='") && !has(settings{"tenure.node": s.node}.assignments()[0])
}
