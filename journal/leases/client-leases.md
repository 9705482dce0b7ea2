# What a node is told about its lease

The client's one safety duty is that the application stops before anyone else may start. That is decided in
`internal/core/holder`, which has no clock or socket, so the scripts in its `testdata` and the simulator run the code that ships.

## Two rules

**The deadline** is the time at which the *answered copy* was sent, plus 99% of the ttl. With hedging, one renewal has
several copies. Counting from the last would be wrong, and from the first would give time away, so each copy has its
own id and its own time.

**A released token is spent.** A copy of a release can arrive at any time, even just after an acquire has returned that
token as live. Remembering every released token would grow for ever. The client keeps one number for a shard, and only
until the release is confirmed; an acquire that began before then carries the number with it. `testdata/release` has the
three orders in which this can happen.

To see whether the scripts hold these rules, we broke the code in six ways: the whole ttl, counting from the answer (for
grants and for renewals), ignoring a spent token, not telling an open acquire of it, and taking a deadline that is no
later than the last. The tests failed each time.

## A lease that comes back

After an outage of the cluster, a node should resume with its old token, so that 120,000 shards do not move. But a
`Held()` that goes from false to true is a trap: the application has begun to demote. So a `Lease` ends once, and the
token resumes as a new one. `OnLease` for the new one waits until the call for the old one has returned.

`Held` takes no lock, so it can see the deadline pass while a renewal is being applied. It then ends the lease itself,
by compare-and-swap, and the renewal finds that and resumes it.

Go's monotonic clock stops while a machine is suspended, and the servers' clocks do not. `Held` reads `CLOCK_BOOTTIME`.

## Who may say that a holder has stopped

A release lets the next holder start at once, and the core's rule is that the application has stopped before one leaves. The package
around the core did not keep that rule. `Close` ended the leases, waited for `OnLease`, and released. A lease from `Acquire` has no
`OnLease`, so with a margin of 1 s its token went after 0.2 ms, while its `Remaining()` said 59 s. The simulator could not see this: its
application stops the instant that it is told to.

Reading every path to a release found four more of the kind, and a test then showed each:

| path | what happened |
|---|---|
| `OnLease` passes the lease on and returns, which is allowed; then `Close` | released after 1.4 ms of a margin of 1 s |
| a lease lapses, and `Close` comes while its holder is stopping | released with 10 s remaining |
| a lease lapses and resumes as a second `Lease`; the first one's holder releases | the second holder got 0.2 ms of a margin of 10 s |
| `Do` or `Submit` with a bare release of a held token | only a comment forbade it |

So the missing rule was not about `Close`. It is that **a token is released only when every `Lease` made of it has no time remaining**.
A `Lease` gets there by its own `Release`, or when the margin has passed since it ended. `Remaining` is then the very number that the
release waits for, and cannot disagree with it. `client/grant.go` is that rule.

Two other designs were considered and not built:

- *Take the return of `OnLease` as word that its holder has stopped*, if it comes after the lease has ended. Most programs would then
  close without waiting, unchanged. But a callback that starts a goroutine and returns can be overtaken by `Close` between those two
  lines, and would vouch for a holder that has just begun. So a holder that wants a quick handover calls `Release`, as `tenure hold` does.
- *Give the core a release with a time before which it must not leave.* The core also releases by itself, when an acquire returns a
  spent token, so each of those paths would need the time too. And only the package knows to whom it has given a `Lease`.

Paths that turned out to be sound: a second process of the same name waits out the first one's leases at the server; a yield takes nothing
away; a `Close` whose context ends releases nothing; and an abandoned `Acquire` gives back only a token that nobody was shown.

## A guard that cannot forget

`Guard` kept its highest token in memory, and its comment said to store the token with each write and to start from the highest stored. But
a new holder calls `Raise` *before* it writes, so as to read what its predecessor left. A restart between the two forgot the raise, and
the old holder's next write was accepted behind the new holder's read.

A better comment would have left the short way, `var g Guard`, the wrong one. Now a `Guard` is made with a place to save its token, saves
before it honours one, and the zero value refuses everything. That costs one synced write for each change of holder and each restart. The
restart is the subtle one: a token that was loaded may have been written by a process that died before the sync, so it is saved again before use.

## Renewals in an outage

Renewals fall due on a schedule, answered or not, so that a measured wait is honest. Left at that, an outage builds a
backlog which lands on the cluster just as it recovers. A renewal now overtakes an open one for the same tokens, and its
answer serves for both. With 30 leases and 9 s of outage, a node sent 94 renewals on reconnecting without this and 30
with it. Either way, all 90 that had fallen due were reported, each with its own wait.

## Cost

A node has one timer and no goroutine of its own. Deciding a renewal, from falling due to its answer, takes 0.2 µs when
it rides on a heartbeat, and 1.3 µs and 7 allocations when it travels alone (`BenchmarkRenewal`, warm caches).

With 4,000 nodes of 30 leases in one process, each had 16 goroutines, 90 KB of heap and 80-90 KB of stack. Four of the
goroutines are ours and twelve are gRPC's. At 68,000 calls a second the process used 6-7 cores of a busy 32-core VM:
13% deciding (garbage collection included), 14% in system calls, and over 30% in Go's scheduler.

## A bug that the first real test found

A router on a new cluster never started. A watch ends its opening list with the first message that has a revision, and
a cluster that had done nothing was at revision zero, which protobuf cannot tell from none. Revisions now start at one.
