package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const timeLimit = 2 * time.Second

// charged is how much of a span counts against the cluster: not the time when a majority may have been missing,
// when one of the parties was absent, or when the audit itself was stalled.
func (r *record) charged(s span, parties ...string) time.Duration {
	return uncovered(s, where(r.faults, func(f fault) bool { return f.outage || f.excuses(parties...) }))
}

// termBegan is the latest at which the leader of a given moment can have taken office.
func (e *evidence) termBegan(at instant) instant {
	term := func(c call) uint64 { return c.reply.(*pb.StatusResponse).Term }
	next := slices.IndexFunc(e.statuses, func(c call) bool { return c.start > at })
	if next < 0 {
		next = len(e.statuses) - 1
	}
	return first(e.statuses, func(c call) bool { return term(c) >= term(e.statuses[next]) }).end
}

// undisturbed reports whether a span met no fault, stall or election.
func (e *evidence) undisturbed(s span) bool {
	var before, after uint64
	for c, status := range replies[*pb.StatusResponse](e.statuses) {
		if c.end < s.start {
			before = status.Term
		} else if c.start > s.end {
			after = status.Term
			break
		}
	}
	return before == after && !slices.ContainsFunc(e.faults, func(f fault) bool { return f.end != never && f.overlap(s) > 0 })
}

func (f fault) excuses(parties ...string) bool {
	return f.ownTime || slices.ContainsFunc(parties, func(p string) bool { return slices.Contains(f.absent, p) })
}

func uncovered(s span, faults []fault) (left time.Duration) {
	slices.SortFunc(faults, func(a, b fault) int { return int(a.start - b.start) })
	for _, f := range faults {
		if f.overlap(s) > 0 {
			left += max(0, f.start-s.start)
			s.start = min(f.end, s.end)
		}
	}
	return left + s.end - s.start
}

// timed holds calls to the time limit.
func timed(calls []call, t *tally, charged func(call) time.Duration) {
	var longest time.Duration
	excused := 0
	for _, c := range calls {
		took := c.end - c.start
		if took > min(longest, timeLimit) {
			if took = charged(c); took <= timeLimit && c.end-c.start > timeLimit {
				excused++
			}
			longest = max(longest, took)
		}
		t.expect(took <= timeLimit, c)
	}
	t.remark = fmt.Sprintf("longest %v; %d longer only through a fault or a stall", longest.Round(time.Millisecond), excused)
}

// answeredInTime: a running server answers or refuses every unary call in time, with or without a majority.
func answeredInTime(e *evidence, t *tally) {
	// A connection that fails at once is no case either way.
	calls := where(e.calls, func(c call) bool { return c.server != "" && (c.err == nil || c.end-c.start > timeLimit) })
	timed(calls, t, func(c call) time.Duration {
		return uncovered(c.span, where(e.faults, func(f fault) bool { return f.excuses(c.server) }))
	})
	stalls := where(e.faults, func(f fault) bool { return f.ownTime })
	whole := span{0, e.calls[len(e.calls)-1].end}
	t.remark += fmt.Sprintf("; own stalls %v", (whole.end - uncovered(whole, stalls)).Round(time.Millisecond))
}

// completedInTime: given its majorities, the cluster gives a node of the client package a final answer in time.
func completedInTime(e *evidence, t *tally) {
	calls := where(e.calls, func(c call) bool { return c.server == "" && !isJoin(c) && !is[*pb.ReleaseRequest](c) })
	timed(calls, t, func(c call) time.Duration { return e.charged(c.span, c.who) })
	// ErrClosed means that the audit crashed the node in the middle of the call.
	for _, c := range where(calls, func(c call) bool { return !c.final() && !errors.Is(c.err, client.ErrClosed) }) {
		// A write whose lease is revoked under it cannot learn what became of a copy that went unanswered.
		revoked := errors.Is(c.err, client.ErrStaleToken) && e.grants[claimOf(c.request).token].staleByRevocation(c.end)
		t.expect(revoked || e.charged(c.span, c.who) < c.end-c.start, "gave up with no excuse:", c)
	}
}

func isJoin(c call) bool { return is[*pb.RegisterRequest](c) && c.server == "" }

// nodesRediscover: a node that knows only the founders joins, even when they are all gone. Discovery is asked
// about once a second, which is allowed on top of the time limit.
func nodesRediscover(e *evidence, t *tally) {
	gone := e.faultNamed(foundersGone)
	for _, c := range where(e.calls, func(c call) bool { return isJoin(c) && c.within(gone.span) }) {
		t.expect(c.reply != nil && e.charged(c.span, c.who) <= timeLimit+time.Second, c)
	}
}

// httpStatuses are those of the refusals that ask for a retry.
var httpStatuses = map[pb.Reason][]int{
	pb.Reason_NOT_LEADER:      {http.StatusTemporaryRedirect, http.StatusServiceUnavailable},
	pb.Reason_NO_QUORUM:       {http.StatusServiceUnavailable},
	pb.Reason_OVERLOADED:      {http.StatusServiceUnavailable, http.StatusTooManyRequests},
	pb.Reason_OUTCOME_UNKNOWN: {http.StatusGatewayTimeout},
}

// refusalsCarryHints: a refusal that is not final says where or when to ask again, in HTTP's terms too.
func refusalsCarryHints(e *evidence, t *tally) {
	for _, c := range where(e.calls, func(c call) bool { return c.server != "" && c.refusal != nil && !c.final() }) {
		hinted := c.refusal.Leader != "" || c.refusal.RetryAfter.AsDuration() > 0
		inHTTP := slices.Contains(httpStatuses[c.refusal.Reason], c.httpStatus) &&
			(c.retryAfter != "" || c.httpStatus == http.StatusTemporaryRedirect)
		t.expect(hinted && (c.httpStatus == 0 || inHTTP), c, c.httpStatus)
	}
}

// carriesOn: no server died unasked, no watch broke, every request ended, and every reshape and repair finished.
func carriesOn(e *evidence, t *tally) {
	t.cases = len(where(e.faults, func(f fault) bool { return f.outage || f.absent != nil || f.silent != nil }))
	t.violations = e.troubles
}
