package client

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tenure/internal/core/holder"
	"tenure/verify/bubble"
)

// lonelyNode reaches no server. Its positions take 40 ms each over one connection, but for that of the shard "hung". The shard "hog" hangs
// while it has the connection.
func lonelyNode(t *testing.T) (n *Node, read, givenUp *atomic.Int32) {
	read, givenUp = new(atomic.Int32), new(atomic.Int32)
	connection := make(chan struct{}, 1)
	cfg := Config{Name: "a", Margin: NoMargin, Position: func(ctx context.Context, shard string) (uint64, error) {
		turn := connection
		if shard == "hung" {
			turn = nil
		}
		select {
		case turn <- struct{}{}:
		case <-ctx.Done():
			givenUp.Add(1)
			return 0, ctx.Err()
		}
		if shard == "hog" {
			<-ctx.Done()
			<-connection
			givenUp.Add(1)
			return 0, ctx.Err()
		}
		time.Sleep(40 * time.Millisecond)
		<-connection
		read.Add(1)
		return 1, nil
	}}
	cfg.Cluster = Cluster{Servers: []string{"a:1"}, Log: slog.New(slog.DiscardHandler), Dialer: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}
	core, err := holder.New(Now(), cfg.deciding(), rand.New(rand.NewPCG(1, 1)))
	if err != nil {
		t.Fatal(err)
	}
	n = &Node{cfg: cfg, core: core, sessions: map[holder.SessionID]*session{}, timer: time.NewTimer(time.Hour)}
	n.life, n.end = context.WithCancelCause(t.Context())
	n.lastMoment = t.Context()
	return n, read, givenUp
}

func TestAPositionThatWaitsItsTurnIsNotTakenToHaveHung(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, read, givenUp := lonelyNode(t)
		for i := range 1000 {
			go n.bid(n.life, fmt.Sprint(i))
			time.Sleep(5 * time.Millisecond)
		}
		if time.Sleep(time.Minute); read.Load() != 1000 || givenUp.Load() != 0 {
			t.Errorf("%d were read, and %d given up", read.Load(), givenUp.Load())
		}
	})
}

func TestAHungPositionIsGivenUpThoughLaterOnesAreRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _, givenUp := lonelyNode(t)
		go n.bid(n.life, "hung")
		for began := time.Now(); givenUp.Load() == 0; n.bid(n.life, "sound") {
			if time.Since(began) > positionTimeout+2*queueTime {
				t.Fatal("it is still waited for")
			}
		}
	})
}

func TestLastPositionsAreWaitedForWhileTheyCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, read, _ := lonelyNode(t)
		n.grants = map[holder.Token]*grant{0: {shard: "hung"}}
		tokens := []holder.Token{0}
		for token := holder.Token(1); token <= 200; token++ {
			n.grants[token] = &grant{shard: fmt.Sprint(token)}
			tokens = append(tokens, token)
		}
		began := time.Now()
		n.tellLastPositions(t.Context(), tokens...)
		if took := time.Since(began); read.Load() != 200 || took != 8*time.Second+positionTimeout {
			t.Errorf("%d were read in %v", read.Load(), took)
		}
		time.Sleep(time.Second)
	})
}

// "hung" stands for a call that a pool keeps passing over, in favour of the same few shards.
func TestAPositionThatIsOvertakenAgainAndAgainIsNotTakenToHaveHung(t *testing.T) {
	for _, others := range []int{2, 100, 1000} {
		bubble.Test(t, func(t *testing.T) {
			n, _, givenUp := lonelyNode(t)
			go n.bid(n.life, "hung")
			time.Sleep(queueTime / 2)
			var stop atomic.Bool
			var all sync.WaitGroup
			for i := range others {
				all.Go(func() {
					for !stop.Load() {
						n.bid(n.life, fmt.Sprint(i))
					}
				})
			}
			time.Sleep(2 * time.Minute)
			stop.Store(true)
			if all.Wait(); givenUp.Load() > 0 {
				t.Errorf("it has been given up behind %d others", others)
			}
			if time.Sleep(positionTimeout + queueTime); givenUp.Load() != 1 {
				t.Errorf("%d have been given up once it has had its turn", givenUp.Load())
			}
			n.end(ErrClosed)
		})
	}
}

func TestPositionsThatWaitBehindAHungOneAreNotGivenUpWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, read, givenUp := lonelyNode(t)
		go n.bid(n.life, "hog")
		time.Sleep(time.Millisecond)
		for i := range 100 {
			go n.bid(n.life, fmt.Sprint(i))
		}
		if time.Sleep(positionTimeout + 5*time.Second); read.Load() != 100 || givenUp.Load() != 1 {
			t.Errorf("%d were read, and %d given up", read.Load(), givenUp.Load())
		}
		n.end(ErrClosed)
	})
}

func TestThousandsOfHungPositionsAreGivenUpTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var r readings
		var givenUp atomic.Int32
		for range 5000 {
			r.begin(func() { givenUp.Add(1) })
		}
		if time.Sleep(positionTimeout + 2*queueTime); givenUp.Load() != 5000 {
			t.Errorf("%d were given up", givenUp.Load())
		}
	})
}
