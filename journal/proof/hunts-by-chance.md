# Hunts that could miss by chance

CI failed once because 200 seeds of [power cuts](power-cuts.md) did not find the planted bug `seal-not-checked`. Those seeds run on the real clock, so each finds a bug
only by chance, and nobody had measured the chances. Now a bug that they find in less than a third of the seeds names a test. The search itself has not changed.

## Why the seal's bug had become rare

With the bug, a copy of a data directory passes for the original. The search puts a copy back under one voter, and objects if that voter takes part under its id.
We played 96 seeds with the bug, and read the traces. A copy was put back 15 times.

| what came of the copy | times |
|---|--:|
| another server had evidence that it had stored more, and it was set aside before it took part | 13 |
| it took part, and the search objected | 2 |

So the search has no hole here: no copy took part unnoticed. A second guard hides the loss of the first. A restarted server that no witness vouches for [waits to hear the others](../bugs/old-disk-votes.md),
and their high-water marks give an old copy away. The bug shows only when none of them has such evidence. At 2 seeds in 96, about one hunt in 70 misses.

The seal is still needed, because every server may go back at once, and then nobody has evidence. The search never does that. `TestOldCopiesOfEveryDirectoryDoNotPassForTheCluster` does it
to three real servers. With the bug they elect a leader and serve without a registration that they had acknowledged. A second test holds the rule itself.

## The chances of the others

Each had seeds 1 to 32, four at a time on each of eight cores, beside other work.

| planted bug | seeds that found it, of 32 | now hunted by |
|---|--:|---|
| `append-wipes-hard-state`, `appended-before-sync`, `identity-not-saved`, `replaced-file-not-synced`, `restart-forgets-vote`, `snapshot-file-not-synced`, `vote-not-synced` | 32 | power cuts |
| `snapshot-names-not-synced` | 28 | power cuts |
| `log-cut-to-applied` | 27 | power cuts |
| `feed-starts-at-zero` | 22 | power cuts |
| `founding-not-awaited` | 19 | power cuts |
| `group-commit-syncs-the-first` | 18 | power cuts |
| `unflushed-counted-as-synced` | 15 | power cuts |
| `verdict-not-recorded` | 13 | power cuts |
| `any-fault-is-corruption`, `hard-state-skipped` | 8 | a test |
| `download-not-forgotten`, `every-start-trusted`, `failed-identity-ignored`, `trim-not-reported`, `unsynced-writes-counted`, `verdict-ignored`, `watch-skips-a-batch` | not measured; earlier hunts found them late | a test |

A chance of 4% a seed misses once in 3,500 hunts. A third leaves a margin of eight for other hardware. Most of the new tests call one step of a host that has no loop, so they go the same way every time.

More seeds would have been the smaller change. But a hunt that misses already takes six minutes, and the next guard would lower the chances again.

The cost is that CI no longer shows that the search can find these ten. `go run ./verify/mutants -only cuts NAME` does.

## Hunts by named tests

A test on the real clock can miss too. Each test that a bug names outside the core and the simulator was run with its bug 11 times, six of them beside 16 busy loops on eight cores.
Those that take seconds were run 20 times more. None missed in 3,383 runs, and the slowest took under a minute of the two that it has.

Two depend on a race, so we looked at how near they came.

- `guard-checks-once` was found as late as round 2,219 of 5,000. Its rivals gathered under a write, where the first to arrive keeps the rest from being checked. A new test gathers them behind a save, after which
  all are checked at once. The old test stays.
- `tick-before-events` is a coin tossed 40 times, which must fall wrong more than 8 times. It fell so 14 to 27 times, and should miss once in 10,000 hunts. It is left as it is.
