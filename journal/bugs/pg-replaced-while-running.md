# pg-replaced-while-running: the upgrade's steps let `tenure-postgres` be replaced while it ran

**Fixed**, in the steps. Found by a tester who had not written the code. No row is lost.

**How it showed.** The new program was installed over a running one of `e249da6` on all three machines, and the primary was then killed. Both standbys were shut down in turn, and there was no primary until their units were restarted.
From `ea29f3c` the same steps did no harm.

**Cause.** The supervisor names its hooks by its path, so they were the new program under the old supervisor. The new promote hook found the node in doubt. It also made `postmaster.opts` a link, and the old supervisor could then not start the server.

**Fix.** The changelog and the example's page say to stop a unit before its program is replaced. No change to this version can alter what an old supervisor runs.

**Test.** None in CI, which has no old program. By hand, with the file left alone until the unit had stopped, the same failover took 4.3 s at a ttl of 4 s.

**What remains.** This version too names its hooks by its path. `tenure hold` uses `/proc/self/exe` for its own helpers, and the like would spare a later upgrade this step.
