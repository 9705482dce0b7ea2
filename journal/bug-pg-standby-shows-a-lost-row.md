# pg-standby-shows-a-lost-row: a PostgreSQL standby can show a row that is later lost

**Open.** It was admitted with [the gate](bug-pg-confirms-an-unsafe-row.md), and a model that read the pages of e5991674 listed it. It has been shown only on the example's rules, and not on real servers. No row whose commit was confirmed is lost.

**How it shows.** A primary dies with a commit that no standby has. A standby is promoted, and dies before anybody follows it. The first is promoted again, and dies when the third node has streamed that commit, but no record of the new reign.
The third shows the row. Then the second returns, outranks it by its later reign, and has it rewound. This is Raft's reason for not counting copies of an earlier term's entry.

**The cause.** PostgreSQL shows all that a standby has replayed, and replays whatever it receives.

| option, of which none was built | why not |
|---|---|
| replay only up to the mark | PostgreSQL 15 has no such limit that can be moved while it runs |
| close the gate on a standby until it has a record of the reign | it cures this case, but ends every reader's session at each failover. And a standby that has yet to hear of a new token still streams from its old primary's address |

**The test.** `TestARowThatAStandbyHasShownIsNotLost` is expected to fail.
