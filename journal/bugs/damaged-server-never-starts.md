# damaged-server-never-starts: a panic, or a refusal, at every start

**Fixed.** Files of values are checked by name and size, and a directory that has lost its marker is known by its identity. Found by a reviewer of `e249da6`.

**How it showed.** A copy that lacked one file of values and had a stray one was set aside, and the survey of it panicked in Pebble at every start. Without the empty `tenure-format-N`, `serve`, `vouch` and `recover` all refused the directory.

**The cause.** The guard against that panic counted files, and nothing clears strays from data that is set aside. The marker was the only sign of ownership.

**The fix.** Each file that the manifest names must be there, at its size. A directory with no marker is ours if an identity or a seed in it passes its checksum, and gets the marker again. A name alone is not enough, because a start deletes and moves things.

**The tests** are `TestAStrayFileOfValuesDoesNotStandInForAMissingOne`, `TestADirectoryOfTheFormerFormatOrWithNoMarkerIsTakenUp` and `TestAnotherProgramsDataIsNotTakenForOurs`.

**What it cost.** One `stat` for each file of values when a store opens. A directory with no marker is taken to be of a format that this program reads.
