package squeeze

import (
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// A node's rates are those of workloads/main-job.yaml, where it has 30 leases of 10 s and renews each every 3 s. With
// a shorter ttl it has fewer leases, so that the servers carry the same load in calm.
const (
	leasesPerSecondOfTTL = 3
	renewalsPerTTL       = 10.0 / 3
	callsPerSecond       = 5.5
	shareOfReads         = 1.0 / 11
	valueBytes           = 200
	// One node in busyOneIn makes half of all reads and writes.
	busyOneIn = 20
)

type fleet struct {
	nodes []*world.Node
}

func (p *Plan) leasesEach() int { return int(leasesPerSecondOfTTL * p.TTL.Seconds()) }

// startFleet returns when every shard is led.
func (r *run) startFleet(servers []string) {
	for i := range r.Plan.Nodes {
		r.After(r.Draw(world.Range{Max: time.Second}), func() { r.startNode(i, servers) })
	}
	for limit := r.Now() + startLimit; r.unled() > 0 && r.Err() == nil; r.Run(100 * time.Millisecond) {
		if r.Now() > limit {
			r.Violate(ruleCalm, "%d shards were never led", r.unled())
		}
	}
}

func (r *run) startNode(i int, servers []string) {
	cfg := holder.Config{Name: fmt.Sprint("n", i+1), Servers: servers, TTL: r.TTL}
	var candidacies []*pb.Candidacy
	phases := map[string]time.Duration{}
	interval := time.Duration(float64(r.TTL) / renewalsPerTTL)
	for j := range r.leasesEach() {
		shard := fmt.Sprint(cfg.Name, "/", j+1)
		candidacies = append(candidacies, &pb.Candidacy{Shard: shard})
		phases[shard] = r.Draw(world.Range{Max: interval})
	}
	if r.ByName {
		cfg.RenewInterval, cfg.RenewBatch = interval, 1
		cfg.RenewPhase = func(shard string) time.Duration { return phases[shard] }
	}
	n := r.StartNode(cfg, 0)
	r.nodes = append(r.nodes, n)
	var stand func()
	stand = func() {
		if n.Incarnation() == 0 {
			r.After(100*time.Millisecond, stand)
			return
		}
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, candidacies, nil) })
	}
	stand()
}

// unled counts the shards on which no node may act.
func (r *run) unled() int {
	unled := r.Plan.Nodes * r.leasesEach()
	for _, n := range r.nodes {
		unled -= len(n.Acting())
	}
	return unled
}

// offer makes reads and writes at random moments, whatever becomes of them.
func (r *run) offer() {
	gap := r.Rand.ExpFloat64() / (callsPerSecond * float64(r.Plan.Nodes))
	r.After(time.Duration(gap*float64(time.Second)), func() {
		from := r.nodes
		if r.Chance(0.5) {
			from = from[:max(1, len(from)/busyOneIn)]
		}
		r.call(pick(r.Rand, from...))
		r.offer()
	})
}

var value = make([]byte, valueBytes)

func (r *run) call(n *world.Node) {
	acting := n.Acting()
	if len(acting) == 0 {
		return
	}
	lease, call := pick(r.Rand, acting...), &pb.Call{}
	if r.Chance(shareOfReads) {
		call.Request = &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: lease.Shard, Key: "k"}}
	} else {
		call.Request = &pb.Call_Put{Put: &pb.PutRequest{
			Shard: lease.Shard, Token: lease.Token, Node: n.Name, Incarnation: n.Incarnation(), Key: "k", Value: value,
		}}
	}
	op := &holder.Op{Call: call, Shed: !r.Chance(r.Patient)}
	r.offered = append(r.offered, offered{op, r.Now()})
	n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, op) })
}
