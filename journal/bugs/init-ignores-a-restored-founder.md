# init-ignores-a-restored-founder: `cluster init` succeeded though only one founder was restored

**Fixed.** Found by a model that tested 6091f358.

**How it showed.** A backup was restored on three machines, but two servers were started on their old directories. `init` printed the old cluster's status and exited with 0, and the metadata that was to be replaced was served.

**Cause.** Backups were compared only if no server had a configuration. Otherwise `init` took itself for a repeat, and the restored spare for a founder that had been wiped.

**Fix.** It refuses a restored spare that the others' configuration does not list.

**Test.** Two cases of `TestPlanFounding` in `internal/cli/operator`.

**Cost.** A founder that is wiped and restored again in the middle of an `init` must now be emptied before that is repeated. No leader would have taken it in unasked.
