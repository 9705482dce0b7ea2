# Crashes, rot and copies

## The problem

A server must tell three things apart: a crash, after which its data is good; damage or a copy, after which its id must never be
used again; and a refusal by the system, such as a full disk. Mistaking the second for the first can lose a write. Mistaking
either of the others for the second can strike every server at once, and ends the cluster.

So the tests go both ways. The log, the store, a download, a restore and a directory's whole life are crashed before every write,
three ways each (about 2,800 crashes for the directory, 1,200 for the log), and none may be condemned. Each operation of a start
is refused in turn (but for syncs of a directory, at which Pebble panics, so they count as crashes), and nothing may be condemned. Every file is deleted, halved and has bits flipped (about 850 cases), and the
result must be the right data or a verdict.

## What they found

1. **A crash while Pebble starts a new manifest.** It creates the manifest and the marker that names it, and syncs the directory once
   for both. A file system that keeps only the marker leaves a database that cannot be opened, and an honest disk was condemned. The
   directory is now synced in between.
2. **A damaged footer in a file of values** makes Pebble 2.1.7 panic ("unknown metadata type") while reporting it. In a compaction that
   would kill the server at every start, before it could set its data aside. The footer is now checked as Pebble opens the file.
3. **A missing file of values** does the same. The first fix, in the same place, did nothing: Pebble knows its files from a listing, and
   never tries to open that one. A store is now opened once for reading, and its files are [looked for by name](../bugs/damaged-server-never-starts.md).

## What Pebble cannot tell apart

Pebble takes a damaged record near the end of its write-ahead log, or anywhere in its manifest, for the torn end of a crash, and opens with
less. No format can do better for the very last write. So the log counts its writes, and the identity file, saved every second and at
a clean stop, records how many were synced. A log with fewer is condemned. A state that has silently gone back is harmless if the log still
reaches it, and is condemned if not.

**What is left:** a crash, *and* rot in the log's last second of writes, looks like an unsynced tail. Only the other servers' testimony can
catch that. Rot in a block of the state that nobody reads is found by [a scrub](../bugs/swap-meets-old-rot.md). What Pebble forgets from the *middle* of a log is found by [its links](../bugs/overwritten-entries-return.md).

Pebble does not mark every parse error as corruption, so the rule is the other way round: an error from reading is corruption unless the
operating system returned it. `EIO` by itself therefore condemns nothing. It stops the server, unless it is [a bad sector of the state](../bugs/bad-sector-meets-a-compaction.md), or [one elsewhere while a majority is well](../bugs/bad-sector-in-the-log.md).

## The seal

The identity file holds its own inode number and birth time, and is replaced every second, so no separate file is needed. The inode number
alone is too weak, since a file system may give a freed one to the next file. The change time would be stronger, but `chown` moves it, and
a fleet-wide `chown` must not condemn every server. Where there are no birth times the seal is ignored, for the like reason: such file
systems may renumber inodes at a mount. A copy that is written back over the original within the same second is not noticed.
