# Judging a busy shard

A run of `main-job.yaml` leaves about 12 million requests. One shard gets 8% of the writes, and while a leader is being
elected thousands of them are open at once. The whole record has to be judged in about a minute, and a check that times
out is not a pass.

Porcupine alone cannot do it. `BenchmarkShard` gives it histories of one correct shard, with lost answers:

| requests | open at once, about | Porcupine | deduction and replay |
|---|---|---|---|
| 200 | 2 | 0.47 ms | 0.07 ms |
| 50,000 | 2 | no answer in 10 s | 42 ms |
| 1,000 | 50 | no answer in 10 s | 0.6 ms |
| 300,000 | 3,000 | no answer in 10 s | 670 ms |

## Options

Only the last was built; the others fell to argument.

- **Cut at quiet moments.** That cures length, but not the third row, and the busiest shard is never quiet in a failover.
- **Check each key apart, and fencing apart.** This passes histories that are wrong. A write under the old token is open for
  a long time. A read of *another* key shows the new holder's value, so the fence has moved. Then the first key is read
  twice, without the old write and with it. Each key is fine alone, and the old write overlaps the new grant. It is the case
  "not even when only another key shows that the fence had moved" in `answers_test.go`.
- **Sort by the server's revisions and verify.** Sound, and it was the first plan: the record had a field for them. But an
  unanswered write has no revision, and when the order fails nothing has been proved, so a busy shard would end undecided
  just when it is interesting.
- **Deduce the order.** No two writes share a value and no two grants a token, so every answer names what it saw. Put
  everything as late as it can be: a token dies no later than the first answer that shows its successor, a write happens no
  later than its first reader ends or its token dies. Then each key is a register with known writers, which Gibbons and
  Korach showed how to check by sorting. Each deadline remembers the requests that forced it, and those are the proof.

The revision field was removed. The judge takes no hint from the system, and judges etcd as it judges Tenure.

## Why believe it

The deduction is not trusted. Its order is replayed through the same 25-line model that Porcupine searches, with a check
against real time, so a bug in it can raise a false alarm but cannot pass a shard. Porcupine still judges every shard of up
to 256 steps, which is nearly all of them. And it is the reference in a differential test, on small histories with coarse
clocks and tampered times: over 1,500,000 seeds it found 322,958 illegal, and the deduction agreed on every one, legal or not.

A made-up record of `main-job.yaml`'s load, with a 0.8 s outage, is loaded and judged in 5.2 s on the shared 32-core VM, and
in 14 s on two of its cores.

## What is taken leniently

- An acquire whose outcome is unknown may explain any number of later grants to that node, not just one.
- A `HELD` is not checked once any acquire of that shard is in doubt, since it may have met a grant that nobody else saw.
- Expiry may come at any moment. That it did not come too soon is the business of the check for two holders, and of
  `lost_leases`.
