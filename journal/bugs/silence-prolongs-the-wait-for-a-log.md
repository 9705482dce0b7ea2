# silence-prolongs-the-wait-for-a-log: a dead server's longer log was awaited for 3.2 s

**Fixed.** Found by the simulator: `tenure-lab sim --seed 7264` at `21fd8fb1`. No data was lost.

**How it showed.** Under `--restart=majority`, four voters of five had closed a census and had equal logs. Two of them voted for nobody for over 2 s.

**Cause.** A run that accepts the risk waits for a longer log while its server is probably running, which is for twice the limit on silence. The fifth server had such a log, and had lost power.
To accuse it of its silence doubled that limit, from 0.8 to 1.6 s, and so doubled the wait for it.

**Fix.** That wait goes by the limit that was in force when the server last spoke. The wait for entries that are known to be committed is unchanged. Other uses of `Live` still follow the present limit.

**Test.** `TestAServersOwnSilenceDoesNotProlongTheWaitForIt` in `internal/core/replica/peers`.

**Cost.** If the operator's word is untrue, and the only server with a forgotten write falls silent, it may be given up sooner.
