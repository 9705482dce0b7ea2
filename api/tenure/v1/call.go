package tenurev1

import (
	"cmp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"
)

// ProbeShard is the shard whose lease a node reads to learn whether a server reaches the leader.
// A caller that may not read it is not refused: it reads the shard that is named as its first prefix instead.
const ProbeShard = "tenure-probe"

// The limits on a call.
const (
	// MinTTL outlasts a heartbeat interval and the replacement of a leader that is stuck, which alone takes half a second.
	MinTTL = time.Second
	MaxTTL = 60 * time.Second

	MinVoters = 3
	MaxVoters = 7

	MaxNameBytes    = 255
	MaxStampBytes   = 64
	MaxKeyBytes     = 1 << 10
	MaxValueBytes   = 1 << 20
	MaxMessageBytes = 4 << 20
	MaxFields       = 1 << 18 // In one message, at every depth. The largest renewal has three quarters of that.

	MaxRenewals = 1 << 16 // In one heartbeat or renew.
	MaxShards   = 4096    // In one stand, bid, accept or release: 1 MiB of the longest names.
	MaxPage     = 1000

	// WriteWindow is how many outcomes of writes are remembered for a node. One that keeps the ids of
	// its open writes within this span is never told TOO_OLD.
	WriteWindow = 1024
)

// Has reports whether the token is in the range.
func (r *TokenRange) Has(token uint64) bool { return r.GetFirst() <= token && token <= r.GetLast() }

// Actor returns the node and incarnation on whose behalf the call is made, if it is on any's.
func (c *Call) Actor() (node string, incarnation uint64) {
	var a interface {
		GetNode() string
		GetIncarnation() uint64
	}
	switch r := c.GetRequest().(type) {
	case *Call_Register:
		return r.Register.GetNode(), 0
	case *Call_Deregister:
		a = r.Deregister
	case *Call_Heartbeat:
		a = r.Heartbeat
	case *Call_Stand:
		a = r.Stand
	case *Call_Bid:
		a = r.Bid
	case *Call_Acquire:
		a = r.Acquire
	case *Call_Accept:
		a = r.Accept
	case *Call_Renew:
		a = r.Renew
	case *Call_Release:
		a = r.Release
	case *Call_ReleaseMany:
		a = r.ReleaseMany
	case *Call_Leave:
		a = r.Leave
	case *Call_Quorum:
		a = r.Quorum
	case *Call_Follows:
		a = r.Follows
	case *Call_Sponsor:
		a = r.Sponsor
	case *Call_Retract:
		a = r.Retract
	case *Call_Put:
		a = r.Put
	case *Call_Delete:
		a = r.Delete
	default:
		return "", 0
	}
	return a.GetNode(), a.GetIncarnation()
}

// Validate refuses a call that is wrong whatever the state. Nothing enters the log without it, and nothing leaves a
// Go node: a server that cannot decode one call ends the session, and with it the renewals that share it.
func (c *Call) Validate() *Refusal { return c.ValidateDownTo(MinTTL) }

