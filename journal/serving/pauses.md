# Pauses

**The problem.** A node that was stopped for 8 s lost its 114 shards, and got none back. An operator who restarts a primary wants no failover, and Patroni has `pause` for that.

**The least that it could cost** is nothing while no pause is in force, and nothing while paused shards wait.

## Who the last holder is

The table knew a vacant shard's last holder only in memory, and dropped a shard that had no candidates. A primary that restarts stands for nothing for a moment.

| option | |
|---|---|
| Keep the leases alive | Then a holder that was cut off, and one that was restarted, must be told apart. It changes when a lease ends, which nothing else here does |
| Store the last holder of every vacant shard | Not built. Servers that were upgraded at different places in the log would store different records, and forgetting a node would need an index of all vacant shards by node, kept up in every storm |
| Go by the leader's memory alone | Lost when the servers restart, and when a shard's last candidacy goes |
| **Pin a shard that falls vacant during a pause** | Chosen. The pin is replicated and keeps the shard in the table. Other shards pay one comparison of a length |

That leaves shards that were vacant before the pause. The leader goes by its memory at once, and also logs those pins, 1,024 to a tick. My first test of that passed with the logging removed:
it killed the servers, and replaying the log gave them their memories back. It now stops them in good order.

A shard that never had a holder is granted as usual, since there is nobody to wait for. A move overrides a pause, as it does every other rule of choice.

## When it ends

A time of day in the log would be simplest, but a wrong wall clock could then end a pause early or never. So every server counts down on the clock of leases, which stands still while the cluster is away,
and the leader logs what is left once a second. A restart of every server adds at most that second. I first added the 1% that a ttl has for drift. That made an hour's pause 36 s longer and kept no promise, so it went.

## Waiting

Figures are from a shared machine: three servers and a made-up fleet on eight cores, with 19,998 nodes and 2 million shards, a quarter of them paused, and a zone lost. 166,000 shards then wait.

| a paused vacancy | turns of the leader's loop over 1 ms, in the few seconds that Chromium took to show the status page |
|---|---|
| is looked at every 250 ms | 236 |
| **sleeps until its last holder is heard, or any pause begins or ends** | 2, and none in 4 s with nobody looking |

After `resume` all were led again within the 5 s that the script allowed. `pause` and `resume` answered in 21 to 38 ms.
