# Old copies, stray starts, and saying which directory is the truth

## The problem

[The argument](postgres.md) for losing no committed row had two premises that no code kept, and no way out when it rightly refused to go on.

- It took it that a node keeps what it has acknowledged. Suppose that a commit is on the primary and on one standby, the primary is lost, and that standby is put back from yesterday's
  snapshot. The two standbys then promise, and the commit is gone.
- It took it that nothing else starts the server. `pg_ctl start`, or Debian's own unit at boot, brought a former primary back as a primary.
- With two nodes gone, or one gone and one half rewound, nothing is promoted. Nor was anything after a restore, or under a new Tenure, whose tokens are below the nodes' promises.
  Scripts that tried each of these waited for minutes with whole data on the disk.

Only the designs in bold were built. The others were given up on paper, for the reasons in the tables.

## An old copy

Nothing on a disk can say that the disk is old. The evidence has to be somewhere else.

| the witness | why not |
|---|---|
| none: every node that restarts must catch up before it counts, as in Viewstamped Replication's recovery | it is exact. But a power cut from which one machine does not return would need an operator, and so would a standby that reboots while the primary is down. We have a test that forbids that |
| a count of the node's starts, kept in Tenure | a snapshot of a running machine has the right count |
| one position for the whole database, which a new primary must reach | the third node may be just past it, and then the old copy vouches for the commits since |
| the other two nodes | the one that knows is the one that has been lost |
| **a mark for each node in Tenure, which the primary writes twice a second** | chosen. It misses a copy that is less than about a second older than the node's last acknowledgement |
| **the birth time of the data directory** | chosen too. It misses a snapshot of the whole disk, but is exact for `cp`, `tar` and a restored backup, however fresh |

No witness can close the last second, short of being told of every commit. A snapshot that is taken just before an acknowledgement is the disk of a node that never received it.

A mark is the standby's *replayed* LSN. The flushed one would be later, but it can lie within a torn record, and a healthy node that had drained its WAL would then be short of its own mark.
(That left a hole while replay is paused, which [has been closed](postgres-administration.md#what-the-long-runs-found).)

An old disk has also lost its promises, and has an old `role.conf`. With it the server would have begun to acknowledge to a deposed primary before anybody had looked. So a server now always
starts sealed, and a node has Tenure confirm a token before it follows under it. That removed a special case, which had sealed only former primaries.

The promote hook needs the marks, and is a new process. To find Tenure from there could take longer than the rest of the failover, above all when a Tenure server was on the lost machine.
So `run`, whose connection has just brought the token, reads them and leaves them in a file.

## A stray start

| the latch | why not |
|---|---|
| write `standby.signal` when the primary stops | a machine that loses power writes nothing |
| write it again just after the promotion | there is a moment without it, every base backup would carry it, and its absence is how we know that a server may be leading |
| a setting that is fatal, overridden on our command line | PostgreSQL would report a pending restart, and an error, at every reload |
| **the same, overridden in a file of ours that includes the data's** | built first, and given up below. Within one reading the last value wins, and nothing is reported |

The setting was an `hba_file` whose name was the explanation. `pg_ctl restart` got round the first design on paper, since it takes the last command line from `postmaster.opts`. We made that a link to `/dev/null`.

A reviewer then got round that too, by replacing `postgresql.conf` from a template while the unit was down, and lost 355 rows to a second primary. A latch must not be in a file that is the administrator's.
The link turned out to be the better place: PostgreSQL does not start unless it can write `postmaster.opts`, and no backup has that file. It now leads to a descriptor that only we pass. The setting has gone, and we no longer write to `postgresql.conf` at all. The price is an error message that explains nothing.

Starting from our own file had a gain that we had not looked for. The role is now included last whatever the administrator appends, and the data needs nothing of ours in order to start somewhere else.

The latch does not stop `postgres --single`, which an administrator may really need. A reviewer ran it on a stopped standby, as PostgreSQL's hint about wraparound says to. That wrote other WAL on the
same timeline, the node was then the furthest ahead, and 273 of 405 acknowledged rows were lost. `pg_control` says whether data was last run as a standby, so a node now compares that with its last promise, and is cloned if they disagree.

## One command

We looked for what the disasters have in common, and it is that the nodes' promises are about a past which the operator wants to give up. So `adopt` writes a new charter, and everything else follows from rules that were there.

- A node of an earlier charter is treated as an old copy is. If its WAL is a prefix of the adopted node's it streams, so the loss of Tenure costs no clone. Otherwise it is cloned and never rewound, and its data is kept under another name.
- The adopted node is promoted with no peer's promise. That is safe for as long as no other node can have led, so the ledger names it as the *sole* one that may, until it has seen another catch up.
  We first thought of letting it lead alone just once. But then a crash during the first clone, which can take hours, would need a second adoption.
  At first the ledger's word was enough. But Tenure can be restored from a backup that was made in that time, after the others have led. So the node also has a file, which it removes before it lets them.
- The charter has a base, which is added to every token. To rewrite the tokens in the history would have been simpler, and would have cost two clones after the loss of Tenure.
- Data that has had a life of its own does have its tokens set to zero. A backup that was started as a primary has written other WAL on the same timeline, under what looks like the same token.

## Wrong guesses

- **A timeline's number is the count of the lines in its history.** A restore skips the numbers that it finds in the archive. The reigns are padded for that, and the padding would have hidden a later promotion by hand from a parser that
  counted lines. It now reads the numbers.
- **A holder may as well wait for a peer.** It waited for a minute, holding the lease that `adopt` needs, and that two other nodes might have used. It now gives up when no peer that could promise has answered for two seconds.
