package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/lookup"
	"tenure/internal/process/leaseclock"
	"tenure/internal/process/logqueue"
	"tenure/internal/process/mailbox"
	"tenure/internal/process/vmclock"
	"tenure/internal/process/volume"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/server/transport"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/snapshot"
	"tenure/internal/storage/syncmarker"
)

// A Server is what lasts as long as the data directory is open, through any number of replicas. Its exported fields and methods are all that
// the API may use of it. Any goroutine may use them.
type Server struct {
	Options
	Self    *pb.Server                      // This server as others are to know it. It is set before the ports open.
	Clock   *leaseclock.Clock[mono.Instant] // See Now.
	Callers *callers.Ledger
	Budget  *budget.Budget
	Inbox   Inbox

	// The loop publishes these, and nobody else may store to them.
	Status atomic.Pointer[replica.Status]
	Credit atomic.Pointer[pb.Credit]

	front   Frontend
	disk    disk.Disk
	dir     *datadir.Dir
	links   *transport.Links
	standIn *standIn

	loopLock       mailbox.LoopLock // See loop.go.
	loopLockPassed mailbox.Bell     // It is rung to pass the loop lock to the goroutine in run.

	host     atomic.Pointer[host] // The newest, which may have ended.
	lagging  atomic.Bool          // See requests.Load.
	bans     knownBans
	keyspace latestKeyspace

	volume  uint64      // The id of the volume that has the data directory.
	resumed func() bool // Whether the machine has been resumed from an image of its memory since the sync marker was read.
}

// Run serves until ctx ends, and then hands over and stops. It returns early only if the server cannot
// go on, as when its disk fails. It calls newFrontend each time that it opens the data directory.
func Run(ctx context.Context, opts Options, newFrontend func(*Server) Frontend) error {
	log, closeLog := logqueue.New(cmp.Or(opts.Log, slog.Default()))
	defer closeLog()
	opts.Log = log
	generation := vmclock.Open(cmp.Or(opts.VMClock, vmclock.Device))
	defer generation.Close()
	for {
		if err := runInGeneration(ctx, opts, newFrontend, generation); !errors.Is(err, errResumed) {
			return err
		}
		log.Warn("this machine has been resumed from an image of its memory, so the server starts again as it would after a reboot")
	}
}

// errResumed means that everything which the server remembers may be out of date, including its sync marker.
var errResumed = errors.New("the machine has been resumed from an image")

// runInGeneration returns errResumed once the machine's generation has changed.
func runInGeneration(ctx context.Context, opts Options, newFrontend func(*Server) Frontend, generation *vmclock.Generation) error {
	began := generation.Read()
	if opts.Disk.FS == nil {
		folder, err := openSyncMarker(opts, began)
		if err != nil {
			return err
		} else if folder != nil {
			defer folder.Close()
			opts.SyncMarker = folder
		}
	}
	between := new(standIn)
	defer between.stop()
	for mended := 0; ; mended++ {
		s, err := open(opts, newFrontend)
		if err != nil {
			return err
		}
		s.standIn = between
		s.resumed = func() bool { return generation.Read() != began }
		if err := s.serveOrMend(ctx, mended < maxMends); !errors.Is(err, errStateDamaged) {
			return errors.Join(err, s.dir.Close())
		}
		_ = s.dir.Close() // Closing would only report the same damage again.
		if ctx.Err() != nil {
			return nil
		}
	}
}

// rememberAddresses lets a server that restarts while the name servers are down find the others.
func (s *Server) rememberAddresses() (stop func()) {
	if s.Disk.FS != nil {
		return func() {}
	}
	path := filepath.Join(s.DataDir, "addresses.json")
	lookup.System.Load(path)
	return lookup.System.Save(path, s.Log)
}

// openSyncMarker returns nil if none was asked for and the system has no place for one.
func openSyncMarker(opts Options, generation uint64) (*syncmarker.Folder, error) {
	if err := disk.Real(opts.Log).MakeDir(opts.DataDir); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	folder, err := syncmarker.Open(opts.SyncMarkerDir, opts.DataDir, generation, opts.Log)
	switch {
	case err == nil:
		return folder, nil
	case opts.SyncMarkerDir != "":
		return nil, fmt.Errorf("--witness-dir: %w; name a folder in memory, such as one under /run", err)
	}
	opts.Log.Warn("there is no witness, so after a restart this server will wait for a leader or for all the others; see --witness-dir", "error", err)
	return nil, nil
}

