package leases

import "tenure/internal/core/mono"

// A Change is something that happens to a lease. The application may act from Granted or Resumed
// until Lapsed, Released, Lost or Dropped, and never past the last Deadline that it was given.
type Change uint8

const (
	Granted  Change = iota + 1
	Renewed         // The deadline has moved on, or is no longer Shared.
	Yield           // The leader wants it released.
	Lapsed          // Only the margin is left. Renewals go on.
	Resumed         // A renewal succeeded after all, so nobody else has held the shard meanwhile.
	Released        // A release is about to be sent.
	Lost            // The cluster says that the token is dead.
	Dropped         // The node has ended.
	Kept            // The deadline of every Shared lease has moved on. The event names no lease.
)

func (c Change) String() string {
	return [...]string{"", "granted", "renewed", "yield", "lapsed", "resumed", "released", "lost", "dropped", "kept"}[c]
}

// permits reports whether the change lets the application act until a new deadline.
func (c Change) permits() bool { return c == Granted || c == Renewed || c == Resumed }

// An Event tells of a Change.
type Event struct {
	Change   Change
	Shard    string
	Token    uint64
	At       mono.Instant
	Deadline mono.Instant
	// Shared means that from here on the lease has the node's deadline, which is moved on by Kept and not by
	// Renewed. That lasts until its next event that is not Shared.
	Shared bool
	// Promised means that the Deadline comes from sponsors' promises, and not from a renewal.
	Promised bool
	// Awaited means that an Acquire finishes with this lease in the same Effects.
	Awaited bool
}
