# false-statements: the documents said things that were not true of the code

**Fixed.** A reading of every page against the code found twelve. Where the code was at fault the promise stands, and the bug is fixed or is among [the known issues](../../README.md#known-issues). Found by a reviewer of `e249da6`.

| page | said | now |
|---|---|---|
| guarantees | that no simulated lease is lost with the CPU for 20 heartbeats, and that 3 of 400 clusters lose one to a minority | the figures are gone |
| guarantees | that any leader which cannot commit is replaced in half a second | the bugs that break this are among the known issues |
| guarantees | that a test adds up the budget of 2 s | it says that this assumes one doubling |
| README, changelog | that each way to lost data was closed | they name the known issues, and the loss that only `--restart=strict` had closed |
| guarantees, README, testing, reshaping | that one case of old disks remained, that a restored server needs no operator, and that no newcomer votes while it is behind | see `two-old-disks`, `own-old-disk-retires` and `early-vote` in [the index](../README.md) |
| `session.proto` | that every call is answered within 2 s | true since [held-open-on-slow-disks](held-open-on-slow-disks.md) was fixed, but for [servers that run in slices](held-open-in-slices.md) |
| runbook | that leases are safe while writes are held back | it says when they are not |
| audit | a list of changed checks, which lacked four | it leads to [all of them](loosened-tests.md) |
| several | two tests by old names, a broken sentence, two stale notes on runs, and that no test has a limit on time | corrected |

No test reads prose. `TestEachExpectedFailureIsAKnownIssue` keeps the README's list from falling behind the tests.
