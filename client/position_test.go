package client_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A replica stands for the shard "orders", and releases each lease when that ends.
type replica struct {
	*client.Node
	position, delay atomic.Int64
}

// replica sends its name to leaders whenever it is granted the shard.
func (c *cluster) replica(t *testing.T, name string, position int64, maxLag *uint64, leaders chan<- string) *replica {
	r := &replica{}
	r.position.Store(position)
	r.Node = c.join(t, client.Config{
		Name: name, TTL: time.Minute, Margin: time.Second, Tuning: client.Tuning{HeartbeatInterval: 10 * time.Second},
		Position: func(context.Context, string) (uint64, error) {
			time.Sleep(time.Duration(r.delay.Load()))
			return uint64(r.position.Load()), nil
		},
		OnLease: func(l *client.Lease) {
			leaders <- name
			<-l.Context().Done()
			_ = l.Release(context.Background())
		},
	})
	check(t, r.Stand(patient(t), client.Candidacy{Shard: "orders", MaxLag: maxLag}))
	return r
}

func (r *replica) awaitKnown(t *testing.T, position uint64) {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(20 * time.Millisecond) {
		answer, _ := r.Do(ctx, pb.CallOf(&pb.GetLeaseRequest{Shard: "orders", Explain: true}))
		if answer.GetLease().GetKnownPosition() == position {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("the known position never comes to be %d: %v", position, answer)
		}
	}
}

func TestAHolderThatHasWithdrawnStillGivesItsPosition(t *testing.T) {
	leaders := make(chan string, 9)
	primary := newCluster(t).replica(t, "primary", 100, new(uint64(10)), leaders)
	receive(t, leaders)
	check(t, primary.Withdraw(patient(t), "orders"))
	primary.position.Store(200)
	primary.awaitKnown(t, 200)
}

func TestAReplicaThatIsSlowToFindItsPositionIsWaitedFor(t *testing.T) {
	c, leaders := newCluster(t), make(chan string, 9)
	primary := c.replica(t, "primary", 100, nil, leaders)
	receive(t, leaders)
	c.replica(t, "behind", 5, nil, leaders)
	c.replica(t, "slow", 100, nil, leaders).delay.Store(int64(1500 * time.Millisecond))
	check(t, primary.Close(patient(t)))
	if next := receive(t, leaders); next != "slow" {
		t.Errorf("the shard went to %s", next)
	}
}

func TestCloseTellsTheLastPosition(t *testing.T) {
	c, leaders := loneCluster(t), make(chan string, 9)
	primary := c.replica(t, "primary", 100, new(uint64(10)), leaders)
	receive(t, leaders)
	standby := c.replica(t, "standby", 100, new(uint64(10)), leaders)
	primary.position.Store(200)
	check(t, primary.Close(patient(t)))
	standby.awaitKnown(t, 200)
}

// bids keeps what a node has bid.
type bids struct {
	mu   sync.Mutex
	made []*pb.BidRequest_Bid
}

func (b *bids) Started(op *client.Op) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.made = append(b.made, op.Call.GetBid().GetBids()...)
}
func (*bids) Finished(*client.Op)     {}
func (*bids) Lease(client.LeaseEvent) {}

