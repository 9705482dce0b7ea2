# Suspicions, and failures that nobody explained

The reviews of `e249da6` ended with things that they suspected and had not reproduced, and with failed runs that had no explanation. We asked of each whether it could lose data or give a wrong answer.
One could, and is fixed. Those that cost only time are recorded here as such, and most of the runs have not been traced.

## A forgotten node's receipts

To [forget a dead node](../bugs/dead-nodes-use-the-limits.md) deletes the outcomes of its writes. A copy that comes afterwards does no harm.

- **It cannot act twice.** It must pass the fence, which wants a live incarnation, and incarnations are revisions and never return.
- **It is not given another write's outcome.** If the name returns, its request ids start again, but receipts count only for the incarnation that made them.
- **It is told `STALE_INCARNATION` though the first copy took effect**, as it already was once a successor had written. A refusal speaks only for its own copy. A `Node` and a `Conn` add `ErrOutcomeUnknown` if
  an earlier one is unaccounted for. A follower that has sent a second copy for its caller turns any refusal into `OUTCOME_UNKNOWN` (the planted bug `second-copy-speaks-for-both`).

`TestAWriteOfAForgottenNodeDoesNotTakeEffectAgain` holds the first two. `meta.proto` now says the third.

## Suspected from reading

| suspicion | verdict |
|---|---|
| `pg_basebackup`'s streamer outlives `tenure-postgres` | **Real, and could lose rows.** [Fixed](../bugs/pg-orphaned-streamer.md) |
| PostgreSQL that is started on `spare/` acknowledges | No. What is left there has [the latch](../bugs/pg-former-primary.md): we made a copy as a rewind does, and `pg_ctl` could not start it. An unfinished clone has no latch, but is not a standby |
| a follower's role is saved and never reloaded | It stayed sealed, and so acknowledged nothing. A node now reloads when it starts |
| a clone brings the primary's certificate | It would, and connections would be refused. The README says to keep that outside `data/` |
| damaged WAL looks like its end | Real: [pg-damaged-wal](../bugs/pg-damaged-wal.md) |
| a tail from a server with no commit hint makes two majorities | [The fix](../bugs/two-majorities.md) reads the commit index from the entries, and uses no hint |
| a snapshot drops a recovering server's confirmations | They are asked for again, and its bar and its spent term go with its `Trust`. Without a bar it votes for nobody, so at worst it [waits](../bugs/reboot-beside-a-dead-server.md) |
| an envelope from a server's earlier boot counts as a restart | Still so. We counted 18,074 returns to a boot already met in 1,000 seeds, and no promise was broken. Such gossip was true when it was sent, and answers a census only if it names the asker's boot and question. It can cost elections |
| a clone of a member runs beside it | It misled the status, and could depose its original. [Fixed](../bugs/image-keeps-its-id.md) |
| a server whose checkpoint fails goes on voting | A vote rests on the log. [The scrub](../bugs/swap-meets-old-rot.md) now finds a missing file, and fetches a state |
| a founder that is restored again after `init` is never repaired | Reproduced. It is "not heard from", and another `init` changes nothing. A `reshape` that names it brings it in with the cluster's state, and not its seed. Were seeded spares taken unasked, an old cluster could take a new one's founders. The manual now says so |
| a backup from a leader whose clock was ahead cannot be restored until that date | So it is. Nothing tells which of two clocks is wrong, and to guess could issue tokens twice. The manual now says to check the date |
| any credit clears every node's lateness | So it does, [on purpose](../../internal/core/lease/revoke.go). A late holder keeps its shard for longer, and acts only within its lease |
| 4,096 refusals that quote long keys end a session | A delivery is cut at 1 MiB, and a refusal's text is counted. A caller that does not read can end only its own session |
| 64 puts of 1 MiB at once are refused | A node has only 1 MiB of values open. Those that are refused were never sent. It is a known issue: [large-writes-refused](../bugs/large-writes-refused.md) |
| writes stay with a follower that loses large packets | A node that had just joined did stay. [Fixed](../bugs/relay-through-a-bad-server.md#a-node-that-has-just-joined), and [so it is for two](../bugs/two-stuck-followers.md) |
| stopping servers pass leadership to and fro | Reproduced, and harmless. When all three are stopped at once they go through 60 to 160 terms, and have exited within 0.7 s. When the leader and one other of five were, or two others of seven, 40 rounds took at most two terms each, and no write waited over 0.14 s |

These had been dealt with already: [a rebound name](../bugs/rebound-name.md), [a stand that touches many pages](../bugs/costly-command.md), [idle gRPC connections](../bugs/idle-connections.md),
[the Python client's ids](../bugs/python-client.md), [a step of the clock at a certificate's expiry](../bugs/renewed-certificate.md), [dead candidates](../bugs/dead-nodes-use-the-limits.md),
[a repair that takes another cluster's spare](../bugs/repair-takes-anothers-server.md), [a slow source](../bugs/snapshot-never-arrives.md), and the unit's read-only paths.
We have since followed the manual through a move, a late `vouch`, a recovery and a restore, with each server under another user and all else read-only, though not under systemd itself.

## Runs that were not explained

We read what was recorded of each. Only the power cuts were run again; the rest need a large machine or many, and **their causes are still unknown**.

| run | could it have been lost data or a wrong answer? |
|---|---|
| [the freeze of 42 s](../leases/quicker-grants.md#when-the-zone-returns) that lost 1,155,870 leases | Nothing suggests it. The sampling of the machine stood still too, and the host withheld 131 s of CPU. No lease of 10 s may outlast that. The run was void, so it shows nothing either way about its answers |
| [seed 85 of the power cuts](power-cuts.md#ten-bugs-chosen-blind), which ended without naming a promise | It had a planted bug, which mixes the files of two checkpoints and may well stop a process. Seeds 80 to 91 pass without it. These do not replay, so that proves little |
| [the audit's](../runs/audit.md) (l), (n) and 9203 | A lease that lapsed, refusals that came late, and a share of traffic. No check of an answer failed |
| the audit's 9206 | Explained: a stopped server died of `SIGHUP`, and the script then took away the majority |
| [runs 21, 27 and 29](../runs/machines-runs-1-29.md), run 41, campaign run 2200027, and the waits of `follower-lost`, the riding run, the lossy leader and the hostile clusters | Waits and lapses. See [full-size-waits](../bugs/full-size-waits.md) |
| eight rare waits of 2.2 to 3.4 s in the first check of the promises, a lease of 3 s that lapsed under a quota, and a revoked one that lasted 3 s too long | Time only. None was reduced to a script. The check [has been repeated](../runs/promises-earlier.md) on later code |
| elections with no fault: past the knee, at 3,750,000 renewals, in a long reading back, and on a swamped machine | An election costs time. They resemble [overload-elects](../bugs/overload-elects.md) and [slow-list-deposes](../bugs/slow-list-deposes.md) |
