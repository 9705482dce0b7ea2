# unreadable-process-counts-as-dead: a hold with no free file took its primary for dead, and neither demoted nor killed it

**Fixed.** A model tester found it on the real programs.

**How it showed.** Idle connections used up the files of a driver's `hold`. When it was cut off, both Redis servers took writes. A planned move lost 1 to 22.

**Cause.** Any error in reading `/proc` counted as a death. So the demotion was skipped, and the kill succeeded with no signal.

**The fix.** `procstat.Read` reports an end only for a zombie, or if the kernel says that there is no such process, which needs no file. The same mistake was in five more places. Strays were forgotten when `/proc` could not be listed, a search for marks found none, a post that could not be tried was free, a branded process that could not be read was dead, and an unreadable `uid_map` made `hold` the machine's root.

A kill needs no file. For a demotion, 32 files are kept open and are closed just before it. [The ports are bounded](idle-connections-stop-a-primary.md), so nothing takes those at once.

**Rejected.** To keep a pidfd for each process costs a file for each, and cannot be had when files are short. To keep headroom under the soft limit would change the limit that hooks inherit.

**Test.** `TestADatabaseIsDemotedAndKilledWithNoFreeFile` in `internal/cli/sidecar`.
