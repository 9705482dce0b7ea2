# Routers: any server serves the map, in shared pages and from one budget

[The design page](../../docs/design/routers.md) says what was built. This one says why. [A later entry](routers-in-a-storm.md) changes the feed and the confirmation, and explains the lag that is measured here.

## The problem

At `6f57596e` only the leader served watches. It scanned Pebble and encoded the list for each watcher, encoded each change for each watcher, and confirmed its leadership for each
watcher twice a second. Each caller had a share, and nothing bounded their sum. With 4,000 nodes and 120,000 shards:

- 100 routers that started together deposed the leader. A thousand cost 2,355 and 2,997 healthy leases, in two runs that were void because the lab lagged too.
- When a tenth of the fleet was lost, 1,000 routers learnt of it up to 7.2 s late. Of 5,000, 72% of the news was undelivered after 14 s.
- With one certificate for all, the leases were safe, but none of 1,000 routers filled in 36 s.

An experiment that only encoded once, batched for 50 ms and capped all watchers at 200 MB/s stopped the losses, and filled the thousand in 23 s. That is what sharing and a budget gain by themselves.

## The least that it can cost

The target is 2 million shards on 20,000 nodes, of which 700,000 change hands in 3 s.

**Bytes.** In the order of the log a grant's token is free, its node is shared by a whole accept, and to say which shard takes 21 bits. A dead node's vacancies could go in one word. That is about 3 bytes for each
shard, or 2.1 MB for each router. The plain form takes 92 bytes, or 64 MB.

| routers | at 3 bytes | packed, at 6.5 | plain, at 92 |
|---|---|---|---|
| 1,000 of the whole map and 4,000 of a hundredth: each of four followers sends | 0.18 GB/s | 0.39 GB/s | 5.6 GB/s |
| 5,000 of the whole map | 0.9 GB/s | 1.9 GB/s | 27 GB/s |

So the link is the limit. The mixed fleet fits within the default of 500 MiB/s. **Five thousand routers of the whole map do not:** even the least is 7 Gbit/s from each follower. With this encoding they need links of 40 Gbit/s and a higher
`--watch-rate`, or a tier of relays, which is not built. At the default they would have all of the news about 9 s after the storm began. That is arithmetic, and was not run.

**Cycles.** The budget reckons 25 µs for a message and 1 ns for a byte, so a message costs as much as 4,000 packed shards. Hence batches of 50 ms: 1,250 routers at a follower then take 0.6 of a core for messages and 0.4 for bytes.
Sorting and encoding take about 1 µs for each change, once. That is under 2 cores in all, and the budget of a server of eight is 2.7.

## The encoding

Bytes for each change, with names such as `db07/shard-1234`, scattered addresses, and batches of 11,667 changes (50 ms of the storm):

| | a vacancy | a grant, 25 to an accept | a grant, each to another node | time for a grant, 25 to an accept |
|---|---|---|---|---|
| plain protobuf | 26.4 | 65.4 | 65.4 | 0.5 µs |
| the same under Zstandard | 7.6 | 12.4 | 21.7 | 1.3 µs |
| **sorted columns, each under Zstandard** | 2.3 | 4.5 | 10.6 | 1.1 µs, with the sort |

- **Numbers for shards and nodes** would come near the 3 bytes. They were not built. The table's own ids differ between servers, so the numbers would be either a new part of the replicated state, or a dictionary for each stream, which could be neither shared nor resumed elsewhere.
  They would be worth it for names that do not compress, such as UUIDs.
- **One list of holders for a whole opening list** would save about a fifth of its 14.3 MB, by estimate. But then a page could not be dropped and made again alone, and the cache would need no bound to be right.

## Other choices

- **No copy of the map in the server's memory.** That would be 100 MB more at every server, the leader included. A list is read from a shared Pebble snapshot, at about 1 µs for each shard, and only its pages are cached.
- **The feed is filled from the loop, and not by the store's writer,** so that a storm's news does not wait for Pebble. Its gain was not measured apart.
- **A flag on `Watch`, and no new method.** Rights and prefixes are then checked in one place, and a new router can use an old server.
- **A page gives each shard's last state,** so it may overlap what a router has. Servers cut their batches at different places, and a router that moves still needs no encoding of its own.
- **Confirmation is an ordinary relayed read.** I first gave it the class of renewals, so that no storm could delay it. The contract's tests refused that: a renewal waits for no disk, and a read must. They are right, since a leader that
  has not yet applied an entry would call a follower's revision one of the future. So it waits for the leader's store, as the old pulse did.
