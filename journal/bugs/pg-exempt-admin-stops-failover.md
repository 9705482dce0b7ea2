# pg-exempt-admin-stops-failover: nothing was promoted once the role `postgres` was let past the gate

**Fixed.** A model that tested 63fba204 found it. e5991674 has it too.

**How it showed.** A superuser set both lists of libraries for that role, as the manual offers. When the primary was lost, nothing committed for 45 s.

**The cause.** A promotion logs in as that role until it is refused, to see that the gate has been closed. It never was refused.

**The fix** (`errExempt`). A login that gets in asks where its two settings came from. If neither is the file's, the server is restarted behind the gate, as when it has no connection to spare. Commits resumed after 3.1 s.

**The test.** `TestAcceptancePostgresFailsOverThoughItsOwnRolePassesTheGate` fails without the fix.

**The cost.** With that role exempt, each promotion restarts the server.
