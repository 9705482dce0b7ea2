# move-succeeds-too-early: `tenure lease move` took the lease of a dead process for success

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** A holder restarted, and the operator moved its shard back to it. The command succeeded at once, while nobody led, and the shard then went to another node.

**Cause.** The command looked only at the holder's name. A lease that is revoked, or that of an earlier process, has the same name while it runs out.

**Fix.** A lease that the node has while the move is pending is such a one, and the command waits for another token. If the shard then goes elsewhere, as it may since a dead holder's move is called off, the command says so and fails.

**Test.** `TestAMoveIsNotDoneByTheLeaseOfAnEarlierProcess` in `verify/e2e`, and `TestAMoveThatIsCalledOffIsNotDoneByADeadProcess` in `internal/cli`.

**Cost.** None.

**Wrong guess.** That it was enough for the move to cease to be pending. A second tester called it off, by restarting the node again.
