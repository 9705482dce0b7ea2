# python-renewed-by-a-stranger: any web service could renew a lease

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** In plain text, a replaced server's address went to a service that answers every POST with 200. A Python node stayed with it, and gave out its token beside the shard's next holder for good.

**Cause.** Only the server checked the cluster's id, and a renewal's success is an empty object. Every JSON client that followed the manual had the same hole.

**Fix.** Every answer in JSON names its cluster, in `tenure-answered-by`. The package heeds no success or refusal without that, and the manual has it as rule 9.

| other ways | why not |
|---|---|
| Forget replaced addresses | a dead member's can be reused too |
| Require `tenure-stamp`, or answer in `tenure-cluster` | the node sends both, so a service that echoes headers would pass |
| Check each new connection once | a proxy may keep the connection, and change what is behind it |

**Cost.** The package does not work with servers of `e5991674`, and says so. Servers are upgraded first.

**Tests.** `only_a_stranger_answers`, in `python_servers.py`, which `TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails` runs.
