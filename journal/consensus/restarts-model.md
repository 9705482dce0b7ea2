# A model of runs, seats and the census

## The problem

[Runs in the log](runs-in-the-log.md) was built in another form than the one that two prototypes had checked. Raft's ids stayed those of servers, one entry passes a seat on,
and a census has no author. Each change could have broken the argument, and three ways to lose a write did come with the last of them.

`verify/models/restarts` models the rule as it is built. It checks that a term has one leader, that one history is committed, that every later leader has each committed entry,
and that no majority would confirm a leader once a later one has committed.

## What it found

Each needs only one bad server of three. The stories are in the model's `testdata`.

| story | what went wrong | how it was found |
|---|---|---|
| `later_seat_before_closing` | A leader whose copy had been asked seated a run that had just answered, and confirmed a write with it. The census then closed without the write. | by reading, and then by the search |
| `later_seat_after_closing` | A SEAT came as a tail after the census had closed. The census overruled it, its leader committed it, and the runs that it named elected another leader. | by random walks |
| `passing_vacancy_excuses` | The opener's last SEAT filled a vacant seat. A server that lacked the entry excused that voter, closed, and then took the entry as a tail. | by random walks, in 2 seeds of 8 |

These cures were tried, in this order.

| cure | outcome |
|---|---|
| No census closes at a log with a SEAT that is later than the opener's log. | It misses the second story. |
| A census overrules no SEAT that is later than the opener's log. | Unsafe: the opener may abandon its own last SEAT, which another server takes after closing (`passing_run_is_seated`). |
| It overrules none that is later than the opener's last SEAT, and closes only at a log that has that one. | No harm in 5.6 million walks. But a sound server could not close beside a sick leader's abandoned SEAT. |
| It carries the opener's applied and logged SEAT, and a seat that passes between them is not a seated one. | It misses the third story. |
| As the last, and a passing seat is not excused as vacant. | Chosen. |

