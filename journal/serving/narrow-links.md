# When the leader's link is full

## The problem

On 300 machines Tenure collapsed ([run 29](../runs/machines-runs-1-29.md#on-300-machines)): 14 changes of leader, no writes for 21 s and then 28 s, 11,736 leases lost. No leader's process used two cores.
Two things in the record did not fit plain overload. Writes stopped while renewals went on, so a quorum was answering and the log was not moving. And each new leader failed as the last had.

Loopback never queues, so nothing on one machine had shown this. We gave the lab `--packets`, a limit on each server's packets a second with a queue behind it. At 45,000 the median renewal went
from 6 ms to 150, and at 30,000 writes were given up after 10 s. That reproduced the waiting. It did not reproduce the string of elections, or a stop of 21 s.

## Probes

Until a follower answers its first append, Raft sends that append again for every heartbeat that the follower answers. We knew, and had limited it to one in 10 ms. But that is 50 MB/s of
copies when the append is full, into a queue of 32 MB, and heartbeats have their own lane and keep being answered. On a slow link the log then waits behind its own copies; and when the queue overflows, Raft
is told, and probes again. Every election begins with a probe, and the first stop of writes began just after one.

A repeated probe now goes without its entries, unless they fit in a packet. In the story for it, 66 copies a second became none.

We first counted any unanswered append as a probe. An old story failed: after a loss, the real resend was taken for a repeat and held back. Now Raft is asked whether it is probing.

## Fewer packets for the leader

A call costs about three packets, with TCP's acknowledgement, and the fleet makes 30,000 a second. Raft's heartbeats wait among them, and are dropped with them.

| option | |
|---|---|
| longer election timeouts | keeps a leader that serves badly, and slows every real failover. Not built |
| nodes hold calls back to fill messages | most nodes send a few a second. By arithmetic it saves a quarter, at 50 ms of delay. Not built |
| a separate interface for Raft | saves the leader and not the nodes, and asks for hardware. Not built |
| each node decides by its own waits | with two heartbeats a second it would take seconds. Not built |
| always spread the fleet over the voters | a third more cores for everyone, as [we had measured](relay.md). It is `--spread` |
| **spread for an hour when quorum rounds stay slow** | the leader has 200 samples a second, and knows in 150 ms |
| spread only while the load is near one that made them slow | built: c8e4653 |

Each node ranks the voters by a hash, so a dead server's nodes are shared evenly and an election moves nobody.

## The numbers

A 32-core VM that ran nothing else. Each design ran three times in turn with the old code (530b848), with fresh seeds; the old code's range is over all six.
`narrow-links.yaml` loses its leader, and later its whole fleet, on links of 45,000 packets a second.

| | before | for an hour (04a7319) | following the load (c8e4653) |
|---|---|---|---|
| narrow links: verdict | 6 of 6 fail | 3 of 3 pass | 3 of 3 pass |
| median renewal, ms | 134-140 | 6.1-6.5 | 6.3-6.4 |
| p99.9, ms | 929-1,471 | 30, 188, 45 | 804, 284, 84 |
| longest wait, ms | 2,190-3,567 | 371, 423, 415 | 1,385, 1,046, 1,191 |
| longest unled, s | 9.3-20.7 | 5.6-7.4 | 5.7-7.0 |
| needless elections | 0 | 0 | 1 |
| wide links, steady load: cores | 3.5-4.0 | 4.9-5.2 | 4.1-4.2 |
| wide links, riding renewals: cores | 1.09-1.23 | 1.47-1.57 | 1.43-1.65 |

A later run of the hour's design, on a shared VM, had a longest wait of 1,595 ms, so its three figures flatter it.

## The choice

The hour. Following the load saves cores after a burst, but it gathers the fleet between bursts, and each scattering costs a second. Time without a leader is what we are here to shorten, and it is also the simpler.

The price is real. The leader cannot tell a full link from its own busy loop, and the first grant of 120,000 shards sets it off nearly every time: a third more cores for an hour, needlessly. And on a link that is
truly narrow, the fleet gathers once an hour to find that out again. The log says so, and names the flag. The kernel's own measure of the link's round trip might tell the two causes apart; we have not tried it.

## Wrong guesses

- **That spreading was enough.** A leader's loss still cost 2.1 s. Followers fall silent during an election, so two thirds of the fleet doubted them, sent everything twice and dialled. A follower now gets 250 ms more,
  and the same run took 0.5 s. So while the fleet is spread, a follower's death costs its nodes about 0.4 s, where it had cost nothing.
- **That a slow follower would be doubted.** Any late answer cleared the doubt, and its nodes stayed: 95% of the time, with one that was 1.9 s late. Nodes now compare their home with their standby whenever they probe that, and it is 10%.
- **That relaying kept the order of urgency.** It did not; see [the flood](overload.md#writes-that-may-not-be-shed).

## What is left

With links of 30,000 and one of three servers down, there is no room for the fleet however it is spread. No lease was lost, but waits were 2.2 s in one run and, with the other design, 7.2 s. And the calls held through an election
are answered in one burst, which overflows a narrow link: 1.8 s on 400 machines. Pacing that burst is what we would do next.

The hour did not last: [One way to the leader](topology.md) replaced it.
