package former

import "tenure/internal/core/wire"

// These are the numbers of the rules before wire.RulesOf9. Format 5 had zero. Format 8 had four sets, one after the other.
const (
	RulesOf6           = 1
	RulesOf7           = 2
	RulesOf8           = 3
	RulesOfKeeping     = 4
	RulesOfUnconfirmed = 5
	RulesOfOneAnswer   = 6
)

// A Difference is something that former rules did otherwise than today's. Its value is the number of the first rules without it.
type Difference uint32

// This table has every difference. Each line ends with the package whose former.go acts on it.
const (
	// Format 5.
	NoLastResort      Difference = RulesOf6 // A drained candidate was refused while a fit one was not drained. (registry)
	NoShares          Difference = RulesOf6 // A node could have any number of leases and candidacies. (registry)
	NoDates           Difference = RulesOf6 // Neither a move nor a drain was dated. (orders, registry)
	MoveOutlivesDeath Difference = RulesOf6 // A move stayed in force when the holder's lease ran out. (registry)
	NoRetiredIDs      Difference = RulesOf6 // Only a node's last few registrations were remembered. (registry)

	// Formats 5 and 6.
	NoLeaving       Difference = RulesOf7 // A drained holder had no right to a shard that it had released. (candidacy, registry)
	RefusalSpendsID Difference = RulesOf7 // An acquire that was refused for its ttl used up its request id. (registry)

	// Formats 5 to 7. Their entries also have no digest. Clients import package lineage, so that has its own note of this.
	UndatedSupersedes Difference = RulesOf8 // A registration with no date, or a future one, superseded any incarnation. (registry)

	// Formats 5 to 7, and the early logs of format 8.
	NothingKept        Difference = RulesOfKeeping     // An incarnation's candidacies were dropped when it ended. (candidacy)
	NothingUnconfirmed Difference = RulesOfUnconfirmed // Every registration ended the node's candidacies at once. (registry)
	KeptNotRecorded    Difference = RulesOfOneAnswer   // A registration's copies were told of no kept candidacies. (registry)

	// Formats 5 to 8.
	NarrowDates         Difference = wire.RulesOf9 // An order renewed only its own subject's date, and none was remembered. (orders, registry)
	EveryMoveForces     Difference = wire.RulesOf9 // A move always accepted the loss of writes. (orders)
	MoveOutlivesFailure Difference = wire.RulesOf9 // A move stayed in force when the holder released because it had failed. (registry)
	PinsAnyHolder       Difference = wire.RulesOf9 // A pause pinned a shard even to a holder that had never led it. (orders, registry)
	RetirementForgets   Difference = wire.RulesOf9 // A retirement dropped the pin and the known position, and noted no erasure. (orders)
	KnownGoesWithNode   Difference = wire.RulesOf9 // A known position went with the node that gave it. (former, registry)
	NothingCutShort     Difference = wire.RulesOf9 // A node that had died looked like one that had stopped in good order. (candidacy)
	LossRaisesOnlyTable Difference = wire.RulesOf9 // An accepted loss raised the table's revision, but began no history. (embargo)
	AnyBanTaken         Difference = wire.RulesOf9 // A ban was not compared with the bans before it. (state)
	PlainKeyspace       Difference = wire.RulesOf9 // A full disk did not shorten the window, and imports were not noted. (keyspace)

	// Formats 5 to 9.
	RecordsOfFormat9 Difference = wire.RulesOf10 // Positions were kept as in format9.go, and a vacant shard kept no token. (registry)
	SimpleEmbargo    Difference = wire.RulesOf10 // A bar stopped every shard, a loss began no embargo, and etcd's locks stayed open. (embargo)

	// Formats 5 to 10. A cluster goes by these until an operator upgrades it.
	ThinRecords Difference = wire.RulesOf11 // See Table.KeepsThinRecords. (former, registry)
)

// HeldUnder reports whether a set of rules had the difference.
func (d Difference) HeldUnder(rules uint32) bool { return rules < uint32(d) }

// IsFormer reports whether a set of rules is one by which no cluster serves, so that only stored logs have it.
func IsFormer(rules uint32) bool { return rules < wire.RulesOf10 }
