# How long to wait for a silent leader

The default of 100 ms stands, and so does an order among the voters. The timed turns, the stretch and all that times an election are superseded by [slow-servers.md](slow-servers.md).

## The problem

When the leader loses power, every renewal waits for the election, so the timeout is most of the main job's longest wait. But a short timeout
deposes leaders that were only late.

## Taking turns

The Raft library draws each timeout between one and two periods; on the bare library an election took 1.2 periods at the median and 4.9 at
worst. We drive elections ourselves. Voters campaign in the order of their ids, a tenth of a period apart, so the first goes after exactly one
period and votes are rarely split. A closed connection skips the wait. None of this bears on safety.

## The timeout

Two experiments, with three servers and 60 nodes. In the first the leader lost power ten times. In the second nothing failed, but everything ran
for 40 s on one core beside 30 busy loops, three times for each row.

| timeout | longest wait after a loss: median, worst of ten | needless elections on the starved core |
|---|---|---|
| 50 ms | 72, 181 ms | 20, 26, 26 |
| 100 ms | 116, 119 ms | 1, 8, 5 |
| 200 ms | 213, 219 ms | 7, 4, 0 |
| 400 ms | 418, 434 ms | 0, 2, 2 |
| 100 ms, stretching | 123, 216 ms | 0, 0, 2 |

The starved runs are void by the lab's own rule, since the lab starved too, and some lost leases at every setting but the first. Only their counts of
elections are used, and those are noisy. The fixed rows were built by making `timeout()` return the flag; the last commit with a fixed timeout is `f5e6baf`.

No fixed value is good in both columns, so the timeout stretches. When a leader comes back from a silence of under a second, whether or not it was
deposed meanwhile, its followers wait half as long again as that silence, up to 500 ms. The stretch halves every five seconds. The price is the 216 ms:
a real failure just after a hiccup takes longer.

A needless election is also cheaper here than we first assumed. It takes a few milliseconds, the old leader relays, and no node reconnects in a hurry.

## What went wrong on the way

- **Any voter's silence stretched the timeout.** A voter that is starting up is late for its own reasons, so every restart slowed the next failover:
  113 ms for the first of ten, and 210 to 374 ms for the next six. Now only a leader's silences count.
- **A stretch of eight times.** It was raised from four after a run on a swamped machine. The simulator then found recoveries over 2 s, because the waits
  within an election stretched too and came one after another. Those now stretch at most twice, and the timeout five times. The slowest recovery in
  12,000 seeds fell from 1.998 s (in 20,000) to 1.18 s.
- **The leader's own check of its quorum** was two timeouts. At 200 ms that would depose every new leader on a link with a longer round trip. It is
  450 ms, and a leader that stops hearing a majority says so in gossip after 250 ms, so that its followers do not wait for it.
- **The first needless elections were ours.** See [sessions.md](../serving/sessions.md): 100 ms was not possible until the server stopped starving its own loop.

Servers more than about 20 ms apart should raise `--election-timeout`.
