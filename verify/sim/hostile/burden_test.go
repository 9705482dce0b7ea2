package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// massEvent grants thousands of shards at once.
func (c *cluster) massEvent(t *testing.T) {
	const shards = 6000
	granted := 0
	for i := range shards {
		r := &pb.AcquireRequest{Shard: fmt.Sprint("mass/", i), Node: "writer", Incarnation: c.incarnation, Ttl: durationpb.New(pb.MaxTTL)}
		c.After(time.Duration(i)*ms/50, func() {
			c.Leader().Relay(pb.CallOf(r), func(a *pb.Answer) {
				if a.GetAcquire() != nil {
					granted++
				}
			})
		})
	}
	if !c.RunUntil(time.Second, func() bool { return granted == shards }) {
		t.Fatalf("only %d shards were granted", granted)
	}
}

func TestALongTurnDeposesNoLeaderInAMassEvent(t *testing.T) {
	t.Parallel()
	c := serving(t, 1, 3)
	c.massEvent(t)
	c.Leader().Busy(850 * ms)
	if c.outageWithin(3 * time.Second); c.term() != c.termBefore {
		t.Errorf("%d terms have begun", c.term()-c.termBefore)
	}
	c.Leader().Busy(time.Hour)
	if outage := c.outageWithin(3 * time.Second); outage > 800*ms {
		t.Errorf("when the event was over, a leader that hung held up writes for %v", outage)
	}
}

func TestALeaderThatFailsInAMassEventIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for name, ill := range map[string]struct {
		befall func(*cluster, *world.Server)
		limit  time.Duration
	}{
		"loses power":       {func(_ *cluster, s *world.Server) { s.PowerOff() }, 400 * ms},
		"hangs":             {func(_ *cluster, s *world.Server) { s.Busy(time.Hour) }, 1300 * ms},
		"loses its entries": {func(c *cluster, s *world.Server) { join([]*world.Server{s}, c.sound, entryless) }, 1300 * ms},
	} {
		c := serving(t, 1, 3)
		c.massEvent(t)
		ill.befall(c, c.fallsIll(c.Leader())[0])
		if outage := c.outageWithin(3 * time.Second); outage > ill.limit {
			t.Errorf("when it %s, there is no write for %v", name, outage)
		}
	}
}

// Each new leader has the calls that waited for it, and connections that have yet to carry much. So each is late once.
func TestTheLastThreeOfFiveElectOnceThoughEachLeaderStartsSlowly(t *testing.T) {
	t.Parallel()
	const slowStart = 700 * ms
	for seed := range uint64(4) {
		c := serving(t, seed, 5)
		c.Latency = world.Range{Min: 60 * ms, Max: 73 * ms}
		c.Run(3 * time.Second)
		c.fallsIll(c.Leader())
		c.fallsIll(pick(c, c.sound...))
		for _, s := range slices.DeleteFunc(slices.Clone(c.Servers), func(s *world.Server) bool { return !c.isIll(s) }) {
			s.PowerOff()
		}
		tookOffice := map[uint64]world.Time{}
		c.Intercept = func(m *world.Message) world.Fate {
			if m.Lane != wire.Entries || !m.From.InOffice() {
				return world.Pass
			}
			if term := m.From.Term(); tookOffice[term] == 0 {
				tookOffice[term] = c.Now()
				c.After(slowStart, func() { c.Release(func(*world.Message) bool { return true }) })
			} else if c.Now() >= tookOffice[term]+slowStart {
				return world.Pass
			}
			return world.Hold
		}
		if outage := c.outageWithin(6 * time.Second); outage > world.Promptly || c.term() != c.termBefore+1 {
			t.Errorf("seed %d: there was no write for %v, and %d terms have begun", seed, outage, c.term()-c.termBefore)
		}
	}
}
