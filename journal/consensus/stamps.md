# Stamps: the fleet notices a history that has forked

**The problem.** [A resumed image of memory](../bugs/resumed-memory-image.md) and [an old majority](../bugs/old-majority-of-an-earlier-configuration.md) lose writes, and no server can know. Nodes sent the highest revision that they had seen,
and a leader that was behind it refused them. But a fork goes on counting. In a story of nine calls the refusals had ended, and the alert followed ten minutes later, with nothing cured.

**The decision.** Each entry has a digest of the whole log so far. Answers carry it in a stamp, and a node sends its latest. A confirmed leader that lacks a stamp logs a bar on that node's name, which lasts until `tenure cluster accept-loss`.

## What names a history

None of the losing options was built. Each fails on a story, by reasoning.

| option | verdict |
|---|---|
| the revision | a fork overtakes it |
| the term and index | servers that go back together use both again |
| a random number for each term, and that term's last index | a leader that is resumed goes on in its term, with the same number and even the same source of randomness, and overtakes the index |
| the last revision that the leader told each node | it is in the leader's memory alone, so an election loses it. Reads name no node, which risks false alarms |
| a digest of the entries themselves | chosen. Two histories have the same one only if they are the same, or once in 2^32 times |

## Bounded room

A node may bring a stamp of any age, and a digest for every entry would be 26 million records a day at 300 entries a second. The state keeps 131,072 marks in each of three series: every entry, every 256th, and the start of each term.
That is at most 6 MB of marks. What this misses is in [disasters](../../docs/operate/disasters.md#history-that-was-lost), and `TestWhichForksAreNoticed` has that case too.

The first draft marked only a term's first entry. That entry is empty, so two leaders of one term that follow the same entry make the same mark. The first batch of commands is now marked as well.

The digests begin at the first batch of rules 3. Upgraded servers have stored different amounts of the log, so "from the upgrade" would have given each its own digests, and every election a false alarm.

## What a bar is

- **It goes by name, and is logged.** So it outlasts elections, restarts and the node's own memory, and it holds an older node that sends only a revision.
- **It ends the incarnation.** The node has candidacies, grants and request ids in mind that the fork may lack. To reconcile those would be a second protocol, used almost never. To register again is the usual one.
- **It touches only its node.** A halt of the whole fleet would let any one certificate stop every database, unless stamps were signed, and older nodes' revisions cannot be. The price is that nodes which know nothing are still granted tokens.
  A liar can bar itself, and page the operator under its own name.
- **It needs a confirmed leader that has caught up.** With that rule taken out, the simulator's first seed raises a false alarm. A leader in its interim checks stamps against its unapplied log too, and parks what it cannot find.

## Accepting the loss

The revision leaps 2^40 past the furthest claim. The furthest claim alone would not do, since the node with the last lost token may be dead. The wall clock is only a ceiling: a restore counts on no revision having passed it,
and a liar could otherwise claim 2^64. One number in the state then pardons every earlier stamp, so a node that returns a week later needs no record of its own. Tokens that the fork issued before the leap may be repeats, and nothing can undo that.

## The node's file

The first draft put the stamp in the state file, which is synced and renamed. That would have cost every node a sync at each failover, and a `Conn` that shares the file would have overwritten it.
It is now a file of 32 bytes beside it, overwritten in place.

## Cost

A stamp adds 35 bytes to an answer, and about 30 to a call. It is made once for each entry, and answers share it. On a busy machine, `BenchmarkIncludes` checks one in 31 ns with no allocation, which a call needs up to three times.
`BenchmarkExtend` takes 1.4 µs for an entry of 16 KB.

The lab ran 400 nodes, with 4,000 renewals and 5,000 writes a second, seven times each before and after, alternately. Servers and nodes shared three cores of a busy machine, and every run passed.

| median (range) | before | after |
|---|---|---|
| the servers' cores | 1.12 (1.01 to 1.17) | 1.15 (1.11 to 1.22) |
| a renewal's median wait, in ms | 6.7 (6.0 to 7.1) | 7.2 (6.6 to 7.7) |

Six runs of one build ranged from 0.99 to 1.14 cores, so the cost in CPU is within the noise. The wait was longer in six pairs of seven, so some of that is probably real. A session could carry one stamp for each message
and not for each call. That was not tried.

## Tests

`TestAForkIsReportedUntilItsLossIsAccepted` plays four kinds of fork, and passed with `-forks 100`, which is 400 runs. At first 17 of 240 found no leader. In the two traces that were read, messages from the lost history were still on their way,
and showed the servers their old disks, so there was no fork. The story now lets the network fall silent first. Every other simulation fails if any node or caller is told of lost history.

Once, by a script, on real processes: servers of `6f57596e` were upgraded under a `tenure hold` of each version, with no lost lease and no alarm as leadership moved round. When all three disks were then put back, both nodes were barred.
