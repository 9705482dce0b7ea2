# mariadb-commits-stall: a primary confirms nothing after a standby's restart

**Open.** Two runs of `make database-faults DATABASE=mariadb` ended so, at faults 91 and 85 of seeds 1 and 2. No confirmed write had been lost until then.

In both, one standby had been emptied less than a minute before and was far behind, and the other had just restarted. No write was confirmed after that. Within 45 s the primary had too many connections, failed its check, and was killed.
The rig starts nothing while it waits for writes, so whether a restart would have cured it is not known.

The primary's log shows that the restarted standby first connected by itself, without semi-synchronous replication, and received two or three transactions. The driver then connected it again from beyond those.
So we guess that a commit waited for an answer which that standby never gave, and which the other was too far behind to give. That has not been proved. If it is true, `skip-slave-start` would prevent it.
