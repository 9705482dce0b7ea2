package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tenure/verify/history"
	"tenure/verify/judge"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/conductor"
	"tenure/verify/lab/fleet"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const progressEvery = 5 * time.Second

// trialFlags are those that `run`, `host` and `fleet` share.
type trialFlags struct {
	Workload string  `arg:"" type:"path" help:"A YAML file; see workloads/SCHEMA.md."`
	Seed     *uint64 `help:"In place of the workload's."`
	System   string  `default:"${system}" help:"The system under test. Any other than ${system} needs the program tenure-lab-SYSTEM."`
	// The style `riding` renews as the client does by default, which takes the leader 1 ms for a round of 120,000 shards against 21 to 34. It
	// is off because workloads prescribe renewals by name. Turn it on to see what a real fleet costs. See journal/leases/heartbeats.md.
	Style string `help:"How the system's nodes keep their leases; see workloads/LAB.md."`
	Out   string `type:"path" placeholder:"DIR" help:"For the report, the record and the logs (default: a new directory in lab-runs/)."`
	// Sample gains a small record: 10 MB against 109 for main-job.yaml, with one shard in 50. It is off because the other shards' reads then
	// go unchecked. Turn it on at full size, or on many machines. See journal/proof/record.md.
	Sample int `placeholder:"N" help:"Thin the record: keep the reads and writes of one shard in N, and histograms of short waits."`
	// Positions and Spread gain the real cost of a failover, and a count of the writes that it loses. They are off because workloads
	// do not prescribe them, and other systems have no positions. Turn them on for any figure about failovers. See journal/proof/lab-replicas.md.
	Positions string `enum:"none,bare,epochs,quorum" default:"none" help:"The nodes replicate, and give positions: bare numbers, epochs, or epochs with a quorum of a majority of each shard's replicas."`
	Spread    bool   `help:"Cut the nodes, by number, into as many zones as a shard has replicas, and put one replica in each."`
	// Failsafe gains leases that outlast an outage. It is off because workloads do not prescribe it, and it changes the placement. Turn it on
	// for any figure about outages. See journal/leases/peers.md.
	Failsafe bool `help:"The nodes have the failsafe, with replicas in circles of six nodes. No lapse of a healthy node's lease is then excused."`
}

// read reads the workload, unless it hands the whole command over to another system's program.
func (f *trialFlags) read(p *program) (*workload.Workload, error) {
	if f.System != p.driver.Name {
		return nil, handOver(f.System, p.args)
	}
	w, err := workload.Read(f.Workload)
	if err != nil {
		return nil, err
	}
	if f.Seed != nil {
		w.Seed = *f.Seed
	}
	w.Failsafe = f.Failsafe
	if w.Spread = f.Spread; f.Positions != "none" {
		w.Positions = workload.Positions(f.Positions)
	}
	if w.Positions != workload.NoPositions && !p.driver.Replicates {
		return nil, fmt.Errorf("the nodes of %s give no positions; leave --positions out", p.driver.Name)
	}
	return w, nil
}

// handOver runs a system's program in place of this one. In a checkout it builds the program first, so
// that both systems of a comparison are run by the same lab.
func handOver(system string, args []string) error {
	self, _ := os.Executable()
	program, source := "tenure-lab-"+system, filepath.Join(filepath.Dir(self), "..", "verify", "drivers", system)
	if _, err := os.Stat(source); err == nil {
		build := exec.Command("go", "build", "-C", source, "-trimpath", "-o", filepath.Join(filepath.Dir(self), program))
		build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
		if err := build.Run(); err != nil {
			fmt.Fprintf(os.Stderr, "tenure-lab: looking for an earlier %s, since it cannot be built: %v\n", program, err)
		}
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), program), filepath.Join("bin", program), program} {
		if path, err := exec.LookPath(candidate); err == nil {
			return syscall.Exec(path, append([]string{path}, args...), os.Environ())
		}
	}
	return fmt.Errorf("there is no %s beside this program, in bin/ or in PATH; `make drivers` builds it", program)
}

// A trial is one machine's part in one run: its directories, its journal and its fleet.
//
//	OUT/record     the packed journals        SCRATCH/journals   while they are written
//	OUT/logs       one for each process       SCRATCH/...        certificates, nodes' lists of servers
type trial struct {
	*system.Rig
	fleet.Config
	flags        trialFlags
	out, scratch string
	began        atomic.Int64 // When the timed period does, once that is known.
}

