# A table that the collector does not read

**The collector now scans 22 MB of a follower with 2 million shards, and not 406. A restart loads them in 7 s and not 11, and a server peaked at 1.8 GB.**
The aim of 0.5 µs for an expiry and its grant is missed: they take 1.2, against 1.4 before, on a crowded machine.

## The problem

After [the flat table](flat-table.md) and [auctions](auctions.md), a lost zone cost the leader's loop 4 µs a shard in the lab, a server took 3.2 GB, and a first start 10 to 14 s.
The profile was flat, with write barriers, assists and page faults all over it.

## The result

`BenchmarkLargeFleet` ran for the first build and the last in turn, with `GOGC` at 10, on three cores of a VM whose load was 80 to 170 on 32. One binary varies by a third there.
It has no placement, and collects before each phase. So it shows nothing of what a leader foresees or of touching ahead, and little of the collector.
In a further run of the last build, 0.34 of the 0.71 µs of a leader's expiry were first touches of memory, which a server leaves to another goroutine.

| µs for a shard | before | after |
|---|--:|--:|
| an expiry and its grant, leader | 1.03, 1.44, 1.41 | 1.11, 1.29, 1.19 |
| the same, follower | 1.43, 1.50, 1.35 | 1.18, 1.21, 1.43 |
| three candidacies, a first grant and a quorum, leader | 5.7, 6.1, 6.5 | 5.5, 4.6, 4.6 |
| the same, follower | 6.6, 7.1, 6.7 | 6.1, 5.3, 5.8 |
| a restart from the store | 5.6, 5.5, 5.1 | 3.2, 3.4, 3.6 |

## What each change gained

Times are ns for a shard, from single runs under `perf`. They are of the functions concerned, since the totals moved more with the machine than with the code.

| change | gain |
|---|---|
| Shards lie in blocks that are not scanned, and a block's names in one text. | The scanned heap fell from 203 bytes a shard to 11. There are 2 million fewer objects. |
| The runs of tokens are found by the hash table that names use, and not by a Go map. | In an expiry, 53 fell to 34. A grant gained nothing that we could see. |
| Changes are gathered in one loop, with no callback, no second fetch and no copy. | An expiry's 99 fell to 59, and a grant's 106 to 52. |
| The leader foresees the numbers of an auction's shards, and checks only their names. | In `BenchmarkFailover`, 295 fell to 185. |
| A large stand's pages are encoded at once. | 536 fell to 389. |
| Records are loaded beside the candidacies, and by their order, with no search. | Their 1,500 left the loading goroutine. |
| The heap is touched up to its goal by another goroutine. | A thread that built a table of 1.2 GB spent 0.19, 0.09 and 0.17 s in the kernel, against 2.6, 3.0 and 2.5. |
| The store's buffer counts 48 bytes for each key. | The benchmark's greatest live heap fell from 1,256 MB to 1,109. |
| A node's receipts let go of their room after a burst. | They had kept 15 kB for each node. Those of a node that writes no more are still kept. Not measured alone. |
| Pointers earn half as much room for garbage. | It matters only where over 256 MB is scanned. Not measured alone. |

**A first touch of a huge page took 3.4 s for each GB,** where small pages that the guest had used before took 0.5. We take it that the host reclaims what the guest reports as free.
That was a quarter of the loop's time in a stand. On a machine that keeps its memory, touching ahead should gain little.

## Who owns the memory

This is one run of three servers and the lab on three shared cores, with 2 million shards, 6,000 nodes, 500 routers and 2,000 writes a second. The servers peaked at 1,735, 1,767 and 1,714 MB.
It was stopped early in the regrant of a lost zone. The full load has more nodes, routers and writes, so expect it to be near 2 GB.

| | MB |
|---|--:|
| shards; their records; names and their index; lists and tokens | 384; 128; 80; 60 |
| Pebble's cache and memory tables, the log's included | 200 |
| the store's buffer and its batch, at this rate of writes | 50 to 80 |
| the watchers' feed | 64 |
| receipts | 30 to 50 |
| room for garbage; what the runtime keeps beyond that, and the program | 270; 230 |
| a leader's vacancies, auctions and rosters, in a first start | 370 |

With a million shards and 3,000 nodes the first build peaked at 1,167, 1,173 and 1,715 MB, and a late one at 1,183, 1,295 and 1,320. **So at half the size only the leader gains.**
The later build also has changes to placement, which no longer keeps a report for each quorum. That had been 127 bytes a shard.

## Options

| option | why not |
|---|---|
| A shard with no pointers at all | Its name and its candidates would be reached through the table, in over a hundred places. A test holds a shard to its two pointers, and one file keeps what they point to alive. |
| Names in a line that two shards share | It was built: see "Keep short names beside their shards". It gained about 20 ns of a grant's 550, for 28 MB. |
| Shards stored in pages, by number | Lists, routers' fills, digests and backups read the store in the order of names, and a number means nothing on another server. The store's 0.8 µs for a shard is not on the loop. |
| Trust a hash of 64 bits, and read no name | It would save about 45 ns. A collision would have one server grant another shard than the rest. |
| Half the store's buffer | A lost zone would then be flushed twice while it lasts. |

## Wrong guesses, and what is left

- **That one multiplication hashes evenly spaced numbers well enough.** The table takes its part from the top bits and its slot from the bottom ones. To remove a run took 400 ns, until there were two rounds.
- **That the table is most of a server.** It is about two fifths.
- What is left of the loop is flat. About 0.4 µs is misses of the cache: the shard twice, its name, its slot and its loss. The rest is some forty small functions.
  To reach 0.5 would take a second way to end and to begin leases in bulk, beside the one that the proof is about.
- A digest reads every vacant shard and counts none, so in a first start one took 0.6 s of a core.
