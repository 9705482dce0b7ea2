package api

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/server/budget"
	"tenure/internal/server/host"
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
	if size <= host.LargeAnswer {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(s.host.Status.Load().CallTimeout))
	defer cancel()
	conn := connOf(ctx)
	if s.budget.Wait(ctx, conn, budget.Bulk, budget.Cost{Time: time.Duration(size) * backpressure.CodingCost, Bytes: size}) != nil {
		return s.refused(pb.Refuse(pb.Reason_OVERLOADED, "this server is sending as many lists as it can").After(policy.RetryHint()))
	}
	conn.Prepay(size)
	return nil
}
