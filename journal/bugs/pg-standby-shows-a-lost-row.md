# pg-standby-shows-a-lost-row: a PostgreSQL standby could show a row that was later lost

**Fixed.** It was admitted with [the gate](pg-confirms-an-unsafe-row.md), and a model that read the pages of e5991674 listed it. No row whose commit was confirmed was lost.

**How it showed.** In two ways.

- A primary dies with a commit that no standby has. It is restarted as a standby, and shows the row until it is rewound. That takes only one failover. It was found in reading for the other case, and then shown on real servers.
- After such a death a standby is promoted, and dies before anybody follows it. The first is promoted again, and dies when the third node has streamed that commit, but no record of the new reign.
  The third shows the row. Then the second returns, outranks it by its later reign, and has it rewound. This is Raft's reason for not counting copies of an earlier term's entry.

**The cause.** PostgreSQL shows all that a standby has replayed. Only a primary was held to the rule that rows are safe once a record of the present reign is on two nodes.

**The fix** (`gate.go`). The gate now outlasts changes of role, and a standby opens it when it has replayed a record of the reign that it follows. It is closed when a primary's data is started, a clone's and a rewind's too,
and when a standby begins to follow from before the start of a reign that has no mark yet. One that is level needs none, since its next record is the reign's.

We had thought that a standby which has yet to hear of a new token would defeat this. But until it seals, every reign needs the promise of the node that it streams from, and so keeps what it is sent.

| option, of which none was built | why not |
|---|---|
| replay only up to the mark | PostgreSQL 15 has no such limit that can be moved while it runs |
| pause or delay replay until the reign's record has arrived | only replay makes the receiver go on to the next timeline |
| rank a promise by the latest history that it has heard of | it does nothing for a former primary |

**The tests.** `TestAcceptancePostgresShowsNoLostRowAtAFormerPrimary` and `TestAcceptancePostgresShowsNoOldRowBeforeARecordOfTheReign` fail without the fix. The second stops when the row has been streamed, and stages no reign in between.
They replace an expected failure that looked only at the rules of promotion, and took it for granted that a standby shows all that it has.

**The cost.** A failover ends the sessions of a standby that is behind, and that follows two logins later. A former primary serves no reads while there is no successor, and [delays connections](pg-gated-standby-blocks-the-url.md) by a URL that names it first.
An administrator who passes the gate, and a commit with `synchronous_commit` below `on`, are as before.
