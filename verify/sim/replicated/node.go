package replicated

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// A node may be in the longest of its back-offs when a fault is lifted, and must then register and stand.
const settlingTime = 4*time.Second + world.Promptly

// A process is one incarnation of a node, as its replicas see it. It tells its node of canvasses and of changes to leases.
// A function that is given with a call runs only if the call succeeds.
type process interface {
	stand(candidacies []*pb.Candidacy, withdrawn []string, then func())
	// restarted calls noted once no earlier reading can be sent.
	restarted(shard string, noted func())
	answer(shard string, r holder.Reading)
	hung(shard string)
	// release gives a last word first, unless that is nil.
	release(shard string, token uint64, last *holder.Reading, why pb.ReleaseRequest_Why, then func())
	submit(request proto.Message, then func())
	withdrawAll()
	close()

	acts(token uint64) bool
	Incarnation() uint64
	Up() bool
	Kill()
	Pause()
	Resume()
	setLinks(up, down world.Link)
}

// trouble counts the faults of a node or a replica that have yet to be lifted.
type trouble struct {
	faults    int
	quietFrom world.Time // Tenure must count it as live from then on.
}

func (t *trouble) quietAt(when world.Time) bool { return t.faults == 0 && t.quietFrom <= when }

// A node is a machine with replicas of several shards.
type node struct {
	*run
	trouble
	name     string
	unary    bool
	replicas []*replica

	process    process
	closing    bool
	generation uint64 // It rises whenever a database restarts.
	stamp      []byte // As in its state file.
}

func (n *node) start() {
	var generation uint64
	if n.generations {
		generation = n.generation
	}
	n.closing = false
	for _, each := range n.replicas {
		each.drop()
		each.untold, each.said = 0, 0
	}
	if n.unary {
		n.process = startUnary(n, generation)
	} else {
		n.process = startSession(n, generation)
	}
	p := n.process
	n.onceRegistered(func() {
		n.After(n.between(0, n.standing), func() {
			if n.process == p {
				n.stand(slices.DeleteFunc(slices.Clone(n.replicas), func(each *replica) bool { return each.withdrawn })...)
			}
		})
	})
}

func (n *node) onceRegistered(do func()) {
	p := n.process
	if p.Incarnation() != 0 {
		do()
	} else if p.Up() {
		n.After(50*ms, func() {
			if n.process == p {
				n.onceRegistered(do)
			}
		})
	}
}

func (n *node) stand(replicas ...*replica) {
	var all []*pb.Candidacy
	for _, each := range replicas {
		all = append(all, &pb.Candidacy{Shard: each.shard.name, Unfit: each.unfit, MaxLag: each.maxLag, Quorum: each.declared})
	}
	if len(all) == 0 {
		return
	}
	n.process.stand(all, nil, func() {
		for _, each := range replicas {
			each.stands = !each.withdrawn
		}
	})
}

func (n *node) replicaOf(shard string) *replica {
	return n.replicas[slices.IndexFunc(n.replicas, func(each *replica) bool { return each.shard.name == shard })]
}

// closeOnceReleased ends a process that is stopping in good order.
func (n *node) closeOnceReleased() {
	if n.closing && !slices.ContainsFunc(n.replicas, func(each *replica) bool { return each.token != 0 }) {
		n.process.close()
	}
}
