# What became of the known issues about time

`6f57596e` listed 26 known issues in which service stopped, a healthy node lost a lease, or a request took over 2 s. We expected most of them to disappear when [routing](routing.md), [the scheduler](scheduler.md) and [the rule for restarts](runs-in-the-log.md) replaced the old mechanisms.

**That guess was wrong: 3 are fixed, 5 are narrower, and 18 are unchanged.** Most of the unchanged ones come from the election timeouts, from limits of Raft, or from the PostgreSQL example, and the redesign replaced none of those.

Each verdict comes from the bug's page, and from whether its test is still marked as expected to fail. Nothing was measured again for this page.

## Fixed

| issue | what fixed it |
|---|---|
| [down-during-a-reshape](bug-down-during-a-reshape.md) | The log now records which run of each server may vote |
| [election-before-suspicion](bug-election-before-suspicion.md) | A new leader [continues a dead node's countdown](last-seen.md) |
| [two-stuck-followers](bug-two-stuck-followers.md) | The single rule for hedging. Its test passes all 200 seeds |

## Narrower

| issue | what changed | what is left |
|---|---|---|
| [power-cut-beside-a-vanished-voter](bug-power-cut-beside-a-vanished-voter.md) | Servers no longer wait for a voter whose removal has finished | They wait for one that returns empty, and now also for one that returns as a copy |
| [squeezes-lose-leases](bug-squeezes-lose-leases.md) | 2 of the first 200 simulated seeds lose leases, down from 8 | Real servers with a sixteenth of a core still lose leases of 3 s |
| [calm-returns-late](bug-calm-returns-late.md) | The original seed passes with the scheduler | Seed 155 fails in the same way |
| [sick-leaders-in-a-row](bug-sick-leaders-in-a-row.md) | A server whose links flap is tried later. Waits over 2 s fell from 66 to 5 in 4,000 simulations | Each sick server that looks healthy is still tried for half a second |
| [full-size-waits](bug-full-size-waits.md) | Mass failovers, a lossy leader and a throttled one now meet their limits | Its page lists the workloads that do not |

## Unchanged

| issue | why |
|---|---|
| [reboot-beside-a-dead-server](bug-reboot-beside-a-dead-server.md) | The servers cannot tell it from a rolled-back disk. [Healing](healing.md) shortens the time for which a voter stays dead |
| [restart-beside-a-sick-leader](bug-restart-beside-a-sick-leader.md) | The same ambiguity |
| [election-outlasts-a-lease](bug-election-outlasts-a-lease.md) | A vote must be synced before it counts |
| [lagging-voter](bug-lagging-voter.md) | A new leader cannot commit until a majority has its whole log |
| [slow-read-of-the-log](bug-slow-read-of-the-log.md) | The only available copy of the entries is behind a read that hangs |
| [unconfirmed-without-an-id](bug-unconfirmed-without-an-id.md) | Without an id, a retry looks like a new request |
| [patience-outlasts-its-cause](bug-patience-outlasts-its-cause.md) | Election timeouts still stay long for a while after failed elections |
| [old-pauses-keep-a-leader](bug-old-pauses-keep-a-leader.md) | They still allow for a server's recent pauses |
| [runs-of-terms](bug-runs-of-terms.md) | Servers need several pauses, each costing an election, to learn that pauses recur |
| [saturated-leader-stays](bug-saturated-leader-stays.md) | It is the price of not deposing a leader that is merely busy |
| [held-open-in-slices](bug-held-open-in-slices.md) | Deliberate: on throttled servers, a retry would be no faster |
| [join-waits](bug-join-waits.md) | Deliberate: a database that boots during an outage should not exit |
| [large-write-on-thin-links](bug-large-write-on-thin-links.md) | The timeouts ignore a write's size |
| [large-writes-refused](bug-large-writes-refused.md) | A node still has only about 1 MiB of writes open |
| [old-server-captures-a-node](bug-old-server-captures-a-node.md) | A node with no cluster id trusts the first server that answers |
| [pg-reboot-beside-an-empty-node](bug-pg-reboot-beside-an-empty-node.md) | The nodes cannot tell it from an old copy |
| [pg-cut-off-holder](bug-pg-cut-off-holder.md) | The primary cannot tell a rejecting firewall from peers that need it |
| [pg-failover-in-an-upgrade](bug-pg-failover-in-an-upgrade.md) | The fault is in the older version's standby |

[Known issues](../docs/known-issues.md) has the current list, including those found since.
