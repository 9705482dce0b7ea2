// Package server runs a replica: it owns the clock, the goroutines, the sockets and the disks that the
// replica does without, and decides nothing that bears on a promise.
//
//	callers ──▶ inbox ──▶ ┌──────┐ ──▶ log writer, store writer, readers, downloader
//	peers ──────────────▶ │ loop │ ◀── (they report back as events)
//	callers ◀──────────── └──────┘ ──▶ peers
//
// Only the loop (loop.go) touches the replica, and it waits for nothing. A process outlives its
// replicas: installing a snapshot, or giving up a disk, ends one and starts the next from the directory.
// What lasts as long as the process is a server, and what lasts as long as a replica is a host.
package server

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
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/network/lookup"
	"tenure/internal/process/logqueue"
	"tenure/internal/process/mailbox"
	"tenure/internal/process/vmclock"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/server/metrics"
	"tenure/internal/server/sessions"
	"tenure/internal/server/transport"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/snapshot"
	"tenure/internal/storage/syncmarker"
	"tenure/internal/storage/volume"
)

// Options configure a server. Zero values mean the defaults.
type Options struct {
	Name, Zone string
	DataDir    string
	// What the status calls this program.
	Release string
	// Raft listens on the port after Listen's, and HTTP on the one after that.
	Listen, RaftListen, HTTPListen          string
	Advertise, RaftAdvertise, HTTPAdvertise string
	// Where to serve etcd's API, if anywhere.
	//
	// It gains a place for Patroni, Vitess and etcd's locks to run unchanged. It is off because it is one more port to guard, and its callers
	// may take a third of the cores. Turn it on if you have such clients. See journal/serving/keyspace.md.
	EtcdListen, EtcdAdvertise string
	// Nil for plain text.
	//
	// Mutual TLS gains authentication, roles and privacy; a handshake costs about 0.8 ms of a core. It is off because it needs the operator's
	// certificates. Turn it on for any server that listens beyond loopback. See journal/serving/handshakes.md.
	Certs *certs.Store

	// After a restart, settle for a bare majority's word on the disk.
	//
	// It gains service within 0.5 s where a strict server waits for the absent voters. It is off because it loses acknowledged writes if a
	// disk was rolled back. Turn it on only where none can be. See journal/bugs/old-disk-votes.md.
	BareMajority bool
	// Where the sync marker is kept, outside the data directory's volume.
	SyncMarkerDir string

	ElectionTimeout time.Duration
	// The most bytes a second at which to download a snapshot.
	SnapshotRate int64
	// The most bytes a second to send to all watchers and backups together.
	WatchRate int64
	// The most bytes of log to keep for a server that is catching up, however much room the disk has.
	LogLimit int64
	// How many bytes of the log stay in memory for followers.
	LogCache int
	Log      *slog.Logger
	// How long a leader stays in each phase of a reshape, so that a test can aim a fault at it.
	//
	// It gains faults that land in phases which otherwise last milliseconds; how many more was not measured. It is off because it only slows
	// a reshape. Turn it on in tests alone. See journal/proof/faults.md.
	Linger time.Duration

	// The machine that it runs on, if that is not the real one. The disk is given the server's Log.
	Disk       disk.Disk
	SyncMarker datadir.SyncMarker
	Network    Network
	VMClock    string // The path of the device that has the machine's vmclock.Generation.
}

// A Network has the ports that a server listens on, and those that it dials.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

const DefaultSnapshotRate = 500 << 20

type server struct {
	Options
	self      *pb.Server
	listening net.Addr // For gRPC. It is nil until the ports are open.
	started   time.Time
	disk      disk.Disk
	dir       *datadir.Dir
	links     *transport.Links
	callers   *callers.Ledger
	metrics   *metrics.Metrics
	itself    *callers.Conn
	budget    *budget.Budget
	standIn   *standIn

	loopLock       mailbox.LoopLock // See loop.go.
	loopLockPassed mailbox.Bell     // To the goroutine in run.
	backedUpAt     atomic.Int64     // In Unix seconds; see NoteBackup.

	host     atomic.Pointer[host] // The newest, which may have ended.
	status   atomic.Pointer[replica.Status]
	bans     knownBans
	keyspace latestKeyspace
	inbox    inbox
	sessions sessionTable
	poller   *sessions.Poller

	volume  uint64      // The id of the data directory's.
	resumed func() bool // Whether the machine has been resumed from an image of its memory since the sync marker was read.
}

