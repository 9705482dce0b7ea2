package driver

import (
	"cmp"
	"slices"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/holder"
	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// Started records an acquire or a release before it leaves, since it may take effect though the node
// is killed the next moment. An accept is recorded as an acquire of each of its shards.
func (n *node) Started(sent *client.Op) {
	if sent.Tag != nil {
		return
	}
	op := n.begin(sent)
	var begun []history.Pending
	for shard := range holder.Won(sent.Call, nil) {
		op.Kind, op.Shard = history.Acquire, number(shardPrefix, shard)
		begun = append(begun, n.host.Journal().Begin(op))
	}
	if release := sent.Call.GetRelease(); release != nil {
		op.Kind, op.Shard, op.Token = history.Release, number(shardPrefix, release.Shard), release.Token
		op.Due = cmp.Or(n.swapReleaseDue(op.Token, 0).releaseDue, op.Due)
		begun = append(begun, n.host.Journal().Begin(op))
		n.host.Releases(system.Lease{Shard: op.Shard, Token: op.Token})
	}
	if begun != nil {
		sent.Tag = begun
	}
}

func (n *node) begin(sent *client.Op) history.Op {
	return history.Op{Node: n.host.Number(), Due: n.at(sent.Due), Sent: n.at(sent.Started)}
}

// Finished records the client's own calls, and tells whoever submitted any other.
func (n *node) Finished(sent *client.Op) {
	switch tag := sent.Tag.(type) {
	case *system.Request:
		n.answered(tag, sent)
	case freeze:
		close(tag.frozen)
		<-tag.thawed
	case *sync.WaitGroup:
		tag.Done()
	case []history.Pending:
		tokens := sent.Answer.GetAccept().GetTokens()
		for i, pending := range tag {
			op := pending.Op()
			if i < len(tokens) {
				op.Token = tokens[i]
			}
			n.conclude(&op, sent)
			pending.End(op)
		}
	default:
		if beat := sent.Call.GetHeartbeat(); beat != nil && n.host.Number() != system.Reader {
			n.recordBeat(sent, beat)
		}
	}
}

func (n *node) recordBeat(sent *client.Op, beat *pb.HeartbeatRequest) {
	record := func(op history.Op) {
		n.conclude(&op, sent)
		withheld := sent.Answer.GetHeartbeat().GetWithheld()
		if op.Outcome == history.OK && op.Kind == history.Renew && slices.Contains(withheld, op.Token) {
			op.Outcome = history.Refused
			op.Flags |= history.Withheld
		}
		if op.Flags&history.KeepsAll != 0 {
			for _, token := range withheld {
				n.host.Journal().Add(op.Withholding(token)) // First, in case the process is killed.
			}
		}
		n.host.Journal().Add(op)
	}
	op := n.begin(sent)
	if beat.KeepAll && (sent.Err != nil || sent.Answer.GetHeartbeat().GetKept()) {
		op.Flags = history.KeepsAll
		op.Key = n.renewalsDue(op.Due)
	}
	if sent.Merged {
		op.Flags |= history.Merged
	}
	if len(beat.Tokens) == 0 {
		op.Kind = history.Heartbeat
		record(op)
	}
	op.Kind = history.Renew
	for _, token := range beat.Tokens {
		op.Shard = n.grant(token).shard
		op.Token = token
		record(op)
	}
}

// renewalsDue returns how many of the workload's renewals a heartbeat stands for. Each keeps every lease, but to
// count that would credit more renewals than were asked for.
func (n *node) renewalsDue(at history.Time) int32 {
	plan := n.host.Plan()
	if (at+plan.HeartbeatInterval)/plan.RenewInterval == at/plan.RenewInterval {
		return 0
	}
	return n.leases
}

// Lease tells the host what it holds.
func (n *node) Lease(e client.LeaseEvent) {
	n.recordPromises(e)
	if e.Shared {
		n.host.Keeps(n.at(e.Deadline))
	}
	if e.Change == client.Kept {
		return
	}
	l := system.Lease{Shard: number(shardPrefix, e.Shard), Token: e.Token}
	switch e.Change {
	case client.Granted:
		n.leases++
		n.mu.Lock()
		n.grants[e.Token] = grant{shard: l.Shard}
		n.mu.Unlock()
		fallthrough
	case client.Renewed, client.Resumed, client.Lapsed:
		if e.Shared {
			n.host.Shares(l)
		} else {
			n.host.Holds(l, n.at(e.Deadline))
		}
	case client.Released:
		n.leases--
	case client.Lost:
		n.leases--
		n.host.Lost(l)
	case client.Yield:
		n.host.Yield(l)
	}
}

// conclude fills in op from the call that carried it.
func (n *node) conclude(op *history.Op, sent *client.Op) {
	op.Ended, op.Outcome = n.at(sent.Ended), outcome(op, sent)
	switch answer := sent.Answer; {
	case op.Outcome == history.Unknown:
	case op.Outcome != history.OK:
		if sent.Unaccounted {
			op.Flags |= history.Doubt
		}
	case op.Kind == history.Acquire:
		op.Attempt, op.Token = n.at(sent.Sent), cmp.Or(op.Token, answer.GetAcquire().GetToken())
	case op.Kind == history.Renew, op.Flags&history.KeepsAll != 0:
		op.Attempt = n.at(sent.Sent)
	case op.Kind == history.Read && answer.GetRefusal() == nil:
		op.Value = identify(answer.GetGetMeta().GetValue())
	case op.Kind == history.Lookup && answer.GetLease().GetRevoked():
		op.Outcome, op.Token = history.Stale, answer.GetLease().GetToken()
	case op.Kind == history.Lookup && answer.GetLease().GetHolder() != "":
		op.Holder, op.Token = number(nodePrefix, answer.GetLease().GetHolder()), answer.GetLease().GetToken()
	}
}

func outcome(op *history.Op, sent *client.Op) history.Outcome {
	refusal := sent.Answer.GetRefusal()
	switch reason := refusal.GetReason(); {
	case sent.Answer == nil && sent.Shed && !sent.Unaccounted:
		return history.Refused
	case sent.Answer == nil, reason == pb.Reason_OUTCOME_UNKNOWN:
		return history.Unknown
	case reason == pb.Reason_STALE_TOKEN, op.Kind == history.Renew && slices.Contains(sent.Answer.GetHeartbeat().GetStale(), op.Token):
		return history.Stale
	case sent.Answer.GetAccept() != nil && op.Token == 0:
		return history.Refused
	case reason == pb.Reason_HELD:
		return history.Held
	case refusal == nil, reason == pb.Reason_NOT_FOUND && op.Kind == history.Read:
		return history.OK
	}
	return history.Refused
}
