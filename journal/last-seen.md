# A count that outlives its leader

**The majority that confirms a renewal is told whose it is. A new leader asks a majority when each node was last seen, and goes on with the count of any that it finds silent.**
The argument is at the top of `internal/core/replica/lastseen/lastseen.go`.

## The problem

Renewals are not logged, so a new leader had to assume that every lease was renewed a moment ago. A logged suspicion carried the count across an election, but it comes two heartbeats after the
node's last. If the leader died before that, a dead node's shards waited for the time so far, an election, and a whole ttl more. Racks and leaders do fail together: they share power and switches.
With leases of 2 s the worst of ten such faults was 2.98 s, against a target of 2.6.

## The options

| | what it would leave | |
|---|---|---|
| Suspect after one missed heartbeat | a heartbeat and an election | Not built. Each false suspicion holds up a live node's renewals for two commits, and an election makes the whole fleet late |
| Log the renewals, in batches | nothing | Not built. The last batch is always unknown, unless renewals wait for a disk |
| Each round of confirmation lists the nodes that are *overdue* | a heartbeat and an election, when both are lost at once | Not built, though it was the plan. It needs no memory of lost messages. But a zone's 1,333 names would travel 300 times a second, and a zone that dies *with* the leader is not yet overdue |
| **Each round lists the nodes that it serves** | nothing | About four bytes for each call, to each follower |

The last is the read quorum meeting the write quorum, in memory. It needs no rule in any client, since a holder already counts from when it sent its request, and that is before anybody noted it.

## What can go wrong, and what is done

Every doubt has the same answer: take everybody to have been seen just now. That is the old behaviour, so the worst case is no worse than it was.

| doubt | story |
|---|---|
| A heartbeat's answer confirms all the rounds before it, even those whose names were lost. So envelopes count the names | `count_allows_for_missed_names` |
| The new leader was not in the majority that confirmed | `count_needs_a_majoritys_word`, `count_takes_the_latest_report` |
| A server reports, crashes before it has stored the term, and confirms the old leader again | `report_waits_for_the_disk` |
| The majority that confirmed has since been replaced | `count_starts_again_after_a_reshape` |
| A renewal was answered in an interim | `count_includes_the_interim` |
| A server has restarted, and remembers nothing | its record begins when it starts |

Two more choices cost time and not safety. Ages are read from the clock that stops in an outage, or a cluster that came back would expire every node that took a second to find it (`outage_ages_nobody`). And the
count is resumed only when a node has been silent for two heartbeats under the *new* leader, so a live one still has that long to arrive.

A report is sent once, and is not repeated. If it is lost the ttl starts again.

## Wrong guesses

We had set this aside as needing a model, like the interim. It does not touch the log, and the argument is one intersection of majorities, so stories and planted bugs hold it instead.

The first story for a reshape could not fail. Leadership moves into the new set while both majorities count, so the old voters report to the first new leader. It takes a second election to lose what they knew.

[Failover](failover.md#what-it-came-to) has the figures.
