# stuttering-majority: a majority whose link delivered in bursts elected nobody

**Partly fixed.** In [run 78](../runs/real-machines.md#run-78) the leader of three was lost while a follower's machine was starved, and its link was full. Nearly every lease lapsed.
The fix keeps every lease in the simulator while the link stalls for under a second. **On real sockets we could not show that it saves any,** and the run was not repeated.

## What the record showed

The healthy server won term 5 after 3 s, and gave it up within about a quarter of a second, which is the grace for a leader with no majority in touch. Term 6 was first seen once the third server was back. No log says when it began, but a profile of 1 to 6 s after the loss has no sample in a leader's code.
Neither of the two accused anybody for 11 s, and the healthy one's limit on silence was still 100 ms at the end. The starved one was sending up to 2,200 packets a second again, and the two had to dial each other afresh.
Its loop was not crowded: turns were 5% of its profile. Callers' handshakes were 42%. Nothing recorded how long the link stalled, so the cause below fits the logs, and is not proved by them.

## Cause

TCP that loses much is silent for 200 ms or more, and then delivers a burst. Each step of an election needs both servers to have heard each other within the limit on silence. That limit doubled only with accusations,
and a server accuses nobody without a majority in sight. So it never grew. [The argument that an election ends](../consensus/slow-servers.md#why-an-election-ends) had assumed that a connected majority stays in sight.
The election's code was the same at `0faa6d88`.

## The fix

A majority that returns from silence counts as an accusation, until the limit exceeds a call's timeout (`election/sight.go`). A leader's calm now goes by its majority's silence, where it went by its own.

In the simulator each direction stalls by itself, and is then open for up to 50 ms. Each cell is eight clusters with 96 leases of 10 s in all, for 20 s after the leader's loss.

| lapses; share of the time with a leader | before | every server counts returns | **only those that are needed** |
|---|---|---|---|
| stalls of 200 to 450 ms | 15; 16% | 0; 89% | 0; 93% |
| to 850 ms | 40; 5% | 0; 79% | 0; 77% |
| to 1.5 s | 76; 2% | 12; 63% | 13; 53% |

The first column had two busy nodes and the others one, and its leases were 3 s older. The test's own story, `TestLeasesOutliveALeaderWhoseSuccessorNeedsAStutteringVoter`, fails in three of its eight seeds without the fix.

The second column is "Lengthen the limit on silence when a majority keeps dropping out of sight". A follower whose link had flapped then took 0.5 s to give up a dead leader, and the script `flapped_follower_forgets` and two hostile seeds failed.
So a server counts nothing while another's gossip shows a majority without it.

A second reading found that a majority which was lost by closed connections counted too. After two servers of three had crashed five times, the third's limit was 1.6 s, and it was slow to give up the next leader.
Only a loss by silence counts now, as with accusations. The story is `crashes_lengthen_no_limit`.

**Cost.** For up to 6 s after such trouble, those servers are slower to give up a silent leader.

## On real sockets

This is `workloads/bench/lossy-follower-leader-lost.yaml`, with several rates of loss. Up to twelve runs shared eight cores of a busy machine. The lab voided about a quarter of them, which are counted. None passed, since writes stop.

| runs that lost leases; leaders that left office, for each run | 20% lost each way | 30% | 40% |
|---|---|---|---|
| `0faa6d88` | 0 of 1 | 0 of 1 | 2 of 2 |
| `69ddf734` | 0 of 10; 1.4 | 8 of 34; 1.9 | 9 of 11; 1.1 |
| **with the fix** | 0 of 10; 0.6 | 6 of 34; 0.9 | 9 of 11; 0.3 |
| and a link hangs up after 4 s of silence, not 1 | | 5 of 8 | 8 of 8 |
| or it also hangs up after 1 s with no echo | | 3 of 16; 1.1 | |

Leaders stay, and as many leases lapse. At 20% the first leader came after 0.73 s at the median, against 0.41 before; at 30%, after 1.5 against 2.0.
With 35% lost, the follower on a fifth of its CPU and `--packets 10000`, one run each, only `0faa6d88` lost leases. Cuts of 0.2 to 0.7 s that were 50 ms apart lost them all in every build.

## What is left

At such losses a dial can take over 5 s. We suppose that an open connection is then too slow for a poll to return within a call's 1.5 s. Gossip, votes and polls need no order and are repeated anyway, so datagrams might carry them. That was not built.
Nor was anything that spares a starved server the fleet's handshakes.

Three more changes were tried in the test's story, each in twenty clusters with four leases of 10 s.

| lapses; clusters with any | stalls of up to 1.5 s | 2 s | 3 s |
|---|---|---|---|
| as it is | 0; 0 | 28; 9 | 58; 17 |
| no cap on the limit on silence | 0; 0 | 28; 9 | 59; 17 |
| that limit goes to 1.6 s at its first doubling | 4; 1 | 16; 6 | 42; 14 |
| no leader steps down for want of a majority | 0; 0 | 10; 5 | 26; 12 |
| all three | 4; 1 | 17; 6 | 44; 14 |

None is a cure, and none was kept. The third is the best lead, but stepping down is what removes a leader that is heard and cannot hear, and nothing was built in its place.
At 3 s no limit can keep every lease: a pre-vote, a request for a vote, the vote, and a poll's two ways are five crossings, which can take 15 s.

## Wrong guesses

- **That links hang up too soon.** More patience was worse.

`TestLeasesOutliveANeededLinkThatStallsForSeconds` in `verify/sim/world` is expected to fail.
