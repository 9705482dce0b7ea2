package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"tenure/verify/lab/system"
)

// movingTime is how long a stopping server goes on serving, so that its nodes have left when it ends.
const movingTime = 3 * time.Second

// serve runs one etcd server until it is told to stop.
//
// The lab starts a server first and names it in a change afterwards, while etcd must be told its
// cluster when it starts. So a server with an empty directory first waits, as a spare, for that list.
func serve(args []string) int {
	var s system.Server
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	flags.StringVar(&s.Name, "name", "", "the server's name")
	flags.StringVar(&s.DataDir, "data-dir", "", "its directory")
	flags.TextVar(&s.Address, "listen", netip.AddrPort{}, "IP:PORT for nodes; the next two ports are used too")
	flags.TextVar(&s.PeerListen, "peer-listen", netip.AddrPort{}, "where to listen for other servers, if not on the next port")
	electionMs := flags.Uint("election-timeout", 1000, "in milliseconds")
	_ = flags.Parse(args[1:]) // It exits on an error.
	s.Peer = portAfter(s.Address, 1)
	s.PeerListen = cmp.Or(s.PeerListen, s.Peer)

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	if err := runEtcd(ctx, s, *electionMs); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "etcd:", err)
		return 1
	}
	return 0
}

func portAfter(a netip.AddrPort, n uint16) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr(), a.Port()+n)
}

func urlOf(a netip.AddrPort) url.URL { return url.URL{Scheme: "http", Host: a.String()} }

// configure lifts the limits that would hold etcd back.
func configure(s system.Server, electionMs uint) *embed.Config {
	c := embed.NewConfig()
	c.Name, c.Dir = s.Name, s.DataDir
	c.ListenClientUrls, c.AdvertiseClientUrls = []url.URL{urlOf(s.Address)}, []url.URL{urlOf(s.Address)}
	c.ListenPeerUrls, c.AdvertisePeerUrls = []url.URL{urlOf(s.PeerListen)}, []url.URL{urlOf(s.Peer)}
	c.InitialCluster = c.InitialClusterFromName(s.Name)
	c.PeerTLSInfo.LocalAddr = s.Address.Addr().String() // So that a cut catches its outgoing connections.

	c.ElectionMs = electionMs
	c.TickMs = min(c.TickMs, electionMs/5) // As long as it may be: three missed ticks put keep-alives on a slow path.
	c.QuotaBackendBytes = 32 << 30         // Room for every revision of a run, so that it never has to compact.
	c.MaxTxnOps = 4 * maxBatch             // Nested transactions count against their parent's allowance.
	c.MaxLearners = 7
	c.StrictReconfigCheck = false // Or it refuses changes for 5 s after any server connects.
	// 25 s of 20,000 writes a second. With the default 5,000, a newcomer's snapshot is out of date on arrival.
	c.SnapshotCatchUpEntries = 500_000
	// Under load it would otherwise spend its time logging that it is under load.
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Minute, time.Minute
	c.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(spareStatus)}
	return c
}

// spareStatus keeps the lab's polling from crashing etcd, which panics if it is asked for its status
// just after it has been removed.
func spareStatus(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (answer any, err error) {
	if info.FullMethod == pb.Maintenance_Status_FullMethodName {
		defer func() {
			if recover() != nil {
				err = rpctypes.ErrGRPCStopped
			}
		}()
	}
	return handle(ctx, request)
}

func runEtcd(ctx context.Context, s system.Server, electionMs uint) error {
	config := configure(s, electionMs)
	if _, err := os.Stat(filepath.Join(s.DataDir, "member", "wal")); err != nil {
		told, err := awaitCluster(ctx, s.Address)
		if err != nil {
			return err
		}
		config.InitialCluster, config.ClusterState = told.Get("members"), told.Get("state")
	}
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	select {
	case err = <-etcd.Err():
		return err
	case <-ctx.Done():
		// Close would shut its nodes out for seconds before it handed over. An operator moves the leader first.
		_ = etcd.Server.TryTransferLeadershipOnShutdown() // If it fails, there is an election.
		time.Sleep(movingTime)
	case <-etcd.Server.StopNotify(): // It was removed. The lab decides when the process ends.
	}
	etcd.Close()
	<-ctx.Done()
	return nil
}

// awaitCluster answers GET, to show that the spare is there, until a POST names its cluster.
func awaitCluster(ctx context.Context, address netip.AddrPort) (url.Values, error) {
	listener, err := net.Listen("tcp", portAfter(address, 2).String())
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	told := make(chan url.Values, 1)
	spare := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			select {
			case told <- r.URL.Query():
			default:
			}
		}
	})}
	spare.SetKeepAlivesEnabled(false)
	go spare.Serve(listener)
	select {
	case values := <-told:
		return values, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func askSpare(ctx context.Context, method string, address netip.AddrPort, query url.Values) error {
	u := urlOf(portAfter(address, 2))
	u.RawQuery = query.Encode()
	request, err := http.NewRequestWithContext(ctx, method, u.String(), nil)
	if err != nil {
		return err
	}
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
