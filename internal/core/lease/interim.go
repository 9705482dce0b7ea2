package lease

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A new leader takes office when it has committed an entry, and that waits for a voter that may be slow or far behind.
// Leases would lapse meanwhile, so it renews them in the interim. The danger is an entry that its log lacks: A
// proposes an expiry that reaches nobody; B is elected, renews, and dies; A is elected again, and commits the expiry.
//
// So a leader's word on how long a node's leases have left, which is an Expire or a Suspect, comes in two steps:
//
//  1. A leader proposes one only while a warning of the node is applied, and not about to be lifted (LeaderState.forewarn).
//  2. A leader that is not in office renews only for a node of which its whole log has no warning (Interim.Renew).
//
// What is applied is committed, and so is in the log of every later leader. No later leader renews in its interim,
// then, what an earlier one may end. A later one cannot end it early either: it commits nothing before the majority that
// confirmed B has moved on, and starts its counts after that.
//
// The other commands need no warning. A release or a proof of death says that the holder has stopped. A revocation or the end of an
// incarnation gives no time: a server that is not in office counts a whole ttl from applying it (Table.countDown), and
// if B's log lacks the entry, that is after B's confirmation. verify/models has searched all of this, in the small.

// forewarn reports whether the node may be suspected, or have its leases expired. If the node lacks the warning for that, it proposes one.
func (o *LeaderState) forewarn(n *Node) (stands bool) {
	switch {
	case o.warning[n.Name] > 0: // If that is a Clear, a later leader could have it and lack what follows.
		return false
	case !n.Warned:
		o.Propose(&wire.Command{Kind: &wire.Command_Warn{Warn: &wire.Warn{Node: n.Name}}})
	}
	return n.Warned
}

// proposeClear lifts the node's warning, if it has one, and any suspicion with it.
func (o *LeaderState) proposeClear(n *Node) {
	if n.Warned && o.warning[n.Name] == 0 {
		o.Propose(&wire.Command{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: n.Name}}})
	}
}

// An Interim renews leases for a leader that has yet to take office. It notes only whom it has heard, since BeginOffice starts
// every count again. Its answers are sound only if the caller keeps two rules:
//
//   - show Foresee every command of the log that the table had not applied at BeginInterim, before the first Renew;
//   - bring a call to Renew only after a majority has confirmed the leader, in a round that began after the call arrived.
type Interim struct {
	table *Table

	// These fields say what the commands that Foresee was shown may do, if they commit.
	changing map[string]bool
	ending   map[Token]bool
	revoking map[string]tokenSet // By node.
	unsummed map[string]bool     // The nodes whose sums of tokens may change.
	unknown  bool                // One of the commands is of an unknown kind, and so may do anything.
}

func (t *Table) BeginInterim() *Interim {
	for _, n := range t.Nodes() {
		n.presence = unknown
	}
	return &Interim{table: t, changing: map[string]bool{}, ending: map[Token]bool{}, revoking: map[string]tokenSet{}, unsummed: map[string]bool{}}
}

// Foresee notes a command that is in the log, and may or may not commit. A command of an unknown kind stops all renewals.
func (i *Interim) Foresee(cmd *wire.Command) {
	switch k := cmd.Kind.(type) {
	case *wire.Command_Call:
		i.foreseeCall(k.Call)
	case *wire.Command_Warn:
		i.changing[k.Warn.Node] = true
	case *wire.Command_Bar:
		i.changing[k.Bar.Name] = true
	case *wire.Command_Revoke:
		i.foreseeRevocation(k.Revoke)
	case *wire.Command_Expire: // Its leases are of a node that was warned, or are no longer its own.
	case *wire.Command_Reached, *wire.Command_Learned, *wire.Command_Reported, *wire.Command_Rebalanced, *wire.Command_EndUnconfirmed: // They bear only on the choice of a holder.
	case *wire.Command_Suspect, *wire.Command_Clear: // Both follow a warning, which is applied or foreseen.
	case *wire.Command_Remind: // Its leases are of a node that was suspected, or are no longer its own.
	case *wire.Command_Evict: // Its nodes were suspected or have ended, and it spares any that is cleared first.
	case *wire.Command_Step, *wire.Command_AcceptLoss, *wire.Command_LiftEmbargo, *wire.Command_CountPauses, *wire.Command_Pin:
	default:
		i.unknown = true
	}
}

