# Judging records from machines whose clocks differ

## The problem

The judge found two holders, twice, in a run on 300 machines ([run 31](../runs/machines-runs-30-44.md#clocks)). Both times one node seemed to be granted a shard 54 to 66 ms
before the release that freed it was sent. We had assumed that every clock was within 25 ms of true, and had never measured one. Measured, that node's machine was
69 ms behind the median, and the other 291 were within 32 ms of it.

## The options

| | |
|---|---|
| allow 70 ms for each clock | passes the run by making the judge blind to any overlap under 140 ms. Not done |
| infer each offset from the order of tokens | gave 67 ms for that machine, and so was a good check. But it trusts the very system that is being judged |
| **measure each clock, and correct its record** | round trips of 1 ms to one server. It is `check --clocks` |

Corrected, the run passes with an allowance of 2.5 ms for each machine, and even with 0.5. Planted overlaps of 6 and 10 ms were caught, and one of 4 ms was not.

## The wrong guess

That 2.5 ms was then the resolution. The machines drift apart by up to 19 ms in eight minutes, and one offset stands for a whole run, so an overlap under about 25 ms
could still be missed. A drift for each machine, from a measurement before and one after, would narrow that.

## Each machine now measures its own

A file of offsets had to be made by hand, with a script that was not kept. So on [many machines](many-machines.md) the lab sets each clock by the first host's and
compares the two every second, over UDP. The reference was read between the question and the answer, so half the round trip bounds the error, however unequal the two
ways are. The judge interpolates between the readings, which takes out the drift.

One slow exchange would then have set the allowance for the whole run, and exchanges are slowest in the storms that we most want to see into. But a clock cannot
have drifted far since a quick exchange, so each reading is narrowed by its neighbours, at 200 µs a second: five times the drift above. In `drift_test.go`, nine
seconds of answers that are 300 ms out leave the stated error under 4 ms. A clock that jumps breaks the assumption, and the jump is then added to the error.
Between network namespaces, where the true error is nothing, two runs stated 0.7 and 0.8 ms. It has yet to meet real machines.
