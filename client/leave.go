package client

import (
	"context"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/process/delay"
)

const (
	// A node with no more leases than this gives them up together. One round of messages finds all of them successors.
	fewLeases = 256
	// A leaving node asks every leaveEvery whether the leader will ask it for more shards. It gives up on a leader that has not answered
	// within leavePatience.
	leaveEvery, leavePatience = 50 * time.Millisecond, time.Second
)

// handOver is the first part of Close, for a node with many leases. If they were released together, the shards would wait unled behind one
// another, and behind those of other nodes that are stopping. So the node goes on leading each shard until the leader asks for that one.
// handOver leaves Close the remaining leases, and a third of the time. It returns how long it has waited for the cluster in vain, so that
// Close does not wait that long again.
func (n *Node) handOver(ctx context.Context) (unanswered time.Duration) {
	n.step(func(now Instant) {
		if n.leaving == nil && !n.closing && len(n.grants) > fewLeases {
			n.leaving = ctx
			n.core.WithdrawAll(now)
		}
	})
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, (time.Until(deadline)-n.cfg.margin())*2/3)
		defer cancel()
	}
	for n.handingOver() {
		asked := leaseClock.Now()
		if more, err := n.awaitsRequests(ctx); err != nil {
			return leaseClock.Now().Sub(asked)
		} else if !more {
			break
		}
		delay.Sleep(ctx, leaveEvery)
	}
	return 0
}

func (n *Node) handingOver() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.leaving != nil && !n.closing && len(n.grants) > 0
}

// awaitsRequests reports whether the leader says that it will ask for more.
func (n *Node) awaitsRequests(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	answer, err := n.do(ctx, pb.CallOf(&pb.LeaveRequest{Node: n.Name(), Incarnation: n.Incarnation()}))
	return !answer.GetLeave().GetDone(), err
}

// closeYielded does for each lease that a leaving node is asked for what Close does for all.
func (n *Node) closeYielded(events []LeaseEvent) {
	if n.leaving == nil {
		return
	}
	var stopped []holder.Token
	for _, e := range events {
		token := holder.Token(e.Token)
		g := n.grants[token]
		if e.Change != Yield || g == nil || g.retired != nil {
			continue
		}
		if stopping := g.retire(ErrClosed); len(stopping) == 0 && n.handlers[g.shard] == nil {
			stopped = append(stopped, token)
		} else {
			n.releaseOnceStopped(n.leaving, token, g)
		}
	}
	if len(stopped) > 0 {
		go n.releaseTogether(n.leaving, stopped)
	}
}

// releaseTogether takes leases whose holders have stopped.
func (n *Node) releaseTogether(ctx context.Context, tokens []holder.Token) {
	singly := time.AfterFunc(closeTogether, func() { n.releaseSingly(ctx, slices.Values(tokens)) })
	defer singly.Stop()
	n.tellLastPositions(ctx, tokens...)
	n.step(func(now Instant) {
		for _, token := range tokens {
			n.core.ReleaseAs(now, token, Planned)
		}
	})
}

// releaseOnceStopped ends a closing node's lease, and releases it when its holder has stopped and its OnLease has returned.
func (n *Node) releaseOnceStopped(ctx context.Context, token holder.Token, g *grant) {
	stopping, returned := g.retire(ErrClosed), n.handlers[g.shard]
	go func() {
		if returned != nil && await(ctx, returned) != nil {
			return
		}
		if n.awaitStopped(ctx, stopping) == nil {
			n.tellLastPositions(ctx, token)
			n.stepWithOthers(func(now Instant) { n.core.ReleaseAs(now, token, Planned) })
		}
	}()
}