// ValidateDownTo is Validate with another least ttl. A simulator sees more leases end if they are too short to be kept.
func (c *Call) ValidateDownTo(minTTL time.Duration) *Refusal {
	if refusal := atMost("bytes in the stamp", len(c.GetStamp()), MaxStampBytes); refusal != nil {
		return refusal
	}
	switch r := c.GetRequest().(type) {
	case *Call_Heartbeat:
		return cmp.Or(ValidName("node", r.Heartbeat.GetNode()), atMost("tokens", len(r.Heartbeat.GetTokens()), MaxRenewals))
	case *Call_Register:
		return cmp.Or(r.Register.validate(), r.Register.validateBerth())
	case *Call_Deregister:
		return ValidName("node", r.Deregister.GetNode())
	case *Call_Stand:
		return r.Stand.validate()
	case *Call_Bid:
		return r.Bid.validate()
	case *Call_Acquire:
		return cmp.Or(validPair(r.Acquire), within("ttl", r.Acquire.GetTtl(), minTTL, MaxTTL))
	case *Call_Accept:
		return r.Accept.validate(minTTL)
	case *Call_Renew:
		return cmp.Or(ValidName("node", r.Renew.GetNode()), validShards(r.Renew.GetLeases(), (*RenewRequest_Held).GetShard, MaxRenewals))
	case *Call_Release:
		return validPair(r.Release)
	case *Call_ReleaseMany:
		return r.ReleaseMany.validate()
	case *Call_Leave:
		return ValidName("node", r.Leave.GetNode())
	case *Call_Quorum:
		return r.Quorum.validate()
	case *Call_Policy:
		return r.Policy.GetPolicy().validate()
	case *Call_AcceptShardLoss:
		return cmp.Or(validShards(r.AcceptShardLoss.GetShards(), itself, MaxShards), validText("list of heirs", strings.Join(r.AcceptShardLoss.GetHeirs(), ","), MaxMessageBytes), requireDate(c))
	case *Call_Rebuilt:
		return cmp.Or(ValidName("node", r.Rebuilt.GetNode()), validPrefix(r.Rebuilt.GetPrefix()), requireDate(c))
	case *Call_Follows:
		return r.Follows.validate()
	case *Call_Sponsor:
		return r.Sponsor.validate()
	case *Call_Retract:
		return r.Retract.validate()
	case *Call_OldNodesStopped:
		return requireDate(c)
	case *Call_Rebalance:
		return r.Rebalance.validate()
	case *Call_GetLease:
		return ValidName("shard", r.GetLease.GetShard())
	case *Call_Check:
		return ValidName("shard", r.Check.GetShard())
	case *Call_Put:
		return cmp.Or(validPair(r.Put), validKey(r.Put.GetKey()), validSettling(r.Put), atMost("bytes in the value", len(r.Put.GetValue()), MaxValueBytes))
	case *Call_Delete:
		return cmp.Or(validPair(r.Delete), validKey(r.Delete.GetKey()), validSettling(r.Delete))
	case *Call_GetMeta:
		return cmp.Or(ValidName("shard", r.GetMeta.GetShard()), validKey(r.GetMeta.GetKey()))
	case *Call_ListMeta:
		return cmp.Or(ValidName("shard", r.ListMeta.GetShard()), validPage(r.ListMeta))
	case *Call_ListLeases:
		return validPage(r.ListLeases)
	case *Call_ListNodes:
		return validPage(r.ListNodes)
	case *Call_Move:
		return validPair(r.Move)
	case *Call_Revoke:
		return ValidName("shard", r.Revoke.GetShard())
	case *Call_Drain:
		return r.Drain.validate()
	case *Call_Pause:
		return cmp.Or(validPrefix(r.Pause.GetPrefix()), within("pause's duration", r.Pause.GetDuration(), time.Second, MaxPause))
	case *Call_Resume:
		return validPrefix(r.Resume.GetPrefix())
	case *Call_Forget:
		return ValidName("node", r.Forget.GetNode())
	case *Call_Retire:
		return r.Retire.validate()
	case *Call_FindLeases:
		return r.FindLeases.validate()
	case *Call_Failovers:
		return r.Failovers.validate()
	case *Call_Ban:
		return r.Ban.validate()
	case *Call_Keyspace:
		return r.Keyspace.validate()
	case *Call_Upgrade:
		return r.Upgrade.validate()
	case *Call_SetSpares:
		return r.SetSpares.validate()
	case *Call_Reshape:
		if n := len(r.Reshape.GetVoters()); n < MinVoters || n > MaxVoters {
			return Refuse(Reason_INVALID, "a cluster has %d to %d voters, and this would make %d", MinVoters, MaxVoters, n)
		}
		return validText("list of voters", strings.Join(r.Reshape.Voters, ","), MaxMessageBytes)
	case *Call_Transfer:
		return ValidLine("server's name", r.Transfer.GetName())
	case nil:
		return Refuse(Reason_INVALID, "the call has no request that this server knows")
	}
	return nil
}

// ValidName refuses a name that would not survive a table, a log line or a key on disk.
func ValidName(of, name string) *Refusal {
	switch {
	case name == "":
		return Refuse(Reason_INVALID, "the %s has no name", of)
	case len(name) > MaxNameBytes:
		return Refuse(Reason_INVALID, "the %s's name has %d bytes; the limit is %d", of, len(name), MaxNameBytes)
	}
	for _, r := range name {
		if '!' <= r && r <= '~' {
			continue // A storm has millions of names to check.
		}
		if r == ' ' || r == utf8.RuneError || !unicode.IsPrint(r) {
			return Refuse(Reason_INVALID, "the %s's name %q has a space or an unprintable character", of, name)
		}
	}
	return nil
}

func (r *RegisterRequest) validate() *Refusal {
	return cmp.Or(ValidName("node", r.GetNode()),
		ValidLine("address", r.GetAddress()),
		ValidLine("zone", r.GetZone()),
		within("heartbeat interval", r.GetHeartbeatInterval(), 0, MaxTTL))
}

