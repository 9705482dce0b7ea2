package etcd

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/server/callers"
	"tenure/verify/bubble"
)

// A keeper answers every call at once, unless its share is full, and counts the keep-alives of lease 1.
type keeper struct {
	leader
	room chan struct{} // Closed while there is some.
	kept atomic.Int64
}

func (k *keeper) Submit(ctx context.Context, call *pb.Call) <-chan *pb.Answer {
	if call.GetKeyspace().Lease == 1 {
		k.kept.Add(1)
	} else if k.room != nil {
		<-k.room
	}
	return answered(&pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: &pb.KeyspaceResponse{Ttl: 2}}})
}

// flood has a connection send calls of a millisecond for as long as it is read.
func flood(t *testing.T, g *connection, read *atomic.Int64) {
	t.Cleanup(func() { g.account.Close() })
	go func() {
		for ; g.awaitTurn() == nil; read.Add(1) {
			g.account.Spend(time.Millisecond)
		}
	}()
}

func TestAllConnectionsTogetherKeepToTheBudgetAndAQuietOneWaitsOneRound(t *testing.T) {
	for nodes, perSecond := range map[int]int64{0: 1000, 1: 998, wholeFleet / 2: 500, wholeFleet: 1000 / markup, 10 * wholeFleet: 1000 / markup} {
		bubble.Test(t, func(t *testing.T) {
			const flooders = 20
			d := openOn(t, &keeper{}, 3)
			d.GiveWay(nodes)
			var read atomic.Int64
			for range flooders {
				flood(t, connectionOf(calling(t, d)), &read)
			}
			time.Sleep(10 * time.Second)
			if got := read.Load() / 10; got < perSecond*9/10 || got > perSecond*11/10 {
				t.Errorf("%d calls were read each second, and the budget pays for %d", got, perSecond)
			}
			began, round := time.Now(), (flooders+1)*time.Second/time.Duration(perSecond)
			if err := connectionOf(calling(t, d)).awaitTurn(); err != nil || time.Since(began) > round || time.Since(d.HeardThrough()) > round {
				t.Errorf("a newcomer waited %v, and the gateway is %v behind: %v", time.Since(began), time.Since(d.HeardThrough()), err)
			}
		})
	}
}

func TestAConnectionIsNotReadWhileItsCallWaitsForRoomAndTheLeaderIsTold(t *testing.T) {
	k := &keeper{room: make(chan struct{})}
	d := openOn(t, k, 64)
	ctx, turn := calling(t, d), make(chan error)
	g := connectionOf(ctx)
	go read(ctx, d)
	for g.waiting.TryLock() {
		g.waiting.Unlock()
		time.Sleep(time.Millisecond)
	}
	go func() { turn <- g.awaitTurn() }()
	for time.Since(d.HeardThrough()) < 50*time.Millisecond {
		select {
		case <-turn:
			t.Fatal("the connection was read")
		case <-time.After(time.Millisecond):
		}
	}
	close(k.room)
	if err := <-turn; err != nil {
		t.Error(err)
	}
}

func TestOnlyALeaseWhoseConnectionIsLeftUnreadIsKeptAliveByTheGateway(t *testing.T) {
	for _, floods := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			k := &keeper{}
			d := openOn(t, k, 1)
			ctx := calling(t, d)
			if _, err := d.keepAlive(ctx, 1); err != nil {
				t.Fatal(err)
			}
			flooder := connectionOf(ctx)
			if !floods {
				flooder = connectionOf(calling(t, d))
			}
			flood(t, flooder, new(atomic.Int64))
			for range 10 {
				before := k.kept.Load()
				if time.Sleep(1500 * time.Millisecond); (k.kept.Load() > before) != floods {
					t.Fatalf("its own connection floods: %t; %d keep-alives, and then %d", floods, before, k.kept.Load())
				}
			}
		})
	}
}

func TestAConnectionThatIsLeftUnreadKeepsAHundredLeases(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		k := &keeper{}
		d := openOn(t, k, 1)
		ctx := calling(t, d)
		for id := int64(100); id > 0; id-- {
			if _, err := d.keepAlive(ctx, id); err != nil {
				t.Fatal(err)
			}
		}
		flood(t, connectionOf(ctx), new(atomic.Int64))
		if time.Sleep(2 * time.Second); k.kept.Load() == 1 {
			t.Errorf("its last lease was left to run out")
		}
	})
}

