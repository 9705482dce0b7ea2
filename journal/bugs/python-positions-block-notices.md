# python-positions-block-notices: slow positions gave every shard to a laggard, or to nobody

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** With 100 shards and 30 ms for a position, the furthest replica got none. The only candidate for 1,000, at 5 ms, led none after 45 s. One position that hung cost the node its other shards.

**Cause.** One thread read positions in turn, bid when it had them all, did each repeated canvass again, and only then came to its invitations.

**Fix.** Reading, bidding, accepting and yielding are separate tasks. A shard has one reading at a time, and each bid goes as soon as it is ready. While readings wait, a thread is added every millisecond, up to 1,024.
The 100 shards now went to the furthest in 0.8 s, and the 1,000 were led in 0.9 s.

| other ways | why not |
|---|---|
| A fixed pool | one hung disk has more shards than the pool has threads |
| A time limit, and then a decline | a decline says that the replica is down, so a slow one would lose to a laggard |
| Add threads whatever they are doing | built first. Positions that computed for 5 ms drew over 20 threads, each step of a heartbeat waited for them all, and a node with a ttl of 1 s led nothing |
| Add none if they computed in the last millisecond | built next. So short a look is often wrong: it came to 11 threads, and lapsed |

So none is added while the readers have lately used over a fifth of a core. That case then had 4 threads and no lapse. macOS has no clock for another thread, so this limit does not act there.
At first no reader outlived its work. But Python 3.12.1 starts no thread once the main one has returned, so one now stays.

**Cost.** `position` must now be safe to call from several threads. 1,024 stuck readings hold up the rest.

**Tests.** `slow_positions`, `positions_that_compute` and `no_more_threads`, in `TestThePythonClientCopesWithItsProgram`.
