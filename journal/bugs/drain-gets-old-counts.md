# drain-gets-old-counts: on slow disks `tenure node drain` could be given an earlier drain's counts

**Fixed.** Found by reading, and shown only against a stand-in for the servers.

**How it would show.** Commits take over 1.8 s, and a waiting drain is interrupted. Within ten seconds the node is let back, gets a shard, and is drained again. That command is told that the node holds nothing, and succeeds.

**Cause.** The command asks for its counts by repeating the drain with a date that has passed, which was always zero. Equal dated requests are copies of one, and on slow disks a server
[keeps an answer](held-open-on-slow-disks.md) for the next copy.

**Fix.** Each command dates those requests with the revision at which it began. It can still be given the answer to its own last request, which was true at a moment after its drain.

**Test.** `TestAWaitingDrainIsNotGivenTheCountsOfAnEarlierOne` in `internal/cli`.

**Cost.** One more read of the status for each command.
