package client

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tenure/internal/core/holder"
	"tenure/verify/bubble"
	"tenure/verify/known"
)

// lonelyNode reaches no server. Its positions take 40 ms each over one connection, but for that of the shard "hung".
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
	return n, read, givenUp
}

func TestAPositionThatWaitsItsTurnIsNotTakenToHaveHung(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, read, givenUp := lonelyNode(t)
		for i := range 1000 {
			go n.bid(fmt.Sprint(i))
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
		go n.bid("hung")
		for began := time.Now(); givenUp.Load() == 0; n.bid("sound") {
			if time.Since(began) > positionTimeout+2*roundTime {
				t.Fatal("it is still waited for")
			}
		}
	})
}

// database/sql gives a free connection to any of those that wait for it.
func TestAPositionThatLaterOnesOvertakeIsNotTakenToHaveHung(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, read, givenUp := lonelyNode(t)
		go n.bid("hung")
		time.Sleep(2 * roundTime)
		for i := range 1000 {
			go func() {
				for n.Err() == nil {
					n.bid(fmt.Sprint(i))
				}
			}()
		}
		for givenUp.Load() == 0 && read.Load() < 2000 {
			time.Sleep(time.Second)
		}
		if read.Load() < 1000 || givenUp.Load() != 1 {
			t.Errorf("%d were given up after %d readings; each other shard should be let past once", givenUp.Load(), read.Load())
		}
		n.end(ErrClosed)
		time.Sleep(time.Second)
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

func TestCloseReleasesNoShardWithoutItsLastPosition(t *testing.T) {
	bug := known.Bug(t, "positions-run-out-of-time")
	bubble.Test(t, func(t *testing.T) {
		n, read, _ := lonelyNode(t)
		n.grants = map[holder.Token]*grant{}
		for token := range holder.Token(200) {
			n.grants[token] = &grant{shard: fmt.Sprint(token)}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if n.tellLastPositions(ctx, slices.Collect(maps.Keys(n.grants))...); read.Load() < 200 && ctx.Err() == nil {
			bug.Errorf("it goes on to release 200 shards, with %d positions", read.Load())
		}
		time.Sleep(time.Minute)
	})
}

// "hung" stands for a call that a pool keeps passing over, in favour of the same hundred shards.
func TestAPositionThatIsOvertakenAgainAndAgainIsNotTakenToHaveHung(t *testing.T) {
	bug := known.Bug(t, "positions-run-out-of-time")
	bubble.Test(t, func(t *testing.T) {
		n, _, givenUp := lonelyNode(t)
		go n.bid("hung")
		for i := range 100 {
			go func() {
				for n.Err() == nil {
					n.bid(fmt.Sprint(i))
				}
			}()
		}
		if time.Sleep(time.Minute); givenUp.Load() > 0 {
			bug.Errorf("it has been given up")
		}
		n.end(ErrClosed)
		time.Sleep(time.Second)
	})
}
