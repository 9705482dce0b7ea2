// Package watchtest has real hubs that a test feeds in place of Raft, and real gRPC in front of them. It is for a synctest bubble.
package watchtest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/network/routes"
	"tenure/internal/server/budget"
	"tenure/internal/server/watch"
)

// The compressor makes a channel when it is first used, which must not belong to any one bubble.
func init() {
	page := &routes.Writer{}
	for i := range 100 {
		page.Add([]byte(strings.Repeat(fmt.Sprint(i%10), pb.MaxNameBytes)), nil, nil, 0)
	}
	page.Page()
}

// A Cluster has a log, which each of its servers applies at once unless it is kept from that.
type Cluster struct {
	Servers []*Server
	// The prefix of every caller's certificate, if it has one.
	Fence atomic.Pointer[string]

	t      *testing.T
	mu     sync.Mutex
	log    []*state.Update
	config *pb.Configuration
	leader string
	term   uint64
}

// An Ailment is what is wrong with a server.
type Ailment int

const (
	Well    Ailment = iota
	Lagging         // It hears the leader, and applies nothing.
	CutOff          // From the other servers, and not from callers.
	Dark            // It has lost power.
)

type Server struct {
	Name string
	// How many scans of the store it has begun, and how often it has asked the leader.
	Scans, Confirms atomic.Int64
	// How many nanoseconds the leader's answers take to reach it.
	Delay atomic.Int64

	cluster *Cluster
	budget  *budget.Budget
	port    port

	// Under the cluster's lock.
	ailment Ailment
	applied int
	store   records // Replaced, and never changed.
	hub     *watch.Hub
	stop    context.CancelFunc
}

// BytesPerSecond is each server's limit for its watchers.
const BytesPerSecond = 10 << 20

// NewCluster starts three servers at revision 1, of which the first leads.
func NewCluster(t *testing.T) *Cluster {
	c := &Cluster{t: t, log: []*state.Update{{Head: &wire.Head{Revision: 1}}}}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // For all that has been stopped to notice.
	c.Reshape(c.AddServer(), c.AddServer(), c.AddServer())
	return c
}

// AddServer starts one from a snapshot of the present state.
func (c *Cluster) AddServer() *Server {
	s := &Server{Name: fmt.Sprint("s", len(c.Servers)+1), cluster: c, store: records{}}
	s.budget = budget.New(budget.Limits{Cores: 4, BytesPerSecond: BytesPerSecond, Behind: func() bool { return false }})
	s.Restart()
	s.listen()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Servers = append(c.Servers, s)
	return s
}

// Reshape makes these the voters, and the first of them the leader.
func (c *Cluster) Reshape(voters ...*Server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config = &pb.Configuration{ClusterId: "ours", Number: c.config.GetNumber() + 1}
	for _, s := range voters {
		c.config.Servers = append(c.config.Servers, s.self())
	}
	c.leader = voters[0].Name
	c.term++
}

// BeginSwap makes learners of some servers, and marks all the voters as leaving.
func (c *Cluster) BeginSwap(newcomers ...*Server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config = proto.CloneOf(c.config)
	c.config.Number++
	for _, s := range c.config.Servers {
		s.Leaving = true
	}
	for _, s := range newcomers {
		learner := s.self()
		learner.Role, learner.Joining = pb.Learner, true
		c.config.Servers = append(c.config.Servers, learner)
	}
}

// Grant gives shards to a node, or with no name makes them vacant. It returns the last revision.
func (c *Cluster) Grant(node string, shards ...string) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	u := &state.Update{Head: &wire.Head{Revision: c.revision() + 1}} // After a write of metadata.
	for _, shard := range shards {
		u.Head.Revision++
		change := lease.HolderChange{Revision: u.Head.Revision, Shard: shard}
		if node != "" {
			change = lease.HolderChange{Revision: u.Head.Revision, Shard: shard, Token: u.Head.Revision, Holder: node, Address: node + ":5432", TTL: time.Second}
		}
		u.Holders = append(u.Holders, change)
		u.Shards = append(u.Shards, lease.RecordOf(&wire.Shard{Name: shard, Token: change.Token, Holder: node, Address: change.Address, TtlNs: int64(change.TTL)}))
	}
	return c.commit(u)
}

// PutBack restarts every server without the history that followed a revision.
func (c *Cluster) PutBack(revision uint64) {
	c.mu.Lock()
	c.log = slices.DeleteFunc(c.log, func(u *state.Update) bool { return u.Head.Revision > revision })
	for _, s := range c.Servers {
		s.stop()
		s.store = records{}
		s.applied = 0
	}
	c.mu.Unlock()
	for _, s := range c.Servers {
		s.Restart()
	}
}

