package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

var histories = flag.Uint64("histories", 100, "how many of each kind TestNoGrantLosesWritesThatALiveReplicaHas plays")

// A replica's log has, for each write, the number of the reign that made it.
type replica struct {
	name    string
	log     []int
	replays int // So much of its log it has yet to replay after a crash.
	up      bool
	lag     int // How far it stays behind. Below zero it has stalled.
}

// A database plays one shard whose replicas have true histories, which can fork. The leader hears only their lengths.
type database struct {
	*fleet
	rng      *rand.Rand
	replicas []*replica
	primary  *replica
	history  []int // That of the last primary.
	reign    int
	busy     bool
	kind
	readings []int // Its position at each step of its reign.
	story    []string

	grants, losses int
	waits          int // The vacancies that waited on the mark of a sound replica.
}

const step = 100 * time.Millisecond

func shared(a, b []int) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func (d *database) note(format string, args ...any) {
	line := fmt.Sprintf("%v %s:", d.now.Sub(0), fmt.Sprintf(format, args...))
	for _, r := range d.replicas {
		line += fmt.Sprintf(" %d/%d", shared(r.log, d.history), len(r.log))
	}
	d.story = append(d.story, fmt.Sprint(line, " ", *d.leaderState.Record(d.leaderState.ShardNamed("a"))))
}

func (d *database) position(r *replica) uint64 {
	if r == d.primary {
		return uint64(d.readings[max(0, len(d.readings)-1-d.stale)])
	}
	return uint64(len(r.log) - r.replays)
}

func (d *database) replicate() {
	if p := d.primary; p != nil {
		if d.busy {
			p.log = append(p.log, slices.Repeat([]int{d.reign}, 1+d.rng.IntN(40))...)
		}
		d.history = p.log
		d.readings = append(d.readings, len(p.log))
	}
	for _, r := range d.replicas {
		if d.tells && r.up && d.primary != nil && d.marked(r.name) && shared(r.log, d.history) == len(r.log) {
			d.apply(pb.CallOf(&pb.FollowsRequest{Node: r.name, Incarnation: d.incarnation(r.name), Shards: []string{"a"}, Tokens: []uint64{d.explain().Token}}))
		}
		switch {
		case !r.up, r == d.primary:
		case r.replays > 0:
			r.replays = max(0, r.replays-37)
		case d.primary != nil && r.lag >= 0 && len(d.history)-r.lag > len(r.log) && d.history[len(r.log)-1] == r.log[len(r.log)-1]:
			r.log = append(r.log, d.history[len(r.log):len(d.history)-r.lag]...)
		}
	}
}

func (d *database) stepDown() {
	d.send(d.primary.name, &pb.BidRequest_Bid{Position: uint64(len(d.history)), CanvassedAt: d.explain().Token, Last: true})
	d.commit()
	d.releaseAs(pb.ReleaseRequest_PLANNED)
	d.primary = nil
}

func (d *database) promote(r *replica) {
	d.note("%s is granted it", r.name)
	d.grants++
	has := func(r *replica) int { return min(shared(r.log, d.history), int(d.position(r))) }
	for _, other := range d.replicas {
		if other.up && other.replays == 0 && has(other) > has(r) {
			d.losses = 1
		}
	}
	d.acquire(r.name, "a")
	d.reign++
	r.replays = 0
	d.primary, d.history, d.readings = r, r.log, []int{len(r.log)}
}

// failToPromote has the replicas that are down return as they were, while the promotion lasts.
func (d *database) failToPromote(r *replica) {
	d.note("%s is granted it, and never leads", r.name)
	d.acquire(r.name, "a")
	for _, other := range d.replicas {
		if !other.up {
			other.up = true
			d.restart(other.name)
		}
	}
	d.releaseAs(pb.ReleaseRequest_NEVER_LED)
}

func (d *database) obey() {
	for d.takeNotices(); len(d.told) > 0; d.takeNotices() {
		told := d.told
		d.told = nil
		for _, notice := range told {
			words := strings.Fields(notice)
			switch r := d.replicas[words[0][1]-'1']; {
			case !r.up:
			case words[1] == "canvass":
				d.send(r.name, &pb.BidRequest_Bid{Position: d.position(r)})
			case words[1] == "invite" && d.primary == nil && d.permits("a", r.name):
				if d.failing && d.rng.IntN(5) == 0 {
					d.failToPromote(r)
				} else {
					d.promote(r)
				}
			case words[1] == "yield" && r == d.primary:
				d.stepDown()
			}
			d.commit()
		}
	}
}

