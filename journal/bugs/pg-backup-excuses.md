# pg-backup-excuses: while a backup ran, a primary that could not commit never gave way

**Fixed.** Found by a tester who had not written the code. It lost no row.

**How it showed.** An operator's `pg_basebackup` was running. The primary's disk was frozen, or it was cut off from both standbys. Nothing committed in 70 s, and it kept the lease.

**Cause.** A stall is excused while a standby is on its way. Any sender in the state `backup` or `catchup` was taken for one.

**Fix.** Only the names that a member gives count: `tenure-postgres`, `copying` and an alias (`isOfAMember`). The two cases now fail over in 12 s and 14 s.

**Test.** `TestOnlyAMemberThatIsOnItsWayExcusesAPrimaryThatCannotCommit` in `examples/postgres`.

**Cost.** The backup ends with the primary.
