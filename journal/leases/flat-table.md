# A flat table, and a small proof

**A record is now one cache line with no pointer, and a plain expiry or grant never reads it. Every server's loop pays a third as much for a lost zone, and the collector scans less than half as much.**
Package `lease` was then split, so that the proof that two nodes never hold a shard can be read without the rest.

## The problem

Every server applies a lost zone's 6,667 expiries and 13,333 accepts, and routers wait for the followers. With quorums each shard had gained a record of about 250 bytes on the heap, and a server took 4 GB.

`BenchmarkLargeFleet`, in package `store`, starts 2 million shards with a quorum of three each, and then loses a zone. Replicas are placed at random, which is the worst case for the cache.
It has no sockets and no placement. All of the runs below were on two cores of a VM whose load was 30 to 85 on 32 cores, so a run varies by a third, and only large ratios mean anything.

| ns for a shard, leader / follower | suspect | expire | accept | stand | first grant | quorum | live; scanned bytes |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 197 / 122 | 652 / 712 | 1,229 / 1,308 | 3,761 / 2,233 | 3,018 / 3,333 | 4,170 / 4,208 | 547; 466 |
| flat records, and the other changes below | 188 / 103 | 452 / 305 | 637 / 663 | 3,344 / 1,711 | 1,295 / 1,194 | 2,185 / 2,689 | 347; 202 |
| pages encoded at once; members fetched together | 148 / 96 | 371 / 275 | 549 / 512 | 2,627 / 1,685 | 1,245 / 1,142 | 1,375 / 2,065 | 339; 202 |

The first and the last build were then run in turn, three times each, at loads of 60 to 140. The last build's follower also wrote to a real store, on the same two cores.

| µs for a shard | before | after |
|---|--:|--:|
| **from the sweep to the grant, leader** | 2.61, 1.77, 1.59 | **0.62, 0.51, 0.52** |
| **the same, follower** | 2.35, 2.47, 1.66 | **0.73, 0.81, 0.59** |
| suspicion, leader | 0.27, 0.30, 0.14 | 0.24, 0.18, 0.12 |
| the whole start, leader | 13.1, 9.6, 8.0 | 4.7, 2.9, 2.4 |
| the whole start, follower | 12.6, 8.2, 7.3 | 4.5, 3.6, 2.8 |
| a restart from the store | not timed | 4.8, 3.1, 2.3 |

That follower's live heap, with its store, is 0.96 GB. The collector allows as much garbage as it scans, which is 0.41 GB more.

## What each change gained

These shares are from the profile of the run before it, since the changes of the second row were timed only together.

- **The shard says what form its record has.** To learn that nothing need be done took two cache misses in each expiry and each grant: half of an expiry, and two thirds of an accept.
- **Flat records.** A kind, a known position, a bound and a quorum of three fit in 64 bytes, with names as numbers. Any other record stays whole, on the heap: one with marks, restarts or a last word, or a quorum of four or more.
  `Record` expands a copy on the caller's stack, so package `succession` is as it was.
- **A first grant names its replicas only for bare numbers.** Fetching and sorting those names was 40% of it.
- **The count of a node's company moved to an array.** It had cost a visit to each candidate's node, which was 18% of a stand.
- **A stored shard is 40 bytes on its way to the store, not 96,** since the shards of one accept share the rest.
- **Pages of candidacies are encoded while their shards are in the cache.** The storer's part of a stand fell from 317 ns to 70.
- **The leader lists a node's tokens when it suspects it,** which is in the idle second, and at the deadline looks at none of the leases. Its expiry had cost about 0.1 µs more than a follower's, and now costs less.
- **Records are loaded in batches.** A restart with 2 million took 4.5 µs a shard against 5.4, on the same busy machine.

## Wrong guesses, and what was left

- We put all that the sweep reads in a shard's first cache line, and expected a third of the time. It gained a sixth. One line costs about as much as three that are adjacent, so the cost is in reaching the page.
  An expiry and its accept reach four such places: the shard twice, its name, and its slot in the index. At 80 to 150 ns each on this machine, that is most of what is left.
- **Interned quorums** would share nothing when replicas are placed at random, so names are interned and not sets.
- **An expiry of all tokens up to one** would save little beyond that list, and needs a new command. It was not built.
- **Names inside the shard** would save one of the four, for about 0.2 GB. A third less garbage would bring a server near 1.2 GB, for more collections in a storm. Neither was tried.
- **The store is not the limit.** Its goroutine takes 0.55 µs for a shard's expiry and grant, and 1.5 for its whole start, against 4 to 5 on the loop. Its buffer already drops a vacancy that is overwritten.

## The split

`lease` had 7,000 lines, and its `Table` and `Office` 315 methods. It now has 2,760, and all the parts 8,400. Each part now embeds the one before it: `lease`, `former`, `embargo`, `records`, `candidacy`, `orders`, and `registry`, which applies commands to them all.
A lint test holds that order, and keeps each under 3,000 lines. The simulator's digests were the same before and after.

- **Parallel arrays** for candidacies would have kept their fields out of `lease` altogether, at one more page for each shard that is touched. So a `lease.Shard` carries them, in a struct of package `claims`.
- **`lease` tells an observer when a lease ends,** and exports no way to drop one. With an exported `Drop` the parts would have been simpler, and the proof would again have needed all of them.
- **Renewals and the sweep stay in `lease`,** since they are half of the proof. The rest of the leader's half is in `registry` and the parts.
- **`lease` has no condition on a log's rules.** The other parts still have theirs inline, beside the rule that each replaces.
