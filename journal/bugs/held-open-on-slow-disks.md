# held-open-on-slow-disks: on slow disks a call was neither answered nor refused within 2 s

**Fixed.** With syncs of 2.5 s a call went without any answer for 4.9 s. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Cause.** It was on purpose. A call was kept open for three times as long as commits usually take, because each retry needed a commit of its own, so that with a shorter limit no write could ever be confirmed.

**Fix.** The caller's wait and the call's life are now two things (`replica/requests/overtime.go`). After 1.8 s the caller is told `OUTCOME_UNKNOWN`, with a hint, and the call goes on as before. A retry at the same server
takes its place, and is not proposed. An answer that comes between two retries is kept for 10 s. Reads, renewals and grants are simply refused at 1.8 s, since their retries need no commit.

A request with no id may be a new wish, and must not be given an old outcome: `put k v`, `put k w`, `put k v` has to leave `v`. So it takes an equal one's place only at the leader, only until that is applied or another write of the key has been given up,
and is told the outcome only if a majority has confirmed the leader since it arrived.

**Tests.** `TestACallIsAnsweredInTimeHoweverSlowTheDisks` and `TestAWriteOnSlowDisksSucceedsByRetryingAndTakesEffectOnce` in `verify/sim/hostile`, and the story `slow_write_is_taken_up`, with the planted bug `old-outcome-for-a-new-write`.
Every simulated call is now held to 2 s with no allowance for disks, where it had six syncs. Tests that waited for one slow write now follow it through its retries (`world.Follow`), and the spec lets a retry inherit the outcome of a copy that was told `OUTCOME_UNKNOWN`.

**Cost.** Only while commits take over 1.8 s. A write costs a round trip more for each 1.8 s. If a Go node's write is then refused, as by a conflict, the error also matches `ErrOutcomeUnknown`. A registration or a write with no request id
is confirmed only if a retry is waiting at the leader when it commits, so a caller that pauses for long [may never see it succeed](unconfirmed-without-an-id.md), and each such retry takes effect.

**Wrong guess.** That it was enough for the first `put k v` not to have been applied. The third then took its place, ahead of `put k w` in the log, and succeeded, and `w` stayed. That is linearizable, since an unknown
write may land at any time, but nobody would expect it. The story is `slow_write_is_overtaken`.

**Servers that are frozen** for over 0.1 s at a time still add three freezes to the limit, [at those servers alone](held-open-in-slices.md). They delay renewals and reads as well, whose answers no retry may inherit, so to refuse sooner would end all service there.
That allowance was once counted for each of three commits, and two seeds in 10,000 kept a read open for longer. It is counted once (`Table.Timeout`).
