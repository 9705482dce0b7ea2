# late-retire-undoes-keep-metadata: a delayed retirement deleted later writes, after `--keep-metadata` or with `--force`

**Fixed,** and so is [a `--keep-metadata` that follows at once](late-retire-of-the-same-date.md), which changed the rule below. Found by a model that tested `671975ec`, with real commands and a proxy that held one request for 0.1 s. e5991674 has it too.

`lease retire` passed its check, and its next request was delayed. A node acquired the shard and wrote, an operator ran `--keep-metadata`, and the node released. The old request then deleted the keys, in 2 runs of 2.
It did so with no write in between too (3 of 3), and a delayed `--force` deleted the writes of a whole lease that fell in the delay (3 of 3).

**Cause.** [The leader's check](late-orders-remain.md#a-shard-that-has-left-the-table) skipped a retired shard, whoever had retired it and whenever. `--force` relied on that, since it retires a shard and then ends its lease.

**Fix.** All the calls of one command have one date. For each retired shard a server remembers the latest date that has retired it, and when the shard had last been used by then (`begun` in `internal/core/lease`).
A deletion of that date is judged as things stood then, so `--force` may end the lease that it found, and no later one. One of an earlier date is `TOO_OLD` if that retirement kept the metadata. One of a later date is judged like that of any shard.
`--force` asks before it revokes anything. After `TOO_OLD` or `HELD` the command no longer says that running it again "finishes that", which was advice to delete what it had just spared.
No entry or record has changed, and it works at version 8 too.

**Cost.** A leader that loaded its state after the date now refuses the rest of a retirement that has begun: run the command again. A `--force` that is refused has already ended the grants, which `--undo` reverses.
Each server keeps two more numbers for each name that it has seen retired.

**Tests.** `retire_test.go` in `verify/sim/world`, and the planted bug `late-retire-undoes-a-keeping`. The simulator's specification allows the new refusals and no others; it does not require them.

The same model showed that the earlier tests passed with three checks taken out: the date of a lease's end at version 8, the refusal of a held shard, and every shard but a request's first.
For the first two, the tests took their date before the acquire, which outdated the retirement by itself. Each of the three now has a test and a planted bug.
