# large-reads: many large reads waited for seconds, and were not refused

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

With 64 readers of a value of 1 MiB on an idle cluster, about 7% of the reads waited out their follower's 1.5 s, and the slowest took 5.5 s. With 800 it was 7.8 s. Other nodes' small calls could share their fate.
Found by a reviewer of `e249da6`.

**Causes.**

1. The leader's queue for the follower that relays dropped what exceeded 32 MiB, and told nobody. Large answers now [give way to a refusal](../serving/callers.md#what-we-got-wrong) there, as they do in a session. That saved the other nodes' calls, but 800 readers still waited 7.4 s.
2. A node asked again for a read that had been turned away, for as long as 10 s, and put it at the back of the line each time. New reads were not paced at all, so the server's 8 MB overflowed again after each hint.

**Fix.** Both halves are in `holder/calls/reads.go`. A node expects answers like its last ones, and has only 6 MB of those open, so it is seldom turned away, and the rest wait their turn at the gate for a second at most.
While servers do turn reads away, one that waits in the node is refused after a second, with a hint, and one that a server has after 1.5 s. That begins only 0.4 s after the first refusal, since a read that has waited through an election is
turned away once for its age.

| one node, three servers, all on three cores | before | after |
|---|--:|--:|
| 24 readers: reads a second | 97 | 480 |
| 24 readers: the slowest | 0.79 s | 0.31 s |
| 64 readers: the slowest | 5.5 s | 0.16 s |

**Cost.** A read that overload would have delayed for 1 to 10 s now fails with `ErrOverloaded`. So does one that waits behind 6 MB of others through an outage of over a second. A node gets at most 6 MB in a round trip.

**Wrong guesses.** A queue of 256 MiB only moves the limit. The window alone was not enough for a first burst, whose size nobody knows: the slow start counted the answers from before the refusal, and overflowed again.

## Unary reads

A unary call has no credit and a session of its own, so none of that held for gRPC's methods or for JSON. Hundreds of answers were encoded at once, at some milliseconds each as JSON, and the leader's pulses waited behind them until it was
deposed. Under TLS they then shared their caller's pace, so all were late together, or their memory cost the caller its connection: 800 readers on one got nothing at all.

Now a caller that has 8 MB of answers unsent is refused further reads, with a hint, before they are made (`Policy.AtUnaryRead`). Large JSON answers are encoded one to a core, and refused if they have had no turn for a second.

| 400 readers of 1 MiB by JSON, one certificate, three servers on two cores | before | after, obeying the hints |
|---|--:|--:|
| the slowest answer or refusal | 7.0 s | 1.2 and 2.3 s |
| connections closed for room | 84 | 0 |
| the leader's memory | 734 MB | 330 MB |

That was not enough for a first burst. All of a caller's 256 open reads were let in before any answer was unsent, and their 256 MB then left at its pace. So the store now looks at a value's size for a unary read too, as it does
[for a relay](#reads-in-vain), and an answer counts as unsent from when it is fetched (`Tab.Fetched`). Small values are read as before.

| the slowest answer or refusal; one run each, three servers on two cores, TLS | before | after |
|---|--:|--:|
| 800 readers on one gRPC connection | 7.3 s | 0.7 s |
| 800 by JSON over HTTP/2 | 2.4 s | 1.0 s |
| 400 by JSON over HTTP/1.1 | 0.9 s | 0.5 s |

Up to an eighth fewer reads were served.

To refuse *after* the read, as a session does, was far worse. The reads in vain used up the pace, and 8 were answered in 10 s. To let only 48 begin at once gained too little for one more queue.

## Reads in vain

A caller that heeds no hint could keep 256 large reads open through each follower. The leader read them all, turned nine in ten away at its links, and nobody was charged for those. With seven servers on two cores its store fell so far behind
that it was [taken to be sick](leader-reads-slowly.md): five elections in 10 s, and another caller's read waited 4 s. Now, when a relay has 8 MB on their way, the store looks at a value's size and does not fetch a large one
(`host.read`). There was then no election in two runs, twice as many reads were served, and the other caller waited under 1 s.

Those who shared a follower with such a caller still had their own large values turned away. Relayed calls now carry their certificates, so a relay has a second 8 MB for those that have had at most an eighth of the last 64 large answers
(`relayroom.go`). An exact count for each caller would need the link to say whose bytes have left. This is shown by the first test below, and was not measured under a flood. In plain text there is no certificate, and nothing has changed.

## One caller's flood, on every way in

We later ran 14 floods of 12 s by JSON, from one certificate whose 400 to 1,500 readers heeded no hint: values of 1 MiB and lists of them, over HTTP/1.1 and HTTP/2, at the leader, at its followers and at all three. The three servers had two cores,
which in seven of the runs the flood shared. There was no election, no lease ended, and another caller's reads and writes took 0.6 s at most. The flood's own slowest answer or refusal took 1.8 to 9.3 s, by its own clock, since a caller that is in debt is not read.
That is part of [full-size-waits](full-size-waits.md).

## Tests

`TestLargeValuesThatARelayHasNoRoomForAreNotRead`, `TestLargeValuesThatAUnaryCallerHasNoRoomForAreNotRead`, `TestACallersUnaryReadsAreRefusedWhileItHasManyAnswersUnsent` and `TestALargeJSONReadWaitsForACoreOrIsRefusedInTime` in `internal/server`, and `TestManyLargeReadsAreAllAnsweredInTime`, `TestMoreLargeReadsThanCanBeAnsweredAreRefusedInTime` and `TestAReadThatIsTurnedAwayOnceAfterAnElectionIsAskedAgain` in `internal/core/holder`, in simulated time.
The first has a twin in `client`, on real servers. That needs half a minute and a quiet machine, so only `make known` runs it.

**What is open.** In plain text one caller's flood still has others' large reads refused at its follower. `TestAFloodInPlainTextLeavesRoomAtItsRelay` in `internal/server` shows it, and is expected to fail.
