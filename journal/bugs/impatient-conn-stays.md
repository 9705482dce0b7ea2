# impatient-conn-stays: a Conn with short deadlines never left a dead connection

**Fixed.** Found by reading. If the connection to a healthy leader died without a reset, and every call had a deadline of under 2.5 s, all calls failed until the kernel gave the connection up.

**Cause.** A connection was dropped only when one attempt had waited for all of its 2.5 s. The search that runs beside the calls settled for a follower long before that.

**Fix.** A call that is given up drops the connection too, if the server has not described itself on it for 3.5 s (`Conn.silent`). It is asked to every second.

**Test.** `TestAConnLeavesADeadConnectionThoughItsCallersAreImpatient` in `client`. It costs nothing while the leader answers.
