package tenurev1

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A Kind is all that servers and clients need to know of a call in order to carry it, as opposed to
// carrying it out.
type Kind struct {
	Class Class
	// Weight is about how many kibibytes the call costs a server, and at least one.
	Weight int
	By     Right
	Repeat Repeat
	Traits Traits
}

// Kind is the table of calls. Whatever treats some calls differently from others reads it, and keeps no
// list of its own.
func (c *Call) Kind() Kind {
	const (
		page        = 1 << 10 // The answer to a list.
		candidacies = 4       // A registration ends those of the incarnation before, typically some hundreds.
	)
	switch r := c.GetRequest().(type) {
	case *Call_Heartbeat:
		return Kind{Renewals, 1 + len(r.Heartbeat.GetTokens())/128, ByNode, Idempotent, Diskless | DrawsNotices}
	case *Call_Renew:
		return Kind{Renewals, 1 + len(r.Renew.GetLeases())/8, ByNode, Idempotent, Diskless | DrawsNotices}

	case *Call_Register:
		return Kind{Grants, candidacies, ByNode, withID(r.Register, Unrepeatable), Logged}
	case *Call_Deregister: // An incarnation ends only once, and is granted nothing afterwards.
		return Kind{Grants, candidacies, ByNode, AtMostOnce, Logged}
	case *Call_Stand:
		if r.Stand.GetWithdrawAll() {
			return Kind{Grants, candidacies, ByNode, withID(r.Stand, Unrepeatable), Logged | DrawsNotices}
		}
		shards := len(r.Stand.GetCandidacies()) + len(r.Stand.GetWithdrawn()) + len(r.Stand.GetRestarted())
		return Kind{Grants, 1 + shards/8 + int(r.Stand.GetAsBefore().GetCount())/64, ByNode, withID(r.Stand, Unrepeatable), Logged | DrawsNotices}
	case *Call_Bid:
		return Kind{Grants, 1 + len(r.Bid.GetBids())/8, ByNode, Idempotent, Diskless}
	case *Call_Acquire: // A grant is logged. Asking again while holding is a renewal.
		return Kind{Grants, 1, ByNode, withID(r.Acquire, Idempotent), Logged | Diskless}
	case *Call_Accept:
		return Kind{Grants, 1 + len(r.Accept.GetShards())/4 + len(r.Accept.GetOffer().GetReadings())/256, ByNode, withID(r.Accept, Unrepeatable), Logged}
	case *Call_Release: // Its token does for a request id, since a lease ends only once.
		return Kind{Grants, 1, ByNode, AtMostOnce, Logged}
	case *Call_ReleaseMany:
		return Kind{Grants, 1 + len(r.ReleaseMany.GetShards())/4, ByNode, AtMostOnce, Logged}
	case *Call_Leave:
		return Kind{Grants, 1, ByNode, Idempotent, Diskless}
	case *Call_Quorum: // The leader logs the holders' answers, and not the call.
		by := ByOperator
		if r.Quorum.GetNode() != "" {
			by = ByNode
		}
		return Kind{Grants, 1 + len(r.Quorum.GetShards())/4, by, Idempotent, Logged | Dated}
	case *Call_Follows: // A token says for which marks it speaks, however late it comes.
		return Kind{Grants, 1 + len(r.Follows.GetShards())/8, ByNode, AtMostOnce, Logged}
	case *Call_Sponsor: // It names the lists that it replaces.
		return Kind{Grants, 1 + len(r.Sponsor.GetTokens())/8, ByNode, AtMostOnce, Logged}
	case *Call_Retract:
		return Kind{Grants, 1 + len(r.Retract.GetHolders())/64, ByNode, Idempotent, Diskless}
	case *Call_AcceptShardLoss:
		return Kind{Grants, 1 + len(r.AcceptShardLoss.GetShards())/4, ByOperator, Idempotent, Logged | Dated}
	case *Call_Rebalance:
		if r.Rebalance.GetMode() == RebalanceRequest_DRY_RUN {
			return Kind{Metadata, page, ByOperator, AtMostOnce, ReadOnly | LargeAnswer}
		}
		return Kind{Grants, 1, ByOperator, Idempotent, Logged | Dated}
	case *Call_Move, *Call_Drain, *Call_Ban, *Call_SetSpares, *Call_Pause, *Call_Resume, *Call_Policy, *Call_OldNodesStopped:
		return Kind{Grants, 1, ByOperator, Idempotent, Logged | Dated}
	case *Call_Forget, *Call_Rebuilt:
		return Kind{Grants, candidacies, ByOperator, Idempotent, Logged | Dated}
	case *Call_Revoke: // It names a token, which can be revoked only once.
		return Kind{Grants, 1, ByOperator, AtMostOnce, Logged}

	case *Call_Put:
		size := len(r.Put.GetKey()) + len(r.Put.GetValue())
		return Kind{Metadata, 1 + size/1024, ByNode, withID(r.Put, Unrepeatable), Write}
	case *Call_Delete:
		return Kind{Metadata, 1, ByNode, withID(r.Delete, Unrepeatable), Write}
	case *Call_Retire:
		if r.Retire.GetDryRun() {
			return Kind{Metadata, page, ByOperator, AtMostOnce, ReadOnly | NeedsStore | LargeAnswer}
		}
		return Kind{Metadata, 1 + (len(r.Retire.GetShards())+r.Retire.Erased())/8 + r.Retire.SizeVT()/1024, ByOperator, Idempotent, Write | Dated}
	case *Call_FindLeases, *Call_Failovers:
		return Kind{Metadata, page, ByAnyone, AtMostOnce, ReadOnly | LargeAnswer}
	case *Call_GetLease:
		return Kind{Metadata, 1, ByAnyone, AtMostOnce, ReadOnly | anyServerUnless(r.GetLease.GetExplain())}
	case *Call_Check:
		return Kind{Metadata, 1, ByAnyone, AtMostOnce, ReadOnly | AnyServer}
	case *Call_GetMeta:
		return Kind{Metadata, 1, ByAnyone, AtMostOnce, ReadOnly | AnyServer | NeedsStore | LargeAnswer}
	case *Call_ListMeta, *Call_ListLeases:
		return Kind{Metadata, page, ByAnyone, AtMostOnce, ReadOnly | AnyServer | NeedsStore | LargeAnswer}
	case *Call_ListNodes:
		return Kind{Metadata, page, ByAnyone, AtMostOnce, ReadOnly | LargeAnswer}
	case *Call_Bans:
		return Kind{Metadata, page, ByOperator, AtMostOnce, ReadOnly | LargeAnswer}
	case *Call_Keyspace:
		return r.Keyspace.kind()
	case *Call_Confirm: // Routers must not fall silent whenever writes are crowded.
		return Kind{Grants, 1, ByOperator, AtMostOnce, ReadOnly}

	case *Call_Status, *Call_History:
		return Kind{Grants, 1, ByAnyone, AtMostOnce, AboutCluster | ReadOnly}
	case *Call_Reshape:
		if r.Reshape.GetDryRun() {
			return Kind{Grants, 1, ByOperator, AtMostOnce, AboutCluster | ReadOnly}
		}
		return Kind{Grants, 1, ByOperator, Idempotent, AboutCluster | Dated}
	case *Call_Upgrade: // A version only rises.
		if r.Upgrade.GetDryRun() {
			return Kind{Grants, 1, ByOperator, AtMostOnce, AboutCluster | ReadOnly}
		}
		return Kind{Grants, 1, ByOperator, AtMostOnce, AboutCluster}
	case *Call_Cancel:
		return Kind{Grants, 1, ByOperator, ifNamed(r.Cancel.GetChange() != 0), AboutCluster}
	case *Call_AcceptLoss:
		return Kind{Grants, 1, ByOperator, Idempotent, AboutCluster | Dated}
	case *Call_Transfer:
		return Kind{Grants, 1, ByOperator, ifNamed(r.Transfer.GetName() != ""), AboutCluster | Dated}
	}
	return unknownKind
}

