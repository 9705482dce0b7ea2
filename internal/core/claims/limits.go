package claims

import pb "tenure/api/tenure/v1"

// Every server keeps the whole table in memory, so a call that would take it past one of these is refused,
// unless dead nodes can be evicted (registry/evict.go).
// They decide what a command does, so servers that differed on them would come to differ on the table.
const (
	maxNodes       = 1 << 17       // Ten times a fleet of 12,000.
	MaxShards      = 1 << 22       // Three times that fleet's 1.2 million; about 2 GB with the longest names.
	maxCandidacies = 4 * MaxShards // At 20 bytes each, 340 MB.
	MaxCandidates  = pb.MaxCandidates
	// One node's leases, and likewise its candidacies: more than all of Harrowgate's shards. It bounds the command that
	// ends an incarnation, and what one certificate can take of the table.
	MaxShare = MaxShards / 32
)

// limits are a table's. Only tests have others than the usual.
type Limits struct{ Nodes, Shards, Candidacies, Share int }

// UsualLimits are the constants above.
var UsualLimits = Limits{maxNodes, MaxShards, maxCandidacies, MaxShare}
