package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/workload"
)

// WorkerCommand is the argument on which the program must call Work.
const WorkerCommand = "worker"

// A worker reads JSON from its standard input: an assignment, and then orders whenever they change.
// It writes its progress to its standard output, and ends when its input does.
type assignment struct {
	Config
	Clock          clock.Clock
	Nodes, Routers workload.Range // One of them is empty.
	Orders         orders
}

type orders struct {
	Seek, Preload, Quorums, Route bool
	Load                          *plan.Load // Nil until the timed period has been set to begin.
	End                           history.Time
	Up                            []workload.Range

	// Either of these, if it is set, is all that these orders say.
	Halt halt
	Wake *waking
}

// A worker stops itself, so that it knows when it has been away.
type halt int

const (
	pause halt = iota + 1
	powerOff
)

type progress struct {
	Joined, Ready int // Nodes.
	Held, Quorate int // Shards.
	Loaded        int // Keys.
	Open, GivenUp int // Requests, apart from those that keep leases.
	Routers       int // Those for which the timed period need not wait.
}

func (p *progress) add(q progress) {
	*p = progress{p.Joined + q.Joined, p.Ready + q.Ready, p.Held + q.Held, p.Quorate + q.Quorate, p.Loaded + q.Loaded, p.Open + q.Open, p.GivenUp + q.GivenUp, p.Routers + q.Routers}
}

// A worker is the Fleet's end of one life of a block.
type worker struct {
	*process.Process
	log       string
	input     *os.File
	progress  atomic.Pointer[progress]
	dismissed atomic.Bool
	silent    chan struct{} // Closed when it has been killed and can no longer act.
	over      chan struct{} // Closed when it has ended, and that has been noted.
}

func (f *Fleet) start(b *block) error {
	b.killed, b.pauses = false, 0
	if b.lives++; !b.local {
		return nil
	}
	a := assignment{Config: f.cfg, Clock: f.rig.Clock, Nodes: b.Range, Routers: b.routers, Orders: f.orders}
	a.Cores = f.cores
	a.Origin.Name = fmt.Sprintf("nodes-%d-%d.%d", b.First, b.Last, b.lives)
	if b.routers != none {
		a.Origin.Name = fmt.Sprintf("routers-%d-%d", b.routers.First, b.routers.Last)
	}
	f.note(b, history.Started)
	w, err := spawn(a)
	if err != nil {
		b.killed = true
		return fmt.Errorf("start %s: %w", a.Origin.Name, err)
	}
	b.worker = w
	go f.measure(a.Origin.Name, w.Process)
	go f.mourn(b, w)
	return nil
}

// routerNiceness gives routers a third of a node's claim to a core. One that is kept waiting hears several updates for the
// price of one, and the report says for how long; a node that is kept waiting voids the run.
const routerNiceness = 5

// yield is called on the thread from which the worker is forked.
func (a assignment) yield() error {
	if a.Routers == none {
		return nil
	}
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	return errors.Join(err, syscall.Setpriority(syscall.PRIO_PROCESS, 0, 20-inverted+routerNiceness))
}

func spawn(a assignment) (*worker, error) {
	w := &worker{log: filepath.Join(a.Logs, a.Origin.Name+".log"), silent: make(chan struct{}), over: make(chan struct{})}
	w.progress.Store(new(progress))
	log, err1 := os.Create(w.log)
	stdin, input, err2 := os.Pipe()
	output, stdout, err3 := os.Pipe()
	defer log.Close()
	defer stdin.Close()
	defer stdout.Close()
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	cmd := process.Self(WorkerCommand)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, log
	p, err := process.Start(cmd, a.Cores, a.yield)
	if err != nil {
		return nil, errors.Join(err, input.Close(), output.Close())
	}
	w.Process, w.input = p, input
	w.tell(a)
	go w.listen(output)
	return w, nil
}

// tell may fail only because the worker has ended, which mourn will notice.
func (w *worker) tell(message any) { _ = json.NewEncoder(w.input).Encode(message) }

func (w *worker) listen(output *os.File) {
	defer output.Close()
	for reports := json.NewDecoder(output); ; {
		p := new(progress)
		if reports.Decode(p) != nil {
			return
		}
		w.progress.Store(p)
	}
}

func (f *Fleet) mourn(b *block, w *worker) {
	defer close(w.over)
	<-w.Exited()
	w.input.Close()
	f.mu.Lock()
	defer f.mu.Unlock()
	if !b.killed && (!w.dismissed.Load() || w.Wait().ExitCode() > 0) {
		f.rig.Spoil("%v", w.failure())
	}
	if b.killed || !w.dismissed.Load() {
		f.fellSilent(b, w)
	}
}

func (w *worker) failure() error {
	return fmt.Errorf("a worker of the fleet ended with %v; see %s", w.Wait(), w.log)
}

// dismiss ends the worker. Unless it is stopped, it has time to close its journal.
func (w *worker) dismiss(stopped bool) {
	w.dismissed.Store(true)
	w.input.Close()
	patience := 2 * process.Grace
	if stopped {
		patience = 0
	}
	time.AfterFunc(patience, func() { w.Signal(syscall.SIGKILL) })
}