// Run serves until ctx ends, and then hands over and stops. It returns early only if the server cannot
// go on, as when its disk fails.
func Run(ctx context.Context, opts Options) error {
	log, closeLog := logqueue.New(cmp.Or(opts.Log, slog.Default()))
	defer closeLog()
	opts.Log = log
	generation := vmclock.Open(cmp.Or(opts.VMClock, vmclock.Device))
	defer generation.Close()
	for {
		if err := runInGeneration(ctx, opts, generation); !errors.Is(err, errResumed) {
			return err
		}
		log.Warn("this machine has been resumed from an image of its memory, so the server starts again as it would after a reboot")
	}
}

// errResumed means that all which the server remembers may be old, its sync marker included.
var errResumed = errors.New("the machine has been resumed from an image")

// runInGeneration returns errResumed once the machine's generation has changed.
func runInGeneration(ctx context.Context, opts Options, generation *vmclock.Generation) error {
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
		s, err := open(opts)
		if err != nil {
			return err
		}
		s.standIn = between
		s.resumed = func() bool { return generation.Read() != began }
		if err := s.serveOrMend(ctx, mended < maxMends); !errors.Is(err, errStateDamaged) {
			return errors.Join(err, s.dir.Close())
		}
		_ = s.dir.Close() // It would repeat the damage.
		if ctx.Err() != nil {
			return nil
		}
	}
}

// rememberAddresses lets a server that restarts while the name servers are down find the others.
func (s *server) rememberAddresses() (stop func()) {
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
func open(opts Options) (s *server, err error) {
	if refusal := cmp.Or(pb.ValidName("server", opts.Name), pb.ValidLine("zone", opts.Zone)); refusal != nil {
		return nil, errors.New(refusal.Message)
	}
	if timeout := opts.ElectionTimeout; timeout != 0 && (timeout < 50*time.Millisecond || timeout > 10*time.Second) {
		return nil, fmt.Errorf("the election timeout is %v; it must be from 50ms to 10s", timeout)
	}
	s = &server{Options: opts, started: time.Now(), disk: opts.Disk, standIn: new(standIn), resumed: func() bool { return false }}
	if s.disk.FS == nil {
		s.disk = disk.Real(s.Log)
		s.volume = volume.ID(opts.DataDir)
	}
	s.disk.Log = s.Log
	size, _ := s.disk.Space(opts.DataDir)
	s.disk.Budget = cmp.Or(s.disk.Budget, disk.BudgetFor(size))
	s.disk.OpenFiles = stateFiles()
	s.callers = callers.NewLedger(callers.Limits{Cores: runtime.GOMAXPROCS(0), Connections: maxConnections(), Bytes: maxHeldBytes, Log: s.Log})
	if s.Certs != nil {
		s.Certs.SetBans(s.bans.covers)
	}
	s.itself = ownConn(s.callers)
	s.budget = s.newBudget()
	s.metrics = metrics.New(s.reading)
	s.loopLockPassed = mailbox.NewBell()
	s.dir, err = datadir.OpenWithSyncMarker(s.disk, opts.DataDir, opts.SyncMarker)
	return s, err
}

func (s *server) serve(ctx context.Context) error {
	s.self = s.named()
	h, err := s.nextHost()
	if err != nil {
		return err
	}
	s.standIn.stop()
	// Only now. Loading takes seconds, and a node whose connection the kernel has accepted waits before it tries another server.
	ports, err := s.listen()
	if err != nil {
		return err
	}
	defer ports.close()
	s.listening = ports.grpc.Addr()
	source := snapshot.NewSource(s.disk, s.dir.ScratchDir(), s.dir)
	defer source.Close()
	s.links = s.startLinks(ports.raft, source)
	defer s.links.Close()
	poller, err := sessions.Start(s.openPolled, s.rouse)
	if err != nil {
		return err
	}
	s.poller = poller
	defer poller.Close()
	defer s.startGRPC(ports.grpc, poller)()
	defer s.startHTTP(ports.http)()
	stopEtcd, err := s.startEtcd()
	if err != nil {
		return err
	}
	defer stopEtcd()
	s.Log.Info("serving", "name", s.Name, "address", ports.grpc.Addr().String(), "stage", s.description().Stage.String())
	for {
		if err := s.settle(h.run(ctx)); err != nil || ctx.Err() != nil {
			return err
		}
		if h, err = s.nextHost(); err != nil {
			return err
		}
	}
}

func (s *server) startLinks(listener net.Listener, source *snapshot.Source) *transport.Links {
	post := func(event event) { s.host.Load().post(event) }
	var dial func(context.Context, string) (net.Conn, error)
	if s.Network != nil {
		dial = s.Network.Dial
	}
	return transport.Start(transport.Options{
		Listener: listener, Callers: s.callers, Dial: dial, Certs: s.Certs, Log: s.Log, Describe: s.description,
		Deliver: func(e *wire.Envelope, last bool) { s.host.Load().receive(e, last) },
		Dropped: func(id uint64) { post(func(r *replica.Replica, _ mono.Instant) { r.Unreachable(id) }) },
		Closed:  func(id uint64) { post(func(r *replica.Replica, now mono.Instant) { r.Disconnected(now, id) }) },
		Stranger: func(id uint64, _ string, found *pb.Description) {
			post(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, id, found) })
		},
		Introduced: func(dialer *pb.Description) {
			post(func(r *replica.Replica, now mono.Instant) { r.Introduced(now, dialer) })
		},
		Snapshot: func(_ uint64, conn net.Conn) {
			if err := source.Serve(conn); err != nil {
				s.Log.Debug("a snapshot was not sent whole", "error", err)
			}
		},
	})
}

