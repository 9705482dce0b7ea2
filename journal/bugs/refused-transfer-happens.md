# refused-transfer-happens: a transfer that was refused took effect afterwards

**Fixed.** Found by a tester who had not written the code. No data was at risk.

**How it showed.** A follower was paused just as leadership was transferred to it. The answer was `NO_QUORUM`, which promises that the call had no effect, and the follower led as soon as it was resumed.

**Cause.** The call is decided again at each tick. The case for a voter that is down did not ask whether an earlier decision had already told it to campaign.

**Fix.** A transfer that is in doubt is not refused. It ends as `OUTCOME_UNKNOWN` if no other leader appears. The other calls that are decided again in doubt were read: a reshape is refused only once its step is known to have done nothing, and a revoke only as stale.

**Test.** The story `transfer_to_a_paused_voter`, with the planted bug `transfer-refused-in-doubt`.

**Cost.** That answer comes after 1.5 s, and not 0.75 s.
