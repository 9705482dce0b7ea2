# costly-command: small committed calls took every server seconds to apply, and again at each restart

**Fixed.** A node has a share of the table, and an allowance of the leader's time for calls that go through all of it. Found by a reviewer of `e249da6`.

**How it showed.** A node with 500,000 leases sent 2,000 copies of a valid `Deregister`, in 28 KB. Every honest lease lapsed, and after a restart of all
servers the first write took 35 s or more.

**The cause.** Every bound went by a call's size. A `Deregister` has 15 bytes, and walked all of its node's leases three times, even if the incarnation had ended. Nothing limited how
many leases that was.

**The fix** bounds one command, and then how many may come.

- A node has at most 131,072 leases and as many candidacies (`lease/limits.go`). The leases of its earlier incarnations count.
- The leader charges such a call to its node before it proposes it, and refuses it with `OVERLOADED` while the node owes more than 250 ms (`lease/allowance.go`). What is not in the log
  costs no follower and no restart anything.
- Deregistrations wait with registrations for room in the log (`leader/enrolment.go`), weighed by leases too. So many large nodes that end together do not make one entry.

These are all the places where work grew with what a node holds.

| | now |
|---|---|
| `Register`, `Deregister` and `Drain` walk its leases | charged |
| a conditional write reads the value that it would replace | it no longer does; see [costly-condition](costly-condition.md) |
| a `Stand` stores again each page of 128 candidacies that it touches | charged |
| a heartbeat with a complete range | charged; see [costly-heartbeat](costly-heartbeat.md) |
| a heartbeat that says `late`, from a node whose leases are all revoked or an earlier incarnation's | the node's usable leases are counted, so it walks none |
| the sweep looked at all of its leases a hundred times in the shortest ttl | it rests in proportion to their number |
| suspicion, clearing and revocation | unchanged: the leader makes at most a few a second for one node |
| ending an incarnation withdraws its candidacies, and may release its leases | bounded by the share, and paid for by the calls that made them |

**The tests** are `TestANodeCannotRepeatACostlyCallAtWill` in `internal/core/replica`, and `TestOneNodeHasOnlyItsShareOfTheTable` and `TestAShortLeaseAmongManyDoesNotKeepTheSweepBusy` in
`internal/core/lease`. With the flood above, no honest lease ended, no write waited more than 0.1 s, and the first write after a restart took 0.4 s.

**What it cost.** The share is a new limit. A node that is beyond it at the upgrade [keeps what it has](old-log-new-rules.md), and is given no more. The longest command that is left releases a whole share and withdraws another, and took 170 to 220 ms in three runs. The leases of a node with a whole share
may expire 33 ms late. One that withdraws from all of them in a scattered order is slowed to a few seconds.

**A wrong guess.** I first counted a refused call against the log's room until the next flush. A flood of refused deregistrations would then have let one registration through in each turn of the loop.
