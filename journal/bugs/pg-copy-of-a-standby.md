# pg-copy-of-a-standby: a standby's copy that was started by hand acknowledged as the original

**Fixed.** The example's own README admitted it at e5991674.

**How it showed.** Somebody copies a standby's directory, removes `data/postmaster.opts`, and starts it. It streams under the original's name, so a commit can be confirmed that no member but the primary has.

**The cause.** All that a server needs in order to be counted was in `role.conf`, which is copied with the data.

**The fix.** A follower's role names a replication slot that does not exist, and a wait of 20 days between tries. The node's own command line overrides both, as it does `synchronous_standby_names`. A copy is refused once, with the slot's name as the reason, and streams nothing.

| what else was considered | why not |
|---|---|
| the primary admits only the members' IP addresses | a copy may be on a member's machine, and NAT hides the rest |
| a libpq service that only the node's environment defines | it would override an operator's own `PGSERVICE` |
| a `recovery_target_timeline` that does not exist | every reload would probably log that the setting cannot be changed |

**The test** is `TestAcceptancePostgresStreamsToNoCopyOfAStandby`.

**The cost.** The copy's one login ends the original's stream, which begins again in 200 ms. `primary_slot_name` can no longer be set. A copy that was made by an earlier version is not held back, nor is one that is run by `tenure-postgres` as the same node: that is a duplicated machine.
