# old-log-new-rules: a log from before an upgrade was replayed to other tokens, and lost acknowledged writes

**Fixed.** Each batch says by which rules it is applied, and one from format 5 does just what it did then.

It was found by reading, before any release. A directory of format 5 is taken up, and the tail of its log is applied again, or for the first time on a server that was behind.
But several cures had changed what a command does. The worst was that of [drain-leaves-a-shard-unled](drain-leaves-a-shard-unled.md): an accept that a drain had overtaken in the log
was refused then, and granted now. The grant took a revision, so every later token was another, acknowledged puts were fenced out, and the server differed from those that had applied
the entry before the upgrade. A node's share, the retired ids of registrations, the end of a move with its holder, and the dates of moves and drains made servers differ too.

A leader now puts `wire.Rules` in each batch, and `lease/former.go` has what the table does for a batch without it. To flush every state before an upgrade would not do, since a server
that is behind is sent the old entries afterwards.

`TestALogOfTheFormerFormatDoesWhatItDid` shows it. Its outcomes, and its digest of the records, were taken from the last program that wrote format 5. It cost two bytes in each entry.