// open checks the options, and claims the data directory.
func open(opts Options, newFrontend func(*Server) Frontend) (s *Server, err error) {
	if refusal := cmp.Or(pb.ValidName("server", opts.Name), pb.ValidLine("zone", opts.Zone)); refusal != nil {
		return nil, errors.New(refusal.Message)
	}
	if timeout := opts.ElectionTimeout; timeout != 0 && (timeout < 50*time.Millisecond || timeout > 10*time.Second) {
		return nil, fmt.Errorf("the election timeout is %v; it must be from 50ms to 10s", timeout)
	}
	s = &Server{Options: opts, Clock: NewClock(), disk: opts.Disk, standIn: new(standIn), resumed: func() bool { return false }}
	if s.disk.FS == nil {
		s.disk = disk.Real(s.Log)
		s.volume = volume.IDOrPlace(opts.DataDir)
	}
	s.disk.Log = s.Log
	size, _ := s.disk.Space(opts.DataDir)
	s.disk.Budget = cmp.Or(s.disk.Budget, disk.BudgetFor(size))
	s.disk.OpenFiles = stateFiles()
	s.Callers = callers.NewLedger(callers.Limits{Cores: runtime.GOMAXPROCS(0), Connections: maxConnections(), Bytes: maxHeldBytes, Log: s.Log})
	if s.Certs != nil {
		s.Certs.SetBans(s.bans.covers)
	}
	s.Budget = s.newBudget()
	s.front = newFrontend(s)
	s.loopLockPassed = mailbox.NewBell()
	s.dir, err = datadir.OpenWithSyncMarker(s.disk, opts.DataDir, opts.SyncMarker)
	return s, err
}

func (s *Server) serve(ctx context.Context) error {
	s.Self = s.named()
	h, err := s.nextHost()
	if err != nil {
		return err
	}
	s.standIn.stop()
	// The ports open only now. Loading takes seconds, and a node whose connection the kernel has accepted waits for an answer before it tries another
	// server.
	ports, err := s.listen()
	if err != nil {
		return err
	}
	defer ports.close()
	source := snapshot.NewSource(s.disk, s.dir.ScratchDir(), s.dir)
	defer source.Close()
	s.links = s.startLinks(ports.raft, source)
	defer s.links.Close()
	if s.EtcdListen != "" {
		s.keyspace.Store(&storedKeyspace{later: make(chan struct{})})
	}
	stop, err := s.front.Serve(ports.grpc, ports.http)
	if err != nil {
		return err
	}
	defer stop()
	s.Log.Info("serving", "name", s.Name, "address", ports.grpc.Addr().String(), "stage", s.Description().Stage.String())
	for {
		if err := s.settle(h.run(ctx)); err != nil || ctx.Err() != nil {
			return err
		}
		if h, err = s.nextHost(); err != nil {
			return err
		}
	}
}

func (s *Server) startLinks(listener net.Listener, source *snapshot.Source) *transport.Links {
	var dial func(context.Context, string) (net.Conn, error)
	if s.Network != nil {
		dial = s.Network.Dial
	}
	return transport.Start(transport.Options{
		Listener: listener, Callers: s.Callers, Dial: dial, Certs: s.Certs, Log: s.Log, Describe: s.Description,
		Deliver: func(e *wire.Envelope, last bool) { s.host.Load().receive(e, last) },
		Dropped: func(id uint64) { s.Post(func(r *replica.Replica, _ mono.Instant) { r.Unreachable(id) }) },
		Closed:  func(id uint64) { s.Post(func(r *replica.Replica, now mono.Instant) { r.Disconnected(now, id) }) },
		Stranger: func(id uint64, _ string, found *pb.Description) {
			s.Post(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, id, found) })
		},
		Introduced: func(dialer *pb.Description) {
			s.Post(func(r *replica.Replica, now mono.Instant) { r.Introduced(now, dialer) })
		},
		Snapshot: func(_ uint64, conn net.Conn) {
			if err := source.Serve(conn); err != nil {
				s.Log.Debug("a snapshot was not sent whole", "error", err)
			}
		},
	})
}

// Now is the server's clock, which never goes back. It stands still while the machine is suspended, which only makes leases last longer here.
// Nor does it keep up with a time daemon that is hurrying the machine's clock.
func (s *Server) Now() mono.Instant { return s.Clock.Now() }

// NewClock returns a Clock for a Server, which starts at zero.
func NewClock() *leaseclock.Clock[mono.Instant] {
	started := time.Now()
	return leaseclock.ForServer(func() mono.Instant { return mono.Instant(time.Since(started)) }, leaseclock.Raw, leaseclock.Terms{Slack: mono.Slack, Every: timing.Gossip})
}

// Description is what this server tells others about itself. It leaves out the history of reshapes.
func (s *Server) Description() *pb.Description {
	d := s.Status.Load().Description
	return &pb.Description{
		Server: d.Server, Stage: d.Stage, Configuration: d.Configuration, Leader: d.Leader, Term: d.Term,
		CommitIndex: d.CommitIndex, AppliedIndex: d.AppliedIndex, Revision: d.Revision, Download: d.Download, Awaits: d.Awaits,
		Backup: s.dir.Backup(), Asides: s.dir.Asides(), Version: strconv.Itoa(wire.Version), Build: d.Build,
	}
}

func (s *Server) newBudget() *budget.Budget {
	return budget.New(budget.Limits{
		Cores: runtime.GOMAXPROCS(0), BytesPerSecond: cmp.Or(s.WatchRate, DefaultWatchRate),
		Behind: s.lagging.Load,
	})
}

func (s *Server) build() *pb.Build {
	b := wire.Build()
	b.Release = s.Release
	return b
}
