package tenurev1

import "cmp"

// The limits on a KeyspaceRequest. The first two are etcd's.
const (
	MaxTxnBytes    = 1536 << 10
	MaxKeyspaceTTL = 9_000_000_000 // Seconds. With the allowance for drift, it still fits in a time.Duration.
	MaxScopeBytes  = 32

	maxRaisedRevision = 1 << 53 // So that it never overflows.
)

// LeastRevisionHeader, on a transaction of etcd's API, first takes the revision up to the number given. `tenure etcd import` sends it.
const LeastRevisionHeader = "tenure-least-revision"

// ImportPrefixHeader goes with that, and has the prefix of the keys that are imported.
const ImportPrefixHeader = "tenure-import-prefix-bin"

// ImportedSinceHeader goes with a prefix too. It asks for the prefixes that meet that one, of the imports whose sources had reached the
// revision given. The answer has an ImportPrefixHeader for each.
const ImportedSinceHeader = "tenure-imported-since"

// kind gives every call the class of metadata, so that none can crowd out a renewal or a grant.
func (r *KeyspaceRequest) kind() Kind {
	k := Kind{Metadata, 1 + len(r.GetTxn())/1024, ByOperator, AtMostOnce, 0}
	switch r.GetEffort() {
	case KeyspaceRequest_MEDIUM:
		k.Weight += 32
	case KeyspaceRequest_HEAVY:
		k.Weight += 1024
	}
	switch r.GetOp() {
	case KeyspaceRequest_MEMBERS, KeyspaceRequest_TIME_TO_LIVE:
		k.Traits = ReadOnly
	case KeyspaceRequest_KEEP_ALIVE:
	case KeyspaceRequest_READ, KeyspaceRequest_LEASE_KEYS, KeyspaceRequest_LEASES, KeyspaceRequest_EVENTS:
		k.Traits = ReadOnly | AnyServer | NeedsStore | LargeAnswer
	default:
		k.Traits = Write
		if r.Effort != KeyspaceRequest_LIGHT {
			k.Traits |= LargeAnswer
		}
	}
	return k
}

func (r *KeyspaceRequest) validate() *Refusal {
	switch {
	case KeyspaceRequest_Op_name[int32(r.GetOp())] == "", KeyspaceRequest_Effort_name[int32(r.GetEffort())] == "":
		return Refuse(Reason_INVALID, "the call has an operation or an effort that this server does not know")
	case r.GetOp() == KeyspaceRequest_LAPSE:
		return Refuse(Reason_INVALID, "only the leader may say that a lease has run out")
	case r.GetOp() == KeyspaceRequest_RAISE && r.FromRevision > maxRaisedRevision:
		return Refuse(Reason_INVALID, "the revision cannot be raised past %d", int64(maxRaisedRevision))
	case r.GetOp() == KeyspaceRequest_OPEN_PREFIX:
		return atMost("bytes in the prefix", len(r.Txn), MaxNameBytes)
	case r.GetTtl() < 0, r.GetTtl() > MaxKeyspaceTTL:
		return Refuse(Reason_INVALID, "the ttl is %d s; it must be from 0 to %d", r.Ttl, int64(MaxKeyspaceTTL))
	}
	return cmp.Or(atMost("bytes in the transaction", len(r.GetTxn()), MaxTxnBytes), atMost("bytes in the scope", len(r.GetScope()), MaxScopeBytes))
}
