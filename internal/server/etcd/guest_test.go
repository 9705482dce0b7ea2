package etcd

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "tenure/api/tenure/v1"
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

// flood has a guest send calls of a millisecond for as long as it is read.
func flood(t *testing.T, g *guest, read *atomic.Int64) {
	t.Cleanup(func() { g.account.Close() })
	go func() {
		for ; g.awaitTurn() == nil; read.Add(1) {
			g.account.Spend(time.Millisecond)
		}
	}()
}

func TestAllGuestsTogetherKeepToTheBudgetAndAQuietOneWaitsOneRound(t *testing.T) {
	for nodes, perSecond := range map[bool]int64{false: 1000, true: 1000 / markup} {
		synctest.Test(t, func(t *testing.T) {
			const flooders = 20
			d := openOn(t, &keeper{}, 3)
			d.GiveWay(nodes)
			var read atomic.Int64
			for range flooders {
				flood(t, guestOf(calling(t, d)), &read)
			}
			time.Sleep(10 * time.Second)
			if got := read.Load() / 10; got < perSecond*9/10 || got > perSecond*11/10 {
				t.Errorf("%d calls were read each second, and the budget pays for %d", got, perSecond)
			}
			began, round := time.Now(), (flooders+1)*time.Second/time.Duration(perSecond)
			if err := guestOf(calling(t, d)).awaitTurn(); err != nil || time.Since(began) > round || time.Since(d.HeardThrough()) > round {
				t.Errorf("a newcomer waited %v, and the door is %v behind: %v", time.Since(began), time.Since(d.HeardThrough()), err)
			}
		})
	}
}

func TestAGuestIsNotReadWhileItsCallWaitsForRoomAndTheLeaderIsTold(t *testing.T) {
	k := &keeper{room: make(chan struct{})}
	d := openOn(t, k, 64)
	ctx, turn := calling(t, d), make(chan error)
	g := guestOf(ctx)
	go read(ctx, d)
	for g.waiting.TryLock() {
		g.waiting.Unlock()
		time.Sleep(time.Millisecond)
	}
	go func() { turn <- g.awaitTurn() }()
	for time.Since(d.HeardThrough()) < 50*time.Millisecond {
		select {
		case <-turn:
			t.Fatal("the guest was read")
		case <-time.After(time.Millisecond):
		}
	}
	close(k.room)
	if err := <-turn; err != nil {
		t.Error(err)
	}
}

func TestOnlyALeaseWhoseConnectionIsLeftUnreadIsKeptAliveByTheDoor(t *testing.T) {
	for _, floods := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			k := &keeper{}
			d := openOn(t, k, 1)
			ctx := calling(t, d)
			if _, err := d.keepAlive(ctx, 1); err != nil {
				t.Fatal(err)
			}
			flooder := guestOf(ctx)
			if !floods {
				flooder = guestOf(calling(t, d))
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
