# move-succeeds-too-early: `tenure lease move` took the lease of a dead process for success

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** A holder restarted, and the operator moved its shard back to it. The command succeeded at once, while nobody led, and the shard then went to another node.

**Cause.** The command looked only at the holder's name. A lease that is revoked, or that of an earlier process, has the same name while it runs out.

**Fix.** It also waits until the move has ceased to be pending. If the shard then goes elsewhere, as it may since a dead holder's move is called off, the command says so and fails.

**Test.** `TestAMoveIsNotDoneByTheLeaseOfAnEarlierProcess` in `verify/e2e`.

**Cost.** None.
