package fleet

import (
	"context"
	"net/netip"

	"tenure/verify/history"
	"tenure/verify/lab/network"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
)

// A router keeps the table of its sample, and records each change to that, and how far its whole map has got.
type router struct {
	crew *crew
	history.Router
	table []entry // One for every so many of its shards.
	// news lists the shards that it has seen since its map was last whole. Until it is again, a real router would use none of that.
	news   []int32
	latest history.Time
}

type entry struct{ shown, seen route }

// The zero route is that of a vacant shard.
type route struct {
	holder int32
	token  uint64
}

// route is the whole life of one router.
func (c *crew) route(ctx context.Context, number int) error {
	planned := c.Plan.Router(number)
	r := &router{crew: c, table: make([]entry, planned.Shards/planned.Every+1), Router: history.Router{
		Number: int32(number), First: planned.First, Shards: planned.Shards, Every: planned.Every, Offset: planned.Offset,
	}}
	if planned.From == nil {
		<-c.routing
		r.Started = c.Now()
	} else {
		c.routersReady.Add(1)
		<-c.scheduled
		r.Started = c.began + *planned.From
	}
	if !c.Sleep(ctx, r.Started) {
		return nil
	}
	c.Note(r.Router)
	if err := c.System.(system.Follower).Follow(ctx, r); ctx.Err() == nil {
		return err
	}
	return nil
}

func (r *router) Number() int32    { return r.Router.Number }
func (r *router) Plan() *plan.Plan { return r.crew.Plan }

func (r *router) Address() netip.Addr {
	if !r.crew.OwnAddresses {
		return netip.Addr{}
	}
	return network.Router(int(r.Number()))
}

func (r *router) entry(shard int32) *entry { return &r.table[(shard-r.First)/r.Every] }

func (r *router) Anew() {
	r.news = r.news[:0]
	for shard := r.FirstSampled(); r.Follows(shard); shard += r.Every {
		r.Sees(system.Lease{Shard: shard}, 0)
	}
}

// Keeps is true also of a shard that the router never asked for, which the judge must see.
func (r *router) Keeps(shard int32) bool { return r.Samples(shard) || !r.Follows(shard) }

func (r *router) Sees(l system.Lease, holder int32) {
	if l.Token == 0 {
		holder = 0
	}
	if !r.Follows(l.Shard) {
		r.note(r.crew.Now(), l.Shard, route{holder, l.Token})
		return
	}
	e := r.entry(l.Shard)
	if e.seen = (route{holder, l.Token}); e.seen != e.shown {
		r.news = append(r.news, l.Shard)
	}
}

func (r *router) Knows(through uint64) {
	if r.latest == 0 {
		r.crew.routersReady.Add(1)
	}
	r.latest = max(r.crew.Now(), r.latest+1) // The record has only the times to put them in order by.
	for _, shard := range r.news {
		if e := r.entry(shard); e.shown != e.seen {
			e.shown = e.seen
			r.note(r.latest, shard, e.shown)
		}
	}
	r.news = r.news[:0]
	r.crew.AddNews(r.latest, history.Op{Kind: history.Progress, Node: r.Number(), Token: through})
}

func (r *router) note(at history.Time, shard int32, shown route) {
	r.crew.AddNews(at, history.Op{Kind: history.Sighting, Node: r.Number(), Shard: shard, Holder: shown.holder, Token: shown.token})
}

// noteStalls records when this process was too busy to hear news. Routers send nothing on a schedule, so their
// lateness would otherwise pass for the system's.
func (c *crew) noteStalls(ctx context.Context) {
	for due := c.Now(); c.Sleep(ctx, due); due = c.Now() + history.Late {
		if late := c.Now() - due; late > history.Late {
			c.Note(history.Stall{At: due, For: late})
		}
	}
}
