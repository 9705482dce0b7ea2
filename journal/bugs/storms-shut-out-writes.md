# storms-shut-out-writes: in a storm of grants, reads and writes waited for over 2 s

**Fixed.** Found by running the full-size workloads after the fixes for starved servers. `storm-many-shards.yaml` had passed three runs of three at `e249da6`, and now failed three of three. Reads and writes waited
while the lost zone's shards were granted again, and again while its nodes returned.

**The cause.** A turn of the loop takes only a little metadata if renewals are left waiting. To shorten [a starved server's turns](squeezes-lose-leases.md), its intake of renewals had been cut from 2,048 to 512. But in a storm
a sound leader takes calls in only about ten times a second, and the fleet sends more heartbeats than that in between. Relayed bids and stands count among them too. So renewals were always left waiting, and each intake had 32 reads and writes of
the 2,000 that had come. The leader's metrics showed it: half a second in the inbox for renewals, two seconds for metadata, and 70 ms for grants.

Behind that were three older faults, which a leader shows if it needs more than 1.5 s for a returning zone's stands.

1. Stands got their turn in the log just before they timed out, and one that had been answered gave up its place in the window. So the whole queue went into the log, and every write timed out behind it.
2. Stands left the inbox no faster than they were applied. Their wait there shut the credit to one write for each node, and kept accepts and releases waiting.
3. The copy of a stand that had timed out, and had taken effect, went to the back of the queue and timed out again.

**The fix.** `Policy.Quota` gives renewals as much of a turn as granting has had, and lets grants in by what has been applied. A starved server that grants nothing has the same short turns as before. A stand keeps its place in the window until it is
applied, and a copy does not queue (`leader/enrolment.go`).

| one run each, cut to 55 s, on 12 cores of a shared machine | given up in the grants | in the zone's return | longest wait |
|---|--:|--:|--:|
| `e249da6` | 0 | 70,890 | given up |
| before | 3,021 | 3,353 | given up |
| renewals' intake alone | 0 | 118,964 | given up |
| and the window | 0 | at least 16,025 | given up |
| the same, with the servers at a higher priority than the fleet | 0 | 0 | 4.4 s |
| **all of it**, likewise | 0 | 0 | 1.4 s |

Twelve cores are too few for this workload, and the lab called those of the runs that it judged void.

**Tests.** `TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting` and `TestStandsLeaveTheInboxFasterThanTheyAreApplied` in `backpressure`, `TestAStandThatTimesOutInTheLogKeepsItsPlaceInTheWindowUntilItIsApplied` in `leader`, and the story
`copy_of_a_stand_passes_waiting_stands`. The simulator charges a server nothing for applying, so it has no such turns, and no search can find this.

**Cost.** A turn in a storm is longer by the calls that it no longer puts off. With reads and writes served meanwhile, a leader that is short of CPU finishes the storm a little later.

**Wrong guesses.** The callers' accounts were the first suspect. No server logged a caller over its share.
