package keyspace

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// A sweep looks at this many leases, some microseconds' work. At one for each tick, the most that there can be take 1.3 s.
	sweptAtOnce = 1024
	// No lapse is proposed while this much work of earlier ones is not in the store: 2,000 leases that have one small key each.
	maxLapsingWork = 2 << 20
)

// A roll has the times of the leases that are in the store. They are those of a lease.Clock.
type roll struct {
	all         []entry
	place       map[int64]int // In all.
	lapsingWork int64
}

type entry struct {
	*wire.KeyspaceLease
	kept    mono.Instant // When it was granted, or this server last kept it alive.
	lapsing int64        // The work of ending it, once that has been proposed in this server's latest term.
}

func (r *roll) change(now mono.Instant, l *wire.KeyspaceLease) {
	if l.Ttl != 0 {
		r.place[l.Id] = len(r.all)
		r.all = append(r.all, entry{KeyspaceLease: l, kept: now})
		return
	}
	i, last := r.place[l.Id], len(r.all)-1
	r.lapsingWork -= r.all[i].lapsing
	r.all[i] = r.all[last]
	r.place[r.all[i].Id] = i
	r.all[last] = entry{}
	r.all = r.all[:last]
	delete(r.place, l.Id)
}

// A Keeper is one leader's term of keeping leases alive and ending them. It is sound under the rules of a lease.LeaderState: begin
// after applying an entry of the leader's own term; bring it a call only once the store has reached a ReadIndex that began after
// the call arrived; and put what Sweep returns in the log in this term or never.
type Keeper struct {
	*Replica
	tookAt mono.Instant
	next   int // Where the sweep goes on.

	sweptAt mono.Instant
	behind  time.Duration
}

func (r *Replica) TakeOffice(now mono.Instant) *Keeper {
	for i := 0; r.leases.lapsingWork > 0; i++ {
		r.leases.lapsingWork -= r.leases.all[i].lapsing
		r.leases.all[i].lapsing = 0
	}
	return &Keeper{Replica: r, tookAt: now, sweptAt: now}
}

// WaitOut is for as long as a restored cluster refuses what MayLock, in place of Sweep. Each lease has its whole ttl after that.
func (k *Keeper) WaitOut(now mono.Instant) { k.tookAt, k.sweptAt = now, now }

// age starts over with each term, since our predecessor may have kept the lease alive just before it lost office.
// An old lease's starts over whenever a prefix is opened too, since its keep-alives may have been refused until then.
func (k *Keeper) age(now mono.Instant, e *entry) time.Duration {
	if k.isOld(e.Serial) {
		return now.Sub(max(e.kept, k.tookAt, k.openedAt))
	}
	return now.Sub(max(e.kept, k.tookAt))
}

// ranOut takes no server's queue for evidence against a lease.
func (k *Keeper) ranOut(now mono.Instant, e *entry) bool {
	return k.age(now, e)-k.behind > mono.AtLeast(time.Duration(e.Ttl)*time.Second)
}

// Decide takes a keep-alive, or a question about a lease's time. It returns nil if the call must wait for the lease's lapse.
func (k *Keeper) Decide(now mono.Instant, req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	i, found := k.leases.place[req.Lease]
	if !found || !reaches(req.Scope, k.leases.all[i].Scope) {
		return &pb.KeyspaceResponse{Revision: k.revision, Failure: pb.KeyspaceResponse_LEASE_NOT_FOUND}
	}
	e := &k.leases.all[i]
	switch {
	case e.lapsing > 0:
		return nil
	case req.Op == pb.KeyspaceRequest_KEEP_ALIVE: // Even past the deadline: until a lapse is proposed, nobody can have seen it end.
		e.kept = now
	}
	return &pb.KeyspaceResponse{Revision: k.revision, Ttl: e.Ttl, Remaining: max(0, e.Ttl-1-int64(k.age(now, e)/time.Second))}
}

// Sweep returns the next leases that have run out. From this moment their keep-alives wait.
//
// It takes for how long a keep-alive may have been waiting at any server. That is believed to fall no faster than time passes,
// since it is told of only now and then, and a call may be between two queues just then. Nor does it rise faster, or a server
// that woke from an hour's pause would put off every expiry by half an hour.
//
// While the keyspace is shut, an old lease that has an unopened key does not end. A waiter would take that for its turn.
func (k *Keeper) Sweep(now mono.Instant, behind time.Duration, shut bool) (lapses []*pb.KeyspaceRequest) {
	passed := now.Sub(k.sweptAt)
	k.behind = min(max(behind, k.behind-passed), k.behind+passed)
	k.sweptAt = now
	for range min(len(k.leases.all), sweptAtOnce) {
		if k.leases.lapsingWork >= maxLapsingWork {
			break
		}
		k.next = (k.next + 1) % len(k.leases.all)
		switch e := &k.leases.all[k.next]; {
		case e.lapsing > 0 || !k.ranOut(now, e):
		case shut && k.isOld(e.Serial) && k.hasUnopenedKey(e.Id):
			e.kept = now
		default:
			l, _ := k.lease(e.Id, nil)
			e.lapsing = keyWork + l.weight
			k.leases.lapsingWork += e.lapsing
			lapses = append(lapses, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_LAPSE, Lease: e.Id, Serial: e.Serial})
		}
	}
	return lapses
}
