package server

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/server/budget"
)

// listed is unary for a page of a list.
func listed[T any](ctx context.Context, s *server, call *pb.Call, response func(*pb.Answer) *T) (*T, error) {
	began := time.Now()
	answer, err := s.ask(ctx, replica.Request{Call: call})
	if err == nil {
		err = s.payForPage(ctx, began, answer.SizeVT())
	}
	if err != nil {
		return nil, err
	}
	return response(answer), nil
}

// payForPage waits for the budget if the page is large, or refuses while the caller can still be told in time.
func (s *server) payForPage(ctx context.Context, began time.Time, size int) error {
	if size <= largeAnswer {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(s.status.Load().CallTimeout))
	defer cancel()
	conn := connOf(ctx)
	if s.budget.Wait(ctx, conn, budget.Bulk, budget.Cost{Time: time.Duration(size) * backpressure.CodingCost, Bytes: size}) != nil {
		return s.refused(pb.Refuse(pb.Reason_OVERLOADED, "this server is sending as many lists as it can").After(retryHint()))
	}
	conn.Prepay(size)
	return nil
}

// list reads pages from the store, and pays for each from the budget. It waits only so long for that, or the store would be taken to have stalled.
func (h *host) list(queries []replica.Query) error {
	for i := range queries {
		began := time.Now()
		if err := h.query(queries[i : i+1]); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(h.ctx, 2*pageTime)
		_ = h.budget.Wait(ctx, h, budget.Bulk, budget.Cost{Time: min(time.Since(began), pageTime)})
		cancel()
	}
	return nil
}
