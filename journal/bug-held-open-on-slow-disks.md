# held-open-on-slow-disks: on slow disks a call is neither answered nor refused within 2 s

**Open.** With syncs of 2.5 s a call went without any answer for 4.9 s.

**Cause.** It is on purpose: a call is kept open for three times as long as commits usually take (`replica/requests`), or no write could ever be confirmed. From about 0.6 s a sync, no write can succeed in 2 s after an election.
But a refusal with a hint could still come in time.

**What has been tried.** Nothing. The server could answer `OUTCOME_UNKNOWN` at 1.9 s, and let the retry wait on the same entry.

**Test.** `TestACallIsAnsweredInTimeHoweverSlowTheDisks` in `verify/sim/hostile`.

**One part is mended.** With the simulator's allowance back at three freezes, two seeds in 10,000 kept a read open for longer, beside servers that were frozen for 0.9 s at a time. The timeout was three commits, each of which allowed
for up to three freezes. It now allows for those once (`Table.Timeout`).
