# python-passed-over-in-an-election: a frozen leader made a healthy standby look dead

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The leader froze, and a primary stopped 1.2 s later. The furthest standby, in Python, lost the shard to one at position 5.

**Cause.** Its only heartbeat waited 2 s for the frozen server, so the new leader had not heard from it.

**Fix.** That of [python-waits-at-silent-servers](python-waits-at-silent-servers.md). The laggard then won none of three failovers, where it had won all.

**Cost.** See that page.

**Tests.** `a_minority_fails_with_the_leader`, in `python_servers.py`, which `TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails` runs. It allows less than half a second between answers, which is well within the time for which a node counts as live.
