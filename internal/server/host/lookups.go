package host

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/server/budget"
)

// startLookups starts reads of etcd's keyspace. A light read takes microseconds, which its call has already paid for, so it does not wait for the
// budget.
func (h *host) startLookups(lookups []effects.Lookup) {
	var light []effects.Lookup
	for _, l := range lookups {
		if l.Request.Effort == pb.KeyspaceRequest_LIGHT {
			light = append(light, l)
		} else {
			go h.lookUpInTurn(l)
		}
	}
	if len(light) > 0 {
		go h.lookUp(light)
	}
}

func (h *host) lookUp(lookups []effects.Lookup) {
	answers := make([]*pb.Answer, len(lookups))
	for i, l := range lookups {
		answers[i] = l.Answer()
	}
	h.post(func(r *replica.Replica, now mono.Instant) {
		for i, l := range lookups {
			r.LookedUp(now, l.Ticket, answers[i])
		}
	})
}

// lookUpInTurn holds the answer until the budget has paid for it, so that the call stays in its caller's share meanwhile.
func (h *host) lookUpInTurn(l effects.Lookup) {
	answer, began := Policy.Overdue().Answer(), time.Now()
	took, err := h.Budget.Work(h.ctx, h, budget.Etcd, func() {
		if time.Since(began) < timing.CallTimeout {
			answer = l.Answer()
		}
	})
	if err == nil && h.Budget.Wait(h.ctx, h, budget.Etcd, budget.Cost{Time: took}) == nil {
		h.post(func(r *replica.Replica, now mono.Instant) { r.LookedUp(now, l.Ticket, answer) })
	}
}
