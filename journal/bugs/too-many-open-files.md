# too-many-open-files: an aged state needed more open files than the page allows

**Fixed.** The state and the log keep to a share of the 2,048 files that a server reserves. Found by a reviewer of `e249da6`.

**How it showed.** At Harrowgate's size each flush adds a file of values. After about five hours a scan opened more than 2,048, and `EMFILE` stops a server. All servers age alike.

**The cause.** The state was told that it could keep 4,000 open, and the log had Pebble's default of 1,000, whatever the process's limit.

**The fix.** `server/files.go` has the whole budget: 512 for the state and 74 for the log. A process that may open 65,536, as under the shipped unit, keeps 4,000 for the state, and takes the difference from its callers' share.

**The test** is `TestAStateWithManyFilesKeepsFewOpen`.

**What it cost.** Under a lower limit a cold read of an aged state must often open a file first. That was not measured.
