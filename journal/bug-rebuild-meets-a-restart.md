# rebuild-meets-a-restart: a PostgreSQL shard waits if its primary crashes while a standby is being rebuilt

**Open.** No write is lost, but the shard waits for an operator though two sound replicas are up.

Two runs of `make database-faults DATABASE=postgres` ended so, at faults 46 and 55, when the disk that all their machines shared stalled for a minute. The logs of both tell one story:

1. The primary on c1 stopped, and b1 was promoted. c1 had some WAL that b1 lacked, so its rebuild began.
2. b1's check was late, so its server was killed, and started again.
3. The rebuild ended, but c1's server then needed WAL from a primary to become consistent. It took no session, and so gave no position.

By [line 7 of the rule](../docs/operate/choosing.md), b1 does not count towards two of three, so all three must answer. But c1 cannot answer until the shard has a primary.

The same wait comes at once if a standby's directory is deleted and the primary is killed. `tenure lease get` then says:

```
CANDIDATE  STATE           POSITION  FAILURES  EPOCH  PROVEN TO
a1         live            24671576  0         22     -
b1         live,restarted  24671576  1         22     -
c1         down,restarted  -         0         -      -

Unled: its quorum needs 2 of 3 members to show that the winner has every confirmed write, or all of them since b1 restarted; it waits for c1, so bring that back, or accept the loss with `tenure lease move --accept-loss`.
```

In that case the rule is right to wait, since b1 may be on an old disk and c1 may have confirmed its last writes. In the two runs c1 had never followed b1, and so had confirmed nothing, but the servers do not know that.
A cure would have to tell them, or let a rewound replica receive WAL from a standby. Neither has been tried.