func (d *database) befall() {
	r := d.replicas[d.rng.IntN(len(d.replicas))]
	switch event := d.rng.IntN(10); {
	case !r.up:
		if r.up = true; event < 5 {
			r.log = slices.Clone(d.history[:max(1, len(d.history)-d.rng.IntN(300))])
		} else if event < 7 {
			r.replays = d.rng.IntN(min(len(r.log), 600))
		}
		d.note("%s returns, with %d to replay", r.name, r.replays)
		d.restart(r.name)
	case event < 3:
		if d.primary != nil && event > 0 {
			r = d.primary
		}
		if r == d.primary && d.rng.IntN(3) == 0 {
			d.note("%s stops", r.name)
			d.stop(uint64(len(r.log)))
		}
		if r.up = false; r == d.primary {
			d.primary = nil
		}
		d.note("%s is gone", r.name)
		d.proveDead(r.name)
	case event < 6:
		r.lag = []int{0, 7, 300, -1}[d.rng.IntN(4)]
	case event == 6:
		undo := d.leaderState.NodeNamed(r.name).Drained
		d.note("%s is drained: %v", r.name, !undo)
		d.apply(pb.CallOf(&pb.DrainRequest{Node: r.name, Undo: undo}))
	case event == 7 && !d.leaderState.NodeNamed(r.name).Drained:
		d.note("a move to %s", r.name)
		d.moveAccepting(r.name, false)
	case event == 8:
		d.note("an election")
		d.elect()
	default:
		d.busy = d.rng.IntN(3) > 0
	}
	d.commit()
}

func (d *database) doubtsASoundReplica() bool {
	why := d.explain().WhyUnled
	return slices.ContainsFunc(d.replicas, func(r *replica) bool {
		return strings.HasPrefix(why, r.name+" is the furthest ahead, but") && shared(r.log, d.history) == len(r.log)
	})
}

// A kind is what sets some histories apart.
type kind struct {
	stale   int  // The primary's own readings are so many steps old.
	failing bool // Some promotions fail.
	tells   bool // A standby that follows says so.
}

func playHistory(t *testing.T, seed uint64, k kind) *database {
	d := &database{fleet: newFleet(t), rng: rand.New(rand.NewPCG(seed, 0)), kind: k, busy: true, history: []int{0}}
	for _, n := range d.leaderState.Nodes() {
		d.replicas = append(d.replicas, &replica{name: n.Name, log: []int{0}, up: true, lag: d.rng.IntN(400)})
		d.stand(&pb.Candidacy{Shard: "a"}, n.Name)
	}
	waitedIn := -1
	for i := 0; i < 1200 && d.losses == 0; i++ {
		if d.rng.IntN(15) == 0 {
			d.befall()
		}
		d.replicate()
		d.run(step)
		d.obey()
		if d.primary == nil && waitedIn != d.reign && d.doubtsASoundReplica() {
			waitedIn = d.reign
			d.waits++
		}
	}
	return d
}

func TestNoGrantLosesWritesThatALiveReplicaHas(t *testing.T) {
	for name, c := range map[string]kind{
		"fresh readings": {tells: true}, "the holder's readings are 3 s old": {stale: 30, tells: true}, "promotions fail": {failing: true, tells: true},
		"no standby says that it follows": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var grants, losses, waits int
			for seed := range *histories {
				d := playHistory(t, seed, c)
				grants, losses, waits = grants+d.grants, losses+d.losses, waits+d.waits
				if d.losses > 0 && losses <= 3 {
					t.Errorf("seed %d:\n%s", seed, strings.Join(d.story[max(0, len(d.story)-14):], "\n"))
				}
			}
			t.Logf("%d grants, %d losses, %d needless waits", grants, losses, waits)
			if grants < 3*int(*histories) || c.tells && waits > grants/4 {
				t.Error("the shard is led too seldom")
			}
		})
	}
}

func TestRareHistoriesLoseNoWrites(t *testing.T) {
	for name, c := range map[string]struct {
		seed uint64
		kind kind
	}{
		"the furthest has had its tries":          {397, kind{stale: 30}},
		"a fork replays past the holder":          {3799, kind{}},
		"a fork that replays fails its promotion": {55, kind{failing: true}},
	} {
		if d := playHistory(t, c.seed, c.kind); d.losses > 0 {
			t.Errorf("%s: %s", name, d.story[len(d.story)-1])
		}
	}
}