// A call that this version does not know is refused by Validate. Until then it is trusted with nothing.
var unknownKind = Kind{Grants, 1, ByOperator, Unrepeatable, 0}

// A Class is a group of calls with bounds of its own, so that a flood of one cannot crowd out another.
// The more urgent come first.
type Class uint8

const (
	Renewals Class = iota // Heartbeats too.
	Grants                // And all else that changes who holds what, and operators' calls.
	Metadata              // And other reads.
	Classes               // How many there are.
)

// A Right says who may make a call.
type Right uint8

const (
	ByOperator Right = iota
	ByNode           // Only the call's Actor.
	ByAnyone         // Who has a certificate.
	// ByNodeOrOperator is for a request that has yet to be read, and will then be one or the other.
	ByNodeOrOperator
)

// Repeat says what a second copy of a call may do. Each value promises all that the one before does.
type Repeat uint8

const (
	// Unrepeatable: a second copy may take effect again.
	Unrepeatable Repeat = iota
	// Idempotent: the call says how things should be, so a second copy straight after the first changes
	// nothing. But a late one undoes what came between: it drains a node that has been let back, or wins a
	// shard that has been released. So only whoever wanted the call may send it again.
	Idempotent
	// AtMostOnce: of all its copies at most one takes effect, however late. So a server may send it again
	// without the caller's knowledge.
	AtMostOnce
)

