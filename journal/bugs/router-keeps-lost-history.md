# router-keeps-lost-history: after a fork, routers kept a wrong map for good

**Fixed,** except for the time until the operator accepts the loss.

**How it showed.** Three real servers were put back to copies of their disks under a `Router`. It resumed its watch, was told that its revision was in the future, and stopped. `Lookup` went on giving the
holders of the lost history, also after `tenure cluster accept-loss` had let the nodes back in. A router that resumes only once the fork has passed its revision gets no error at all. It misses the fork's changes
below that revision, and is told that it is current.

**The cause.** A watcher is only a revision, and [a fork uses revisions again](../consensus/stamps.md).

| option | verdict |
|---|---|
| Mark the refusal of a future revision with `history_lost`, and have `Follow` list again | built. It cures the first case at once. The reason stays `INVALID`, as older callers expect |
| Refuse every revision from before an accepted loss as `REVISION_GONE`, as is done after a restore | built. It cures the second case, also for older watchers, and costs each router one list |
| Have a router that is ahead wait for the cluster | not built. It would turn the first case into the second |
| Put a stamp in each message of a watch | not built. It would cure the second case before the operator acts, but a follower would need the leader's word on each stamp |

**The tests** are `TestARouterThatIsAheadOfItsClusterListsAgain`, `TestEveryWatcherListsAgainOnceALossIsAccepted` and `TestEveryRouterListsAgainWhenALossIsAccepted`, and on real processes `TestNodesThatKnowOfLostHistoryWaitForTheOperator`.
