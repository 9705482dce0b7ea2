package host

import (
	"context"
	"log/slog"
	"net"
	"time"

	"tenure/internal/network/certs"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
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

// DefaultWatchRate leaves over half of a link of 10 Gbit/s to the leases.
const DefaultWatchRate = 500 << 20
