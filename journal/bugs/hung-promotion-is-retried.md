# hung-promotion-is-retried: a promotion that hung was tried five times, or for ever

**Fixed.**

**How it showed.** The furthest replica's promote hook hung, so each lease lasted 120 s under the defaults. At `6f57596e` the sound replica led after 120 s. Since the furthest has had several tries, the fourth began at 362 s, and the status had yet to call the shard unled.
With a `--promote-time` over 90 s, each failure was forgotten before the next.

**Cause.** The leader could not tell a long promotion that failed from a reign that went well.

**Fix.** `hold` releases with the new reason `NEVER_LED`. Such failures add up however far apart, and a second that took 30 s ends the node's tries. One try would be too few, since the furthest replica may only have had the most to replay.
That the status called the shard led meanwhile was [another bug](hung-promotion-is-green.md).

**Tests.** `TestAPromotionThatHangsIsTriedTwice` and `TestOnlyFailedPromotionsAddUpHoweverLongEachTakes`.
