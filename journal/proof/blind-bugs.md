# Bugs chosen blind

Whoever writes a test plants the bugs that it can find. So twice a reviewer chose bugs from the product's source alone, and wrote them down before reading any test.

## Ten in the host

Chosen from the host's source and docs/guarantees.md alone, before any test, harness or earlier planted bug was read.
If one turns out to be planted already, the first unused reserve takes its place. [What came of them](power-cuts.md#ten-bugs-chosen-blind) is recorded with the power cuts.

1. `Log.Append` stores the HardState even when it is nil. A server votes, appends entries with no new HardState, and restarts
   with term, vote and commit at zero. It can vote twice in a term.
2. `Log.Append` deletes a conflicting suffix up to, and not including, its last entry. A deposed leader's log is cut back, and it restarts before
   the log has grown as long again. It finds the old last entry and the old HardState, behind a gap.
3. `writeLog` syncs the first append of a group, not the last. Two appends share a sync, the second is acknowledged, and the power goes.
4. A finished download is never forgotten (`h.download` stays set). One is cancelled or discarded, the server later needs another, and
   never fetches it. A reshape or a majority that needs this server waits for good.
5. `staging.discard` keeps the files of the earlier checkpoint. A download changes source, and the files of two checkpoints, which can have the same
   names, make up one store.
6. `Quarantine` keeps its verdict in memory only. A disk is caught having forgotten, the process dies before it is set aside, and it comes back under its old id.
7. The watch feed starts at revision 0, not at the state's. A server restarts or installs a snapshot, and leads. A watcher resumes from an older
   revision, and silently misses the changes between.
8. `prepare` answers as soon as the loop has taken the step. A reservation or a founding is acknowledged, the power goes, and the server is a spare again, free to found another cluster.
9. `settle` quarantines the data for any fault, not only for damage. A full disk or a failed write strikes every server, and all give up their ids.
10. Pebble's `Fatalf` only logs. A sync of the log fails, the write is acknowledged, and the power goes.

Reserves, in order:

11. `SyncedWrites` counts writes that are not synced. The identity records one, the power goes, and an honest disk is set aside.
12. `finishInstall` always resets the log. Entries after the snapshot that the server had acknowledged are lost.
13. A source sends a checkpoint's files without heeding their checksums. A rotten block reaches every newcomer.
14. `openData` does not compare the log's writes with the identity's count. A log that has lost its end votes.
15. `run` returns without waiting for its workers. The old log writer appends while a snapshot is installed.
16. `answersTo` ignores the id. A server that was wiped takes what was meant for its old id.

## Twelve outside the core

These were chosen at 21dc0bb, from the server, storage, certificates, the sidecar, the coroner and the client. Each was given its package's tests, and
if those passed, what else seemed likely to find it. That was never the whole of `.ci/run`. **Six of the twelve were found before any test was added.**

| planted bug, in `verify/mutants/host` | what was tried | found by |
|---|---|---|
| `operator-speaks-raft` | the transport's tests | `TestOnlyServersOfThisVersionAreWelcomed` |
| `deleted-key-shows-through` | the store's | `TestTheStoreReadsLikeAMapWhereverAChangeHasGot` |
| `watch-pulses-unconfirmed` | the server's, and streams end to end | `TestOnlyAConfirmedLeaderServesAStream` |
| `stray-lease-never-resumes` | the client's | `TestALeaseThatHeldHasEndedStaysEndedAndResumesAsAnother`, which hung |
| `reads-share-their-answers` | the server's, and the client's large reads | `TestManyLargeReadsAtOnceBreakNoSession`, in which a server panicked |
| `guard-checks-once` | the client's | `TestGuardLetsNoWriteLandAfterOneWithAHigherToken`: not at the first try, but then in 15 runs of 20, and under the race detector |
| `chain-brings-its-own-root` | the certificates', and the server's and end-to-end tests of rights | **nothing** |
| `install-ahead-of-the-log` | the directory's, and 64 seeds of power cuts | **nothing** |
| `survey-stops-at-damage` | the directory's | **nothing** |
| `watchdog-stops-at-the-deadline` | every end-to-end test of `hold` | **nothing** |
| `watchdog-forgets-earlier-doubt` | every end-to-end test of `hold` | **nothing** |
| `ancestors-lifeline-is-closed` | the client's, and the end-to-end tests of coroners | **nothing** |

Two failures were not counted. `TestWhoMayDoWhat` failed without any bug, because nobody had told it who may revoke a lease. And on overloaded cores one case of
`TestHoldLetsNoPromotionOutliveItsLease` timed out, with a log in which the promotion had simply succeeded: its fault seems to have come too late, and no watchdog had acted.

The survivors have one thing in common. The tests' stand-ins were better behaved than the real things, and each new test takes one such courtesy away.

| the courtesy | the test without it |
|---|---|
| A stranger showed one certificate, and never a chain. | `TestWhatACallerSendsAddsNothingToWhatIsTrusted` |
| Every entry was synced before a snapshot came. | `TestNoCrashOfAnInstallLeavesTheStateAheadOfTheLog` |
| An aside's log was whole or gone, and never damaged in the middle. | `TestDamageToAnAsidesLogHidesNoEntryThatCanStillBeRead` |
| The stop hook of a frozen `hold` took no time. | `TestAFrozenHoldsStopHookIsLeftItsTime` |
| No watchdog began with a doubt from an earlier reign. | `TestAWatchdogOutwaitsEveryPromotionThatIsOutOfSight` |
| A node's children were never nodes. | `TestAChildThatIsANodeItselfKeepsItsParentsLeases` |

Three of the finds were poor, and were mended too. The test that hung now fails. `TestOverlappingRaisesNeverLowerTheToken` makes raises meet at the lock, so it does not depend on luck.
And the large reads all asked for one value, so only the panic had found the third. It is planted in a form that gives wrong answers and does not panic, and
`TestEachOfManyLargeReadsGetsItsOwnValue` finds that.

All twelve are now found. None of the new tests found a fault in the product. But half of a blind sample survived, so the share of our own planted bugs that is found
says little about the bugs that nobody has thought of.
