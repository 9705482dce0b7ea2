# redis-replaced-machine-still-confirms: a replaced machine's Redis went on confirming in its successor's name

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A standby's `hold` was stopped, and another machine joined under its name. The old server stayed logged in and confirmed writes, while the new one answered for the quorum. A failover lost them.

**Cause.** A login was tied to a name, and the quorum's answer to one run of one server.

**The fix.** Before it connects, a driver claims its login at the holder: it gives the login a password that only this run of its server has, and ends the login's other connections. Its copy is taken afterwards, and so has all that the old server confirmed.
A check that makes the logins again after `ACL LOAD` gives them the passwords that they had.

**Rejected.** If the primary kept only a name's newest connection, the old server would be the newest a second later. If `hold` stopped its standby from receiving when it ends, that would miss a `hold` that is killed, and stall writes during an upgrade.

**What is left.** There is no claim from a server whose TLS key has a password, or at a holder of 699a9561. A successor that is given a backup, and never reaches the holder, claims nothing either, and is shown as behind.

**The cost.** One more connection to the holder before each try to follow.

**Test.** `TestAMachineThatHasBeenReplacedConfirmsNothing` in `internal/database/redis`.
