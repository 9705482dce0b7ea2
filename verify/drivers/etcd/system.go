package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sync/semaphore"

	"tenure/client"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// The two ways of keeping shards in etcd. The first is the default, being the one that can carry a
// large fleet.
const (
	leasePerNode  = "node"
	leasePerShard = "shard"
)

// A cluster is etcd as one process of a run sees it.
type cluster struct {
	settings system.Settings
	lookout  func() *lookout     // Started by the first node.
	grants   *semaphore.Weighted // Counts the shards being sought.
	names    sync.Map            // Of members, by id. A learner cannot be asked for them.

	mu      sync.Mutex
	changes []*change // A change's number is its place here, from 1.
}

// onTenureSuffix, after either style, puts Tenure's servers in place of etcd's.
const onTenureSuffix = "-on-tenure"

func open(settings system.Settings) (system.System, error) {
	var tenure bool
	settings.Style, tenure = strings.CutSuffix(settings.Style, onTenureSuffix)
	switch {
	case !slices.Contains([]string{"", leasePerNode, leasePerShard}, settings.Style):
		return nil, fmt.Errorf("etcd has no style %q: choose %s or %s, with or without %s", settings.Style, leasePerNode, leasePerShard, onTenureSuffix)
	case settings.Authority != "":
		return nil, errors.New("etcd is run in plain text only")
	case tenure:
		return openOnTenure(settings)
	case settings.Program != "":
		return nil, errors.New("etcd is built into its driver: change its version in verify/drivers/etcd/go.mod")
	}
	return newCluster(settings, 0)
}

// newCluster is for servers that have etcd's API so many ports after the address that the lab knows them by.
func newCluster(settings system.Settings, shift uint16) (*cluster, error) {
	var source client.Source
	var err error
	if settings.Discovery != "" {
		source, err = client.ParseSource(settings.Discovery)
	}
	maxGrants := int64(maxGrantsOnNodeLeases)
	if settings.Style == leasePerShard {
		maxGrants = maxGrantsOnShardLeases
	}
	return &cluster{
		settings: settings, grants: semaphore.NewWeighted(maxGrants),
		lookout: sync.OnceValue(func() *lookout { return newLookout(settings.Voters, source, shift) }),
	}, err
}

func (c *cluster) Command(s system.Server) (*exec.Cmd, error) {
	return process.Self("serve", "--name", s.Name, "--data-dir", s.DataDir, "--listen", s.Address.String(), "--peer-listen", s.PeerListen.String(),
		"--election-timeout", cmp.Or(os.Getenv("ETCD_ELECTION_TIMEOUT"), electionTimeout(c.settings.Workload.LeaseTTL))), nil
}

// electionTimeout is etcd's default, in milliseconds, unless a lease would not outlast an election. That
// begins up to two timeouts after the leader is lost, and no lease is renewed until it is over. etcd also
// lengthens any lease that is under one and a half timeouts, so its default allows none below 2 s.
func electionTimeout(ttl time.Duration) string {
	return fmt.Sprint(min(time.Second, ttl/4).Milliseconds())
}

var becameLeader = regexp.MustCompile(`became leader at term (\d+)`)

func (c *cluster) Hear(line []byte) (sign system.Sign) {
	if m := becameLeader.FindSubmatch(line); m != nil {
		sign.Elected, _ = strconv.ParseUint(string(m[1]), 10, 64)
	}
	sign.Fetching = bytes.Contains(line, []byte("receiving database snapshot"))
	return sign
}

func peerURL(s system.Server) string { return new(urlOf(s.Peer)).String() }

func (c *cluster) Found(ctx context.Context, servers []system.Server) error {
	var members []string
	for _, s := range servers {
		members = append(members, s.Name+"="+peerURL(s))
	}
	for _, s := range servers {
		if err := tell(ctx, s, members, embed.ClusterStateFlagNew); err != nil {
			return fmt.Errorf("found the cluster at %s: %w", s.Name, err)
		}
	}
	return nil
}

// tell gives a spare the list of members, and so starts etcd in it.
func tell(ctx context.Context, s system.Server, members []string, state string) error {
	return askSpare(ctx, http.MethodPost, s.Address, url.Values{"members": {strings.Join(members, ",")}, "state": {state}})
}
