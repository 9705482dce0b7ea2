# prefix-refuses-probes: a node with a prefix trusts a server that is cut off from the leader

**Fixed.** It cost time, and filled the log with false warnings. Found while the manual's commands were being run.

**How it showed.** With a certificate from `--prefix orders/`, the servers logged `a caller was refused` for a shard named after the node, which it had never asked for.

**Cause.** The Go client tests a session with a read that only the leader can answer, of the shard that has the node's own name (`Table.Probe`). That name is usually outside the node's prefixes, so the server that has the
connection refuses it at once. The node takes any final answer as proof that the session reaches the leader. So it keeps going back to a server that is cut off.

**Measured.** Five servers and 40 nodes shared two cores of a busy machine. Each node had a ttl of 3 s, and wrote five times a second. Two followers were cut off from the other servers for 14 s. No lease was lost, and no write failed.

| three runs of each, in turn | writes that took over 200 ms | warnings in the logs |
|---|---|---|
| `--all-shards` | 4, 4, 2 | 0 |
| `--prefix` | 34, 41, 50 | 99, 99, 118 |
| `--prefix` with the fix, run later beside other tests | 6, 10, 5 | 0 |

**Fix.** Every probe names the shard `tenure-probe`. The server turns that into the caller's first prefix, unless the caller may read it. The last row was measured with an exemption for that name, which would have shown a real shard of that name to every team.

**Not taken.** Letting a node read the shard that has its own name. That could be another team's.

**Test.** `TestTheProbesOfANodeWithAPrefixAreNotRefused` in `verify/e2e`.