func TestOneConnectionsDebtIsNotEverybodys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &keeper{}, 3)
		debtor, began := connectionOf(calling(t, d)), time.Now()
		debtor.owed.Add(int64(10 * time.Second))
		paid := make(chan error)
		go func() { paid <- debtor.awaitTurn() }()
		synctest.Wait()
		if err := connectionOf(calling(t, d)).awaitTurn(); err != nil || time.Since(began) > 50*time.Millisecond {
			t.Errorf("another connection waited %v: %v", time.Since(began), err)
		}
		if err := <-paid; err != nil || time.Since(began) < 9*time.Second {
			t.Errorf("the debtor waited %v: %v", time.Since(began), err)
		}
	})
}

func TestACallerThatWaitsBehindItselfKeepsItsOwnLeasesAndPutsOffNobodyElses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		k, ledger := &keeper{}, callers.NewLedger(callers.Limits{Cores: 64, Connections: 10_000, Bytes: 1 << 30})
		d := openOn(t, k, 1)
		d.GiveWay(wholeFleet)
		connect := func() *connection {
			end, _ := net.Pipe()
			account := ledger.Enter(end)
			account.Claim("team")
			return d.newConnection(account, access{})
		}
		holder := connect()
		if _, err := d.keepAlive(holder.calling(t.Context()), 1); err != nil {
			t.Fatal(err)
		}
		flood(t, holder, new(atomic.Int64))
		for range 500 { // A round of them takes 4.5 s.
			flood(t, connect(), new(atomic.Int64))
		}
		for range 10 {
			before := k.kept.Load()
			if time.Sleep(1500 * time.Millisecond); k.kept.Load() == before {
				t.Fatal("the caller's own lease was left to run out")
			}
			if behind := time.Since(d.HeardThrough()); behind > 100*time.Millisecond {
				t.Fatalf("the gateway says that it is %v behind", behind)
			}
		}
	})
}

func TestLargeAnswersAreMadeNoFasterThanTheyAreSent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &leader{}, 64)
		ctx, link := calling(t, d), make(chan struct{}, 1)
		account := connectionOf(ctx).account
		var reads sync.WaitGroup
		for range 600 {
			reads.Go(func() {
				if _, err := d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Effort: pb.KeyspaceRequest_HEAVY}); err != nil {
					t.Error(err)
				}
				defer account.Sending(1 << 20)()
				if unsent := account.Unsent(); unsent > 2*answerRoom {
					t.Errorf("%d MiB are unsent", unsent>>20)
				}
				link <- struct{}{}
				time.Sleep(10 * time.Millisecond)
				<-link
			})
		}
		reads.Wait()
	})
}

func TestCallsThatWaitForRoomAreToldInTimeThatThereIsNoLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// With no hold, timers that are already due would fire on several goroutines at once. In a bubble that crashes the race detector.
		d := openOn(t, &refuser{reason: pb.Reason_NO_QUORUM, hold: retrySoon}, 64)
		ctx, began := calling(t, d), time.Now()
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				_, err := d.call(ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Effort: pb.KeyspaceRequest_HEAVY})
				if took := time.Since(began); err == nil || took > patience+retrySoon {
					t.Errorf("after %v: %v", took, err)
				}
			})
		}
		reads.Wait()
	})
}

// A talker is a stream that always has another message.
type talker struct{ *pipe }

func (talker) RecvMsg(any) error { return nil }

func TestAStreamPaysAsItGoesAndOneTooManyIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &keeper{}, 3)
		stream, began := talker{&pipe{ctx: calling(t, d)}}, time.Now()
		g := connectionOf(stream.ctx)
		serve := paced(func(_ any, stream grpc.ServerStream) (err error) {
			for i := 0; i < 1000 && err == nil; i++ {
				err = stream.RecvMsg(nil)
				g.account.Spend(time.Millisecond)
			}
			return err
		})
		if err := serve(d, stream); err != nil || time.Since(began) < 900*time.Millisecond {
			t.Errorf("a second's work was done in %v: %v", time.Since(began), err)
		}
		g.streams.Add(maxStreams)
		if err := serve(d, stream); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a stream too many ends with %v", err)
		}
	})
}
