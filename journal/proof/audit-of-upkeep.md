# Auditing healing and upgrades, and two failures that came by chance

**Problem.** The audit did not try healing or upgrades. It had also failed twice in runs that otherwise passed. All figures here come from a shared machine.

## Healing and upgrades

| option | verdict |
|---|---|
| add them to every run | they add 25 s, and the next version takes up to a minute to build. CI has no time for that |
| a short script of their own | most checks would meet no case, and mixed builds would meet few faults |
| a flag, `-next`, that mixes the builds throughout and adds both at the end | chosen. Earlier seeds keep their faults, and every check also judges a mixed cluster |

The first run failed through a fault of the audit's. A forgery dropped the last change from the history, and that was now a healing, which no caller had asked for. It now drops the last requested change too.

In seed 1 the two dead voters were replaced and the cluster had settled after 4.5 and 7.0 s. In seed 5, on a very crowded machine, that took 6.7 and 8.5 s, against a limit of 9. So `dead-are-replaced` may fail there without a bug.

## The two failures

`repeats-act-once` had found [a real bug](../bugs/copies-of-a-registration-differ.md), and the check is unchanged.

`completed-in-2s` once saw two writes of one node take 2.11 s, as the first leader of a new cluster lost its large packets. The machine was crowded, and the record was not kept. We could not make it happen again, so it is unexplained.
Since then a node judges its calls afresh when its server has a new leader. That may be the cure, but these runs do not show it: they pass without that change too.

| the fault | that change | cores | times | longest request |
|---|---|---|--:|--:|
| repeated in one cluster | without | eight, shared only with another audit | 25 | 701 ms |
| once in each new cluster | without | two | 14 | 960 ms |
| the same | with | two | 16 | 914 ms |

## A second reading of the newer checks

- **`furthest-chosen`** now counts a bid that the winner made for the same vacancy, before the audit knew of that vacancy. The check has always left out a node that bid twice, and this excuses less than that. It needs the bid's revision as proof, and both forgeries are still found.
  One false alarm remains possible, though no run has had it. The leader may choose on such early bids, and a rival may then send a second, higher bid just before the winner's second.
- **`pause-keeps-shard`, `retired-is-not-granted` and `forgotten-is-stale`** judge only calls that began after the order was answered, and ended before any copy of its undoing was sent. We found no order of late copies that fails a sound system.
  They take any refusal as a pass, and do not require that a shard is granted again once the order is lifted.
