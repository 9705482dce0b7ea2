# Healing

Hardware fails weekly, and a dead voter stayed until somebody acted. Meanwhile a cluster of three could bear no failure, and not even a reboot.

A replacement needs no new way of changing the voters. It is a repair, which the leader already began for a wiped disk, so it yields to an operator and is safe whether or not the voter is dead.
What had to be decided is when to act. These options were weighed by argument, and only the chosen ones were built.

| question | chosen | not chosen |
|---|---|---|
| who is a spare | an address that an operator has named, at which the leader looks each second | spares that announce themselves, so that any started server could join; an id, which a wipe changes |
| who is dead | a voter that no member hears | one that the leader does not hear, when the fault may be the leader's |
| from when | within one term, in time that the leader has run | across terms, where an outage of the majority would count against whoever returned last. The price is that frequent elections put healing off |
| how seldom | a flag in the log, which every server times by its monotonic clock, and a leader clears | a date in the log, which a wrong wall clock could cut short |
| a spare that dies while catching up | each other is tried once, in the same change | cancelling, which would waste the whole rest |

## What the simulator found

Its ledger checks that a leader replaces only a voter that it has not heard for the set time, only by a named spare, and no more often than it may.
At first only 5 of 400 runs finished a healing, because the faults took the majority away and the operator kept renaming the spares. With those calmed, 1,500 runs finished 586, and five broke a rule:

- The rest was counted on a clock that moves only at ticks, and ended a few milliseconds early.
- Turning healing off ended the rest. It no longer does.
- A leader woke from a pause, heard the voter, and replaced it before its next tick. It now looks again as it decides, and waits until it has thawed.

The same 1,500 seeds now pass.

## Under the main job's load

In one run of `fleet/healing.yaml`, on 32 cores whose host withheld about three, the leader lost power and a spare had its vote 12.7 s later. Of that, 5 s was the set time and 2 s probation, which leaves 5.7 s for 2 GB and the log.
No lease was lost, the longest wait was 0.19 s, and no shard was unled for more than 0.21 s. That run came before the three fixes above.
