# recover-skips-the-log: `recover` dropped intact writes for damage to a part of the log that it did not need

**Fixed.** It reads the log's files one by one, and needs only the entries that it replays. Found by a reviewer of `e249da6`.

**How it showed.** With a bit flipped in the log's oldest table, 40 of 60 acknowledged keys were recovered.

**The cause.** It opened the log as a server does, which reads the first record. Skipping that would have cured one case. Pebble also refuses to open, or silently drops tables, if an old table is missing or short, if the
manifest is damaged, or if a write-ahead file has a bad chunk anywhere, and on a quiet cluster that file holds hours of applied entries.

**The fix.** `disk.Sift` reads whatever checks out in each table and write-ahead file, with no manifest. `raftlog.Salvage` keeps the last entry written at each index, and goes forward from the state's for as long as each was written after the one
before it and links to it. [A bad sector](recover-stops-at-a-bad-sector.md) is passed over too, and the output says so. The survey of data that was set aside uses it too, so that nothing is deleted which a recovery could still read.

**The tests** are `TestRecoverLosesNothingToDamageThatIsNotInTheEntriesItReplays`, `TestSalvageNeedsNoMoreOfTheLogThanItReads`, `TestSalvageOfASoundLogIsTheLog` and `TestSalvageStopsWhereReplacedEntriesShowThrough`.

**What it cost.** We now read Pebble's write-ahead format ourselves, and those tests fail if it changes. The entries to replay are all in memory at once, as at a server's start. Damage to a chunk's size costs the rest of its 32 KB block.
