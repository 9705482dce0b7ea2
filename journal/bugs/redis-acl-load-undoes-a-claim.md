# redis-acl-load-undoes-a-claim: ACL LOAD let a replaced machine confirm writes for the rest of the reign

**Fixed.** Found by a model tester, on the real programs, with Redis 8.8 and Valkey 9.1.

**How it showed.** After `ACL SAVE` on the primary, a standby's machine was replaced, and its old server ran on. After `ACL LOAD` that server alone confirmed a write, while all was healthy.
Redis 7.0 mended itself, since its `ACL LOAD` ends the successor's link, which is then claimed again.

**Cause.** The file had the old machine's [claim](redis-replaced-machine-still-confirms.md). A check took any password that it found for the newest claim.

**The fix.** Whenever a check accepts the users, and so after each claim, it gives the claiming user a new random pattern of keys. Another pattern there means that older users have been loaded. The members' logins then get their last passwords back, and their links are ended.
Otherwise a check does not name the passwords at all, so it cannot add an old one to a claim that is made meanwhile.

**Rejected.** A list of retired passwords would grow with each try of a standby that cannot follow. To have standbys verify their claims costs a connection to the primary every few seconds.

**What it leaves.** The half second until the check, which is [redis-acl-load](redis-acl-load.md).

**Test.** `TestAnACLLoadDoesNotLetAReplacedMachineBack` in `internal/database/redis`.