func newTrial(f trialFlags, w *workload.Workload, c clock.Clock, cfg fleet.Config) (*trial, error) {
	t := &trial{flags: f, Config: cfg}
	t.Rig = &system.Rig{Plan: plan.New(w), Clock: c, Say: t.say}
	out, err := filepath.Abs(cmp.Or(f.Out, filepath.Join("lab-runs", filepath.Base(w.Name)+time.Now().Format("-20060102-150405"))))
	t.out, t.Logs = out, filepath.Join(out, "logs")
	for _, earlier := range []string{"record", "logs", "report.json", "report.html"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(out, earlier)))
	}
	if err = errors.Join(err, os.MkdirAll(t.Logs, 0o755)); err != nil {
		return nil, err
	}
	if t.scratch, err = makeScratch(scratchRoot(w, f.Style, cfg.Parts, out)); err != nil {
		return nil, err
	}
	t.Journals = filepath.Join(t.scratch, "journals")
	t.Settings = system.Settings{Workload: w, Districts: t.Plan.Districts, Dir: t.scratch, Style: f.Style}
	if t.Journal, err = history.Create(t.Journals, t.Origin); err != nil {
		return nil, errors.Join(err, t.remove())
	}
	return t, nil
}

// scratchRoot prefers memory. Journals on the disk under test would slow it, and be slowed by it.
func scratchRoot(w *workload.Workload, style string, parts int, fallback string) string {
	const memory, spare = "/dev/shm", 256 << 20
	const newsPerRouter = 5  // A second.
	bytesPerRequest := 160.0 // Twice a request's size, for the final reads.
	if w.Does(workload.SetLoad) {
		bytesPerRequest = 400
	}
	perSecond := float64(w.Nodes)/w.HeartbeatInterval.Seconds() + w.Load.WritesPerS + w.Load.ReadsPerS + float64(w.RouterCount())*newsPerRouter
	if style != "riding" {
		perSecond += float64(w.Shards) / w.RenewInterval.Seconds()
	}
	var fs unix.Statfs_t
	if unix.Access(memory, unix.W_OK) != nil || unix.Statfs(memory, &fs) != nil ||
		float64(fs.Bavail)*float64(fs.Bsize) < (perSecond*w.Duration.Seconds()+float64(w.Shards))*bytesPerRequest/float64(max(parts, 1))+spare {
		return fallback
	}
	return memory
}

// makeScratch also removes what labs that were killed have left in root, since that may be memory. A lab locks its directory for
// as long as it runs, because one in another namespace of processes cannot tell that by its id.
func makeScratch(root string) (string, error) {
	const prefix = "tenure-lab-of-%d-"
	entries, _ := os.ReadDir(root)
	for _, e := range entries {
		var pid int
		if _, err := fmt.Sscanf(e.Name(), prefix, &pid); err == nil && syscall.Kill(pid, 0) == syscall.ESRCH {
			removeUnlocked(filepath.Join(root, e.Name()))
		}
	}
	dir, err := os.MkdirTemp(root, fmt.Sprintf(prefix, os.Getpid()))
	if err == nil {
		_, err = lock(dir)
	}
	return dir, err
}

func removeUnlocked(dir string) {
	if fd, err := lock(dir); err == nil {
		_ = os.RemoveAll(dir) // It may be another user's.
		unix.Close(fd)
	}
}

func lock(dir string) (fd int, err error) {
	if fd, err = unix.Open(dir, unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return 0, fmt.Errorf("open %s: %w", dir, err)
	}
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return 0, errors.Join(fmt.Errorf("lock %s: %w", dir, err), unix.Close(fd))
	}
	return fd, nil
}

func (t *trial) remove() error { return os.RemoveAll(t.scratch) }

// say prints a line, with the time as the timeline counts it.
func (t *trial) say(format string, args ...any) {
	at := ""
	if began := history.Time(t.began.Load()); began != 0 {
		at = fmt.Sprintf("%.2f s", (t.Now() - began).Seconds())
	}
	fmt.Printf("%9s  %s\n", at, fmt.Sprintf(format, args...))
}

