# pg-link-is-not-exclusive: another server can still confirm commits in a member's name

**Open.** A model tester showed two ways past [a link's slot](pg-replaced-machine-still-confirms.md). 699a9561 has no slots at all.

**How it showed.** With no slot free, a replaced machine went on confirming. And with no password on the link, a running base backup of a standby took that one's slot when its connection broke. Each time a failover lost 5 of 5 confirmed rows.

**The cause.** The primary counts any connection that has the name. A slot keeps out only a second one at a time, and its name is in the standby's backups.

**What could cure it.** To refuse a link that has no slot would stop the shard's writes. The slot's name could be kept in a file that backups leave out, but `ALTER SYSTEM` drops an `include`, so that would go in `postgresql.conf`, which may be read-only. That has not been tried.

**The test.** `TestAcceptanceAReplacedMachineConfirmsNothingThoughNoSlotIsFree`, which is expected to fail. The second way has none.
