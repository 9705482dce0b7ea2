# Keeping a lost history out

**Servers compare digests of their states, and take nothing from one that has parted. An accepted loss begins an epoch, in which every counter goes on from the wall clock.**
The code is `replica/lifecycle/histories.go` and `membership/epoch.go`.

## The problem

[Stamps](stamps.md) let nodes notice a fork, and `accept-loss` raised the revision. Tests of what came next found that a server which had only been cut off could [splice the two histories](../bugs/lost-history-is-spliced-in.md),
[accuse a working server](../bugs/lost-history-deposes-the-majority.md), or spread [a configuration](../bugs/lost-configuration-spreads.md) or [bans](../bugs/lost-bans-lift-a-newer-ban.md). The simulator had seen none of it, because it checked nothing after a fork.

## The design

Whichever of two servers has applied more can check the other's stamp, and tells it if they have parted. No history's revision falls, so after an acceptance the cluster can also judge a lost history that is longer than its own.

A server that has parted stays as it is, and the status names it. It sets its data aside only on the word of a leader that has a later configuration, and [is still followed](../bugs/lost-leader-wakes.md). After an acceptance that is always so.
It also ends an old majority that serves beside the real cluster, which two sides that merely ignored each other would not.

The epoch is a step of the membership that follows the acceptance. It gives the configuration a number just above the acceptance's revision, and every server that hears of it enters that term. Nodes, retired servers and
`--if-config` then need no new rule: higher still means newer. An envelope from a server that has not heard of the epoch is only answered.

| other ways | why not |
|---|---|
| Give the cluster a new id, as a restore does | Every node would have to be restarted with it |
| Put the epoch beside each number, and compare pairs | Nodes that were built earlier compare only the numbers |
| Leave the term alone | A lost tail that was never applied has no stamp against it, and its later term would win votes. Nodes would keep the lost leader too |
| Have a parted server set its data aside as soon as it hears any leader | A lost leader that wakes from a pause, during an election, would do that to the whole cluster |
| Have `recover` compare files itself | It runs on one machine at a time, and a backup has no history in it |

## Wrong guesses

- The server that is behind cannot judge the first envelopes from one that is ahead. We first believed those if their sender had lately heard us. A server that woke from a pause had, by its own clock.
  We then asked that it had heard this very replica. It had read our oldest queued envelopes, from before the fork, and over half of 30 seeds stopped the cluster. It must now have seen our state since the last election and SEAT.
- That still left 3 seeds of 60. The waking server answered old appends, and its answers had a later term or a later index. Responses are now doubted too. 150 seeds of each kind of loss then showed no fault of the servers.

## Cost

Each envelope has 35 bytes more, and costs its receiver a checksum of 28. An acceptance takes one election. A replica that has just started takes no entries from a server that is further on until that one has heard it. None of this was timed.

## What is left

Before an acceptance, a server with no entry of the lost history has no stamp against it, and [can still pass on what it remembers](../bugs/lost-history-is-remembered.md). A server that has no leader heeds one that is ahead of it.
A lease from the lost history runs until its ttl ends, even after the acceptance. If the lost history had replaced every server, Go nodes call the old ones strangers, so none is barred, and the way on is a recovery.

These leads of the first tester are settled by reading.

| lead | now |
|---|---|
| A server with a lost history stays behind, and nothing says why | The status names it |
| A lease from before the snapshots comes back with its old token | So it does if its node knew nothing. That is [lost-history-goes-unseen](../bugs/lost-history-goes-unseen.md) |
| A restore loses the intents of `hold` | [Fixed](../bugs/restore-forgets-a-promotion.md) |
| `accept-loss` is refused behind a clock that was ahead | It is, with the reason, and the manual says so |
| A `Conn` keeps the highest term | An epoch raises the term past it |
| `lease pause` is refused after a restore, until a node stands for the prefix | Left as it is. Nodes stand during the embargo, before anything is granted |

The simulator follows the history again from the epoch's first leader (`World.FollowAgain`). It then checks the log, the states, the configurations, the servers' ids, holders and tokens. Its model of the API does not follow a fork.
