package keyspace

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// A sweep looks at this many leases, a few microseconds' work. At one for each tick, the most that there can be take 1.3 s.
	sweptAtOnce = 4096
	// No lapse is proposed while this much work of earlier ones is not in the store: 2,000 leases that have one small key each.
	maxLapsingWork = 2 << 20
)

// Leases is what a replica knows of the keyspace's leases. It follows the store, and not the log, since only there is it
// known whether a grant or a revoke takes effect. Times are those of a lease.Clock.
type Leases struct {
	revision int64
	all      []entry
	place    map[int64]int // In all.
	// How many commands that may end each lease are applied, and not yet known to be in the store.
	ending map[Revoke]int
}

type entry struct {
	*wire.KeyspaceLease
	kept mono.Instant // When it was granted, or this server last kept it alive.
}

func LoadLeases(store Reader) (*Leases, error) {
	r := &records{from: store}
	l := &Leases{revision: r.head().Revision, place: map[int64]int{}, ending: map[Revoke]int{}}
	r.eachLease(func(lease *wire.KeyspaceLease) bool {
		l.set(0, lease)
		return true
	})
	return l, r.fault
}

// Revision is that of the keyspace in the store.
func (l *Leases) Revision() int64 { return l.revision }

// Ending takes a revoke or a lapse that has been applied. A read may see its effect before Stored is told of it.
func (l *Leases) Ending(r Revoke) { l.ending[r]++ }

// mayEnd leaves out the revokes from other scopes, which fail, and with which one caller could hold up another's keep-alives.
func (l *Leases) mayEnd(e *entry) bool {
	return l.ending[Revoke{Lease: e.Id}]+l.ending[Revoke{e.Id, string(e.Scope)}] > 0
}

// Stored takes what an update has done.
func (l *Leases) Stored(now mono.Instant, c Changes) {
	l.revision = max(l.revision, c.Revision)
	for _, lease := range c.Leases {
		if lease.Ttl == 0 {
			l.remove(lease.Id)
		} else {
			l.set(now, lease)
		}
	}
	for _, r := range c.Revokes {
		l.ending[r]--
		if l.ending[r] == 0 {
			delete(l.ending, r)
		}
	}
}

func (l *Leases) set(now mono.Instant, lease *wire.KeyspaceLease) {
	if known := l.find(lease.Id); known != nil {
		known.KeyspaceLease = lease
		return
	}
	l.place[lease.Id] = len(l.all)
	l.all = append(l.all, entry{lease, now})
}

func (l *Leases) remove(id int64) {
	i, last := l.place[id], len(l.all)-1
	l.all[i] = l.all[last]
	l.place[l.all[i].Id] = i
	l.all[last] = entry{}
	l.all = l.all[:last]
	delete(l.place, id)
}

func (l *Leases) find(id int64) *entry {
	if i, found := l.place[id]; found {
		return &l.all[i]
	}
	return nil
}

// A Keeper is one leader's term of keeping leases alive and ending them. It is sound under the rules of a lease.Office: begin
// after applying an entry of the leader's own term; bring it a call only after a ReadIndex that began after the call arrived;
// and put what Sweep returns in the log in this term or never.
type Keeper struct {
	*Leases
	tookAt mono.Instant
	next   int // Where the sweep goes on.

	lapsing     map[int64]lapsing
	lapsingWork int64
}

type lapsing struct {
	serial uint64
	work   int64
}

func (l *Leases) TakeOffice(now mono.Instant) *Keeper {
	return &Keeper{Leases: l, tookAt: now, lapsing: map[int64]lapsing{}}
}

// age starts over with each term, since our predecessor may have kept the lease alive just before it lost office.
func (k *Keeper) age(now mono.Instant, e *entry) time.Duration { return now.Sub(max(e.kept, k.tookAt)) }

func (k *Keeper) ranOut(now mono.Instant, e *entry) bool {
	return k.age(now, e) > mono.AtLeast(time.Duration(e.Ttl)*time.Second)
}

// Answer takes a keep-alive, or a question about a lease's time. It returns nil if the call must wait for a command that
// may end the lease. That it knows of no such lease is true only if the store has reached the call's ReadIndex.
func (k *Keeper) Answer(now mono.Instant, req *pb.KeyspaceRequest) *pb.KeyspaceResponse {
	e := k.find(req.Lease)
	_, proposed := k.lapsing[req.Lease]
	switch {
	case !k.Knows(req):
		return &pb.KeyspaceResponse{Revision: k.revision, Failure: pb.KeyspaceResponse_LEASE_NOT_FOUND}
	case proposed, k.mayEnd(e):
		return nil
	case req.Op == pb.KeyspaceRequest_KEEP_ALIVE: // Even past the deadline: until a lapse is proposed, nobody can have seen it end.
		e.kept = now
	}
	return &pb.KeyspaceResponse{Revision: k.revision, Ttl: e.Ttl, Remaining: max(0, e.Ttl-1-int64(k.age(now, e)/time.Second))}
}

// Knows reports whether the call's lease is in the store, and is the caller's to use.
func (k *Keeper) Knows(req *pb.KeyspaceRequest) bool {
	e := k.find(req.Lease)
	return e != nil && reaches(string(req.Scope), string(e.Scope))
}

// Sweep returns the next leases that have run out. From this moment their keep-alives wait.
func (k *Keeper) Sweep(now mono.Instant) (lapses []*wire.Lapse) {
	for range min(len(k.all), sweptAtOnce) {
		if k.lapsingWork >= maxLapsingWork {
			break
		}
		k.next = (k.next + 1) % len(k.all)
		e := &k.all[k.next]
		if !k.ranOut(now, e) {
			continue
		}
		if _, proposed := k.lapsing[e.Id]; !proposed {
			k.lapsing[e.Id] = lapsing{e.Serial, keyWork + e.Weight}
			k.lapsingWork += keyWork + e.Weight
			lapses = append(lapses, &wire.Lapse{Lease: e.Id, Serial: e.Serial})
		}
	}
	return lapses
}

// Changed follows Leases.Stored, and forgets the lapses of leases that have ended.
func (k *Keeper) Changed(c Changes) {
	for _, r := range c.Revokes {
		l, proposed := k.lapsing[r.Lease]
		if e := k.find(r.Lease); proposed && (e == nil || e.Serial != l.serial) {
			k.lapsingWork -= l.work
			delete(k.lapsing, r.Lease)
		}
	}
}
