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
	table map[int32]route
	// news is what it has seen since its map was last whole. Until it is again, a real router would use none of that.
	news   map[int32]route
	latest history.Time
}

// The zero route is that of a vacant shard.
type route struct {
	holder int32
	token  uint64
}

// route is the whole life of one router.
func (c *crew) route(ctx context.Context, number int) error {
	planned := c.Plan.Router(number)
	r := &router{crew: c, table: map[int32]route{}, Router: history.Router{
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

func (r *router) Anew() {
	r.news = nil
	for shard := range r.table {
		r.Sees(system.Lease{Shard: shard}, 0)
	}
}

// Keeps is true also of a shard that the router never asked for, which the judge must see.
func (r *router) Keeps(shard int32) bool { return r.Samples(shard) || !r.Follows(shard) }

func (r *router) Sees(l system.Lease, holder int32) {
	if r.news == nil {
		r.news = map[int32]route{}
	}
	if l.Token == 0 {
		holder = 0
	}
	r.news[l.Shard] = route{holder, l.Token}
}

func (r *router) Knows(through uint64) {
	if r.latest == 0 {
		r.crew.routersReady.Add(1)
	}
	r.latest = max(r.crew.Now(), r.latest+1) // The record has only the times to put them in order by.
	for shard, now := range r.news {
		if r.table[shard] != now {
			r.table[shard] = now
			r.crew.AddNews(r.latest, history.Op{Kind: history.Sighting, Node: r.Number(), Shard: shard, Holder: now.holder, Token: now.token})
		}
	}
	r.news = nil
	r.crew.AddNews(r.latest, history.Op{Kind: history.Progress, Node: r.Number(), Token: through})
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
