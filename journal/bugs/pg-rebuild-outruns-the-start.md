# pg-rebuild-outruns-the-start: a crashed fork was copied whole, though it could have been rewound

**Fixed.** Found when the gate failed once.

**How it showed.** `pg_rewind` said that the target was not shut down cleanly, and the script took a full copy. Nothing was lost.

**Cause.** Following tells a fork by its files, without waiting for the server to start. It starts nothing while an earlier start command still runs, as one does just after a quick crash. So the rebuild met a server that was down, and nothing stopped it in good order.

**The fix.** Before a rebuild, the driver waits out any start that is under way, starts the server, and waits for that too. A lock file that says that the server is ready counts only if its postmaster lives.

**Wrong first.** Waiting only for the start that was under way changed nothing: the test still failed in about half of its runs on two cores.

**Test.** `TestAcceptanceAForkHasTheLowerEpochAndIsRewound` in `internal/database/postgres`, which failed by chance.
