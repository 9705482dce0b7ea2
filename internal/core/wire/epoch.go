package wire

// EpochLead is how far an epoch is above the revision at which its loss was accepted. Until the epoch begins, etcd's callers are told of
// that revision plus Raft's term, which must not then fall. No cluster has so many elections, and the wall clock passes it in a second.
const EpochLead = 1_000_000
