package failsafe

import (
	"maps"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// maxHolders is as many as a cluster has nodes. No further one is promised anything.
const maxHolders = 1 << 17

// A Sponsor makes and retracts a node's promises. It also answers for those of earlier processes that had the same berth.
type Sponsor struct {
	cfg   Config
	alarm *mono.Alarm
	calls *calls.Table

	tookBerth mono.Instant     // An earlier process may have promised anybody until then.
	holders   map[uint64]given // By incarnation.
	floor     uint64           // The highest fence of the holders that have been forgotten. It applies to all.
	tidiedAt  mono.Instant
	withdrawn bool

	unsent []uint64 // The holders that have been given up, and whose retractions have yet to leave.
	sendAt mono.Instant
}

type given struct {
	fence              uint64
	promisedAt, usedAt mono.Instant
	unsent             bool
}

// NewSponsor takes an instant at which the process had the berth's lock already, and no other Sponsor of its was in use.
func NewSponsor(now mono.Instant, cfg Config, alarm *mono.Alarm, table *calls.Table) *Sponsor {
	return &Sponsor{cfg: cfg, alarm: alarm, calls: table, tookBerth: now, holders: map[uint64]given{}, tidiedAt: now, sendAt: now}
}

// Asked answers a holder's ask with a promise, or with nil for a refusal. It refuses an ask whose revision is below the holder's fence.
func (s *Sponsor) Asked(now mono.Instant, ask *pb.Ask) *pb.Promise {
	g, known := s.holders[ask.GetIncarnation()]
	switch registered := uint64(s.calls.Incarnation()); {
	case s.withdrawn, ask.GetClusterId() != s.cfg.ClusterID(), !known && len(s.holders) >= maxHolders:
		return nil
	case registered == 0, ask.Revision < registered: // An earlier process may have had a fence up to there.
		return nil
	case ask.Revision < max(g.fence, s.floor):
		return nil
	}
	g.promisedAt, g.usedAt = now, now
	s.holders[ask.Incarnation] = g
	return &pb.Promise{Ask: ask, Node: s.calls.Node(), Berth: s.cfg.Berth}
}

// Withdraw ends the promises for good.
func (s *Sponsor) Withdraw() { s.withdrawn = true }

// GiveUp takes the leader's list of holders to retract for, which may be nil. It raises the fence of each, so that its asks are refused
// from now on. Tick then tells the leader how old the last promise to each is.
func (s *Sponsor) GiveUp(now mono.Instant, roster *pb.Rounds) {
	for i := range min(len(roster.GetHolders()), len(roster.GetRounds())) {
		holder := roster.Holders[i]
		g, known := s.holders[holder]
		if !known {
			g.promisedAt = s.tookBerth
		}
		if !g.unsent {
			s.unsent = append(s.unsent, holder)
		}
		g.fence, g.usedAt, g.unsent = max(g.fence, roster.Rounds[i]), now, true
		s.holders[holder] = g
	}
}

// Tick sends the retractions. When a zone is lost the leader asks for them in many pieces, so after one call the next waits for a
// heartbeat's interval.
func (s *Sponsor) Tick(now mono.Instant) {
	if len(s.unsent) == 0 || !s.alarm.Due(now, s.sendAt) {
		return
	}
	for len(s.unsent) > 0 {
		r := &pb.RetractRequest{Node: s.calls.Node(), Incarnation: uint64(s.calls.Incarnation())}
		count := min(len(s.unsent), pb.MaxShards)
		r.Holders, s.unsent = s.unsent[:count:count], s.unsent[count:]
		for _, holder := range r.Holders {
			g := s.holders[holder]
			r.Rounds = append(r.Rounds, g.fence)
			r.AgeUs = append(r.AgeUs, uint64(now.Sub(g.promisedAt)/time.Microsecond))
			g.unsent = false
			s.holders[holder] = g
		}
		s.calls.Start(now, calls.NewOp(calls.ToRetract, &pb.Call{Request: &pb.Call_Retract{Retract: r}}))
	}
	s.sendAt = now.Add(s.cfg.HeartbeatInterval)
}

// Tidy forgets the holders whose promises have long run out. Call it only while the cluster is serving. It raises the floor, which in an
// outage would refuse a holder that was last renewed before some other was given up.
func (s *Sponsor) Tidy(now mono.Instant) {
	longest := mono.AtLeast(pb.MaxTTL)
	if now.Sub(s.tidiedAt) < longest {
		return
	}
	s.tidiedAt = now
	maps.DeleteFunc(s.holders, func(_ uint64, g given) bool {
		idle := now.Sub(g.usedAt) > longest && !g.unsent
		if idle {
			s.floor = max(s.floor, g.fence)
		}
		return idle
	})
}
