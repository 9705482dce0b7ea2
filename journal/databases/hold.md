# Holding leases for somebody else's database

## When `hold` itself fails

`hold` demotes a database by a timer, so a `hold` that is killed or frozen leaves a primary that nobody will stop. We could have said so
and left it to tokens, but most databases that need `hold` know nothing of tokens. The kernel's watchdog device reboots the whole machine
and needs root. Running the database as a child with a death signal covers a kill and not a freeze. We start a second process for each
lease, give it the deadline on the machine's boot clock ten times a second, and have it run the stop hook when that passes or its pipe closes.

That left a race, found by reading: `hold` freezes while the promote hook is running, the watchdog stops the database, and the hook then
promotes it. So the hook waits at a gate until the watchdog knows how to kill it, and the watchdog does that first. We took the hook's
process group for the whole promotion, which [it is not](two-primaries-under-hold.md).

Two processes can still be frozen together. The documentation says so, and the PostgreSQL test does it.

## "Promote the standby that is furthest ahead" loses rows

The obvious example has synchronous replication, a position hook that reports the LSN, and a promote hook that promotes. Positions are
canvassed only after the old lease has ended, which sounds sufficient. We built the safer version and then took its check out, to see.
Both tests lost committed rows: the one in which the standby with the last commits is down during the canvass, and the long one, whose lost
row was committed by the primary that had its `hold` and watchdog frozen.

Tenure could wait for every candidate, but then one dead replica would keep a shard unled, and only the database knows how many it needs.
So the canvass is a hint, and the promote hook runs a view change with the token as its number
(`examples/postgres`).

PostgreSQL's timeline numbers look as if they would do for that. They do not: two nodes that are promoted without hearing of each other pick the
same one. That is why the example at first copied its standbys afresh. It now keeps [a history of its own](postgres.md).

## Wrong guesses

- **Seal first, then ask the others.** With the old primary still running, whoever seals first falls behind, so the chosen node can fail its own
  check, and it then sat out its 10 s limit. Commits stopped for 11.7 s. Now it waits for another node's promise and seals last: 2.1 s.
- **The follower loop used the servers that it was started with.** After all three were replaced, `hold` followed and the loop did not. Nobody sealed,
  and nothing was promoted. It now reads `hold`'s state file.
- **The test could not see a primary that was never demoted.** With the demote and stop hooks replaced by `true`, it passed. It excused every
  write under the token that is later frozen, and those were the very writes that the cut-off primary overlapped. It now excuses only unreplicated
  writes after the freeze, and fails without the hooks.
- **A slow failover that looked like the server's fault.** A cut-off node's lease of 8 s ended after 11.8 s, just after a change of leader, so we
  suspected the marks. The test's firewall knew the node's packets by their socket's owner, and a closed socket has none: heartbeats that were
  still queued got through seconds late, and rightly renewed the lease. With connections remembered, the gap fell from 9.2 s to 5.1-5.3 s.

## What a failover cost

This is the example as it first was; [postgres.md](postgres.md) has the present figures. Time from one primary's last write to the next one's first, with a ttl of 8 s, in two runs on a busy 32-core VM: 8.7-8.9 s when the machine dies;
5.1-5.3 s when it is cut off (it takes unreplicated writes until it is demoted, and commits stop for the whole ttl); 0.7 s when `hold` is frozen
(the old primary serves until its standbys seal); 1.3-1.4 s for a move.
