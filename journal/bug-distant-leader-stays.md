# distant-leader-stays: on long links, a leader whose entries stop arriving is replaced late

**Not fixed.** It is the price of [allowing for TCP's slow start](regions.md#a-new-leaders-lanes-start-slowly), and was found in a review of that change.

**Cause.** Eight round trips of an entry's wait are not held against a leader. That is meant for idle lanes, but it applies for the whole term.

**How it showed.** In the simulator, three servers were equally far apart, and three nodes kept writing. The leader's lanes for entries then lost everything, while its other lanes worked. Each figure is from one seed.

| round trip, ms | replaced after, s, at `e5991674` | with the allowance | longest wait, s, at `e5991674` | with the allowance |
|--:|--:|--:|--:|--:|
| 1 | 0.52 | 0.53 | 0.52 | 0.53 |
| 30 | 0.63 | 0.88 | 0.72 | 0.96 |
| 70 | 0.82 | 1.38 | 0.97 | 1.53 |
| 140 | 1.10 | 2.22 | 1.47 | 2.59 |
| 240 | 1.49 | 3.41 | 2.47 | 3.99 |

A link that is thin, or drops all large packets, costs less: at 140 ms its leader is replaced after 1.26 s.

**Options.**

| option | drawback |
|---|---|
| No allowance | this test passes, but the loss of a region takes two or three elections, with waits of up to 4 s. That fault is the likelier |
| An allowance only in a term's first seconds | a quiet leader's lanes are idle too, and a mass failover could then depose it. Not built |
| Count from the last acknowledgement that made progress | a thin link makes progress for ever, so it would need a second limit. Not built |

**Test.** `TestWritesKeepThePromiseWhenADistantLeadersEntriesStopArriving`.
