# pg-drained-standby: a drained standby that was ahead blocked the failover

**Fixed.** By the cure of [drain-leaves-a-shard-unled](drain-leaves-a-shard-unled.md): a shard that the others decline goes to a drained node. Found by a reviewer of `e249da6`.

A drained standby goes on acknowledging. If it was a row ahead when the primary was lost, the other won the lease and gave it back for ever, in the hope that the one ahead would be chosen.
Now the other declines for a second after it has given the lease back, and the drained one is promoted.

We first had the holder stream what it lacked from its peer, and seal again. That worked, but not for a holder whose WAL had diverged, and it was a second way for a sealed node to gain WAL. It has been taken out.

`TestAcceptancePostgresFailsOverThoughTheStandbyThatIsAheadIsDrained` shows it. It costs one promotion that is given up.