// AcceptLoss makes the revision leap, as an operator's acceptance of lost history does.
func (c *Cluster) AcceptLoss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	leapt := c.revision() + 1<<40
	c.commit(&state.Update{Head: &wire.Head{Revision: leapt, LossAcceptedAt: leapt}})
}

func (c *Cluster) commit(u *state.Update) uint64 {
	u.Head.LossAcceptedAt = max(u.Head.LossAcceptedAt, c.log[len(c.log)-1].Head.LossAcceptedAt)
	u.Head.Applied = &wire.EntryID{Index: uint64(len(c.log))}
	c.log = append(c.log, u)
	for _, s := range c.Servers {
		s.apply()
	}
	return c.revision()
}

func (c *Cluster) revision() uint64 { return c.log[len(c.log)-1].Head.Revision }

// Changes returns every one in the log.
func (c *Cluster) Changes() (all []lease.HolderChange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.log {
		all = append(all, u.Holders...)
	}
	return all
}

func (s *Server) self() *pb.Server {
	return &pb.Server{Name: s.Name, Address: s.Name + ":1", Id: uint64(slices.Index(s.cluster.Servers, s) + 1), Role: pb.Voter}
}

func (s *Server) apply() {
	for ; s.ailment == Well && s.applied < len(s.cluster.log); s.applied++ {
		u := s.cluster.log[s.applied]
		s.store = maps.Clone(s.store)
		if _, err := state.NewStorer().Store(s.store, u); err != nil {
			s.cluster.t.Error(err)
		}
		if s.hub != nil {
			s.hub.Applied(u)
		}
	}
}

// Suffer replaces the server's ailment.
func (s *Server) Suffer(a Ailment) {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.ailment = a
	s.apply()
}

// Restart leaves the server well and up to date, with no memory of any change.
func (s *Server) Restart() {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	if s.stop != nil {
		s.stop()
	}
	s.hub = nil
	s.ailment = Well
	s.apply()
	s.hub = watch.NewHub(watch.Host{
		Budget: s.budget, Store: liveStore{server: s}, Confirm: s.confirm, Describe: s.describe,
		OpenView:  func() watch.View { return view{read(s, &s.store), &s.Scans} },
		Patience:  func() time.Duration { return timing.CallTimeout },
		RetryHint: func() time.Duration { return timing.MinRetryHint },
	}, s.cluster.log[len(s.cluster.log)-1].Head)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(s.cluster.t.Context())
	go s.hub.Run(ctx)
}

func read[T any](s *Server, field *T) T {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	return *field
}

func (s *Server) Hub() *watch.Hub { return read(s, &s.hub) }

func (s *Server) confirm(context.Context) (uint64, *pb.Refusal) {
	s.Confirms.Add(1)
	for began := time.Now(); time.Since(began) < timing.CallTimeout; {
		if time.Sleep(time.Millisecond); read(s, &s.ailment) < CutOff {
			log := read(s, &s.cluster.log)
			time.Sleep(time.Duration(s.Delay.Load()))
			return uint64(len(log) - 1), nil
		}
	}
	return 0, pb.Refuse(pb.Reason_NO_QUORUM, "no leader answers").After(timing.MinRetryHint)
}

func (s *Server) describe() *pb.Description {
	c := s.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	return &pb.Description{Server: s.self(), Stage: pb.Description_MEMBER, Configuration: c.config, Leader: c.leader, Term: c.term}
}

type records map[string][]byte

func (r records) Set(key, value []byte) { r[string(key)] = slices.Clone(value) }
func (r records) Delete(key []byte)     { delete(r, string(key)) }

func (r records) Get(key []byte) ([]byte, bool, error) {
	value, found := r[string(key)]
	return value, found, nil
}

func (r records) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if string(from) <= key && key < string(to) && !visit([]byte(key), r[key]) {
			break
		}
	}
	return nil
}

// A liveStore is only asked for its head.
type liveStore struct {
	state.Reader
	server *Server
}

func (l liveStore) Get(key []byte) ([]byte, bool, error) {
	return read(l.server, &l.server.store).Get(key)
}

type view struct {
	records
	scans *atomic.Int64
}

func (v view) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	v.scans.Add(1)
	return v.records.Scan(from, to, visit)
}

func (view) Close() {}

// Shards returns so many names with the prefix.
func Shards(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}
