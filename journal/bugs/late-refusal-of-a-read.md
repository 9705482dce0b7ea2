# late-refusal-of-a-read: a Go client's call was refused only after more than 2 s

**Fixed.** Found by a tester who had not written the code. In three [records](../runs/promises-earlier.md) a read ended with `OVERLOADED` after 2.3 to 2.6 s: in a storm of faults, with every server throttled, and beside a
link that lost large packets. Another tester saw it with syncs of 2 s. By reading, it had siblings. While heartbeats were answered, a write, an acquire, a stand or a release kept its caller for up to 10 s. And a call on a `Conn` with no deadline never ended in an outage, and
one with a deadline had no hint unless a server had given it one.

**Cause.** A caller was told to come back after 1.9 s only if its node had reached no leader for 1.5 s ([no-hint](no-hint.md)). While service comes and goes, or only some calls are held up, it has.

**Fix.** Every wait ends after 1.9 s, whatever holds it up, unless the caller has asked for longer: by `Tuning.CallTimeout` for a `Node` (`holder.Node.WaitsInVain`), or by a deadline for a `Conn`. The error has a hint.

**Tests.** `TestAReadThatIsTurnedAwayLateIsRefusedInTime` and `TestOnlyACallTimeoutKeepsACallerWaitingBesideALeader` in `internal/core/holder`; `TestANodeRefusesInTimeBesideALeaderThatAnswersOnlyHeartbeats` and `TestAConnRefusesInTimeAndWithAHint` in `client`.

**Cost.** A call that would have succeeded after 2 to 10 s now fails, and a write then fails in doubt. While commits take over 1.9 s, *every* write does, and only a read shows that it took effect. So `tenure hold`, which must write before it
promotes, sets a `CallTimeout`. The lab, the audit and the tests' nodes set one too, so that a slow answer is still measured as slow, and cannot pass as a refusal in time.

**Wrong guesses.** To cut short the second chance that [large reads](large-reads.md) have does nothing for a read that is first turned away after 1.9 s. To let a second `Put` wait for an equal one that is under way, as `Stand` does, would
confirm writes on slow disks. But it could answer with an outcome from before the token was revoked.