// withID is the Repeat of a call whose copies the state recognizes by their request id, if they have one.
func withID(request interface{ GetRequestId() uint64 }, without Repeat) Repeat {
	if request.GetRequestId() != 0 {
		return AtMostOnce
	}
	return without
}

// ifNamed is the Repeat of a call that may leave its object to the leader, which may choose differently
// for each copy.
func ifNamed(named bool) Repeat {
	if named {
		return Idempotent
	}
	return Unrepeatable
}

func anyServerUnless(onlyLeaderKnows bool) Traits {
	if onlyLeaderKnows {
		return 0
	}
	return AnyServer
}

// Traits is a set of the following.
type Traits uint16

const (
	// ReadOnly: it changes nothing, not even a deadline.
	ReadOnly Traits = 1 << iota
	// Logged: the call itself may become a command in the Raft log.
	Logged
	// Diskless: unless it is proposed, the leader answers it as soon as a ReadIndex has confirmed that it
	// leads. The rest wait also for the store to reach that index. These need not, because the leader knows
	// which of its proposals could change their answers, and they wait for just those.
	Diskless
	// NeedsStore: its answer comes from the store, and not from memory.
	NeedsStore
	// LargeAnswer: its answer may take a megabyte.
	LargeAnswer
	// DrawsNotices: the node's notices follow it to the session that it came on.
	DrawsNotices
	// AboutCluster: it is about the servers, and does not travel in sessions.
	AboutCluster
	// AnyServer: its answer is in the state that every server has, so a follower may look it up.
	AnyServer
	// Dated: an operator's call that can say how the cluster stood when it was sent. A copy that comes late then undoes
	// nothing newer, and an equal request is a copy. See WithDate.
	Dated

	// Write: it changes metadata, or the keyspace.
	Write = Logged | NeedsStore
)

// Is reports whether the kind has all of the traits.
func (k Kind) Is(traits Traits) bool { return k.Traits&traits == traits }

// CallOf wraps the request of a unary method as a Call. It returns nil if no Call carries such a request.
func CallOf(request proto.Message) *Call {
	call := &Call{}
	message := request.ProtoReflect()
	fields := call.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Message() == message.Descriptor() {
			call.ProtoReflect().Set(field, protoreflect.ValueOfMessage(message))
			return call
		}
	}
	return nil
}
