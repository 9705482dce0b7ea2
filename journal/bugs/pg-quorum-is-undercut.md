# pg-quorum-is-undercut: a PostgreSQL session can be confirmed with no standby

**Open in part.** The manual of 699a9561 admitted it.

**How it showed.** A copy of a standby confirmed in its name, an older directory could be put in during a demotion's restart, and a session can lower `synchronous_commit`.

**The cause.** PostgreSQL lets any session set that for itself, and has no privilege that could forbid it.

**The fix.** [A slot for each link](pg-replaced-machine-still-confirms.md) keeps copies out. The last position is read from the files just after the shutdown. A server-wide `synchronous_commit` or `fsync` is put back at the next check. A role's own setting is left: every replica has it and only a primary could change it, so refusing it would leave the shard unled for good.

**The cost.** None.

**The test.** `TestAcceptanceNoSessionIsConfirmedWithoutAStandby`, which is expected to fail.
