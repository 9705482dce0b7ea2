# What gives way first

Harrowgate is 4,000 nodes, 120,000 shards and 2 GB. What breaks at ten times that, and at a hundred? Nothing here was run above
Harrowgate's size, or on more than 400 machines. The measurements are from [real machines](machines-runs-30-44.md), and the rest is arithmetic on them.

## What we guessed, and what did give way

The design expected three troubles: a newcomer that votes too early, a removed server that calls elections, and a storm of
handshakes. None of them was seen by itself. Other things gave way, mostly when the whole fleet does something at once.

1. **The leader's own bookkeeping.** It looked at every vacancy every 25 ms. With a tenth of the fleet lost that passed. With all
   120,000 shards vacant, it granted 345 of 4,208 acquires a second, and had not recovered 40 s later. Work for each tick must be
   bounded, like every queue. We weighed a window of open canvasses instead, and did not build it: shards have no locality, so a
   small window puts one shard in each message.
2. **DNS.** One small DNS server lost packets when 4,000 nodes asked together, and each loss cost 2 s. The first trouble showed in the
   very next run, probably because the lost packets had been spreading the fleet out.
3. **Packets, not cores.** With a message for each renewal, a bare echo had a p99.9 of 514 ms, and Tenure 682. With renewals riding on
   heartbeats the echo had 26 ms. The same 40,000 renewals cost the leader 3.8 cores one way and about 2.2 the other.
4. **The leader's link.** Nodes' calls, Raft's entries and Raft's heartbeats all share it, and on our rig it was one thread. We had sized a server at 4 cores
   from what its process used; the kernel and the tunnel used as much again, and 4 missed the limits. Three newcomers fed from the log, beside six followers, made
   a write wait 3.6 s. With the fleet on 300 machines, writes stopped and leaders were deposed 14 times, though no leader's process averaged 2 cores.
   That led to [spreading the fleet](../serving/narrow-links.md), and the story has since passed on 300 and 400.

Spreading divides the packets by the number of voters that are up, and no more. So Harrowgate is within a factor of two or three of such a rig's limit, and
the table below assumes a better network.

## Ten times: 40,000 nodes, 1.2 million shards, 20 GB

| in order of giving way | at Harrowgate | at ten times | what would help |
|---|---|---|---|
| writes | 20,000/s; loading the state ran at 45,000-180,000/s, in full messages | 200,000/s is beyond one log | fewer writes; or several clusters |
| messages into the leader | 30,000/s, on about 2 cores | 300,000/s | heartbeats every 2 s; seven voters, with the fleet spread. The leader's loop still sees every call |
| granting after a large loss | 36,000 shards in 1.5 s; 120,000 in 7 s, with rejoining | a tenth of the fleet is 120,000 shards: some 5 s on top of the ttl, and a minute for all | fewer, fuller messages; [not canvassing early](../leases/mass-grants.md) |
| a newcomer | 2.5 GB at 230 MB/s at best | 110 s, while the log grows by 6 MB/s for each 20,000 writes | a `--log-limit` to match: 2 GB lasts 35 s at ten times the writes |
| open files | 4,000 sessions at the leader | 40,000 | a higher limit; the server uses up to 131,072 |

Renewals themselves are not on the list. They are not logged, and one that rides on a heartbeat costs almost nothing. So ten times
the shards on the same nodes, with the same writes, should be the easy direction; ten times the writes is the one that cannot work.

## A hundred times: 400,000 nodes, 12 million shards, 200 GB

One cluster will not do, and says so: it refuses more than 131,072 nodes or 4.2 million shards. Every answer comes from one loop on
one leader, and more voters add nothing to that. The remedy is a cluster for each part of the fleet. No promise spans two shards, so
nothing is lost by it; but Tenure has no way to move a shard between clusters with its tokens still rising.
