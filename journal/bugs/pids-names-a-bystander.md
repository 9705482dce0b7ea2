# pids-names-a-bystander: `--pids` took whatever had started `hold` for the database

**Fixed.**

**How it showed.** A hook that searches command lines, as `pgrep -f` does, also finds every process that has `hold`'s arguments, such as `sudo` or the reaper. With no database running, that passed for one that could be killed. By reading, in a container it also named process 1, so a healthy database was never promoted.

**Cause.** Only `hold`'s own id was recognised, and only when it was alone.

**Fix** (`database.isBystander`). Every process that has the hook itself in its command line is left out.

**Tests.** `TestASearchOfCommandLinesNamesOnlyTheDatabase`.
