# Planted bugs that version 10 had hidden

The hunts by tests ran on `df348fb1`, and the searches on `05afba24`, on a busy machine. None of the misses below was a fault of the product, and no planted bug was deleted.

| planted bug | why it was missed | what finds it now |
|---|---|---|
| `known-position-not-stored` | The line now serves only clusters at version 9, and its test went by the rules of version 10. | The test runs under both sets of rules, since `5f773945`. |
| `quorum-takes-an-old-reading` | The test took for granted that a member's restart has the holder asked at once. No question was open, so the old answer was dropped before the guard saw it. | The test lets time pass, and requires that the holder has been asked. |
| `quorum-needs-one-answer-less` | The choice had moved from `Quorum.Needs` to `Elects`. `Needs` now serves only explanations, risks and the check before a stop. | The bug is planted in `Elects`, where the same search finds it. The old edit is the new bug `quorum-seems-to-have-a-spare`. |
| `restarted-member-votes` | The search of replicated shards ends after 300 failovers, and the first seed that loses a write is now 90, which comes later than that. | Two tests of package `placement` that aim at the rule. |
| `seated-run-never-settles` | With the bug, another server sponsors the run after 500 ms, where its seat would have let it take part after 250 ms. The story waited a whole second. | A new block, in which the leader dies after 270 ms. |
| `tails-pile-up` | On the story's link of 2 MB/s the election took 4.2 s without the bug and 4.9 s with it, and the story allowed 6 s. | A new block with a link of 1 MB/s, where it takes under 2.5 s without the bug and over 20 s with it. |
| `witness-counts-no-writes` | `ebddacf0` planted it in `Counted`, which `Vouches` then called. `Vouches` no longer does, and the simulator calls only that, so no seed could find it. We stopped the search after 600 seeds. | It is planted in `Vouches` again, and the simulator finds it. The edit of `Counted` is the new bug `disk-that-lacks-a-counted-write-is-used`, with the test that it had. |

All 179 hunts by timed tests found their bug. So did 553 of the 559 by simulated tests, and all the searches but the last row's. The machine's load average was between 50 and 110, so a timed test may have failed for want of CPU and not for its bug. The four hunts by power cuts were not run.

About half of the recorded seeds no longer found their bug, and `seeds.json` has new ones. The longest search was for `registration-not-foreseen`, which took about 1,000 seeds.
