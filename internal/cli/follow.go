package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// follow prints each failover that is granted after the first answer. It asks again and again, and outlasts any outage.
func (c *leaseFailovers) follow(ctx context.Context, p *program, o *operator.Operator, last *pb.FailoversResponse) error {
	if last.NextToken == 0 {
		return errors.New("the leader's build is too old to be followed; upgrade the servers")
	}
	request := &pb.FailoversRequest{Shard: c.Shard, Planned: c.Planned}
	if c.Shard == "" {
		request.AfterToken = &last.NextToken
	}
	endedAt := latestGranted(last.Failovers, time.Time{})
	p.say("following from revision %d", last.NextToken)
	for trouble := (narrator{program: p}); len(last.Failovers) == pb.MaxPage && c.Shard == "" || operator.Pause(ctx, zonePoll) == nil; {
		page, err := o.Leases.Failovers(ctx, request)
		switch reason := pb.RefusalOf(err).GetReason(); {
		case ctx.Err() != nil:
			return nil // Interrupting it is the only way to end it.
		case reason == pb.Reason_FORBIDDEN, reason == pb.Reason_UNAUTHENTICATED:
			return err
		case err != nil:
			trouble.update("waiting for the cluster", ": "+explain(err))
			last = &pb.FailoversResponse{}
			continue
		case c.Shard == "":
			request.AfterToken = new(max(*request.AfterToken, page.NextToken))
		default: // A shard's own have the newest first, and only some have tokens.
			page.Failovers = slices.DeleteFunc(page.Failovers, func(f *pb.Failover) bool { return f.LedAgain == 0 || !f.At.AsTime().After(endedAt) })
			endedAt = latestGranted(page.Failovers, endedAt)
			slices.Reverse(page.Failovers)
		}
		for _, f := range page.Failovers {
			if err := p.print(f, describeFailover(f)); err != nil {
				return err
			}
		}
		last = page
	}
	return nil
}

// latestGranted takes failovers with the newest first.
func latestGranted(failovers []*pb.Failover, otherwise time.Time) time.Time {
	if i := slices.IndexFunc(failovers, func(f *pb.Failover) bool { return f.LedAgain > 0 }); i >= 0 {
		return failovers[i].At.AsTime()
	}
	return otherwise
}

func describeFailover(f *pb.Failover) string {
	line := fmt.Sprintf("%s  %s  %s went from %s to %s after %s", clockTime(f.At), strings.ToLower(f.Cause.String()), f.Shard, f.From, f.To, span(f.Vacant))
	if f.Shards > 1 {
		line += fmt.Sprintf(", as the first of %d", f.Shards)
	}
	if f.Why != "" {
		line += ": " + whyWon(f)
	}
	return line
}

func whyWon(f *pb.Failover) string {
	if f.Why == "" {
		return ""
	}
	return f.Why + " [" + f.Positions() + "]"
}