func TestCloseReleasesNoShardWithoutItsLastPosition(t *testing.T) {
	var told bids
	primary := loneCluster(t).join(t, client.Config{
		Name: "primary", TTL: time.Minute, Margin: time.Millisecond, Tuning: client.Tuning{Observer: &told},
		Progress: func(ctx context.Context, shard string) (client.Position, error) {
			switch shard {
			case "down":
				return client.Position{}, client.ErrReplicaDown
			case "restarting":
				return client.Position{Offset: 1}, errors.New("connection refused")
			case "slow":
				<-ctx.Done()
			}
			return client.Position{Epoch: 1, Offset: 200}, ctx.Err()
		},
	})
	tokens := map[string]uint64{}
	for _, shard := range []string{"quick", "slow", "down", "restarting"} {
		tokens[shard] = acquire(t, primary, shard).Token()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_ = primary.Close(ctx) // A busy machine may leave the releases too little time.
	told.mu.Lock()
	defer told.mu.Unlock()
	want := map[string]*pb.BidRequest_Bid{
		"quick": {Shard: "quick", Epoch: new(uint64(1)), Position: 200, Last: true, CanvassedAt: tokens["quick"]},
		"slow":  {Shard: "slow", Decline: true, Last: true, Unread: true, CanvassedAt: tokens["slow"]},

		"restarting": {Shard: "restarting", Decline: true, Last: true, Unread: true, CanvassedAt: tokens["restarting"]},
	}
	last := map[string]*pb.BidRequest_Bid{}
	for _, bid := range told.made {
		last[bid.Shard] = bid
	}
	if !maps.EqualFunc(last, want, func(a, b *pb.BidRequest_Bid) bool { return proto.Equal(a, b) }) {
		t.Errorf("the last bids were %v", last)
	}
}

// The primary's process ends as soon as it has released, and its last reading is slow.
func TestEachPlannedReleaseWaitsForTheLastPosition(t *testing.T) {
	for _, name := range []string{"Close", "a drain", "an ended context"} {
		t.Run(name, func(t *testing.T) {
			c := loneCluster(t)
			var stopped atomic.Bool
			primary := c.join(t, client.Config{Name: "primary", TTL: time.Minute, Margin: time.Millisecond, Position: func(ctx context.Context, _ string) (uint64, error) {
				if !stopped.Load() {
					return 100, nil
				}
				time.Sleep(1300 * time.Millisecond)
				return 200, ctx.Err()
			}})
			lease := acquire(t, primary, "orders")
			standby := c.replica(t, "standby", 100, new(uint64(10)), make(chan string, 9))
			if name == "a drain" {
				_, err := c.Nodes.Drain(patient(t), &pb.DrainRequest{Node: "primary"})
				check(t, err)
				receive(t, lease.Yield())
			}
			stopped.Store(true)
			switch name {
			case "Close":
				check(t, primary.Close(patient(t)))
			case "a drain":
				check(t, lease.Release(patient(t)))
			default:
				_ = lease.ReleaseAs(lease.Context(), client.Planned) // Which ends that context.
				time.Sleep(100 * time.Millisecond)
				check(t, lease.ReleaseAs(patient(t), client.Planned))
			}
			primary.Drop()
			standby.awaitKnown(t, 200)
		})
	}
}

func TestAReleaseForADrainIsRecordedAsAHandoverThoughItGivesNoReason(t *testing.T) {
	c, leaders := loneCluster(t), make(chan string, 9)
	lease := acquire(t, c.join(t, client.Config{Name: "primary", TTL: time.Minute}), "orders")
	c.replica(t, "standby", 100, nil, leaders)
	_, err := c.Nodes.Drain(patient(t), &pb.DrainRequest{Node: "primary"})
	check(t, err)
	receive(t, lease.Yield())
	check(t, lease.Release(patient(t)))
	ends, err := c.Leases.Failovers(patient(t), &pb.FailoversRequest{Shard: "orders"})
	check(t, err)
	if len(ends.Failovers) != 1 || ends.Failovers[0].Cause != pb.Failover_HANDED_OVER {
		t.Error(ends)
	}
}

func TestCloseHurriesAReleaseThatHasBegun(t *testing.T) {
	var told bids
	var led atomic.Bool
	var once sync.Once
	reading := make(chan struct{})
	primary := loneCluster(t).join(t, client.Config{
		Name: "primary", TTL: time.Minute, Margin: time.Millisecond, Tuning: client.Tuning{Observer: &told},
		Progress: func(ctx context.Context, _ string) (client.Position, error) {
			if !led.Load() {
				return client.Position{}, nil
			}
			once.Do(func() { close(reading) })
			<-ctx.Done()
			return client.Position{}, ctx.Err()
		},
		OnLease: func(lease *client.Lease) {
			led.Store(true)
			_ = lease.ReleaseAs(context.Background(), client.Planned)
		},
	})
	check(t, primary.Stand(patient(t), client.Candidacy{Shard: "slow"}))
	<-reading
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_ = primary.Close(ctx)
	told.mu.Lock()
	defer told.mu.Unlock()
	if !slices.ContainsFunc(told.made, (*pb.BidRequest_Bid).GetUnread) {
		t.Errorf("the bids were %v", told.made)
	}
}
