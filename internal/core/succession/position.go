// Package succession is the rule that says which replica may lead a vacant shard. It sees only the shard's Record and the
// replicas' offers, and it guesses nothing about their histories. The lines are those of docs/operate/choosing.md:
//
//  1. A position is an epoch and an offset. The epoch is the last token that a replica's data holds (position.go).
//  2. The highest offer wins. One that has had its tries is passed over only within a bound that somebody has set.
//  3. The record has one known position, which only a holder's report raises. Each holder that leads raises its epoch (record.go).
//  4. The winner must reach that, or with a max_lag and no quorum be that near to it in the same epoch.
//  5. A quorum says that every write which is confirmed beyond the known position is on k of n members.
//  6. The winner then needs n-k+1 members, or all n, to answer that they can have no more than it has. A final position replaces this.
//  7. A member that has restarted since the known position was read does not count towards n-k+1.
//  8. An accepted loss makes the forced successor's position the known one (grant.go).
//  9. A paused holder that has restarted, and left no final position, needs another replica to answer.
//  10. A bare number counts only up to its replica's mark, and only a word ends a mark (marks.go).
//  11. While the record has no quorum that can be trusted, all members of those that the candidacies declare must answer (unknown.go).
//  12. After a restore or a loss of history, all replicas that the record names must answer, and bare numbers must agree.
//
// Lines 2, 4, 6, 7 and 9 are in rule.go. Who is asked, and how long a replica is waited for, is for package placement.
// verify/models/choosing runs this package against replicas that have real logs.
package succession

import "cmp"

// A Position says how far a replica has got. A bare number is an offset, and has epoch zero.
type Position struct{ Epoch, Offset uint64 }

// Compare orders positions by epoch, and then by offset.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Offset, q.Offset))
}

// Below reports whether p is behind q.
func (p Position) Below(q Position) bool { return p.Compare(q) < 0 }

// IsZero reports whether the position is that of an empty replica.
func (p Position) IsZero() bool { return p == Position{} }

// Within reports whether p is at most lag behind q. Offsets of different epochs may be of different histories, so they measure no lag.
func (p Position) Within(lag uint64, q Position) bool {
	return !p.Below(q) || p.Epoch == q.Epoch && q.Offset-p.Offset <= lag
}

func (p Position) bare() Position { return Position{Offset: p.Offset} }

// A Kind says what a replica's positions can be trusted for. The values are those of wire.PositionKind.
type Kind uint8

const (
	None    Kind = iota // It gives no position, which ranks as zero.
	Bare                // It gives one number, which may be of a history that was given up.
	Ordered             // It gives one number, and a higher one has every write that is worth keeping.
	Paired              // It gives an epoch and an offset.
)

// A Reading is a position, as a replica has given it.
type Reading struct {
	Position
	Kind Kind
}
