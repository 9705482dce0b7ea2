package hostile

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const (
	serves      = "a sound majority serves"
	settles     = "a leader stays, and keeps up"
	fewTerms    = "no run of terms"
	undisturbed = "a busy leader is not deposed"
	cancellable = "a reshape behind a firewall can still be cancelled"
	finishes    = "a reshape among sound servers finishes"
)

const (
	writeEvery       = 100 * ms
	valueBytes       = 2000
	writtenPerSecond = valueBytes * int(time.Second/writeEvery)

	// Each server may have to be tried a few times over, while the others learn how long to wait.
	termsPerServer = 4
)

// allowance is what the sound servers' slowness may add to two seconds. It is that of package sim: an election and a
// write take six syncs in a row and some round trips, each of which may just miss a slice.
func (c *cluster) allowance() time.Duration { return 16*c.sync + 60*c.frozen + 30*c.latency }

func (c *cluster) longestOutage() time.Duration {
	if c.Kind == Mended { // Nothing is amiss but a dead leader.
		return 500 * ms
	}
	return world.Promptly + c.allowance()
}

// A writer is a node that writes through the sound servers, whatever happens.
type writer struct {
	incarnation, token, writes uint64

	servedAt   world.Time // When a write last succeeded.
	letDownAt  world.Time // When one last failed, or was late.
	termBefore uint64     // When the trouble began.
}

func (c *cluster) startWriting() (ok bool) {
	c.Run(100 * ms)
	if !c.RunUntil(world.Promptly, func() bool { return c.Leader() != nil }) {
		return false
	}
	first := c.Leader()
	first.Relay(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "writer", RequestId: 1}}}, func(a *pb.Answer) {
		c.incarnation = a.GetRegister().GetIncarnation()
		c.acquire(first)
	})
	if !c.RunUntil(world.Promptly, func() bool { return c.token != 0 }) {
		return false
	}
	c.every(writeEvery, c.write)
	c.every(10*time.Second, func() { c.acquire(c.door()) })
	c.Run(writeEvery)
	return true
}

// door is a sound server that belongs to the cluster.
func (c *cluster) door() *world.Server {
	for _, i := range c.Rand.Perm(len(c.sound)) {
		if s := c.sound[i]; c.Config().Server(s.ID()).GetRole() == pb.Voter {
			return s
		}
	}
	return c.Servers[c.Rand.IntN(len(c.Servers))]
}

// acquire also renews.
func (c *cluster) acquire(at *world.Server) {
	r := &pb.AcquireRequest{Shard: "orders", Node: "writer", Incarnation: c.incarnation, Ttl: durationpb.New(pb.MaxTTL)}
	at.Relay(&pb.Call{Request: &pb.Call_Acquire{Acquire: r}}, func(a *pb.Answer) { c.token = max(c.token, a.GetAcquire().GetToken()) })
}

// write sends one through a sound server, and one to whoever leads. Either will do: a node that cannot be served through
// one server tries another, and ill links do not come between nodes and servers.
func (c *cluster) write() {
	sent, served := c.Now(), false
	answered := func(a *pb.Answer) {
		if a != nil && a.GetRefusal() == nil && !served {
			served = true
			c.Outage = max(c.Outage, c.Now()-c.servedAt)
			c.servedAt = c.Now()
		}
	}
	for _, s := range []*world.Server{c.door(), c.Leader()} {
		if s != nil {
			c.writes++ // Or one would be taken for a retry of another, and be answered sooner.
			value := binary.BigEndian.AppendUint64(make([]byte, valueBytes-8, valueBytes), c.writes)
			r := &pb.PutRequest{Shard: "orders", Token: c.token, Node: "writer", Incarnation: c.incarnation, Key: "k", Value: value}
			if c.sync > 0 { // A commit may outlast the answer, and only an id is then sure to find its outcome.
				r.RequestId = c.writes
			}
			world.Follow(s.Relay, &pb.Call{Request: &pb.Call_Put{Put: r}}, answered)
		}
	}
	c.After(c.promptly(), func() {
		if !served {
			c.Logf("", "the write of %.3f s has not succeeded", sent.Seconds())
			c.letDownAt = c.Now()
		}
	})
}

// promptly is how soon a write must succeed under a leader that stays.
func (c *cluster) promptly() time.Duration { return world.Promptly + c.allowance()/4 }

func (c *cluster) troubleBegins() {
	c.Outage = 0
	c.servedAt = c.Now()
	c.termBefore = c.term()
}

// term is the highest that any server has stored.
func (c *cluster) term() (term uint64) {
	for _, s := range c.Servers {
		term = max(term, s.Term())
	}
	return term
}

// requireService runs until one term has lasted, and every write in it has been prompt.
func (c *cluster) requireService() {
	var term uint64
	var since world.Time
	var settled bool
	c.every(writeEvery, func() {
		if now := c.term(); now != term {
			term, since = now, c.Now()
		}
		c.Terms = term - c.termBefore
		c.Outage = max(c.Outage, c.Now()-c.servedAt)
		settled = c.Now() > max(since, c.letDownAt)+c.promptly()+time.Second && !c.reshaping()
		switch {
		case c.Outage > c.longestOutage():
			c.Violate(serves, "no write has succeeded for %v", c.Outage)
		case c.Terms > termsPerServer*uint64(len(c.Servers)):
			c.Violate(fewTerms, "%d have begun", c.Terms)
		}
	})
	limit := 10 * (world.Promptly + c.allowance())
	switch {
	case c.RunUntil(limit, func() bool { return settled }):
	case c.reshaping():
		c.Violate(finishes, "it is in the phase %q after %v", c.Phase(), limit)
	default:
		c.Violate(settles, "not within %v, in which %d terms began", limit, c.Terms)
	}
}

// reshaping reports whether a change is in flight that ought to end. One that has yet to pass the point of no
// return may wait for a newcomer that is ill, or much slower than the rest.
func (c *cluster) reshaping() bool { return c.Kind == Reshaped && c.Phase() > world.Entering }

func (c *cluster) requireNoElection(trouble func()) {
	c.troubleBegins()
	trouble()
	if c.RunUntil(5*time.Second, func() bool { return c.term() != c.termBefore }) {
		c.Violate(undisturbed, "term %d has begun", c.term())
	}
}
