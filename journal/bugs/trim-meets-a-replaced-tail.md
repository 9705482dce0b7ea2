# trim-meets-a-replaced-tail: a deposed leader took its sound log for corrupt, and gave up its id

**Fixed.** Found by a tester who had not written the code. No data was lost, but beside one dead server the cluster stopped until that returned.

**How it showed.** A leader was cut off with many uncommitted writes, in a log that was otherwise short. Its successor replaced them with fewer. It then said that an entry was missing, set its data aside, and became a spare.

**Cause.** A trim searches the log by halves, up to the last entry that it knows to be synced. Pebble shows a deletion at once, and that figure moves only when the sync returns. A trim in between looked for an entry that had gone.
The simulator's log has no such moment.

**Fix.** The search ends at what the state has flushed. That is committed, so nothing replaces it, and nothing later could be cut anyway.

**Test.** `TestATrimWhileTheTailIsBeingReplacedFindsNoDamage` in `internal/storage/raftlog`.

**Cost.** None.

**Wrong guess.** That a synced entry stays.
