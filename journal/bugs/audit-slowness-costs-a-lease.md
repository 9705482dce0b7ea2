# audit-slowness-costs-a-lease: short leases lapse when the leader dies beside a voter that is catching up

**Fixed.** Found by the audit, whose `slowness-costs-no-lease` failed twice on [the unreleased work](../code/unreleased-work.md). `e5991674` has it too.

**How it showed.** A follower restarts with 12 MB to fetch over 24 Mbit/s, and the leader is killed half a second later. A healthy lease of 2 s then lapsed for about 0.3 s. No answer was wrong.

**Cause.** We repeated that one episode, with 16 steady nodes and a trace of their sessions. Each node that we followed to a lapse had been left with a session to the laggard alone.
The first heartbeats that the laggard relayed to the new leader were never answered, though later ones were.

1. The other follower dialled its lanes to the restarted server only a second after its control lane had connected. So when it was elected, it had no lane for answers.
2. The first answer began that dial. The narrow link's queue stood at about 175 ms, and TCP, TLS and the greeting each had to pass it.
3. An envelope waited only 500 ms for a connection, on the ground that its sender had timed out by then. That is true of Raft. But a relay waits 1.5 s, and sends nothing again within a term.
4. The laggard asked for a gap, so the node had [one renewal at a time](squeezes-lose-leases.md). It sent the next when the first was refused, 1.9 s into its lease.

A build that logged its drops confirmed it: in the one episode of twelve that lapsed, the leader's transport had dropped 50 answers.

**The suspects.** Of the four, only one renewal at a time under a gap has a part: it turns the loss into a lapse. The gap's quicker rise, slow views and catching up from gossip are not needed for it.
Nobody had suspected the transport, which the simulator replaces. Our own wrong guesses were a call parked by the interim leader, and TCP backing off.

**Fix.** Every lane is dialled as soon as the control lane connects. Relayed calls and their answers wait for a connection for `timing.CallTimeout`.

| build, on a crowded machine | episodes | with a lapse | the least that a lease had left |
|---|--:|--:|--:|
| `e5991674` | 8 | 1 | -0.37 s |
| the unreleased work | 8 | 3 | -0.30 s |
| just before the fix | 20 | 1 | -0.36 s |
| **with it** | 36 | 0 | 1.04 s |

An answer can still be lost when a connection breaks. So a node now sends a second renewal under a gap, once the first has been owed for half of the ttl. The table's runs lack that rule.
We feared that it would bring back the doubled queue. But of the first 200 squeezes, the 50 with a ttl under 3 s fare alike with and without it: none breaks the rule on leases, and seed 155 is calm too late.

**Tests.** `TestCallsAndAnswersOutwaitASlowDial` and `TestEveryLaneIsDialledAsSoonAsAServerIsReached` run the real transport on a simulated clock. Each fails without its half of the fix. `TestOneLostAnswerUnderAGapCostsNoLease` shows the node's rule in the simulator. The audit is unchanged.
`TestADeathIsReportedAndAGoodbyeIsNot` now makes every link idle, since there are five from the start.

**Cost.** Four dials come a second sooner. Calls for a server that cannot be reached are kept a second longer, within the same bound in bytes. A server that is half a ttl behind has two renewals from a node.
