# unnamed-waits: rebooted servers waited for a server that they did not name

**Fixed.** The simulator found two such waits. In both, the servers had no seats and their status awaited nobody, so `tenure cluster accept-risk` did nothing. Neither came from [the change to old gossip](old-gossip-takes-a-seat.md), which was suspected.

## A voter that had just been removed

**How it showed.** Four voters lost power just after a shrink to three had committed. The three came back, and never held a census.

**Cause.** They had saved the new configuration, but not the commit index, so they had applied only the joint one. A census needs every voter of that. This wait is [a known one](reboot-beside-a-dead-server.md), since the reshape had not finished.
But the awaited servers were listed from the newest configuration, and a server that awaits nobody ignores `accept-risk`.

**Fix.** The list has such a voter too (`Life.leavers`). The story is `census_names_a_leaver`, and the planted bug is `awaited-leaver-is-not-named`.

**The wait itself** ended later. A server now saves the last configuration entry that it has applied with its identity, and takes that as a commit hint when it starts. The same goes for a `SEAT`.
The story is `power_cut_after_a_shrink`, and the planted bug is `applied-configuration-is-forgotten`. It costs at most one more save of the identity for each such entry.
A census could instead have left out the voters that a committed configuration has removed, but that changes the argument for a census.

If the power goes before any server that returns has saved it, nobody can tell that the shrink committed. The missing server is then [a voter like any other](reboot-beside-a-dead-server.md).

## A longer log that had been given up

**How it showed.** Under `--restart=majority`, s3 could not hear s2, and both could reach s1. Each closed censuses with s1 in turn, and the last was that of s3. Nobody was elected in the 25 s that followed.

**Cause.** A server that has accepted the risk votes for no log that is shorter than a live server's. s2 had the longest, so s1 refused s3. But s2 could not win, since s1's run had ended for it.
s1 would have asked for another census only after a pause that seven earlier ones had doubled to 64 times its first length.
All that s2 had beyond s3 were entries of its own term, which it knew it had not committed. s1 believed that only from a census that it had itself answered.

**Fix.** It also believes the census in that server's gossip, if the server's log has not grown since its answer. With the fix, the run elected s3. The story is `abandoned_tail_outside_the_census`, and the planted bug is `abandoned-tail-is-awaited`.

**What is left.** Both need accepted risk, and two servers that cannot hear each other.

- If the longer log has not been given up and cannot be passed on, the pause still comes before the next census.
- If no entries can reach the server between them, so that nothing could be served anyway, the two open censuses in turn without a pause: 1,493 answers in 1.5 s.
  To count censuses that closed in vain as attempts cut that to 16. It was left out, since it also slows the election after a sick leader, and that cost was not measured.
