# rot-meets-a-rewrite: one flipped bit in a stored value made a server panic at every start

**Fixed.** Found by two testers, each alone, who had not written the code. No data was lost, but the server stayed down until somebody wiped it, and never said that its disk was damaged.

**How it showed.** Some keys were overwritten and others were not, and a bit flipped in one of the others. When Pebble rewrote that file of values to drop its garbage, the process died, and it did so within 0.3 s of each start.
The scrub begins after 10 s, so no verdict was ever recorded. `tenure recover` could die the same way.

**Cause.** Pebble's rewrite reports damage without saying in which file, and panics at that. It is a sibling of [damaged-server-never-starts](damaged-server-never-starts.md), whose guards look only at names, sizes and footers.

**Fix.** The file is verified when the rewrite creates its output (`pebbleFS.Create`). Damage fails the rewrite there, and the server fetches another state under its id. Any other failure of a rewrite, which Pebble would repeat in silence,
is now treated as that of a compaction is, with [a bad sector](bad-sector-meets-a-compaction.md) apart.

**Test.** `TestDamageThatARewriteOfValuesMeetsIsCorruption` in `internal/storage/store`.

**Cost.** A file that is rewritten is read twice, the second time from the page cache.

A read error that first comes *after* the check, in the rewrite itself, still makes Pebble panic, at its buffers or when it is next closed. The server first logs "the disk failed" and the file. That is one stop and no loop, since the next start's check
meets an error that lasts. We failed each of the 80 reads of a compaction and its rewrites in turn, once: 32 ended in that panic, and after each the store opened, finished the rewrite and had every value.

**Wrong guesses.** To check each block as it is read: a rewrite that fails half way panics too, at the buffers that it still holds. To verify in Pebble's own hook, which is called under the lock that writes need.
