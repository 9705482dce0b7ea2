# When a newcomer leaves its source

**A source is now left only once it has lost more time than starting again would.** That keeps newcomers where they were dealt out. It will not halve a swap under load, since sharing a source was not most of its cost.

## The problem

In [run 66](real-machines.md) replacing three servers took 63 s: 51 to download, and 10 to catch up. The newcomers were dealt out as they should be, two to one follower and one to the other.
That one received 13, 12, 7 and 13 MB in its first four seconds, while its source's host had lost two cores to its neighbours. Then it started again at the first follower.

A source was judged on each 2 s by themselves, and one such spell under 10 MiB/s was enough to leave it for any that was untried, however much had come already. With two followers, to leave one is to gather at the other.
No log said so. The old rule, fed those four figures, leaves after 4.0 s, which is when the machines' counters show that it did. A server now logs why it starts again.

## What sharing cost

These are read from the machines' counters of bytes, in their steadier seconds.

| newcomers on one follower | under load, MB/s each | with no load, MB/s each |
|---|---|---|
| one | 45 to 105 (run 78) | 160 to 215 |
| two | 60 to 75 (run 78) | 145 to 165 |
| three | 45 to 70 (run 66) | |

In run 78 nobody left, and the newcomer with a follower to itself took 36 s, where the two that shared took 38 and 41. So the guess that a follower's bandwidth was being split three ways was mostly wrong:
the limit is that of one connection through a link which the fleet keeps full. Whether it is TCP's window or its losses was not measured.

## The options

| option | |
|---|---|
| add up the time that a source loses against 10 MiB/s, and leave when that is over 2 s and over the time spent on what would be thrown away | **chosen.** It replaces the spells, and has no new constant |
| judge over 10 s | not built. A source at 10 Mbit/s would be borne five times as long, and a dip near the end would still cost the whole download |
| have the leader assign sources | not built. They were dealt out well |
| several connections for each newcomer | not built. It is the one that might gain much, but it takes its share of a full link from the fleet, and progress would no longer be one number |

| the source sends, MB/s | left after, before | after |
|---|--:|--:|
| 13, 12, 7, 13, and then more | 4 s | never |
| 60 for 10 s, 2 for 5 s, and then 60 | 12 s | never |
| 1 | 2 s | 2 s |
| 5 | 2 s | 4 s |
| 60 for 10 s, and then 1 | 12 s | 21 s |

The last two rows are the price. So is a source that stays just above 10 MiB/s, which a chance dip no longer ends. These figures are from the rule alone, in `choice_test.go`.
