# pause-in-promotion: a second's pause of Tenure left PostgreSQL without a primary for a minute

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** Tenure's servers were frozen for a little over a second during a switchover. Commits resumed a minute after they had, with all three machines up.

**The cause.** The lease lapsed, so `hold` killed the promote hook and ran the stop hook. A hook that is cut short may have handed work to a process that `hold` cannot see, so it kept the lease,
which had resumed, until `--promote-time` was up. The example's stop hook kills everything that could promote, but `hold` had no way to know.

**The fix.** `--stop-is-final` tells it so, and the example gives it. Once the hook's processes are gone, `hold` or its watchdog runs the stop hook and is done. It has to be a flag: only the hooks' author knows,
and a shorter `--promote-time` would kill a standby that has much to replay.

**The test.** `TestOnlyAPromotionThatIsInDoubtDelaysTheNextHolder`, in which the lease lapses and resumes under a `--promote-time` of ten minutes. Without the flag the successor does not lead.

**The cost.** One flag, which is a promise by whoever gives it, and one more run of the stop hook after an interrupted promotion.
