# primary-outside-its-quorum: a reload gave a primary a quorum of which it was no member

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** To replace the primary's machine, every file was given the new members, and SIGHUP. The quorum was set. A confirmed write was then on the primary and one member, and the other two elected a laggard.

**Cause.** Only Redis's first examination checked that the node was a member.

**The fix.** [The one rule](../databases/one-contract.md) checks it for every driver, before each promotion and change of quorum. The primary keeps the quorum that it has, and logs that the shard must be moved. Its successor sets the new one.

**Rejected.** To hand the shard over at once is what the administrator meant, but a mistyped name on every machine would then leave it unled.

**Tests.** `TestWhatEachReplicaIsAdmittedFor` in `internal/database`, and `TestAcceptanceAPrimaryKeepsAQuorumThatItIsIn` in `verify/e2e`.

## The servers' part

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A reload replaced the primary among the members. Each confirmed write was then on one member, and two members elected a laggard.

**Cause.** The holder's own copy counts, so a database that is only told of other members has one copy too few among them.

**Fix.** The cluster refuses a quorum that drops its holder, unless it also asks for fewer copies.

**Tried, and wrong.** To refuse every quorum without its holder would break a database that rightly counts only standbys.

**Cost.** None.

**Test.** `TestAQuorumDoesNotLoseItsHolderUnlessItNeedsACopyLess` in `internal/core/placement`.
