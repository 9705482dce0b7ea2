package powercut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/core/hosting"
	"tenure/internal/server"
	"tenure/internal/storage/disk"
)

// storeBuffer holds an update or two, so that some are in the buffer and some in a memory table when the power goes.
const storeBuffer = 512

const (
	dataDir            = "/tenure"
	homeDir            = dataDir + "/data"
	asideDir           = dataDir + "/aside"
	identityFile       = homeDir + "/identity"
	logDir             = homeDir + "/log"
	stateDir           = homeDir + "/state"
	incomingDir        = homeDir + "/incoming"
	downloading        = homeDir + "/download/partial"
	grpcPort, raftPort = "7400", "7401"
)

var ownFiles = regexp.MustCompile(`/(data|.*\.next|partial)$`)

// A machine has a disk, and runs one server process at a time.
type machine struct {
	run  *run
	name string
	// slowBy is added to each sync, in nanoseconds.
	slowBy atomic.Int64
	lag    atomic.Pointer[lag]
	hold   atomic.Pointer[hold]
	memory memory

	mu       sync.Mutex
	tuning   *tuning // If nil, each process draws its own.
	volume   *volume
	process  *process // The newest, which may be dead.
	scrapped bool
}

// A tuning is how much log a server keeps. Zero values mean the defaults, with which a run never fills one.
type tuning struct {
	logLimit   int64
	elastic    bool // The limit gives way to a download, as it does unless an operator has set it.
	logCache   int
	flushEvery time.Duration
}

// A process is one call of server.Run.
type process struct {
	machine  *machine
	volume   *volume
	endpoint *endpoint
	// terminated is SIGTERM, and died is its end, however that came.
	terminated, died context.Context
	terminate, die   context.CancelFunc
	// Its syncs fail, so it has reason to stop.
	diskFailed atomic.Bool
	// The ids that it has drawn, or for which its machine had a testimony.
	mayBeSure sync.Map

	speech
}

func (p *process) dead() bool     { return p.died.Err() != nil }
func (p *process) String() string { return p.machine.name }

func (m *machine) address() string { return net.JoinHostPort(m.name, grpcPort) }
func (m *machine) String() string  { return m.name }

// start starts a process, unless one is running.
func (m *machine) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.scrapped || m.process != nil && !m.process.dead() {
		return
	}
	p := &process{machine: m, volume: m.volume}
	p.died, p.die = context.WithCancel(context.Background())
	p.terminated, p.terminate = context.WithCancel(p.died)
	p.endpoint = m.run.network.join(m.name, p)
	m.process = p
	m.run.count(Starts)
	go p.serve(*cmp.Or(m.tuning, m.run.drawTuning()))
}

func (k knobs) drawTuning() *tuning {
	return &tuning{logLimit: k.logLimits[rand.IntN(len(k.logLimits))], elastic: rand.IntN(2) == 0, logCache: k.logCache, flushEvery: k.flushEvery}
}

// retune restarts the server with a tuning that it keeps from then on.
func (m *machine) retune(t tuning) {
	m.stop()
	m.mu.Lock()
	m.tuning = &t
	m.mu.Unlock()
	m.start()
}

func (p *process) serve(t tuning) {
	m, r := p.machine, p.machine.run
	files := p.volume.mount()
	files.before = p.beforeChange
	files.dead = p.dead
	budget := disk.UsualBudget
	if t.elastic {
		budget.KeptLog, budget.LogSlack, t.logLimit = t.logLimit, t.logLimit, 0
	}
	err := server.Run(p.terminated, server.Options{
		Name: m.name, DataDir: dataDir, Listen: m.address(), Network: p.endpoint, SyncMarker: p,
		Disk:     disk.Disk{FS: files, Budget: budget, FlushEvery: t.flushEvery, BufferBytes: storeBuffer, Fatal: p.exit},
		LogLimit: t.logLimit, LogCache: t.logCache, Linger: r.linger,
		Log: slog.New(processLog{r.log.Handler(), p}).With("on", m.name),
	})
	p.ended(err)
}

// exit is os.Exit.
func (p *process) exit(err error) {
	p.ended(err)
	select {}
}

func (p *process) ended(err error) {
	switch {
	case p.dead():
		return
	case p.diskFailed.Load() && errors.Is(err, syscall.EIO):
	case err != nil, p.terminated.Err() == nil:
		p.machine.run.violate(keepsRunning, "%s ended with the error %v", p, err)
	}
	p.kill()
}