func (r *BidRequest) validate() *Refusal {
	if refusal := cmp.Or(ValidName("node", r.GetNode()), validShards(r.GetBids(), (*BidRequest_Bid).GetShard, MaxShards)); refusal != nil {
		return refusal
	}
	for _, bid := range r.GetBids() {
		if bid.CanvassedAt == 0 && (bid.Position != 0 || bid.Epoch != nil) {
			return Refuse(Reason_INVALID, "the bid for shard %s needs the revision of the notice that it answers, as canvassed_at", bid.Shard)
		}
	}
	return nil
}

func (r *AcceptRequest) validate(minTTL time.Duration) *Refusal {
	if r.GetRequestId() == 0 {
		return Refuse(Reason_INVALID, "an accept needs a request id")
	}
	if refusal := r.Offer.validate(len(r.Shards)); refusal != nil {
		return refusal
	}
	return cmp.Or(ValidName("node", r.Node), validShards(r.Shards, itself, MaxShards), within("ttl", r.Ttl, minTTL, MaxTTL))
}

func (r *BanRequest) validate() *Refusal {
	switch r.GetRole() {
	case "node", "reader", "backup", "etcd", "operator", "server":
	default:
		return Refuse(Reason_INVALID, "%.255q is not a role; choose node, reader, backup, etcd, operator or server", r.GetRole())
	}
	if r.BeforeUnix < 0 {
		return Refuse(Reason_INVALID, "before_unix is negative, which would ban no certificate")
	}
	return ValidCallerName(r.Name)
}

// ValidCallerName is the one rule for the names that are served and those that can be banned. An authority that is not
// Tenure's may issue any name, so it refuses only what a ban could not hold, or a command line could not say.
func ValidCallerName(name string) *Refusal {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.Contains(name, "\x00") {
		return Refuse(Reason_INVALID, "%.255q is no name for a certificate, which must be 1 to %d bytes of UTF-8 with no NUL", name, MaxNameBytes)
	}
	return nil
}

func itself(shard string) string { return shard }

func validPair(r interface {
	GetShard() string
	GetNode() string
}) *Refusal {
	return cmp.Or(ValidName("shard", r.GetShard()), ValidName("node", r.GetNode()))
}

func validShards[T any](items []T, shard func(T) string, limit int) *Refusal {
	for _, item := range items {
		if r := ValidName("shard", shard(item)); r != nil {
			return r
		}
	}
	return atMost("shards", len(items), limit)
}

type settling interface {
	GetRequestId() uint64
	GetSettledBelow() uint64
}

// validSettling refuses what the state would not keep to: it settles nothing beyond a write's own id, and so nothing for a write that has none.
func validSettling(r settling) *Refusal {
	if r.GetSettledBelow() > r.GetRequestId() {
		return Refuse(Reason_INVALID, "settled_below is %d, and needs a request_id of at least that", r.GetSettledBelow())
	}
	return nil
}

func validKey(key string) *Refusal {
	if key == "" || !utf8.ValidString(key) {
		return Refuse(Reason_INVALID, "the key is empty or not UTF-8")
	}
	return atMost("bytes in the key", len(key), MaxKeyBytes)
}

func validPage(r interface {
	GetPrefix() string
	GetAfter() string
}) *Refusal {
	return cmp.Or(validText("prefix", r.GetPrefix(), MaxKeyBytes), validText("cursor", r.GetAfter(), MaxKeyBytes))
}

// ValidLine refuses what could not be shown on one line of a terminal. Unlike a name it may be empty, or have spaces.
func ValidLine(what, text string) *Refusal {
	if refusal := validText(what, text, MaxNameBytes); refusal != nil {
		return refusal
	}
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return Refuse(Reason_INVALID, "the %s %q has an unprintable character", what, text)
	}
	return nil
}

// validText refuses what a protobuf string cannot hold.
func validText(what, text string, limit int) *Refusal {
	switch {
	case len(text) > limit:
		return Refuse(Reason_INVALID, "the %s has %d bytes; the limit is %d", what, len(text), limit)
	case !utf8.ValidString(text):
		return Refuse(Reason_INVALID, "the %s is not UTF-8", what)
	}
	return nil
}

func atMost(what string, n, limit int) *Refusal {
	if n > limit {
		return Refuse(Reason_INVALID, "%d %s; the limit is %d", n, what, limit)
	}
	return nil
}

func within(what string, d *durationpb.Duration, least, most time.Duration) *Refusal {
	if d := d.AsDuration(); d < least || d > most {
		return Refuse(Reason_INVALID, "the %s is %v; it must be from %v to %v", what, d, least, most)
	}
	return nil
}