func (i *Interim) foreseeRevocation(m *wire.Revoke) {
	i.unsummed[m.Node] = true
	for _, token := range m.Tokens {
		i.ending[Token(token)] = true
		i.revoking[m.Node] = i.revoking[m.Node].with(Token(token))
	}
}

func (i *Interim) foreseeCall(c *pb.Call) {
	switch r := c.GetRequest().(type) {
	case *pb.Call_Register:
		i.changing[r.Register.Node] = true
	case *pb.Call_Deregister:
		i.changing[r.Deregister.Node] = true
	case *pb.Call_Release:
		i.ending[Token(r.Release.Token)] = true
		i.unsummed[r.Release.Node] = true
	case *pb.Call_ReleaseMany:
		for token := range endedBy(r.ReleaseMany) {
			i.ending[token] = true
		}
		i.unsummed[r.ReleaseMany.Node] = true
	case *pb.Call_Acquire:
		i.unsummed[r.Acquire.Node] = true
	case *pb.Call_Accept:
		i.unsummed[r.Accept.Node] = true
	case *pb.Call_Ban: // If the name is not a node's, a namesake only has to wait.
		i.changing[r.Ban.Name] = true
	case *pb.Call_Revoke, *pb.Call_Quorum: // The leader answers these by way of its own commands.
	case *pb.Call_Forget: // It is harmless for the same reason as an Evict.
	case *pb.Call_Policy, *pb.Call_AcceptShardLoss, *pb.Call_Rebuilt, *pb.Call_Follows, *pb.Call_Sponsor, *pb.Call_OldNodesStopped:
	case *pb.Call_Pause, *pb.Call_Resume, *pb.Call_Retire, *pb.Call_Keyspace:
	case *pb.Call_Stand, *pb.Call_Move, *pb.Call_Drain, *pb.Call_Rebalance, *pb.Call_SetSpares, *pb.Call_Put, *pb.Call_Delete:
	default:
		i.unknown = true
	}
}

// Renew answers a Heartbeat or a Renew with what holds whichever of the log's entries commit. It returns nil for one
// that must wait for the LeaderState: the table may be behind what its caller knows, so it can neither refuse nor call a token stale.
func (i *Interim) Renew(c *pb.Call) *pb.Answer {
	n := i.renewsFor(c)
	if n == nil {
		return nil
	}
	n.presence = present
	if r := c.GetRenew(); r != nil {
		return i.renewByName(n, r.Leases)
	}
	return i.heartbeat(n, c.GetHeartbeat())
}

// renewsFor returns the caller's node, if the log has nothing against it.
func (i *Interim) renewsFor(c *pb.Call) *Node {
	n, refusal := i.table.Current(c.Actor())
	switch {
	case refusal != nil, i.unknown:
		return nil
	case n.Warned, i.changing[n.Name]:
		return nil
	}
	return n
}

func (i *Interim) heartbeat(n *Node, r *pb.HeartbeatRequest) *pb.Answer {
	if r.Complete != nil {
		return nil
	}
	var ending []uint64
	for _, token := range r.Tokens {
		switch {
		case i.live(n, i.table.tokens.Shard(token), Token(token)):
		case r.InPart && (i.ending[Token(token)] || token <= i.table.Revision()):
			ending = append(ending, token)
		default: // It may be a grant that we have yet to apply, and that cannot afford to miss its turn.
			return nil
		}
	}
	revoked, kept := n.mayKeep(r, i.revoking[n.Name])
	if r.IfTokenSum != nil && i.unsummed[n.Name] { // The table's sum of tokens may be out of date.
		revoked, kept = nil, false
	}
	response := &pb.HeartbeatResponse{Kept: kept, Withheld: inOrder(ending, revoked), Interim: true}
	return &pb.Answer{Response: &pb.Answer_Heartbeat{Heartbeat: response}}
}

func (i *Interim) renewByName(n *Node, leases []*pb.RenewRequest_Held) *pb.Answer {
	doubtful := func(l *pb.RenewRequest_Held) bool { return !i.live(n, i.table.ShardNamed(l.Shard), Token(l.Token)) }
	if slices.ContainsFunc(leases, doubtful) {
		return nil
	}
	return &pb.Answer{Response: &pb.Answer_Renew{Renew: &pb.RenewResponse{}}}
}

func (i *Interim) live(n *Node, id ShardID, token Token) bool {
	s := i.table.Shard(id)
	return s.Token == token && s.HeldBy(n) && !i.ending[token]
}