func (p *process) beforeChange(c change) error {
	r := p.machine.run
	if c.call == syncCall {
		p.awaitSync(c)
	}
	if !p.dead() {
		r.beforeChange(p, c)
	}
	// Pebble's files are spared. It answers a failed sync with a panic, which stops a real server as it should,
	// and here would stop them all.
	if p.diskFailed.Load() && c.call == syncCall && ownFiles.MatchString(c.path) {
		return syscall.EIO
	}
	return nil
}

// awaitSync takes as long as a sync does.
func (p *process) awaitSync(c change) {
	m, r := p.machine, p.machine.run
	time.Sleep(rand.N(r.syncTime(c)+1) + time.Duration(m.slowBy.Load()))
	if h := m.hold.Load(); h != nil && c.path == downloading {
		h.beforeSync()
	}
	if l := m.lag.Load(); l != nil && strings.HasPrefix(c.path, l.part) {
		time.Sleep(l.by)
		r.count(SyncsOvertaken)
		r.imagineCut(p, 0, fmt.Sprintf("just before %q, which took %v", c, l.by), r.countTrimmed)
	}
}

// kill is SIGKILL. The kernel keeps what was written, unsynced as it is, and closes the connections.
func (p *process) kill() {
	p.die()
	p.endpoint.reset()
}

func (m *machine) running() *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// cutPower leaves so much of what was unsynced on each machine's disk. Every process dies before any disk
// is looked at, so none can tell of a sync that its disk does not keep.
func cutPower(percent int, machines ...*machine) {
	for _, m := range machines {
		m.running().die()
	}
	for _, m := range machines {
		m.replaceVolume(func(v *volume) *volume {
			m.memory.clear()
			return v.afterPowerCut(percent)
		})
	}
}

// replaceVolume leaves the machine switched off.
func (m *machine) replaceVolume(with func(*volume) *volume) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.process.die()
	m.volume = with(m.volume)
}

// image copies the disk's blocks while it is in use.
func (m *machine) image() *volume {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.volume.afterPowerCut(0)
}

// rot returns how many files it has damaged.
func (m *machine) rot() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.volume.rot(stateDir)
}

// stop is SIGTERM, and waits for the process to end.
func (m *machine) stop() {
	p := m.running()
	p.terminate()
	p.awaitEnd("it was asked to stop")
}

func (p *process) awaitEnd(because string) {
	r := p.machine.run
	select {
	case <-p.died.Done():
	case <-r.ctx.Done():
	case <-time.After(patience):
		r.violate(stops, "%s is still running, %v after %s", p, patience, because)
	}
}

// scrap switches the machine off for good.
func (m *machine) scrap() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scrapped = true
	m.process.kill()
}

func (m *machine) isScrapped() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.scrapped
}

// A processLog counts what only a server's log tells of, and keeps a dead process out of the trace.
type processLog struct {
	slog.Handler
	process *process
}

func (h processLog) Enabled(ctx context.Context, level slog.Level) bool {
	return !h.process.dead() && h.Handler.Enabled(ctx, level)
}

func (h processLog) Handle(ctx context.Context, line slog.Record) error {
	if event, counted := loggedEvents[line.Message]; counted {
		h.process.machine.run.count(event)
	}
	return h.Handler.Handle(ctx, line)
}

func (h processLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	return processLog{h.Handler.WithAttrs(attrs), h.process}
}

// newMachine starts a server on an empty disk.
func (r *run) newMachine() *machine {
	r.mu.Lock()
	m := &machine{run: r, name: fmt.Sprint("s", len(r.everyMachine)+1), volume: newVolume()}
	m.memory.testimonies = map[uint64]hosting.Testimony{}
	m.start()
	r.everyMachine = append(r.everyMachine, m)
	r.mu.Unlock()
	go r.watchID(m)
	return m
}

// machines returns those that have not been scrapped.
func (r *run) machines() (machines []*machine) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.everyMachine {
		if !m.isScrapped() {
			machines = append(machines, m)
		}
	}
	return machines
}

func (r *run) machine(name string) *machine {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.everyMachine {
		if m.name == name {
			return m
		}
	}
	panic("there is no machine " + name)
}