One thing was found and left. A commit hint carries no term. So a copy can learn that it is seated, stand in an old term, and win it on a delayed vote that its original has already won it with.
A later term has committed by then, so by reasoning neither can commit or be confirmed. The model assumed that a vote was gone from the network by then, until [votes named their candidates' replicas](../bugs/commit-hint-has-no-term.md).

## The fault model

Bad servers are a minority of each configuration at each moment. A server turns bad when its disk is rolled back or set aside, or a copy of it starts. It is sound again once a SEAT for its
present run is committed. It need not have caught up, since a majority of the others then hold everything.

The machine that it has left may run on, and is no fault. **But that machine has an old disk, so the server is bad again if a census asks it, a leader seats it, or it is set aside.**

## What was searched

None of these found harm. Terms count the first, in which `a` already leads. Entries are beside each term's first and a census's SEAT. Faults include reboots.
An old disk or a copy may have any log that there has been. "Any" means that any server may be rolled back, copied, set aside or vacated.

| servers | terms | entries | censuses | faults | of what kind, and what else | worlds |
|---|---|---|---|---|---|---|
| 3 | 2 | 2 | 1 | 1 | any; tails and late messages | 15,011,698 |
| 3 | 2 | 2 | 1 | 2 | any | 5,971,114 |
| 3 | 2 | 3 | 1 | 1 | copies, vacancies | 7,303,253 |
| 3 | 2 | 2 | 1 | 1 | copies, vacancies; pipelining | 1,608,174 |
| 3 | 3 | 1 | 1 | 1 | any | 3,106,575 |
| 3 | 2 | 0 | 2 | 1 | any | 328,034 |
| 3 | 3 | 3 | 0 | 2 | any | 2,390,614 |
| 3 | 3 | 1 | 1 | 2 | reboots, vacancies; every risk accepted | 1,749,037 |
| 3, one replaced | 2 | 1 | 1 | 1 | a copy of the leader | 2,370,351 |
| 5 | 2 | 0 | 1 | 1 | a copy of the leader | 344,695 |
| 5 | 2 | 2 | 0 | 2 | copies of two followers | 1,955,734 |

Six smaller searches, of 786,722 worlds in all, run with the ordinary tests. All the package's tests take 19 s of one core.

Three searches were stopped after five and a half minutes on a shared core, with nothing found: five servers with two copies and a census; five with three faults of any kind;
and a whole replacement with a census. **Those cases are covered only by random walks.**

The walks allow six terms, eight entries, four censuses and six faults of any kind, with tails, late messages and pipelining. Each seed takes 600,000 walks of up to twelve steps,
each from a world that an earlier one reached. There were 37 million, and none found harm.

| servers | seeds | most situations in a seed |
|---|---|---|
| 3 | 20 | 87,387 |
| 4 | 6 | 92,976 |
| 5 | 6 | 344,138 |
| 3, one replaced | 6 | 318,571 |
| 3, two replaced | 6 | 413,751 |
| 3 to 5 | 6 | 454,305 |
| 5 to 3 | 6 | 372,037 |
| 3, one replaced; honest disks, and every risk accepted | 6 | 123,179 |

```
go test ./verify/models/restarts -v -timeout 1h -run NoInterleaving -long
go test ./verify/models/restarts -v -run NoRandomWalk -walks 600000 -seed 101
```

Those figures are from before `f963a1e8`. It lets a seated run that was asked count until it answers, and lets accepted risk fill a vacant seat. Since then only a part has been run again, and found no harm:
the ordinary tests; the searches of three terms (4,329,649 worlds) and of two censuses (525,022); seven seeds of three servers; and one each of four, five, and one replaced.

With [heirs](../bugs/census-crosses-a-seat.md), every long search was run again, and so was a new one of two censuses, an entry and any copy (8,955,897 worlds). That made 63 million worlds.
Two seeds of 600,000 walks were taken in each large model. None found harm.

## Whether the model can be believed

- Sixteen weakened rules each give a leader that lacks a confirmed write, in eighteen stories. The same steps do no harm under the whole rule.
- The model's seats and census are compared with package `membership` in the worlds that walks reach, and along those stories. Of ten changes made to the real `census.go`, the comparison noticed nine.
  It missed the removal of the first check in `Closes`, of a log that is behind the census's basis.
- Walks found no harm in removing that check, nor in three other weakenings: a leader keeps its office when it answers; voters that are only in the unapplied part of the log are not asked;
  and (tried only with the third cure) a census never ends. They may be slack, or matter only for progress or outside the fault model.
- The search puts a reboot, a closing or a candidacy just before its first use, and renames servers. That is argued in `reduce.go`, and tested on two small models.

## What did not work

- **Walks from the start.** 57,000 of them missed the first story, and 280,000 passed the first cure, which was wrong. Starting each walk from the cheapest known world of some rough situation
  found the second story in under a second. Even so a seed finds the subtlest flaws only one time in four, and that is with three servers.
- **A search without reductions** took 6.1 million worlds to come upon the first story, and 307,000 with them.
- **Two wrong checks.** One expected a write of every leader after the write's own term, and not after the term that committed it. The other called a server sound when its SEAT was committed
  by a leader whose census overruled that SEAT.

## What it leaves out

- Progress in time. It shows only that a majority with no faults, each of which has a seated run or its heir, could close a census among themselves.
- That an heir keeps only some of its forebears, which only refuses more. Doubts that pass through three censuses are reached only by the walks.
- Time, leases, pre-votes, transfers, snapshots, a reshape's barriers, a second reshape, a third machine of one server, and six or seven servers.
- The witness, which is taken to be right, and images of memory. Every write to a disk is synced at once.
- Evidence against a disk, the `Old` mark and the checks on accepted risk. They only refuse more. An answer from a server with no state is also left out.
- Only package `membership` is compared with the model. What `consensus`, `lifecycle` and `leader` do with it, `forgetProgress` included, was modelled or checked by reading.