// setup says what is being run, as far as that does not depend on who starts the servers.
func (t *trial) setup(driver system.Driver, w *workload.Workload) history.Setup {
	setup := history.Setup{
		Name: w.Name, System: driver.Name, Hollow: driver.Hollow, Seed: w.Seed, Nodes: w.Nodes, Shards: w.Shards, Keys: t.Plan.Keys,
		Routers: w.RouterCount(), TTL: w.LeaseTTL, RenewInterval: w.RenewInterval, Duration: w.Duration,
		Positions: string(w.Positions), Copies: w.Copies(), Spread: w.Spread, Failsafe: w.Failsafe,
		Limits: history.Limits{
			RenewP999Ms: judge.In(time.Millisecond, w.Pass.RenewP999), WaitMaxMs: judge.In(time.Millisecond, w.Pass.WaitMax),
			LostLeases: w.Pass.LostLeases, UnledMaxS: w.Pass.UnledMax.Seconds(), RejoinMaxS: w.Pass.RejoinMax.Seconds(),
			CatchupMaxS: w.Pass.CatchupMax.Seconds(), MemoryMaxMB: w.Pass.MemoryMaxMB,
			LeaderChanges: w.Pass.LeaderChanges, Grants: w.Pass.Grants, Crept: w.Pass.Crept, OffShareMax: w.Pass.OffShareMax,
			RouterLagMaxS: w.Pass.RouterLagMaxS, RouterFillMaxS: w.Pass.RouterFillMaxS,
		},
	}
	if t.flags.Style != "" {
		setup.System += " (" + t.flags.Style + ")"
	}
	for _, e := range w.Timeline {
		setup.Timeline = append(setup.Timeline, history.Event{ID: e.ID, Do: string(e.Do), Excuse: e.Excuse, Steady: e.Steady, Expect: history.Stage(e.Expect)})
	}
	return setup
}

// open opens the system once its settings are complete, and notes what is being run.
func (t *trial) open(driver system.Driver, setup history.Setup) (err error) {
	t.Note(setup)
	t.Say("%s on %s, seed %d; output in %s", setup.Name, setup.System, setup.Seed, t.out)
	t.System, err = driver.Open(t.Settings)
	if _, follows := t.System.(system.Follower); err == nil && setup.Routers > 0 && !follows {
		return fmt.Errorf("the workload has routers, and the driver for %s has none", driver.Name)
	}
	if _, sponsored := t.System.(system.Sponsored); err == nil && setup.Failsafe && !sponsored {
		return fmt.Errorf("%s has no failsafe; leave --failsafe out", driver.Name)
	}
	if w := t.Plan.Workload; setup.Failsafe && t.Parts > 0 && t.Part == 0 {
		t.Remark("The nodes had the failsafe, with each shard's replicas within a circle of about %d nodes. %d nodes had connections of their own to their peers, with TLS. "+
			"The others' promises were handed from memory to memory, over one plain connection between each two processes.", w.CircleSize(), len(w.Wired()))
	}
	return err
}

// play runs the timed period, and says now and then how it is going.
func (t *trial) play(ctx context.Context, c *conductor.Conductor, began history.Time) {
	t.began.Store(int64(began))
	var visitors sync.WaitGroup
	defer visitors.Wait()
	playing, stop := context.WithCancel(ctx)
	defer stop()
	if t.Plan.VisitorsPerS > 0 && t.Parts > 0 && t.Part == 0 {
		visitors.Go(func() { t.receiveVisitors(playing) })
	}
	go func() {
		if t.Parts == 0 {
			return // There are no nodes here to speak of.
		}
		t.Sleep(playing, began+progressEvery)
		clock.Every(playing, progressEvery, func() bool { t.Say("%s", c.Fleet.Summary()); return true })
	}()
	go clock.Every(playing, t.MeasureEvery(), func() bool {
		if u, err := process.OwnUsage(); err == nil {
			t.Note(history.Usage{At: t.Now(), Process: t.Origin.Name, Tool: true, CPU: u.CPU, Memory: u.Memory})
		}
		return true
	})
	c.Play(ctx, began)
}

// pack closes the journal, and moves the record to the output. A run that broke off says why in it.
func (t *trial) pack(ctx context.Context, broke error) (record string, err error) {
	if ctx.Err() != nil {
		return "", errInterrupted
	}
	if broke != nil {
		t.Spoil("%v", broke)
	}
	debug.SetGCPercent(judgeGCPercent)
	var thin *history.Thinning
	if t.flags.Sample > 0 {
		thin = &history.Thinning{Seed: t.Plan.Seed, OneIn: t.flags.Sample, TTL: t.Plan.LeaseTTL}
	}
	record = filepath.Join(t.out, "record")
	return record, errors.Join(t.Journal.Close(), history.Pack(t.Journals, record, thin), t.remove())
}

// packPart packs one machine's part of a run over many.
func (t *trial) packPart(ctx context.Context, broke error) error {
	record, err := t.pack(ctx, broke)
	if err == nil {
		t.Say("the record is in %s; gather every machine's, and judge them with `tenure-lab check`", record)
	}
	return errors.Join(broke, err)
}
