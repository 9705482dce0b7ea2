# Restarts, and disks that forget

This stands, but it was not enough: see [recovery.md](recovery.md). What it calls *proving*, *testimony* and *condemned* are now *verifying*, *high-water marks* and *quarantined*.

## The problem

A and B commit an entry while C lags. A comes back with an older disk and B stays down. A and C look exactly like an
honest pair after a power cut, and an honest pair must serve. Two promises pull apart here: nothing acknowledged is lost,
and a majority that is up answers.

## The options

1. Trust the disk, as most Raft systems do. Reproduced on the bare library: an acknowledged write is lost, or one term has
   two leaders.
2. Catch up before voting, under the same id. Reproduced: a forgotten *vote* still gives two leaders.
3. Never vote until every majority has been consulted. Safe, but a bare majority never returns from a power cut. It is
   there as `--restart=strict`.
4. Look for evidence first, and on any evidence give up the id. Chosen.

The evidence is the directory's seal, the other servers' testimony, and the revisions that nodes have seen.

## What may count against a disk

The hard part is never to condemn an honest one: two false verdicts out of three would stop the cluster. The first idea
was the lower of a server's synced position and its commit index. That is wrong. A follower can have synced a tail that a
new leader replaces with a shorter one, and know the new entries committed before it has synced them. Its *applied* index
is right, because the library applies only what is both synced and committed. Terms and votes count only from messages
that are sent after a sync.

A confirmation must be about this start and not the last one, so each replica draws a number at boot, and gossip echoes it.

## One path

Every replica starts by proving itself, also after a snapshot and at the founding of a cluster. A flag to skip that would
have saved one round trip, and been one more way to be wrong.

A condemned server becomes a spare with a new id. The leader finds it at a voter's address, and swaps it in by an ordinary
reshape. On an idle cluster a wiped server was a voter again 2.3 s after it started, of which 2 s is the settling time.

## What remains

A rollback below the file system that no reachable server or node can contradict, while every other holder of the lost
entries is away. That is the loss of a majority, and [the guarantees](../../docs/guarantees.md) say so.
