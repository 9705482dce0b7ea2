# What a restored cluster may count from

## The problem

A cluster goes on after its backup, so a restored one must not issue what the old one issued meanwhile. We had seen that for tokens: after
the minute's embargo the revision jumped to the wall clock in microseconds. But nodes may register *during* the embargo, and an incarnation is
a revision too. Take a backup, register, restore, register: both processes were incarnation 2. An acquire by the holder is a renewal, so the
old process and the new were then given one token. And the jump was to `max(revision, clock)`, which with an early clock is silently no jump at all.

The missing rule was that *nothing* is issued from the backup's revision.

## The options

| | |
|---|---|
| refuse registrations for the whole embargo | safe, but 4,000 nodes would then register and stand at the end of the minute, and shards be unled for longer |
| raise the revision in `restore` | each founder runs it by its own clock, and founders must start from one state |
| add a large constant | the same backup, restored twice, gives the same numbers twice |
| **raise it in the log, as the first leader's first command** | chosen. One clock is read once, and the jump at the embargo's end is gone |

Until that command is applied the table refuses registrations, and whatever else issues a number needs an incarnation. It is proposed on taking
office and not at a tick, so it is ahead of every call, and with a right clock nobody is refused. The same experiment now gives 2 and 1799115028800092.

## The other things that are counted

- **Receipts and request ids** belong to an incarnation, and are not in a backup. They were open only because incarnations were.
- **Revisions of metadata** need a lease, and so were already safe.
- **Watches** were not. A router that resumed from a revision of the old cluster was told that it had missed nothing, and kept its old holders. The state
  now records the cluster's first revision, and a watch from before it is told to list again.
- **Terms** start again, under a new cluster id. The numbers of configurations did too, but an operator's `--if-config` carries no id, so they [now start at random](../bugs/if-config-across-a-restore.md).

## The clock

One function refuses a clock that is earlier than the backup, and both `restore` and the leader call it. The backup has two readings to offer: its date,
and its revision, if its cluster was itself restored. The second matters to `recover`, which dates its file by the very clock that may be wrong. A leader whose
clock is refused does not try again in its term. A clock that is a day slow passes the backup's date within a day, and is still a day slow.

What a backup cannot show is a second restore of the same file, by a clock that is later than the backup and earlier than the first restore. Nothing that
the new servers hold knows of the first, so that remains an assumption. The check has a price too: a cluster that was restored by a clock far ahead can be
restored again only by one as far ahead. Before, that went through, and could issue tokens twice.