// now never goes back. If the machine is suspended it stands still, which only makes leases last longer here.
func (s *server) now() mono.Instant { return mono.Instant(time.Since(s.started)) }

// description leaves out the history.
func (s *server) description() *pb.Description {
	d := s.status.Load().Description
	return &pb.Description{
		Server: d.Server, Stage: d.Stage, Configuration: d.Configuration, Leader: d.Leader, Term: d.Term,
		CommitIndex: d.CommitIndex, AppliedIndex: d.AppliedIndex, Revision: d.Revision, Download: d.Download, Awaits: d.Awaits,
		Backup: s.dir.Backup(), Asides: s.dir.Asides(), Version: strconv.Itoa(wire.Version), Build: d.Build,
	}
}

type ports struct{ grpc, raft, http net.Listener }

// addresses are where the three ports listen.
func (s *server) addresses() (grpc, raft, http string) {
	return s.Listen, cmp.Or(s.RaftListen, addToPort(s.Listen, 1)), cmp.Or(s.HTTPListen, addToPort(s.Listen, 2))
}

// named is this server as others are to know it.
func (s *server) named() *pb.Server {
	grpc, raft, http := s.addresses()
	return &pb.Server{
		Name: s.Name, Zone: s.Zone, Address: cmp.Or(s.Advertise, s.advertised(grpc)),
		RaftAddress: cmp.Or(s.RaftAdvertise, s.advertised(raft)), HttpAddress: cmp.Or(s.HTTPAdvertise, s.advertised(http)),
	}
}

func (s *server) listen() (p ports, err error) {
	grpc, raft, http := s.addresses()
	for _, port := range []struct {
		purpose, address string
		listener         *net.Listener
	}{{"gRPC", grpc, &p.grpc}, {"Raft", raft, &p.raft}, {"HTTP", http, &p.http}} {
		if *port.listener, err = s.listenAt(port.address); err != nil {
			p.close()
			return p, fmt.Errorf("listen for %s: %w; stop what is there, or choose another address", port.purpose, err)
		}
	}
	return p, nil
}

func (s *server) listenAt(address string) (net.Listener, error) {
	if s.Network != nil {
		return s.Network.Listen(address)
	}
	own, err := lookup.System.Own(address)
	if err != nil {
		return nil, err
	}
	return net.Listen("tcp", own.String())
}

// advertised takes the host of --advertise, or of the address itself. If that is every interface, the
// host is left for whoever reaches this server to fill in.
func (s *server) advertised(listen string) string {
	host, port, _ := net.SplitHostPort(listen)
	if named, _, err := net.SplitHostPort(s.Advertise); err == nil {
		host = named
	} else if net.ParseIP(host).IsUnspecified() {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

func addToPort(address string, offset int) string {
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.Atoi(port)
	if err != nil {
		return address // For net.Listen to complain about.
	}
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}

func (p ports) close() {
	for _, listener := range []net.Listener{p.grpc, p.raft, p.http} {
		if listener != nil {
			listener.Close()
		}
	}
}
