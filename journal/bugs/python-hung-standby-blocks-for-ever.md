# python-hung-standby-blocks-for-ever: one hung Python standby left shards unled without end

**Fixed.** A model that tested the clients found it. It came with the wait for slow replicas.

**How it showed.** With 3,000 shards, one standby's database hung, and the primary was killed. The sound standby got 1,024, and the rest were unled after 75 s.

**The cause.** A reading was timed from when a thread took it up. Once all 1,024 threads were stuck, the other shards were never timed, and so never declined.

**The fix.** It is timed from when it was asked for, by [its round](queued-position-passes-for-hung.md).

**The test** is the story `more_hung_positions_than_threads` of `TestThePythonClientCopesWithItsProgram`.

**The cost.** A sound shard behind 1,024 hung ones is declined with them.
