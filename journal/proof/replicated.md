# Holding every promotion to the true logs

## The problem

Model testers of `699a9561` found about twenty ways to lose writes in the choice of a holder, and `verify/sim/replicated` had found none. It had one shard and a node that released at every restart. It had no `max_lag`, withdrawal, failsafe or restore, and no reading took over 300 ms. With bare numbers it accepted any wait for which the server gave a reason.

## What it is held to

Tenure is never asked what it knows. The search works out what it must have had the time to learn.

| promise | what the winner must have |
|---|---|
| a quorum | every confirmed write, through restores and lost history too |
| planned work | all that the holder had when it stopped; the `max_lag` is allowed only after an orderly stop, or once the successor has died |
| a `max_lag` | all but the least bound of what a sound holder had 3 s before, or any holder had 19 s and a ttl before |
| a reign | the epoch of a holder that was sound for 3 s |
| a live replica | all that it has; after a restore or lost history, every replica counts as live |
| a resumption | all that was written under the token |

Once the faults are over, a shard must be led if a fit replica has all that any has ever told of. With bare numbers that replica must also have been heard to lead or follow under the last token.

## Bugs that it finds

On `29e1c432`, which has the old rules, 23 of the first 96 seeds failed, in all four modes. They lost confirmed writes, planned handovers, more than the `max_lag`, whole reigns, and writes after a restore. Each of these was then put back by itself, and is in `verify/mutants`:

| bug | seeds that find it, of 6 |
|---|---|
| withdrawal-drops-the-final-position | 6 |
| revoked-holder-is-passed-over | 5 |
| max-lag-is-believed-unmeasured, by elections | 4 |
| the same, by the failsafe | 4 |
| a restore that ignores declared quorums | 3 |
| late-accepted-loss-deposes-the-primary, by the spec | 3 |
| move-under-max-lag-loses-writes | 2 |
| an older reign or an empty replica wins | 2 |
| accepted-loss-promotes-a-laggard | 2 |
| a fork of bare numbers wins after a restore | 2 |

It found crash-loosens-max-lag in only one seed of twelve, so that has no planted bug here. It did not find, in 24 seeds, a node that drops its last word at a restart.

## What was tried

- **Random mixes alone.** With 24 seeds of each mode they missed six of twelve bugs, since each needs two or three faults in the right order. So twelve *focuses* each play one burst of one kind of fault over 24 shards. The mixes stay, for what nobody has thought of.
- **One shard's faults.** Most of a seed's time goes to the servers' ticks. With up to 48 shards, and faults that strike many replicas of a node at once, a core judges about 50 failovers a second instead of 10.
- **A wrong guess: an unread last position makes every shard wait.** Under a quorum it does not, and a write that only the holder had is lost. It was never confirmed, so the search allows that, and the manual says so.
- **A wrong guess: the last holder's bare number is always proven.** A winner that had a mark keeps it until it is heard to lead.
- **A wrong guess: a standby that has never copied anything is a vote.** Once a shard has been led, an empty replica counts as restarted, so such a shard does not fail over.

## What it leaves out

- The layer of `client` and of Python above `internal/core/holder`. The search imitates how that gives up a token whose replica has restarted, so it cannot find resumed-lease-ignores-a-restart.
- Ordered numbers, unsure positions, data whose token has been deleted, and data from before Tenure.
- An upgrade in mid-run, `can-stop`, retirement and policies.
- Whatever is granted or resumed between a loss of history and its acceptance.
- Withdrawals, forgetting and changes of quorum between a backup and its restore. The last is the known issue restore-forgets-later-safeguards.
- The spec's check of answers, under the failsafe and after a disaster.

## The long run

On the rules of version 11, 76,545 failovers and 22,408 handovers passed in 1,032 seeds: about 25,000 failovers each under a quorum, with epochs and with bare numbers. The mode with a `max_lag` is slower, and was stopped after nine minutes of one core with no failure and no count. An earlier form of the search had passed 6,465 failovers of that mode.