- **Round robin within two classes.** Weighted fair queueing lost on paper: a thousand lists that start together get the same tag, and news then waits for all of them.
- **The size of a turn was a wrong guess at a cause.** In the benchmark's mixed storm, on three cores, routers fell 3.3 s behind, and I blamed the 128 KiB that one of the whole map could send in a turn. With up to 512 KiB they were 3.4 s behind.
  That stays, because it shrinks with the crowd and so keeps a round within 0.4 s. What helped was to let the budget's cores and its link run side by side, where one clock had added up their times: 2.4 s. The rest is a budget of one core.
- **Hedging in place of a short timeout.** A second's lag needs a dead server left within 0.6 s. A timeout that short would cut streams across regions, and move every router at each slow election.
- **The ledger of callers stays at 384 MiB.** At 512, which has room for 6,500 routers at one server, a flood of unread sessions took a leader to 800 MB.
- Using page writers again took a first fill from 3.55, 3.49 and 3.31 s to 3.15, 3.01 and 3.13 s, run alternately.

## Other costs that were bounded only for one caller

| cost | now |
|---|---|
| pages of lists, backups, scrapes of the metrics and the status page | paid for from the budget |
| each router's `Describe` to the leader, every second | the stream carries the configuration |
| gRPC's ping after each message, by which a client sizes its window | the client's window is fixed |
| a server's last connection, which went to whoever came first | a reader makes way for a node |
| small unary calls, and reads of large values, from very many callers | **not bounded in sum,** except by the queues in front of the loop. A `Conn` that has made a call still asks the leader once a second |
| the bytes of lists that travel in sessions | **not counted.** Only the time to read them is |

The budget does not notice a full link. It has only `--watch-rate`.

## Measured

All on a machine that was busy with other work, so the times are upper bounds, and each is of one run unless it says otherwise.

`go test ./internal/server -run '^$' -bench Router -benchtime 1x` has one real server of 2 million shards, without Raft, and its routers in the same process and on the same cores.

| | 3 cores |
|---|---|
| the first `Router` fills | 3.0 to 3.4 s in four runs; its table is 105 to 109 MB, and it was sent 14.3 MB |
| the next, which shares the pages | 1.4 to 1.7 s |
| one of a hundredth of the map | 0.06 s, and 0.16 MB |
| storm: one router of the whole map is late by at most | 0.10 s, and is sent 4.5 MB |
| storm: 250 of them | 0.54 s |
| storm: 1,000 of a hundredth | 0.47 s, and each is sent 0.12 MB |
| storm: both, which is one follower's part of the target | 2.4 s |

At `6f57596e` a `Router` of 4 million shards took 14 s and 739 MB.

**`workloads/routers.yaml` has not passed at its full size.** Its one run failed, with 401,431 leases lost and routers up to 103 s late. The machine's load average was near 190 on 32 cores: the lab sent 45% of its requests late,
and kept routers from running for up to 12 s. So the run does not say what routers cost, and there was no run without them to compare.

It did find a bug. One router went back by 31 revisions. By reading, a router that was to list again could ask a second server for a list as well, and take that after the first had got further. `Follow` now gives no revision
below one that it has given (`TestANewListIsNotWholeUntilItIsAsNewAsTheOldMap`). Routers also hung up on a server whose watch was merely slow, and now do so only if it does not describe itself either.

With all 5,000 routers and 120,000 shards, but 500 nodes and 1,000 writes a second, at a load average of 60 to 70, it **failed only on the routers' lag**. No lease was lost, there was no needless election, every view was
exact, and all routers filled within 3.8 s. But a router of the whole map was 3.3 s late in the rack's failover. The lab used about five more seconds of CPU just then, on cores that it shared, which is about what its
thousand routers need to decode 22 million changes. That is the likely cause, and it is not proven.

The same workload, cut down to 100 nodes, 10,000 shards and 250 routers, passed with TLS on three cores: no lease was lost, and no router was over 0.48 s late.

A `Conn.Watch` and a `Router` that were built at `6f57596e` followed new servers through two crashes of the leader and two transfers. The watch had all 1,872 changes in order, and the router's table agreed with it.

## Lists and backups, against `6f57596e`

Two clusters shared three cores of a busy machine, and each command ran five times at each, alternately.

| | `6f57596e` | with the budget |
|---|---|---|
| `lease list` of 10 shards | 21 to 22 ms | 22 to 26 ms |
| `backup` of 10 shards | 23 to 33 ms | 24 to 33 ms |
| `backup` of 120,000 shards and 200 MB | 1.35 to 1.45 s | 1.36 to 1.44 s |
| `lease list` of those shards | 0.87 to 0.92 s | 1.06 to 1.19 s |
| the same without the 200 MB, at a quieter time, once it fetched each page while it printed the last | 0.64 to 0.68 s | 0.53 to 0.65 s |
