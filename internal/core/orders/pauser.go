package orders

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// The time that pauses have left is logged this often, which is all that a restart of every server can add to them.
	countPausesEvery = time.Second
	// A tick looks at so many shards for vacancies that a pause has found, or until it has so many: about 0.3 ms.
	pauserLooks, pauserPins = 32 << 10, 1024
)

// A Pauser is the leader's part in pauses, for one term. It ends them, and logs the last holders of the shards that were vacant
// when they began, which would otherwise be lost with the servers' memories.
type Pauser struct {
	table     *Table
	propose   func(*wire.Command)
	countedAt mono.Instant
	// The shards above unseen have been looked at since the pauses had this revision.
	revision uint64
	unseen   lease.ShardID
}

// NewPauser returns a Pauser that sends its commands to the log through propose.
func (t *Table) NewPauser(propose func(*wire.Command)) *Pauser {
	return &Pauser{table: t, propose: propose}
}

// Tick looks for no vacancies while the log is slow, or its commands would pile up there.
func (p *Pauser) Tick(now mono.Instant, slowLog bool) {
	if len(p.table.pauses.all) == 0 {
		return
	}
	p.count(now)
	if !slowLog {
		p.pin()
	}
}

func (p *Pauser) count(now mono.Instant) {
	due := now.Sub(p.countedAt) >= countPausesEvery
	for _, each := range p.table.pauses.all {
		due = due || p.countedAt < each.until && each.until <= now
	}
	if !due {
		return
	}
	p.countedAt = now
	counted := p.table.pauses.record()
	for i, each := range p.table.pauses.all {
		counted.Pauses[i].RemainingNs = int64(each.left(now))
	}
	p.propose(&wire.Command{Kind: &wire.Command_CountPauses{CountPauses: counted}})
}

func (p *Pauser) pin() {
	o := p.table
	if p.revision != o.pauses.revision {
		p.revision = o.pauses.revision
		p.unseen = o.LastShard()
	}
	var found []*wire.Pin_Shard
	for looks := 0; looks < pauserLooks && len(found) < pauserPins && p.unseen > 0; looks++ {
		if s := o.Shard(p.unseen); s.Token == 0 && !s.Pinned && !s.Retired && o.PinnedTo(s) != 0 {
			found = append(found, &wire.Pin_Shard{Name: s.Name, Node: o.NameOf(o.PinnedTo(s))})
		}
		p.unseen--
	}
	if len(found) > 0 {
		p.propose(&wire.Command{Kind: &wire.Command_Pin{Pin: &wire.Pin{AsOf: p.revision, Shards: found}}})
	}
}
