# overwritten-entries-return: one flipped bit brought replaced entries back, unnoticed

**Fixed.** The log's entries are linked, and none is read unless it has the term that the links give its index. Found by a reviewer of `e249da6`.

## How it showed

A leader died with uncommitted entries, returned, and had them replaced. One bit then flipped in the last record of its log's manifest, or a write-ahead file was emptied.
The server passed every check and applied the old entries. As leader it served a write that never committed, and granted a held shard to a rival.

## The cause

Pebble takes damage to its manifest for the end of the file, and opens without the tables listed after it, but with the newer write-ahead files. So it can forget a run of writes from the
*middle* of its history. Only the log's two ends were checked. A forgotten append leaves a hole, which a read meets; a forgotten *deletion* leaves none.
The same loss could bring back an old term and vote: if the replacement made the log shorter, the old tail was again the last record.

## The fix

Each tail names the term of the last entry, and each entry names the last entry of the term before its own. Followed from the tail, the links give every index its term, at one read
for each term, and in Raft an index and a term name one entry. A start follows them to the base, and every read checks each entry against them. A start also checks that no tail after the commit index is newer than the last.
`raftlog/view.go` lists each kind of forgotten write, and what finds it.

Checking each entry against its neighbour is not enough. Entries can be replaced by those of an *earlier* term, so a binary search for the terms' boundaries can step over a stale run, and a read
that lies wholly inside that run agrees with itself. Reading the whole log at each start would do, but costs seconds, and would condemn a server for rot in entries that nobody will ever want.

## The tests

`TestNoLostRunOfWritesMakesTheLogLie` loses every run of writes from 16 random histories, and `TestNoDamagedFileBringsReplacedEntriesBack` damages the real files. The planted bugs are `replaced-entry-believed` and `old-tail-believed`.
The first test found a hole in the first version of the fix: a base that a snapshot had made linked to nothing, so a forgotten reset passed if the old log began at 0. Such a base now links to itself.

## What it cost

An entry is 16 bytes longer, a tail 8, and a read of the log makes two more seeks and one for each later term. The data directory's format became 6, and has a number apart from the protocol's and the backup's.
Format 5 is read, and is marked 6 at the first start, after which the older program refuses it. Its entries have no links, so replacements made before that are unguarded until they are cut from the log.
