# The gate in three queues

[The gate in two phases](gate-in-two-phases.md) took 1,345 s on 32 cores: 95 to build, 451 to compute, and 798 for `race`, which had nine cores while the others were idle. It also refused a change by chance.

**The new order has not been timed whole.** The figures below are from seven cores of a machine whose load average was about 100.

## The refusal

`TestWhatEachFormatStoredOpensWhole/8` gave up waiting for a replica to lead. **The product was right.** A `tenure hold` knows its database by its node, its shard, its stop hook and its working directory.
The subtests of formats 8 and 9 had all four in common. When they overlapped, the later `hold` left the database to the earlier, as the manual says, and declined until the other subtest ended.

Each test now runs its processes in a directory of its own. `TestHoldsOfTwoTestsDoNotMeet` failed with the same message without that. The log of the refusal had lost the lines of `hold`, so this is inferred from the symptom.

**The wrong guess** was that the auctions or the old doubts had left the shard unled. Some 250 restarts of a leader found nothing, and could not have, since each copy ran alone in its namespace.
Those runs did show that the tests' HTTP client failed at a 429, which `curl --retry` would have waited out. It now does too.

## Where the time goes

An end-to-end test mostly waits, so the lane's time is the sum of the tests' times, divided by how many run at once. That sum is 4,300 s under the race detector, and six ran at once.
Meanwhile its three servers are idle, and that is the CPU: each ticks 200 times a second, which takes 0.16 of a core here, and 0.3 to 0.5 under the detector. Much of it is the kernel's switching of threads.

| change | gain |
|---|---|
| no huge pages under the race detector | A server touched the shadow of 2 GB as it started: 278,000 page faults, and about a second of CPU. The tests start well over a thousand servers |
| `race` has 17 cores, and ten tests run at once | reckoned: from 798 s to about 450 |
| the power cuts follow the audit, and `acceptance` follows `test_timed`, which runs seven at once | reckoned: each queue takes about 420 s |
| the searches start beside the compilers | not measured; at most a minute |
| the membership's outlook is kept until the log or the state changes | 60 simulated seeds took 51.2 s of CPU, from 54.3, with the same tallies |
| a peer is found in a short list, and not in a map | 49.6 s, from 51.2 |

The forecast is 450 s until the computing ends, and 450 for the timed lanes. The detector's lane needs about 5,700 s of CPU, of which 3,900 are for `verify/e2e`, 670 for the lab and 330 for the client.

## What was not done

| option | why not |
|---|---|
| a timer slack of 1 ms, which a server cannot set for itself under the detector; `GOMAXPROCS=2` | Each saved a tenth to a fifth of an idle server's CPU in a single reading, which is near the noise |
| one server, and not three, for the tests of `hold` | Those are a third of the tests' time, so it is the next large gain. But they would no longer meet a follower |
| no detector for the core's code | It is what finds a goroutine that touches the core out of turn |

## Tests that may still fail by chance

- The lab's tests pin each server to one core. With the lane's cores overloaded severalfold, `TestEachMachinePlaysItsPart` did not finish its reshape in 20 s. `TestFleetInParts` still has 6 s to load.
- PostgreSQL's `…EndsAFrozenPrimary…` was said to fail once in 91 runs. It passed 250 of 250 on crowded cores, so the cause is not known. It cannot pass where the first process reaps no orphans, since a dead postmaster then keeps its lock.

## The hunts for planted bugs

Thirty-two hunts ran at once, and each one's compiler and test used 32 threads, beside three searches. Each now has one core, or two for a test on the real clock, and the hunts have the machine to themselves.
A sample of 24 found all their bugs in 75 s, and kept five of seven cores busy. The whole release check has still not been run.
